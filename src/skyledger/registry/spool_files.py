"""The files of one node's spool. Every call blocks.

Each durable file has an empty marker in the runtime directory, which survives exactly the restarts that
the node's nonce survives. The markers thus list the files for which that nonce stands (R12.8).
"""

import logging
import math
import re
from collections.abc import Callable, Iterable
from contextlib import closing, suppress

from xxhash import xxh3_128_hexdigest as compute_digest

from skyledger.protocol.spool import SpoolFile
from skyledger.system.disk import Buffer, Disk, open_existing_file, read_range

logger = logging.getLogger(__name__)

DIRECTORY = "spool"
TEMPORARY_PREFIX = "temporary."

_FILE_NAME = re.compile(r"(\d+)\.(\d+)\.([0-9a-f]+)\.(.+)")  # The inverse of `format_path`.


class SpoolDirectory:
    def __init__(self, disk: Disk, runtime_disk: Disk) -> None:
        self._disk = disk
        self._runtime_disk = runtime_disk
        self._has_directory = False

    def recover_files(self, discard_nonce: Callable[[], None]) -> list[SpoolFile]:
        """Return the stored files. Call `discard_nonce` if a marked one is missing or corrupt."""
        if DIRECTORY in self._disk.list_directory(""):
            self._disk.sync_directory(DIRECTORY)  # The previous process may have been killed after a rename.
            for name in self._disk.list_directory(DIRECTORY):
                if name.startswith(TEMPORARY_PREFIX):
                    self._disk.remove_file(f"{DIRECTORY}/{name}")
        marked_files = _list_files(self._runtime_disk)
        if lost_files := list(filter(self._is_lost, marked_files)):
            logger.warning("%d spool files are missing or damaged; restoring before voting", len(lost_files))
            discard_nonce()
            for file in lost_files:
                self._runtime_disk.remove_file(format_path(file))
        self.restore_markers(files := _list_files(self._disk))
        return files + sorted(set(marked_files).difference(files, lost_files), key=format_path)

    def restore_markers(self, files: Iterable[SpoolFile]) -> None:
        """The runtime directory may be deleted at any time. The log's writes report one that fails."""
        with suppress(OSError):
            marked_files = set(_list_files(self._runtime_disk))
            for file in files:
                if file not in marked_files:
                    self._create_marker(file)

    def read_file(self, file: SpoolFile) -> bytes | None:
        """Return None if the file is missing or corrupt."""
        if (handle := open_existing_file(self._disk, format_path(file))) is None:
            return None
        with closing(handle):
            rows = read_range(handle, 0, handle.get_size())
        return rows if compute_digest(rows) == file.digest else None

    def write_file(self, file: SpoolFile, rows: Buffer, write_number: int) -> None:
        """Write under a temporary name, because a repeated report must not tear an acknowledged file."""
        disk, temporary_path = self._disk, f"{DIRECTORY}/{TEMPORARY_PREFIX}{file.digest}.{write_number}"
        try:
            if not self._has_directory:
                disk.make_directory(DIRECTORY)
                disk.sync_directory("")
                self._has_directory = True
            with closing(disk.open_file(temporary_path, create=True)) as handle:
                handle.write(0, rows)
                handle.sync()
            disk.rename_file(temporary_path, format_path(file))
            disk.sync_directory(DIRECTORY)
        except OSError:
            self._has_directory = False  # The directory may have been deleted.
            disk.remove_file(temporary_path)
            raise
        self._create_marker(file)

    def get_free_bytes(self) -> float:
        return math.inf if (free_bytes := self._disk.get_free_bytes()) is None else free_bytes

    def remove_files(self, files: list[SpoolFile]) -> None:
        for path in map(format_path, files):
            try:
                self._runtime_disk.remove_file(path)
                self._disk.remove_file(path)
            except OSError as error:
                logger.warning("cannot remove %s until the next restart: %s", path, error)

    def _is_lost(self, file: SpoolFile) -> bool:
        """R22: an unreadable file is not. The scrub finds it, as on a running node."""
        with suppress(OSError):
            return self.read_file(file) is None
        return False

    def _create_marker(self, file: SpoolFile) -> None:
        self._runtime_disk.make_directory(DIRECTORY)
        self._runtime_disk.open_file(format_path(file), create=True).close()


def format_path(file: SpoolFile) -> str:
    return f"{DIRECTORY}/{file.block}.{file.epoch}.{file.digest}.{file.campaign}"


def _list_files(disk: Disk) -> list[SpoolFile]:
    try:
        matches = map(_FILE_NAME.fullmatch, disk.list_directory(DIRECTORY))
    except FileNotFoundError:
        return []
    return [SpoolFile(match[4], int(match[1]), int(match[2]), match[3]) for match in matches if match]
