"""Detects workers that only fail, so that one broken machine cannot use up the attempts of many jobs."""

from collections.abc import Collection
from dataclasses import dataclass

MIN_PROBE_DELAY_S = 0.1
MAX_PROBE_DELAY_S = 30.0


@dataclass(slots=True)
class _FailureStreak:
    has_new_failure: bool = False
    poll_count: int = 0
    probe_delay_s: float = 0.0
    next_probe_at: float = 0.0


class StageHealth:
    """A worker is *quarantined* for one stage once several of its polls followed failures and no success.

    It then gets no retries, and new jobs only one at a time, with exponential backoff, until one succeeds.
    If every worker fails, the cause is the pipeline or the data, and none is quarantined.
    """

    def __init__(self, max_attempts: int, usable_workers: Collection[str]) -> None:
        self._max_poll_count = 2 if max_attempts > 2 else 1  # Leaves the last attempt to another worker.
        self._usable_workers = usable_workers
        self._streaks: dict[str, _FailureStreak] = {}
        self._failing_workers: dict[str, None] = {}

    def is_quarantined(self, worker: str) -> bool:
        return worker in self.get_quarantined_workers()

    def is_probe_due(self, worker: str, now: float) -> bool:
        return now >= self._streaks[worker].next_probe_at

    def get_quarantined_workers(self) -> Collection[str]:
        return self._failing_workers if len(self._failing_workers) < len(self._usable_workers) else ()

    def record_failure(self, worker: str) -> None:
        if worker in self._usable_workers:
            self._streaks.setdefault(worker, _FailureStreak()).has_new_failure = True

    def record_poll(self, worker: str, now: float, *, has_success: bool) -> None:
        if (streak := self._streaks.get(worker)) is None:
            return
        if has_success or worker not in self._usable_workers:
            self.remove_worker(worker)
        elif streak.has_new_failure:
            streak.has_new_failure = False
            streak.poll_count += 1
            if streak.poll_count >= self._max_poll_count:
                self._failing_workers[worker] = None
                streak.probe_delay_s = min(
                    max(2 * streak.probe_delay_s, MIN_PROBE_DELAY_S), MAX_PROBE_DELAY_S
                )
                streak.next_probe_at = now + streak.probe_delay_s

    def remove_worker(self, worker: str) -> None:
        self._streaks.pop(worker, None)
        self._failing_workers.pop(worker, None)
