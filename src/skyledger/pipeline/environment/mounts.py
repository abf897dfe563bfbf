"""Limits the wait for a mount that a stage names. Its jobs may not need it, so the pipeline must load."""

import os
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TypeVar

from skyledger.pipeline.environment.libraries import OpaqueEnvironmentError
from skyledger.system.blocked_calls import call_with_idle_timeout

T = TypeVar("T")

MOUNT_TIMEOUT_S = 20.0


class MountTimeoutError(OpaqueEnvironmentError):
    pass


def check_mounts(paths: Iterable[Path]) -> None:
    """Raise `MountTimeoutError` if one of `paths` hangs. A thread for each would be too slow."""
    visited_paths: list[Path] = []

    def visit_paths() -> None:
        for path in paths:
            visited_paths.append(path)
            os.path.exists(path)

    try:
        call_with_idle_timeout(visit_paths, MOUNT_TIMEOUT_S)
    except TimeoutError as error:
        raise MountTimeoutError(f"cannot read {visited_paths[-1]}: {error}") from error


def read_mount(path: Path | str, read: Callable[[], T]) -> T:
    """Return the result of `read`, which accesses `path`. Raises `MountTimeoutError`."""
    try:
        return call_with_idle_timeout(read, MOUNT_TIMEOUT_S)
    except TimeoutError as error:
        raise MountTimeoutError(f"cannot read {path}: {error}") from error
