"""Tells whether a file has changed, without reading it."""

import os
from collections.abc import Iterable
from pathlib import Path

FileVersion = tuple[int, int, int, int]  # The size, inode, modification time and change time.


def get_file_version(status: os.stat_result) -> FileVersion:
    """A write, rename, new link or change of mode gives another version."""
    return status.st_size, status.st_ino, status.st_mtime_ns, status.st_ctime_ns


def read_file_version(path: str | Path) -> FileVersion | None:
    """Return None for an absent file."""
    try:
        return get_file_version(os.stat(path))
    except OSError:
        return None


class FileSnapshot:
    """The version that each file had when this was created."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._versions = {path: read_file_version(path) for path in paths}

    def find_changed_path(self) -> str | None:
        return next(
            (path for path, version in self._versions.items() if read_file_version(path) != version), None
        )
