"""Decides how long a target may be silent before its connection counts as dead.

Silence is counted in timer ticks, not read from the clock: a stall of the local event loop counts as one
tick, and ticks lengthen when the machine is short of CPU.
"""

import math

TICK_S = 0.25
PING_TICKS = 2
SILENCE_TICKS = 8
MAX_DOUBLINGS = 3
DECAY_TICKS = 120  # Each period of this length without a false timeout undoes one doubling.
CONGESTION_FACTOR = 4
WORKER_DIAL_TICKS = 60  # A worker's handshake may wait in the server's queue.


class PathHealth:
    """Timeout state shared by all connections that take one route to one target."""

    def __init__(self, min_dial_ticks: int = 0) -> None:
        self.min_dial_ticks = min_dial_ticks
        self.received_at = -math.inf
        self._timed_out_at: float | None = None
        self._doubling_count = 0
        self._doubled_at = 0.0
        self._handshake_doubling_count = 0

    @property
    def is_suspected(self) -> bool:
        """Whether a connection has timed out since the last successful handshake."""
        return self._timed_out_at is not None

    def get_timeout_ticks(self, now: float) -> int:
        return SILENCE_TICKS << self._count_doublings(now)

    def has_timed_out(self, now: float, silent_ticks: int, *, is_handshake: bool) -> bool:
        timeout_ticks = self.get_timeout_ticks(now)
        if is_handshake:
            timeout_ticks = max(
                timeout_ticks, self.min_dial_ticks, SILENCE_TICKS << self._handshake_doubling_count
            )
        if now - self.received_at < timeout_ticks * TICK_S / 2:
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
            if now - self._timed_out_at < 2 * self.get_timeout_ticks(now) * TICK_S:
                self._doubling_count = min(self._count_doublings(now) + 1, MAX_DOUBLINGS)
                self._doubled_at = now
            self._timed_out_at = None
        self._handshake_doubling_count = 0

    def _count_doublings(self, now: float) -> int:
        return max(0, self._doubling_count - int((now - self._doubled_at) / (DECAY_TICKS * TICK_S)))
