"""The leases that a worker holds, and what it tells the leader about them."""

import asyncio
import enum
import math
from array import array
from collections import Counter
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from skyledger.plan.arrays import IntArray
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.work import (
    DurationSample,
    HeldLease,
    Lease,
)
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Stage

# Durations within 19% of each other share a sample, which is enough for the leader's percentiles.
_BUCKETS_PER_OCTAVE = 4
_START_RESOLUTION_S = 0.25  # A job that starts promptly does not cause a revision of the poll.


class _JobState(enum.IntEnum):
    UNFINISHED = 0
    UNREPORTED = 1
    RELEASED = 2


def encode_jobs(jobs: IntArray) -> bytes:
    return serialize_jobs(BitMap(array("I", jobs.astype(np.uint32).tobytes())))


class LeaseState:
    """Inside a worker, a job is identified by its lease and its index in `jobs`."""

    def __init__(self, grant: Lease, stage: Stage, pipeline: PipelineSpec, now: float) -> None:
        self.grant = grant
        self.stage = stage
        self.pipeline = pipeline  # The only version that may run the lease's jobs.
        self.stage_spec = pipeline.stages[stage.name]
        self.received_at = now
        self.inputs_digest = hash_manifests(grant.inputs)
        self.jobs = np.array(BitMap.deserialize(grant.jobs).to_array(), np.int64)
        self.job_states = np.zeros(len(self.jobs), np.int8)
        self.start_times = np.full(len(self.jobs), math.inf)  # Infinite unless a call has taken the job.
        self.last_started_at = now
        self.slot_count = 0  # The number of slots that the lease's calls occupy.
        self.unfinished_count = len(self.jobs)
        self.unreported_count = 0
        self.is_cancelled = False
        self.repeated_indexes: set[int] = set()  # Jobs that ran again here after a discarded attempt.
        self.ready_count = 0  # The jobs from this index on wait for their inputs.
        # The indexes of each running generator, which can still read the inputs of the jobs that it yielded.
        self.open_batches: dict[object, IntArray] = {}
        self.has_changed = asyncio.Event()
        # Columns parallel to `jobs`, set when the lease is prepared. They outlive its inputs.
        self.provenance: dict[str, NDArray[Any]] = {}
        self.detector_labels: dict[int, int | str] = {}  # By the `detector` of `provenance`.

    def take_waiting_jobs(self, stop: int) -> IntArray:
        """Return the indexes below `stop` that were waiting for their inputs."""
        start, self.ready_count = self.ready_count, max(self.ready_count, stop)
        return np.arange(start, stop)

    def list_active_jobs(self) -> IntArray:
        """Return the indexes of the ready jobs whose inputs may still be read."""
        is_active = self.job_states[: self.ready_count] == _JobState.UNFINISHED.value
        for indexes in self.open_batches.values():
            is_active[indexes] = True
        return np.flatnonzero(is_active)

    def describe_jobs(self, now: float, *, with_unreported: bool, is_worker_full: bool) -> HeldLease:
        grant, is_unfinished = self.grant, self.job_states == _JobState.UNFINISHED.value
        unfinished, start_times = self.jobs[is_unfinished], self.start_times[is_unfinished]
        is_started = start_times < math.inf
        started_count = np.count_nonzero(is_started)
        has_unstarted_jobs = started_count < len(unfinished)
        last_started_at = self.last_started_at  # If jobs wait for inputs, this is their latest progress.
        if started_count and (is_worker_full or not has_unstarted_jobs):
            last_started_at = float(start_times[is_started].max())
        return HeldLease(
            grant.lease_id,
            grant.block,
            grant.epoch,
            encode_jobs(unfinished),
            encode_jobs(self.jobs[(self.job_states == _JobState.UNREPORTED.value) & with_unreported]),
            age_s=now - self.received_at,
            resources=grant.resources,
            queued_jobs=encode_jobs(unfinished[~is_started])
            if is_worker_full and has_unstarted_jobs
            else None,
            last_start_s=(last_started_at - self.received_at) // _START_RESOLUTION_S * _START_RESOLUTION_S,
            jobs_per_slot=max(1.0, int(started_count) / max(1, self.slot_count)),
        )


