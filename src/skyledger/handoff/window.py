"""How many bytes one store may have requested from one other site."""

import math
from collections import deque
from typing import NamedTuple

from skyledger.protocol.store import CHUNK_BYTES

MIN_WINDOW_BYTES = 2 * CHUNK_BYTES
INITIAL_WINDOW_BYTES = 512 << 10
MAX_WINDOW_BYTES = 256 << 20
MAX_REQUEST_BYTES = 1 << 20
REQUESTS_PER_WINDOW = 16  # A reset loses partly received replies, so each is a small part of the window.
ZERO_DELAY_WINDOW_BYTES = 32 << 20
# At 150 ms, the target latency is 0.52 s for a window of 256 KiB and 0.28 s for 16 MiB. With a lower
# target for small windows, the scheduling delays of busy hosts would prevent their growth.
BASE_LATENCY_FACTOR = 1.6
DELAY_PER_HALVING_S = 0.04
MAX_GROWTH = 2.5
STARTUP_GROWTH = 2.0
FILTER_SAMPLE_COUNT = 4
COLLAPSE_FACTOR = 16
REBASE_AFTER_S = 3.0
MAX_REBASED_LATENCY_S = 0.4  # Bounds the error if the delay is a queue after all.
MIN_OVERDUE_S = 2.0


class WindowState(NamedTuple):
    """A window's counters when a request was sent."""

    in_flight_bytes: int = 0  # Including that request.
    delivered_bytes: int = 0


class Window:
    """Delay-based congestion control, after FAST TCP: keep only a short queue at the link.

    All stores see the same queue, so they share the link without coordination. Everything else waits in the
    receiver's priority queue, where it can still be reordered.
    """

    def __init__(self) -> None:
        self.size = float(INITIAL_WINDOW_BYTES)
        self.in_flight_bytes = 0
        self.overdue_bytes = 0
        self._delivered_bytes = 0
        self._is_rerouted = False  # Whether the latest reply passed through the third site.
        self._base_latencies_s = {False: math.inf, True: math.inf}  # By `is_rerouted`.
        self._latencies: deque[float] = deque(maxlen=FILTER_SAMPLE_COUNT)
        self._delivery_rates: deque[float] = deque(maxlen=FILTER_SAMPLE_COUNT)
        self._peak_size = self.size
        self._collapsed_at = math.inf

    def get_state(self) -> WindowState:
        return WindowState(self.in_flight_bytes, self._delivered_bytes)

    def get_request_bytes(self) -> int:
        size = min(int(self.size) // REQUESTS_PER_WINDOW, MAX_REQUEST_BYTES)
        return max(size // CHUNK_BYTES, 1) * CHUNK_BYTES

    def get_free_bytes(self) -> float:
        # The allowance lets other sources work while a stalled one occupies the whole window.
        return self.size - self.in_flight_bytes + min(self.overdue_bytes, self.size / 2)

    def get_overdue_delay(self) -> float:
        return max(MIN_OVERDUE_S, 4 * min(self._latencies, default=0.0))

    def record_round_trip(self, latency_s: float, *, is_rerouted: bool = False) -> None:
        self._base_latencies_s[is_rerouted] = min(self._base_latencies_s[is_rerouted], latency_s)

    def record_reply(
        self, now: float, latency_s: float, reply_bytes: int, sent_state: WindowState, *, is_rerouted: bool
    ) -> None:
        """Move toward the size that the link delivers within the target latency."""
        latency_s, self._is_rerouted = max(latency_s, 1e-6), is_rerouted
        self._record_sample(latency_s, reply_bytes, sent_state)
        # A queue delays every reply, whereas a slow disk or a new connection delays only some.
        min_latency_s, target_s = min(self._latencies), self._compute_target_latency()
        ratio = min(target_s / min_latency_s, MAX_GROWTH)
        weight = reply_bytes / self.size
        if ratio >= STARTUP_GROWTH:  # The delivery rate would lag by a round trip.
            target_size, weight = sent_state.in_flight_bytes * ratio, 4 * weight
        else:  # If each sender has its own queue, a fast reply has overtaken bytes that are still in flight.
            target_size = max(self._delivery_rates) * target_s
        if latency_s <= target_s:
            target_size = max(target_size, self.size)  # A partly used window says nothing about capacity.
        size = self.size + min(weight, 1.0) * (target_size - self.size)
        self.size = min(max(size, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)
        self._update_base(now, min_latency_s)

    def _record_sample(self, latency_s: float, reply_bytes: int, sent_state: WindowState) -> None:
        self._latencies.append(latency_s)
        self._delivered_bytes += reply_bytes
        self._delivery_rates.append((self._delivered_bytes - sent_state.delivered_bytes) / latency_s)

    def _compute_target_latency(self) -> float:
        base_s = BASE_LATENCY_FACTOR * self._base_latencies_s[self._is_rerouted]
        # A small window tolerates more delay than a large one, so windows that share a link converge.
        return base_s + DELAY_PER_HALVING_S * math.log2(ZERO_DELAY_WINDOW_BYTES / self.size)

    def _update_base(self, now: float, latency_s: float) -> None:
        """A delay that persists after the window has collapsed comes from a longer route or other traffic."""
        self._peak_size = max(self._peak_size, self.size)
        is_collapsed = self.size <= max(self._peak_size / COLLAPSE_FACTOR, 1.5 * MIN_WINDOW_BYTES)
        self._collapsed_at = min(self._collapsed_at, now) if is_collapsed else math.inf
        if now - self._collapsed_at > REBASE_AFTER_S:
            base_s = self._base_latencies_s[self._is_rerouted]
            self._base_latencies_s[self._is_rerouted] = max(base_s, min(latency_s, MAX_REBASED_LATENCY_S))
            self._peak_size = self.size
            self._collapsed_at = math.inf
