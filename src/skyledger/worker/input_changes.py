"""Notices the changes of an external input that its digest before and after a job does not show."""

import contextlib
import os
import stat
from collections.abc import Iterable

from skyledger.software.system_calls import MAX_LINK_COUNT

MAX_REMEMBERED_PATH_COUNT = 1 << 18


class PathSnapshot:
    """The file at `path`, and each directory and symbolic link that leads to it. Its methods block."""

    def __init__(self, path: str) -> None:
        """Raises `OSError`."""
        self._statuses: dict[str, os.stat_result] = {}
        directory, names, link_count = "/", path.split("/")[::-1], 0
        while names and link_count <= MAX_LINK_COUNT:
            current_path = os.path.normpath(os.path.join(directory, names.pop()))
            self._statuses[current_path] = status = os.lstat(current_path)
            if stat.S_ISLNK(status.st_mode):
                target, link_count = os.readlink(current_path), link_count + 1
                names += target.split("/")[::-1]
                directory = "/" if target.startswith("/") else directory
            else:
                directory = current_path

    @property
    def change_times_ns(self) -> tuple[int, ...]:
        """Return the ctime of the file and each link, and of each directory that may have been renamed."""
        return tuple(
            0 if stat.S_ISDIR(item.st_mode) and item.st_ctime_ns == item.st_mtime_ns else item.st_ctime_ns
            for item in self._statuses.values()
        )

    def find_restored_path(self, has_hard_link: bool | None) -> str | None:
        """Return a path that may have named something else meanwhile. No program can set a ctime.

        A hard link sets the file's ctime too. `has_hard_link` is whether the job made one, if that is known.
        """
        for path, status in self._statuses.items():
            with contextlib.suppress(OSError):
                current = os.lstat(path)
                if current.st_ino == status.st_ino and (
                    current.st_ctime_ns == status.st_ctime_ns
                    or self._is_explained(path, current, has_hard_link)
                ):
                    continue
            return path
        return None

    def _is_explained(self, path: str, current: os.stat_result, has_hard_link: bool | None) -> bool:
        status, directory = self._statuses[path], os.path.dirname(path)
        if stat.S_ISDIR(status.st_mode):  # A rename keeps its mtime, and changes its parent. A copy does not.
            return current.st_mtime_ns != status.st_mtime_ns or self._is_unchanged(directory)
        if stat.S_ISLNK(status.st_mode):
            return False
        if has_hard_link is None:  # At least nothing was renamed in its directory.
            has_hard_link = self._is_unchanged(directory)
        return has_hard_link or current.st_nlink != status.st_nlink

    def _is_unchanged(self, directory: str) -> bool:
        return os.lstat(directory).st_ctime_ns == self._statuses[directory].st_ctime_ns


class InputHistory:
    """The state of each external input when a job last got it, for modules that may have cached it."""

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
