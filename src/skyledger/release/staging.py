"""A directory that is written under a temporary name, made durable, and appears by one atomic rename."""

import contextlib
import ctypes
import errno
import fcntl
import os
import shutil
import stat
import uuid
from pathlib import Path

from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError, SkyledgerError


class StagingDirectory:
    """Each export has its own, and first removes the others, which killed exports left.

    A lock refuses a concurrent export. Where clients of a file system have no shared locks, the later export
    removes the directory of the earlier one instead, which then fails. Neither commits an incomplete one.
    """

    def __init__(self, target: Path) -> None:
        self._target = target
        self._parent = target.with_name(f".{target.name}.partial")
        self._parent.mkdir(parents=True, exist_ok=True)
        # NFS forwards an exclusive lock to the server only for a regular file that is open for writing.
        self._lock_path = self._parent / "lock"
        self._descriptor = os.open(self._lock_path, os.O_RDWR | os.O_CREAT, 0o666)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._descriptor)
            raise SkyledgerError(f"another export to {target} is running") from None
        except OSError as error:  # Lustre with noflock gives ENOSYS, and NFS without lockd ENOLCK.
            if error.errno not in (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP):
                raise
        for directory in list(filter(Path.is_dir, self._parent.iterdir())):
            self._remove_directory(directory)
        self.path = self._parent / uuid.uuid4().hex
        self.path.mkdir()

    def copy_permissions(self) -> None:
        """Take the group, mode and ACLs of an existing target, which `commit` replaces. Root takes its owner.

        Call this first, so that the files inherit them and are never readable by others.
        """
        if not self._target.exists():
            return
        status = self._target.stat()
        for name in ("system.posix_acl_access", "system.posix_acl_default"):  # Inherited from the parent.
            with contextlib.suppress(OSError):  # It is absent, or the file system has no ACLs.
                os.removexattr(self.path, name)
        is_group_relevant = (status.st_mode & stat.S_IRWXG) >> 3 != status.st_mode & stat.S_IRWXO
        try:
            with contextlib.nullcontext() if is_group_relevant else contextlib.suppress(OSError):
                os.chown(self.path, status.st_uid if os.geteuid() == 0 else -1, status.st_gid)
            shutil.copystat(self._target, self.path)
        except OSError as error:
            raise InputError(
                f"cannot keep the group and permissions of output directory {self._target} "
                f"({error.strerror}); pass a directory below it, such as {self._target / 'release'}"
            ) from error

    def write_file(self, relative_path: str, contents: Buffer, *, append: bool = False) -> None:
        self._create_directory(os.path.dirname(relative_path))
        with open(f"{self.path}/{relative_path}", "ab" if append else "xb") as file:
            file.write(contents)

    def commit(self) -> None:
        self._sync_file_system()
        self.path.rename(self._target)
        self._sync_file_system()

    def close(self) -> None:
        """Remove whatever is not committed, and release the lock."""
        with contextlib.suppress(FileNotFoundError):
            self._remove_directory(self.path)
        self._lock_path.unlink(missing_ok=True)
        os.close(self._descriptor)
        with contextlib.suppress(OSError):  # Another export may have started.
            self._parent.rmdir()

    def _remove_directory(self, directory: Path) -> None:
        """After the rename, its owner can neither add a file nor commit a partly deleted directory."""
        shutil.rmtree(directory.rename(self._parent / uuid.uuid4().hex), ignore_errors=True)

    def _create_directory(self, relative_path: str) -> None:
        """Unlike `os.makedirs`, fail if `self.path` was removed with the files written so far."""
        if relative_path and not os.path.isdir(path := f"{self.path}/{relative_path}"):
            self._create_directory(os.path.dirname(relative_path))
            Path(path).mkdir(exist_ok=True)

    def _sync_file_system(self) -> None:
        # One syncfs replaces an fsync of every leaf (journal/release.md). Only Linux has it.
        libc = ctypes.CDLL(None, use_errno=True)
        if not hasattr(libc, "syncfs"):
            os.sync()
        elif libc.syncfs(self._descriptor) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(self.path))
