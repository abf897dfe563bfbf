"""Measures a stage's environment on a worker, and detects later changes to its files."""

import functools
import hashlib
import inspect
import logging
import os
import platform
import re
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack
from itertools import chain
from pathlib import Path

from skyledger.pipeline.environment.changes import PathSnapshot, check_pip_backups, find_written_path
from skyledger.pipeline.environment.data_files import DataFinder
from skyledger.pipeline.environment.discovery import SoftwareFinder, SoftwareIndex
from skyledger.pipeline.environment.libraries import OpaqueEnvironmentError, SoftwareFile
from skyledger.pipeline.environment.mounts import MountTimeoutError
from skyledger.pipeline.environment.new_data import iterate_data_searches
from skyledger.pipeline.environment.programs import is_data_file
from skyledger.pipeline.environment.searches import DirectorySearch, SearchMonitor
from skyledger.pipeline.environment.unchecked_paths import build_unchecked_filter
from skyledger.pipeline.environment.variables import hash_ambiguous_variables, select_variables
from skyledger.specs.pipeline import (
    CHANGED_ENVIRONMENT,
    CONTAINER_DIGEST,
    SOFTWARE_DIGEST_LENGTH,
    UNRECORDED_ENVIRONMENT,
    PipelineSpec,
)
from skyledger.system.errors import InputError
from skyledger.system.file_versions import FileSnapshot, read_file_version

logger = logging.getLogger(__name__)

# Periodic checks read the files of a large installed distribution only at this interval, but its RECORD,
# which every installer replaces, each time. The check before a completion reads all files.
FULL_CHECK_INTERVAL_S = 10.0
MAX_SMALL_LIBRARY_FILES = 256
# A declared environment stands for the operating system's programs and shared libraries.
_SYSTEM_SOFTWARE = re.compile(r"(/usr)?/(s?bin|lib\w*)/(?!.*-packages/)")
_INSPECTION_ERRORS = (OpaqueEnvironmentError, InputError, OSError, RecursionError, ValueError)


