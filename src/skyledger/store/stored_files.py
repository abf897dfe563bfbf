"""Blocking, checked operations on the complete files in any `BlobStore`."""

import enum
import errno
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress

from skyledger.blobs.interface import BlobStore, ThrottledError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileRanges
from skyledger.store.container import Container, CorruptFileError
from skyledger.system.disk import Buffer

_RESOURCE_ERRNOS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # These errors say nothing about the file.


class FileFault(enum.StrEnum):
    MISSING = "missing"
    CORRUPT = "corrupt"  # The file's bytes do not match their checksums.
    UNREADABLE = "unreadable"  # An I/O error, which may be transient.


class StoredFiles:
    def __init__(self, blobs: BlobStore, format_key: Callable[[FileRef], str]) -> None:
        self._blobs = blobs
        self._format_key = format_key

    @contextmanager
    def _open_container(self, file: FileRef) -> Iterator[Container]:
        with closing(self._blobs.open_blob(self._format_key(file))) as blob:
            container = Container(blob, file)
            container.verify_header()
            yield container

    def read_buffers(self, request: FileRanges) -> list[Buffer]:
        """Return one buffer for each range. Raises `CorruptFileError` or `OSError`."""
        with self._open_container(request.file) as container:
            return container.read_buffers(request.offsets, request.sizes)

    def read_ranges(self, request: FileRanges) -> bytes | FileFault:
        try:
            return b"".join(self.read_buffers(request))
        except (CorruptFileError, OSError) as error:
            return self._classify_error(request.file, error)

    def check_file(self, file: FileRef, *, reads_contents: bool = False) -> FileFault | None:
        """Return the fault, if any, in the header or the size of `file`, or also in its contents."""
        try:
            with self._open_container(file) as container:
                container.verify_size()
                if reads_contents and container.compute_digest() != file.digest:
                    return FileFault.CORRUPT
        except (CorruptFileError, OSError) as error:
            return self._classify_error(file, error)
        return None

    def remove_files(self, files: Sequence[FileRef]) -> dict[FileRef, OSError]:
        """Return the error of each file that remains."""
        errors = {}
        for file in files:
            try:
                self._remove_file(file)
            except OSError as error:
                errors[file] = error
        return errors

    def _remove_file(self, file: FileRef) -> None:
        self._blobs.delete_blob(self._format_key(file))

    def _is_absent(self, file: FileRef) -> bool:
        """Confirm a failed lookup of `file`, unless the caller does that."""
        return True

    def _classify_error(self, file: FileRef, error: CorruptFileError | OSError) -> FileFault:
        if isinstance(error, CorruptFileError):
            return FileFault.CORRUPT
        if error.errno in _RESOURCE_ERRNOS or isinstance(error, ThrottledError):
            raise error
        if error.errno in (errno.ENOENT, errno.ENOTDIR):
            with suppress(OSError):
                if self._is_absent(file):
                    return FileFault.MISSING
        return FileFault.UNREADABLE
