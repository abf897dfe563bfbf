"""Keeps the latest files that failed their checksums, for diagnosis and manual recovery. Calls block."""

import posixpath

from skyledger.blobs.interface import BlobStore
from skyledger.store.layout import parse_name

MAX_QUARANTINED_BYTES = 1 << 30
MAX_QUARANTINED_FILES = 1000


def quarantine_blob(blobs: BlobStore, key: str, directory: str) -> None:
    """Move `key` to `directory/NAME.SEQUENCE`, and delete the oldest other files beyond the limits."""
    last_sequence = max((sequence for sequence, _, _ in _list_entries(blobs, directory)), default=-1)
    blobs.move_blob(key, f"{directory}/{posixpath.basename(key)}.{last_sequence + 1}")
    total_bytes = 0
    for index, (_, name, size) in enumerate(_list_entries(blobs, directory)):
        total_bytes += size
        if index and (total_bytes > MAX_QUARANTINED_BYTES or index >= MAX_QUARANTINED_FILES):
            blobs.delete_blob(f"{directory}/{name}")


def _list_entries(blobs: BlobStore, directory: str) -> list[tuple[int, str, int]]:
    """Return the sequence, name and size of each quarantined file, newest first."""
    entries = []
    for name in blobs.list_names(directory):
        stem, _, sequence = name.rpartition(".")
        if sequence.isdecimal() and (file := parse_name(stem)):
            entries.append((int(sequence), name, file.size))
    return sorted(entries, reverse=True)
