"""The rate at which a site finishes jobs while it has more to start.

Job durations predict that rate only if the slots are the limit, and not the registry, the stores or a link.
"""

import math

from skyledger.protocol.work import DurationSample
from skyledger.registry.scheduling.durations import DurationModel

MIN_AVERAGING_S = 30.0
AVERAGING_JOB_COUNT = 10  # Jobs that start together end together, so an average must span many durations.
FULL_UTILIZATION = 0.8  # A smaller loss is within the error of the measurement, which omits running jobs.
MIN_SPEED_FACTOR = 0.01


class ThroughputMeter:
    """All totals decay exponentially with the measured time."""

    def __init__(self, durations: DurationModel) -> None:
        self.durations = durations
        self._measured_since: float | None = None  # None while the site is not backlogged.
        self._elapsed_s = self._slot_seconds = 0.0
        self._job_counts = dict.fromkeys(durations.graph.stage_blocks, 0.0)  # By stage.

    @property
    def jobs_per_s(self) -> float:
        return sum(self._job_counts.values()) / max(self._elapsed_s, 1.0)

    @property
    def speed_factor(self) -> float:
        """The measured rate as a share of the rate that the slots and the job durations predict."""
        if not self._slot_seconds:
            return 1.0
        busy_slot_seconds = self.durations.sum_seconds(self._job_counts)
        # The slots count as busy for the part of AVERAGING_JOB_COUNT durations that is not yet measured.
        weight = min(1.0, self._elapsed_s / self._compute_job_window())
        utilization = 1 - weight + weight * busy_slot_seconds / self._slot_seconds
        return min(max(utilization / FULL_UTILIZATION, MIN_SPEED_FACTOR), 1.0)

    def add_sample(self, sample: DurationSample) -> None:
        if self._measured_since is not None:
            self._job_counts[self.durations.graph.get_stage_name(sample.block)] += sample.job_count

    def advance_time(self, now: float, slot_count: int, *, is_backlogged: bool) -> None:
        if self._measured_since is not None:
            elapsed_s = now - self._measured_since
            decay = math.exp(-elapsed_s / max(MIN_AVERAGING_S, self._compute_job_window()))
            self._elapsed_s = (self._elapsed_s + elapsed_s) * decay
            self._slot_seconds = (self._slot_seconds + elapsed_s * slot_count) * decay
            self._job_counts = {stage: count * decay for stage, count in self._job_counts.items()}
        self._measured_since = now if is_backlogged and self._compute_job_window() else None

    def _compute_job_window(self) -> float:
        """Return 0 until a job has finished, so that the workers' start-up is not measured."""
        return AVERAGING_JOB_COUNT * max(map(self.durations.get_mean_seconds, self._job_counts))