class Environment:
    """`digest` is empty if the worker cannot tell what the stage uses. Methods block, and are thread-safe."""

    def __init__(
        self,
        labels: Iterable[str] | None = None,
        groups: Iterable[list[SoftwareFile]] = (),
        data_labels: Iterable[str] | None = (),
        searches: Iterable[DirectorySearch] = (),
        data_searches: Iterable[DirectorySearch] = (),
    ) -> None:
        """`labels` and `groups` describe software, and `data_labels` variables and undeclared files.

        Either kind of labels is None if its inspection failed.
        """
        self.changed_path: str | None = None  # Once it is set, no attempt counts.
        # Discarding attempts would never end if they write the file themselves.
        self._has_changed_data = False
        self._lock = threading.Lock()
        self._checked_at = self._fully_checked_at = time.monotonic()
        self._search_monitor = SearchMonitor(searches)
        self._data_searches = list(data_searches)
        files, frequent_paths = list[SoftwareFile](), set[str]()
        for group in groups:
            is_large = len(group) > MAX_SMALL_LIBRARY_FILES and group[0].path.endswith("/RECORD")
            files += group
            frequent_paths.update(
                file.path for file in group if not (is_large or file.sha256) or not file.name
            )
        self.snapshot = FileSnapshot((file.path for file in files), ignores_ctime=True)
        # A symbolic link that leads to a searched directory may briefly select another installation.
        directories = (str(item.directory) for item in self._search_monitor.searches if item.is_installation)
        hashed_files: defaultdict[int, list[SoftwareFile]] = defaultdict(list)  # By inode.
        has_other_contents = functools.partial(_has_other_contents, hashed_files)
        self._path_snapshot = PathSnapshot(
            [*frequent_paths, *filter(os.path.isdir, directories)], has_other_contents
        )
        self._infrequent_paths = self.snapshot.versions.keys() - frequent_paths
        self._infrequent_snapshot = PathSnapshot(self._infrequent_paths, has_other_contents)
        self.has_large_library = bool(self._infrequent_paths)
        self._data_paths = {os.path.realpath(file.path): file.path for file in files if file.is_data}
        self._code_paths = [file.path for file in files if file.name and not file.is_data]
        self.is_watched = bool(files or self._search_monitor.searches)
        files = [file._replace(sha256=file.sha256 or _hash_file(file)) for file in files if file.name]
        for file in files:
            if version := self.snapshot.versions[file.path]:
                hashed_files[version[1]].append(file)
        lines = {f"{file.name} {file.sha256}" for file in files}
        lines.update(labels or ())
        length, all_lines = SOFTWARE_DIGEST_LENGTH, lines.union(data_labels or ())
        self.software_digest = "" if labels is None else _hash_lines(lines)[-length:]
        has_digest = all_lines and data_labels is not None
        self.digest = _hash_lines(all_lines)[:-length] + self.software_digest if has_digest else ""

    def detect_concurrent_change(self, started_at_ns: int) -> None:
        """The snapshots follow the measurement, so they include what has been installed since it started.

        Raises `InputError` while pip replaces a distribution, whose remaining files are then unknown.
        """
        check_pip_backups({item.directory for item in self._search_monitor.searches if item.is_installation})
        paths = {*map(str, self._search_monitor.known_paths), *self._code_paths} - self._infrequent_paths
        self.changed_path = self.changed_path or find_written_path(paths, started_at_ns)

    def record_removal(self, path: str) -> None:
        """Discard this load's attempts, and make `read_installation` report `path` while it is absent."""
        self.changed_path = path
        self._code_paths.append(path)

    def get_recorded_digest(self) -> str:
        """Does not block. Return the `environment_digest` of attempts that ended before the last check."""
        if self._has_changed_data:
            return CHANGED_ENVIRONMENT
        if self.digest or not self.software_digest:
            return self.digest
        return f"{UNRECORDED_ENVIRONMENT}-{self.software_digest}"  # Publication compares these digits.

    def needs_check(self, max_age_s: float) -> bool:
        """Does not block. All workers of a process, and their completions, share the checks."""
        is_stale = time.monotonic() > self._checked_at + max_age_s
        return bool(self.changed_path) or self._has_changed_data or (is_stale and self.is_watched)

    def detect_change(self, *, is_periodic: bool = False) -> bool:
        """Return whether `digest` may not describe an attempt that has finished by now."""
        with self._lock:
            self._checked_at = now = time.monotonic()
            if is_full := now >= self._fully_checked_at + FULL_CHECK_INTERVAL_S:
                self._fully_checked_at = now
            self.changed_path = self.changed_path or self._find_changed_path(
                is_full=is_full, is_periodic=is_periodic
            )
            return bool(self.changed_path) or self._has_changed_data

    def read_installation(self) -> tuple[object, str | None]:
        """Return a value that changes while an installer works, and a file that is absent."""
        with self._lock:
            new_paths = self._search_monitor.list_new_paths()
        versions = FileSnapshot(
            [*self._code_paths, *self._data_paths.values(), *map(str, new_paths)]
        ).versions
        return versions, next((path for path, version in versions.items() if version is None), None)

    def _find_changed_path(self, *, is_full: bool, is_periodic: bool) -> str | None:
        def iterate_paths() -> Iterator[str]:
            yield from self._path_snapshot.iterate_changed_paths()
            if is_full or not is_periodic:
                yield from self._infrequent_snapshot.iterate_changed_paths()
            yield from map(str, self._search_monitor.list_new_paths(ignores_cache=is_full))
            yield from map(str, self._search_monitor.iterate_removed_paths())

        for path in iterate_paths():
            data_path = self._data_paths.get(os.path.realpath(path))
            is_written_data = data_path and self.snapshot.find_changed_path([data_path])
            if not (is_written_data and self._has_changed_data):
                logger.warning("%s has changed, so the pipeline will be loaded again", path)
            if not is_written_data:
                return path
            self._has_changed_data = True
        for search in self._data_searches:
            if not self._has_changed_data and (paths := search.list_software(set(), ignores_cache=is_full)):
                logger.warning("%s is new, so the pipeline will be loaded again", paths[0])
                self._has_changed_data = True
        return None


