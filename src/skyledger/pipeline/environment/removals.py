"""Detects software that was added to a searched directory, and removed again, between two checks."""

import contextlib
import os
from collections import defaultdict
from collections.abc import Callable, Collection
from pathlib import Path

from skyledger.system.file_versions import FileVersion, read_file_version
from skyledger.system.inotify import EntryEvent, get_dispatcher

# For each directory and process. Further ones are taken for the temporary files of other machines' jobs,
# which would otherwise discard every attempt.
MAX_UNEXPLAINED_CHANGES = 3
_unexplained_versions: defaultdict[Path, set[FileVersion]] = defaultdict(set)


class RemovalWatch:
    """Methods block. Only one thread may call `find_removed_path` at a time."""

    def __init__(
        self, directory: Path, may_be_software: Callable[[EntryEvent], bool], *, is_installation: bool
    ) -> None:
        """Only installers are expected to write to a directory with `is_installation`."""
        self._directory = self._watched_directory = directory
        self._may_be_software = may_be_software
        self._is_installation = is_installation
        self._dispatcher = get_dispatcher()
        self._watch: int | None = None
        self._removed_paths: set[Path] = set()
        self._event_count = 0
        self._read_directory()

    def record_event(self, event: EntryEvent) -> None:
        if event.watch != self._watch:
            return
        self._event_count += 1
        path = self._watched_directory / event.name
        is_parent = self._watched_directory != self._directory
        if event.is_removal and (
            self._directory.is_relative_to(path) if is_parent else self._may_be_software(event)
        ):
            self._removed_paths.add(path)

    def find_removed_path(self, known_paths: Collection[Path]) -> Path | None:
        """Return a removed entry outside `known_paths`, or the directory if the entry's name is unknown."""
        is_unexplained = self._detect_unexplained_change()
        with self._dispatcher.lock:
            self._dispatcher.dispatch_events()
            paths = [path for path in self._removed_paths if path not in known_paths]
        return min(paths, default=self._directory if is_unexplained else None)

    def _detect_unexplained_change(self) -> bool:
        """inotify omits other machines' changes, but those set the directory's modification time."""
        version, entries_hash, event_count = self._version, self._entries_hash, self._event_count_at_read
        if read_file_version(self._directory) == version and (version or self._event_count == event_count):
            return False
        self._read_directory()
        if not (version and self._version) or entries_hash is None or entries_hash != self._entries_hash:
            return False
        if self._event_count != event_count or self._version[2] == version[2]:
            return False
        with self._dispatcher.lock:
            versions = _unexplained_versions[self._directory]
            if len(versions) < MAX_UNEXPLAINED_CHANGES:
                versions.add(self._version)
            return self._version in versions

    def _read_directory(self) -> None:
        with self._dispatcher.lock:
            self._dispatcher.dispatch_events()
            self._event_count_at_read = self._event_count
        self._version = read_file_version(self._directory)
        self._entries_hash = _hash_entries(self._directory) if self._is_installation else None
        if read_file_version(self._directory) != self._version:
            self._entries_hash = None
        # An installer may create an absent directory, and remove it again.
        candidates = [self._directory, *(self._directory.parents if self._is_installation else ())]
        directory = next(filter(os.path.isdir, candidates), self._directory)
        watch = self._dispatcher.inotify.add_watch(directory)
        with self._dispatcher.lock:
            self._dispatcher.dispatch_events()
            self._watched_directory, self._watch = directory, watch
            if watch is not None:
                self._dispatcher.subscribers[watch].add(self)


def _hash_entries(directory: Path) -> int | None:
    with contextlib.suppress(OSError), os.scandir(directory) as entries:
        return hash(frozenset((entry.name, entry.inode()) for entry in entries))
    return None
