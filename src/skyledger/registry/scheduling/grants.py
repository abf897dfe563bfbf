"""Chooses the leases of one reply to one worker."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.work import Lease
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.health import StageHealth
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable
from skyledger.registry.scheduling.losses import LossCounter
from skyledger.registry.scheduling.queue import RunQueue
from skyledger.registry.scheduling.sizing import WorkerBudget

MAX_LEASES_PER_REPLY = 256
MAX_PROBED_BLOCKS = 8


@dataclass(slots=True)
class GrantBuilder:
    campaign: SiteCampaign
    queue: RunQueue
    table: LeaseTable
    lease_ids: Iterator[int]
    health: Sequence[StageHealth]  # Of the image stage and the patch stage.
    losses: LossCounter
    worker: str
    budget: WorkerBudget
    now: float
    leases: list[Lease] = field(default_factory=list)

    def add_exclusions(self) -> None:
        """These need no slot, and do not wait for a running attempt, which may never end."""
        campaign, lease_count = self.campaign, len(self.leases)
        while (block := self.queue.pop_excludable_block()) is not None:
            epoch = campaign.ledger.records[block].epoch
            leased = self.table.find_leased_jobs(block, epoch, only_exclusions=True)
            for excluded, reason in campaign.ledger.exclusions[block]:
                if jobs := campaign.select_needed_jobs(block, epoch, excluded - leased):
                    leased |= jobs
                    self._add_lease(block, jobs, attempt=1, loss_count=0, exclusion_reason=reason)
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
            uncopied = self.table.find_uncopied_jobs(straggler)
            needed = self.campaign.select_needed_jobs(block, straggler.epoch, uncopied)
            attempt, jobs = self.campaign.select_next_attempt(block, needed)
            if jobs:
                if self.budget.size_lease(block, len(jobs)) == 0:
                    break
                loss_count, _ = self.losses.select_most_lost_jobs(block, jobs)
                attempt = max(attempt, straggler.attempt + 1)
                self._add_lease(block, jobs, attempt, loss_count, straggler.generation + 1)
            stragglers.remove(straggler)

    def add_queued_jobs(self) -> None:
        min_rank = skipped_count = 0
        while (
            len(self.leases) < MAX_LEASES_PER_REPLY
            and (block := self.queue.find_next_block(min_rank)) is not None
        ):
            if self._get_health(block).is_quarantined(self.worker):
                min_rank, skipped_count = self.queue.ranks[block] + 1, skipped_count + 1
                if self._add_probe(block) or skipped_count == MAX_PROBED_BLOCKS:
                    return
                continue
            attempt, jobs = self.campaign.select_next_attempt(block, self.queue.unleased[block])
            loss_count, jobs = self.losses.select_most_lost_jobs(block, jobs)
            if not jobs:  # The last attempt failed on a worker that had timed out.
                self.queue.refresh_block(block)
            elif job_count := self.budget.size_lease(block, len(jobs)):
                self._add_lease(block, jobs[:job_count], attempt, loss_count)
            else:
                return

    def _add_probe(self, block: int) -> bool:
        """Lease one job that has never failed, if the worker's backoff has passed."""
        if not self._get_health(block).is_probe_due(self.worker, self.now):
            return False
        jobs, progress = self.queue.unleased[block], self.campaign.progress.get(block)
        jobs = jobs - progress.find_failed_jobs() if progress else jobs
        if not jobs or self.budget.size_lease(block, 1) == 0:
            return False
        loss_count, jobs = self.losses.select_most_lost_jobs(block, jobs[:1])
        self._add_lease(block, jobs, 1, loss_count)
        return True

    def _get_health(self, block: int) -> StageHealth:
        return self.health[self.campaign.graph.is_patch_block(block)]

    def _add_lease(
        self,
        block: int,
        jobs: BitMap,
        attempt: int,
        loss_count: int,
        generation: int = 0,
        exclusion_reason: str | None = None,
    ) -> None:
        lease_id, epoch = next(self.lease_ids), self.campaign.ledger.records[block].epoch
        lease = ActiveLease(lease_id, self.worker, block, epoch, jobs, jobs, self.now, attempt)
        lease.is_exclusion = exclusion_reason is not None
        if not lease.is_exclusion:
            self.budget.add_jobs(block, len(jobs))
        lease.queue_s, lease.generation = self.budget.queue_s, generation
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
            )
        )
