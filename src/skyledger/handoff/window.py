"""How many bytes one store may have requested on one route."""

import math
from collections import deque

from skyledger.protocol.store import CHUNK_BYTES

MIN_WINDOW_BYTES = 2 * CHUNK_BYTES
INITIAL_WINDOW_BYTES = 512 << 10
MAX_WINDOW_BYTES = 256 << 20
MAX_REQUEST_BYTES = 1 << 20
REQUESTS_PER_WINDOW = 16  # A reset loses partly received replies, so each is a small part of the window.
QUEUE_DELAY_S = 0.2
MAX_GROWTH = 2.5
FAIRNESS_BYTES = 16 << 10  # An additive term makes the windows of stores that share a link converge.
FILTER_SAMPLE_COUNT = 4
REBASE_AFTER_S = 5.0
MIN_HEDGE_DELAY_S = 2.0


class Window:
    """Delay-based congestion control, after FAST TCP: keep QUEUE_DELAY_S of data queued at the link.

    All stores see the same queue, so they share the link without coordination. Everything else waits in the
    receiver's priority queue, where it can still be reordered.
    """

    def __init__(self) -> None:
        self.size = float(INITIAL_WINDOW_BYTES)
        self.in_flight_bytes = 0
        self.hedged_bytes = 0
        self._base_latency_s = math.inf
        self._latencies: deque[float] = deque(maxlen=FILTER_SAMPLE_COUNT)
        self._collapsed_at = math.inf

    def get_request_bytes(self) -> int:
        size = min(int(self.size) // REQUESTS_PER_WINDOW, MAX_REQUEST_BYTES)
        return max(size // CHUNK_BYTES, 1) * CHUNK_BYTES

    def get_free_bytes(self) -> float:
        # The allowance lets other sources work while a stalled one occupies the whole window.
        return self.size - self.in_flight_bytes + min(self.hedged_bytes, self.size / 2)

    def get_hedge_delay(self) -> float:
        return max(MIN_HEDGE_DELAY_S, 4 * min(self._latencies, default=0.0))

    def record_round_trip(self, latency_s: float) -> None:
        self._base_latency_s = min(self._base_latency_s, latency_s)

    def record_reply(self, now: float, latency_s: float, reply_bytes: int, concurrent_bytes: int) -> None:
        """Adapt to a reply whose request was sent with `concurrent_bytes` in flight, itself included."""
        self.record_round_trip(latency_s)
        self._latencies.append(latency_s)
        # A queue delays every reply, whereas a slow disk or a new connection delays only some.
        latency_s = max(min(self._latencies), 1e-6)
        ratio = min((self._base_latency_s + QUEUE_DELAY_S) / latency_s, MAX_GROWTH)
        target = concurrent_bytes * ratio + FAIRNESS_BYTES
        if ratio >= 1:
            target = max(target, self.size)  # A partly used window says nothing about the link's capacity.
        weight = min(1.0, (4 if ratio >= 2 else 1) * reply_bytes / self.size)
        self.size = min(max(self.size + weight * (target - self.size), MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)
        self._update_base(now, latency_s, is_collapsed=ratio < 1 and self.size < 2 * MIN_WINDOW_BYTES)

    def _update_base(self, now: float, latency_s: float, *, is_collapsed: bool) -> None:
        """A delay that persists at the minimum window comes from a longer route or from other traffic."""
        self._collapsed_at = min(self._collapsed_at, now) if is_collapsed else math.inf
        if now - self._collapsed_at > REBASE_AFTER_S:
            self._base_latency_s = latency_s
            self._collapsed_at = math.inf
