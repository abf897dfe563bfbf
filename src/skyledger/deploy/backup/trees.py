"""Reads and writes whole trees of files, in a directory or on site storage, whatever their layout."""

import errno
import hashlib
import os
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.interface import DELETION_LIFETIME_S, Blob, ExpiringDeletions
from skyledger.config.storage import format_site_prefix, parse_storage_url
from skyledger.node.stamp import LOCK_FILE
from skyledger.store.container import Container, CorruptFileError
from skyledger.store.layout import parse_name
from skyledger.store.site_storage import MARKER_NAME
from skyledger.system.errors import SkyledgerError
from skyledger.system.mounts import find_missing_mount

CHUNK_BYTES = 8 << 20
MAX_SERVER_CLOCK_SKEW_S = 5.0  # Between the gateways of one S3 endpoint.


class TreeEntry(NamedTuple):
    """A directory precedes its contents. Read `chunks` before the next entry, or not at all."""

    path: str
    size: int | None  # None for a directory.
    chunks: Iterable[bytes] = ()


def read_chunks(read: Callable[[int], bytes], size: int, path: str) -> Iterator[bytes]:
    while size > 0:
        if not (chunk := read(min(size, CHUNK_BYTES))):
            raise OSError(errno.EIO, f"{path} ends {size} bytes early")
        size -= len(chunk)
        yield chunk


def list_node_data(directory: Path) -> list[Path]:
    """Hidden entries belong to the filesystem or to `cluster restore`."""
    names = sorted(os.listdir(directory))
    return [directory / name for name in names if name[0] != "." and name not in (LOCK_FILE, "lost+found")]


def _walk_node_data(directory: Path) -> Iterator[Path]:
    """Omit what the node has set aside after read errors."""

    def walk_paths(paths: Iterable[Path]) -> Iterator[Path]:
        for path in paths:
            yield path
            if path.is_dir():
                yield from walk_paths(sorted(path.iterdir()))

    return walk_paths(path for path in list_node_data(directory) if "unreadable" not in path.name.split("."))


def read_directory(directory: Path) -> Iterator[TreeEntry]:
    for path in _walk_node_data(directory):
        relative_path = str(path.relative_to(directory))
        if path.is_dir():
            yield TreeEntry(relative_path, None)
            continue
        with path.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            yield TreeEntry(relative_path, size, read_chunks(file.read, size, str(path)))


def compute_metadata_digest(directory: Path) -> str:
    """Any write changes the result, and moving the entries to another directory does not."""
    digest = hashlib.sha256()
    for path in _walk_node_data(directory):
        version = None if path.is_dir() else ((status := path.stat()).st_size, status.st_mtime_ns)
        digest.update(ascii((str(path.relative_to(directory)), version)).encode())
    return digest.hexdigest()


def open_private_file(path: str, flags: int) -> int:
    """An `opener` that gives the mode of a node's own files."""
    return os.open(path, flags, 0o640)


def write_directory(directory: Path, entries: Iterable[TreeEntry]) -> None:
    """Create `directory` with `entries`. The caller syncs it."""
    directory.mkdir()
    for entry in entries:
        if entry.size is None:
            (directory / entry.path).mkdir()
        else:
            with open(directory / entry.path, "xb", opener=open_private_file) as file:
                file.writelines(entry.chunks)


class StorageTree:
    """The files of one site of one cluster at the storage `url`."""

    def __init__(self, url: str, cluster_id: str, site: str, site_incarnation: int) -> None:
        location = parse_storage_url(url)
        if not location.bucket and (mount_point := find_missing_mount(Path("/", location.path))):
            raise OSError(errno.ENODEV, f"{mount_point} is not mounted, although /etc/fstab lists it")
        self._blobs = open_blob_store(url, 1)
        self._prefix = format_site_prefix(cluster_id, site, site_incarnation)
        self.url = f"{url}/{self._prefix}"

    def has_marker(self) -> bool:
        return self._has_file(MARKER_NAME)

    def read_entries(self) -> Iterator[TreeEntry]:
        """The marker comes last, so that no store uses a partial copy. Files may be deleted meanwhile."""
        if MARKER_NAME not in (names := self._blobs.list_names(self._prefix)):
            raise self._build_marker_error()
        for name in sorted(names, key=MARKER_NAME.__eq__):
            yield from self._read_subtree(name)

    def wait_for_deletions_to_expire(self) -> None:
        """R16.3: return once the server refuses every deletion that a leader confirmed before this call."""
        if isinstance(self._blobs, ExpiringDeletions):
            deadline = self._blobs.fetch_deadline(unused_key := f"{self._prefix}/expired-deletion")
            self._blobs.delete_blob(unused_key, deadline)  # A missing permission would look like the expiry.
            time.sleep(DELETION_LIFETIME_S + MAX_SERVER_CLOCK_SKEW_S)
            with suppress(PermissionError):
                self._blobs.delete_blob(unused_key, deadline)
                raise SkyledgerError(
                    f"{self.url} accepts a deletion whose signature has expired, so a suspended store could "
                    "delete restored files; enable authentication on the S3 server"
                )

    def add_missing_files(self, entries: Iterable[TreeEntry]) -> int:
        """Return the number of files written. An existing file is replaced only if it is corrupt."""
        file_count = 0
        for entry in entries:
            if entry.size is not None and not self._has_intact_file(entry.path):
                self._blobs.put_blob(f"{self._prefix}/{entry.path}", entry.chunks, entry.size)
                file_count += 1
        return file_count

    def _has_intact_file(self, path: str) -> bool:
        if not (file := parse_name(path.rpartition("/")[2])):
            return self._has_file(path)
        try:
            with closing(self._blobs.open_blob(f"{self._prefix}/{path}")) as blob:
                (container := Container(blob, file)).verify_header()
                container.verify_size()
                deque(container.iterate_verified_parts(), maxlen=0)
        except (FileNotFoundError, CorruptFileError):
            return False
        return True

    def _has_file(self, path: str) -> bool:
        """`BlobStore.has_blob` may write to the storage."""
        try:
            self._blobs.open_blob(f"{self._prefix}/{path}").close()
        except FileNotFoundError:
            return False
        return True

    def _read_subtree(self, path: str) -> Iterator[TreeEntry]:
        if path.rpartition("/")[2].startswith("."):  # An unfinished write.
            return
        if names := self._blobs.list_names(key := f"{self._prefix}/{path}"):
            for name in names:
                yield from self._read_subtree(f"{path}/{name}")
            return
        try:
            with closing(self._blobs.open_blob(key)) as blob:
                blob.read(0, 1)  # Only a read tells an empty directory from a file.
                yield TreeEntry(path, size := blob.get_size(), _read_blob(blob, size, key))
        except IsADirectoryError:
            return
        except FileNotFoundError:
            if path == MARKER_NAME or not self.has_marker():  # R16.1: an unmount hides every file.
                raise self._build_marker_error() from None

    def _build_marker_error(self) -> OSError:
        return OSError(errno.ENODEV, f"{self.url} has lost its marker, so it may be unmounted")


def _read_blob(blob: Blob, size: int, key: str) -> Iterator[bytes]:
    for offset in range(0, size, CHUNK_BYTES):
        chunk_size = min(CHUNK_BYTES, size - offset)
        if len(chunk := blob.read(offset, chunk_size)) != chunk_size:
            raise OSError(errno.EIO, f"{key} ends before its size of {size} bytes")
        yield chunk
