"""Turns workers' polls into leases, for one campaign and one leader's term."""

from collections.abc import Iterator, Sequence

from pyroaring import BitMap

from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.work import Completion, HeldLease, Lease
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockSealed, Donation, Entry
from skyledger.registry.scheduling.durations import DurationModel
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState
from skyledger.registry.scheduling.queue import RunQueue
from skyledger.registry.scheduling.sizing import MAX_WHOLE_BLOCK_S, WorkerBudget
from skyledger.registry.scheduling.stragglers import find_stragglers

MAX_LEASES_PER_REPLY = 256


class Scheduler:
    def __init__(
        self, campaign: SiteCampaign, leases: LeaseTable, lease_ids: Iterator[int], suspect_blocks: set[int]
    ) -> None:
        self.campaign = campaign
        self.queue = RunQueue(campaign, leases, suspect_blocks)
        self.durations = DurationModel(campaign.graph)
        self._leases = leases
        self._lease_ids = lease_ids
        self._stragglers: list[ActiveLease] = []
        self._ownership_sequence = campaign.ledger.ownership_sequence

    def observe_entry(self, entry: Entry) -> None:
        """Follow an entry that the state machine has just applied."""
        match entry:
            case Completion() if entry.campaign == self.campaign.name and entry.block in self.queue.unleased:
                if progress := self.campaign.progress.get(entry.block):
                    self.queue.remove_jobs(entry.block, progress.done)
            case BlockSealed(seal) | Receipt(seal) if seal.manifest.campaign == self.campaign.name:
                self._refresh_readers(seal.manifest.block)
            case Donation():
                self.queue.rebuild()
            case LedgerDelta() if self._ownership_sequence != self.campaign.ledger.ownership_sequence:
                self._ownership_sequence = self.campaign.ledger.ownership_sequence
                self.queue.rebuild()
            case LedgerDelta():
                for record in self.campaign.ledger.list_changed_records(entry.base_sequence):
                    self._refresh_readers(record.block)

    def update_leases(self, worker: WorkerState, held_leases: Sequence[HeldLease], now: float) -> None:
        """Make the table agree with what `worker` says it holds, and requeue the jobs that it gave up."""
        previous = [(lease, lease.jobs) for lease in worker.leases.values()]
        for held in held_leases:
            unfinished = BitMap.deserialize(held.unfinished_jobs)
            jobs = unfinished | BitMap.deserialize(held.unreported_jobs)
            if lease := worker.leases.get(held.lease_id):
                lease.jobs, lease.unfinished = jobs, unfinished
            else:  # Granted by an earlier leader, or before the worker timed out.
                lease = ActiveLease(
                    held.lease_id, worker.name, held.block, held.epoch, jobs, unfinished, now - held.age_s
                )
                lease.queue_s = MAX_WHOLE_BLOCK_S
                self._add_lease(lease)
        held_ids = {held.lease_id for held in held_leases}
        for lease, jobs in previous:
            if lease.lease_id in held_ids:
                jobs = jobs - lease.jobs
            else:
                self._leases.remove_lease(lease)
            if self._select_needed_jobs(lease, jobs):
                self.queue.refresh_block(lease.block)

    def cancel_leases(self, worker: WorkerState) -> list[int]:
        """Return the worker's leases whose unfinished jobs are all revoked or done elsewhere."""
        for lease in worker.leases.values():
            lease.is_cancelled = bool(lease.unfinished) and not self._select_needed_jobs(
                lease, lease.unfinished
            )
        return [lease.lease_id for lease in worker.leases.values() if lease.is_cancelled]

    def detect_stragglers(self) -> bool:
        """Choose the leases to copy at the next polls. Return whether there are any."""
        self._stragglers = find_stragglers(self._leases, self.durations, is_busy=self.queue.has_jobs)
        self._stragglers.sort(key=lambda lease: self.queue.ranks.get(lease.block, 0))
        return bool(self._stragglers)

    def grant_leases(self, worker: WorkerState, now: float) -> list[Lease]:
        if worker.slot_count == 0 or not (self._stragglers or self.queue.has_jobs):
            return []
        budget = WorkerBudget(worker, self.durations, self._estimate_runnable_seconds())
        granted = self._grant_copies(worker, budget, now)
        while len(granted) < MAX_LEASES_PER_REPLY and (block := self.queue.find_next_block()) is not None:
            attempt, jobs = self._select_next_attempt(block, self.queue.unleased[block])
            if not jobs:  # The last attempt failed on a worker that had timed out.
                self.queue.refresh_block(block)
                continue
            if (job_count := budget.size_lease(block, len(jobs))) == 0:
                break
            granted.append(self._create_lease(worker, budget, block, jobs[:job_count], attempt, 0, now))
        return granted

    def _grant_copies(self, worker: WorkerState, budget: WorkerBudget, now: float) -> list[Lease]:
        granted: list[Lease] = []
        for straggler in self._stragglers[:MAX_LEASES_PER_REPLY]:
            if straggler.worker == worker.name and len(self._leases.workers) > 1:
                continue  # The machine may be what is slow.
            block, generation = straggler.block, straggler.generation + 1
            uncopied = self._select_needed_jobs(straggler, self._leases.find_uncopied_jobs(straggler))
            attempt, jobs = self._select_next_attempt(block, uncopied)
            if jobs:
                if budget.size_lease(block, len(jobs)) == 0:
                    break
                attempt = max(attempt, straggler.attempt + 1)
                granted.append(self._create_lease(worker, budget, block, jobs, attempt, generation, now))
            self._stragglers.remove(straggler)
        return granted

    def _select_next_attempt(self, block: int, jobs: BitMap) -> tuple[int, BitMap]:
        progress = self.campaign.progress.get(block)
        return progress.select_next_attempt(jobs - progress.find_settled_jobs()) if progress else (1, jobs)

    def _create_lease(
        self,
        worker: WorkerState,
        budget: WorkerBudget,
        block: int,
        jobs: BitMap,
        attempt: int,
        generation: int,
        now: float,
    ) -> Lease:
        budget.add_jobs(block, len(jobs))
        lease_id, epoch = next(self._lease_ids), self.campaign.ledger.records[block].epoch
        self._add_lease(
            ActiveLease(
                lease_id, worker.name, block, epoch, jobs, jobs, now, attempt, budget.queue_s, generation
            )
        )
        inputs = self.campaign.get_inputs(block) or []
        return Lease(lease_id, block, epoch, serialize_jobs(jobs), attempt, inputs, is_urgent=attempt > 1)

    def _add_lease(self, lease: ActiveLease) -> None:
        self._leases.add_lease(lease)
        if self.campaign.is_assigned(lease.block, lease.epoch):
            self.queue.remove_jobs(lease.block, lease.jobs)

    def _select_needed_jobs(self, lease: ActiveLease, jobs: BitMap) -> BitMap:
        if not self.campaign.is_assigned(lease.block, lease.epoch):
            return BitMap()
        progress = self.campaign.progress.get(lease.block)
        return jobs - progress.done if progress else jobs

    def _estimate_runnable_seconds(self) -> float:
        slot_seconds = self.queue.unopened_job_count * (self.durations.image_seconds or 0.0)
        for block, jobs in self.queue.unleased.items():
            if estimate := self.durations.estimate_duration(block):
                slot_seconds += len(jobs) * estimate.mean_s
        return slot_seconds / self._leases.slot_count

    def _refresh_readers(self, block: int) -> None:
        for reader in self.campaign.graph.readers[block]:
            self.queue.refresh_block(reader)
