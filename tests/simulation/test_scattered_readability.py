"""Rebalancing with raw images that only some sites can read."""

import asyncio

import numpy as np
import pytest

from skyledger.config.campaign import Policy
from skyledger.plan.builder import assemble_plan
from tests.simulation.cluster import run_cluster
from tests.simulation.scripting import count_done_jobs
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, SKY, WESTHAVEN, Settings

pytestmark = pytest.mark.slow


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
        async with asyncio.timeout(200):
            while count_done_jobs(cluster) < sum(cluster.plan.graph.job_counts):
                await asyncio.sleep(1)

    run_cluster(
        run_script,
        Settings(worker_count=0, exposure_count=1920, policy=Policy(), pipeline={"job_seconds": 1}),
    )
