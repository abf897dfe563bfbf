"""Rates of change of polled counts, in bounded memory over weeks."""

from collections import Counter, deque
from collections.abc import Mapping
from itertools import pairwise
from typing import NamedTuple

MAX_SAMPLES = 240
INITIAL_INTERVAL_S = 1.5
RATE_WINDOW_S = 30.0  # Jobs and transfers end in bursts.


class Sample(NamedTuple):
    time: float
    totals: Counter[str]


class RateHistory:
    """Sums the increases of named counts. The sampling interval doubles whenever the history is full."""

    def __init__(self) -> None:
        self.samples: list[Sample] = []
        self._recent_samples: deque[Sample] = deque()
        self._interval_s = INITIAL_INTERVAL_S
        self._counts: Mapping[str, int] = {}
        self._totals: Counter[str] = Counter()

    def record_counts(self, time: float, counts: Mapping[str, int]) -> None:
        """A count adds nothing if it fell, as after a fence, or if it was absent from the previous call."""
        for name, count in counts.items():
            self._totals[name] += max(0, count - self._counts.get(name, count))
        self._counts = counts
        self._recent_samples.append(Sample(time, self._totals.copy()))
        while self._recent_samples[0].time < time - RATE_WINDOW_S:
            self._recent_samples.popleft()
        if not self.samples or time - self.samples[-1].time >= self._interval_s:
            self.samples.append(self._recent_samples[-1])
        if len(self.samples) > MAX_SAMPLES:
            del self.samples[1::2]
            self._interval_s *= 2

    def compute_recent_rate(self, name: str) -> float:
        """Return the rate over the last `RATE_WINDOW_S`."""
        window = self._recent_samples
        return _compute_rate(name, window[0], window[-1]) if len(window) > 1 else 0.0

    def compute_rates(self, name: str) -> list[float]:
        """Return the rate between each sample and the next."""
        return [_compute_rate(name, first, last) for first, last in pairwise(self.samples)]


def _compute_rate(name: str, first: Sample, last: Sample) -> float:
    return (last.totals[name] - first.totals[name]) / (last.time - first.time)
