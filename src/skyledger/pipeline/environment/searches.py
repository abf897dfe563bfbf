"""Detects new software where a measurement searched: a first installation, or one that shadows another."""

import contextlib
import logging
import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from skyledger.pipeline.environment.mounts import MountTimeoutError, read_mount
from skyledger.pipeline.environment.programs import (
    build_name_filter,
    is_executable_program,
    is_program_file,
    list_entries,
    list_names,
)
from skyledger.pipeline.environment.removals import RemovalWatch
from skyledger.system.file_versions import FileVersion, read_file_version
from skyledger.system.inotify import EntryEvent

logger = logging.getLogger(__name__)

_MODULE_SUFFIXES = (".py", ".pyc", ".so")
_PLUGIN_GROUP = re.compile(r"^\[(?!console_scripts)(.*)\]", re.MULTILINE)  # In entry_points.txt.


@dataclass(slots=True, eq=False)
class DirectorySearch:
    directory: Path
    list_names: Callable[[Path], Iterable[str]]  # Returns the directory's entries that the stage may use.
    is_software: Callable[[Path], bool]
    is_named: bool = False  # The directory is on no search path, so jobs may not need its mount.
    is_installation: bool = False  # It is on the worker's search paths, and jobs do not usually write to it.
    may_be_software: Callable[[EntryEvent], bool] | None = None  # For an entry that no longer exists.
    _version: FileVersion | None = None
    _candidates: list[Path] = field(default_factory=list)

    def list_software(self, known_paths: set[Path], *, ignores_cache: bool) -> list[Path]:
        """An entry can become software without a change of the directory, as through `chmod +x`."""
        version = read_file_version(self.directory)
        if version != self._version or (version and ignores_cache):
            paths = (self.directory / name for name in self.list_names(self.directory))
            self._candidates, self._version = list(filter(os.path.lexists, paths)), version
        return [path for path in self._candidates if path not in known_paths and self.is_software(path)]


@dataclass(slots=True)
class Lookups:
    """The names that a measurement searched for, and where, whether or not it found them."""

    program_words: set[str] = field(default_factory=set)
    program_directories: set[Path] = field(default_factory=set)  # Also those of shared libraries.
    program_paths: set[Path] = field(default_factory=set)
    sourced_paths: set[Path] = field(default_factory=set)
    joined_names: set[str] = field(default_factory=set)  # Each may be in one of `joined_roots`, or its bin.
    joined_roots: set[Path] = field(default_factory=set)
    module_names: set[str] = field(default_factory=set)
    imported_names: set[str] = field(default_factory=set)  # A subset, which may be namespace packages.
    package_names: set[str] = field(default_factory=set)  # Those that were found, or that libraries import.
    imports_any_module: bool = False
    plugin_groups: set[str] = field(default_factory=set)
    module_directories: set[Path] = field(default_factory=set)
    package_directories: set[Path] = field(default_factory=set)  # Those of libraries without a RECORD.
    interpreter_directories: set[Path] = field(default_factory=set)  # A subset of `module_directories`.
    working_directories: set[Path] = field(default_factory=set)  # Jobs may write to these.
    is_unchecked_log: Callable[[Path], bool] = lambda _: False

    def iterate_searches(self) -> Iterator[DirectorySearch]:
        def may_be_program(event: EntryEvent) -> bool:
            return not event.is_directory and is_program_name(event.name)

        is_program_name = build_name_filter(self.program_words)
        for directory in self.program_directories if self.program_words else ():
            is_installation = self._is_installation(directory)
            yield DirectorySearch(
                directory,
                lambda path: filter(is_program_name, list_names(path)),
                _is_program,
                is_installation=is_installation,
                may_be_software=may_be_program if is_installation else None,
            )
        for directory in self.module_directories:
            is_installation = directory in self.interpreter_directories and self._is_installation(directory)
            yield DirectorySearch(
                directory,
                self._list_module_names,
                self._is_module,
                is_installation=is_installation,
                may_be_software=partial(self._may_be_module, is_installation=is_installation),
            )
        for directory in self.package_directories:
            yield DirectorySearch(directory, _list_identifiers, self._is_module)
        for root in self.joined_roots:
            for directory in (root, root / "bin"):
                yield DirectorySearch(
                    directory,
                    lambda path: list_entries(path) & self.joined_names,
                    lambda path: is_executable_program(path) and not self.is_unchecked_log(path),
                    is_named=True,
                )
        yield from _group_paths(self.program_paths, self.is_named_program)
        yield from _group_paths(self.sourced_paths, os.path.isfile)

    def is_named_program(self, path: Path) -> bool:
        return is_program_file(path) and not self.is_unchecked_log(path)

    def _is_installation(self, directory: Path) -> bool:
        return directory.is_absolute() and directory not in self.working_directories

    def _may_be_module(self, event: EntryEvent, *, is_installation: bool) -> bool:
        if event.name.endswith(_MODULE_SUFFIXES):
            return event.name.partition(".")[0] in self.module_names
        if event.name.endswith(".dist-info"):
            names = self.module_names if is_installation else self.imported_names
            return event.name.partition("-")[0] in names
        if not is_installation:
            return event.is_directory and event.name in self.imported_names
        # Any word of the code is in `module_names`, such as the name of a job's temporary directory.
        # An entry that is no directory may be a symbolic link to a package.
        is_package = event.name in self.imported_names or event.name in self.package_names
        return is_package and event.name in self.module_names

    def _list_module_names(self, directory: Path) -> Iterator[str]:
        yield from (name for name in list_names(directory) if self._adds_modules(directory / name))
        for name in _list_identifiers(directory):
            if self.imports_any_module or name.partition(".")[0] in self.module_names:
                yield name

    def _adds_modules(self, path: Path) -> bool:
        """An editable installation or a plugin adds no entry with the name of a module that is searched."""
        if path.suffix != ".dist-info":
            return False
        if path.name.partition("-")[0] in self.module_names:
            return True
        with contextlib.suppress(OSError):
            text = (path / "entry_points.txt").read_text(errors="replace")
            return not self.plugin_groups.isdisjoint(_PLUGIN_GROUP.findall(text))
        return False

    def _is_module(self, path: Path) -> bool:
        if not os.path.isdir(path):
            return path.suffix in _MODULE_SUFFIXES
        is_package = path.name in self.imported_names or os.path.isfile(path / "__init__.py")
        return is_package or path.suffix == ".dist-info"


