"""The log as the core sees it: metadata for every entry, and bytes only for new and unsynced ones."""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Sequence

import msgspec

from skyledger.raft.messages import Fingerprint, Nonces

ENTRY_OVERHEAD_BYTES = 64  # Makes byte limits bound the number of tiny entries too.
# The payload of an entry with nonces. Builds whose snapshots have no `history` left it empty.
HISTORY_MARK = b"\x01"
MAX_HISTORY_LENGTH = 100_000  # Elections and cold starts, at about 20 bytes each.


class Location(msgspec.Struct, frozen=True, gc=False):
    path: str
    offset: int
    size: int
    checksum: int


class Payload(msgspec.Struct, gc=False):
    """The bytes of an entry or snapshot chunk, replaced by their location when they leave the cache."""

    content: bytes | Location

    @property
    def size(self) -> int:
        return self.content.size if isinstance(self.content, Location) else len(self.content)


class Entry(msgspec.Struct, frozen=True, gc=False):
    term: int
    payload: Payload
    nonces: Nonces | None = None  # Set in the entries of R12.3, which the state machine never sees.


class Snapshot(msgspec.Struct, frozen=True):
    index: int = 0
    term: int = 0
    nonces: Nonces = {}
    chunks: list[Payload] = []
    history: list[
        Fingerprint
    ] = []  # At each index where more than the index changes. Empty before version 2.

    def list_fingerprints(self) -> list[Fingerprint]:
        return list(self.history) or [Fingerprint(self.index, self.term, _digest_nonces(self.nonces))]


class LogUpdate(msgspec.Struct, frozen=True):
    """Replace everything after `previous_index` with `entries`, on top of `snapshot`."""

    snapshot: Snapshot
    previous_index: int
    previous_term: int
    entries: list[Entry]


StoredPayloads = list[tuple[Payload, Location]]


