"""The worker's main loop: polls the registry leader, and follows the campaign that it names."""

import asyncio
import contextlib
import itertools
import logging
from pathlib import Path
from random import Random

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.leader import MAX_RETRY_DELAY_S, RETRY_DELAY_S, RETRYABLE_CODES, LeaderClient
from skyledger.net.rpc import Network, RpcError
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.work import POLL_INTERVAL_S, POLL_WORK, PollReply, PollRequest
from skyledger.specs.pipeline import PipelineSpec
from skyledger.store.client import StoreClient
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError, find_first_error
from skyledger.worker.campaign import CampaignRunner
from skyledger.worker.context import PollTimer, WorkerContext
from skyledger.worker.faults import LocalFaults
from skyledger.worker.versions import VersionTracker

logger = logging.getLogger(__name__)

POLL_TIMEOUT_S = POLL_INTERVAL_S + 2.0
PLAN_RETRY_DELAY_S = 1.0
DRAIN_CHECK_INTERVAL_S = 0.1


async def run_worker(
    name: str,
    cluster: ClusterConfig,
    network: Network,
    random: Random,
    slot_count: int,
    home_store: str | None = None,
    *,
    drain: asyncio.Event | None = None,
    pipeline_path: Path | None = None,
) -> None:
    """Run jobs until cancelled. Once `drain` is set, give back queued jobs, report running ones, and return.

    `pipeline_path` is the absolute path of a directory with pipeline code, and must be in `sys.path`.
    """
    if slot_count < 1:
        raise InputError(f"slot_count = {slot_count} must be at least 1")
    site = network.identity.site
    stores = StoreClient(network, cluster)
    placement = stores.peers.placements[site]
    context = WorkerContext(
        worker_id=f"{name}.{random.getrandbits(32):08x}",
        site=site,
        slot_count=slot_count,
        allowed_pipelines=cluster.sites[site].allowed_pipelines,
        pipeline_path=pipeline_path,
        leader=LeaderClient(network, cluster.list_nodes(site, Role.REGISTRY)),
        stores=stores,
        home=placement.get_home(home_store) if home_store else None,
        near_store=home_store or random.choice(placement.stores),
        poll_timer=PollTimer(),
        faults=LocalFaults(),
    )
    try:
        async with asyncio.TaskGroup() as tasks:
            await _Worker(context, tasks).run(drain or asyncio.Event())
    except* InputError as group:
        error = find_first_error(group)
        raise error from error.__cause__


class _Worker:
    def __init__(self, context: WorkerContext, tasks: asyncio.TaskGroup) -> None:
        self._context = context
        self._tasks = tasks
        self._sequences = itertools.count(1)
        self._plan_file: FileRef | None = None
        self._campaign_task: asyncio.Task[None] | None = None
        self._runner: CampaignRunner | None = None  # Set once the plan is loaded.
        self._is_draining = False

    async def run(self, drain: asyncio.Event) -> None:
        polling_task = self._tasks.create_task(self._poll_forever())
        await drain.wait()
        logger.info("%s is draining", self._context.worker_id)
        self._is_draining = True
        if self._runner is not None:
            self._runner.start_drain()
        while self._runner is not None and self._runner.has_leases:
            await asyncio.sleep(DRAIN_CHECK_INTERVAL_S)
        polling_task.cancel()
        # A last poll frees its jobs at once. Without an answer, the leader frees them after its timeout.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(POLL_TIMEOUT_S):
                await self._poll_leader()
        self._switch_campaign(None, None)

    async def _poll_forever(self) -> None:
        while True:
            request, reply = await self._poll_leader()
            if reply.plan != self._plan_file:
                self._switch_campaign(reply.plan, reply.pipeline)
            elif self._runner is not None:
                self._runner.apply_reply(request, reply)
            await self._context.poll_timer.wait_until_due()

    async def _poll_leader(self) -> tuple[PollRequest, PollReply]:
        """Retry until a leader answers. Each attempt describes the worker's state at that time."""
        context = self._context
        delay_s, started_at = 0.0, get_time()
        while True:
            context.poll_timer.start_interval()
            request = self._build_poll(next(self._sequences))
            try:
                return request, await context.leader.call_once(POLL_WORK, request, timeout_s=POLL_TIMEOUT_S)
            except RpcError as error:
                if get_time() - started_at > POLL_TIMEOUT_S:
                    context.faults.record_registry_outage()
                if error.code not in RETRYABLE_CODES:
                    logger.error("poll %d was refused: %s", request.sequence, error)
                    delay_s = POLL_INTERVAL_S
            await asyncio.sleep(delay_s)
            delay_s = min(delay_s + RETRY_DELAY_S, MAX_RETRY_DELAY_S)

    def _build_poll(self, sequence: int) -> PollRequest:
        problem = self._context.faults.get_problem()
        slot_count = 0 if self._is_draining or problem else self._context.slot_count
        if self._runner is not None:
            return self._runner.build_poll(sequence, slot_count, problem)
        return PollRequest(self._context.worker_id, sequence, slot_count, None, [], [], [], problem=problem)

    def _switch_campaign(self, plan_file: FileRef | None, pipeline: PipelineSpec | None) -> None:
        if self._campaign_task is not None:
            self._campaign_task.cancel()
        self._plan_file, self._runner = plan_file, None
        if plan_file is not None and not self._is_draining:
            self._campaign_task = self._tasks.create_task(self._run_campaign(plan_file, pipeline))

    async def _run_campaign(self, plan_file: FileRef, pipeline: PipelineSpec | None) -> None:
        plan = await self._load_plan(plan_file)
        versions = VersionTracker(self._context, pipeline or plan.pipeline)
        await versions.load_version()
        async with asyncio.TaskGroup() as tasks:
            runner = self._runner = CampaignRunner(self._context, plan_file.campaign, plan, versions, tasks)
            logger.info("%s loaded campaign %s", self._context.worker_id, plan_file.campaign)
            self._context.poll_timer.request_poll(is_urgent=True)
            await runner.run()

    async def _load_plan(self, plan_file: FileRef) -> Plan:
        while True:
            try:
                contents = await self._context.stores.read_document(plan_file, self._context.near_store)
                self._context.faults.end_suspension()
                return await asyncio.to_thread(decode_plan, contents)
            except RpcError as error:
                self._context.faults.suspend_worker(f"cannot read the plan of {plan_file.campaign}: {error}")
            except ValueError as error:
                raise InputError(f"campaign {plan_file.campaign}: {error}") from error
            await asyncio.sleep(PLAN_RETRY_DELAY_S)