class LeaseTable:
    """Keeps each lease until all its jobs are reported or cancelled."""

    def __init__(self) -> None:
        self.leases: dict[int, LeaseState] = {}
        self._unfinished_counts: Counter[int] = Counter()

    def has_unfinished_jobs(self, block: int) -> bool:
        return block in self._unfinished_counts

    def describe_leases(
        self, now: float, *, with_unreported: bool, is_worker_full: bool
    ) -> tuple[HeldLease, ...]:
        """Unless `with_unreported`, the leader leases the finished jobs again. The first report wins (R3)."""
        return tuple(
            lease.describe_jobs(now, with_unreported=with_unreported, is_worker_full=is_worker_full)
            for lease in self.leases.values()
            if with_unreported or lease.unfinished_count
        )

    def add_lease(self, grant: Lease, stage: Stage, pipeline: PipelineSpec, now: float) -> LeaseState:
        lease = self.leases[grant.lease_id] = LeaseState(grant, stage, pipeline, now)
        self._unfinished_counts[grant.block] += lease.unfinished_count
        return lease

    def finish_jobs(self, lease: LeaseState, indexes: IntArray) -> None:
        lease.job_states[indexes] = _JobState.UNREPORTED.value
        lease.unreported_count += len(indexes)
        self._subtract_unfinished(lease, len(indexes))

    def release_jobs(self, lease: LeaseState, indexes: IntArray) -> None:
        """Stop listing finished jobs, because their report was answered or their epoch is revoked."""
        lease.job_states[indexes] = _JobState.RELEASED.value
        lease.unreported_count -= len(indexes)
        self._remove_if_empty(lease)

    def return_jobs(self, lease: LeaseState, indexes: IntArray) -> None:
        """Stop listing unfinished jobs, so that the leader leases them again."""
        lease.job_states[indexes] = _JobState.RELEASED.value
        self._subtract_unfinished(lease, len(indexes))
        self._remove_if_empty(lease)

    def cancel_lease(self, lease: LeaseState) -> None:
        """Give up the unfinished jobs. The finished ones stay listed until they are released."""
        lease.is_cancelled = True
        lease.job_states[lease.job_states == _JobState.UNFINISHED.value] = _JobState.RELEASED.value
        self._subtract_unfinished(lease, lease.unfinished_count)
        self._remove_if_empty(lease)

    def _subtract_unfinished(self, lease: LeaseState, job_count: int) -> None:
        lease.unfinished_count -= job_count
        self._unfinished_counts[lease.grant.block] -= job_count
        if not self._unfinished_counts[lease.grant.block]:
            del self._unfinished_counts[lease.grant.block]

    def _remove_if_empty(self, lease: LeaseState) -> None:
        if not lease.unfinished_count and not lease.unreported_count:
            del self.leases[lease.grant.lease_id]


class DurationHistogram:
    """Job durations since the last poll, by block and logarithmic bucket."""

    def __init__(self) -> None:
        self._totals: dict[tuple[int, int], tuple[float, int, int]] = {}

    def add_jobs(self, grant: Lease, job_seconds: float, job_count: int) -> None:
        key = (grant.block, round(_BUCKETS_PER_OCTAVE * math.log2(job_seconds)))
        total_seconds, total_count, lease_id = self._totals.get(key, (0.0, 0, 0))
        self._totals[key] = (
            total_seconds + job_seconds * job_count,
            total_count + job_count,
            max(lease_id, grant.lease_id),
        )

    def take_samples(self) -> list[DurationSample]:
        totals, self._totals = self._totals, {}
        return [
            DurationSample(block, total_seconds / job_count, job_count, lease_id)
            for (block, _), (total_seconds, job_count, lease_id) in totals.items()
        ]
