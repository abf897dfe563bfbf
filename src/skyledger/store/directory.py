"""Blocking operations on the complete files in a store's directory."""

import errno
import logging
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress

from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileRanges
from skyledger.store.container import CorruptFileError, open_container
from skyledger.store.layout import (
    FILES_DIRECTORY,
    PARTIAL_DIRECTORY,
    TEMPORARY_DIRECTORY,
    format_path,
    list_parents,
    parse_path,
)
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

FILE_DEPTH = 4  # Campaign, block, epoch and name.
# Other errors, such as a lack of descriptors, say nothing about the file.
_DAMAGE_ERRNOS = (errno.ENOENT, errno.ENOTDIR, errno.EIO)


class StoreDirectory:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk

    def recover_files(self) -> list[FileRef]:
        """Prepare the directory after a start, and return the files in it."""
        for name in (FILES_DIRECTORY, PARTIAL_DIRECTORY, TEMPORARY_DIRECTORY):
            self._disk.make_directory(name)
        self._disk.sync_directory("")
        for name in self._disk.list_directory(TEMPORARY_DIRECTORY):
            self._disk.remove_file(f"{TEMPORARY_DIRECTORY}/{name}")
        return [file for path in self._walk_paths(FILES_DIRECTORY, FILE_DEPTH) if (file := parse_path(path))]

    def _walk_paths(self, path: str, depth: int) -> Iterator[str]:
        if depth == 0:
            yield path
            return
        with suppress(NotADirectoryError):
            for name in self._disk.list_directory(path):
                yield from self._walk_paths(f"{path}/{name}", depth - 1)

    def install_files(self, staged: Sequence[tuple[FileRef, str]], first_files: Sequence[FileRef]) -> None:
        """Durably move fsynced files to their paths. The directories of `first_files` may be new."""
        directories = dict.fromkeys(list_parents(file)[0] for file, _ in staged)
        for directory in directories:
            self._disk.make_directory(directory)
        for file, path in staged:
            self._disk.rename_file(path, format_path(file))
        self._sync_directories([*directories, *_list_all_parents(first_files)])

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
        synced = []
        for index, file in enumerate(files):
            with _suppress_damage(), open_container(self._disk, format_path(file), file) as container:
                container.verify_header()
                container.verify_size()
                if file in unsynced:
                    container.handle.sync()
                    synced.append(file)
                results[index] = True
        self._sync_directories(_list_all_parents(synced))
        return results

    def remove_files(self, files: Sequence[FileRef]) -> None:
        for file in files:
            try:
                self._disk.remove_file(format_path(file))
            except OSError as error:
                logger.warning("cannot remove %s: %s", file, error)

    def _sync_directories(self, directories: Sequence[str]) -> None:
        for directory in dict.fromkeys(directories):
            self._disk.sync_directory(directory)


def _list_all_parents(files: Sequence[FileRef]) -> list[str]:
    return [directory for file in files for directory in list_parents(file)]


@contextmanager
def _suppress_damage() -> Iterator[None]:
    try:
        yield
    except (CorruptFileError, OSError) as error:
        if isinstance(error, OSError) and error.errno not in _DAMAGE_ERRNOS:
            raise
        logger.debug("%s", error)
