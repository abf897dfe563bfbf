"""Gives one process the exclusive use of a data directory (R13)."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from skyledger.node.stamp import LOCK_FILE
from skyledger.system.errors import SkyledgerError


class DirectoryLockedError(SkyledgerError):
    """Another process uses the data directory."""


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
