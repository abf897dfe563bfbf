"""Reads byte ranges from whichever store has a copy."""

import asyncio
import contextlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from skyledger.net.rpc import CONTROL_LANE, ErrorCode, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import MAX_REQUEST_FILES, READ_RANGES, FileRanges, FileState
from skyledger.store.concurrency import split_batches
from skyledger.store.lanes import choose_lane
from skyledger.store.peers import StorePeers
from skyledger.store.search import search_site
from skyledger.system.clock import get_time
from skyledger.system.concurrency import process_items
from skyledger.system.disk import Buffer

REQUEST_BYTES = 4 << 20
RANGE_OVERHEAD_BYTES = 16  # Bounds the size of a request for many tiny ranges.
PIPELINE_DEPTH = 8
LANE_BYTES = 2 << 20  # One TCP connection carries about 2.5 MB per round trip.
SEARCH_RETRY_INTERVAL_S = 0.25


@dataclass(slots=True)
class _Read:
    """Ranges of one file that fit one request."""

    ranges: FileRanges
    candidates: Iterator[str]
    result_indexes: list[int] = field(default_factory=list)
    weight: int = 0
    data: bytes | None = None
    has_failed_call: bool = False
    is_in_flight: bool = False


class RangeReader:
    def __init__(self, peers: StorePeers, in_flight_timeout_s: float = 0.0) -> None:
        """A search is repeated for `in_flight_timeout_s` while a store is trying to copy the missing file."""
        self._peers = peers
        self._in_flight_timeout_s = in_flight_timeout_s
        self._pending_bytes: defaultdict[str, Counter[int]] = defaultdict(Counter)  # By store and lane.

    async def read_ranges(
        self,
        ranges: Sequence[tuple[FileRef, int, int]],
        sites: Sequence[str] = (),
        holders: Sequence[str] = (),
        first_site: str | None = None,
    ) -> list[Buffer]:
        """Try `holders`, the likely stores of `first_site`, this site and `sites`, then all their stores."""
        sites = self._order_sites(sites, first_site)
        reads = self._plan_reads(ranges, sites, holders)
        await self._complete_reads(reads, sites)
        return _assemble_results(reads, len(ranges))

    async def read_concatenated(self, requests: Sequence[FileRanges], sites: Sequence[str]) -> list[Buffer]:
        """Like `read_ranges`, but without a buffer for each range, which costs more than a small value."""
        sites = self._order_sites(sites, None)
        reads = [
            _Read(part, self._iterate_candidates(part.file, sites, ()), weight=_compute_weight(part))
            for request in requests
            for part in _split_request(request)
        ]
        await self._complete_reads(reads, sites)
        return [read.data for read in reads if read.data is not None]

    def _order_sites(self, sites: Sequence[str], first_site: str | None) -> list[str]:
        own_site = self._peers.site
        return list(dict.fromkeys([first_site or own_site, own_site, *self._peers.rank_sites(sites)]))

    async def _complete_reads(self, reads: list[_Read], sites: Sequence[str]) -> None:
        await self._try_candidates(reads)
        for batch in split_batches((read for read in reads if read.data is None), MAX_REQUEST_FILES):
            await self._search_sites(batch, sites)

    def _plan_reads(
        self, ranges: Sequence[tuple[FileRef, int, int]], sites: Sequence[str], holders: Sequence[str]
    ) -> list[_Read]:
        reads = []
        last_reads: dict[FileRef, _Read] = {}
        for index, (file, offset, size) in enumerate(ranges):
            for start in range(offset, offset + (size or 1), REQUEST_BYTES):
                part_size = min(REQUEST_BYTES, offset + size - start)
                read = last_reads.get(file)
                if read is None or read.weight + part_size > REQUEST_BYTES:
                    candidates = self._iterate_candidates(file, sites, holders)
                    read = last_reads[file] = _Read(FileRanges(file, [], []), candidates)
                    reads.append(read)
                read.ranges.offsets.append(start)
                read.ranges.sizes.append(part_size)
                read.result_indexes.append(index)
                read.weight += part_size + RANGE_OVERHEAD_BYTES
        return reads

    def _iterate_candidates(
        self, file: FileRef, sites: Sequence[str], holders: Sequence[str]
    ) -> Iterator[str]:
        yield from holders
        for site in sites:
            for store in self._peers.list_likely_holders(file, site):
                if not self._peers.is_down(store):
                    yield store

    async def _try_candidates(self, reads: list[_Read]) -> None:
        while True:
            by_store: dict[str, list[_Read]] = {}
            for read in reads:
                if read.data is None and (store := next(read.candidates, None)):
                    by_store.setdefault(store, []).append(read)
            if not by_store:
                return
            await self._read_from_stores(by_store)

    async def _read_from_stores(self, by_store: dict[str, list[_Read]]) -> None:
        failed_stores = set()

        async def send_request(request: tuple[int, str, list[_Read]]) -> None:
            _, store, batch = request
            if store in failed_stores or not await self._read_batch(store, batch):
                failed_stores.add(store)
                for read in batch:
                    read.has_failed_call = True

        # Sorting by index interleaves the stores, so that all of them work at once.
        requests = sorted(
            (index, store, batch)
            for store, reads in by_store.items()
            for index, batch in enumerate(split_batches(reads, REQUEST_BYTES, lambda read: read.weight))
        )
        await process_items(send_request, requests, PIPELINE_DEPTH)

    async def _read_batch(self, store: str, batch: list[_Read]) -> bool:
        """Return whether `store` answered."""
        site = self._peers.cluster.nodes[store].site
        request = [read.ranges for read in batch]
        size = sum(sum(ranges.sizes) for ranges in request)
        if (budget := self._peers.receive_budgets[site]).is_capped:
            await budget.acquire_credit(size, timeout_s=math.inf)
        with self._reserve_lane(store, size, 1 if site == self._peers.site else PIPELINE_DEPTH) as lane:
            reply = await self._peers.call_store(store, READ_RANGES, request, lane=lane)
        if isinstance(reply, RpcError):
            return False
        for read, data in zip(batch, reply, strict=True):
            if not isinstance(data, FileState):
                read.data = data
            elif data == FileState.UNREADABLE:
                read.has_failed_call = True
        return True

    @contextlib.contextmanager
    def _reserve_lane(self, store: str, size: int, lane_count: int) -> Iterator[int]:
        lane = choose_lane(self._pending_bytes[store], lane_count, LANE_BYTES - size)
        if self._peers.is_small_transfer(size):
            lane = CONTROL_LANE
        self._pending_bytes[store][lane] += size
        try:
            yield lane
        finally:
            self._pending_bytes[store][lane] -= size

    async def _search_once(self, reads: list[_Read], sites: Sequence[str]) -> list[_Read]:
        """Return the `reads` that still have no data."""
        for read in reads:
            read.has_failed_call = read.is_in_flight = False
        for site in sites:
            results = await search_site(self._peers, site, [read.ranges.file for read in reads])
            for read, result in zip(reads, results, strict=True):
                read.candidates = iter(result.holders)
                read.has_failed_call |= not result.is_complete
                read.is_in_flight |= result.is_in_flight
            await self._try_candidates(reads)
            reads = [read for read in reads if read.data is None]
            if not reads:
                break
        return reads

    async def _search_sites(self, reads: list[_Read], sites: Sequence[str]) -> None:
        deadline = get_time() + self._in_flight_timeout_s
        while reads := await self._search_once(reads, sites):
            if not reads[0].is_in_flight or get_time() >= deadline:
                break
            await asyncio.sleep(SEARCH_RETRY_INTERVAL_S)
        if not reads:
            return
        file, site_names = reads[0].ranges.file, ", ".join(sites)
        if reads[0].has_failed_call:
            raise RpcError(ErrorCode.UNREACHABLE, f"no reachable store of {site_names} has {file}")
        raise RpcError(ErrorCode.NOT_FOUND, f"no store of {site_names} has {file}")


