"""The decisions of one store about its transfers from one other site. No I/O."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from skyledger.config.cluster import MIN_PACK_COPIES
from skyledger.handoff.detour import RelayPolicy
from skyledger.handoff.queue import Download, DownloadQueue, Extent
from skyledger.handoff.window import Window, WindowState
from skyledger.net.health import SiteHealth
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import FIRST_DETOUR_LANE
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.store.lanes import choose_lane

# Counts the cost of a file on disk and on the wire, and keeps a request under MAX_REQUEST_FILES.
MIN_EXTENT_BYTES = 2048
SILENCE_TIMEOUT_S = 3.0
LANE_COUNT = 32
REQUESTS_PER_LANE = 2  # At most 2 MiB. TCP's default window is about 2.5 MB.


@dataclass(slots=True)
class Source:
    """The requests in flight to one remote store."""

    in_flight_bytes: int = 0
    overdue_count: int = 0
    lane_bytes: Counter[int] = field(default_factory=Counter)
    open_lanes: set[int] = field(default_factory=set)


@dataclass(slots=True, eq=False)
class Request:
    store: str
    sent_at: float
    is_detour: bool
    extents: list[Extent] = field(default_factory=list)
    size: int = 0
    sliced_bytes: int = 0  # The part of `size` that earlier slices have fetched.
    lane: int = 0
    window_state: WindowState = field(default_factory=WindowState)
    is_on_open_lane: bool = False  # Otherwise the request's latency includes a handshake.
    is_overdue: bool = False
    was_delayed: bool = False  # By the sender's cap.
    is_rerouted: bool = False  # The transport relayed the request, because the direct link is down.


class LinkScheduler:
    def __init__(self, health: SiteHealth, *, has_third_site: bool = False) -> None:
        self._has_third_site = has_third_site
        self.queue = DownloadQueue()
        self.sources: defaultdict[str, Source] = defaultdict(Source)
        self.windows = {False: Window(), True: Window()}  # By `is_detour`.
        self.is_sender_capped = False  # The sender's cap has delayed a request since `plan_requests`.
        self._detour = RelayPolicy()
        self._requests: dict[Request, None] = {}  # In flight, oldest first.
        self._health = health
        self._credit_bytes = math.inf
        self.required_credit_bytes = 0  # For the next request, if only this site's cap prevents it.

    def is_silent(self, now: float) -> bool:
        """Return whether calls fail, and no store of the site has answered or kept a request open."""
        oldest_sent_at = next((request.sent_at for request in self._requests), now)
        return self._health.failing_since <= now - SILENCE_TIMEOUT_S < oldest_sent_at

    def plan_requests(self, now: float, backlog_bytes: int, credit_bytes: float = math.inf) -> list[Request]:
        """Fill the windows with the most urgent chunks, up to `credit_bytes` in all."""
        self._credit_bytes, self.required_credit_bytes = credit_bytes, 0
        requests = self._fill_window(now, backlog_bytes, is_detour=True) if self._detour.is_enabled else []
        requests += self._fill_window(now, backlog_bytes, is_detour=False)
        is_saturated = self.windows[False].get_free_bytes() < self.windows[False].get_request_bytes()
        is_capped = self.is_sender_capped or self.required_credit_bytes > 0
        if self._has_third_site:
            self._detour.update_choice(now, backlog_bytes, is_saturated=is_saturated and not is_capped)
        self.is_sender_capped = False
        return requests

    def _fill_window(self, now: float, backlog_bytes: int, *, is_detour: bool) -> list[Request]:
        window = self.windows[is_detour]
        request_bytes = window.get_request_bytes()
        requests: list[Request] = []
        last_requests: dict[str, Request] = {}

        def get_load(download: Download) -> int:
            return self.sources[self._choose_store(download)].in_flight_bytes

        while (
            window.get_free_bytes() >= request_bytes
            and self._check_credit(request_bytes, backlog_bytes)
            and (extent := self.queue.take_extent(request_bytes, get_load))
        ):
            store = self._choose_store(extent.download)
            size = max(extent.size, MIN_EXTENT_BYTES)
            request = last_requests.get(store)
            if request is None or request.size + size > request_bytes:
                request = last_requests[store] = Request(store, now, is_detour)
                requests.append(request)
            request.extents.append(extent)
            request.size += size
            window.in_flight_bytes += size
            self.sources[store].in_flight_bytes += size
            self._credit_bytes -= size
        for request in requests:
            source = self.sources[request.store]
            # Requests grow with the window, so the same few connections serve it and slow-start together.
            request.lane = choose_lane(
                source.lane_bytes,
                LANE_COUNT,
                REQUESTS_PER_LANE * request_bytes - 1,
                FIRST_DETOUR_LANE if is_detour else FIRST_BULK_LANE,
            )
            request.is_on_open_lane = request.lane in source.open_lanes
            request.window_state = window.get_state()
            source.lane_bytes[request.lane] += request.size
            self._requests[request] = None
        return requests

    def _choose_store(self, download: Download) -> str:
        def get_rank(store: str) -> tuple[int, bool, int]:
            source, failure_count = self.sources[store], self._health.count_failures(store)
            return failure_count, source.overdue_count > 0, source.in_flight_bytes * download.is_striped

        return min(self._list_candidates(download), key=get_rank)

    def _list_candidates(self, download: Download) -> list[str]:
        working_stores = [store for store in download.sources if not self._health.has_failed(store)]
        return (working_stores or download.sources)[:MIN_PACK_COPIES]

    def _check_credit(self, request_bytes: int, backlog_bytes: int) -> bool:
        """Return whether the credit covers the next request. If not, set `required_credit_bytes`."""
        if self._credit_bytes >= request_bytes:
            return True
        unrequested_bytes = backlog_bytes - sum(window.in_flight_bytes for window in self.windows.values())
        required_bytes = min(request_bytes, max(unrequested_bytes, MIN_EXTENT_BYTES))
        if self._credit_bytes < required_bytes and self.queue.list_waiting_purposes():
            self.required_credit_bytes = required_bytes
        return self._credit_bytes >= required_bytes

    def record_delay(self, request: Request, retry_budget: RetryBudget) -> None:
        """Request overdue chunks from another copy too, unless all are slow: then the link is."""
        request.is_overdue = True
        self.windows[request.is_detour].overdue_bytes += request.size
        self.sources[request.store].overdue_count += 1
        extents = [
            extent
            for extent in request.extents
            if not all(self.sources[store].overdue_count for store in self._list_candidates(extent.download))
        ]
        if extents and retry_budget.take_token():
            for extent in extents:
                self.queue.requeue_chunks(extent.download, extent.chunks)

    def record_reply(self, now: float, request: Request, reply_bytes: int) -> None:
        self._release_request(request)
        self._detour.record_reply(reply_bytes, is_detour=request.is_detour)
        self._record_latency(now, request, request.size - request.sliced_bytes if reply_bytes else 0)

    def record_slice(self, now: float, request: Request, size: int) -> None:
        """Record a reply that is not the request's last."""
        self._record_latency(now, request, size)
        request.sliced_bytes += size
        request.sent_at, request.is_on_open_lane = now, True
        request.window_state = self.windows[request.is_detour].get_state()

    def _record_latency(self, now: float, request: Request, size: int) -> None:
        self.sources[request.store].open_lanes.add(request.lane)
        window, latency_s = self.windows[request.is_detour], now - request.sent_at
        window.record_round_trip(latency_s, is_rerouted=request.is_rerouted)
        if request.is_on_open_lane and size:
            window.record_reply(now, latency_s, size, request.window_state, is_rerouted=request.is_rerouted)
        if request.was_delayed:
            window.record_throttling()

    def record_refusal(self, request: Request) -> None:
        """The sender is capped or overloaded. Queue the chunks again, and keep fewer requests waiting."""
        self._release_request(request)
        self.is_sender_capped = True
        self.windows[request.is_detour].record_throttling(request.size)
        for extent in request.extents:
            self.queue.requeue_chunks(extent.download, extent.chunks)

    def record_failure(self, now: float, request: Request) -> None:
        self._release_request(request)
        self.sources[request.store].open_lanes.clear()
        if request.is_detour:
            self._detour.disable_detour(now)

    def _release_request(self, request: Request) -> None:
        del self._requests[request]
        source = self.sources[request.store]
        self.windows[request.is_detour].in_flight_bytes -= request.size
        source.in_flight_bytes -= request.size
        self.windows[request.is_detour].overdue_bytes -= request.size * request.is_overdue
        source.overdue_count -= request.is_overdue
        source.lane_bytes[request.lane] -= request.size
