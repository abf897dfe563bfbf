"""What the services of one leader's term share."""

import asyncio
import contextlib
import logging
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass, field, fields
from typing import Any, TypeVar, TypeVarTuple

from skyledger.config.cluster import ClusterConfig
from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.protocol.frontend import MAX_BATCH_SIZE
from skyledger.protocol.problems import Problem
from skyledger.protocol.sites import SiteReport
from skyledger.protocol.work import CompletionResult
from skyledger.raft.group import RaftGroup
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import ENTRY_CODEC, Entry
from skyledger.registry.leader.errors import ErrorReporter
from skyledger.registry.leader.rejections import RejectionTracker
from skyledger.registry.leader.rejoin_gate import RejoinGate
from skyledger.registry.machine import RegistryMachine
from skyledger.store.client import StoreClient
from skyledger.system.clock import get_time, wait_for_event
from skyledger.system.concurrency import raise_lost_cancellation
from skyledger.system.events import EventSource

logger = logging.getLogger(__name__)

ArgumentsT = TypeVarTuple("ArgumentsT")
ResultT = TypeVar("ResultT")

Step = Callable[[], Awaitable[float | None]]

RETRY_INTERVAL_S = 0.5


@dataclass
class LeaderContext:
    node: str
    site: str
    term: int
    cluster: ClusterConfig
    network: Network
    group: RaftGroup[CompletionResult | None]
    machine: RegistryMachine
    stores: StoreClient
    tasks: asyncio.TaskGroup
    is_rejoining: bool = False
    # Each is called for every site report, about five times per second.
    problem_sources: list[Callable[[], Iterable[Problem]]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.gate = RejoinGate(self.site, is_closed=self.is_rejoining)
        self._batch_lock = asyncio.Lock()
        self._turn_item_count = 0
        self.commit_interval_s = 0.0  # See `Pace`.
        self.max_merged_bytes = 0.0  # See `SealRequest`. It is 0 until the stores' free space is known.
        self._term_timeouts: dict[asyncio.Timeout, None] = {}
        self.errors = ErrorReporter(self.node)
        self.rejections = RejectionTracker(self.node)
        self.problem_sources += [self.errors.find_problems, self.rejections.find_problems]
        self._entry_applied: defaultdict[type[Entry], EventSource[()]] = defaultdict(EventSource)
        self.observe_entries(lambda entry: self._entry_applied[type(entry)].emit())

    @property
    def is_current(self) -> bool:
        return self.group.is_leader and self.group.term == self.term

    @property
    def site_incarnation(self) -> int:
        return self.network.validator.hello.site_incarnation

    @property
    def other_sites(self) -> list[str]:
        return [site for site in self.cluster.sites if site != self.site]

    def build_empty_report(self, site: str) -> SiteReport:
        """`site` may be missing from the cluster file, once it is retired."""
        incarnation = self.cluster.sites[site].incarnation if site in self.cluster.sites else 0
        if site == self.site:
            incarnation = self.site_incarnation
        return SiteReport(site, is_voter=site in self.cluster.voting_sites, incarnation=incarnation)

    def commit_entry(self, entry: Entry, version: int | None = None) -> Awaitable[CompletionResult | None]:
        """Append `entry` now. A future needs no task of its own, unlike a coroutine in `gather`."""
        self._check_term()
        self.gate.admit(entry)
        return self.group.propose(ENTRY_CODEC.encode(entry, version or self.machine.cluster_version))

    async def wait_for_batch_turn(self, item_count: int) -> None:
        """Admit about MAX_BATCH_SIZE polls or reports per iteration of the event loop.

        Raft, seals, checkpoints and operators then wait for one batch, whatever the load (R15).
        """
        async with self._batch_lock:
            self._turn_item_count += item_count
            if self._turn_item_count >= MAX_BATCH_SIZE:
                self._turn_item_count = 0
                await asyncio.sleep(0)
        self._check_term()

    async def wait_for_group_commit(self) -> None:
        """Entries that are proposed together share one write, one fsync and one message to each follower."""
        if self.commit_interval_s:
            await asyncio.sleep(-get_time() % self.commit_interval_s)

    def observe_entries(self, observer: Callable[[Entry], None]) -> None:
        """Call `observer` after each entry is applied. Its exceptions do not reach Raft."""

        def call_observer(entry: Entry) -> None:
            try:
                observer(entry)
            except Exception as error:
                self.errors.report_error(observer.__qualname__, error)

        self.machine.observers.append(call_observer)

    def watch_entries(self, *entry_types: type[Entry]) -> EventSource[()]:
        """Return a source that emits whenever an entry of one of these types has been applied."""
        source: EventSource[()] = EventSource()
        for entry_type in entry_types:
            self._entry_applied[entry_type].add_callback(source.emit)
        return source

    def subscribe(self, source: EventSource[()], callback: Callable[[], object]) -> None:
        source.add_callback(callback)

    def run_on_events(self, step: Step, *sources: EventSource[()], min_interval_s: float = 0.0) -> None:
        """Run `step` now, after each event of `sources`, and after the delay that it returns, if any.

        Runs never overlap: the events during one, or within `min_interval_s` after it, cause one more.
        """
        is_due = asyncio.Event()
        for source in sources:
            self.subscribe(source, is_due.set)

        async def run_steps() -> None:
            while True:
                delay_s: float | None = await self._run_isolated(step, RETRY_INTERVAL_S)
                raise_lost_cancellation()  # Otherwise the term never ends, and no later one can start.
                if min_interval_s:
                    await asyncio.sleep(min_interval_s)
                await wait_for_event(is_due, None if delay_s is None else delay_s - min_interval_s)

        self.start_task(run_steps)

    def start_task(
        self, function: Callable[[*ArgumentsT], Awaitable[ResultT]], *arguments: *ArgumentsT
    ) -> asyncio.Task[ResultT | None]:
        """Run `function` until the term ends. The task's result is None if a call in it failed."""
        self._check_term()
        return self.tasks.create_task(self._run_isolated(function, None, *arguments))

    @contextlib.asynccontextmanager
    async def limit_to_term(self) -> AsyncIterator[None]:
        """Handlers run in the network's tasks, so a long one would keep its caller from the next leader."""
        self._check_term()
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                self._term_timeouts[timeout] = None
                yield
        except TimeoutError:
            self._check_term()
            raise
        finally:
            self._term_timeouts.pop(timeout, None)

    def end_term(self) -> None:
        for timeout in self._term_timeouts:
            timeout.reschedule(0)

    def get_campaign(self, name: str | None) -> SiteCampaign:
        """Return the campaign called `name`, or the latest."""
        campaign = self.machine.latest_campaign if name is None else self.machine.campaigns.get(name)
        if campaign is None:
            raise RpcError(ErrorCode.NOT_FOUND, f"site {self.site} has no campaign {name or 'yet'}")
        return campaign

    async def read_campaign(self, name: str | None) -> SiteCampaign:
        """Like `get_campaign`, but linearizable: a deposed leader cannot answer."""
        await self.group.confirm_leadership()
        return self.get_campaign(name)

    def get_campaign_of_block(self, name: str, block: int) -> SiteCampaign:
        campaign = self.get_campaign(name)
        if block not in campaign.ledger.records:
            raise RpcError(ErrorCode.INVALID, f"campaign {name} has no block {block}")
        return campaign

    async def _run_isolated(
        self,
        function: Callable[[*ArgumentsT], Awaitable[ResultT]],
        error_result: ResultT | None,
        *arguments: *ArgumentsT,
    ) -> ResultT | None:
        operation = getattr(function, "__qualname__", "a task")
        try:
            result = await function(*arguments)
        except RpcError as error:
            log_failed_step(error)
            self.rejections.record_step_failure(operation, error)
        except Exception as error:
            self.errors.report_error(operation, error)
        else:
            self.rejections.record_success(operation)
            return result
        return error_result

    def _check_term(self) -> None:
        if not self.is_current:
            raise RpcError(ErrorCode.NOT_LEADER, f"term {self.term} has ended", leader=self.group.leader)


class CampaignContext(LeaderContext):
    """What the services of one campaign share. They end with `close`, and have their own problems."""

    def __init__(self, site_context: LeaderContext, campaign: SiteCampaign) -> None:
        self.campaign = campaign
        self._is_closed = False
        self._cleanups = contextlib.ExitStack()
        self._own_tasks: dict[asyncio.Task[Any], None] = {}
        values = {item.name: getattr(site_context, item.name) for item in fields(LeaderContext)}
        values["problem_sources"] = []
        super().__init__(**values)

    @property
    def is_current(self) -> bool:
        return not self._is_closed and super().is_current

    def observe_entries(self, observer: Callable[[Entry], None]) -> None:
        super().observe_entries(observer)
        self._cleanups.callback(self._remove_observer, self.machine.observers[-1])

    def subscribe(self, source: EventSource[()], callback: Callable[[], object]) -> None:
        super().subscribe(source, callback)
        self._cleanups.callback(source.remove_callback, callback)

    def start_task(
        self, function: Callable[[*ArgumentsT], Awaitable[ResultT]], *arguments: *ArgumentsT
    ) -> asyncio.Task[ResultT | None]:
        task = super().start_task(function, *arguments)
        self._own_tasks[task] = None
        task.add_done_callback(self._own_tasks.pop)
        return task

    def close(self) -> None:
        self._is_closed = True
        self._cleanups.close()
        for task in self._own_tasks:
            task.cancel()

    def _remove_observer(self, observer: Callable[[Entry], None]) -> None:
        """The machine may be iterating over the list."""
        self.machine.observers = [item for item in self.machine.observers if item is not observer]


async def attempt_step(
    function: Callable[[*ArgumentsT], Awaitable[ResultT]], *arguments: *ArgumentsT
) -> ResultT | None:
    """Every service derives its next step from current state, so a failed step needs no cleanup."""
    try:
        return await function(*arguments)
    except RpcError as error:
        log_failed_step(error)
        return None


def log_failed_step(error: RpcError) -> None:
    level = logging.DEBUG if error.code in (*RETRYABLE_CODES, ErrorCode.REVOKED) else logging.WARNING
    logger.log(level, "a step will be retried after error %s: %s", error.code, error)
