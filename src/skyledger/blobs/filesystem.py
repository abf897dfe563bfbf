"""Blobs as files: on a store's own disk, or on a filesystem that a whole site mounts."""

import errno
import os
import posixpath
import re
import secrets
import stat
import time
from collections.abc import Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path

from skyledger.blobs.interface import Blob
from skyledger.system.disk import Buffer, Disk, File, LocalDisk, LocalFile

NFS_CACHE_LIFETIME_S = 65.0  # nfs(5): a failed lookup is cached for up to `acdirmax`, 60 s by default.
TEMPORARY_LIFETIME_S = 24 * 3600
DURABLE_FLAG_NAME = ".durable"

_TEMPORARY_NAME = re.compile(r"\.tmp-(\d+)-[0-9a-f]+")


def is_abandoned_temporary(name: str) -> bool:
    """Deleting a live writer's file would only fail its rename, so clocks need not agree."""
    match = _TEMPORARY_NAME.fullmatch(name)
    return match is not None and int(match[1]) < time.time() - TEMPORARY_LIFETIME_S


def format_temporary_name() -> str:
    return f".tmp-{time.time():.0f}-{secrets.token_hex(12)}"


class _FilesystemBlobStore:
    def __init__(self, disk: Disk, cache_lifetime_s: float) -> None:
        self.cache_lifetime_s = cache_lifetime_s
        self._disk = disk

    def _sync_ancestors(self, directory: str) -> None:
        """Only the flag file shows that `directory` is durable, because its creator may have crashed."""
        flag_path = posixpath.join(directory, DURABLE_FLAG_NAME)
        try:
            if directory:
                self._disk.open_file(flag_path).close()
        except FileNotFoundError:
            self._disk.sync_directory(parent := posixpath.dirname(directory))
            self._sync_ancestors(parent)
            with suppress(OSError):  # The flag only saves fsyncs, and the storage may be full.
                self._disk.open_file(flag_path, create=True).close()

    def _create_file(self, path: str) -> File:
        """A directory's creator syncs it at once, so that concurrent writers find the flag when they end."""
        with suppress(FileNotFoundError):
            return self._disk.open_file(path, create=True)
        self._disk.make_directory(directory := posixpath.dirname(path))
        self._sync_ancestors(directory)
        return self._disk.open_file(path, create=True)

    def put_blob(self, key: str, parts: Iterable[Buffer], size: int) -> None:
        directory = posixpath.dirname(key)
        # Lustre serializes renames between directories with one lock for the whole filesystem.
        temporary_path = posixpath.join(directory, format_temporary_name())
        try:
            with closing(self._create_file(temporary_path)) as file:
                offset = 0
                for part in parts:
                    file.write(offset, part)
                    offset += len(part)
                file.sync()
            self._disk.rename_file(temporary_path, key)
            self._disk.sync_directory(directory)
            self._sync_ancestors(directory)
        except Exception:  # Iterating over `parts` may raise too.
            with suppress(OSError):
                self._disk.remove_file(temporary_path)
            raise

    def open_blob(self, key: str) -> Blob:
        return self._disk.open_file(key)

    def has_blob(self, key: str) -> bool:
        """A cached listing may be stale too, but not one that has a file which this call has created."""
        directory, name = posixpath.split(key)
        temporary_path = posixpath.join(directory, temporary_name := format_temporary_name())
        try:
            self._disk.open_file(temporary_path, create=True).close()
        except FileNotFoundError:
            return False
        try:
            return {name, temporary_name} <= set(self.list_names(directory))
        finally:
            self._disk.remove_file(temporary_path)

    def delete_blob(self, key: str) -> None:
        self._disk.remove_file(key)

    def delete_old_versions(self, key: str) -> None:
        """A rename frees the file that it replaces."""

    def get_free_bytes(self) -> int | None:
        return self._disk.get_free_bytes()

    def list_names(self, directory: str) -> list[str]:
        try:
            return [name for name in self._disk.list_directory(directory) if name != DURABLE_FLAG_NAME]
        except (FileNotFoundError, NotADirectoryError):
            return []


