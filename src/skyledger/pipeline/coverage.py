"""Detects that a job loads code of the pipeline's directory that its digest does not cover."""

import contextlib
import os
import re
import sys
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from itertools import chain
from pathlib import Path
from typing import Any

from skyledger.pipeline.environment.programs import read_job_variables
from skyledger.pipeline.imports import LIBRARY_DIRECTORIES, read_source
from skyledger.pipeline.scripts import (
    MAX_SCRIPT_BYTES,
    is_pipeline_script,
    list_data_words,
    match_data_word,
    remove_directory,
)
from skyledger.pipeline.versions import InstalledCode, find_script_directories, find_stage_files
from skyledger.specs.pipeline import SYNTHETIC_MODULE, PipelineSpec
from skyledger.system.errors import InputError

# The number of each audit event's leading arguments that form the command.
_COMMAND_EVENTS = {"subprocess.Popen": 2, "os.exec": 2, "os.posix_spawn": 2, "os.system": 1}
LOADING_EVENTS = frozenset({"exec", "open", *_COMMAND_EVENTS})
_SHELL_DELIMITER = re.compile(r"""[\s;&|<>()='"]+""")
_PATH_VALUE = re.compile(r"(?>\S*?[./]\w)\S*(?:\s+-.*)?")  # One path, which may have options.


@dataclass(frozen=True, slots=True)
class StageCoverage:
    # The checked directories, each with its name relative to the pipeline's directory if it has one.
    directories: dict[str, str]
    real_paths: frozenset[str]  # The files that the stage's digests cover.
    exempt_prefixes: tuple[str, ...]  # The subdirectories that hold libraries, programs or jobs' own files.
    library_paths: tuple[str, ...] = ()  # The environment digest covers these only if they are imported.
    script_directories: frozenset[Path] = frozenset()  # A command may append a row's value to these.
    text_paths: tuple[Path, ...] = ()  # The command's files, which may mention a column of `{job_file}`.
    arguments_text: str = ""  # The command's arguments and parameters, which may too.
    _is_mentioned: dict[str, bool] = field(default_factory=dict)  # By column.

    def find_uncovered_file(self, event: str, arguments: tuple[Any, ...]) -> str | None:
        """Return the script that one of the `LOADING_EVENTS` loads, by its name for `files`."""
        return self._find_uncovered_path(_list_names(event, arguments))

    def find_named_script(self, column: str, text: str, is_argument: bool) -> str | None:
        """Return the uncovered script that `text`, a row's value in an argument or `{job_file}`, names."""
        directories = self.script_directories
        words = {remove_directory(word, self.directories) for word in list_data_words(text)}
        name = self._find_uncovered_path(
            chain(
                (str(item / word) for item in directories for word in {text, *_SHELL_DELIMITER.split(text)}),
                (str(path) for word in words for path in match_data_word(word, directories)),
            )
        )
        if name is None or is_argument or _PATH_VALUE.fullmatch(text) or self._mentions_column(column):
            return name
        return None  # A description, such as "deep stack", in a column that the command does not read.

    def _mentions_column(self, column: str) -> bool:
        if column not in self._is_mentioned:
            pattern = re.compile(rb"(?<!\w)%b(?!\w)" % re.escape(column.encode()))
            texts = (read_source(path, MAX_SCRIPT_BYTES) for path in self.text_paths)
            self._is_mentioned[column] = any(
                map(pattern.search, chain([self.arguments_text.encode()], texts))
            )
        return self._is_mentioned[column]

    def _is_imported_library(self, path: str) -> bool:
        """An import adds its module to `sys.modules` before it reads the file."""
        return any(
            f"{path}/".startswith(f"{library}/")
            and (origin := getattr(sys.modules.get(Path(library).stem), "__file__", None))
            and Path(origin).resolve().is_relative_to(os.path.realpath(library))
            for library in self.library_paths
        )

    def _find_uncovered_path(self, names: Iterable[str]) -> str | None:
        for name in names:
            with contextlib.suppress(OSError, ValueError, InputError):  # The job cannot load it either.
                path = os.path.abspath(name)
                for directory, directory_name in self.directories.items():
                    if (
                        path.startswith(f"{directory}/")
                        and not f"{path}/".startswith(self.exempt_prefixes)
                        and is_pipeline_script(Path(path), Path(directory))
                        and os.path.realpath(path) not in self.real_paths
                        and not self._is_imported_library(path)
                    ):
                        return str(Path(directory_name, os.path.relpath(path, directory)))
        return None


