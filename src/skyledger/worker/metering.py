"""Measures what fetching inputs costs a worker."""

from skyledger.protocol.work import FetchUsage
from skyledger.system.clock import get_time


class FetchMeter:
    def __init__(self) -> None:
        self.read_bytes = 0
        self._waiting_seconds = 0.0
        self._waiting_slot_count = 0
        self._updated_at = 0.0

    def set_waiting_slots(self, slot_count: int) -> None:
        """`slot_count` slots are now free only because their jobs' inputs have not arrived."""
        now = get_time()
        self._waiting_seconds += self._waiting_slot_count * (now - self._updated_at)
        self._waiting_slot_count, self._updated_at = slot_count, now

    def take_usage(self) -> FetchUsage | None:
        usage = FetchUsage(self.read_bytes, self._waiting_seconds)
        self.read_bytes, self._waiting_seconds = 0, 0.0
        return usage if usage.read_bytes or usage.waiting_slot_seconds else None
