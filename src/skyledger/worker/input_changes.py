"""Notices the changes of an external input that its digest before and after a job does not show."""

import contextlib
import os
import stat
from collections.abc import Iterable

from skyledger.software.digests import TIMESTAMP_RESOLUTION_NS
from skyledger.software.system_calls import MAX_LINK_COUNT

MAX_REMEMBERED_PATH_COUNT = 1 << 18


class PathSnapshot:
    """The file at `path`, and each directory and symbolic link that leads to it. Its methods block."""

    def __init__(self, path: str) -> None:
        """Raises `OSError`."""
        self._statuses: dict[str, os.stat_result] = {}
        directory, names, link_count = "/", path.split("/")[::-1], 0
        while names and link_count <= MAX_LINK_COUNT:
            self._real_path = current_path = os.path.normpath(os.path.join(directory, names.pop()))
            self._statuses[current_path] = status = os.lstat(current_path)
            if stat.S_ISLNK(status.st_mode):
                target, link_count = os.readlink(current_path), link_count + 1
                names += target.split("/")[::-1]
                directory = "/" if target.startswith("/") else directory
            else:
                directory = current_path

    def find_restored_path(self, has_hard_link: bool | None) -> str | None:
        """Return a path that may have named something else meanwhile. No program can set a ctime.

        A hard link sets the file's ctime too. `has_hard_link` is whether the job made one, if that is known.
        """
        for path, status in self._statuses.items():
            with contextlib.suppress(OSError):
                current = os.lstat(path)
                if current.st_ino == status.st_ino and (
                    current.st_ctime_ns == status.st_ctime_ns
                    or self._is_explained(status, current, has_hard_link)
                ):
                    continue
            return path
        return None

    def _is_explained(
        self, status: os.stat_result, current: os.stat_result, has_hard_link: bool | None
    ) -> bool:
        if stat.S_ISDIR(status.st_mode):  # A new entry sets both times, and a rename only the ctime.
            return current.st_ctime_ns - current.st_mtime_ns < TIMESTAMP_RESOLUTION_NS
        if stat.S_ISLNK(status.st_mode):
            return False
        if has_hard_link is None:  # At least nothing was renamed in its directory.
            directory = os.path.dirname(self._real_path)
            has_hard_link = os.lstat(directory).st_mtime_ns == self._statuses[directory].st_mtime_ns
        return has_hard_link or current.st_nlink != status.st_nlink


class InputHistory:
    """The state of each external input when a job that shares module state, and may cache it, last got it."""

    def __init__(self) -> None:
        self._states: dict[int, int] = {}  # Hashes of the path, and of its state.

    def add_states(self, states: Iterable[tuple[str, object]]) -> bool:
        """Return whether the modules may have an earlier state of a path. They must then be replaced."""
        hashes = {hash(path): hash(state) for path, state in states}
        is_outdated = any(self._states.get(key, value) != value for key, value in hashes.items())
        if is_full := len(self._states) > MAX_REMEMBERED_PATH_COUNT:
            self._states.clear()
        self._states |= hashes
        return is_outdated or is_full
