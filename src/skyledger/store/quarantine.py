"""Keeps the latest files that failed their checksums, for diagnosis and manual recovery. Calls block."""

from skyledger.protocol.files import FileRef
from skyledger.store.layout import QUARANTINE_DIRECTORY, format_path, parse_path
from skyledger.system.disk import Disk

MAX_QUARANTINED_BYTES = 1 << 30
MAX_QUARANTINED_FILES = 1000


def quarantine_file(disk: Disk, file: FileRef) -> None:
    """Move `file` to `quarantine/NAME.SEQUENCE`, and delete the oldest other files beyond the limits."""
    disk.make_directory(QUARANTINE_DIRECTORY)
    entries = _list_entries(disk)
    sequence = entries[0][0] + 1 if entries else 0
    disk.rename_file(format_path(file), f"{format_path(file, QUARANTINE_DIRECTORY)}.{sequence}")
    total_bytes = file.size
    for file_count, (_, path, size) in enumerate(entries, 2):
        total_bytes += size
        if total_bytes > MAX_QUARANTINED_BYTES or file_count > MAX_QUARANTINED_FILES:
            disk.remove_file(path)


def _list_entries(disk: Disk) -> list[tuple[int, str, int]]:
    """Return the sequence, path and size of each quarantined file, newest first."""
    entries = []
    for name in disk.list_directory(QUARANTINE_DIRECTORY):
        path = f"{QUARANTINE_DIRECTORY}/{name}"
        stem, _, sequence = path.rpartition(".")
        if sequence.isdecimal() and (file := parse_path(stem)):
            entries.append((int(sequence), path, file.size))
    return sorted(entries, reverse=True)
