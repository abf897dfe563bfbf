"""How many jobs a worker should hold.

A worker holds enough to fill its slots for one *horizon*, and one horizon more, so that no slot waits
for a lease. That is thousands of 20 µs jobs per slot, or one three-hour job and nothing queued behind it.
Patch jobs with large inputs are also sized in bytes, and leased ahead as runs of neighbours.
"""

import math
from collections.abc import Callable

from skyledger.protocol.resources import (
    Resources,
    WorkerCapacity,
)
from skyledger.registry.scheduling.durations import DurationModel
from skyledger.registry.scheduling.leases import WorkerState
from skyledger.registry.scheduling.stragglers import compute_lateness

MIN_HORIZON_S = 0.1
# A worker pays once per block for expanding it and reading its input manifests, so short blocks stay whole.
MAX_WHOLE_BLOCK_S = 2.0
# The cost per block is highest for a patch block, so while work is plentiful few workers share one.
MAX_PATCH_LEASE_S = 8.0
PATCH_LEASE_SHARE = 0.25  # A fraction of the site's runnable time.
# A job's size is its share of its block's inputs, which a run of neighbours has to fetch for each job.
MIN_LARGE_JOB_BYTES = 4 << 20
SLOT_BYTES_PER_S = 50e6  # A shorter job counts as this slow, which bounds the bytes of a lease.
MAX_RUN_JOBS = 64  # 8 x 8 patches fetch an image under twice, where single patches fetch it ten times.
MAX_RUN_S = 600.0  # Unless the run is one job for each slot.
MAX_PREFETCH_INTERVAL_S = 10.0


def is_occupied(
    worker: WorkerState, durations: DurationModel, max_job_bytes: float, max_horizon_s: float
) -> bool:
    """Return whether every slot is busy, and slots become free too rarely for a lease ahead to matter.

    This spares most polls and reviews of a large fleet a `WorkerBudget`.
    """
    if worker.unfinished_count < worker.allowed_slot_count:
        return False
    interval_s = MAX_PREFETCH_INTERVAL_S if max_job_bytes >= MIN_LARGE_JOB_BYTES else max_horizon_s
    min_duration_s = interval_s * worker.allowed_slot_count
    estimates = (durations.estimate_duration(lease.block) for lease in worker.leases.values())
    return all(estimate and estimate.mean_s > min_duration_s for estimate in estimates)