class ImportTracker:
    """Detects that this process, which never imports a library again, has an outdated one. Methods block."""

    def __init__(self) -> None:
        self._snapshot = FileSnapshot(ignores_ctime=True)
        self._is_outdated = False
        self.record_modules()

    def record_modules(self, reloaded_paths: Collection[str] = ()) -> None:
        paths = [inspect.getattr_static(module, "__file__", None) for module in list(sys.modules.values())]
        self._snapshot.add_paths(
            path for path in paths if isinstance(path, str) and path not in reloaded_paths
        )

    def detect_change(self, environments: Iterable[Environment]) -> bool:
        """`environments` also have data files, and the modules that a job may import later."""
        for environment in environments:
            self._snapshot.versions = environment.snapshot.versions | self._snapshot.versions
        if not self._is_outdated and (path := self._snapshot.find_changed_path()):
            logger.info("%s has changed, so in_worker is ignored until the worker restarts", path)
            self._is_outdated = True
        return self._is_outdated


def measure_environments(spec: PipelineSpec, directory: Path | None) -> list[Environment]:
    """Blocks. Return each stage's environment. Raises `InputError` if the load must be repeated later."""
    started_at_ns = time.time_ns()
    with ExitStack() as processes:
        index = SoftwareIndex(processes)
        environments = [_measure_stage(spec, name, directory, index, started_at_ns) for name in spec.stages]
    for environment in environments:
        environment.detect_concurrent_change(started_at_ns)
    return environments


def _measure_stage(
    spec: PipelineSpec, stage_name: str, directory: Path | None, index: SoftwareIndex, started_at_ns: int
) -> Environment:
    def select_checked_files(groups: Mapping[str, list[SoftwareFile]]) -> dict[str, list[SoftwareFile]]:
        return {
            path: [file for file in files if not _is_unchecked_data(file, is_unchecked)]
            for path, files in groups.items()
            if not (stage.environment and _SYSTEM_SOFTWARE.match(path))
        }

    stage = spec.stages[stage_name]
    is_unchecked = build_unchecked_filter(stage, directory)
    labels, groups = _read_declaration(stage.environment, directory) if stage.environment else ([], [])
    if not spec.code_digest:
        return Environment(labels if stage.environment else [f"python {platform.python_version()}"], groups)
    searches: list[DirectorySearch] = []
    try:
        finder = _find_software(spec, stage_name, directory, index, searches, started_at_ns)
        data_labels, data_names = _describe_data(spec, stage_name, directory, finder)
        software = select_checked_files(finder.groups)
        packages = select_checked_files(finder.installed_packages)
        data_searches = iterate_data_searches(software | packages, is_unchecked, started_at_ns)
        environment = Environment(
            [*labels, *finder.labels], [*groups, *software.values()], data_labels, searches, data_searches
        )
    except _INSPECTION_ERRORS as error:
        environment = Environment(searches=searches)
        if removed_path := _find_removed_path(error, started_at_ns):
            logger.warning("%s was removed, so the pipeline will be loaded again", removed_path)
            environment.record_removal(removed_path)
        else:
            logger.warning("no %s result is reusable: %s", stage_name, error)
        return environment
    covered = ", ".join(sorted([*finder.labels, *software, *data_names]))
    logger.info("the %s stage has environment %s: %s", stage_name, environment.get_recorded_digest(), covered)
    return environment


def _find_removed_path(error: Exception, started_at_ns: int) -> str | None:
    """Return the file that was removed after the measurement had listed it, if that caused `error`.

    An older dangling link, or a script whose interpreter is absent, would fail every load.
    """
    if not isinstance(error, FileNotFoundError) or not error.filename:
        return None
    path = os.fsdecode(error.filename)
    return find_written_path([path], started_at_ns) if os.path.lexists(path) else path


def _is_unchecked_data(file: SoftwareFile, is_unchecked: Callable[[Path], bool]) -> bool:
    """A distribution's data files count too, except its RECORD."""
    return is_unchecked(path := Path(file.path)) and bool(file.name) and is_data_file(path)


