"""How many jobs a worker should hold.

A worker holds enough to fill its slots for one *horizon*, and one horizon more, so that no slot waits
for a lease. That is thousands of 20 µs jobs per slot, or one three-hour job and nothing queued behind it.
"""

import math

from skyledger.registry.scheduling.durations import DurationModel
from skyledger.registry.scheduling.leases import WorkerState

HORIZON_S = 0.5
LONG_JOB_HORIZON_S = 2.0  # Also covers a failover. With shorter jobs, it would lengthen the tail.
MIN_HORIZON_S = 0.1
# A worker pays once per block for expanding it and reading its input manifests, so short blocks stay whole.
MAX_WHOLE_BLOCK_S = 2.0
# That cost is highest for a patch block, so while work is plentiful few workers share one.
MAX_PATCH_LEASE_S = 8.0
PATCH_LEASE_SHARE = 0.25  # Of the site's runnable time.


class WorkerBudget:
    """A worker's load, in slots that are busy for the next horizon."""

    def __init__(self, worker: WorkerState, durations: DurationModel, runnable_s: float) -> None:
        """`runnable_s` is how long the site's unleased jobs would fill all its slots."""
        self._slot_count = worker.slot_count
        self._durations = durations
        max_horizon_s = min(max((durations.image_seconds or 0.0) / 2, HORIZON_S), LONG_JOB_HORIZON_S)
        # Leases shrink as work runs out, so that all workers finish together.
        self._horizon_s = min(max(runnable_s / 2, MIN_HORIZON_S), max_horizon_s)
        self._whole_block_s = min(runnable_s, MAX_WHOLE_BLOCK_S)
        self._patch_lease_s = min(PATCH_LEASE_SHARE * runnable_s, MAX_PATCH_LEASE_S)
        self._load = 0.0
        for lease in worker.leases.values():
            self.add_jobs(lease.block, len(lease.unfinished))

    @property
    def queue_s(self) -> float:
        """An upper estimate of the time until the last job that it holds starts."""
        return self._load / self._slot_count * self._horizon_s

    def add_jobs(self, block: int, job_count: int) -> None:
        estimate = self._durations.estimate_duration(block)
        self._load += job_count * (min(1.0, estimate.mean_s / self._horizon_s) if estimate else 1.0)

    def size_lease(self, block: int, available_count: int) -> int:
        """Return how many of the block's `available_count` jobs to lease next; 0 if the worker is full."""
        estimate = self._durations.estimate_duration(block)
        if estimate is None:
            return min(available_count, max(0, math.ceil(self._slot_count - self._load)))
        jobs_per_slot = self._horizon_s / estimate.mean_s
        prefetch = self._slot_count * min(1.0, jobs_per_slot)
        free = self._slot_count + prefetch - self._load
        if free < prefetch / 4:
            return 0
        if jobs_per_slot <= 1:
            return min(available_count, int(free))
        if available_count * estimate.mean_s <= self._whole_block_s * self._slot_count:
            return available_count
        job_count = min(free, self._slot_count) * jobs_per_slot
        if self._durations.graph.is_patch_block(block):
            job_count = max(job_count, self._patch_lease_s / estimate.mean_s)
        return min(available_count, max(1, int(job_count)))
