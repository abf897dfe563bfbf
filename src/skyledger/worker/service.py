"""The worker's main loop: polls the registry leader, and follows the campaign that it names."""

import asyncio
import contextlib
import itertools
import logging
import math
from pathlib import Path
from random import Random, uniform

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Network, RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.resources import (
    NO_RESOURCES,
    Resources,
)
from skyledger.protocol.work import MIN_HOLD_S, PollReply, PollRequest, hash_pipeline
from skyledger.specs.pipeline import PipelineSpec
from skyledger.store.client import StoreClient
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError, unwrap_exception_groups
from skyledger.worker.campaign import CampaignRunner
from skyledger.worker.context import WorkerContext
from skyledger.worker.faults import LocalFaults
from skyledger.worker.loading import CampaignLoader
from skyledger.worker.polling import Poller
from skyledger.worker.processes.runner import AttemptRunner
from skyledger.worker.record_checks import RecordChecker
from skyledger.worker.row_replication import RowReplicator
from skyledger.worker.versions import VersionTracker

logger = logging.getLogger(__name__)

PLAN_RETRY_DELAYS_S = (1.0, 8.0)
DRAIN_CHECK_INTERVAL_S = 0.1
DRAIN_START_SHARE = (
    0.98  # A worker drains after this share of its time limit, to deliver its results in time.
)


async def run_worker(
    name: str,
    cluster: ClusterConfig,
    network: Network,
    random: Random,
    slot_count: int,
    home_store: str | None = None,
    *,
    drain: asyncio.Event | None = None,
    loader: CampaignLoader | None = None,
    pipeline_path: Path | None = None,
    resources: Resources = NO_RESOURCES,
    machine: str | None = None,
    started_at: float | None = None,
    shared_runner: AttemptRunner | None = None,
    stage_names: tuple[str, ...] = (),
) -> None:
    """Run jobs until cancelled. Once `drain` is set, give back queued jobs, report running ones, and return.

    `pipeline_path` is the absolute path of a directory with pipeline code, and must be in `sys.path`.
    If `stage_names` is not empty, the worker runs only those stages.
    `machine` defaults to `name`. `resources.time_limit_s` counts from `started_at`, which defaults to now.
    The worker drains shortly before that limit, and gives back the jobs that still run at the limit.
    """
    if slot_count < 1:
        raise InputError(f"slot_count = {slot_count} must be at least 1")
    site = network.identity.site
    stores = StoreClient(network, cluster)
    store_names = random.sample(cluster.list_nodes(site, Role.STORE), len(cluster.sites[site].stores))
    store_names.sort(key=lambda store: store != home_store)
    front_end, faults = LeaderClient(network, store_names), LocalFaults()
    context = WorkerContext(
        worker_id=f"{name}.{random.getrandbits(32):08x}",
        site=site,
        slot_count=slot_count,
        resources=resources,
        get_allowed_pipelines=lambda: cluster.sites[site].allowed_pipelines,
        pipeline_path=pipeline_path,
        front_end=front_end,
        row_replicator=RowReplicator(network, cluster.list_nodes(site, Role.REGISTRY)),
        stores=stores,
        home_store=home_store,
        store_names=store_names,
        poller=Poller(front_end),
        retry_budget=network.retry_budget,
        faults=faults,
        loader=loader or CampaignLoader(),
        allows_in_worker=not cluster.sites[site].uses_s3,
        shared_runner=shared_runner,
        get_cluster_id=lambda: network.validator.hello.cluster_id,
        stage_names=stage_names,
    )
    with unwrap_exception_groups():
        async with asyncio.TaskGroup() as tasks:
            await _Worker(context, tasks, machine or name, started_at or get_time()).run(
                drain or asyncio.Event()
            )


