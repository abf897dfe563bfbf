"""A node's directory. Calls block, so event loops make the slow ones through `asyncio.to_thread`.

Paths are relative and use "/". Failures are `OSError`s. File contents are durable after `File.sync`;
a creation, rename or removal is durable after `Disk.sync_directory` on its parent ("" is the root).
"""

import ctypes
import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Protocol

Buffer = bytes | bytearray | memoryview

MIN_UNCACHED_READ_BYTES = 2 << 20  # Reads of this size are scans, such as the scrub.
CACHED_TAIL_BYTES = 64 << 10  # An append, or a read of a footer, then needs no read from the device.


def is_disk_full(error: OSError) -> bool:
    return error.errno in (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


def describe_shortage(error: OSError) -> str:
    return "the disk is full" if is_disk_full(error) else "no file descriptor is free"


def is_out_of_descriptors(error: BaseException) -> bool:
    """Such a call never reached the disk, so it says nothing about it and can be repeated."""
    return isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE)


class ReadableFile(Protocol):
    def read(self, offset: int, size: int) -> bytes:
        """Return `size` bytes, or fewer at the end of the file."""

    def get_size(self) -> int: ...


class File(ReadableFile, Protocol):
    def write(self, offset: int, data: Buffer) -> None:
        """Write all of `data`. After an error, a prefix may have been written."""

    def truncate(self, size: int) -> None: ...

    def sync(self) -> None: ...

    def evict_cache(self) -> None:
        """Call after `sync`, so that later reads return what the device has stored."""

    def close(self) -> None: ...


class Disk(Protocol):
    def open_file(self, path: str, *, create: bool = False) -> File:
        """Open for reading and writing. Existing contents are kept."""

    def list_directory(self, path: str) -> list[str]:
        """Return the sorted entry names."""

    def make_directory(self, path: str) -> None:
        """Create `path` and its parents, unless they exist."""

    def sync_directory(self, path: str) -> None: ...

    def sync_filesystem(self) -> None:
        """Make every file and directory durable, in a time that depends only on the unwritten data."""

    def rename_file(self, source: str, target: str) -> None:
        """Replace `target` atomically. `source` may be a directory if `target` does not exist."""

    def remove_file(self, path: str) -> None:
        """Remove `path` if it exists."""

    def remove_directory(self, path: str) -> None:
        """Remove `path` and its contents."""

    def get_free_bytes(self) -> int | None:
        """Return None if the filesystem reports no size, as ramfs and some FUSE filesystems do."""

    def get_device_id(self) -> int:
        """On one host, disks with equal ids share their free space."""


def read_range(file: ReadableFile, offset: int, size: int) -> bytes:
    """Like `File.read`, but a read that ends before the file does is an `OSError`, not corruption (R22)."""
    data = file.read(offset, size)
    if len(data) < size and len(data) < (stored_size := min(size, file.get_size() - offset)):
        data = file.read(offset, size)  # The file may have grown since the first read.
        if len(data) < stored_size:
            raise OSError(errno.EIO, f"a read at offset {offset} returned {len(data)} of {stored_size} bytes")
    return data


def has_file(disk: Disk, path: str) -> bool:
    """R22: return False only if both a listing and a lookup confirm the absence of `path`."""
    directory, _, name = path.rpartition("/")
    with suppress(FileNotFoundError):
        if name in disk.list_directory(directory):
            return True
    with suppress(FileNotFoundError):
        disk.open_file(path).close()
        return True
    return False


def open_existing_file(disk: Disk, path: str) -> File | None:
    """Return None if the absence of `path` is confirmed."""
    try:
        return disk.open_file(path)
    except FileNotFoundError:
        if has_file(disk, path):
            raise
        return None


class LocalFile:
    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor

    def read(self, offset: int, size: int) -> bytes:
        data = self._read_range(offset, size)
        if size >= MIN_UNCACHED_READ_BYTES:
            os.posix_fadvise(self._descriptor, 0, offset + size, os.POSIX_FADV_DONTNEED)
        return data

    def _read_range(self, offset: int, size: int) -> bytes:
        """A read is short also after a signal or before an I/O error, which must not look like corruption."""
        data = os.pread(self._descriptor, size, offset)
        while len(data) < size and (part := os.pread(self._descriptor, size - len(data), offset + len(data))):
            data += part
        return data

    def write(self, offset: int, data: Buffer) -> None:
        remainder = memoryview(data).cast("B")
        while remainder:
            written = os.pwrite(self._descriptor, remainder, offset)
            remainder, offset = remainder[written:], offset + written

    def truncate(self, size: int) -> None:
        os.ftruncate(self._descriptor, size)

    def get_size(self) -> int:
        return os.fstat(self._descriptor).st_size

    def sync(self) -> None:
        os.fsync(self._descriptor)
        # Most durable bytes are replicas that nobody reads soon, and reusing their pages costs a fraction
        # of growing the page cache.
        if (released_bytes := self.get_size() - CACHED_TAIL_BYTES) > 0:
            os.posix_fadvise(self._descriptor, 0, released_bytes, os.POSIX_FADV_DONTNEED)

    def evict_cache(self) -> None:
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def close(self) -> None:
        os.close(self._descriptor)


class LocalDisk:
    def __init__(self, root: Path) -> None:
        root.mkdir(parents=True, exist_ok=True)
        self.root = root
        self._prefix = f"{root}/"

    def open_file(self, path: str, *, create: bool = False) -> File:
        return LocalFile(os.open(self._get_path(path), os.O_RDWR | (os.O_CREAT if create else 0), 0o640))

    def list_directory(self, path: str) -> list[str]:
        return sorted(os.listdir(self._get_path(path)))

    def make_directory(self, path: str) -> None:
        os.makedirs(self._get_path(path), exist_ok=True)

    def sync_directory(self, path: str) -> None:
        descriptor = os.open(self._get_path(path), os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def sync_filesystem(self) -> None:
        descriptor = os.open(self._get_path(""), os.O_RDONLY)
        try:
            if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
                raise OSError(code := ctypes.get_errno(), os.strerror(code), self._prefix)
        finally:
            os.close(descriptor)

    def rename_file(self, source: str, target: str) -> None:
        os.replace(self._get_path(source), self._get_path(target))

    def remove_file(self, path: str) -> None:
        Path(self._get_path(path)).unlink(missing_ok=True)

    def remove_directory(self, path: str) -> None:
        shutil.rmtree(self._get_path(path))

    def get_free_bytes(self) -> int | None:
        usage = shutil.disk_usage(self._get_path(""))
        return usage.free if usage.total else None

    def get_device_id(self) -> int:
        return Path(self._get_path("")).stat().st_dev

    def _get_path(self, path: str) -> str:
        return self._prefix + path
