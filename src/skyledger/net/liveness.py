"""Decides how long a target may be silent before its connection counts as dead.

Silence is counted in timer ticks, not read from the clock: a stall of the local event loop counts as one
tick, and ticks lengthen when the machine is short of CPU. A silent target is asked whether it is busy.
A worker's ticks also lengthen with its fleet, or that fleet's pings and dials would overload the target.
So do any caller's ticks while the target is a saturated store.
"""

import math
import time
from collections.abc import Callable

TICK_S = 0.25
PING_TICKS = 2
SILENCE_TICKS = 8
QUEUED_TICKS = 2 * SILENCE_TICKS  # Queued callers ping this much later, or their pings would slow the queue.
MAX_DOUBLINGS = 3
DECAY_TICKS = 120  # Each period of this length without a false timeout undoes one doubling.
CONGESTION_FACTOR = 4
MAX_BUSY_TICKS = SILENCE_TICKS << MAX_DOUBLINGS  # A busy target's connection may be broken too.
PROBE_TIMEOUT_S = SILENCE_TICKS * TICK_S
# Pings, probes and the handshakes after false timeouts would take most of a saturated store's CPU time.
SATURATION_FACTOR = 4
SATURATED = b"~"  # A pong may contain this byte, and BUSY if the connection's calls are all queued.

# The next three bytes are sent before TLS. A forged one can only delay a failure.
PROBE = b"?"  # Asks whether the server's event loop is busy.
BUSY = b"+"  # Answers a probe, or tells a worker that its handshake is queued.
REFUSED = b"!"  # The handshake queue is full.


class SilenceCounter:
    """Counts ticks without input. A report that the target is busy restarts the count, up to a limit."""

    def __init__(self, now: float, tick_count: int = 0) -> None:
        self.tick_count = self.total_tick_count = tick_count
        self._counted_at = now
        self._skipped_tick_count = 0.0

    def skip_tick(self, timeout_factor: float) -> bool:
        """Return False once in `timeout_factor` calls. Unlike a longer timer, this follows a new factor."""
        self._skipped_tick_count += 1
        if self._skipped_tick_count < timeout_factor:
            return True
        self._skipped_tick_count %= timeout_factor
        return False

    def count_tick(self, now: float, busy_at: float) -> int:
        self.total_tick_count += 1
        is_busy = busy_at >= self._counted_at and self.total_tick_count < MAX_BUSY_TICKS
        self.tick_count, self._counted_at = 0 if is_busy else self.tick_count + 1, now
        return self.tick_count


class PathHealth:
    """Timeout state shared by all connections that take one route to one target."""

    def __init__(
        self,
        start_probe: Callable[[], None] = lambda: None,
        get_timeout_factor: Callable[[], float] = lambda: 1.0,
    ) -> None:
        self.start_probe = start_probe
        self._get_fleet_factor = get_timeout_factor
        self._saturated_until = -math.inf
        self.is_probing = False
        self.is_firewalled = False  # This route has refused a connection that a relay then made.
        self.busy_at = -math.inf  # When the target last reported that it is busy.
        self.received_at = -math.inf
        self._timed_out_at: float | None = None
        self._doubling_count = 0
        self._doubled_at = 0.0
        self._handshake_doubling_count = 0

    @property
    def is_suspected(self) -> bool:
        """Whether a connection has timed out since the last successful handshake."""
        return self._timed_out_at is not None

    def get_timeout_factor(self) -> float:
        return self._get_fleet_factor() * (
            SATURATION_FACTOR if time.monotonic() < self._saturated_until else 1
        )

    def set_saturation(self, is_saturated: bool) -> None:
        """Record what a pong or a probe has shown. Only a store counts as saturated."""
        self._saturated_until = time.monotonic() + DECAY_TICKS * TICK_S if is_saturated else -math.inf

    @property
    def tick_s(self) -> float:
        return TICK_S * self.get_timeout_factor()

    def get_timeout_ticks(self, now: float) -> int:
        return SILENCE_TICKS << self._count_doublings(now)

    def has_timed_out(self, now: float, silent_ticks: int, *, is_handshake: bool) -> bool:
        timeout_ticks = self.get_timeout_ticks(now)
        if is_handshake:
            timeout_ticks = max(timeout_ticks, SILENCE_TICKS << self._handshake_doubling_count)
        if now - self.received_at < timeout_ticks * self.tick_s / 2:
            # Another connection still receives bytes, so this one is probably losing packets to it.
            timeout_ticks *= CONGESTION_FACTOR
        return silent_ticks >= timeout_ticks

    def record_timeout(self, now: float, *, is_handshake: bool) -> None:
        if self._timed_out_at is None:
            self._timed_out_at = now
        if is_handshake:
            self._handshake_doubling_count = min(self._handshake_doubling_count + 1, MAX_DOUBLINGS)

    def record_handshake(self, now: float) -> None:
        """A target that answers soon after a timeout was slow, not dead, so the timeout doubles."""
        if self._timed_out_at is not None:
            if now - self._timed_out_at < 2 * self.get_timeout_ticks(now) * self.tick_s:
                self._doubling_count = min(self._count_doublings(now) + 1, MAX_DOUBLINGS)
                self._doubled_at = now
            self._timed_out_at = None
        self._handshake_doubling_count = 0

    def _count_doublings(self, now: float) -> int:
        return max(0, self._doubling_count - int((now - self._doubled_at) / (DECAY_TICKS * TICK_S)))
