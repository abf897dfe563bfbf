"""Tells whether a file has changed, without reading it."""

import contextlib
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


def list_traversed_paths(paths: Iterable[Path]) -> set[Path]:
    """Return `paths`, and every directory, symbolic link and target that is visited to resolve them."""
    pending, visited = list(paths), set[Path]()
    link_ids: set[tuple[int, int]] = set()  # The paths of a cycle may all differ.
    while pending:
        if (path := pending.pop()) not in visited:
            visited.add(path)
            pending.append(path.parent)
            with contextlib.suppress(OSError):  # It is no link.
                target, status = path.parent / os.readlink(path), path.lstat()
                if (link_id := (status.st_dev, status.st_ino)) not in link_ids:
                    link_ids.add(link_id)
                    pending.append(target)
    return visited


class FileSnapshot:
    """The version that each file had when it was added. With `ignores_ctime`, a new link is no change."""

    def __init__(self, paths: Iterable[str] = (), *, ignores_ctime: bool = False) -> None:
        self._field_count = 3 if ignores_ctime else 4
        self.versions: dict[str, tuple[int, ...] | None] = {}
        self.add_paths(paths)

    def add_paths(self, paths: Iterable[str]) -> None:
        self.versions |= {path: self._read_version(path) for path in paths if path not in self.versions}

    def find_changed_path(self, paths: Iterable[str] | None = None) -> str | None:
        """Search `paths`, or else all files."""
        paths = self.versions if paths is None else paths
        return next((path for path in paths if self._read_version(path) != self.versions[path]), None)

    def _read_version(self, path: str) -> tuple[int, ...] | None:
        return (version := read_file_version(path)) and version[: self._field_count]
