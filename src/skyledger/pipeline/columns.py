"""Where a job's inputs are: small ones packed in one buffer, and large ones in a file each or a stream."""

import contextlib
import fcntl
import mmap
import os
import shutil
import signal
import socket
import stat
import struct
import weakref
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, ClassVar, NoReturn

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import build_binary_array, convert_to_arrow
from skyledger.plan.arrays import IntArray

MAX_WRITE_BYTES = 16 << 20
COMPARISON_BYTES = 256 << 10
SPARE_SUFFIX = ".spare"
ROW_REQUEST = struct.Struct("Q")
FETCH_NUMBER = np.dtype(np.uint32)
VERIFIED_MARKER = b"\x01"  # Follows a streamed value that has matched its SHA-256.


class InputUnavailableError(Exception):
    """An input was freed, or could not be streamed. The worker discards the attempt, even if it is caught.

    A thread can outlive its job, and leave the error or a substitute for the input in a module's cache.
    So a process whose jobs share modules sets `on_error`, and discards its other attempts too.
    """

    on_error: ClassVar[Callable[[], None] | None] = None


def _raise_unavailable(message: str = "the worker has freed this input, or its file was removed") -> NoReturn:
    if InputUnavailableError.on_error:
        InputUnavailableError.on_error()
    raise InputUnavailableError(message)


class Spool:
    """A read-only mapping of a temporary file. A child process that unpickles it maps the same file."""

    def __init__(self, descriptor: int, stays_mapped: bool) -> None:
        self._stays_mapped = stays_mapped
        self.descriptor = os.dup(descriptor)
        weakref.finalize(self, os.close, self.descriptor)
        self.mapping = mmap.mmap(self.descriptor, 0, access=mmap.ACCESS_READ)

    def __reduce__(self) -> tuple[Any, ...]:
        return _open_spool, (f"/proc/{os.getpid()}/fd/{self.descriptor}", self._stays_mapped)

    def release_pages(self) -> None:
        """Keep a large file out of the resident set, which batch systems limit."""
        if not self._stays_mapped:
            self.mapping.madvise(mmap.MADV_DONTNEED)


def _open_spool(path: str, stays_mapped: bool) -> Spool:
    with open(path, "rb") as file:
        return Spool(file.fileno(), stays_mapped)


class InputColumn(ABC):
    """One output of many images."""

    sizes: IntArray

    @abstractmethod
    def read_value(self, image: int) -> bytes: ...

    @abstractmethod
    def read_values(self, images: IntArray) -> pa.LargeBinaryArray: ...

    @abstractmethod
    def copy_value(self, image: int, path: str | Path) -> None: ...

    def create_copy(self, image: int, path: Path) -> None:
        """Make `path` a regular file with the value, for one job alone."""
        self.copy_value(image, path)

    def reclaim_copy(self, image: int, path: Path) -> None:
        """Remove the file of `create_copy`, which the job may have changed."""
        path.unlink()


class PackedColumn(InputColumn):
    """Image `i` has value `value_indexes[i]` of those that `offsets` delimit.

    An evicted value of a spool reads as zeros. So the spool ends with the *fetch number* of each value, which
    is 0 from before its eviction until it is complete again. A copy is valid if that was constant and not 0.
    """

    def __init__(self, data: bytearray | Spool, offsets: IntArray, value_indexes: IntArray) -> None:
        self._data = data
        self._offsets = offsets
        self._value_indexes = value_indexes
        self._buffer = data.mapping if isinstance(data, Spool) else data
        self._values = build_binary_array(self._buffer, offsets)
        self.sizes = np.diff(offsets)[value_indexes]
        self._fetch_numbers = (
            np.frombuffer(data.mapping, FETCH_NUMBER, len(offsets) - 1, locate_fetch_numbers(offsets))
            if isinstance(data, Spool)
            else np.ones(len(offsets) - 1, FETCH_NUMBER)
        )

    def __reduce__(self) -> tuple[Any, ...]:
        return PackedColumn, (self._data, self._offsets, self._value_indexes)

    def read_value(self, image: int) -> bytes:
        fetch_number = self._read_fetch_number(image)
        value = bytes(self._view_value(image))
        if self._read_fetch_number(image) != fetch_number:
            _raise_unavailable()
        self._release_pages()
        return value

    def copy_value(self, image: int, path: str | Path) -> None:
        fetch_number, view = self._read_fetch_number(image), self._view_value(image)
        with open(path, "wb") as file:
            for start in range(0, len(view), MAX_WRITE_BYTES):
                file.write(view[start : start + MAX_WRITE_BYTES])
                self._release_pages()
        if self._fetch_numbers.item(self._value_indexes.item(image)) != fetch_number:
            os.unlink(path)
            _raise_unavailable()

    def read_values(self, images: IntArray) -> pa.LargeBinaryArray:
        fetch_numbers = self._fetch_numbers.take(indexes := self._value_indexes.take(images))
        values = self._values.take(convert_to_arrow(indexes))
        if not fetch_numbers.all() or (self._fetch_numbers.take(indexes) != fetch_numbers).any():
            _raise_unavailable()
        self._release_pages()
        return values

    def _read_fetch_number(self, image: int) -> int:
        fetch_number: int = self._fetch_numbers.item(self._value_indexes.item(image))
        return fetch_number or _raise_unavailable()

    def _view_value(self, image: int) -> memoryview:
        index = self._value_indexes.item(image)
        return memoryview(self._buffer)[self._offsets.item(index) : self._offsets.item(index + 1)]

    def _release_pages(self) -> None:
        if isinstance(self._data, Spool):
            self._data.release_pages()


