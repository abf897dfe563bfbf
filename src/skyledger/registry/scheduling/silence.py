"""Workers that have timed out, and may only be late."""

from collections import deque

SILENCE_GRACE_PERIOD_S = 30.0
MAX_SILENT_SLOT_SHARE = 0.1  # Fewer missing slots cannot cause a rebalancing by themselves.


class SilentSlots:
    """Counts the slots that timed out within the grace period, minus those that have since joined."""

    def __init__(self) -> None:
        self._timeouts: deque[tuple[float, int]] = deque()  # Time and slot count, oldest first.
        self._slot_count = 0

    def record_timeout(self, slot_count: int, now: float) -> None:
        self._timeouts.append((now, slot_count))
        self._slot_count += slot_count

    def record_arrival(self, slot_count: int) -> None:
        """A replacement counts like a returned worker, or constant churn would prevent all rebalancing."""
        while slot_count and self._timeouts:
            timed_out_at, silent_count = self._timeouts.popleft()
            matched_count = min(slot_count, silent_count)
            if matched_count < silent_count:
                self._timeouts.appendleft((timed_out_at, silent_count - matched_count))
            slot_count -= matched_count
            self._slot_count -= matched_count

    def is_significant(self, live_slot_count: int, now: float) -> bool:
        while self._timeouts and now - self._timeouts[0][0] >= SILENCE_GRACE_PERIOD_S:
            self._slot_count -= self._timeouts.popleft()[1]
        return self._slot_count > MAX_SILENT_SLOT_SHARE * live_slot_count
