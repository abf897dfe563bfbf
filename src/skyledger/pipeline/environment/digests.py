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
from collections.abc import Callable, Collection, Iterable
from contextlib import ExitStack
from itertools import chain
from pathlib import Path

from skyledger.pipeline.environment.data_files import DataFinder
from skyledger.pipeline.environment.discovery import SoftwareFinder, SoftwareIndex
from skyledger.pipeline.environment.libraries import OpaqueEnvironmentError, SoftwareFile
from skyledger.pipeline.environment.mounts import MountTimeoutError
from skyledger.pipeline.environment.variables import select_variables
from skyledger.specs.pipeline import (
    CHANGED_ENVIRONMENT,
    CONTAINER_DIGEST,
    DIGEST_PREFIX_LENGTH,
    SOFTWARE_DIGEST_LENGTH,
    UNRECORDED_ENVIRONMENT,
    PipelineSpec,
)
from skyledger.system.errors import InputError
from skyledger.system.file_versions import FileSnapshot, read_file_version

logger = logging.getLogger(__name__)

# Each completion checks every file but those of a large installed distribution, which are checked at this
# interval. Every installer replaces the distribution's RECORD, which each completion checks too.
FULL_CHECK_INTERVAL_S = 10.0
MAX_SMALL_LIBRARY_FILES = 256
# A reinstallation removes files first. It has ended once no file changes for this interval.
INSTALLATION_CHECK_INTERVAL_S = 2.0
INSTALLATION_TIMEOUT_S = 60.0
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
    ) -> None:
        """`labels` and `groups` describe software, and `data_labels` variables and undeclared files.

        Either kind of labels is None if its inspection failed.
        """
        self.repeat_measurement: Callable[[], Environment] = Environment
        self._measurement_lock = threading.Lock()
        self._latest_measurement: Environment | None = None
        self._has_changed = False
        # Installers that share files between environments add hard links, which change the ctime.
        self.snapshot = FileSnapshot(ignores_ctime=True)
        self._frequent_paths: list[str] = []
        self._checked_at = self._fully_checked_at = time.monotonic()
        lines = set(labels or ())
        for files in groups:
            is_large = len(files) > MAX_SMALL_LIBRARY_FILES and files[0].path.endswith("/RECORD")
            self.snapshot.add_paths(file.path for file in files)
            for file in files:
                if not (is_large or file.sha256) or not file.name:
                    self._frequent_paths.append(file.path)
                if file.name:
                    lines.add(f"{file.name} {file.sha256 or _hash_file(file)}")
        length, all_lines = SOFTWARE_DIGEST_LENGTH, lines.union(data_labels or ())
        self.software_digest = "" if labels is None else _hash_lines(lines)[-length:]
        has_digest = all_lines and data_labels is not None
        self.digest = _hash_lines(all_lines)[:-length] + self.software_digest if has_digest else ""

    def needs_check(self, max_age_s: float) -> bool:
        """Does not block. All workers of a process, and their completions, share the checks."""
        is_stale = time.monotonic() > self._checked_at + max_age_s
        return self._has_changed or (is_stale and bool(self.snapshot.versions))

    def detect_change(self) -> bool:
        """Return whether `digest` may not describe an attempt that has finished by now."""
        paths: list[str] | None = self._frequent_paths
        self._checked_at = now = time.monotonic()
        if now >= self._fully_checked_at + FULL_CHECK_INTERVAL_S:
            paths, self._fully_checked_at = None, now
        if not self._has_changed and (path := self.snapshot.find_changed_path(paths)):
            logger.warning("%s has changed, so the pipeline will be loaded again", path)
            self._has_changed = True
        return self._has_changed

    def has_same_software(self) -> bool:
        """Return whether `software_digest` has survived all changes so far, as it does a reinstallation."""
        with self._measurement_lock:
            latest = self._latest_measurement or self
            if latest.software_digest == self.software_digest and latest.detect_change():
                _wait_for_installation(latest.snapshot)
                try:
                    latest = self.repeat_measurement()
                except InputError:
                    latest = Environment()
                self._latest_measurement = latest
            return latest.software_digest == self.software_digest


def _wait_for_installation(snapshot: FileSnapshot) -> None:
    """If a file of `snapshot` has been removed, wait until its files stop changing."""
    deadline = time.monotonic() + INSTALLATION_TIMEOUT_S
    paths = [path for path, version in snapshot.versions.items() if version]
    current = FileSnapshot(paths, ignores_ctime=True)
    if all(current.versions.values()):
        return
    while time.monotonic() < deadline:
        time.sleep(INSTALLATION_CHECK_INTERVAL_S)
        previous, current = current, FileSnapshot(paths, ignores_ctime=True)
        if current.versions == previous.versions:
            return