def locate_fetch_numbers(offsets: IntArray) -> int:
    """Return their offset in a spool. They share no page with a value, so that all pages can be freed."""
    return -(-int(offsets[-1]) // mmap.PAGESIZE) * mmap.PAGESIZE


class FileColumn(InputColumn):
    """Each value is a file of the worker's cache, whose path no job gets.

    A finished job's copy becomes the file's *spare*. The next job gets it if intact, which saves a write.
    """

    def __init__(self, directory: Path, sizes: IntArray) -> None:
        self._directory = directory
        self.sizes = sizes
        self.file_numbers = np.full(len(sizes), -1)

    def read_value(self, image: int) -> bytes:
        with self._check_file(image) as path:
            return path.read_bytes()

    def read_values(self, images: IntArray) -> pa.LargeBinaryArray:
        offsets = np.append(0, self.sizes[images].cumsum())
        if len(images) == 1 and offsets[1]:
            with self._check_file(images.item(0)) as path, path.open("rb") as file:
                return build_binary_array(
                    mmap.mmap(file.fileno(), offsets.item(1), access=mmap.ACCESS_READ), offsets
                )
        values = list(map(self.read_value, images.tolist()))
        return build_binary_array(b"".join(values), np.cumsum([0, *map(len, values)]))

    def copy_value(self, image: int, path: str | Path) -> None:
        with self._check_file(image) as original:
            shutil.copyfile(original, path)

    def create_copy(self, image: int, path: Path) -> None:
        original = self._get_path(image)
        with contextlib.suppress(OSError):
            original.with_suffix(SPARE_SUFFIX).rename(path)  # Only one of several jobs succeeds.
            if _is_private_copy(path, original):
                return
        path.unlink(missing_ok=True)
        self.copy_value(image, path)

    def reclaim_copy(self, image: int, path: Path) -> None:
        spare_path = self._get_path(image).with_suffix(SPARE_SUFFIX)
        # ext4 writes a file to disk when its rename replaces another file.
        if stat.S_ISREG(path.lstat().st_mode) and not spare_path.exists():
            path.rename(spare_path)

    @contextlib.contextmanager
    def _check_file(self, image: int) -> Iterator[Path]:
        try:
            yield (path := self._get_path(image))
        except FileNotFoundError as error:
            if error.filename == str(path):
                _raise_unavailable()
            raise

    def _get_path(self, image: int) -> Path:
        return self._directory / str(self.file_numbers[image])


class StreamedColumn(InputColumn):
    """Each read asks the worker's `StreamServer`, so only the values in use take space."""

    def __init__(self, socket_path: str, sizes: IntArray) -> None:
        self._socket_path = socket_path
        self.sizes = sizes

    def read_value(self, image: int) -> bytes:
        return b"".join(self._receive_parts(image, self.sizes.item(image)))

    def read_values(self, images: IntArray) -> pa.LargeBinaryArray:
        data = b"".join(map(self.read_value, images.tolist()))
        return build_binary_array(data, np.append(0, self.sizes[images].cumsum()))

    def copy_value(self, image: int, path: str | Path) -> None:
        with open(path, "wb") as file:
            file.writelines(self._receive_parts(image, MAX_WRITE_BYTES))

    def _receive_parts(self, image: int, max_part_bytes: int) -> Iterator[bytes]:
        remaining_bytes = self.sizes.item(image)
        with (
            contextlib.suppress(FileNotFoundError, ConnectionError),
            socket.socket(socket.AF_UNIX) as connection,
        ):
            connection.settimeout(None)  # The job may have set a default.
            connection.connect(self._socket_path)
            connection.sendall(ROW_REQUEST.pack(image))
            with connection.makefile("rb") as stream:
                while remaining_bytes and (part := stream.read(min(remaining_bytes, max_part_bytes))):
                    remaining_bytes -= len(part)
                    yield part
                if not remaining_bytes and stream.read(len(VERIFIED_MARKER)) == VERIFIED_MARKER:
                    return
        _raise_unavailable("the worker could not fetch an input from the stores")


def _is_private_copy(path: Path, original: Path) -> bool:
    """Raises `OSError` if a process still has `path` open or mapped, or if the filesystem cannot tell.

    Only the contents prove that a file is unchanged: on tmpfs, a write through `mmap` changes no timestamp.
    """
    with path.open("r+b", buffering=0) as copy, original.open("rb", buffering=0) as source:
        fcntl.fcntl(copy, fcntl.F_SETSIG, signal.SIGURG)  # A broken lease's default signal would be fatal.
        fcntl.fcntl(copy, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        fcntl.fcntl(copy, fcntl.F_SETLEASE, fcntl.F_UNLCK)
        while (data := source.read(COMPARISON_BYTES)) == copy.read(COMPARISON_BYTES):
            if not data:
                return path.stat().st_nlink == 1
    return False
