"""Binds a pipeline version to the digest of its code, without importing or running that code."""

import hashlib
import importlib.util
from collections.abc import Mapping
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path

from msgspec.structs import replace

from skyledger.config.command import PIPELINE_PREFIX, list_placeholders, qualify_program
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.system.errors import InputError


class CodeMismatchError(InputError):
    """The installed code is not that of the pipeline version."""


def pin_pipeline(spec: PipelineSpec, directory: str | Path) -> PipelineSpec:
    """Return `spec` with the digest of its code, which is installed or in the campaign's `directory`."""
    return replace(spec, code_digest=_hash_files(find_code_files(spec, Path(directory).absolute())))


class InstalledCode:
    """A worker's copy of a version's code. A version without a `code_digest` matches any code."""

    def __init__(self, spec: PipelineSpec, directory: Path | None) -> None:
        self._spec = spec
        self.files = find_code_files(spec, directory) if spec.code_digest else {}
        self._verified_stats: list[tuple[int, int, int] | None] | None = None

    def verify_digest(self) -> None:
        """Raise `CodeMismatchError` unless the files match. They are hashed again only after a change."""
        stats = list(map(_stat_file, self.files.values()))
        if not self._spec.code_digest or stats == self._verified_stats:
            return
        if (digest := _hash_files(self.files)) != self._spec.code_digest:
            raise CodeMismatchError(
                f"the installed code has digest {digest[:12]}, but pipeline version "
                f"{self._spec.version!r} has code_digest {self._spec.code_digest[:12]}"
            )
        self._verified_stats = stats


def find_code_files(spec: PipelineSpec, directory: Path | None) -> dict[str, Path]:
    """Return the files that `code_digest` covers, by names that are the same on every machine."""
    importlib.invalidate_caches()
    files: dict[str, Path] = {}
    names = list(spec.files)
    for key, stage in spec.stages.items():
        if stage.command is None:
            files |= _find_module_files(key, stage.module_name, directory)
        else:
            names += _list_command_files(stage)
    for name in names:
        if directory is None:
            raise InputError(f"the pipeline's file {name!r} requires the worker option --pipeline-path")
        path = directory / name
        paths = _list_files(path, "*") if path.is_dir() else [path]
        files |= {str(path.relative_to(directory)): path for path in paths}
    return files


def _list_command_files(stage: StageSpec) -> list[str]:
    names = [argument.partition(PIPELINE_PREFIX)[2] for argument in qualify_program(stage.command or ())]
    return [name.lstrip("/") for name in names if name and not list_placeholders(name)]


def _find_module_files(key: str, module_name: str, directory: Path | None) -> dict[str, Path]:
    """`directory` is last in a worker's `sys.path`, so that its files cannot shadow a library."""
    top_name = module_name.partition(".")[0]
    installed = _list_sources(importlib.util.find_spec(top_name), module_name)
    local = _list_sources(PathFinder.find_spec(top_name, [str(directory)]), module_name) if directory else {}
    if not installed and not local:
        location = directory or "--pipeline-path"
        raise InputError(f"pipeline.{key}: module {module_name!r} is neither installed nor in {location}")
    if installed and local and installed != local and _hash_files(installed) != _hash_files(local):
        raise InputError(
            f"pipeline.{key}: module {module_name!r} in {directory} differs from the installed one at "
            f"{min(installed.values())}, which would be imported instead; update, rename or remove one"
        )
    return installed or local


def _list_sources(top_module: ModuleSpec | None, module_name: str) -> dict[str, Path]:
    """Return the sources of the innermost package that is or contains the module, or else its one file."""
    if top_module is None:
        return {}
    top_name, *child_names = module_name.split(".")
    if top_module.origin and not top_module.submodule_search_locations:
        return {top_name: Path(top_module.origin)}
    for root in map(Path, top_module.submodule_search_locations or ()):
        path = root.joinpath(*child_names)
        if path.is_dir() or any(path.parent.glob(f"{path.name}.*")):
            sources = _list_files(path if path.is_dir() else path.parent, "*.py")
            return {f"{top_name}/{source.relative_to(root)}": source for source in sources}
    return {}


def _list_files(directory: Path, pattern: str) -> list[Path]:
    """Skip hidden files and bytecode, which editors and interpreters leave on some machines only."""
    return [
        path
        for path in directory.rglob(pattern)
        if path.is_file()
        and not any(part.startswith((".", "__pycache__")) for part in path.relative_to(directory).parts)
    ]


def _stat_file(path: Path) -> tuple[int, int, int] | None:
    try:
        stat = path.stat()
    except OSError:
        return None
    return stat.st_ino, stat.st_size, stat.st_ctime_ns


def _hash_files(files: Mapping[str, Path]) -> str:
    digest = hashlib.sha256()
    for name, path in sorted(files.items()):
        try:
            with path.open("rb") as file:
                digest.update(name.encode() + b"\0" + hashlib.file_digest(file, "sha256").digest())
        except OSError as error:
            raise CodeMismatchError(f"cannot read the pipeline's file {path}: {error.strerror}") from error
    return digest.hexdigest()
