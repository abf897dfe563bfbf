"""Tells whether a file that an attempt reads back from a shared directory still has what it wrote there."""

import os

from skyledger.software.digests import SharedTable
from skyledger.software.recent import RecentSet
from skyledger.software.records import MAX_FACT_COUNT

MAX_CLAIMED_PATH_COUNT = 4096
_NO_WRITER = bytes(32)


class WrittenFiles:
    """The machine's table has the attempt that last wrote each path, as when all jobs use /tmp/work.fits."""

    def __init__(self, table: SharedTable) -> None:
        self._table = table
        self._token = os.urandom(len(_NO_WRITER))
        self._inodes = RecentSet[tuple[int, int]](MAX_FACT_COUNT)
        self._keys: dict[str, object] = {}  # In the table, by path.
        self._overwritten_paths: set[str] = set()
        self._contended_paths: set[str] = set()

    def add_file(self, path: str, status: os.stat_result, *, is_truncation: bool) -> None:
        """Raises `OSError`."""
        is_overwritten = is_truncation and not self.has_file(status)
        self._inodes.add((status.st_dev, status.st_ino))
        if path not in self._keys and len(self._keys) >= MAX_CLAIMED_PATH_COUNT:
            return
        directory, name = os.path.split(path)
        directory_status = os.stat(directory)  # Each pilot may have its own /tmp.
        self._keys[path] = key = "writer", directory_status.st_dev, directory_status.st_ino, name
        if is_overwritten:
            self._overwritten_paths.add(path)
            if self._table.read_value(key) not in (None, _NO_WRITER, self._token):
                self._contended_paths.add(path)
        self._table.write_value(key, self._token)

    def has_file(self, status: os.stat_result) -> bool:
        return (status.st_dev, status.st_ino) in self._inodes

    def is_overwritten(self, path: str) -> bool:
        """Whether the attempt has truncated another's file."""
        return path in self._overwritten_paths

    def is_contended(self, path: str) -> bool:
        """Whether another running attempt on this machine has written `path` too."""
        return path in self._contended_paths or (
            path in self._keys and self._table.read_value(self._keys[path]) not in (None, self._token)
        )

    def release_paths(self) -> None:
        for key in self._keys.values():
            if self._table.read_value(key) == self._token:
                self._table.write_value(key, _NO_WRITER)
        for items in (self._inodes, self._keys, self._overwritten_paths, self._contended_paths):
            items.clear()