def _describe_data(
    spec: PipelineSpec, stage_name: str, directory: Path | None, finder: SoftwareFinder
) -> tuple[list[str] | None, list[str]]:
    """Return the `data_labels` of an `Environment`, and the variables and paths that they cover."""
    unchecked_inputs = spec.stages[stage_name].unchecked_inputs
    try:
        data_finder = DataFinder(spec, stage_name, directory)
        names = finder.variable_names | data_finder.variable_names
        names = {name for name in names if f"env.{name}" not in unchecked_inputs}
        variables, password_hashes = select_variables(names), hash_ambiguous_variables(names)
        data_files = data_finder.describe_files(variables, finder.list_paths())
    except _INSPECTION_ERRORS as error:
        logger.warning("no %s result is reusable: %s", stage_name, error)
        return None, []
    for name in password_hashes:
        logger.warning(
            "the %s stage's environment digest includes a password hash of %s, so a change reruns the stage; "
            'if it is a credential, list "env.%s" in unchecked_inputs',
            *(stage_name, name, name),
        )
    variables |= password_hashes  # This also replaces the plain value of a URL with a password.
    labels = chain((f"${name}={value}" for name, value in variables.items()), *data_files.values())
    return list(labels), [*variables, *data_files]


def _find_software(
    spec: PipelineSpec,
    stage_name: str,
    directory: Path | None,
    index: SoftwareIndex,
    searches: list[DirectorySearch],
    started_at_ns: int,
) -> SoftwareFinder:
    """If inspection fails, a declared environment stands for all software.

    `searches` is filled even then, since the cause may be a module that is not yet installed.
    """
    is_declared = bool(spec.stages[stage_name].environment)
    try:
        finder = SoftwareFinder(spec, stage_name, directory, index)
        try:
            finder.find_software()
        finally:
            for search in finder.lookups.iterate_searches():
                if not (is_declared and _SYSTEM_SOFTWARE.match(f"{search.directory}/")):
                    searches.append(search)
    except MountTimeoutError:  # The declaration alone would give this worker other software digits.
        searches[:] = [search for search in searches if not search.is_named]
        raise
    except _INSPECTION_ERRORS as error:
        if _find_removed_path(error, started_at_ns):
            raise
        if not is_declared:
            raise OpaqueEnvironmentError(f"{error}; set the key `environment`") from error
        logger.info("the %s stage's software is known only by its declaration: %s", stage_name, error)
        return SoftwareFinder(spec, stage_name, directory, index)  # A partial result depends on set order.
    return finder


def _read_declaration(value: str, directory: Path | None) -> tuple[list[str], list[list[SoftwareFile]]]:
    """Return the `labels` and `groups` of an `Environment`."""
    if CONTAINER_DIGEST.fullmatch(value):
        return [value.rpartition("@")[2]], []
    if directory is None and not os.path.isabs(value):
        raise InputError(f"environment = {value!r} requires the worker option --pipeline-path")
    file = SoftwareFile("lock file", os.path.join(directory or "", value))
    try:
        _hash_file(file)
    except OSError as error:
        raise InputError(f"environment = {value!r}: cannot read the lock file: {error}") from error
    return [], [[file]]


def _has_other_contents(hashed_files: Mapping[int, list[SoftwareFile]], inode: int) -> bool:
    try:
        return any(_hash_file(file) != file.sha256 for file in hashed_files.get(inode, ()))
    except OSError:
        return True


def _hash_lines(lines: Iterable[str]) -> str:
    return hashlib.sha256(os.fsencode("\0".join(sorted(lines)))).hexdigest()


def _hash_file(file: SoftwareFile) -> str:
    return _hash_version(file.path, file.offset, read_file_version(file.path))


@functools.lru_cache(1 << 16)
def _hash_version(path: str, offset: int, _version: object) -> str:
    with open(path, "rb") as file:
        file.seek(offset)
        return hashlib.file_digest(file, "sha256").hexdigest()
