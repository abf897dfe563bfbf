"""Helpers for scripted scenarios. Every invariant is checked in them, as in the random seeds."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from skyledger.protocol.ledger import Reassign
from skyledger.protocol.records import MoveReason
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.graphs import Graph
from tests.simulation.settings import LYRA, Settings

Script = Callable[[SimulatedCluster], Awaitable[None]]


def simulate_cluster(**options: Any) -> Callable[[Script], Callable[[], None]]:
    """Turn a script into a test that runs it on a new cluster with `Settings(**options)`."""

    def decorate_script(script: Script) -> Callable[[], None]:
        def run_test() -> None:
            run_cluster(script, Settings(liveness_timeout_s=30.0, **options))

        return run_test

    return decorate_script


def run_graph(
    graph: Graph, site_count: int = 3, script: Script | None = None, **options: Any
) -> SimulatedCluster:
    """Submit `graph`, run `script`, and require a release that verifies. `options` go to `Settings`."""

    async def run_campaign(cluster: SimulatedCluster) -> None:
        await cluster.submit_campaign()
        if script:
            await script(cluster)
        await approve_stages(cluster)
        await cluster.finish_campaign()
        await cluster.verify_release()

    defaults = {"shares": (1,) * site_count, "liveness_timeout_s": 60.0, "pipeline": {"job_seconds": 0.1}}
    return run_cluster(run_campaign, Settings(stage_graph=graph, **defaults | options))


async def approve_stages(cluster: SimulatedCluster) -> None:
    for stage in cluster.plan.graph.stages:
        if cluster.campaign.awaits_approval(cluster.plan.graph.stage_blocks[stage.name][0]):
            await cluster.approve_stage(stage.name)


def get_stage_owner(cluster: SimulatedCluster, stage_name: str) -> str:
    """Return the owner of the stage's first block, which is a survey stage's only one."""
    return cluster.campaign.records[cluster.plan.graph.stage_blocks[stage_name][0]].owner


async def wait_for_stage_start(cluster: SimulatedCluster, stage_name: str) -> None:
    await cluster.wait_until(lambda: cluster.pipeline.count_starts(stage_name), f"{stage_name} starts")


def count_done_jobs(cluster: SimulatedCluster, site: str | None = None) -> int:
    return cluster.monitor.registry.count_done_jobs(cluster.campaign, site)


def list_move_reasons(cluster: SimulatedCluster) -> list[MoveReason]:
    return [
        proposal.command.reason
        for proposal, decision in cluster.monitor.ledger.decisions
        if isinstance(proposal.command, Reassign) and not decision.refusal
    ]


async def start_submission(cluster: SimulatedCluster) -> asyncio.Task[None]:
    """Return once the ledger has the first campaign. Sites may act on it before the operator has a reply."""
    submission = asyncio.create_task(cluster.submit_campaign())
    await cluster.wait_for_event(lambda _: cluster.monitor.ledger.facts)
    return submission


async def start_campaign(cluster: SimulatedCluster, done_job_count: int = 12) -> None:
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: count_done_jobs(cluster) >= done_job_count, "the first jobs are done")


async def wait_until_blocked(cluster: SimulatedCluster) -> None:
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while (await cluster.operators[LYRA].get_status()).state != "blocked":
            await asyncio.sleep(0.5)