def confirm_environments(environments: Collection[Environment]) -> str:
    """Blocks. Return the `environment_digest` of attempts that have finished in `environments` by now.

    A result that is not reusable keeps its software digits, if they are known, which publication compares.
    """
    digests = {CHANGED_ENVIRONMENT if item.detect_change() else item.digest for item in environments}
    software_digests = {item.software_digest for item in environments}
    digest = CHANGED_ENVIRONMENT if len(digests) > 1 else "".join(digests)
    if digest not in (CHANGED_ENVIRONMENT, "") or not any(software_digests):
        return digest
    if len(software_digests) > 1 or not all(item.has_same_software() for item in environments):
        return CHANGED_ENVIRONMENT
    prefix = max(item.digest for item in environments)[:DIGEST_PREFIX_LENGTH]  # For `reuse_environments`.
    return f"{digest or UNRECORDED_ENVIRONMENT}-{prefix}{software_digests.pop()}"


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
    """Blocks. Return each stage's environment. Raises `InputError` if a declared lock file is unreadable."""
    environments = _measure_stages(spec, spec.stages, directory)
    for name, environment in zip(spec.stages, environments, strict=True):
        environment.repeat_measurement = functools.partial(_repeat_measurement, spec, name, directory)
    return environments


def _repeat_measurement(spec: PipelineSpec, stage_name: str, directory: Path | None) -> Environment:
    return _measure_stages(spec, [stage_name], directory)[0]


def _measure_stages(
    spec: PipelineSpec, stage_names: Iterable[str], directory: Path | None
) -> list[Environment]:
    with ExitStack() as processes:
        index = SoftwareIndex(processes)
        return [_measure_stage(spec, name, directory, index) for name in stage_names]


def _measure_stage(
    spec: PipelineSpec, stage_name: str, directory: Path | None, index: SoftwareIndex
) -> Environment:
    stage = spec.stages[stage_name]
    labels, groups = _read_declaration(stage.environment, directory) if stage.environment else ([], [])
    if not spec.code_digest:
        return Environment(labels if stage.environment else [f"python {platform.python_version()}"], groups)
    try:
        finder = _find_software(spec, stage_name, directory, index)
        data_labels, data_names = _describe_data(spec, stage_name, directory, finder)
        software = {
            path: files
            for path, files in finder.groups.items()
            if not (stage.environment and _SYSTEM_SOFTWARE.match(path))
        }
        environment = Environment([*labels, *finder.labels], [*groups, *software.values()], data_labels)
    except _INSPECTION_ERRORS as error:
        logger.warning("no %s result is reusable: %s", stage_name, error)
        return Environment()
    covered = ", ".join(sorted([*finder.labels, *software, *data_names]))
    digest = environment.digest or f"{UNRECORDED_ENVIRONMENT}-{environment.software_digest}"
    logger.info("the %s stage has environment %s: %s", stage_name, digest, covered)
    return environment


def _describe_data(
    spec: PipelineSpec, stage_name: str, directory: Path | None, finder: SoftwareFinder
) -> tuple[list[str] | None, list[str]]:
    """Return the `data_labels` of an `Environment`, and the variables and paths that they cover."""
    unchecked_inputs = spec.stages[stage_name].unchecked_inputs
    try:
        data_finder = DataFinder(spec, stage_name, directory)
        names = finder.variable_names | data_finder.variable_names
        variables = select_variables({name for name in names if f"env.{name}" not in unchecked_inputs})
        data_files = data_finder.describe_files(variables, finder.list_paths())
    except _INSPECTION_ERRORS as error:
        logger.warning("no %s result is reusable: %s", stage_name, error)
        return None, []
    labels = chain((f"${name}={value}" for name, value in variables.items()), *data_files.values())
    return list(labels), [*variables, *data_files]


def _find_software(
    spec: PipelineSpec, stage_name: str, directory: Path | None, index: SoftwareIndex
) -> SoftwareFinder:
    """If inspection fails, a declared environment stands for all software."""
    try:
        (finder := SoftwareFinder(spec, stage_name, directory, index)).find_software()
    except MountTimeoutError:  # The declaration alone would give this worker other software digits.
        raise
    except _INSPECTION_ERRORS as error:
        if not spec.stages[stage_name].environment:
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


def _hash_lines(lines: Iterable[str]) -> str:
    return hashlib.sha256(os.fsencode("\0".join(sorted(lines)))).hexdigest()


def _hash_file(file: SoftwareFile) -> str:
    return _hash_version(file.path, file.offset, read_file_version(file.path))


@functools.lru_cache(1 << 16)
def _hash_version(path: str, offset: int, _version: object) -> str:
    with open(path, "rb") as file:
        file.seek(offset)
        return hashlib.file_digest(file, "sha256").hexdigest()