def _compute_weight(request: FileRanges) -> int:
    return sum(request.sizes) + RANGE_OVERHEAD_BYTES * len(request.sizes)


def _split_request(request: FileRanges) -> Iterator[FileRanges]:
    """Yield consecutive parts that fit one request each."""
    file, offsets, sizes = request.file, request.offsets, request.sizes
    if len(sizes) == 1:
        end = offsets[0] + sizes[0]
        for start in range(offsets[0], end, REQUEST_BYTES):
            yield FileRanges(file, [start], [min(REQUEST_BYTES, end - start)])
    elif _compute_weight(request) <= REQUEST_BYTES:
        yield request
    else:
        middle = len(sizes) // 2
        yield from _split_request(FileRanges(file, offsets[:middle], sizes[:middle]))
        yield from _split_request(FileRanges(file, offsets[middle:], sizes[middle:]))


def _assemble_results(reads: list[_Read], result_count: int) -> list[Buffer]:
    parts: list[list[Buffer]] = [[] for _ in range(result_count)]
    for read in reads:
        assert read.data is not None
        view, offset = memoryview(read.data), 0
        for index, size in zip(read.result_indexes, read.ranges.sizes, strict=True):
            parts[index].append(read.data if size == len(view) else view[offset : offset + size])
            offset += size
    return [buffers[0] if len(buffers) == 1 else b"".join(buffers) for buffers in parts]
