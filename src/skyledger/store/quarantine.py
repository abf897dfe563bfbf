"""Keeps the latest files of a store's own disk that failed their checksums, for diagnosis. Calls block."""

import logging

from skyledger.protocol.files import FileRef
from skyledger.store.layout import QUARANTINE_DIRECTORY, format_path, parse_name
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

MAX_QUARANTINED_BYTES = 1 << 30
MAX_QUARANTINED_FILES = 1000


def quarantine_file(disk: Disk, file: FileRef) -> None:
    """Move `file` to `quarantine/NAME.SEQUENCE`, and delete the oldest other files beyond the limits."""
    try:
        disk.make_directory(QUARANTINE_DIRECTORY)
        entries, total_bytes = _list_entries(disk), file.size
        sequence = entries[0][0] + 1 if entries else 0
        disk.rename_file(format_path(file), f"{format_path(file, QUARANTINE_DIRECTORY)}.{sequence}")
        for index, (_, name, size) in enumerate(entries, 1):
            total_bytes += size
            if total_bytes > MAX_QUARANTINED_BYTES or index >= MAX_QUARANTINED_FILES:
                disk.remove_file(f"{QUARANTINE_DIRECTORY}/{name}")
    except OSError as error:
        logger.warning("cannot quarantine %s: %s", file, error)


def _list_entries(disk: Disk) -> list[tuple[int, str, int]]:
    """Return the sequence, name and size of each quarantined file, newest first."""
    entries = []
    for name in disk.list_directory(QUARANTINE_DIRECTORY):
        stem, _, sequence = name.rpartition(".")
        if sequence.isdecimal() and (file := parse_name(stem)):
            entries.append((int(sequence), name, file.size))
    return sorted(entries, reverse=True)
