"""Answers workers' heartbeats, and exchanges their changed polls for the leader's replies."""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable
from functools import partial
from random import Random

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.frontend.reports import LEADER_TIMEOUT_S, ReportRelay
from skyledger.frontend.workers import MAX_HOLD_S, WorkerRecord, WorkerTable
from skyledger.net.disconnection import set_disconnection_callback
from skyledger.net.leader import MAX_RETRY_DELAY_S, RETRY_DELAY_S, LeaderClient
from skyledger.net.limiter import SMOOTHING_FACTOR
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.frontend import MAX_BATCH_SIZE, RELAY_POLLS, PollBatch, RelayedPoll
from skyledger.protocol.work import (
    MIN_HOLD_S,
    POLL_WORK,
    REPORT_TIMEOUT_S,
    REPORT_WORK,
    FrontEndReply,
    PollRequest,
    compute_worker_timeout,
)
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.concurrency import preserve_cancellation

logger = logging.getLogger(__name__)

EXPIRY_INTERVAL_S = 0.25


async def run_front_end(store: str, cluster: ClusterConfig, network: Network, random: Random) -> None:
    leader = LeaderClient(network, cluster.list_nodes(network.identity.site, Role.REGISTRY))
    await FrontEnd(store, network, leader, random, network.measure_input_delay).run()


