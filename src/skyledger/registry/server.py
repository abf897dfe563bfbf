"""Serves one replica of a site's registry, and runs the leader's services whenever it is elected."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from skyledger.config.cluster import ClusterConfig
from skyledger.ledger.machine import LedgerMachine
from skyledger.net.rpc import ErrorCode, Identity, Method, Network, ReplyT, RequestT, RpcError
from skyledger.protocol import (
    control,
    frontend,
    jobs,
    monitoring,
    operator,
    reuse,
    sites,
    software,
    storage,
    trace,
    work,
)
from skyledger.raft.group import RaftGroup
from skyledger.registry.entries import decode_completion
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.reusing import read_source_blocks
from skyledger.registry.leader.services import LeaderServices
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.spool import RowSpool
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import StoreTaskGroup
from skyledger.system.concurrency import preserve_cancellation

logger = logging.getLogger(__name__)

MAX_ROWS_REPLY_BYTES = 16 << 20
CATCH_UP_TIMEOUT_S = 1.0
REJOIN_POLL_INTERVAL_S = 0.25


class _TermEndedError(Exception):
    """Cancels the services' task group."""


class RegistryServer:
    def __init__(
        self,
        node: str,
        cluster: ClusterConfig,
        network: Network,
        group: RaftGroup[work.CompletionResult | None],
        machine: RegistryMachine,
        ledger_replica: LedgerMachine | None,
        spool: RowSpool,
        check_site_state: Callable[[], Awaitable[bool]],
    ) -> None:
        """`check_site_state` returns whether the site's log is known to be current (R12.10)."""
        self._node = node
        self._cluster = cluster
        self._network = network
        self._group = group
        self._machine = machine
        self._ledger_replica = ledger_replica
        self._spool = spool
        self._check_site_state = check_site_state
        self._services: LeaderServices | None = None
        network.register_handler(storage.READ_ROWS, self._read_rows)
        network.register_receiver(storage.REPORT_BUSY, self._record_busy_store)
        self._route_to_leader(storage.SEND_HEARTBEAT, lambda services: services.monitor.receive_heartbeat)
        self._route_to_leader(storage.CONFIRM_HISTORY, lambda services: services.monitor.confirm_history)
        self._route_to_leader(frontend.RELAY_POLLS, lambda services: services.dispatcher.relay_polls)
        self._route_to_leader(frontend.RELAY_REPORTS, lambda services: services.recorder.relay_reports)
        self._route_to_leader(work.PROBE_LEADER, lambda services: services.recorder.answer_probe)
        self._route_to_leader(jobs.PAUSE_SITE, lambda services: services.controller.pause_site)
        self._route_to_leader(jobs.LIST_FAILURES, lambda services: services.triage.list_failures)
        self._route_to_leader(jobs.LIST_FAILURE_REPORTS, lambda services: services.triage.list_reports)
        self._route_to_leader(jobs.EXPLAIN_JOBS, lambda services: services.triage.explain_jobs)
        self._route_to_leader(sites.GET_REPORTS, lambda services: services.reporter.get_reports)
        self._route_to_leader(sites.CHECK_COPIES, lambda services: services.reporter.check_copies)
        self._route_to_leader(sites.OFFER_BLOCK, lambda services: services.controller.receive_offer)
        self._route_to_leader(sites.CONFIRM_FILES, lambda services: services.publisher.confirm_files)
        self._route_to_leader(
            reuse.READ_SOURCE_BLOCKS, lambda services: partial(read_source_blocks, services.context)
        )
        self._route_to_leader(
            software.FIND_REUSE_OBSTACLES, lambda services: services.verifier.preview_obstacles
        )
        self._route_to_leader(trace.QUERY_ROWS, lambda services: services.row_router.query_rows)
        self._route_to_leader(operator.SUBMIT_CAMPAIGN, lambda services: services.publisher.submit_campaign)
        self._route_to_leader(operator.PUBLISH_RELEASE, lambda services: services.publisher.publish_release)
        self._route_to_leader(control.COMMIT_ACTION, lambda services: services.controller.commit_action)
        self._route_to_leader(operator.PREVIEW_FENCE, lambda services: services.queries.preview_fence)
        self._route_to_leader(operator.GET_STATUS, lambda services: services.queries.get_status)
        self._route_to_leader(operator.CONFIRM_LEDGER, lambda services: services.queries.confirm_ledger)
        self._route_to_leader(operator.LIST_CAMPAIGNS, lambda services: services.queries.list_campaigns)
        self._route_to_leader(operator.GET_OUTLINE, lambda services: services.queries.get_outline)
        self._route_to_leader(operator.GET_RECORDS, lambda services: services.queries.get_records)
        self._route_to_leader(monitoring.GET_LEDGER_DELTA, lambda services: services.queries.get_ledger_delta)
        self._route_to_leader(monitoring.GET_SITE_REPORTS, lambda services: services.queries.get_site_reports)

    async def run(self) -> None:
        while True:
            term = await self._group.wait_for_leadership()
            await preserve_cancellation(self._lead_term(term))

    async def _lead_term(self, term: int) -> None:
        logger.info("leading site %s in term %d", self._machine.site, term, extra={"term": term})
        try:
            await self._run_services(term)
        except* _TermEndedError:
            logger.info("the services of term %d ended", term, extra={"term": term})
        finally:
            self._services = None
            self._machine.observers.clear()

    async def _run_services(self, term: int) -> None:
        cluster, network, machine = self._cluster, self._network, self._machine
        is_rejoining = not await self._check_site_state()
        async with StoreTaskGroup(ErrorCode.NOT_LEADER, f"term {term} has ended") as tasks:
            stores = StoreClient(network, cluster)
            context = LeaderContext(
                self._node,
                machine.site,
                term,
                cluster,
                network,
                self._group,
                machine,
                stores,
                tasks,
                is_rejoining=is_rejoining,
            )
            if context.is_current:
                self._services = LeaderServices(context, self._ledger_replica)
                if is_rejoining:
                    await self._wait_for_rejoin(context)
                else:
                    await self._group.wait_for_step_down(term)
                    context.end_term()
            raise _TermEndedError

    async def _wait_for_rejoin(self, context: LeaderContext) -> None:
        """`run` then starts new services in the same term, so that no timer counts the wait."""
        logger.warning("%s does no work until it has rejoined the ledger", context.site)
        while context.is_current and not await self._check_site_state():
            await asyncio.sleep(REJOIN_POLL_INTERVAL_S)

    def _route_to_leader(
        self,
        method: Method[RequestT, ReplyT],
        select_handler: Callable[[LeaderServices], Callable[[Identity, RequestT], Awaitable[ReplyT]]],
    ) -> None:
        async def handle_call(caller: Identity, request: RequestT) -> ReplyT:
            if self._services is None or not self._services.context.is_current:
                raise RpcError(
                    ErrorCode.NOT_LEADER, f"{self._node} is not the leader", leader=self._group.leader
                )
            self._services.context.gate.admit(method)
            return await select_handler(self._services)(caller, request)

        self._network.register_handler(method, handle_call)

    def _record_busy_store(self, _caller: Identity, store: str) -> None:
        if self._services:
            self._services.monitor.record_busy(store)

    async def _read_rows(self, _caller: Identity, request: storage.RowsRequest) -> storage.RowsReply:
        if not request.log_indexes:
            raise RpcError(ErrorCode.INVALID, "log_indexes is empty")
        if failure := self._group.disk_failure:
            raise RpcError(ErrorCode.UNAVAILABLE, failure)
        if not self._group.is_voter:
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} is recovering")
        try:
            async with asyncio.timeout(CATCH_UP_TIMEOUT_S):
                await self._group.wait_until_applied(max(request.log_indexes))
        except TimeoutError:
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} has not applied these entries") from None
        completions, row_bytes = [], 0
        for data in await self._group.read_entries(request.log_indexes, MAX_ROWS_REPLY_BYTES):
            completions.append(await self._spool.load_rows(decode_completion(data)))
            if (row_bytes := row_bytes + len(completions[-1].rows)) >= MAX_ROWS_REPLY_BYTES:
                break
        return storage.RowsReply(completions)
