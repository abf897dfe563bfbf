"""Runs one store's transfers from one other site."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import zip_longest

from pyroaring import BitMap

from skyledger.handoff.queue import Download, Extent
from skyledger.handoff.scheduler import LinkScheduler, Request
from skyledger.net.caps import Direction, LinkBudget, create_budgets
from skyledger.net.health import MAX_BACKOFF_S, MIN_BACKOFF_S
from skyledger.net.liveness import TICK_S
from skyledger.net.rpc import FIRST_DETOUR_LANE, ErrorCode, Network, RpcError
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import FetchOptions, LinkCounters, Purpose
from skyledger.protocol.store import FETCH_RANGES, FIRST_BULK_LANE, PING_STORE, FileRanges, FileState, Piece
from skyledger.store.peers import CALL_TIMEOUT_S, SPARE_CANDIDATE_COUNT, StorePeers
from skyledger.store.placement import get_file_key
from skyledger.store.receiver import FileReceiver
from skyledger.store.routes import is_route_refusal
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time, wait_for_event

logger = logging.getLogger(__name__)

MAX_UNWRITTEN_BYTES = 64 << 20
FAILURE_REPORT_DURATION_S = 120.0  # Outlasts the probes that the report starts at the source store.
EAGER_CONNECTION_COUNT = 3  # For each other site.


class InboundLink:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        network: Network,
        receiver: FileReceiver,
        budget: LinkBudget,
        peers: StorePeers,
        site: str,
    ) -> None:
        self._tasks = tasks
        self._network = network
        self._receiver = receiver
        self._budget = budget
        self._peers = peers
        self._site = site
        self._failed_at: dict[str, float] = {}  # By store. Unlike an outage, a small reply does not clear it.
        self._health = peers.health[site]
        self._scheduler = LinkScheduler(self._health, has_third_site=len(peers.placements) > 2)
        self._downloads: dict[FileRef, tuple[Download, asyncio.Future[bool]]] = {}
        self._counters: Counter[str] = Counter()  # By field of `LinkCounters`.
        self.relayed_bytes = 0
        self._unwritten_bytes = 0
        self._wakeup = asyncio.Event()

    def get_counters(self) -> LinkCounters:
        return LinkCounters(**self._counters)

    def is_fetching(self, file: FileRef) -> bool:
        return file in self._downloads

    async def fetch_file(
        self, file: FileRef, stores: Sequence[str], options: FetchOptions, missing_chunks: BitMap
    ) -> bool:
        """Return whether this store now holds `file`. Concurrent calls share one transfer."""
        if not self._downloads:
            self._health.failing_since = math.inf
        if file not in self._downloads:
            download = Download(file, list(stores), {options.purpose: options.priority}, missing_chunks)
            self._downloads[file] = download, asyncio.get_running_loop().create_future()
            self._counters["backlog_bytes"] += download.count_bytes(missing_chunks)
            self._scheduler.queue.add_download(download)
            self._wakeup.set()
        download, result = self._downloads[file]
        if options.priority > download.priorities.get(options.purpose, -math.inf):
            download.priorities[options.purpose] = options.priority
            self._scheduler.queue.update_priorities(download)
        return await asyncio.shield(result)

    def cancel_downloads(self, should_cancel: Callable[[FileRef], bool]) -> None:
        for file in list(filter(should_cancel, self._downloads)):
            self._finish_download(self._downloads[file][0], is_held=False)

    def _finish_download(self, download: Download, *, is_held: bool) -> None:
        if download.file in self._downloads and self._downloads[download.file][0] is download:
            self._counters["backlog_bytes"] -= download.count_bytes(download.missing_chunks)
            download.missing_chunks.clear()
            download.unrequested_chunks.clear()
            self._downloads.pop(download.file)[1].set_result(is_held)

    async def open_connection(self, store: str, lane: int) -> None:
        """Connect ahead of the first transfer, and measure the round trip before any queue forms."""
        backoff = Backoff(MIN_BACKOFF_S, MAX_BACKOFF_S)
        while backoff.delay_s < MAX_BACKOFF_S:
            with suppress(RpcError):
                for _ in range(2):  # The first call includes the handshake.
                    sent_at = get_time()
                    await self._network.call(store, PING_STORE, None, timeout_s=CALL_TIMEOUT_S, lane=lane)
                is_rerouted = self._network.is_rerouted(store, lane)
                self._scheduler.windows[lane == FIRST_DETOUR_LANE].record_round_trip(
                    get_time() - sent_at, is_rerouted=is_rerouted
                )
                self._scheduler.sources[store].open_lanes.add(lane)
                return
            await asyncio.sleep(backoff.record_failure())

    async def run(self) -> None:
        next_tick_at = get_time()
        while True:
            if not self._downloads:
                await self._wakeup.wait()
            await wait_for_event(self._wakeup, TICK_S)
            now = get_time()
            if now >= next_tick_at:
                next_tick_at = now + TICK_S
                self._check_sources(now)
            if self._unwritten_bytes < MAX_UNWRITTEN_BYTES:
                await self._start_requests(now)

    async def _start_requests(self, now: float) -> None:
        """Chunks wait for this site's cap in the priority queue, where no request timer runs."""
        backlog_bytes = self._counters["backlog_bytes"]
        for request in self._scheduler.plan_requests(now, backlog_bytes, self._budget.get_credit()):
            self._budget.spend_credit(request.size)
            self._tasks.create_task(self._send_request(request))
        if required_bytes := self._scheduler.required_credit_bytes:
            await self._budget.wait_for_credit(required_bytes, TICK_S)
            self._wakeup.set()

    def _check_sources(self, now: float) -> None:
        for store in self._health.outages:
            if store in self._scheduler.sources and not self._health.is_store_down(store):
                self._tasks.create_task(self._peers.probe_store(store))
        if self._scheduler.is_silent(now):
            self._health.is_unreachable = True
            self.cancel_downloads(lambda _: True)

    def _needs_relay(self, file: FileRef) -> bool:
        """Return whether enough of the likely holders of `file` have failed to have all of its copies.

        Their own probes miss a firewall that blocks only incoming connections.
        """
        copy_count, outages = self._peers.cluster.get_pack_copies(self._site), self._health.outages
        if len(outages) < copy_count:
            return False
        placement = self._peers.placements[self._site]
        ranking = placement.rank_stores(get_file_key(file))
        stores = placement.select_stores(ranking, copy_count + SPARE_CANDIDATE_COUNT)
        return sum(store in outages for store in stores) >= copy_count

    async def _send_request(self, request: Request) -> None:
        try:
            results = await self._fetch_extents(request)
        except RpcError as error:
            logger.debug("a read from %s failed: %s", request.store, error)
            await self._handle_error(request, error)
            self._wakeup.set()
        else:
            await self._handle_reply(request, results)

    async def _fetch_extents(self, request: Request) -> list[bytes | FileState]:
        """Make one call, or several in turn if the window is smaller than `request`.

        The result omits the last extents if they are no longer needed.
        """
        window, extents = self._scheduler.windows[request.is_detour], request.extents
        results: list[bytes | FileState] = []
        prefix = b""  # Of the first extent without a result.
        while True:
            ranges = _select_ranges(extents[len(results) :], len(prefix), window.get_slice_bytes())
            reply = await self._fetch_ranges(request, ranges)
            for (_, _, size), data in zip_longest(ranges, reply[: len(ranges)]):
                if not isinstance(data, bytes) or len(data) != size:
                    results.append(FileState.ABSENT)
                elif len(prefix := prefix + data) == extents[len(results)].size:
                    results.append(prefix)
                else:
                    break
                prefix = b""
            if not any(item.chunks & item.download.missing_chunks for item in extents[len(results) :]):
                self._counters["repeated_bytes"] += len(prefix)
                return results
            self._scheduler.record_slice(get_time(), request, sum(size for _, _, size in ranges))
            self._wakeup.set()

    async def _fetch_ranges(
        self, request: Request, ranges: list[tuple[FileRef, int, int]]
    ) -> list[bytes | FileState]:
        follows_failure = (
            get_time() - self._failed_at.get(request.store, -math.inf) < FAILURE_REPORT_DURATION_S
        )
        message = [
            FileRanges(file, [offset], [size], self._needs_relay(file), follows_failure)
            for file, offset, size in ranges
        ]
        timer = asyncio.get_running_loop().call_later(
            self._scheduler.windows[request.is_detour].get_overdue_delay(),
            self._handle_delay,
            request,
        )
        try:
            reply = await self._network.call(
                request.store, FETCH_RANGES, message, timeout_s=CALL_TIMEOUT_S, lane=request.lane
            )
        finally:
            timer.cancel()
        request.is_rerouted = self._network.is_rerouted(request.store, request.lane)
        request.was_delayed = reply.was_delayed
        self._scheduler.is_sender_capped |= reply.was_delayed
        return reply.results

    def _handle_delay(self, request: Request) -> None:
        if not request.is_overdue:  # An earlier slice may have been late too.
            self._scheduler.record_delay(request, self._network.retry_budget)
            self._wakeup.set()

    async def _handle_error(self, request: Request, error: RpcError) -> None:
        if error.is_overload or error.code == ErrorCode.THROTTLED:
            await asyncio.sleep(error.retry_after_s)  # The request keeps its part of the window meanwhile.
            self._scheduler.record_refusal(request)
            return
        self._scheduler.record_failure(get_time(), request)
        if error.code == ErrorCode.UNREACHABLE:
            self._failed_at[request.store] = get_time()
        is_final = error.code != ErrorCode.UNREACHABLE or self._health.has_failed(request.store)
        for extent in request.extents:
            if is_route_refusal(error) and extent.download.sources == [request.store]:
                self._add_relay_source(extent.download)
            self._retry_extent(extent, request.store if is_final and not request.is_detour else None)

    def _add_relay_source(self, download: Download) -> None:
        """Add the working store that ranks next after the only source, which lacks a route to this site."""
        ranking = list(self._peers.placements[self._site].rank_stores(get_file_key(download.file)))
        successors = ranking[ranking.index(download.sources[0]) + 1 :]
        download.sources += [store for store in successors if store not in self._health.outages][:1]

    def _retry_extent(self, extent: Extent, excluded_store: str | None) -> None:
        download = extent.download
        if excluded_store in download.sources:
            download.sources.remove(excluded_store)
        if download.sources:
            self._scheduler.queue.requeue_chunks(download, extent.chunks)
        elif download.missing_chunks:
            self._finish_download(download, is_held=False)

    async def _handle_reply(self, request: Request, reply: list[bytes | FileState]) -> None:
        received = []
        reply_bytes = 0
        for extent, data in zip(request.extents, reply, strict=False):
            if not isinstance(data, bytes):
                self._retry_extent(extent, request.store)
                continue
            reply_bytes += extent.size
            if self._record_arrival(extent):
                received.append((extent.download, Piece(extent.download.file, extent.offset, data)))
        if request.is_detour or request.is_rerouted:
            self.relayed_bytes += reply_bytes
        self._scheduler.record_reply(get_time(), request, reply_bytes)
        self._wakeup.set()
        self._unwritten_bytes += reply_bytes
        await self._write_pieces(received)
        if self._unwritten_bytes >= MAX_UNWRITTEN_BYTES:
            self._wakeup.set()
        self._unwritten_bytes -= reply_bytes

    def _record_arrival(self, extent: Extent) -> bool:
        """Return whether `extent` has a chunk that was still missing."""
        download = extent.download
        new_chunks = extent.chunks & download.missing_chunks
        download.missing_chunks -= new_chunks
        download.unrequested_chunks -= new_chunks
        new_bytes = download.count_bytes(new_chunks)
        self._counters["backlog_bytes"] -= new_bytes
        self._counters[_get_counter_name(download)] += new_bytes
        self._counters["repeated_bytes"] += extent.size - new_bytes
        return bool(new_chunks)

    async def _write_pieces(self, received: list[tuple[Download, Piece]]) -> None:
        for download, _ in received:
            download.pending_write_count += 1
        try:
            states = await self._receiver.write_pieces([piece for _, piece in received])
        except RpcError as error:
            logger.info("cannot store fetched bytes: %s", error)
            states = [FileState.ABSENT] * len(received)
        for (download, _), state in zip(received, states, strict=True):
            download.pending_write_count -= 1
            # With no chunk or write outstanding, an incomplete file was discarded during the transfer.
            if state != FileState.IN_FLIGHT or not (download.missing_chunks or download.pending_write_count):
                self._finish_download(download, is_held=state == FileState.HELD)


