"""Gives one process the exclusive use of a data directory (R13)."""

import contextlib
import errno
import fcntl
import os
import threading
from collections.abc import Iterator
from pathlib import Path

from skyledger.node.stamp import LOCK_FILE
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError


class DirectoryLockedError(SkyledgerError):
    """Another process uses the data directory."""


class DataDisk(LocalDisk):
    """Fails every call while `root` is not the directory that it was at the start (R22).

    After an unmount, the files would seem lost. After a mount, the node would write over a log that it has
    never read.
    """

    def __init__(self, root: Path) -> None:
        super().__init__(root)
        self._lock = threading.Lock()
        self._descriptor = os.open(root, os.O_PATH)  # Keeps its inode number from being reused.
        self._status = os.fstat(self._descriptor)

    def _get_path(self, path: str) -> str:
        if not self._is_root_unchanged():
            self._recreate_deleted_root()
        return super()._get_path(path)

    def _is_root_unchanged(self) -> bool:
        try:
            return os.path.samestat(self.root.stat(), self._status)
        except FileNotFoundError:
            return False

    def _recreate_deleted_root(self) -> None:
        """Only a link count of 0 confirms that the data is gone."""
        with self._lock:
            if self._is_root_unchanged():  # Another thread has recreated it.
                return
            if os.fstat(self._descriptor).st_nlink or self.root.exists():
                cause = (
                    "the data directory was unmounted, moved or replaced; put it back, or restart the node"
                )
                raise OSError(errno.ESTALE, cause, str(self.root))
            self.root.mkdir(parents=True)
            deleted_descriptor, self._descriptor = self._descriptor, os.open(self.root, os.O_PATH)
            self._status = os.fstat(self._descriptor)
            os.close(deleted_descriptor)


@contextlib.contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """The lock is on a file that is open for writing, because NFS shares no other between its clients."""
    with contextlib.ExitStack() as stack:
        try:
            lock_file = stack.enter_context((directory / LOCK_FILE).open("a"))
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise DirectoryLockedError(
                f"the data directory {directory} is locked by another process"
            ) from None
        except OSError as error:
            raise SkyledgerError(f"cannot lock the data directory {directory}: {error.strerror}") from error
        yield
