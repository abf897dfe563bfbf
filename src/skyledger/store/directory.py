"""Blocking operations on the complete files in a store's directory."""

import errno
import logging
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager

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
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

# Other errors, such as a lack of descriptors, say nothing about the file.
_DAMAGE_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.EIO)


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

    def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | None]:
        """Return None for each file that is corrupt or missing."""
        results: list[bytes | None] = [None] * len(requests)
        for index, request in enumerate(requests):
            with (
                _suppress_damage(),
                open_container(self._disk, format_path(request.file), request.file) as container,
            ):
                container.verify_header()
                results[index] = container.read_ranges(request.offsets, request.sizes)
        return results

    def check_files(self, files: Sequence[FileRef], unsynced: Collection[FileRef]) -> list[bool]:
        """Return whether each file exists with its header and size. Make those in `unsynced` durable."""
        results = [False] * len(files)
        for index, file in enumerate(files):
            with _suppress_damage(), open_container(self._disk, format_path(file), file) as container:
                container.verify_header()
                container.verify_size()
                if file in unsynced:
                    container.handle.sync()
                results[index] = True
        return results

    def remove_files(self, files: Sequence[FileRef]) -> None:
        for file in files:
            try:
                self._disk.remove_file(format_path(file))
            except OSError as error:
                logger.warning("cannot remove %s: %s", file, error)


@contextmanager
def _suppress_damage() -> Iterator[None]:
    try:
        yield
    except (CorruptFileError, OSError) as error:
        if isinstance(error, OSError) and error.errno not in _DAMAGE_ERRNOS:
            raise
        logger.debug("%s", error)