class _Worker:
    def __init__(
        self, context: WorkerContext, tasks: asyncio.TaskGroup, machine: str, started_at: float
    ) -> None:
        self._context = context
        self._machine = machine
        time_limit_s = context.resources.time_limit_s or math.inf
        self._drain_at = started_at + DRAIN_START_SHARE * time_limit_s
        self._deadline = started_at + time_limit_s
        self._tasks = tasks
        self._announced: bytes | None = None
        self._plan_file: FileRef | None = None
        self._campaign_task: asyncio.Task[None] | None = None
        self._runner: CampaignRunner | None = None  # Set once the plan is loaded.
        self._record_checker = RecordChecker(context, tasks)
        self._is_draining = False

    async def run(self, drain: asyncio.Event) -> None:
        polling_task = self._tasks.create_task(self._context.poller.run(self._build_poll, self._apply_reply))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(self._drain_at if self._drain_at < math.inf else None):
                await drain.wait()
        logger.info("%s is draining", self._context.worker_id)
        self._is_draining = True
        self._context.poller.request_poll(0.0)  # If SIGKILL comes first, the jobs lose an attempt.
        if self._runner is not None:
            self._runner.start_drain()
        while self._runner is not None and self._runner.has_leases and get_time() < self._deadline:
            await asyncio.sleep(DRAIN_CHECK_INTERVAL_S)
        polling_task.cancel()
        self._record_checker.cancel_check()
        await self._context.poller.leave_site(self._build_poll())
        self._switch_campaign(None, None)

    def _apply_reply(self, reply: PollReply) -> None:
        if reply.record_check:
            self._record_checker.start_check(reply.record_check)
        if reply.pipeline or not reply.plan:
            self._announced = (
                hash_pipeline(reply.plan, reply.pipeline) if reply.plan and reply.pipeline else None
            )
        if reply.plan != self._plan_file or (self._runner is None and reply.pipeline):
            self._switch_campaign(reply.plan, reply.pipeline)
        elif self._runner is not None:
            self._runner.apply_reply(reply)

    def _build_poll(self) -> PollRequest:
        problem = self._context.faults.get_problem()
        slot_count = 0 if self._is_draining or problem else self._context.slot_count
        request = PollRequest(
            self._context.worker_id,
            0,
            slot_count,
            None,
            (),
            (),
            (),
            problem=problem,
            announced=self._announced,
            resources=self._context.resources,
            machine=self._machine,
            remaining_s=max(0.0, self._deadline - get_time()) if self._deadline < math.inf else None,
            is_draining=self._is_draining,
            record_check=self._record_checker.state,
        )
        return self._runner.build_poll(request) if self._runner else request

    def _switch_campaign(self, plan_file: FileRef | None, pipeline: PipelineSpec | None) -> None:
        if self._campaign_task is not None:
            self._campaign_task.cancel()
        self._plan_file, self._runner = plan_file, None
        if plan_file is not None and not self._is_draining:
            self._campaign_task = self._tasks.create_task(self._run_campaign(plan_file, pipeline))

    async def _run_campaign(self, plan_file: FileRef, pipeline: PipelineSpec | None) -> None:
        # `hold_s` grows with the fleet, whose simultaneous start would overflow the handshake queues.
        await asyncio.sleep(uniform(0, 2 * (self._context.poller.hold_s - MIN_HOLD_S)))
        plan, expander = await self._load_plan(plan_file)
        versions = VersionTracker(self._context, pipeline or plan.pipeline)
        await versions.load_version()
        async with asyncio.TaskGroup() as tasks:
            runner = self._runner = CampaignRunner(self._context, plan_file, plan, expander, versions, tasks)
            logger.info("%s loaded campaign %s", self._context.worker_id, plan_file.campaign)
            self._context.poller.request_poll(0.0)
            await runner.run()

    async def _load_plan(self, plan_file: FileRef) -> tuple[Plan, PlanExpander]:
        backoff = Backoff(*PLAN_RETRY_DELAYS_S)
        stores = itertools.chain([self._context.front_end.target], itertools.cycle(self._context.store_names))
        while True:
            try:
                contents = await self._context.stores.read_document(plan_file, next(stores))
                self._context.faults.end_suspension()
                return await self._context.loader.decode_plan(plan_file, contents)
            except RpcError as error:
                self._context.faults.suspend_worker(f"cannot read the plan of {plan_file.campaign}: {error}")
            except ValueError as error:
                raise InputError(f"campaign {plan_file.campaign}: {error}") from error
            await asyncio.sleep(backoff.record_failure())
