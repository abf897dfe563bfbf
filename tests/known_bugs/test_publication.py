"""Open violations of the promise that one failed store stops no publication."""

import asyncio

import pytest
from skyledger.config.cluster import Role
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import SITES, Settings

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="2.15: only one site has `pack_copies` stores")
def test_campaign_publishes_while_one_of_two_stores_is_dead_at_two_sites():
    async def run_script(cluster):
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        for site in SITES[1:]:
            cluster.list_hosts(site, Role.STORE)[1].kill()
        await asyncio.sleep(15)
        await cluster.publish_release()

    run_cluster(run_script, Settings(store_count=2, liveness_timeout_s=75.0, pipeline={"job_seconds": 0.1}))
