"""How often a site's workers report their progress, and how far ahead they therefore hold jobs.

A worker with short jobs has news ten times a second. Near the end of the runnable jobs, that lets all workers
finish together. Before it, the polls of a large site would take most of its leader's thread.
"""

from typing import NamedTuple

HORIZON_S = 0.5
SHORT_JOB_S = 0.1  # A worker with shorter jobs polls at this interval, unless its leader adds a delay.
MAX_UNDELAYED_WORKERS = 16
POLL_DELAY_PER_WORKER_S = 0.012  # For each further one.
MAX_POLL_DELAY_S = 0.6
MAX_RUNNABLE_SHARE = 0.1  # The poll interval, as a fraction of the site's runnable time.
COMMITS_PER_POLL_DELAY = 10
SCAN_TO_POLL_DELAY_RATIO = 1.5


class Pace(NamedTuple):
    poll_delay_s: float = 0.0  # See `PollReply`.

    @property
    def horizon_s(self) -> float:
        """A worker is refilled below 1.75 horizons, so a delayed poll leaves it more jobs, not fewer."""
        return HORIZON_S + self.poll_delay_s

    @property
    def commit_interval_s(self) -> float:
        """Reports, seals and receipts wait for a multiple of this time, unless it is 0."""
        return self.poll_delay_s / COMMITS_PER_POLL_DELAY

    @property
    def scan_delay_s(self) -> float:
        """Added to the interval of the scans of all sites' unaccepted blocks."""
        return SCAN_TO_POLL_DELAY_RATIO * self.poll_delay_s


def choose_pace(worker_count: int, runnable_s: float, mean_job_s: float) -> Pace:
    """`runnable_s` is how long the unleased jobs would fill all slots, and `mean_job_s` is their mean."""
    if mean_job_s > SHORT_JOB_S:  # Each poll then frees a slot.
        return Pace()
    fleet_delay_s = POLL_DELAY_PER_WORKER_S * (worker_count - MAX_UNDELAYED_WORKERS)
    return Pace(max(0.0, min(fleet_delay_s, MAX_RUNNABLE_SHARE * runnable_s - SHORT_JOB_S, MAX_POLL_DELAY_S)))
