"""Distinguishes the files that readers of a SQLite database in WAL mode create from changes to a pipeline."""

import contextlib
import ctypes
import io
import os
import struct
import threading
import weakref
from collections.abc import Collection, Iterable
from pathlib import Path

_SQLITE_MAGIC = b"SQLite format 3\0"
_SQLITE_WAL_VERSIONS = b"\2\2"  # Bytes 18 and 19 of the header.
_ENTRY_EVENTS = 0x3C0  # IN_MOVED_FROM, IN_MOVED_TO, IN_CREATE and IN_DELETE.
_EVENT_HEADER = struct.Struct("iIII")  # The watch descriptor, mask, cookie and name length.


def is_wal_database(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("rb") as file:
        return (header := file.read(20)).startswith(_SQLITE_MAGIC) and header[18:] == _SQLITE_WAL_VERSIONS
    return False


def is_reader_file(path: Path) -> bool:
    """Return whether `path` is a database's index or empty log, neither of which holds data."""
    has_no_data = path.name.endswith("-shm") or (path.name.endswith("-wal") and not _has_contents(str(path)))
    return has_no_data and is_wal_database(Path(str(path)[:-4]))


def _has_contents(path: str) -> bool:
    with contextlib.suppress(OSError):
        return os.path.getsize(path) > 0
    return False


def describe_wal_database(files: Iterable[Path], whole_directories: Collection[Path]) -> str:
    """Return a suffix for an error message if reading one of `files` changes one of `whole_directories`."""
    for path in files:
        if path.parent in whole_directories and is_wal_database(path):
            return (
                f"; {path.name} is a SQLite database in WAL mode, whose readers create files: "
                "open it with immutable=1, or list it in files instead of its directory"
            )
    return ""


class ReaderMonitor:
    """Timestamps do not say which entry of a directory changed, but inotify does. Methods are thread-safe."""

    def __init__(self, files: Collection[Path] = (), whole_directories: Collection[Path] = ()) -> None:
        databases = [path for path in files if path.parent in whole_directories and is_wal_database(path)]
        self._log_paths = [f"{path}-wal" for path in databases if Path(f"{path}-wal") not in files]
        self._reader_paths = {Path(f"{path}{suffix}") for path in databases for suffix in ("-wal", "-shm")}
        self._directories: dict[int, set[Path]] = {}  # By watch descriptor, until another entry changes.
        self._read_descriptors: set[int] = set()  # Those with an event of a reader.
        self._lock, self._events = threading.Lock(), None
        libc = ctypes.CDLL(None)
        if databases and (descriptor := libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)) >= 0:
            self._events = io.FileIO(descriptor)
            weakref.finalize(self, self._events.close)
            for directory in {path.parent for path in databases}:
                if (watch := libc.inotify_add_watch(descriptor, bytes(directory), _ENTRY_EVENTS)) >= 0:
                    self._directories.setdefault(watch, set()).add(directory)

    def has_logged_write(self) -> bool:
        """A write changes only the log, until a checkpoint."""
        return any(map(_has_contents, self._log_paths))

    def is_changed_only_by_readers(self, directory: Path) -> bool:
        """Return whether this machine's readers, and nothing else on it, have changed `directory`."""
        with self._lock:
            while self._events and (data := self._events.read(1 << 16)):
                self._apply_events(io.BytesIO(data))
            return any(directory in self._directories.get(watch, ()) for watch in self._read_descriptors)

    def _apply_events(self, stream: io.BytesIO) -> None:
        while header := stream.read(_EVENT_HEADER.size):
            watch, _, _, length = _EVENT_HEADER.unpack(header)
            name = os.fsdecode(stream.read(length).rstrip(b"\0"))
            if watch < 0:  # The queue has overflowed.
                self._directories.clear()
            elif any(path / name in self._reader_paths for path in self._directories.get(watch, ())):
                self._read_descriptors.add(watch)
            elif name != "__pycache__":
                self._directories.pop(watch, None)
