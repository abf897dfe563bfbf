"""Detects that a running function loads code of the pipeline's directory that its digest does not cover."""

import contextlib
import os
import re
import sys
from dataclasses import dataclass
from itertools import chain
from pathlib import Path
from typing import Any

from skyledger.pipeline.environment.programs import read_job_variables
from skyledger.pipeline.scripts import is_pipeline_script
from skyledger.pipeline.versions import InstalledCode, find_stage_files
from skyledger.specs.pipeline import SYNTHETIC_MODULE, PipelineSpec
from skyledger.system.errors import InputError

# The number of each audit event's leading arguments that form the command.
_COMMAND_EVENTS = {"subprocess.Popen": 2, "os.exec": 2, "os.posix_spawn": 2, "os.system": 1}
LOADING_EVENTS = frozenset({"exec", "open", *_COMMAND_EVENTS})
_SHELL_DELIMITER = re.compile(r"""[\s;&|<>()='"]+""")


@dataclass(frozen=True, slots=True)
class StageCoverage:
    directory: Path
    real_paths: frozenset[str]  # The files that the stage's digests cover.
    exempt_prefixes: tuple[str, ...]  # The subdirectories that hold libraries, programs or jobs' own files.

    def find_uncovered_file(self, event: str, arguments: tuple[Any, ...]) -> str | None:
        """Return the script that one of the `LOADING_EVENTS` loads, relative to `directory`."""
        for name in _list_names(event, arguments):
            with contextlib.suppress(OSError, ValueError, InputError):  # The job cannot load it either.
                path = os.path.abspath(name)
                if (
                    path.startswith(f"{self.directory}/")
                    and not path.startswith(self.exempt_prefixes)
                    and is_pipeline_script(Path(path), self.directory)
                    and os.path.realpath(path) not in self.real_paths
                ):
                    return os.path.relpath(path, self.directory)
        return None


def build_coverages(
    spec: PipelineSpec, code: InstalledCode, directory: Path | None
) -> dict[str, StageCoverage]:
    """Return the coverage of each function by its stage's name, from code digest version 4 on."""
    if directory is None or spec.code_digest_version < 4:
        return {}
    roots = [*sys.path, *os.get_exec_path(read_job_variables()), str(Path(__file__).parents[1])]
    prefixes = [f"{root}/" for root in map(os.path.abspath, roots) if root.startswith(f"{directory}/")]
    verified_paths, coverages = set(map(os.path.realpath, code.files.values())), {}
    for name, stage in spec.stages.items():
        if stage.command is None and stage.module_name != SYNTHETIC_MODULE:
            paths = frozenset(map(os.path.realpath, chain(*find_stage_files(spec, name, directory))))
            coverages[name] = StageCoverage(directory, paths & verified_paths, tuple(prefixes))
    return coverages


def _list_names(event: str, arguments: tuple[Any, ...]) -> list[str]:
    if event == "exec":
        return [getattr(arguments[0], "co_filename", "")]
    if event == "open":
        is_read = not isinstance(arguments[0], int) and arguments[2] & os.O_ACCMODE == os.O_RDONLY
        name = os.fsdecode(arguments[0]) if is_read else ""
        return [name] if Path(name).suffix else []  # `is_pipeline_script` itself opens the others.
    command = (
        item if isinstance(item, list | tuple) else [item] for item in arguments[: _COMMAND_EVENTS[event]]
    )
    texts = [os.fsdecode(item) for item in chain(*command) if isinstance(item, str | bytes | os.PathLike)]
    working_directory = os.fsdecode(arguments[2] or "") if event == "subprocess.Popen" else ""
    return [
        os.path.join(working_directory, word)
        for text in texts
        for word in {text, *_SHELL_DELIMITER.split(text)}
    ]
