"""Detects a reverted change that touched no covered file: to a directory, or to a symbolic link."""

import contextlib
import os
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from skyledger.system.file_versions import FileVersion, get_file_version, list_traversed_paths

MAX_TIMESTAMP_SKEW_NS = 10**8  # A change of a directory's entries sets both its times within this.
_SQLITE_MAGIC = b"SQLite format 3\0"
_SQLITE_WAL_VERSIONS = b"\2\2"  # Bytes 18 and 19 of the header.


class _PathState(NamedTuple):
    version: FileVersion
    has_bytecode: bool


class DirectorySnapshot:
    def __init__(
        self,
        files: Iterable[Path] = (),
        directories: Collection[Path] = (),
        whole_directories: Collection[Path] = (),
    ) -> None:
        """`directories` lead to `files`. The digest covers every entry of `whole_directories`, a subset."""
        links = filter(os.path.islink, list_traversed_paths([*files, *directories]))
        self._links = {path: _read_link_version(path) for path in links}
        self._directories = {path: _read_state(path) for path in directories}
        self._whole_directories = whole_directories

    def find_changed_link(self) -> Path | None:
        return next(
            (path for path, version in self._links.items() if _read_link_version(path) != version), None
        )

    def find_changed_path(self) -> Path | None:
        return self.find_changed_link() or next(filter(self._has_changed, self._directories), None)

    def _has_changed(self, directory: Path) -> bool:
        before, after = self._directories[directory], _read_state(directory)
        if before is None or after is None:
            return before != after
        if before.version == after.version:
            return False
        if directory in self._whole_directories and before.has_bytecode == after.has_bytecode:
            return True
        # Uncovered entries may change. A rename differs in that it sets only the change time.
        (_, old_inode, old_modified_ns, _), (_, inode, modified_ns, changed_ns) = (
            before.version,
            after.version,
        )
        return (
            inode != old_inode
            or modified_ns == old_modified_ns
            or changed_ns > modified_ns + MAX_TIMESTAMP_SKEW_NS
        )


def describe_wal_database(files: Iterable[Path], whole_directories: Collection[Path]) -> str:
    """Return a suffix for an error message if reading one of `files` changes one of `whole_directories`."""
    for path in files:
        if path.parent in whole_directories:
            with contextlib.suppress(OSError), path.open("rb") as file:
                if (header := file.read(20)).startswith(_SQLITE_MAGIC) and header[
                    18:
                ] == _SQLITE_WAL_VERSIONS:
                    return (
                        f"; {path.name} is a SQLite database in WAL mode, whose readers create files: "
                        "open it with immutable=1, or list it in files instead of its directory"
                    )
    return ""


def _read_state(directory: Path) -> _PathState | None:
    with contextlib.suppress(OSError):
        return _PathState(get_file_version(directory.stat()), (directory / "__pycache__").exists())
    return None


def _read_link_version(path: Path) -> FileVersion | None:
    with contextlib.suppress(OSError):
        return get_file_version(path.lstat())
    return None