class Log:
    def __init__(self, snapshot: Snapshot, entries: Sequence[Entry], cache_bytes: int) -> None:
        self.snapshot = snapshot
        self._entries: list[Entry] = []
        self._cumulative_bytes = [0]  # One item for the snapshot's index, then one per entry.
        self._nonces_by_index: dict[int, Nonces] = {}
        self.history = snapshot.list_fingerprints()  # Up to `last_index`.
        for entry in entries:
            self.append_entry(entry)
        self.durable_index = self._submitted_index = self.last_index
        self.durable_snapshot_index = snapshot.index
        self._cache: deque[tuple[Payload, Location]] = deque()
        self._free_cache_bytes = cache_bytes

    @property
    def last_index(self) -> int:
        return self.snapshot.index + len(self._entries)

    @property
    def last_term(self) -> int:
        return self.get_term(self.last_index)

    @property
    def is_durable(self) -> bool:
        return self.durable_index == self.last_index and self.durable_snapshot_index == self.snapshot.index

    def get_entry(self, index: int) -> Entry:
        if index <= self.snapshot.index:
            raise IndexError(f"index {index} is not after snapshot index {self.snapshot.index}")
        return self._entries[index - self.snapshot.index - 1]

    def get_term(self, index: int) -> int:
        return self.snapshot.term if index == self.snapshot.index else self.get_entry(index).term

    def has_entry(self, index: int, term: int) -> bool:
        """Compacted entries are committed, so they match those of any current leader."""
        return index < self.snapshot.index or (index <= self.last_index and self.get_term(index) == term)

    def find_term_start(self, term: int) -> int:
        """Return the first uncompacted index whose term is at least `term`."""
        return self.snapshot.index + 1 + bisect_left(self._entries, term, key=lambda entry: entry.term)

    def count_bytes(self, previous_index: int, last_index: int) -> int:
        """Return the size of the uncompacted entries after `previous_index`, up to `last_index`."""
        start, stop = max(previous_index - self.snapshot.index, 0), max(last_index - self.snapshot.index, 0)
        return self._cumulative_bytes[stop] - self._cumulative_bytes[start]

    def list_entries(self, previous_index: int, last_index: int, max_bytes: int) -> list[Entry]:
        """Return entries after `previous_index`, up to `last_index`. Only the first may pass `max_bytes`."""
        start = previous_index - self.snapshot.index
        stop = bisect_right(self._cumulative_bytes, self._cumulative_bytes[start] + max_bytes) - 1
        return self._entries[start : min(max(stop, start + 1), last_index - self.snapshot.index)]

    def collect_nonces(self, last_index: int) -> Nonces:
        """Return each node's latest nonce up to `last_index`, which must not precede the snapshot."""
        nonces = dict(self.snapshot.nonces)
        for index, entry_nonces in self._nonces_by_index.items():
            if index <= last_index:
                nonces |= entry_nonces
        return nonces

    def compute_fingerprint(self, index: int) -> Fingerprint:
        """`index` must not precede `history`."""
        return _find_fingerprint(self.history, index)

    def build_snapshot(self, index: int, chunks: list[Payload]) -> Snapshot:
        history = self.history[: _count_fingerprints(self.history, index)][-MAX_HISTORY_LENGTH:]
        return Snapshot(index, self.get_term(index), self.collect_nonces(index), chunks, history)

    def append_entry(self, entry: Entry) -> int:
        self._entries.append(entry)
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + entry.payload.size + ENTRY_OVERHEAD_BYTES)
        if entry.nonces is not None:
            self._nonces_by_index[self.last_index] = entry.nonces
        if entry.nonces:  # Every term starts with such an entry.
            digest = _digest_nonces(self.collect_nonces(self.last_index))
            self.history.append(Fingerprint(self.last_index, entry.term, digest, entry.payload.size > 0))
        return self.last_index

    def truncate_after(self, index: int) -> None:
        del self._entries[index - self.snapshot.index :]
        del self._cumulative_bytes[index - self.snapshot.index + 1 :]
        self.durable_index = min(self.durable_index, index)
        self._submitted_index = min(self._submitted_index, index)
        del self.history[_count_fingerprints(self.history, index) :]
        self._prune_nonces()

    def set_snapshot(self, snapshot: Snapshot) -> None:
        """Drop the entries that `snapshot` covers, and keep the later ones."""
        entry_count = min(snapshot.index, self.last_index) - self.snapshot.index
        del self._entries[:entry_count]
        del self._cumulative_bytes[:entry_count]
        self.snapshot = snapshot
        self.history[: _count_fingerprints(self.history, snapshot.index)] = snapshot.list_fingerprints()
        self._prune_nonces()

    def start_update(self) -> LogUpdate:
        """Return what the disk lacks. Only one update may be in progress."""
        previous_index = max(self.durable_index, self.snapshot.index)
        self._submitted_index = self.last_index
        entries = self._entries[previous_index - self.snapshot.index :]
        return LogUpdate(self.snapshot, previous_index, self.get_term(previous_index), entries)

    def finish_update(self, update: LogUpdate, stored: StoredPayloads) -> None:
        self.durable_index = self._submitted_index
        self.durable_snapshot_index = update.snapshot.index
        self._cache.extend(stored)
        self._free_cache_bytes -= sum(location.size + ENTRY_OVERHEAD_BYTES for _, location in stored)
        while self._free_cache_bytes < 0:
            payload, location = self._cache.popleft()
            payload.content = location
            self._free_cache_bytes += location.size + ENTRY_OVERHEAD_BYTES

    def _prune_nonces(self) -> None:
        self._nonces_by_index = {
            index: nonces
            for index, nonces in self._nonces_by_index.items()
            if self.snapshot.index < index <= self.last_index
        }


def contradicts_history(history: list[Fingerprint], fingerprint: Fingerprint) -> bool:
    """R12.9: both are committed, and `history` is that of a log which reaches `fingerprint.index`."""
    if fingerprint.index < history[0].index:
        # An earlier build, which marked no entry, has compacted the index, or it is too old to be proved.
        return fingerprint.is_marked or fingerprint.term > history[0].term
    return fingerprint != _find_fingerprint(history, fingerprint.index)


def _find_fingerprint(history: list[Fingerprint], index: int) -> Fingerprint:
    return msgspec.structs.replace(history[_count_fingerprints(history, index) - 1], index=index)


def _count_fingerprints(history: list[Fingerprint], last_index: int) -> int:
    return bisect_right(history, last_index, key=lambda item: item.index)


def _digest_nonces(nonces: Nonces) -> int:
    return sum(nonces.values()) % (1 << 64)