def _select_ranges(extents: Sequence[Extent], start: int, max_bytes: int) -> list[tuple[FileRef, int, int]]:
    """Return the file, offset and size of each part of `extents` in the `max_bytes` after `start` bytes."""
    ranges = []
    for extent in extents:
        size = min(extent.size - start, max_bytes)
        ranges.append((extent.download.file, extent.offset + start, size))
        start, max_bytes = 0, max_bytes - size
        if not max_bytes:
            break
    return ranges


def _get_counter_name(download: Download) -> str:
    if download.file.kind in (FileKind.MANIFEST, FileKind.DOCUMENT):
        return "manifest_bytes"
    if download.file.kind == FileKind.PUBLISHED:
        return "published_bytes"
    return "input_bytes" if Purpose.INPUT in download.priorities else "frontier_bytes"


def start_links(
    tasks: asyncio.TaskGroup, name: str, network: Network, peers: StorePeers, receiver: FileReceiver
) -> dict[str, InboundLink]:
    """Return the links of the store `name`, by source site."""
    sites = [site for site in peers.placements if site != peers.site]
    budgets = create_budgets(network, peers.cluster, Direction.RECEIVE)
    ring_position, links = peers.placements[peers.site].get_ring_position(name), {}
    for site in sites:
        link = links[site] = InboundLink(tasks, network, receiver, budgets[site], peers, site)
        tasks.create_task(link.run())
        stores = peers.placements[site].rank_stores(ring_position)[:EAGER_CONNECTION_COUNT]
        for store in stores:
            tasks.create_task(link.open_connection(store, FIRST_BULK_LANE))
        tasks.create_task(link.open_connection(stores[0], FIRST_DETOUR_LANE))
    return links
