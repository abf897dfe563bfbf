"""Blocking operations on the complete files in a store's directory."""

import enum
import errno
import logging
from collections.abc import Collection, Sequence

from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileRanges
from skyledger.store.container import CorruptFileError, open_container
from skyledger.store.layout import (
    FILES_DIRECTORY,
    TEMPORARY_DIRECTORY,
    create_directories,
    format_path,
    list_files,
)
from skyledger.store.quarantine import quarantine_file
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # They say nothing about the file.


class FileFault(enum.StrEnum):
    MISSING = "missing"
    CORRUPT = "corrupt"  # Its bytes fail their checksums.
    UNREADABLE = "unreadable"  # An I/O error, which may be transient.


class StoreDirectory:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    def recover_files(self) -> list[FileRef]:
        """Prepare the directory after a start, and return the files in it."""
        create_directories(self._disk)
        for name in self._disk.list_directory(TEMPORARY_DIRECTORY):
            self._disk.remove_file(f"{TEMPORARY_DIRECTORY}/{name}")
        files = list_files(self._disk, FILES_DIRECTORY)
        self._disk.sync_directory(FILES_DIRECTORY)
        return files

    def install_files(self, staged: Sequence[tuple[FileRef, str]]) -> None:
        """Durably move fsynced files from the given paths to their final ones."""
        for file, path in staged:
            self._disk.rename_file(path, format_path(file))
        self._disk.sync_directory(FILES_DIRECTORY)

    def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | FileFault]:
        results: list[bytes | FileFault] = []
        for request in requests:
            try:
                with open_container(self._disk, format_path(request.file), request.file) as container:
                    container.verify_header()
                    data = container.read_ranges(request.offsets, request.sizes)
                results.append(data)
            except (CorruptFileError, OSError) as error:
                results.append(_classify_error(error))
        return results

    def check_files(
        self, files: Sequence[FileRef], unsynced: Collection[FileRef]
    ) -> dict[FileRef, FileFault]:
        """Return the faults found in the headers and sizes of `files`. Make those in `unsynced` durable."""
        faults = {}
        for file in files:
            try:
                with open_container(self._disk, format_path(file), file) as container:
                    container.verify_header()
                    container.verify_size()
                    if file in unsynced:
                        container.handle.sync()
            except (CorruptFileError, OSError) as error:
                faults[file] = _classify_error(error)
        return faults

    def quarantine_file(self, file: FileRef) -> None:
        try:
            quarantine_file(self._disk, file)
        except OSError as error:
            logger.warning("cannot quarantine %s: %s", file, error)

    def remove_files(self, files: Sequence[FileRef]) -> None:
        for file in files:
            try:
                self._disk.remove_file(format_path(file))
            except OSError as error:
                logger.warning("cannot remove %s: %s", file, error)


def _classify_error(error: CorruptFileError | OSError) -> FileFault:
    if isinstance(error, CorruptFileError):
        return FileFault.CORRUPT
    if error.errno in _RESOURCE_ERRNOS:
        raise error
    return FileFault.MISSING if error.errno in (errno.ENOENT, errno.ENOTDIR) else FileFault.UNREADABLE
