"""A directory that is written under a temporary name, made durable, and appears by one atomic rename."""

import ctypes
import fcntl
import os
import shutil
from pathlib import Path

from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError


class StagingDirectory:
    """Its name is fixed, so an export removes what a killed one left. A lock protects a running one."""

    def __init__(self, target: Path) -> None:
        self._target = target
        self._lock_directory = target.with_name(f".{target.name}.partial")
        self._lock_directory.mkdir(parents=True, exist_ok=True)
        self._descriptor = os.open(self._lock_directory, os.O_RDONLY)
        try:
            fcntl.flock(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._descriptor)
            raise SkyledgerError(f"another export to {target} is running") from None
        self.path = self._lock_directory / "contents"
        if self.path.exists():
            shutil.rmtree(self.path)
        self.path.mkdir()

    def write_file(self, relative_path: str, contents: Buffer) -> None:
        path = f"{self.path}/{relative_path}"
        directory = os.path.dirname(path)
        if not os.path.isdir(directory):
            os.makedirs(directory, exist_ok=True)
        with open(path, "xb") as file:
            file.write(contents)

    def commit(self) -> None:
        self._sync_file_system()
        self.path.rename(self._target)
        self._sync_file_system()

    def close(self) -> None:
        """Remove whatever is not committed, and release the lock."""
        shutil.rmtree(self._lock_directory, ignore_errors=True)
        os.close(self._descriptor)

    def _sync_file_system(self) -> None:
        # One syncfs replaces an fsync of every leaf (journal/release.md). Only Linux has it.
        libc = ctypes.CDLL(None, use_errno=True)
        if not hasattr(libc, "syncfs"):
            os.sync()
        elif libc.syncfs(self._descriptor) != 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(self.path))
