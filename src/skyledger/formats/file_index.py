"""Finds an external input that jobs have read with two digests, in bounded memory (R18.3).

Registries import this, so it avoids pyarrow.
"""

import numpy as np

from skyledger.protocol.release import MAX_KEY, FileEntries

# `key` and `key_suffix` are the halves of `ExternalFile.key`. `digest` is the start of the SHA-256.
ENTRY_DTYPE = np.dtype([("key", "<u8"), ("key_suffix", "<u8"), ("digest", "<u8"), ("block", "<u4")])
MAX_MESSAGE_ENTRIES = 1 << 20


class FileIndex:
    """Has one entry for each file and digest with a `key` from `first_key` to `last_key`.

    `last_key` falls as necessary to keep `max_entry_count`. Another pass must then cover the later keys.
    """

    def __init__(self, max_entry_count: int, first_key: int = 0) -> None:
        self._max_entry_count = max_entry_count
        self.first_key = first_key
        self.last_key = MAX_KEY
        self._parts = [np.empty(0, ENTRY_DTYPE)]  # The first is sorted and distinct.
        self._unsorted_count = 0

    def add_entries(self, entries: FileEntries) -> None:
        self.last_key = min(self.last_key, entries.last_key)
        part = np.frombuffer(entries.records, ENTRY_DTYPE)
        self._parts.append(part[(part["key"] >= self.first_key) & (part["key"] <= self.last_key)])
        self._unsorted_count += len(self._parts[-1])
        if self._unsorted_count > len(self._parts[0]):
            self._merge_parts()

    def encode_entries(self) -> FileEntries:
        self._merge_parts()
        return FileEntries(self._parts[0].tobytes(), self.last_key)

    def find_conflict(self) -> tuple[int, list[int]] | None:
        """Return the lowest key with two digests, and the one or two blocks that have them."""
        self._merge_parts()
        entries = self._parts[0]
        is_same_file = np.logical_and(
            *(entries[name][1:] == entries[name][:-1] for name in ("key", "key_suffix"))
        )
        for index in np.flatnonzero(is_same_file)[:1]:
            return entries["key"].item(index), sorted(set(entries["block"][index : index + 2].tolist()))
        return None

    def _merge_parts(self) -> None:
        entries = np.concatenate(self._parts)
        entries = entries[entries["key"] <= self.last_key]
        # The stable sort merges sorted runs in linear time.
        entries = entries.take(entries["key"].argsort(kind="stable"))
        is_new = np.ones(len(entries), np.bool_)
        is_new[1:] = np.any(
            [entries[name][1:] != entries[name][:-1] for name in ("key", "key_suffix", "digest")], axis=0
        )
        entries = entries[is_new]
        if len(entries) > self._max_entry_count:
            self.last_key = entries["key"].item(self._max_entry_count - 1)
            entries = entries[entries["key"] <= self.last_key]
        self._parts, self._unsorted_count = [entries], 0
