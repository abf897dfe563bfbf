"""Acceptance does not wait for a receiving store or site that answers but transfers nothing."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.handoff.link import InboundLink
from skyledger.protocol.files import FileKind
from skyledger.registry.outbound import IDLE_TIMEOUT_S
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.invariants.files import get_site
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import count_done_jobs
from tests.simulation.settings import LYRA, ONLY_LYRA, Settings

SLOW_SHARD_INDEX = 3  # In the order of transfer. The first shard has a checkpoint of its own.


@pytest.mark.slow
@pytest.mark.parametrize("scope", ["store", "site"])
def test_stuck_receiver_does_not_block_acceptance(scope: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def fetch_or_hang(link, file, *arguments):
        if file.kind != FileKind.DOCUMENT:
            store = get_current_process().name
            receivers.append(store if scope == "store" else get_site(store))
            if receivers[-1] == receivers[0]:  # A fixed one might never be chosen.
                await asyncio.Event().wait()
        return await fetch_file(link, file, *arguments)

    async def run_script(cluster: SimulatedCluster) -> None:
        for _ in range(3):
            cluster.add_worker(LYRA, 10)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()

    fetch_file, receivers = InboundLink.fetch_file, []
    monkeypatch.setattr(InboundLink, "fetch_file", fetch_or_hang)
    settings = Settings(
        worker_count=0,
        shares=ONLY_LYRA,
        policy=Policy(),
        liveness_timeout_s=3 * IDLE_TIMEOUT_S,
        pipeline={"job_seconds": 0.1},
    )
    run_cluster(run_script, settings)
    assert len(set(receivers)) > 1


@pytest.mark.slow
def test_slow_patch_block_does_not_delay_the_acceptance_of_other_shards(monkeypatch):
    async def fetch_or_hang(link, file, *arguments):
        if file.kind == FileKind.PUBLISHED:
            if file.block not in fetched_shards:
                fetched_shards.append(file.block)
            if fetched_shards.index(file.block) == SLOW_SHARD_INDEX:
                await asyncio.Event().wait()
        return await fetch_file(link, file, *arguments)

    async def run_script(cluster):
        cluster.add_worker(LYRA, 30)
        await cluster.submit_campaign()
        graph = cluster.plan.graph
        await cluster.wait_until(
            lambda: count_done_jobs(cluster) == sum(graph.job_counts), "all jobs are done"
        )
        await asyncio.sleep(3 * IDLE_TIMEOUT_S)
        records = await cluster.operators[LYRA].get_records()
        unaccepted_shards = [shard for shard in range(graph.shard_count) if not records.blocks[shard].seal]
        assert unaccepted_shards == [fetched_shards[SLOW_SHARD_INDEX]]  # No block reads a patch block.

    fetch_file, fetched_shards = InboundLink.fetch_file, []
    monkeypatch.setattr(InboundLink, "fetch_file", fetch_or_hang)
    run_cluster(
        run_script,
        Settings(
            worker_count=0,
            shares=ONLY_LYRA,
            policy=Policy(),
            pipeline={"job_seconds": 0.1, "image_bytes": 24_000},
        ),
    )