def build_coverages(
    spec: PipelineSpec, code: InstalledCode, directory: Path | None
) -> dict[str, StageCoverage]:
    """Return the coverage of each stage by its name, from code digest version 4 on."""
    if directory is None or spec.code_digest_version < 4:
        return {}
    verified_paths, coverages = set(map(os.path.realpath, code.files.values())), {}
    for name, stage in spec.stages.items():
        if stage.command or stage.module_name != SYNTHETIC_MODULE:
            modules, declared_paths = find_stage_files(spec, name, directory)
            paths = frozenset(map(os.path.realpath, modules + declared_paths))
            directories = _find_checked_directories(modules, directory)
            prefixes = tuple(f"{path}/" for path in _list_exempt_paths(modules, verified_paths, directories))
            libraries = tuple(_list_libraries(modules, directories))
            coverages[name] = StageCoverage(directories, paths & verified_paths, prefixes, libraries)
            if stage.command and name == "image":
                covered = {*modules, *declared_paths}
                coverages[name] = replace(
                    coverages[name],
                    script_directories=frozenset(find_script_directories(spec, name, covered, directory)),
                    text_paths=tuple(covered),
                    arguments_text=str((stage.command, spec.get_parameters(name))),
                )
    return coverages


def _find_checked_directories(modules: list[Path], directory: Path) -> dict[str, str]:
    """A module that resolves its `__file__` reaches its scripts through the targets of symbolic links."""
    local_modules = [path for path in modules if path.is_relative_to(directory)]
    parents = {
        parent for path in local_modules for parent in path.parents if parent.is_relative_to(directory)
    }
    targets = [(path.resolve(), path.relative_to(directory)) for path in sorted(parents | {directory})]
    targets += [(parent, parent) for parent in sorted({path.resolve().parent for path in local_modules})]
    directories = {str(directory): ""}
    for target, name in targets:
        if not any(map(target.is_relative_to, directories)) and set(target.parts).isdisjoint(
            LIBRARY_DIRECTORIES
        ):
            directories[str(target)] = str(name)
    return directories


def _list_exempt_paths(
    modules: list[Path], verified_paths: set[str], directories: Mapping[str, str]
) -> Iterator[Path]:
    """Yield the libraries and the directories of programs under `directories`."""
    names = [*sys.path, *os.get_exec_path(read_job_variables()), str(Path(__file__).parents[1])]
    roots = {*map(os.path.abspath, names), *map(os.path.realpath, names)}
    parents = {parent for path in modules for parent in (*path.parents, *path.resolve().parents)}
    prefixes = tuple(f"{directory}/" for directory in directories)
    for root in (Path(name) for name in roots if name.startswith(prefixes)):
        if root not in parents:
            yield root
        elif any(root.glob("*.dist-info")):  # `pip install --target` puts libraries beside the pipeline.
            yield from (
                path
                for path in root.iterdir()
                if path not in parents and os.path.realpath(path) not in verified_paths
            )


def _list_libraries(modules: list[Path], directories: Mapping[str, str]) -> Iterator[str]:
    """Yield the modules and packages that Python can import from beside a linked module's target."""
    for name in set(map(os.path.realpath, sys.path)):
        if os.path.isabs(directories.get(name, "")):
            for path in Path(name).iterdir():
                is_own = any(module.resolve().is_relative_to(path) for module in modules)
                if not is_own and (path.suffix == ".py" or os.path.isfile(path / "__init__.py")):
                    yield str(path)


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
