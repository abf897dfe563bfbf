"""Chooses the leases of one reply to one worker."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.resources import (
    NO_RESOURCES,
    Resources,
)
from skyledger.protocol.work import Lease
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.attribution import FailureAttributor
from skyledger.registry.scheduling.health import MachineHealth
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState
from skyledger.registry.scheduling.queue import RunQueue
from skyledger.registry.scheduling.sizing import WorkerBudget, is_occupied
from skyledger.registry.scheduling.stragglers import DurationEstimator
from skyledger.specs.stages import Dimension

MAX_LEASES_PER_REPLY = 256
MAX_SKIPPED_BLOCKS = 16


class _Jobs(NamedTuple):
    """Jobs that can share a lease."""

    block: int
    jobs: BitMap
    attempt: int = 1
    resources: Resources = NO_RESOURCES

    def select_first(self, job_count: int) -> "_Jobs":
        jobs = self.jobs.copy()  # A slice would visit each job, and lose the encoding as runs.
        if job_count < len(jobs):
            jobs.remove_range(jobs[job_count], jobs.max() + 1)
        return _Jobs(self.block, jobs, self.attempt, self.resources)


@dataclass(slots=True)
class GrantBuilder:
    campaign: SiteCampaign
    queue: RunQueue
    table: LeaseTable
    lease_ids: Iterator[int]
    attributor: FailureAttributor
    estimate_duration: DurationEstimator
    worker: WorkerState
    budget: WorkerBudget
    now: float
    leases: list[Lease] = field(default_factory=list)
    _full_demands: set[Resources] = field(default_factory=set)  # The worker has no room for more such jobs.

    def add_exclusions(self) -> None:
        """These need no slot, and do not wait for a running attempt, which may never end."""
        campaign, lease_count = self.campaign, len(self.leases)
        while (block := self.queue.pop_excludable_block()) is not None:
            epoch = campaign.ledger.records[block].epoch
            leased = self.table.find_leased_jobs(block, epoch, only_exclusions=True)
            for excluded, reason in self.queue.list_exclusions(block):
                if jobs := campaign.select_needed_jobs(block, epoch, excluded - leased):
                    leased |= jobs
                    self._add_lease(_Jobs(block, jobs), exclusion_reason=reason)
            if len(self.leases) > lease_count:
                return  # Each block costs an expansion, so other workers take the next ones.

    def add_copies(self, stragglers: list[ActiveLease]) -> None:
        """Remove from `stragglers` those that get a copy or no longer need one."""
        for straggler in stragglers[:MAX_LEASES_PER_REPLY]:
            block, demand = straggler.block, straggler.resources
            if straggler.worker == self.worker.name and len(self.table.usable_workers) > 1:
                continue  # The machine may be what is slow.
            uncopied = self.table.find_uncopied_jobs(straggler)
            needed = self.campaign.select_needed_jobs(block, straggler.epoch, uncopied)
            attempt, jobs = self.campaign.select_next_attempt(block, needed)
            if jobs:
                if (
                    not self._accepts_demand(demand)
                    or self._select_suitable_jobs(block, jobs, demand) != jobs
                ):
                    continue
                if not (job_count := self.budget.size_lease(block, demand, len(jobs))):
                    break
                copy = _Jobs(block, jobs, max(attempt, straggler.attempt + 1), demand)
                self._add_lease(copy.select_first(job_count), straggler.generation + 1)
                if job_count < len(jobs):
                    break
            stragglers.remove(straggler)

    def add_confirmations(self, stage: str) -> None:
        for block, jobs, demand in self.attributor.iterate_confirmations(self.worker, stage, self.now):
            if self._can_take_job(block, demand):
                attempt, jobs = self.campaign.progress[block].select_next_attempt(jobs)
                jobs = jobs[: self.budget.size_lease(block, demand, len(jobs))]
                self.attributor.record_confirmation(self._add_lease(_Jobs(block, jobs, attempt, demand)))

    def add_probe(self, stage: str, *, is_idle: bool) -> None:
        """Probe the machine if it is suspect, or if no queued job can attribute its failures."""
        health = self.attributor.machines.get_health(self.worker.machine, stage)
        if health.is_suspect and (health.should_try_new_job or not self.attributor.probes.has_probe(stage)):
            self._add_new_job_as_probe(stage, health)
        if health.is_suspect or (health.needs_success and (is_idle or self._find_next_block(stage) is None)):
            self._add_done_job_as_probe(stage, health)

    def add_queued_jobs(self) -> None:
        """A large job is not skipped in favour of the smaller ones that occupy its room.

        It is leased instead of them, and the worker starts it once they have finished.
        """
        min_rank = skipped_count = 0
        large_job: _Jobs | None = None
        reader_quota = self._compute_reader_quota()
        while (
            len(self.leases) < MAX_LEASES_PER_REPLY
            and (block := self.queue.find_next_block(self._accepts_demand, min_rank)) is not None
        ):
            selected = self._select_jobs(block, unleased := self.queue.unleased[block])
            if not selected.jobs:
                if self.campaign.select_runnable_jobs(block, unleased) != unleased:
                    self.queue.refresh_block(block)  # A last attempt failed on a worker that had timed out.
                elif (skipped_count := skipped_count + 1) < MAX_SKIPPED_BLOCKS:
                    min_rank = self.queue.ranks[block] + 1
                else:
                    return
            elif job_count := self.budget.size_lease(block, selected.resources, len(selected.jobs)):
                if large_job and self.budget.fits_without_smaller_jobs(large_job.resources):
                    selected, large_job = large_job, None
                lease = self._add_lease(selected.select_first(job_count))
                if self.campaign.graph.get_dimension(lease.block) is not Dimension.DETECTOR:
                    reader_quota -= len(lease.jobs)
                    if reader_quota <= 0:
                        return
                elif not large_job and is_occupied(
                    self.worker, self.budget.durations, self.queue.max_job_bytes, self.budget.max_horizon_s
                ):
                    return  # Selecting jobs only to find no room for them is a fifth of a poll's cost.
            elif selected.resources == NO_RESOURCES:
                return  # No job is smaller.
            else:
                self._full_demands.add(selected.resources)
                large_job = large_job or selected.select_first(1)

    def _compute_reader_quota(self) -> float:
        """Return how many jobs with many inputs end a reply: a large worker's share, if slots are idle."""
        table, job_count = self.table, sum(self.queue.job_counts.values())
        if not self.worker.is_large or job_count >= table.idle_slot_count:
            return math.inf
        return job_count * self.worker.slot_count / table.slot_count

    def _accepts_demand(self, demand: Resources) -> bool:
        has_time = self.now + demand.time_limit_s <= self.worker.deadline
        return has_time and self.worker.resources.can_hold(demand) and demand not in self._full_demands

    def _has_time(self, block: int, demand: Resources) -> bool:
        """Return whether a job of `block` should start before the worker's time limit.

        The estimate may exceed every limit, so the site's longest-lived workers try while they are young.
        """
        if (remaining_s := self.worker.deadline - self.now) == math.inf:
            return True
        estimate, limit_s = self.estimate_duration(block), self.worker.resources.time_limit_s
        if estimate is None or estimate.p90_s <= remaining_s:
            return True
        longer_demand = replace(demand, time_limit_s=max(math.ceil(estimate.p90_s), limit_s + 1))
        return remaining_s >= limit_s / 2 and not self.table.count_concurrent_jobs(longer_demand)

    def _select_suitable_jobs(self, block: int, jobs: BitMap, demand: Resources) -> BitMap:
        # A straggler's demand may precede the site's first worker with `stages`.
        is_allowed = self.worker.resources.can_hold(Resources(stages=(self.campaign.get_stage_name(block),)))
        if not (is_allowed and self._has_time(block, demand)):
            return BitMap()
        return self.attributor.select_preferred_jobs(self.worker.machine, block, jobs, demand, self.now)

    def _select_jobs(self, block: int, candidates: BitMap) -> _Jobs:
        """Return those of `candidates` to lease first. There may be none."""
        for demand, jobs in self.queue.demands.split_jobs(block, candidates):
            if self._accepts_demand(demand) and (jobs := self._select_suitable_jobs(block, jobs, demand)):
                attempt, jobs = self.campaign.select_next_attempt(block, jobs)
                return _Jobs(block, self.attributor.split_returned_jobs(block, jobs), attempt, demand)
        return _Jobs(block, BitMap())

    def _find_next_block(self, stage: str) -> int | None:
        """Return the first queued block, if it belongs to `stage`."""
        block = self.queue.find_next_block(self._accepts_demand)
        return block if block is not None and self.campaign.get_stage_name(block) == stage else None

    def _add_new_job_as_probe(self, stage: str, health: MachineHealth) -> None:
        """An avoided machine must be able to recover even if no done job can run again."""
        machines, machine = self.attributor.machines, self.worker.machine
        if not health.can_probe(self.now, is_new_job=True) or (block := self._find_next_block(stage)) is None:
            return
        jobs, progress = self.queue.unleased[block], self.campaign.progress.get(block)
        groups = self.queue.demands.split_jobs(
            block, jobs - progress.find_failed_jobs() if progress else jobs
        )
        for demand, new_jobs in groups[-1:]:
            if machines.is_avoided(machine, stage, demand) and self._can_take_job(block, demand):
                health.probe_lease_id = self._add_lease(_Jobs(block, new_jobs[:1], resources=demand)).lease_id

    def _can_take_job(self, block: int, demand: Resources) -> bool:
        return (
            self._accepts_demand(demand)
            and self._has_time(block, demand)
            and self.queue.can_start(block)
            and self.budget.size_lease(block, demand, 1) > 0
        )

    def _add_done_job_as_probe(self, stage: str, health: MachineHealth) -> None:
        if health.can_probe(self.now) and (probe := self.attributor.probes.select_probe(stage)):
            block, job = probe
            ((demand, _),) = self.queue.demands.split_jobs(block, job)
            if self._can_take_job(block, demand):
                # The job may have succeeded only at its last attempt.
                jobs = _Jobs(block, job, self.campaign.policy.max_attempts, resources=demand)
                health.probe_lease_id = self._add_lease(jobs, is_probe=True).lease_id

    def _add_lease(
        self,
        selected: _Jobs,
        generation: int = 0,
        exclusion_reason: str | None = None,
        is_probe: bool = False,
    ) -> ActiveLease:
        block, jobs, attempt, resources = selected
        lease_id, epoch = next(self.lease_ids), self.campaign.ledger.records[block].epoch
        lease = ActiveLease(lease_id, self.worker.name, block, epoch, jobs, jobs, self.now, attempt)
        lease.is_exclusion, lease.resources = exclusion_reason is not None, resources
        if not lease.is_exclusion:
            self.budget.add_jobs(block, resources, len(jobs))
        lease.queue_s, lease.generation = self.budget.estimate_queue_time(resources), generation
        lease.stage_name, lease.is_probe = self.campaign.get_stage_name(block), is_probe
        self.table.add_lease(lease)
        self.queue.remove_jobs(block, jobs)
        self.leases.append(
            Lease(
                lease_id=lease_id,
                block=block,
                epoch=epoch,
                jobs=serialize_jobs(jobs),
                attempt=attempt,
                inputs=self.campaign.get_inputs(block) or [],
                is_urgent=attempt > 1 or is_probe,
                exclusion_reason=exclusion_reason,
                resources=resources,
                is_probe=is_probe,
                is_policy_exclusion=lease.is_exclusion
                and bool(self.campaign.remove_excluded_jobs(block, jobs)),
            )
        )
        return lease
