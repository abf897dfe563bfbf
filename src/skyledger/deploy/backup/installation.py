"""Replaces the contents of a locked data directory, so that a kill at any step loses nothing.

The directory itself may be a mount point, so all steps happen inside it. While one of the `RESTORE_FILES`
exists, no node starts, and its name tells a repeated call whose entries the directory has.
"""

import hashlib
import itertools
import shutil
from collections.abc import Iterable
from pathlib import Path

from skyledger.deploy.backup.trees import TreeEntry, compute_metadata_digest, list_node_data, write_directory
from skyledger.node.stamp import RESTORE_FILES, read_file, write_file
from skyledger.system.disk import LocalDisk

MOVING_FILE, INSTALLING_FILE = RESTORE_FILES  # The entries are the node's own, or the backup's.
STAGING_DIRECTORY = ".staged"
REPLACED_DIRECTORY = ".replaced"  # It gets a number once it has all of the node's own entries.
RECORD_FILE = ".restored"


class Installation:
    def __init__(self, directory: Path, request: object) -> None:
        """`repr(request)` identifies the backup and the options."""
        self.directory = directory
        self._disk = LocalDisk(directory)
        self._request = request
        self._staging_directory = directory / STAGING_DIRECTORY

    def is_interrupted(self) -> bool:
        return any((self.directory / name).exists() for name in RESTORE_FILES)

    def is_complete(self) -> bool:
        """Return whether the same request has filled the directory, and nothing has changed it since."""
        record = read_file(self._disk, RECORD_FILE)
        return (
            record is not None and not self.is_interrupted() and record == self._build_record(self.directory)
        )

    def list_replaced_directories(self) -> list[Path]:
        return sorted(self.directory.glob(f"{REPLACED_DIRECTORY}-*"))

    def stage_entries(self, entries: Iterable[TreeEntry]) -> LocalDisk:
        """Return the staged copy, which the caller may change before `install_entries`."""
        self.discard_staged_entries()
        write_directory(self._staging_directory, entries)
        return LocalDisk(self._staging_directory)

    def discard_staged_entries(self) -> None:
        if self._staging_directory.exists():
            shutil.rmtree(self._staging_directory)

    def block_start(self) -> None:
        self._disk.sync_filesystem()
        if not self.is_interrupted():
            write_file(self._disk, MOVING_FILE, b"")

    def install_entries(self) -> None:
        """Call after `block_start`."""
        paths = [path for path in list_node_data(self.directory) if path.name not in RESTORE_FILES]
        if (self.directory / MOVING_FILE).exists():
            self._set_aside(paths)
            self._disk.rename_file(MOVING_FILE, INSTALLING_FILE)
            self._disk.sync_directory("")
        else:
            for path in paths:
                (shutil.rmtree if path.is_dir() else Path.unlink)(path)
        write_file(self._disk, RECORD_FILE, self._build_record(self._staging_directory))
        for path in list_node_data(self._staging_directory):
            path.rename(self.directory / path.name)
        self.discard_staged_entries()
        self._disk.sync_directory("")
        self._disk.remove_file(INSTALLING_FILE)
        self._disk.sync_directory("")

    def _set_aside(self, paths: list[Path]) -> None:
        replaced_directory = self.directory / REPLACED_DIRECTORY
        for path in paths:
            replaced_directory.mkdir(exist_ok=True)
            path.rename(replaced_directory / path.name)
        if replaced_directory.exists():
            self._disk.sync_directory(REPLACED_DIRECTORY)
            targets = (self.directory / f"{REPLACED_DIRECTORY}-{number}" for number in itertools.count(1))
            replaced_directory.rename(next(target for target in targets if not target.exists()))
            self._disk.sync_directory("")

    def _build_record(self, directory: Path) -> bytes:
        return hashlib.sha256(ascii((self._request, compute_metadata_digest(directory))).encode()).digest()
