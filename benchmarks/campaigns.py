"""Campaigns on a testbed of real processes, without publication."""

import asyncio
import contextlib
import dataclasses
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.harness import REPOSITORY
from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import Role
from skyledger.config.pipeline import PipelineConfig, StageConfig, resolve_pipeline
from skyledger.config.scenario import Scenario
from skyledger.pipeline.versions import pin_pipeline
from skyledger.plan.plan import Plan
from skyledger.protocol.operator import Status
from skyledger.specs.pipeline import StageSpec
from skyledger.system.concurrency import open_background_tasks
from skyledger.testbed.cluster import Testbed, open_testbed

POLL_INTERVAL_S = 0.05
STATUS_TIMEOUT_S = 120.0


def build_stage_config(stage: StageSpec) -> StageConfig:
    """Omit the fields that are derived at submission, such as the code digest."""
    names = set(StageConfig.__struct_fields__) & set(stage.__struct_fields__)
    return StageConfig(**{name: getattr(stage, name) for name in names})


def replace_pipeline(scenario: Scenario, pipeline: PipelineConfig) -> Scenario:
    """Return `scenario` with a pipeline whose modules the workers import from the repository."""
    campaign = replace(scenario.campaign, pipeline=pipeline)
    return replace(scenario, campaign=campaign, directory=str(REPOSITORY))


def restrict_to_first_site(scenario: Scenario, worker_count: int, slot_count: int = 1) -> Scenario:
    """The other sites get no jobs and no workers. They still vote in the ledger and issue receipts."""
    shares = {site: int(site == scenario.sites[0]) for site in scenario.sites}
    workers = {site: share * worker_count for site, share in shares.items()}
    testbed = replace(scenario.testbed, workers=workers, slots_per_worker=slot_count)
    return replace(scenario, campaign=replace(scenario.campaign, shares=shares), testbed=testbed)


def isolate_image_stage(
    scenario: Scenario, image: StageConfig, worker_count: int, slot_count: int = 1
) -> Scenario:
    """Return a one-site scenario whose patch jobs fetch one small output of each image and ignore it."""
    patch = StageConfig(("empty",), batch_function="benchmarks.pipelines:skip_patches", inputs=("psf",))
    parameters = resolve_pipeline(scenario.campaign.pipeline).parameters
    pipeline = PipelineConfig(image=image, patch=patch, parameters=parameters)
    return restrict_to_first_site(replace_pipeline(scenario, pipeline), worker_count, slot_count)


async def wait_for_status(operator: OperatorClient, condition: Callable[[Status], bool]) -> Status:
    while not condition(status := await operator.get_status(timeout_s=STATUS_TIMEOUT_S)):
        if status.campaign and status.problems:  # New site storage has a problem until its marker exists.
            raise RuntimeError(f"campaign {status.campaign!r} has problems: {status.problems}")
        await asyncio.sleep(POLL_INTERVAL_S)
    return status


@contextlib.asynccontextmanager
async def open_ready_testbed(scenario: Scenario, directory: Path) -> AsyncIterator[Testbed]:
    """Yield a testbed whose nodes all answer. The body fails if one exits, or on the scenario's timeout."""
    config = scenario.testbed

    def is_ready(status: Status) -> bool:
        site = status.sites[status.observer]
        expected_counts = config.store_nodes, config.count_nodes(status.observer, Role.WORKER)
        return not status.stale and (site.store_count, site.worker_count) == expected_counts

    async with (
        open_testbed(scenario, directory) as testbed,
        open_background_tasks() as start_task,
        asyncio.timeout(config.timeout_s),
    ):
        start_task(testbed.supervise_processes(get_progress=lambda: None))
        for operator in testbed.operators.values():
            await wait_for_status(operator, is_ready)
        yield testbed


async def time_campaign(scenario: Scenario, plan: Plan, directory: Path) -> tuple[float, Counter[Role]]:
    """Return the seconds from submission until every job is done, and each role's CPU seconds in them."""
    # Without a code digest, workers would neither check the code nor inspect its environment.
    plan = dataclasses.replace(plan, pipeline=pin_pipeline(plan.pipeline, scenario.directory))
    async with open_ready_testbed(scenario, directory) as testbed:
        operator = testbed.operators[scenario.sites[0]]
        initial_cpu_s, started_at = _sum_cpu_seconds(testbed), time.monotonic()
        await operator.submit_campaign(scenario.campaign, plan)
        await wait_for_status(operator, lambda status: 0 < status.total_job_count == status.done_job_count)
        return time.monotonic() - started_at, _sum_cpu_seconds(testbed) - initial_cpu_s


def _sum_cpu_seconds(testbed: Testbed) -> Counter[Role]:
    cpu_s: Counter[Role] = Counter()
    for node in testbed.nodes:
        process = psutil.Process(node.process.pid)
        for member in (process, *process.children(recursive=True)):
            with contextlib.suppress(psutil.NoSuchProcess):
                times = member.cpu_times()
                cpu_s[node.role] += times.user + times.system
    return cpu_s
