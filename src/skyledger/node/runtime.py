"""The default runtime directory of a registry node (R12.7). logind may delete it at any time."""

import errno
import os
import tempfile
from pathlib import Path

from skyledger.config.cluster import Node
from skyledger.system.disk import File, LocalDisk
from skyledger.system.errors import InputError
from skyledger.system.process import SHARED_MEMORY_DIRECTORY


class SharedMemoryDisk(LocalDisk):
    """Checks its parent at each use, because any user can take that name once it is deleted."""

    def __init__(self, root: Path) -> None:
        _create_private_directory(root.parent)
        super().__init__(root)

    def open_file(self, path: str, *, create: bool = False) -> File:
        _create_private_directory(self.root.parent)
        return super().open_file(path, create=create)

    def make_directory(self, path: str) -> None:
        _create_private_directory(self.root.parent)
        super().make_directory(path)


def open_runtime_disk(node: Node) -> LocalDisk:
    """Without shared memory the directory is new at each start, so every restart counts as a reboot (R12)."""
    if not SHARED_MEMORY_DIRECTORY.is_dir():
        return LocalDisk(Path(tempfile.mkdtemp(prefix="skyledger-")))
    parent = SHARED_MEMORY_DIRECTORY / f"skyledger-{os.getuid()}"
    try:
        return SharedMemoryDisk(parent / f"{node.name}-{node.host}-{node.port}")
    except OSError as error:
        raise InputError(f"{parent}: {error.strerror}; pass --runtime-directory") from error


def _create_private_directory(directory: Path) -> None:
    directory.mkdir(mode=0o700, exist_ok=True)
    if directory.lstat().st_uid != os.getuid():
        raise FileNotFoundError(errno.ENOENT, "the directory belongs to another user", str(directory))
