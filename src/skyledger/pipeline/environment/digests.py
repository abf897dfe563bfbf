"""Measures a stage's environment on a worker, and detects later changes to its files."""

import functools
import hashlib
import inspect
import logging
import os
import platform
import sys
import time
from collections.abc import Collection, Iterable
from pathlib import Path

from skyledger.pipeline.environment.discovery import SoftwareFinder
from skyledger.pipeline.environment.libraries import OpaqueEnvironmentError, SoftwareFile
from skyledger.pipeline.environment.variables import select_variables
from skyledger.specs.pipeline import CONTAINER_DIGEST, SYNTHETIC_MODULE, PipelineSpec
from skyledger.system.errors import InputError

logger = logging.getLogger(__name__)

CHANGED_DIGEST = "changed"  # Recorded if a file changed around a job's attempt. No worker has this digest.
# Each completion checks every file but those of a large installed distribution, which are checked at this
# interval. Every installer replaces the distribution's RECORD, which each completion checks too.
FULL_CHECK_INTERVAL_S = 10.0
MAX_SMALL_LIBRARY_FILES = 256

_Signature = tuple[int, int, int] | None


class Environment:
    """`digest` is empty if the worker cannot tell what the stage uses. Methods block, and are thread-safe."""

    def __init__(self, labels: Iterable[str] = (), groups: Iterable[list[SoftwareFile]] = ()) -> None:
        self._has_changed = False
        self.signatures: dict[str, _Signature] = {}
        self._frequent_paths: list[str] = []
        self._full_check_at = time.monotonic() + FULL_CHECK_INTERVAL_S
        lines = set(labels)
        for files in groups:
            is_large = len(files) > MAX_SMALL_LIBRARY_FILES and files[0].path.endswith("/RECORD")
            for file in files:
                self.signatures.setdefault(file.path, _read_signature(file.path))
                if not (is_large or file.sha256) or not file.name:
                    self._frequent_paths.append(file.path)
                if file.name:
                    lines.add(f"{file.name} {file.sha256 or _hash_file(file)}")
        self.digest = hashlib.sha256(os.fsencode("\0".join(sorted(lines)))).hexdigest() if lines else ""

    @property
    def has_files(self) -> bool:
        return bool(self.signatures)

    def detect_change(self) -> bool:
        """Return whether `digest` may not describe an attempt that has finished by now."""
        paths: Iterable[str] = self._frequent_paths
        if time.monotonic() >= self._full_check_at:
            paths, self._full_check_at = self.signatures, time.monotonic() + FULL_CHECK_INTERVAL_S
        for path in paths:
            if not self._has_changed and _read_signature(path) != self.signatures[path]:
                logger.warning("%s has changed, so the pipeline will be loaded again", path)
                self._has_changed = True
        return self._has_changed


class ImportTracker:
    """Detects that this process, which never imports a library again, has an outdated one. Methods block."""

    def __init__(self) -> None:
        self._signatures: dict[str, _Signature] = {}
        self._is_outdated = False
        self.record_modules()

    def record_modules(self, reloaded_paths: Collection[str] = ()) -> None:
        for module in list(sys.modules.values()):
            path = inspect.getattr_static(module, "__file__", None)
            if isinstance(path, str) and path not in self._signatures and path not in reloaded_paths:
                self._signatures[path] = _read_signature(path)

    def record_environment(self, environment: Environment) -> None:
        """`environment` also has data files, and the modules that a job may import later."""
        self._signatures = environment.signatures | self._signatures

    def detect_change(self) -> bool:
        for path, signature in self._signatures.items():
            if not self._is_outdated and _read_signature(path) != signature:
                logger.info("%s has changed, so in_worker is ignored until the worker restarts", path)
                self._is_outdated = True
        return self._is_outdated


def measure_environment(spec: PipelineSpec, stage_name: str, directory: Path | None) -> Environment:
    """Blocks. Raises `InputError` if a declared lock file is unreadable."""
    stage = spec.stages[stage_name]
    if stage.environment:
        return _read_declaration(stage.environment, directory)
    if stage.module_name == SYNTHETIC_MODULE or not spec.code_digest:
        return Environment([f"python {platform.python_version()}"])
    try:
        finder = SoftwareFinder(spec, stage_name, directory)
        finder.find_software()
        variables = select_variables(finder.variable_names)
        labels = finder.labels | {f"${name}={value}" for name, value in variables.items()}
        environment = Environment(labels, finder.groups.values())
    except (OpaqueEnvironmentError, InputError, OSError, RecursionError, ValueError) as error:
        logger.warning("no %s result is reusable without the key `environment`: %s", stage_name, error)
        return Environment()
    covered = ", ".join(sorted([*finder.labels, *variables, *finder.groups]))
    logger.info("the %s stage has environment %s: %s", stage_name, environment.digest, covered)
    return environment


def _read_declaration(value: str, directory: Path | None) -> Environment:
    if CONTAINER_DIGEST.fullmatch(value):
        return Environment([value.rpartition("@")[2]])
    if directory is None and not os.path.isabs(value):
        raise InputError(f"environment = {value!r} requires the worker option --pipeline-path")
    try:
        return Environment(groups=[[SoftwareFile("lock file", os.path.join(directory or "", value))]])
    except OSError as error:
        raise InputError(f"environment = {value!r}: cannot read the lock file: {error}") from error


def _read_signature(path: str) -> _Signature:
    """`st_ctime` is omitted, because installers that share files between environments add hard links."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


def _hash_file(file: SoftwareFile) -> str:
    return _hash_version(file.path, file.offset, (_read_signature(file.path), os.stat(file.path).st_ctime_ns))


@functools.lru_cache(1 << 16)
def _hash_version(path: str, offset: int, _version: object) -> str:
    with open(path, "rb") as file:
        file.seek(offset)
        return hashlib.file_digest(file, "sha256").hexdigest()
