"""Keeps the damaged files of a store's own disk, each as `DIRECTORY/NAME.SEQUENCE`. Calls block."""

import logging

from skyledger.protocol.files import FileRef
from skyledger.store.layout import QUARANTINE_DIRECTORY, UNREADABLE_DIRECTORY, format_path, parse_name
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

MAX_QUARANTINED_BYTES = 1 << 30
MAX_QUARANTINED_FILES = 1000


def quarantine_file(disk: Disk, file: FileRef, path: str) -> None:
    """Keep a file that failed its checksums, and delete the oldest such files beyond the limits."""
    try:
        total_bytes = file.size
        for index, (old_file, old_path) in enumerate(_move_file(disk, path, file, QUARANTINE_DIRECTORY), 1):
            total_bytes += old_file.size
            if total_bytes > MAX_QUARANTINED_BYTES or index >= MAX_QUARANTINED_FILES:
                disk.remove_file(old_path)
    except OSError as error:
        logger.warning("cannot quarantine %s: %s", file, error)


def set_aside_file(disk: Disk, file: FileRef, path: str) -> None:
    """Keep a file whose reads fail. It may be intact, so no limit deletes it (R22)."""
    disk.make_directory(UNREADABLE_DIRECTORY)
    disk.sync_directory("")
    _move_file(disk, path, file, UNREADABLE_DIRECTORY)


def list_unreadable_files(disk: Disk) -> dict[FileRef, str]:
    """Return the path of the latest copy of each file that was set aside."""
    try:
        return {file: path for _, file, path in _list_entries(disk, UNREADABLE_DIRECTORY)}
    except FileNotFoundError:
        return {}


def _move_file(disk: Disk, path: str, file: FileRef, directory: str) -> list[tuple[FileRef, str]]:
    """Return the other files of `directory` with their paths, newest first."""
    disk.make_directory(directory)
    entries = _list_entries(disk, directory)[::-1]
    disk.rename_file(path, f"{format_path(file, directory)}.{entries[0][0] + 1 if entries else 0}")
    return [entry[1:] for entry in entries]


def _list_entries(disk: Disk, directory: str) -> list[tuple[int, FileRef, str]]:
    """Return the sequence, file and path of each entry, oldest first."""
    entries = []
    for name in disk.list_directory(directory):
        stem, _, sequence = name.rpartition(".")
        if sequence.isdecimal() and (file := parse_name(stem)):
            entries.append((int(sequence), file, f"{directory}/{name}"))
    return sorted(entries, key=lambda entry: entry[0])
