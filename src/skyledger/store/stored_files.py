"""Blocking, checked operations on the complete files in any `BlobStore`."""

import enum
import errno
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager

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
            return _classify_error(error)

    def check_file(self, file: FileRef) -> FileFault | None:
        """Return the fault, if any, in the header or the size of `file`."""
        try:
            with self._open_container(file) as container:
                container.verify_size()
        except (CorruptFileError, OSError) as error:
            return _classify_error(error)
        return None

    def remove_files(self, files: Sequence[FileRef]) -> dict[FileRef, OSError]:
        """Return the error of each file that remains."""
        errors = {}
        for file in files:
            try:
                self._blobs.delete_blob(self._format_key(file))
            except OSError as error:
                errors[file] = error
        return errors


def _classify_error(error: CorruptFileError | OSError) -> FileFault:
    if isinstance(error, CorruptFileError):
        return FileFault.CORRUPT
    if error.errno in _RESOURCE_ERRNOS or isinstance(error, ThrottledError):
        raise error
    return FileFault.MISSING if error.errno in (errno.ENOENT, errno.ENOTDIR) else FileFault.UNREADABLE