class WorkerBudget:
    """A worker's load, in jobs that run for the next horizon.

    A job with `cores` or `memory_gb` sees only as many slots as the worker can fill with such jobs.
    """

    def __init__(
        self,
        worker: WorkerState,
        durations: DurationModel,
        estimate_job_bytes: Callable[[int], float],
        runnable_s: float,
        max_horizon_s: float,
        now: float,
    ) -> None:
        """`runnable_s` is how long the site's unleased jobs would fill all its slots."""
        self._worker = worker
        self._estimate_job_bytes = estimate_job_bytes
        self._max_queue_s = PATCH_LEASE_SHARE * runnable_s
        self._run_job_s = 0.0
        self._total = self._create_capacity()
        self._free = self._create_capacity()
        self.durations = durations
        self.max_horizon_s = max_horizon_s
        # Leases shrink as work runs out, so that all workers finish together.
        self._horizon_s = min(max(runnable_s / 2, MIN_HORIZON_S), max_horizon_s)
        self._whole_block_s = min(runnable_s, MAX_WHOLE_BLOCK_S)
        self._patch_lease_s = min(PATCH_LEASE_SHARE * runnable_s, MAX_PATCH_LEASE_S)
        self._loads: dict[Resources, float] = {}
        self._late_slot_count = 0.0  # The estimate does not say when these become free.
        for lease in worker.leases.values():
            job_count = len(lease.unfinished)
            if compute_lateness(lease, durations.estimate_duration(lease.block), now) > 1:
                self._late_slot_count += lease.slot_count
                self._add_load(lease.resources, lease.slot_count)
                job_count -= len(lease.running)
            self.add_jobs(lease.block, lease.resources, job_count)

    def estimate_queue_time(self, job: Resources) -> float:
        """Return an upper estimate of the seconds until the last such job that the worker holds starts."""
        load_share = 1 - self._free.count_fitting_jobs(job) / self._total.count_fitting_jobs(job)
        return load_share * max(self._horizon_s, self._run_job_s)

    def add_jobs(self, block: int, job: Resources, job_count: int) -> None:
        mean_s = self._estimate_job_seconds(block)
        self._add_load(job, job_count * (min(1.0, mean_s / self._horizon_s) if mean_s else 1.0))
        self._run_job_s = max(self._run_job_s, self._estimate_run_job_seconds(block))

    def fits_without_smaller_jobs(self, job: Resources) -> bool:
        capacity, count_jobs = self._create_capacity(), self._total.count_fitting_jobs
        for other, load in self._loads.items():
            if count_jobs(other) <= count_jobs(job):
                capacity.add_jobs(other, load)
        return capacity.count_fitting_jobs(job) >= 1

    def size_lease(self, block: int, job: Resources, available_count: int) -> int:
        """Return how many of the block's `available_count` jobs to lease next; 0 if the worker is full."""
        if (max_count := self._total.count_fitting_jobs(job)) < 1:  # One job exceeds the `slot_quota`.
            return 0 if self._worker.unfinished_count else min(1, available_count)
        slot_count, load = int(max_count), max_count - self._free.count_fitting_jobs(job)
        job_count = self._size_by_horizon(block, slot_count, load, available_count)
        # The next run is leased while all slots are still busy, so that its inputs can be prefetched.
        if 0 < (mean_s := self._estimate_run_job_seconds(block)) <= self._max_queue_s and load <= slot_count:
            round_count = max(1, int(min(self._max_queue_s, MAX_RUN_S) / mean_s))
            return max(job_count, min(available_count, slot_count * round_count, MAX_RUN_JOBS))
        return job_count

    def _size_by_horizon(self, block: int, slot_count: int, load: float, available_count: int) -> int:
        if (mean_s := self._estimate_job_seconds(block)) is None:
            return min(available_count, max(0, math.ceil(slot_count - load)))
        jobs_per_slot = self._horizon_s / mean_s
        prefetch = max(0.0, slot_count - self._late_slot_count) * min(1.0, jobs_per_slot)
        free = slot_count + prefetch - load
        if free <= prefetch / 4:
            return 0
        if jobs_per_slot <= 1:
            return min(available_count, int(free))
        if available_count * mean_s <= self._whole_block_s * slot_count:
            return available_count
        job_count = min(free, slot_count) * jobs_per_slot
        if self.durations.graph.inputs[block]:
            job_count = max(job_count, self._patch_lease_s / mean_s)
        return min(available_count, max(1, int(job_count)))

    def _estimate_job_seconds(self, block: int) -> float | None:
        estimate = self.durations.estimate_duration(block)
        return max(estimate.mean_s, self._estimate_job_bytes(block) / SLOT_BYTES_PER_S) if estimate else None

    def _estimate_run_job_seconds(self, block: int) -> float:
        """Return 0 unless the block is leased in runs. Until its stage is timed, assume a source's time."""
        if self._estimate_job_bytes(block) < MIN_LARGE_JOB_BYTES:
            return 0.0
        sources = self.durations.graph.get_stage(block).sources
        return self._estimate_job_seconds(block) or max(map(self.durations.get_mean_seconds, sources))

    def _add_load(self, job: Resources, load: float) -> None:
        self._loads[job] = self._loads.get(job, 0.0) + load
        self._free.add_jobs(job, load)

    def _create_capacity(self) -> WorkerCapacity:
        return WorkerCapacity(self._worker.slot_count, self._worker.resources, self._worker.slot_quota)
