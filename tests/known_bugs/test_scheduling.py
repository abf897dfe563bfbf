"""Open bugs of checkpoints and rebalancing."""

import asyncio

import numpy as np
import pytest
from skyledger.config.campaign import Policy
from skyledger.handoff.link import InboundLink
from skyledger.plan.builder import assemble_plan
from skyledger.protocol.files import FileKind
from skyledger.registry.outbound import IDLE_TIMEOUT_S
from tests.simulation.cluster import run_cluster
from tests.simulation.scripting import count_done_jobs
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, SITES, SKY, WESTHAVEN, Settings

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

SLOW_SHARD_INDEX = 3  # In the order of transfer. The first shard has a checkpoint of its own.


@pytest.mark.xfail(raises=AssertionError, reason="2.19: one slow block delays its whole checkpoint")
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


@pytest.mark.xfail(
    raises=AssertionError, reason="2.22: a shard with one restricted image is never rebalanced"
)
def test_idle_sites_get_jobs_if_readable_at_is_scattered():
    async def run_script(cluster):
        plan = cluster.plan
        exposures = plan.exposures.select_rows(np.arange(0, plan.exposure_count, 6))  # Many small shards.
        ranks = exposures.ra.argsort().argsort()
        sites = [tuple(sorted(SITES)) if rank % 7 else (WESTHAVEN,) for rank in ranks]
        cluster.plan = assemble_plan(exposures.restrict_sites(sites), plan.camera, SKY, plan.pipeline)
        cluster.has_one_plan = False
        for site, slot_count in ((LYRA, 16), (WESTHAVEN, 1), (NORTHMOOR, 16)):
            cluster.add_worker(site, slot_count)
        await cluster.submit_campaign()
        # Westhaven needs 92 s for its restricted images, and the other sites under 30 s for all other jobs.
        await asyncio.sleep(200)
        assert count_done_jobs(cluster) == sum(cluster.plan.graph.job_counts)

    run_cluster(
        run_script,
        Settings(worker_count=0, exposure_count=1920, policy=Policy(), pipeline={"job_seconds": 1}),
    )
