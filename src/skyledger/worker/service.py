"""The worker's main loop: polls the registry leader, and follows the campaigns that it names."""

import asyncio
import contextlib
import dataclasses
import itertools
import logging
import math
from dataclasses import dataclass
from pathlib import Path
from random import Random, uniform

from msgspec.structs import replace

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
from skyledger.worker.loading import CampaignLoader, LoaderPool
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
    loader: LoaderPool | None = None,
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
    front_end, loaders = LeaderClient(network, store_names), loader or LoaderPool()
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
        poller=Poller(front_end, network.health[site]),
        retry_budget=network.retry_budget,
        faults=LocalFaults(),
        loader=CampaignLoader(loaders),
        allows_in_worker=not cluster.sites[site].uses_s3,
        shared_runner=shared_runner,
        get_cluster_id=lambda: network.validator.hello.cluster_id,
        stage_names=stage_names,
    )
    with unwrap_exception_groups():
        async with asyncio.TaskGroup() as tasks:
            await _Worker(context, loaders, tasks, machine or name, started_at or get_time()).run(
                drain or asyncio.Event()
            )


@dataclass(slots=True)
class _Campaign:
    plan_file: FileRef
    announced: bytes
    faults: LocalFaults  # A campaign's code can cause a fault, which must not stop the others (R26).
    task: asyncio.Task[None] | None = None
    runner: CampaignRunner | None = None  # Set once the plan is loaded.


class _Worker:
    def __init__(
        self,
        context: WorkerContext,
        loaders: LoaderPool,
        tasks: asyncio.TaskGroup,
        machine: str,
        started_at: float,
    ) -> None:
        self._context = context
        self._machine = machine
        time_limit_s = context.resources.time_limit_s or math.inf
        self._drain_at = started_at + DRAIN_START_SHARE * time_limit_s
        self._deadline = started_at + time_limit_s
        self._tasks = tasks
        self._loaders = loaders
        self._campaigns: dict[str, _Campaign] = {}  # Oldest first.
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
        for runner in self._list_runners():
            runner.start_drain()
        while any(runner.has_leases for runner in self._list_runners()) and get_time() < self._deadline:
            await asyncio.sleep(DRAIN_CHECK_INTERVAL_S)
        polling_task.cancel()
        self._record_checker.cancel_check()
        await self._context.poller.leave_site(self._build_poll())
        for name in list(self._campaigns):
            self._end_campaign(name)

    def _list_runners(self) -> list[CampaignRunner]:
        return [campaign.runner for campaign in self._campaigns.values() if campaign.runner]

    def _apply_reply(self, reply: PollReply) -> None:
        if reply.record_check:
            self._record_checker.start_check(reply.record_check)
        parts = {part.plan: part for part in (reply, *reply.others) if part.plan}
        for name in [name for name, item in self._campaigns.items() if item.plan_file not in parts]:
            self._end_campaign(name)
        for plan_file, part in parts.items():
            if (campaign := self._campaigns.get(plan_file.campaign)) and campaign.runner:
                if part.pipeline:
                    campaign.announced = hash_pipeline(plan_file, part.pipeline)
                campaign.runner.apply_reply(part)
            elif part.pipeline:
                self._start_campaign(plan_file, part.pipeline)

    def _build_poll(self) -> PollRequest:
        first, *others = map(self._build_part, self._campaigns.values() or [None])
        return replace(first, others=tuple(others)) if others else first

    def _build_part(self, campaign: _Campaign | None) -> PollRequest:
        problem = campaign.faults.get_problem() if campaign else None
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
            announced=campaign.announced if campaign else None,
            announced_campaign=campaign.plan_file.campaign if campaign else None,
            resources=self._context.resources,
            machine=self._machine,
            remaining_s=max(0.0, self._deadline - get_time()) if self._deadline < math.inf else None,
            is_draining=self._is_draining,
            record_check=self._record_checker.state,
        )
        return campaign.runner.build_poll(request) if campaign and campaign.runner else request

    def _start_campaign(self, plan_file: FileRef, pipeline: PipelineSpec) -> None:
        self._end_campaign(plan_file.campaign)
        campaign = _Campaign(plan_file, hash_pipeline(plan_file, pipeline), LocalFaults())
        self._campaigns[plan_file.campaign] = campaign
        if not self._is_draining:
            campaign.task = self._tasks.create_task(self._run_campaign(campaign, pipeline))

    def _end_campaign(self, name: str) -> None:
        if (campaign := self._campaigns.pop(name, None)) and campaign.task:
            campaign.task.cancel()
            if campaign.runner:
                campaign.runner.release_slots()

    async def _run_campaign(self, campaign: _Campaign, pipeline: PipelineSpec) -> None:
        plan_file = campaign.plan_file
        with self._loaders.open_loader(plan_file) as loader:
            context = dataclasses.replace(self._context, faults=campaign.faults, loader=loader)
            # `hold_s` grows with the fleet, whose simultaneous start would overflow the handshake queues.
            await asyncio.sleep(uniform(0, 2 * (context.poller.hold_s - MIN_HOLD_S)))
            plan, expander = await _load_plan(context, plan_file)
            versions = VersionTracker(context, pipeline)
            await versions.load_version()
            async with asyncio.TaskGroup() as tasks:
                campaign.runner = CampaignRunner(context, plan_file, plan, expander, versions, tasks)
                logger.info("%s loaded campaign %s", context.worker_id, plan_file.campaign)
                context.poller.request_poll(0.0)
                await campaign.runner.run()


async def _load_plan(context: WorkerContext, plan_file: FileRef) -> tuple[Plan, PlanExpander]:
    backoff = Backoff(*PLAN_RETRY_DELAYS_S)
    stores = itertools.chain([context.front_end.target], itertools.cycle(context.store_names))
    while True:
        try:
            contents = await context.stores.read_document(plan_file, next(stores))
            context.faults.end_suspension()
            return await context.loader.decode_plan(contents)
        except RpcError as error:
            context.faults.suspend_worker(f"cannot read the plan of {plan_file.campaign}: {error}")
        except ValueError as error:
            raise InputError(f"campaign {plan_file.campaign}: {error}") from error
        await asyncio.sleep(backoff.record_failure())
