"""Helpers for scripted scenarios. Every invariant is checked in them, as in the random seeds."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from skyledger.protocol.ledger import Reassign
from skyledger.protocol.records import MoveReason
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.settings import LYRA, Settings

Script = Callable[[SimulatedCluster], Awaitable[None]]


def simulate_cluster(**options: Any) -> Callable[[Script], Callable[[], None]]:
    """Turn a script into a test that runs it on a new cluster with `Settings(**options)`."""

    def decorate_script(script: Script) -> Callable[[], None]:
        def run_test() -> None:
            run_cluster(script, Settings(liveness_timeout_s=30.0, **options))

        return run_test

    return decorate_script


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
