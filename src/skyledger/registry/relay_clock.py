"""Dates the reports that another site's leader relays, although its clock may have stopped (R9)."""

from collections import deque

MAX_READING_COUNT = 16  # Recent readings only, so that drift does not accumulate.


class RelayClock:
    """One leader's monotonic clock, compared with the local one at each poll.

    A suspension stops that clock, so the ages that the leader states are only lower bounds.
    But a reading from before an event bounds the event's local time, whatever stopped afterwards.
    """

    def __init__(self, term: int) -> None:
        self.term = term
        self._readings: deque[tuple[float, float]] = deque(maxlen=MAX_READING_COUNT)

    def record_reading(self, relay_time: float, poll_sent_at: float) -> None:
        self._readings.append((relay_time, poll_sent_at))

    def find_earliest_local_time(self, relay_time: float) -> float | None:
        """Return a local time that is not after `relay_time`, or None if no reading precedes that."""
        bounds = (sent_at + relay_time - read for read, sent_at in self._readings if read <= relay_time)
        return max(bounds, default=None)
