"""Feeds `DispatchMachine` with front ends' batches, entries and ticks, and carries out its instructions."""

import asyncio
import contextlib
import itertools
import math
from collections import Counter
from collections.abc import Iterator

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.frontend import EMPTY_BATCH_HOLD_S, MAX_DOWN_STORES, PollBatch, ReplyBatch
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.work import Backlog, Completion, Failure
from skyledger.registry.entries import Entry, SlotsUsed, WorkerChange
from skyledger.registry.failure_queries import Exclusions
from skyledger.registry.leader.context import CampaignContext, LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.stores import StoreMonitor, format_stores
from skyledger.registry.scheduling.dispatch import DispatchMachine
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState
from skyledger.registry.scheduling.pacing import Pace
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.registry.scheduling.sessions import Session
from skyledger.registry.scheduling.space import compute_max_merged_bytes
from skyledger.system.clock import get_time, wait_for_event
from skyledger.system.events import EventSource

TICK_INTERVAL_S = 0.25
USAGE_INTERVAL_S = 0.5
RESTART_DELAY_S = 1.0
# Front ends wait this long between batches, so that a large fleet's polls and reports share calls.
BATCH_INTERVAL_PER_WORKER_S = 25e-6
MAX_BATCH_INTERVAL_S = 0.5
OVERLOAD_DELAY_S = 2.0
OVERLOAD_SLOT_SHARE = 0.1
MAX_LOOP_DELAY_S = 0.2  # A front end with a slower event loop causes its queue itself.