def _list_identifiers(directory: Path) -> list[str]:
    return [name for name in list_names(directory) if name.partition(".")[0].isidentifier()]


def _group_paths(paths: Iterable[Path], is_software: Callable[[Path], bool]) -> Iterator[DirectorySearch]:
    """A named directory may hold millions of data files, so it is not listed."""
    names: defaultdict[Path, list[str]] = defaultdict(list)
    for path in paths:
        names[path.parent].append(path.name)
    return (DirectorySearch(parent, names.__getitem__, is_software, is_named=True) for parent in names)


def _is_executable(path: Path) -> bool:
    return os.path.isfile(path) and os.access(path, os.X_OK)


def _is_program(path: Path) -> bool:
    return os.path.isfile(path) if ".so" in path.name else _is_executable(path)


class SearchMonitor:
    """Methods block, and are not thread-safe."""

    def __init__(self, searches: Iterable[DirectorySearch] = ()) -> None:
        self.searches = list(searches)
        self.known_paths: set[Path] = set()
        self.known_paths = set(self.list_new_paths())
        self._removal_watches = [
            RemovalWatch(search.directory, search.may_be_software, is_installation=search.is_installation)
            for search in self.searches
            if search.may_be_software
        ]

    def iterate_removed_paths(self) -> Iterator[Path]:
        return filter(None, (watch.find_removed_path(self.known_paths) for watch in self._removal_watches))

    def list_new_paths(self, *, ignores_cache: bool = False) -> list[Path]:
        """A directory's version misses an entry that is added within the resolution of its timestamps."""

        def iterate_paths(*, is_named: bool) -> Iterator[Path]:
            for search in self.searches:
                if search.is_named == is_named:
                    yield from search.list_software(self.known_paths, ignores_cache=ignores_cache)

        paths = list(iterate_paths(is_named=False))
        if any(search.is_named for search in self.searches):
            try:
                paths += read_mount(
                    "a directory that the stage names", lambda: list(iterate_paths(is_named=True))
                )
            except MountTimeoutError as error:
                logger.warning("only the search paths are now watched for new software: %s", error)
                self.searches = [search for search in self.searches if not search.is_named]
        return paths
