"""How many bytes one store may have requested on one route."""

import math
from collections import deque

from skyledger.protocol.store import CHUNK_BYTES

MIN_WINDOW_BYTES = 2 * CHUNK_BYTES
INITIAL_WINDOW_BYTES = 512 << 10
MAX_WINDOW_BYTES = 256 << 20
MAX_REQUEST_BYTES = 1 << 20
REQUESTS_PER_WINDOW = 16  # A reset loses partly received replies, so each is a small part of the window.
ZERO_DELAY_WINDOW_BYTES = 1 << 30
# At 150 ms, the target latency is 0.48 s for a window of 256 KiB and 0.36 s for 16 MiB.
BASE_LATENCY_FACTOR = 1.6
DELAY_PER_HALVING_S = 0.02
MAX_GROWTH = 2.5
FILTER_SAMPLE_COUNT = 4
COLLAPSE_FACTOR = 16
REBASE_AFTER_S = 3.0
MAX_REBASED_LATENCY_S = 0.4  # Bounds the error if the delay is a queue after all.
MIN_HEDGE_DELAY_S = 2.0


class Window:
    """Delay-based congestion control, after FAST TCP: keep only a short queue at the link.

    All stores see the same queue, so they share the link without coordination. Everything else waits in the
    receiver's priority queue, where it can still be reordered.
    """

    def __init__(self) -> None:
        self.size = float(INITIAL_WINDOW_BYTES)
        self.in_flight_bytes = 0
        self.hedged_bytes = 0
        self.min_target_latency_s = 0.0
        self._base_latency_s = math.inf
        self._latencies: deque[float] = deque(maxlen=FILTER_SAMPLE_COUNT)
        self._peak_size = self.size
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
        # A small window tolerates more delay than a large one, so windows that share a link converge.
        queue_delay_s = DELAY_PER_HALVING_S * math.log2(ZERO_DELAY_WINDOW_BYTES / self.size)
        target_s = max(BASE_LATENCY_FACTOR * self._base_latency_s, self.min_target_latency_s) + queue_delay_s
        ratio = min(target_s / latency_s, MAX_GROWTH)
        target_size = concurrent_bytes * ratio
        if ratio >= 1:
            target_size = max(target_size, self.size)  # A partly used window says nothing about capacity.
        weight = min(1.0, (4 if ratio >= 2 else 1) * reply_bytes / self.size)
        self.size = min(
            max(self.size + weight * (target_size - self.size), MIN_WINDOW_BYTES), MAX_WINDOW_BYTES
        )
        self._update_base(now, latency_s)

    def _update_base(self, now: float, latency_s: float) -> None:
        """A delay that persists after the window has collapsed comes from a longer route or other traffic."""
        self._peak_size = max(self._peak_size, self.size)
        is_collapsed = self.size <= max(self._peak_size / COLLAPSE_FACTOR, 1.5 * MIN_WINDOW_BYTES)
        self._collapsed_at = min(self._collapsed_at, now) if is_collapsed else math.inf
        if now - self._collapsed_at > REBASE_AFTER_S:
            self._base_latency_s = max(self._base_latency_s, min(latency_s, MAX_REBASED_LATENCY_S))
            self._peak_size = self.size
            self._collapsed_at = math.inf
