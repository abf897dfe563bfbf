"""Loads a version of a pipeline, if the site allows it and has its code."""

import enum
import importlib
import importlib.util
import inspect
import json
import shutil
import sys
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from skyledger.config.command import expand_placeholders, qualify_program
from skyledger.pipeline.own_files import OwnFiles
from skyledger.pipeline.packages import find_installed_packages
from skyledger.pipeline.submission import decode_submission, has_narrow_concealment
from skyledger.pipeline.versions import verify_code
from skyledger.software.context import Context, build_roots
from skyledger.software.digests import FileHasher
from skyledger.specs.pipeline import (
    CONTAINER_DIGEST,
    GATHERING_MODULE,
    SYNTHETIC_MODULE,
    AllowedPipeline,
    PipelineSpec,
    StageSpec,
)
from skyledger.system.errors import InputError


class CallStyle(enum.Enum):
    SYNC = enum.auto()
    ASYNC = enum.auto()
    ASYNC_GENERATOR = enum.auto()


@dataclass(frozen=True, slots=True)
class FunctionStage:
    config: StageSpec
    function: Callable[[Any], Any] | None  # None unless this process has imported it.
    style: CallStyle
    has_import_side_effects: bool = False  # Whether its import changes the settings of a process.
    is_stateless: bool = False  # Whether its calls can reach nothing that another call would see.

    @property
    def is_cooperative(self) -> bool:
        """Whether its calls can share an event loop: they do not block, and no timeout has to kill them."""
        return self.style is not CallStyle.SYNC and not self.config.timeout_s

    @property
    def can_share_process(self) -> bool:
        """Whether concurrent calls may have one process, and therefore one copy of each module."""
        config = self.config
        is_declared = config.shares_module_state or config.in_worker or config.is_builtin
        return self.is_cooperative and (is_declared or self.is_stateless)

    @property
    def can_run_in_worker(self) -> bool:
        config = self.config
        return config.in_worker and self.is_cooperative and not (config.memory_gb or config.cores)


@dataclass(frozen=True, slots=True)
class CommandStage:
    config: StageSpec
    program: str  # An absolute path.
    arguments: list[str]  # With placeholders.
    site_values: dict[str, str]  # The values of `SITE_PLACEHOLDERS`.


Stage = FunctionStage | CommandStage


@dataclass(frozen=True, eq=False)
class Pipeline:
    spec: PipelineSpec
    stages: dict[str, Stage]
    own_files: OwnFiles
    uses_debugger: bool = False
    # By name. One import inspects every function of its module, also for the stages that are loaded later.
    inspected_stages: dict[str, FunctionStage] = field(default_factory=dict)


def verify_pipeline(
    spec: PipelineSpec, allowed: Sequence[AllowedPipeline], directory: Path | None, record_key: bytes = b""
) -> Pipeline:
    """Return the pipeline without `stages`, or raise `InputError`. `sys.path` should include `directory`."""
    for name, config in spec.stages.items():
        check_permission(name, config, allowed)
    own_files = OwnFiles(spec, directory, verify_code(spec, directory, record_key))
    own_files.remove_stale_bytecode()
    return Pipeline(spec, {}, own_files)


def build_stage_context(
    spec: PipelineSpec, stage_name: str, directory: Path | None, variables: Mapping[str, str], key: bytes
) -> Context:
    """Blocks, and imports nothing. `variables` are a job's. Raises `InputError` for a bad lock file."""
    stage, submission = spec.stages[stage_name], decode_submission(spec)
    return Context(
        build_roots(directory, variables, find_installed_packages(spec, directory)),
        variables,
        key,
        tuple(name for name in stage.unchecked_inputs if not name.startswith("row.")),
        stage.environment and _identify_environment(stage.environment, directory),
        stage.variables or (),
        submission.concealed_digests,
        has_narrow_concealment(submission),
    )


def _identify_environment(declaration: str, directory: Path | None) -> str:
    if CONTAINER_DIGEST.fullmatch(declaration):
        return declaration.rpartition("@")[2]
    if directory is None and not declaration.startswith("/"):
        raise InputError(f"environment = {declaration!r} requires the worker option --pipeline-path")
    try:
        return FileHasher().hash_file(str(Path(directory or "", declaration))).digest
    except OSError as error:
        raise InputError(f"environment = {declaration!r}: cannot read the lock file: {error}") from error


def load_function(name: str, config: StageSpec) -> FunctionStage:
    """Import the function of `[pipeline.NAME]` into this process."""
    setting = format_setting(name, config)
    module_name, _, function_name = (config.batch_function or config.function or "").partition(":")
    try:
        module = importlib.import_module(module_name)
    except (Exception, SystemExit) as error:
        raise InputError(f"{setting}: the import failed with {type(error).__name__}: {error}") from error
    function = getattr(module, function_name, None)
    if not callable(function):
        raise InputError(f"{setting}: module {module_name!r} has no function {function_name!r}")
    style = _detect_style(function)
    may_yield = config.is_batch and not config.timeout_s
    if inspect.isgeneratorfunction(function) or (style is CallStyle.ASYNC_GENERATOR and not may_yield):
        raise InputError(
            f"{setting}: only an `async def` batch_function without timeout_s may be a generator"
        )
    return FunctionStage(config, function, style)


def check_permission(name: str, config: StageSpec, allowed: Sequence[AllowedPipeline]) -> None:
    """An allowed package includes its submodules. A command must be allowed with exactly its arguments."""
    if config.command is None:
        packages = [entry for entry in allowed if isinstance(entry, str)]
        # With `external_inputs`, the synthetic pipeline would disclose the digests of the site's files.
        if not config.external_inputs:
            packages += [SYNTHETIC_MODULE, GATHERING_MODULE]
        is_allowed = any(f"{config.module_name}.".startswith(f"{package}.") for package in packages)
    else:
        is_allowed = config.command in allowed
    if not is_allowed:
        subject = "the same list of arguments" if config.command else f"module {config.module_name!r}"
        raise InputError(
            f"{format_setting(name, config)}: {subject} is not in this site's "
            f"allowed_pipelines = {json.dumps(allowed)}"
        )


def load_command(name: str, config: StageSpec, directory: Path | None) -> Stage:
    setting, command = format_setting(name, config), qualify_program(config.command or ())
    if directory is None and any("{pipeline}" in argument for argument in command):
        raise InputError(f"{setting} requires the worker option --pipeline-path")
    site_values = {"pipeline": str(directory), "python": sys.executable}
    program_name = expand_placeholders(command[0], site_values.get)
    if (program := shutil.which(program_name)) is None:
        raise InputError(f"{setting}: {program_name!r} is not an executable file, or is not on PATH")
    return CommandStage(config, str(Path(program).absolute()), command[1:], site_values)


def format_setting(name: str, config: StageSpec) -> str:
    if config.command is not None:
        return f"pipeline.{name}.command = {json.dumps(config.command)}"
    key = "batch_function" if config.batch_function else "function"
    return f"pipeline.{name}.{key} = {getattr(config, key)!r}"


def _detect_style(function: Callable[..., Any]) -> CallStyle:
    if inspect.isasyncgenfunction(function):
        return CallStyle.ASYNC_GENERATOR
    return CallStyle.ASYNC if inspect.iscoroutinefunction(function) else CallStyle.SYNC
