"""The order in which a store requests chunks from one other site."""

import heapq
import itertools
from collections.abc import Callable
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import Purpose
from skyledger.protocol.store import CHUNK_BYTES
from skyledger.store.placement import SMALL_FILE_BYTES

CHECKPOINT_SHARE = 0.3  # Checkpoints get this share of the bytes while inputs are waiting too.
MAX_INTERLEAVED_FILES = 4


@dataclass(slots=True, eq=False)
class Download:
    """One attempt to fetch a file from one site."""

    file: FileRef
    sources: list[str]  # The stores that may have the file, in order of preference.
    priorities: dict[Purpose, float]
    missing_chunks: BitMap
    unrequested_chunks: BitMap = field(default_factory=BitMap)
    sequence: int = 0  # Orders downloads of equal priority.
    pending_write_count: int = 0

    @property
    def is_striped(self) -> bool:
        return self.file.size >= SMALL_FILE_BYTES

    def count_bytes(self, chunks: BitMap) -> int:
        """Return the size of `chunks`. The file's last chunk may be short."""
        if not chunks:
            return 0
        return len(chunks) * CHUNK_BYTES - max(0, (chunks.max() + 1) * CHUNK_BYTES - self.file.size)


@dataclass(frozen=True, slots=True)
class Extent:
    download: Download
    chunks: BitMap  # Consecutive.
    offset: int
    size: int


class DownloadQueue:
    """INPUT goes first, except for the share of CHECKPOINT. REPAIR uses only an otherwise idle link."""

    def __init__(self) -> None:
        # Entries of downloads with nothing left to request are removed when they reach the top.
        self._heaps: dict[Purpose, list[tuple[float, int, int, Download]]] = {
            purpose: [] for purpose in Purpose
        }
        self._sequences = itertools.count()
        self._checkpoint_credit = 0.0

    def add_download(self, download: Download) -> None:
        download.sequence = next(self._sequences)
        self.requeue_chunks(download, download.missing_chunks)

    def requeue_chunks(self, download: Download, chunks: BitMap) -> None:
        was_queued = bool(download.unrequested_chunks)
        download.unrequested_chunks |= chunks & download.missing_chunks
        if not was_queued:
            self.update_priorities(download)

    def update_priorities(self, download: Download) -> None:
        if download.unrequested_chunks:
            for purpose, priority in download.priorities.items():
                heapq.heappush(
                    self._heaps[purpose], (-priority, download.sequence, next(self._sequences), download)
                )

    def list_waiting_purposes(self) -> list[Purpose]:
        for heap in self._heaps.values():
            while heap and not heap[0][-1].unrequested_chunks:
                heapq.heappop(heap)
        return [purpose for purpose, heap in self._heaps.items() if heap]

    def take_extent(self, max_bytes: int, get_load: Callable[[Download], int]) -> Extent | None:
        """Remove and return the most urgent chunks. `max_bytes` is at least one chunk.

        `get_load` returns the bytes in flight from the store that would serve a download.
        """
        waiting = self.list_waiting_purposes()
        if not waiting:
            return None
        is_contended = waiting[:2] == [Purpose.INPUT, Purpose.CHECKPOINT]
        purpose = Purpose.CHECKPOINT if is_contended and self._checkpoint_credit > 0 else waiting[0]
        extent = _take_chunks(self._choose_download(purpose, get_load), max_bytes // CHUNK_BYTES)
        if is_contended:
            self._checkpoint_credit += extent.size * (CHECKPOINT_SHARE - (purpose == Purpose.CHECKPOINT))
        return extent

    def _choose_download(self, purpose: Purpose, get_load: Callable[[Download], int]) -> Download:
        """Interleave large files of equal priority: one at a time would leave most sending stores idle."""
        heap = self._heaps[purpose]
        if not heap[0][-1].is_striped:
            return heap[0][-1]
        entries = [heapq.heappop(heap)]
        while heap and len(entries) < MAX_INTERLEAVED_FILES and heap[0][0] == entries[0][0]:
            if (entry := heapq.heappop(heap))[-1].unrequested_chunks:
                entries.append(entry)
        for entry in entries:
            heapq.heappush(heap, entry)
        return min((entry[-1] for entry in entries), key=get_load)


def _take_chunks(download: Download, max_count: int) -> Extent:
    start = download.unrequested_chunks.min()
    stop = start + 1
    while stop - start < max_count and stop in download.unrequested_chunks:
        stop += 1
    download.unrequested_chunks.remove_range(start, stop)
    chunks = BitMap(range(start, stop))
    return Extent(download, chunks, start * CHUNK_BYTES, download.count_bytes(chunks))
