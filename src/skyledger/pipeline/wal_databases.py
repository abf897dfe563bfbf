"""Distinguishes the files that readers of a SQLite database in WAL mode create from changes to a pipeline."""

import contextlib
import os
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

from skyledger.system.inotify import OVERFLOW_WATCH, EntryEvent, get_dispatcher

_SQLITE_MAGIC = b"SQLite format 3\0"
_SQLITE_WAL_VERSIONS = b"\2\2"  # Bytes 18 and 19 of the header.


def is_wal_database(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("rb") as file:
        return (header := file.read(20)).startswith(_SQLITE_MAGIC) and header[18:] == _SQLITE_WAL_VERSIONS
    return False


def is_reader_file(path: Path) -> bool:
    """Return whether `path` is a database's index or empty log, neither of which holds data."""
    has_no_data = path.name.endswith("-shm") or (path.name.endswith("-wal") and not _has_contents(str(path)))
    return has_no_data and is_wal_database(Path(str(path)[:-4]))


def find_logs(files: Mapping[str, Path]) -> dict[str, Path]:
    """Return the logs with contents of the databases in `files`, by name. Readers see their writes."""
    return {
        f"{name}-wal": Path(log_path)
        for name, path in files.items()
        if _has_contents(log_path := _locate_log(path)) and is_wal_database(path)
    }


def _locate_log(path: Path) -> str:
    return f"{os.path.realpath(path) if os.path.islink(path) else path}-wal"


def describe_logs(files: Mapping[str, Path]) -> str:
    """Return a suffix for an error message if a database in `files` has a log with contents."""
    return "".join(
        f"; {path} has writes to a SQLite database, which `pragma wal_checkpoint(truncate)` moves into it"
        for path in list(find_logs(files).values())[:1]
    )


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
                "open it with immutable=1, or list it in files instead of its directory "
                "(readers are recognized only on this machine, within the sysctl limits of fs.inotify)"
            )
    return ""


class ReaderMonitor:
    """Timestamps do not say which entry of a directory changed, but inotify does. Methods are thread-safe."""

    def __init__(self, files: Collection[Path] = (), whole_directories: Collection[Path] = ()) -> None:
        databases = list(filter(is_wal_database, files))
        self._log_paths = [path for path in map(_locate_log, databases) if Path(path) not in files]
        databases = [path for path in databases if path.parent in whole_directories]
        self._reader_paths = {Path(f"{path}{suffix}") for path in databases for suffix in ("-wal", "-shm")}
        self._directories: dict[int, set[Path]] = {}  # By watch descriptor, until another entry changes.
        self._read_descriptors: set[int] = set()  # Those with an event of a reader.
        for directory in {path.parent for path in databases}:
            self._watch_directory(directory)

    def _watch_directory(self, directory: Path) -> None:
        dispatcher = get_dispatcher()
        if (watch := dispatcher.inotify.add_watch(directory)) is not None:
            with dispatcher.lock:
                dispatcher.dispatch_events()  # An earlier subscriber's watch may have queued some.
                self._directories.setdefault(watch, set()).add(directory)
                for descriptor in (watch, OVERFLOW_WATCH):
                    dispatcher.subscribers[descriptor].add(self)

    def has_logged_write(self) -> bool:
        """A write changes only the log, until a checkpoint."""
        return any(map(_has_contents, self._log_paths))

    def is_changed_only_by_readers(self, directory: Path) -> bool:
        """Return whether this machine's readers, and nothing else on it, have changed `directory`."""
        if not self._directories:
            return False
        with (dispatcher := get_dispatcher()).lock:
            dispatcher.dispatch_events()
            return any(directory in self._directories.get(watch, ()) for watch in self._read_descriptors)

    def record_event(self, event: EntryEvent) -> None:
        if event.watch == OVERFLOW_WATCH:
            self._directories.clear()
        elif any(path / event.name in self._reader_paths for path in self._directories.get(event.watch, ())):
            self._read_descriptors.add(event.watch)
        elif event.name != "__pycache__":
            self._directories.pop(event.watch, None)