class Dispatcher:
    def __init__(self, context: LeaderContext, link: LedgerLink, stores: StoreMonitor) -> None:
        self._context = context
        self._link = link
        self._stores = stores
        self._has_stores = False  # As of the last tick, like `_down_stores`.
        self._down_stores: tuple[str, ...] = ()
        self.block_unreadable: EventSource[str, int] = EventSource()  # With the campaign's name.
        self._lease_ids = itertools.count(context.term << 32)
        self._held_batches: dict[str, asyncio.Event] = {}  # By front end.
        self._has_offers = asyncio.Event()
        self._machine = DispatchMachine(context.machine, self._lease_ids, get_time())
        self._restart_at: float | None = None  # Set after an unexpected exception.
        self._departure_times: dict[int, float] = {}  # By worker count: when it last fell to that value.
        self.workers.evidence.removals.add_callback(self._record_departure)

    def start(self) -> None:
        context = self._context
        with self._run_step():
            self._machine.follow_campaigns()
        context.observe_entries(self._observe_entry)
        context.problem_sources += [self._find_overload]
        context.start_task(self._offer_work)
        context.run_on_events(self._send_tick)

    @property
    def workers(self) -> LeaseTable:
        return self._machine.workers

    def get_scheduler(self, campaign: str) -> Scheduler | None:
        """Return None unless the site has the campaign's plan, and jobs remain."""
        running = self._machine.campaigns.get(campaign)
        return running.scheduler if running else None

    @property
    def pace(self) -> Pace:
        return self._machine.pace

    @property
    def knows_all_leases(self) -> bool:
        return self._machine.knows_all_leases

    @property
    def has_silent_workers(self) -> bool:
        return self._machine.silent_slots.is_significant(self.workers.slot_count, get_time())

    @property
    def is_site_paused(self) -> bool:
        return self._context.machine.is_paused

    def count_quota_slots(self) -> int:
        return sum(item.leases.quota_slot_count for item in self._machine.campaigns.values())

    def get_departure_time(self) -> float:
        """Return when the workers last fell to their present number."""
        return self._departure_times.get(self.workers.evidence.worker_count, -math.inf)

    def list_front_end_stores(self) -> set[str]:
        return self._machine.sessions.list_stores()

    def list_certificate_problems(self) -> set[str]:
        return {
            cause for item in self._machine.sessions.sessions.values() for cause in item.certificate_problems
        }

    def get_batch_interval(self) -> float:
        return min(BATCH_INTERVAL_PER_WORKER_S * len(self.workers.workers), MAX_BATCH_INTERVAL_S)

    def get_input_priority(self, campaign: str, block: int) -> float:
        scheduler = self.get_scheduler(campaign)
        return scheduler.queue.compute_input_priority(block) if scheduler else 0.0

    def withhold_blocks(self, campaign: str, blocks: frozenset[int]) -> None:
        with self._run_step():
            self._machine.withhold_blocks(campaign, blocks)

    def set_policy_exclusions(self, campaign: str, exclusions: Exclusions) -> None:
        if scheduler := self.get_scheduler(campaign):
            with self._run_step():
                scheduler.queue.set_policy_exclusions(exclusions)

    def answer_worker(self, name: str) -> None:
        with self._run_step():
            self._machine.answer_worker(name, get_time())

    def set_readability(self, campaign: str, block: int, is_readable: bool) -> None:
        """No reader of an unreadable block is leased."""
        if scheduler := self.get_scheduler(campaign):
            with self._run_step():
                scheduler.queue.set_readability(block, is_readable)

    def record_lost_probe_input(self, campaign: str, block: int) -> None:
        if scheduler := self.get_scheduler(campaign):
            scheduler.attributor.probes.record_lost_input(block)

    async def relay_polls(self, _caller: Identity, batch: PollBatch) -> ReplyBatch:
        if batch.polls:
            if batch.front_end not in self._context.machine.workers:
                await self._context.commit_entry(WorkerChange(batch.front_end, is_present=True))
            await self._context.wait_for_batch_turn(len(batch.polls))
        session = self._handle_batch(batch)
        if not (batch.polls or batch.is_first or session.replies):
            has_replies = self._held_batches[batch.front_end] = asyncio.Event()
            await wait_for_event(has_replies, EMPTY_BATCH_HOLD_S)
            if self._held_batches.get(batch.front_end) is has_replies:
                del self._held_batches[batch.front_end]
        replies, pipeline = session.take_replies()
        return ReplyBatch(replies, self.get_batch_interval(), self._has_stores, pipeline, self._down_stores)

    def _handle_batch(self, batch: PollBatch) -> Session:
        if self._restart_at is None:  # Without a scheduler, a reply would end the workers' campaign.
            with self._run_step(caller=batch.front_end):
                return self._machine.handle_batch(batch, get_time())
        raise RpcError(ErrorCode.UNAVAILABLE, "the scheduler is restarting after an internal error")

    @contextlib.contextmanager
    def _run_step(self, caller: str | None = None) -> Iterator[None]:
        """Carry out the instructions of the body's events. The front end `caller` gets its replies anyway.

        After an exception the queue and the leases may be inconsistent, and are rebuilt as in a failover.
        """
        try:
            yield
            if self._machine.has_offers:
                self._has_offers.set()
        except RpcError:
            raise
        except Exception as error:
            self._context.errors.report_error("the scheduler", error)
            self._restart_at = get_time() + RESTART_DELAY_S
            self._machine = DispatchMachine(self._context.machine, self._lease_ids, self._restart_at)
        instructions = self._machine.take_instructions()
        for front_end in instructions.answered_front_ends:
            if front_end != caller and front_end in self._held_batches:
                self._held_batches[front_end].set()
        for campaign, block in instructions.unreadable_blocks:
            self.block_unreadable.emit(campaign, block)
        for worker, failures in instructions.losses:
            self._context.start_task(self._record_loss, worker, failures)

    def _observe_entry(self, entry: Entry) -> None:
        if isinstance(entry, Completion):
            if (scheduler := self.get_scheduler(entry.campaign)) is None:
                return
            scheduler.queue.space.record_completion(entry)
            # Otherwise it matters only if its jobs were not leased, as after its worker's timeout.
            if entry.block not in scheduler.queue.unleased:
                return
        if self._restart_at is None:
            with self._run_step():
                self._machine.handle_entry(entry, get_time())

    async def _offer_work(self) -> None:
        while await self._has_offers.wait():
            self._has_offers.clear()
            with self._run_step():
                self._machine.offer_work(get_time())
            await asyncio.sleep(0)

    async def _send_tick(self) -> float:
        self._has_stores = self._stores.can_store_packs()
        self._down_stores = tuple(self._stores.list_down_stores()[:MAX_DOWN_STORES])
        if self._restart_at is None or get_time() >= self._restart_at:
            self._restart_at, free_bytes = None, self._stores.compute_free_bytes()
            with self._run_step():
                self._machine.follow_campaigns()
                self._machine.handle_tick(
                    get_time(), can_checkpoint=self._link.is_fresh, free_bytes=free_bytes
                )
            budgets = (campaign.scheduler.queue.space for campaign in self._machine.campaigns.values())
            self._context.max_merged_bytes = (
                compute_max_merged_bytes(budgets, free_bytes) if self._has_stores else 0.0
            )
            self._context.commit_interval_s = self.pace.commit_interval_s
            changes = (WorkerChange(name, False) for name in self._machine.list_departed_front_ends())
            await asyncio.gather(*map(self._context.commit_entry, changes))
        return TICK_INTERVAL_S

    async def _record_loss(self, worker: WorkerState, failures: list[Failure]) -> None:
        try:
            await asyncio.gather(*map(self._context.commit_entry, failures))
        finally:
            with self._run_step():
                self._machine.release_worker(worker, get_time())

    def _record_departure(self, worker_count: int) -> None:
        self._departure_times[worker_count] = get_time()

    def _find_overload(self) -> Iterator[Problem]:
        context, table = self._context, self._machine.sessions
        backlogs = Counter[Backlog | None]()
        for campaign in self._machine.campaigns.values():
            backlogs |= campaign.leases.backlog_slot_counts
        share = backlogs[Backlog.UPLOADS] / max(1, self.workers.slot_count)
        if share > OVERLOAD_SLOT_SHARE and self._has_stores:
            yield self._stores.explain_slow_uploads(f"{share:.0%} of the slots wait for uploads")
        else:
            yield from self._stores.find_refusals()
        delay_s = table.max_queue_delay_s
        slow = [name for name, item in table.sessions.items() if item.loop_delay_s > MAX_LOOP_DELAY_S]
        if slow and (delay_s > OVERLOAD_DELAY_S or backlogs[Backlog.REPORTS]):
            yield Problem(
                ProblemKind.OVERLOAD,
                f"the front ends {format_stores(slow)} are overloaded",
                "give those stores' machines more cores, or add stores",
            )
        elif delay_s > OVERLOAD_DELAY_S:
            yield Problem(
                ProblemKind.OVERLOAD,
                f"the registry leader {context.node} is overloaded: workers wait {delay_s:.0f} s",
                "run fewer workers with more slots each, or give the registry nodes faster cores and disks",
            )


