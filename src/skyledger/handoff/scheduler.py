"""The decisions of one store about its transfers from one other site. No I/O."""

import math
from dataclasses import dataclass, field

from skyledger.handoff.detour import DetourPolicy
from skyledger.handoff.queue import Download, DownloadQueue, Extent
from skyledger.handoff.sources import SourceTable
from skyledger.handoff.window import MIN_WINDOW_BYTES, Window, WindowState

# Counts the cost of a file on disk and on the wire, and keeps a request under MAX_REQUEST_FILES.
MIN_EXTENT_BYTES = 2048
SILENCE_TIMEOUT_S = 3.0


@dataclass(slots=True, eq=False)
class Request:
    store: str
    via_site: str | None
    sent_at: float
    extents: list[Extent] = field(default_factory=list)
    size: int = 0
    lane: int = 0
    window_state: WindowState = field(default_factory=WindowState)
    is_on_open_lane: bool = False  # Otherwise its latency includes a handshake.
    is_hedged: bool = False
    is_rerouted: bool = False  # The transport relayed it, because the direct link is down.


class LinkScheduler:
    def __init__(self, detour_site: str | None) -> None:
        self.queue = DownloadQueue()
        self.sources = SourceTable()
        self.windows = {via_site: Window() for via_site in (None, detour_site)}
        self.requests: dict[Request, None] = {}  # In flight, oldest first.
        self._detour = DetourPolicy()
        self.detour_site = detour_site
        self._failing_since = math.inf  # The first failure after the last reply.
        self._credit_bytes = math.inf
        self.required_credit_bytes = 0  # For the next request, if only this site's cap prevents it.
        self.is_sender_capped = False  # The sender's cap has delayed a request since `plan_requests`.

    def record_round_trip(self, via_site: str | None, latency_s: float) -> None:
        self.windows[via_site].record_round_trip(latency_s)
        if via_site is not None:
            self.windows[None].record_round_trip(latency_s, is_rerouted=True)

    def is_silent(self, now: float) -> bool:
        """Return whether calls fail and no store of the site has answered for a while."""
        return now - self._failing_since >= SILENCE_TIMEOUT_S

    def reset_silence(self) -> None:
        self._failing_since = math.inf

    def plan_requests(self, now: float, backlog_bytes: int, credit_bytes: float = math.inf) -> list[Request]:
        """Fill the windows with the most urgent chunks, up to `credit_bytes` in all."""
        self._credit_bytes, self.required_credit_bytes = credit_bytes, 0
        routes = [self.detour_site, None] if self.detour_site and self._detour.is_enabled else [None]
        requests = [
            request for via_site in routes for request in self._fill_window(now, via_site, backlog_bytes)
        ]
        direct = self.windows[None]
        is_saturated = direct.get_free_bytes() < direct.get_request_bytes()
        is_capped = self.is_sender_capped or self.required_credit_bytes > 0
        self._detour.update_choice(now, backlog_bytes, is_saturated=is_saturated and not is_capped)
        self.is_sender_capped = False
        return requests

    def _fill_window(self, now: float, via_site: str | None, backlog_bytes: int) -> list[Request]:
        window = self.windows[via_site]
        request_bytes = window.get_request_bytes()
        requests: list[Request] = []
        last_requests: dict[str, Request] = {}

        def choose_store(download: Download) -> str:
            return self.sources.choose_store(now, download.sources, is_striped=download.is_striped)

        def get_load(download: Download) -> int:
            return self.sources[choose_store(download)].in_flight_bytes

        while (
            window.get_free_bytes() >= request_bytes
            and self._check_credit(request_bytes, backlog_bytes)
            and (extent := self.queue.take_extent(request_bytes, get_load))
        ):
            store = choose_store(extent.download)
            size = max(extent.size, MIN_EXTENT_BYTES)
            request = last_requests.get(store)
            if request is None or request.size + size > request_bytes:
                request = last_requests[store] = Request(store, via_site, now)
                requests.append(request)
            request.extents.append(extent)
            request.size += size
            window.in_flight_bytes += size
            self.sources[store].in_flight_bytes += size
            self._credit_bytes -= size
        for request in requests:
            source = self.sources[request.store]
            request.lane = source.choose_lane(via_site, request_bytes)
            request.is_on_open_lane = (via_site, request.lane) in source.open_lanes
            request.window_state = window.get_state()
            source.lane_bytes[via_site][request.lane] += request.size
            self.requests[request] = None
        return requests

    def _check_credit(self, request_bytes: int, backlog_bytes: int) -> bool:
        """Return whether the credit covers the next request. If not, set `required_credit_bytes`."""
        if self._credit_bytes >= request_bytes:
            return True
        unrequested_bytes = backlog_bytes - sum(window.in_flight_bytes for window in self.windows.values())
        required_bytes = min(request_bytes, max(unrequested_bytes, MIN_EXTENT_BYTES))
        if self._credit_bytes < required_bytes and self.queue.list_waiting_purposes():
            self.required_credit_bytes = required_bytes
        return self._credit_bytes >= required_bytes

    def hedge_requests(self, now: float) -> None:
        """Queue the chunks of overdue requests again, for another replica. The first reply wins."""
        for request in self.requests:
            window = self.windows[request.via_site]
            if not request.is_hedged and now - request.sent_at > window.get_hedge_delay():
                request.is_hedged = True
                window.hedged_bytes += request.size
                self.sources[request.store].penalty.record_failure(now)
                for extent in request.extents:
                    # If every replica is slow, then the link is, and a second request would only add load.
                    if not all(
                        self.sources[store].penalty.is_waiting(now) for store in extent.download.sources
                    ):
                        self.queue.requeue_chunks(extent.download, extent.chunks)

    def record_reply(self, now: float, request: Request, reply_bytes: int) -> None:
        self._release_request(request)
        self.reset_silence()
        self.sources[request.store].record_reply(now, request.via_site, request.lane)
        self._detour.record_reply(reply_bytes, is_detour=request.via_site is not None)
        if request.is_on_open_lane and reply_bytes:
            window = self.windows[request.via_site]
            window.record_reply(
                now,
                now - request.sent_at,
                request.size,
                request.window_state,
                is_rerouted=request.is_rerouted,
            )

    def record_throttling(self, now: float, request: Request) -> None:
        """The sender's cap rejected `request`. Queue its chunks again, and keep fewer requests waiting."""
        self.record_reply(now, request, 0)
        self.is_sender_capped = True
        window = self.windows[request.via_site]
        window.size = max(window.size - request.size, MIN_WINDOW_BYTES)
        for extent in request.extents:
            self.queue.requeue_chunks(extent.download, extent.chunks)

    def record_failure(self, now: float, request: Request) -> None:
        self._release_request(request)
        if request.via_site is None:
            self.sources[request.store].record_failure(now, request.sent_at)
            self._failing_since = min(self._failing_since, now)
        else:
            self._detour.disable_detour(now)

    def _release_request(self, request: Request) -> None:
        del self.requests[request]
        window, source = self.windows[request.via_site], self.sources[request.store]
        window.in_flight_bytes -= request.size
        window.hedged_bytes -= request.size * request.is_hedged
        source.in_flight_bytes -= request.size
        source.lane_bytes[request.via_site][request.lane] -= request.size