class LocalBlobStore(_FilesystemBlobStore):
    def __init__(self, disk: Disk) -> None:
        super().__init__(disk, 0.0)

    def install_files(self, keys_by_path: Sequence[tuple[str, str]]) -> None:
        """Do as `put_blob` for fsynced files on the same disk, with no copy and one sync per directory."""
        for path, key in keys_by_path:
            self._disk.rename_file(path, key)
        for directory in _list_parents(key for _, key in keys_by_path):
            self._disk.sync_directory(directory)

    def sync_blobs(self, keys: Iterable[str]) -> None:
        """Sync the contents too, because an operator may have just restored the directory."""
        if any(keys):
            self._disk.sync_filesystem()


class SharedBlobStore(_FilesystemBlobStore):
    def __init__(self, disk: Disk) -> None:
        super().__init__(disk, NFS_CACHE_LIFETIME_S)

    def rename_blob(self, source: str, target: str) -> None:
        """Replace `target` atomically, if `source` exists. A power loss may undo that."""
        with suppress(FileNotFoundError):
            self._disk.rename_file(source, target)

    def sync_blobs(self, keys: Iterable[str]) -> None:
        for directory in _list_parents(keys):
            self._disk.sync_directory(directory)
            self._sync_ancestors(directory)


def _list_parents(keys: Iterable[str]) -> list[str]:
    return list(dict.fromkeys(map(posixpath.dirname, keys)))


class _CachedFile(LocalFile):
    """Leaves its pages cached: this is the site's only copy, which jobs on this machine may read next."""

    def read(self, offset: int, size: int) -> bytes:
        return self._read_range(offset, size)

    def sync(self) -> None:
        os.fsync(self._descriptor)


class SharedDisk(LocalDisk):
    """A directory on NFS, Lustre or GPFS. It never creates `root`, which may be on an absent mount."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self._prefix = f"{root}/"

    def open_file(self, path: str, *, create: bool = False) -> File:
        """Without `create`, the file is read-only: it may belong to another user."""
        if create:
            file = _CachedFile(os.open(self._prefix + path, os.O_WRONLY | os.O_CREAT, 0o660))
            _grant_group_access(self.root / path, stat.S_IRGRP)
            return file
        try:
            return _CachedFile(os.open(self._prefix + path, os.O_RDONLY))
        except FileNotFoundError:
            self._revalidate_parents(path)
        return _CachedFile(os.open(self._prefix + path, os.O_RDONLY))

    def make_directory(self, path: str) -> None:
        self._check_root()
        directory = self.root
        for name in Path(path).parts:
            with suppress(FileExistsError):
                (directory := directory / name).mkdir()
                _grant_group_access(directory, stat.S_IRWXG | stat.S_ISGID)

    def _revalidate_parents(self, path: str) -> None:
        """Opening a directory makes an NFS client fetch its attributes, and drop outdated failed lookups."""
        self._check_root()
        for directory in reversed(Path(path).parents):
            os.close(os.open(self.root / directory, os.O_RDONLY))

    def _check_root(self) -> None:
        if not self.root.is_dir():
            raise OSError(errno.ENODEV, f"{self.root} is not a directory on {os.uname().nodename}")


def _grant_group_access(path: Path, mode: int) -> None:
    """Share the new `path` with a group that may write to its parent, despite any umask or primary group."""
    with suppress(OSError):  # The process's user may not be a member of the parent's group.
        parent_status = path.parent.stat()
        if parent_status.st_mode & stat.S_IWGRP:
            status = path.stat()
            if status.st_gid != parent_status.st_gid or status.st_mode & mode != mode:
                os.chown(path, -1, parent_status.st_gid)
                path.chmod(stat.S_IMODE(status.st_mode) | mode)