class CampaignDispatcher:
    """The `Dispatcher` as the services of one campaign see it."""

    def __init__(self, context: CampaignContext, site_dispatcher: Dispatcher) -> None:
        self._context = context
        self._name = context.campaign.name
        self.site = site_dispatcher

    def start(self) -> None:
        self._context.problem_sources += [self._find_unrunnable_jobs, self._find_low_space]
        self._context.run_on_events(self._record_waiting_slots)

    @property
    def scheduler(self) -> Scheduler | None:
        return self.site.get_scheduler(self._name)

    @property
    def leases(self) -> LeaseTable:
        """Without a scheduler, the table has the site's workers and no lease."""
        return scheduler.leases if (scheduler := self.scheduler) else self.site.workers

    @property
    def knows_all_leases(self) -> bool:
        """A new campaign's table gets the workers in several steps."""
        return self.site.knows_all_leases and len(self.leases.workers) == len(self.site.workers.workers)

    @property
    def awaits_slots(self) -> bool:
        """Whether it has runnable jobs and no slot, because other campaigns have them all."""
        leases, scheduler = self.leases, self.scheduler
        if scheduler is None or leases.slot_limit is None or leases.quota_slot_count:
            return False
        return 0 < leases.total_slot_count <= self.site.count_quota_slots() and scheduler.can_lease()

    @property
    def is_paused(self) -> bool:
        return self.site.is_site_paused or self._context.campaign.ledger.is_paused

    async def _record_waiting_slots(self) -> float:
        if self.scheduler and not self.is_paused and self.scheduler.queue.is_waiting_for_inputs():
            slot_seconds = self.leases.idle_slot_count * USAGE_INTERVAL_S
            await self._context.commit_entry(SlotsUsed(self._name, waiting_for_inputs=slot_seconds))
        return USAGE_INTERVAL_S

    def _find_unrunnable_jobs(self) -> Iterator[Problem]:
        if self.scheduler and self.knows_all_leases:
            yield from self.scheduler.find_oversized_jobs()
            yield from self.scheduler.attributor.find_returned_jobs()

    def _find_low_space(self) -> Iterator[Problem]:
        if self.scheduler and (shard := self.scheduler.queue.find_shard_awaited_for_space()) is not None:
            yield Problem(
                ProblemKind.DISK,
                f"the stores of {self._context.site} have little free space, so it starts no further shard"
                f" until block {shard} is accepted",
                "add space or stores; `skyledger jobs why` shows what that block's patch jobs wait for",
            )
