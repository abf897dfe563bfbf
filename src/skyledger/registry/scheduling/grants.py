"""Chooses the leases of one reply to one worker."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from pyroaring import BitMap

from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.resources import (
    NO_RESOURCES,
    Resources,
)
from skyledger.protocol.work import Lease
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.health import StageHealth
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable
from skyledger.registry.scheduling.losses import LossCounter
from skyledger.registry.scheduling.queue import RunQueue
from skyledger.registry.scheduling.sizing import WorkerBudget

MAX_LEASES_PER_REPLY = 256
MAX_PROBED_BLOCKS = 8


class _Jobs(NamedTuple):
    """Jobs that can share a lease."""

    block: int
    jobs: BitMap
    attempt: int = 1
    loss_count: int = 0
    resources: Resources = NO_RESOURCES

    def select_first(self, job_count: int) -> "_Jobs":
        return _Jobs(self.block, self.jobs[:job_count], self.attempt, self.loss_count, self.resources)


@dataclass(slots=True)
class GrantBuilder:
    campaign: SiteCampaign
    queue: RunQueue
    table: LeaseTable
    lease_ids: Iterator[int]
    health: Sequence[StageHealth]  # Of the image stage and the patch stage.
    losses: LossCounter
    worker: str
    resources: Resources  # Of the worker.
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
            block, health = straggler.block, self._get_health(straggler.block)
            if straggler.worker == self.worker and len(self.table.usable_workers) > 1:
                continue  # The machine may be what is slow.
            if health.is_quarantined(self.worker) and not health.is_probe_due(self.worker, self.now):
                continue
            if not self.resources.can_hold(straggler.resources):
                continue
            uncopied = self.table.find_uncopied_jobs(straggler)
            needed = self.campaign.select_needed_jobs(block, straggler.epoch, uncopied)
            attempt, jobs = self.campaign.select_next_attempt(block, needed)
            if jobs:
                if not (job_count := self.budget.size_lease(block, straggler.resources, len(jobs))):
                    break
                loss_count, _ = self.losses.select_most_lost_jobs(block, jobs)
                copy = _Jobs(
                    block, jobs, max(attempt, straggler.attempt + 1), loss_count, straggler.resources
                )
                self._add_lease(copy.select_first(job_count), straggler.generation + 1)
                if job_count < len(jobs):
                    break
            stragglers.remove(straggler)

    def add_queued_jobs(self) -> None:
        """A large job is not skipped in favour of the smaller ones that occupy its room.

        It is leased instead of them, and the worker starts it once they have finished.
        """
        min_rank = skipped_count = 0
        large_job: _Jobs | None = None
        while (
            len(self.leases) < MAX_LEASES_PER_REPLY
            and (block := self.queue.find_next_block(self._accepts_demand, min_rank)) is not None
        ):
            if self._get_health(block).is_quarantined(self.worker):
                min_rank, skipped_count = self.queue.ranks[block] + 1, skipped_count + 1
                if self._add_probe(block) or skipped_count == MAX_PROBED_BLOCKS:
                    return
                continue
            selected = self._select_jobs(block, self.queue.unleased[block])
            if not selected.jobs:  # The last attempt failed on a worker that had timed out.
                self.queue.refresh_block(block)
            elif job_count := self.budget.size_lease(block, selected.resources, len(selected.jobs)):
                if large_job and self.budget.fits_without_smaller_jobs(large_job.resources):
                    selected, large_job = large_job, None
                self._add_lease(selected.select_first(job_count))
            elif selected.resources == NO_RESOURCES:
                return  # No job is smaller.
            else:
                self._full_demands.add(selected.resources)
                large_job = large_job or selected.select_first(1)

    def _accepts_demand(self, demand: Resources) -> bool:
        return self.resources.can_hold(demand) and demand not in self._full_demands

    def _select_jobs(self, block: int, candidates: BitMap) -> _Jobs:
        """Return those of `candidates` to lease first. There may be none."""
        for demand, jobs in self.queue.demands.split_jobs(block, candidates):
            if self._accepts_demand(demand):
                attempt, jobs = self.campaign.select_next_attempt(block, jobs)
                loss_count, jobs = self.losses.select_most_lost_jobs(block, jobs)
                return _Jobs(block, jobs, attempt, loss_count, demand)
        return _Jobs(block, BitMap())

    def _add_probe(self, block: int) -> bool:
        """Lease one job that has never failed, if the worker's backoff has passed."""
        if not self._get_health(block).is_probe_due(self.worker, self.now):
            return False
        jobs, progress = self.queue.unleased[block], self.campaign.progress.get(block)
        probe = self._select_jobs(block, jobs - progress.find_failed_jobs() if progress else jobs)
        if not probe.jobs or self.budget.size_lease(block, probe.resources, 1) == 0:
            return False
        self._add_lease(probe.select_first(1))
        return True

    def _get_health(self, block: int) -> StageHealth:
        return self.health[self.campaign.graph.is_patch_block(block)]

    def _add_lease(self, selected: _Jobs, generation: int = 0, exclusion_reason: str | None = None) -> None:
        block, jobs, attempt, loss_count, resources = selected
        lease_id, epoch = next(self.lease_ids), self.campaign.ledger.records[block].epoch
        lease = ActiveLease(lease_id, self.worker, block, epoch, jobs, jobs, self.now, attempt)
        lease.is_exclusion, lease.resources = exclusion_reason is not None, resources
        if not lease.is_exclusion:
            self.budget.add_jobs(block, resources, len(jobs))
        lease.queue_s, lease.generation = self.budget.estimate_queue_time(resources), generation
        lease.is_patch = self.campaign.graph.is_patch_block(block)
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
                is_urgent=attempt > 1,
                exclusion_reason=exclusion_reason,
                loss_count=loss_count,
                resources=resources,
            )
        )
