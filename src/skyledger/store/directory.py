"""The complete files in a store's own directory. Calls block.

The first `MAX_FLAT_FILES` files are *flat*: directly in `files/`, where one fsync commits any number of
them. The others are *nested* in its subdirectories. Only reads and removals may overlap another call.
"""

import contextlib
import errno
import logging
from collections.abc import Collection, Sequence

from skyledger.blobs.filesystem import LocalBlobStore
from skyledger.protocol.files import FileRef
from skyledger.store.layout import (
    FILES_DIRECTORY,
    format_nested_path,
    format_path,
    format_subdirectory,
    list_files,
    list_nested_files,
)
from skyledger.store.quarantine import list_unreadable_files, quarantine_file, set_aside_file
from skyledger.store.stored_files import FileFault, StoredFiles
from skyledger.system.disk import Disk, has_file

logger = logging.getLogger(__name__)

MAX_FLAT_FILES = 50_000


def check_files_directory(disk: Disk) -> None:
    """Only a store's start creates the directory, so a running store that lacks it sees another disk."""
    with contextlib.suppress(IsADirectoryError):
        with contextlib.suppress(FileNotFoundError):
            disk.open_file(FILES_DIRECTORY).close()
        raise OSError(
            errno.ENODEV,
            f"the data directory lacks {FILES_DIRECTORY}/; mount its disk again, "
            "or restart the store if its files are gone",
        )


def _list_possible_paths(file: FileRef) -> tuple[str, str]:
    return format_path(file), format_nested_path(file)


class StoreDirectory(StoredFiles):
    def __init__(self, disk: Disk) -> None:
        self._local_blobs = LocalBlobStore(disk)
        super().__init__(self._local_blobs, self._get_path)
        self._disk = disk
        self._flat_files: set[FileRef] = set()
        self._durable_subdirectories: set[str] = set()

    def _get_path(self, file: FileRef) -> str:
        return format_path(file) if file in self._flat_files else format_nested_path(file)

    def load_files(self) -> list[FileRef]:
        """Return every file. A call that fails or is interrupted can be repeated."""
        self._flat_files.clear()
        files = dict.fromkeys(list_nested_files(self._disk))
        flat_files = [
            file
            for file in list_files(self._disk, FILES_DIRECTORY)
            if file not in files or not self._remove_duplicate(file)
        ]
        self._flat_files.update(flat_files)
        files.update(dict.fromkeys(flat_files))
        self._nest_files(flat_files[MAX_FLAT_FILES:])
        # An unreadable file is set aside before its replacement is installed, which a crash can prevent.
        for file, path in list_unreadable_files(self._disk).items():
            if file not in files:
                self.install_files([(file, path)], (), ())
                files[file] = None
        return list(files)

    def sync_files(self, files: Sequence[FileRef]) -> None:
        self._local_blobs.sync_blobs(map(self._get_path, files))

    def _remove_duplicate(self, file: FileRef) -> bool:
        """Return whether the nested copy is intact, and replaces the flat one. Otherwise move it away.

        A backup that an operator has merged into the directory can have the file at its other path.
        """
        fault = self.check_file(file, reads_contents=True)
        if fault is None:
            self._disk.sync_filesystem()
            self._disk.remove_file(format_path(file))
        elif fault == FileFault.CORRUPT:
            self.quarantine_file(file)
        elif fault == FileFault.UNREADABLE:
            set_aside_file(self._disk, file, format_nested_path(file))
        return fault is None

    def _nest_files(self, files: Sequence[FileRef]) -> None:
        """Migrate the flat `files` of an earlier release. On a full disk they stay, and are still served."""
        if files:
            logger.info("moving %d files to subdirectories of %s/", len(files), FILES_DIRECTORY)
        errors = []
        for file in files:
            try:
                self._create_subdirectories([file])
                self._disk.rename_file(format_path(file), format_nested_path(file))
                self._flat_files.remove(file)
            except OSError as error:
                errors.append(str(error))
        if errors:
            logger.warning("cannot move %d files until the next start: %s", len(errors), errors[0])

    def _create_subdirectories(self, files: Sequence[FileRef]) -> None:
        """A directory must be durable before a rename into it, or a power loss could drop the file."""
        directories = dict.fromkeys(map(format_subdirectory, files))
        if new_directories := [name for name in directories if name not in self._durable_subdirectories]:
            check_files_directory(self._disk)
            for directory in new_directories:
                self._disk.make_directory(directory)
            self._disk.sync_directory(FILES_DIRECTORY)
            self._durable_subdirectories.update(new_directories)

    def install_files(
        self,
        staged: Sequence[tuple[FileRef, str]],
        indexed_files: Collection[FileRef],
        unreadable_files: Collection[FileRef],
    ) -> None:
        """Rename the fsynced `staged` files. A replaced copy in `unreadable_files` is set aside (R22)."""
        files = dict.fromkeys(file for file, _ in staged)
        new_files = [file for file in files if file not in indexed_files]
        new_flat_files = set(new_files[: max(0, MAX_FLAT_FILES - len(self._flat_files))])
        paths = {
            file: format_path(file) if file in new_flat_files else self._get_path(file) for file in files
        }
        try:
            self._create_subdirectories([file for file in files if paths[file] != format_path(file)])
            for file in unreadable_files:
                with contextlib.suppress(FileNotFoundError):  # An earlier call has moved it, and failed.
                    set_aside_file(self._disk, file, paths[file])
            self._local_blobs.install_files([(path, paths[file]) for file, path in staged])
        except OSError:
            self._durable_subdirectories.clear()  # Another process may have removed one.
            raise
        self._flat_files.update(new_flat_files)

    def _find_path(self, file: FileRef) -> str | None:
        for path in _list_possible_paths(file):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                self._disk.open_file(path).close()
                return path
        return None

    def adopt_files(self, files: Sequence[FileRef]) -> dict[FileRef, FileFault | None]:
        """Return the fault of each of the unindexed `files` that exists. Those without one are durable."""
        check_files_directory(self._disk)
        for file, set_aside_path in list_unreadable_files(self._disk).items():
            if file in files and not self._find_path(file):  # Its replacement was quarantined.
                self.install_files([(file, set_aside_path)], (), ())
        paths = {file: path for file in files if (path := self._find_path(file))}
        self._flat_files.update(file for file, path in paths.items() if path == format_path(file))
        self.sync_files(list(paths))
        return {file: self.check_file(file) for file in paths}

    def _is_absent(self, file: FileRef) -> bool:
        check_files_directory(self._disk)
        is_set_aside = file in list_unreadable_files(self._disk)
        return not (is_set_aside or has_file(self._disk, self._get_path(file)))

    def quarantine_file(self, file: FileRef) -> None:
        quarantine_file(self._disk, file, self._get_path(file))

    def _remove_file(self, file: FileRef) -> None:
        """A concurrent upload may have installed `file` at its other path."""
        for path in _list_possible_paths(file):
            self._disk.remove_file(path)

    def forget_file(self, file: FileRef) -> None:
        """Call once `file` has left the index. It does not block."""
        self._flat_files.discard(file)