class FrontEnd:
    def __init__(
        self,
        store: str,
        network: Network,
        leader: LeaderClient,
        random: Random,
        measure_input_delay: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._name = f"{store}.{random.getrandbits(32):08x}"
        self._leader = leader
        self._measure_input_delay = measure_input_delay
        self._expiry_tracker = network.expiry_tracker
        self._backoff = Backoff(RETRY_DELAY_S, MAX_RETRY_DELAY_S)
        self._workers = WorkerTable()
        self._reports = ReportRelay(leader)
        self._held_calls: dict[str, asyncio.Future[str | None]] = {}  # By worker. A result is a refusal.
        self._has_changes = asyncio.Event()
        self._has_stores = False
        self._down_stores: tuple[str, ...] = ()
        self._loop_delay_s = 0.0
        self._expiry_due_at = math.inf
        self._leader_lost_at: float | None = -math.inf  # A store of another cluster never finds one (R13).
        network.register_handler(POLL_WORK, self._poll_work)
        network.register_handler(REPORT_WORK, self._reports.report_work)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._reports.run())
            tasks.create_task(self._expire_workers())
            for session in itertools.count(1):
                await preserve_cancellation(self._run_session(session))
                await asyncio.sleep(self._backoff.record_failure())

    async def _poll_work(self, _caller: Identity, request: PollRequest) -> FrontEndReply:
        if (record := self._workers.record_poll(request, get_time())) is None:
            raise RpcError(ErrorCode.UNAVAILABLE, f"poll {request.sequence} of {request.worker} is outdated")
        self._release_call(request.worker)
        # After a lease the worker has no open call, whose cancellation would show that it has ended.
        set_disconnection_callback(partial(self._handle_disconnection, record, record.poll_count))
        if self._workers.changed_at:
            self._has_changes.set()
        poll_count = record.poll_count
        if record.reply is None and not request.is_final and not self._has_news(record):
            loop = asyncio.get_running_loop()
            call = self._held_calls[request.worker] = loop.create_future()
            timer = loop.call_later(min(request.hold_s, MAX_HOLD_S), _set_result, call, None)
            try:
                if refusal := await call:
                    raise RpcError(ErrorCode.REVOKED, refusal)
            finally:
                timer.cancel()
                if self._held_calls.get(request.worker) is call:
                    del self._held_calls[request.worker]
                    if call.cancelled():
                        self._workers.record_disconnection(record, get_time())
        if record.reply is None:
            self._check_leader()
        if record.poll_count == poll_count:  # The worker ignores the reply to any earlier call.
            record.down_stores = self._down_stores
        accepts_results = self._has_stores and self._leader_lost_at is None
        return FrontEndReply(self._workers.hold_s, record.reply, accepts_results, self._down_stores)

    def _handle_disconnection(self, record: WorkerRecord, poll_count: int) -> None:
        """A later poll has used another connection. A silent worker may be cut off, or have moved."""
        if record.poll_count == poll_count and not record.is_silent:
            self._workers.record_disconnection(record, get_time())

    def _check_leader(self) -> None:
        """Send the caller to another front end, in case only this one is cut off from the registry."""
        silence_s = 0.0 if self._leader_lost_at is None else get_time() - self._leader_lost_at
        if silence_s > max(LEADER_TIMEOUT_S, compute_worker_timeout(self._workers.hold_s)):
            raise RpcError(ErrorCode.NOT_LEADER, f"{self._name} cannot reach a registry leader")

    def _release_call(self, worker: str, refusal: str | None = None) -> None:
        if call := self._held_calls.get(worker):
            _set_result(call, refusal)

    async def _run_session(self, session: int) -> None:
        """Return after an error. A front end without workers has a session too, as its heartbeat."""
        self._workers.start_session(get_time())
        try:
            await self._send_changes(session, is_first=True)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._relay_changes(session))
                while True:
                    await self._exchange_batch(session, [])
        except* RpcError as errors:
            logger.debug("session %d with the leader failed: %s", session, errors.exceptions[0])
            self._leader_lost_at = self._leader_lost_at or get_time()

    async def _expire_workers(self) -> None:
        while True:
            # After a stall of this process, the heartbeats in its sockets must be read first.
            due_at = self._expiry_due_at = get_time() + EXPIRY_INTERVAL_S
            await asyncio.sleep(EXPIRY_INTERVAL_S)
            self._loop_delay_s = max(get_time() - due_at, (1 - SMOOTHING_FACTOR) * self._loop_delay_s)
            self._workers.record_loop_delay(max(get_time() - due_at, self._measure_input_delay()))
            self._workers.expire_workers(due_at)
            if self._workers.changed_at:
                self._has_changes.set()

    async def _relay_changes(self, session: int) -> None:
        while True:
            await self._has_changes.wait()
            await self._reports.is_backlog_short.wait()  # More leases would lengthen the backlog.
            await self._send_changes(session)
            if len(self._workers.changed_at) < MAX_BATCH_SIZE:
                await asyncio.sleep(self._reports.batch_interval_s)

    async def _send_changes(self, session: int, *, is_first: bool = False) -> None:
        polls = self._workers.take_changes(get_time())
        if self._workers.changed_at:
            self._has_changes.set()
        else:
            self._has_changes.clear()
        if polls or is_first:
            await self._exchange_batch(session, polls, is_first=is_first)

    async def _exchange_batch(
        self, session: int, polls: list[RelayedPoll], *, is_first: bool = False
    ) -> None:
        workers, now = self._workers, get_time()
        poll_delay_s = now - next(iter(workers.changed_at.values()), now)
        batch = PollBatch(
            front_end=self._name,
            session=session,
            is_first=is_first,
            is_complete=(is_first or bool(polls)) and not workers.unsent_workers,
            polls=polls,
            worker_timeout_s=compute_worker_timeout(workers.hold_s),
            queue_delay_s=max(poll_delay_s, self._reports.measure_queue_delay(now)),
            # An overdue timer shows a slow loop before its callback can record the delay.
            loop_delay_s=max(self._loop_delay_s, now - self._expiry_due_at),
            certificate_problems=tuple(self._expiry_tracker.list_causes()),
        )
        response = await self._leader.call_once(RELAY_POLLS, batch, timeout_s=REPORT_TIMEOUT_S)
        self._leader_lost_at, self._reports.batch_interval_s = None, response.batch_interval_s
        self._has_stores = response.has_stores
        self._announce_down_stores(response.down_stores)
        self._backoff.reset_delay()
        for relayed in filter(workers.record_reply, response.iterate_replies()):
            self._release_call(relayed.worker, relayed.reply if isinstance(relayed.reply, str) else None)

    def _announce_down_stores(self, stores: tuple[str, ...]) -> None:
        previous_stores, self._down_stores = self._down_stores, stores
        for worker in self._held_calls if stores != previous_stores else ():
            if (record := self._workers.records.get(worker)) and self._has_news(record):
                self._release_call(worker)

    def _has_news(self, record: WorkerRecord) -> bool:
        """With the shortest `hold_s`, a worker's own timeouts are shorter than the leader's."""
        return record.down_stores != self._down_stores and self._workers.hold_s > MIN_HOLD_S


def _set_result(call: asyncio.Future[str | None], refusal: str | None) -> None:
    if not call.done():
        call.set_result(refusal)
