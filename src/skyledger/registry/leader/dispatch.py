"""Answers workers' polls. A poll is held while there is nothing to lease, and woken only to be answered."""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.work import POLL_INTERVAL_S, Completion, Lease, PollReply, PollRequest
from skyledger.registry.entries import Entry, PlanHeld, SlotsUsed, WorkerChange
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.registry.scheduling.silence import SilentSlots
from skyledger.registry.validation import validate_poll
from skyledger.system.clock import get_time, wait_for_event
from skyledger.system.events import EventSource

WORKER_TIMEOUT_S = 5.0
TICK_INTERVAL_S = 0.25
USAGE_INTERVAL_S = 0.5
MAX_BUSY_HOLD_S = 0.5
RESTART_DELAY_S = 1.0
# Limits for one iteration of the event loop, which must also send Raft's heartbeats.
POLLS_PER_ITERATION = 32
LEASES_PER_ITERATION = 64


@dataclass(slots=True)
class _HeldPoll:
    worker: WorkerState
    request: PollRequest
    is_answered: asyncio.Event
    leases: list[Lease] | None = None


class Dispatcher:
    def __init__(self, context: LeaderContext, link: LedgerLink) -> None:
        self._context = context
        self._link = link
        self.block_unreadable: EventSource[str, int] = EventSource()  # With the campaign's name.
        self._lease_ids = itertools.count(context.term << 32)
        self._held_polls: dict[str, _HeldPoll] = {}  # By worker, oldest first.
        self._may_have_work = asyncio.Event()
        self._must_offer_all = False  # Something has changed that concerns every held poll.
        self._iteration_lease_count = 0
        self._silent_slots = SilentSlots()
        self._restart_at: float | None = None  # Set after an unexpected exception.
        self._reset_state()
        with self._restart_on_error():
            self._follow_campaign()
        context.observe_entries(self._observe_entry)
        context.start_task(repeat_step, self._answer_held_polls, self._may_have_work)
        context.start_task(repeat_step, self._review_leases, None, TICK_INTERVAL_S)
        context.start_task(repeat_step, self._record_waiting_slots, None, USAGE_INTERVAL_S)

    @property
    def knows_all_leases(self) -> bool:
        return not self._awaited_workers

    @property
    def has_silent_workers(self) -> bool:
        return self._silent_slots.is_significant(self.leases.slot_count, get_time())

    @property
    def is_paused(self) -> bool:
        return self._context.machine.is_paused or bool(
            self.scheduler and self.scheduler.campaign.ledger.is_paused
        )

    def get_input_priority(self, block: int) -> float:
        return self.scheduler.queue.compute_input_priority(block) if self.scheduler else 0.0

    def withhold_blocks(self, blocks: frozenset[int]) -> None:
        if self.scheduler:
            with self._restart_on_error():
                self.scheduler.queue.withhold_blocks(blocks)
                self._announce_work()

    def set_readability(self, campaign: str, block: int, is_readable: bool) -> None:
        """No reader of an unreadable block is leased."""
        if self.scheduler and self.scheduler.campaign.name == campaign:
            self.scheduler.queue.set_readability(block, is_readable)
            self._may_have_work.set()

    async def poll_work(self, _caller: Identity, request: PollRequest) -> PollReply:
        if request.worker not in self._context.machine.workers:
            await self._context.commit_entry(WorkerChange(request.worker, is_present=True))
        with self._restart_on_error():
            reply = await self._answer_poll(request) if self._restart_at is None else None
            if reply and self._restart_at is None:  # Without a scheduler, a reply would cancel every lease.
                return reply
        raise RpcError(ErrorCode.UNAVAILABLE, "the scheduler is restarting after an internal error")

    def _reset_state(self) -> None:
        self.leases = LeaseTable()
        self.scheduler: Scheduler | None = None
        # Nothing is leased until these workers have said what they are running, or have timed out (R3).
        self._awaited_workers = set(self._context.machine.workers)
        for name in sorted(self._awaited_workers):
            self.leases.workers[name] = WorkerState(name, polled_at=get_time())
        for name in list(self._held_polls):
            self._release_poll(name)

    @contextlib.contextmanager
    def _restart_on_error(self) -> Iterator[None]:
        """After an exception the queue and the leases may be inconsistent. Rebuild them as in a failover."""
        try:
            yield
        except RpcError:
            raise
        except Exception as error:
            self._context.errors.report_error("the scheduler", error)
            self._restart_at = get_time() + RESTART_DELAY_S
            self._reset_state()

    async def _answer_poll(self, request: PollRequest) -> PollReply:
        worker = self._record_poll(request)
        granted = self._grant_leases(worker, request)
        self._announce_work()
        if granted is None:
            granted = await self._hold_poll(_HeldPoll(worker, request, asyncio.Event()))
        elif not granted and worker.slot_count and (scheduler := self._get_scheduler(request)):
            # The worker is full. Delaying the reply avoids the polls that it would send until it needs more.
            surplus_s = scheduler.compute_budget(worker).surplus_s
            if surplus_s > 0:
                await asyncio.sleep(min(surplus_s / 2, MAX_BUSY_HOLD_S))
        return self._build_reply(worker, request, granted)

    def _get_scheduler(self, request: PollRequest) -> Scheduler | None:
        """Return the scheduler if the worker has loaded its campaign."""
        return self.scheduler if self.scheduler and self.scheduler.campaign.name == request.campaign else None

    def _record_poll(self, request: PollRequest) -> WorkerState:
        scheduler, now = self._get_scheduler(request), get_time()
        validate_poll(request, scheduler.campaign.graph if scheduler else None)
        if request.worker not in self.leases.workers:
            self._silent_slots.record_arrival(request.slot_count)
        if (worker := self.leases.update_worker(request, now)) is None:
            raise RpcError(ErrorCode.UNAVAILABLE, f"poll {request.sequence} of {request.worker} is outdated")
        self._release_poll(worker.name)
        if scheduler:
            for block in request.unreadable_blocks:
                self.block_unreadable.emit(scheduler.campaign.name, block)
            scheduler.record_samples(worker, request.samples, now)
            scheduler.update_leases(worker, request.leases, now)
        self._awaited_workers.discard(worker.name)
        return worker

    def _grant_leases(self, worker: WorkerState, request: PollRequest) -> list[Lease] | None:
        """Return None if the poll should be held."""
        if (scheduler := self._get_scheduler(request)) is None:
            return [] if self.scheduler else None
        if self.is_paused or not self.knows_all_leases:
            return None
        if self._iteration_lease_count >= LEASES_PER_ITERATION:
            self._may_have_work.set()
            return None
        granted = scheduler.grant_leases(worker, get_time())
        if granted and not self._iteration_lease_count:
            asyncio.get_running_loop().call_soon(self._end_iteration)
        self._iteration_lease_count += len(granted)
        is_useful = granted or scheduler.queue.can_lease() or not scheduler.can_run_jobs(worker)
        return granted if is_useful else None

    def _end_iteration(self) -> None:
        self._iteration_lease_count = 0

    def _build_reply(self, worker: WorkerState, request: PollRequest, granted: list[Lease]) -> PollReply:
        if self.scheduler is None:
            return PollReply(None, [], [lease.lease_id for lease in request.leases])
        ledger = self.scheduler.campaign.ledger
        if request.campaign != ledger.name:
            return PollReply(
                ledger.spec.plan, [], [lease.lease_id for lease in request.leases], ledger.pipeline
            )
        pipeline = None if request.pipeline_version == ledger.pipeline.version else ledger.pipeline
        return PollReply(ledger.spec.plan, granted, self.scheduler.cancel_leases(worker), pipeline)

    async def _hold_poll(self, poll: _HeldPoll) -> list[Lease]:
        self._held_polls[poll.worker.name] = poll
        try:
            await wait_for_event(poll.is_answered, POLL_INTERVAL_S)
        finally:
            if self._held_polls.get(poll.worker.name) is poll:
                del self._held_polls[poll.worker.name]
        return poll.leases or []

    def _release_poll(self, worker: str) -> None:
        if poll := self._held_polls.pop(worker, None):
            poll.is_answered.set()

    def _can_lease(self) -> bool:
        return bool(
            self.scheduler
            and self.knows_all_leases
            and not self.is_paused
            and self.scheduler.queue.can_lease()
        )

    def _announce_work(self) -> None:
        is_rebuilding = self.scheduler and self.scheduler.queue.is_rebuilding
        if is_rebuilding or (self._held_polls and (self._must_offer_all or self._can_lease())):
            self._may_have_work.set()

    async def _answer_held_polls(self) -> None:
        with self._restart_on_error():
            await self._offer_work()

    async def _offer_work(self) -> None:
        """Offer work to the oldest polls until it runs out."""
        while self.scheduler and self.scheduler.queue.is_rebuilding:
            self.scheduler.queue.advance_rebuild()
            await asyncio.sleep(0)
        must_offer_all, self._must_offer_all = self._must_offer_all, False
        for count, name in enumerate(list(self._held_polls), 1):
            if not (must_offer_all or self._can_lease()):
                return
            if poll := self._held_polls.get(name):
                poll.leases = self._grant_leases(poll.worker, poll.request)
                if poll.leases is not None:
                    self._release_poll(name)
            if count % POLLS_PER_ITERATION == 0 or self._iteration_lease_count >= LEASES_PER_ITERATION:
                await asyncio.sleep(0)

    def _observe_entry(self, entry: Entry) -> None:
        if self._restart_at is not None:
            return
        with self._restart_on_error():
            if isinstance(entry, PlanHeld | LedgerDelta):
                self._follow_campaign()
            if self.scheduler:
                self.scheduler.observe_entry(entry)
            if not isinstance(entry, Completion):
                self._announce_work()

    def _follow_campaign(self) -> None:
        campaign = self._context.machine.latest_campaign
        if campaign and (
            not campaign.state.has_plan or campaign.ledger.is_complete or campaign.ledger.is_cancelled
        ):
            campaign = None
        if campaign is not (self.scheduler.campaign if self.scheduler else None):
            for lease in list(self.leases):
                self.leases.remove_lease(lease)
            self.scheduler = Scheduler(campaign, self.leases, self._lease_ids) if campaign else None
            self._must_offer_all = True

    async def _review_leases(self) -> None:
        if self._restart_at is not None and get_time() < self._restart_at:
            return
        self._restart_at = None
        with self._restart_on_error():
            self._follow_campaign()
            await self._remove_silent_workers()
            if scheduler := self.scheduler:
                scheduler.queue.update_throttle(can_checkpoint=self._link.is_fresh)
                self._must_offer_all |= scheduler.detect_stragglers()
                self._announce_work()
        departed = sorted(self._context.machine.workers - self.leases.workers.keys())
        await asyncio.gather(
            *(self._context.commit_entry(WorkerChange(name, is_present=False)) for name in departed)
        )

    async def _remove_silent_workers(self) -> None:
        now, leases = get_time(), self.leases

        def is_silent(worker: WorkerState) -> bool:
            return now - worker.polled_at > WORKER_TIMEOUT_S and leases is self.leases

        silent = list(filter(is_silent, leases.workers.values()))
        if self.scheduler:  # Before the jobs are released, so that one which this exhausts is not leased.
            failures = [item for worker in silent for item in self.scheduler.losses.record_loss(worker, now)]
            await asyncio.gather(*map(self._context.commit_entry, failures))
        mean_slot_count = leases.slot_count // len(leases.usable_workers) if leases.usable_workers else 1
        for worker in filter(is_silent, silent):  # A worker may have polled during the commit.
            has_polled = worker.name not in self._awaited_workers
            self._silent_slots.record_timeout(worker.slot_count if has_polled else mean_slot_count, now)
            self._release_poll(worker.name)
            if self.scheduler:
                self.scheduler.remove_worker(worker, now)
            leases.remove_worker(worker)
            self._awaited_workers.discard(worker.name)

    async def _record_waiting_slots(self) -> None:
        if self.scheduler and not self.is_paused and self.scheduler.queue.is_waiting_for_inputs():
            slot_seconds = self.leases.count_idle_slots() * USAGE_INTERVAL_S
            await self._context.commit_entry(
                SlotsUsed(self.scheduler.campaign.name, waiting_for_inputs=slot_seconds)
            )
