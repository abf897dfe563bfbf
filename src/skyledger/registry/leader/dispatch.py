"""Answers workers' polls."""

import itertools

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.work import POLL_INTERVAL_S, Lease, PollReply, PollRequest
from skyledger.registry.entries import BlockSealed, Entry, PlanHeld, SlotsUsed, WorkerChange
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.registry.validation import validate_poll
from skyledger.system.clock import get_time, wait_for_event

WORKER_TIMEOUT_S = 5.0
TICK_INTERVAL_S = 0.25
USAGE_INTERVAL_S = 0.5


class Dispatcher:
    def __init__(self, context: LeaderContext, link: LedgerLink, suspect_blocks: set[int]) -> None:
        self._context = context
        self._link = link
        self._suspect_blocks = suspect_blocks
        self._lease_ids = itertools.count(context.term << 32)
        self.leases = LeaseTable()
        self.scheduler: Scheduler | None = None
        # Nothing is leased until these workers have said what they are running, or have timed out (R3).
        self._awaited_workers = set(context.machine.workers)
        for name in sorted(self._awaited_workers):
            self.leases.workers[name] = WorkerState(name, polled_at=get_time())
        self._follow_campaign()
        context.machine.observers.append(self._observe_entry)
        self._work_available = context.watch_entries(BlockSealed, Receipt, LedgerDelta, PlanHeld)
        context.start_task(repeat_step, self._review_leases, None, TICK_INTERVAL_S)
        context.start_task(repeat_step, self._record_waiting_slots, None, USAGE_INTERVAL_S)

    @property
    def knows_all_leases(self) -> bool:
        return not self._awaited_workers

    def get_input_priority(self, block: int) -> float:
        return self.scheduler.queue.compute_input_priority(block) if self.scheduler else 0.0

    async def poll_work(self, _caller: Identity, request: PollRequest) -> PollReply:
        if request.worker not in self._context.machine.workers:
            await self._context.commit_entry(WorkerChange(request.worker, is_present=True))
        worker = self._record_poll(request)
        deadline = get_time() + POLL_INTERVAL_S
        granted: list[Lease] = []
        while self.leases.workers.get(worker.name) is worker and worker.sequence == request.sequence:
            if scheduler := self.scheduler:
                if request.campaign != scheduler.campaign.name:
                    return PollReply(self._get_plan(), [], [lease.lease_id for lease in request.leases])
                if self.knows_all_leases:
                    granted = scheduler.grant_leases(worker, get_time())
                    if granted or scheduler.queue.find_next_block() is not None:
                        break
            if get_time() >= deadline:
                break
            await wait_for_event(self._work_available, deadline - get_time())
        if self.scheduler is None:
            return PollReply(None, [], [lease.lease_id for lease in request.leases])
        return PollReply(self._get_plan(), granted, self.scheduler.cancel_leases(worker))

    def _get_plan(self) -> FileRef | None:
        return self.scheduler.campaign.ledger.spec.plan if self.scheduler else None

    def _record_poll(self, request: PollRequest) -> WorkerState:
        scheduler = (
            self.scheduler if self.scheduler and self.scheduler.campaign.name == request.campaign else None
        )
        validate_poll(request, scheduler.campaign.graph if scheduler else None)
        worker = self.leases.update_worker(request.worker, request.sequence, request.slot_count, get_time())
        if worker is None:
            raise RpcError(ErrorCode.UNAVAILABLE, f"poll {request.sequence} of {request.worker} is outdated")
        if scheduler:
            self._suspect_blocks.update(request.unreadable_blocks)
            for sample in request.samples:
                scheduler.durations.add_sample(sample)
            scheduler.update_leases(worker, request.leases, get_time())
            if scheduler.queue.has_jobs:
                self._work_available.set()
        self._awaited_workers.discard(worker.name)
        return worker

    def _observe_entry(self, entry: Entry) -> None:
        if isinstance(entry, PlanHeld | LedgerDelta):
            self._follow_campaign()
        if self.scheduler:
            self.scheduler.observe_entry(entry)

    def _follow_campaign(self) -> None:
        campaign = self._context.machine.latest_campaign
        if campaign and (not campaign.facts.has_plan or campaign.ledger.is_complete):
            campaign = None
        if campaign is not (self.scheduler.campaign if self.scheduler else None):
            for lease in list(self.leases):
                self.leases.remove_lease(lease)
            self._suspect_blocks.clear()
            self.scheduler = (
                Scheduler(campaign, self.leases, self._lease_ids, self._suspect_blocks) if campaign else None
            )

    async def _review_leases(self) -> None:
        now, scheduler = get_time(), self.scheduler
        silent = [
            worker for worker in self.leases.workers.values() if now - worker.polled_at > WORKER_TIMEOUT_S
        ]
        for worker in silent:
            if scheduler:
                scheduler.update_leases(worker, [], now)
            self.leases.remove_worker(worker)
            self._awaited_workers.discard(worker.name)
        if scheduler:
            scheduler.queue.is_throttled = (
                self._link.is_fresh and scheduler.campaign.exceeds_unaccepted_limit()
            )
            if scheduler.detect_stragglers() or scheduler.queue.has_jobs:
                self._work_available.set()
        for name in sorted(self._context.machine.workers - self.leases.workers.keys()):
            await self._context.commit_entry(WorkerChange(name, is_present=False))

    async def _record_waiting_slots(self) -> None:
        if self.scheduler and self.scheduler.queue.is_waiting_for_inputs():
            slot_seconds = self.leases.count_idle_slots() * USAGE_INTERVAL_S
            await self._context.commit_entry(
                SlotsUsed(self.scheduler.campaign.name, waiting_for_inputs=slot_seconds)
            )
