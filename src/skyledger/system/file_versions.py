"""Tells whether a file has changed, without reading it."""

import contextlib
import ctypes
import os
from collections.abc import Iterable
from pathlib import Path

from skyledger.system.mounts import read_filesystem_type

FileVersion = tuple[int, int, int, int]  # The size, inode, modification time and change time.

_ELF_MAGIC = b"\x7fELF"
# An overlay, whose files may have a device without a mount, can have an image as its layer.
_IMAGE_FILESYSTEM_TYPES = ("squashfs", "erofs", "fuse.squashfuse", "fuse.squashfuse_ll", "overlay", "")
_WRITE_AND_WAIT = 7  # `SYNC_FILE_RANGE_` WAIT_BEFORE, WRITE and WAIT_AFTER.
_sync_file_range = ctypes.CDLL(None).sync_file_range
_sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]


def get_file_version(status: os.stat_result) -> FileVersion:
    """A write, rename, new link or change of mode gives another version."""
    return status.st_size, status.st_ino, status.st_mtime_ns, status.st_ctime_ns


def track_mapped_writes(descriptor: int) -> bool:
    """Call before hashing a file. Return whether a later write through `mmap` will change its version.

    Only the first write to a clean page sets the times, so dirty pages are written back. A filesystem in
    memory never cleans a page. Its programs and libraries count as tracked, because installers replace them.
    """
    filesystem_type = read_filesystem_type(os.fstat(descriptor).st_dev)
    if filesystem_type in ("tmpfs", "ramfs", "hugetlbfs"):
        return os.pread(descriptor, len(_ELF_MAGIC), 0) == _ELF_MAGIC
    if filesystem_type in ("overlay", ""):  # Its pages belong to a layer's file.
        with contextlib.suppress(OSError):
            os.fdatasync(descriptor)
    else:  # Unlike `fdatasync`, this costs nothing for a clean file.
        _sync_file_range(descriptor, 0, 0, _WRITE_AND_WAIT)
    return True


def is_in_image(status: os.stat_result) -> bool:
    """An image reports a file's mtime as its ctime, so a reproducible rebuild can keep the version."""
    may_lack_ctime = status.st_ctime_ns == status.st_mtime_ns and not status.st_ctime_ns % 10**9
    return may_lack_ctime and read_filesystem_type(status.st_dev) in _IMAGE_FILESYSTEM_TYPES


def read_file_version(path: str | Path) -> FileVersion | None:
    """Return None for an absent file."""
    try:
        return get_file_version(os.stat(path))
    except OSError:
        return None


class FileSnapshot:
    """The version that each file had when this was created."""

    def __init__(self, paths: Iterable[str]) -> None:
        self._versions = {path: read_file_version(path) for path in paths}

    def find_changed_path(self) -> str | None:
        return next(
            (path for path, version in self._versions.items() if read_file_version(path) != version), None
        )
