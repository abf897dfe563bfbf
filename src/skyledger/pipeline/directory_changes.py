"""Detects a reverted change that touched no covered file: to a directory, or to a symbolic link."""

import contextlib
import os
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from skyledger.pipeline.wal_databases import ReaderMonitor
from skyledger.system.file_versions import FileVersion, get_file_version, list_traversed_paths

MAX_TIMESTAMP_SKEW_NS = 10**8  # A change of a directory's entries sets both its times within this.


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

    def find_changed_path(self, readers: ReaderMonitor) -> Path | None:
        paths = (path for path in self._directories if self._has_changed(path, readers))
        return self.find_changed_link() or next(paths, None)

    def _has_changed(self, directory: Path, readers: ReaderMonitor) -> bool:
        before, after = self._directories[directory], _read_state(directory)
        if before is None or after is None:
            return before != after
        if before.version == after.version:
            return False
        if (
            directory in self._whole_directories
            and before.has_bytecode == after.has_bytecode
            and not readers.is_changed_only_by_readers(directory)
        ):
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


def _read_state(directory: Path) -> _PathState | None:
    with contextlib.suppress(OSError):
        return _PathState(get_file_version(directory.stat()), (directory / "__pycache__").exists())
    return None


def _read_link_version(path: Path) -> FileVersion | None:
    with contextlib.suppress(OSError):
        return get_file_version(path.lstat())
    return None
