"""How many bytes one store may have requested from one other site."""

import math
from collections import deque
from typing import NamedTuple

from skyledger.protocol.store import CHUNK_BYTES

MIN_WINDOW_BYTES = 2 * CHUNK_BYTES  # Only the site's own queue at the link makes a window smaller.
MIN_SLICE_BYTES = 2 << 10  # A window below one chunk fetches it in consecutive slices.
ROUNDING_BYTES = CHUNK_BYTES * 3 // 4  # A window grows only while it is used, so it must use a partial chunk.
# Every store of a site starts at once, and a long queue would delay the ledger's messages too.
INITIAL_WINDOW_BYTES = 16 << 10
FAST_START_BYTES = 1 << 20  # Up to this size, a window may grow by the next factor in each round trip.
FAST_START_GROWTH = 8
MAX_WINDOW_BYTES = 256 << 20
MAX_REQUEST_BYTES = 1 << 20
REQUESTS_PER_WINDOW = 16  # A reset loses partly received replies, so each is a small part of the window.
ZERO_DELAY_WINDOW_BYTES = 32 << 20
# At 150 ms, the target latency is 0.52 s for a window of 256 KiB and 0.28 s for 16 MiB. With a lower
# target for small windows, the scheduling delays of busy hosts would prevent their growth.
BASE_LATENCY_FACTOR = 1.6
DELAY_PER_HALVING_S = 0.04
MIN_GROWTH, MAX_GROWTH = 1.15, 2.5
STARTUP_GROWTH = 2.0
FILTER_SAMPLE_COUNT = 4
COLLAPSE_FACTOR = 16
REBASE_AFTER_S = 3.0
MAX_REBASED_LATENCY_S = 0.4  # Bounds the error if the delay is a queue after all.
EXTERNAL_DELAY_FACTOR = 1.3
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
        self._is_growing = False  # The latest reply was well within the target latency.
        self._is_starting = True  # Until a reply shows a queue.
        self._external_latency_s = (
            0.0  # What remains with the smallest slices, so the store is not its cause.
        )
        self._min_slice_count = 0  # Consecutive replies at MIN_SLICE_BYTES.

    def get_state(self) -> WindowState:
        is_sliced = self.size < CHUNK_BYTES
        in_flight_bytes = min(self.in_flight_bytes, int(self.size)) if is_sliced else self.in_flight_bytes
        return WindowState(in_flight_bytes, self._delivered_bytes)

    def get_request_bytes(self) -> int:
        size = min(int(self.size) // REQUESTS_PER_WINDOW, MAX_REQUEST_BYTES)
        return max(size // CHUNK_BYTES, 1) * CHUNK_BYTES

    def get_free_bytes(self) -> float:
        # The allowance lets other sources work while a stalled one occupies the whole window.
        allowance_bytes = min(self.overdue_bytes, max(self.size / 2, CHUNK_BYTES))
        size = self.size + ROUNDING_BYTES * self._is_growing
        return max(size, CHUNK_BYTES) - self.in_flight_bytes + allowance_bytes

    def get_slice_bytes(self) -> int:
        """Return the most that one call may fetch."""
        return int(self.size) if self.size < CHUNK_BYTES else MAX_REQUEST_BYTES

    def record_throttling(self, refused_bytes: int = 0) -> None:
        """The sender's cap or load causes this delay, and smaller slices would only add calls."""
        self.size = max(self.size - refused_bytes, MIN_WINDOW_BYTES)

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
        weight, self._is_growing = reply_bytes / self.size, latency_s * MIN_GROWTH < target_s
        if self.size < MIN_WINDOW_BYTES and latency_s > target_s:  # The filters would span many round trips.
            target_size = self.size * target_s / latency_s
        elif ratio >= STARTUP_GROWTH:  # The delivery rate would lag by a round trip.
            target_size, weight = sent_state.in_flight_bytes * ratio, 4 * weight
        else:  # If each sender has its own queue, a fast reply has overtaken bytes that are still in flight.
            target_size = max(self._delivery_rates) * target_s
        if latency_s <= target_s:
            target_size = max(target_size, self.size)  # A partly used window says nothing about capacity.
        size = self.size + min(weight, 1.0) * (target_size - self.size)
        if self.size < FAST_START_BYTES:
            size = self._limit_growth(size, latency_s, reply_bytes, sent_state)
        self._update_external_latency(min_latency_s)
        # Slices shorten only this site's own queue. Against any other delay, they would cost throughput.
        min_size = min(2 * self.size, MIN_WINDOW_BYTES) if self._has_external_delay else MIN_SLICE_BYTES
        self.size = min(max(size, min_size), MAX_WINDOW_BYTES)
        self._update_base(now, min_latency_s)

    def _limit_growth(
        self, size: float, latency_s: float, reply_bytes: int, sent_state: WindowState
    ) -> float:
        """Extrapolate from this reply's own delay. On a slow link, the filtered one is many seconds old."""
        base_s, target_s = self._base_latencies_s[self._is_rerouted], self._compute_target_latency()
        growth = min((target_s - base_s) / max(latency_s - base_s, 1e-6), FAST_START_GROWTH)
        self._is_starting &= growth >= STARTUP_GROWTH
        if self._is_starting:
            size = max(size, min(sent_state.in_flight_bytes * growth, FAST_START_BYTES))
        return min(size, self.size + reply_bytes * max(growth - 1, 0))

    def _update_external_latency(self, latency_s: float) -> None:
        self._min_slice_count = self._min_slice_count + 1 if self.size <= MIN_SLICE_BYTES else 0
        if self._min_slice_count > 1 or latency_s < self._external_latency_s:
            self._external_latency_s = latency_s

    @property
    def _has_external_delay(self) -> bool:
        return min(self._latencies) <= EXTERNAL_DELAY_FACTOR * self._external_latency_s

    def _record_sample(self, latency_s: float, reply_bytes: int, sent_state: WindowState) -> None:
        self._latencies.append(latency_s)
        self._delivered_bytes += reply_bytes
        self._delivery_rates.append((self._delivered_bytes - sent_state.delivered_bytes) / latency_s)

    def _compute_target_latency(self) -> float:
        base_s = BASE_LATENCY_FACTOR * self._base_latencies_s[self._is_rerouted]
        # A small window tolerates more delay than a large one, so windows that share a link converge.
        return base_s + DELAY_PER_HALVING_S * math.log2(
            ZERO_DELAY_WINDOW_BYTES / max(self.size, MIN_WINDOW_BYTES)
        )

    def _update_base(self, now: float, latency_s: float) -> None:
        """A delay that persists after the window has collapsed comes from a longer route or other traffic."""
        self._peak_size = max(self._peak_size, self.size)
        is_collapsed = max(self.size, MIN_WINDOW_BYTES) <= self._peak_size / COLLAPSE_FACTOR or (
            self.size <= 1.5 * MIN_WINDOW_BYTES and self._has_external_delay
        )
        self._collapsed_at = min(self._collapsed_at, now) if is_collapsed else math.inf
        if now - self._collapsed_at > REBASE_AFTER_S:
            base_s = self._base_latencies_s[self._is_rerouted]
            self._base_latencies_s[self._is_rerouted] = max(base_s, min(latency_s, MAX_REBASED_LATENCY_S))
            self._peak_size = self.size
            self._collapsed_at = math.inf
