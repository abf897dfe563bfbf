"""Open bugs of stores that lack routes."""

import asyncio
import itertools

import pytest
from skyledger.config.cluster import Role
from tests.simulation.cluster import run_cluster
from tests.simulation.network import Cut
from tests.simulation.settings import LYRA, WESTHAVEN, Settings

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="2.8: a store probes only its outgoing routes")
def test_status_names_stores_that_no_other_store_can_dial():
    async def run_script(cluster):
        for host, store in itertools.product(cluster.list_hosts(role=Role.STORE), stores):
            if host.name != store:
                cluster.fabric.cut_node_link(host.name, store, Cut.DIALS)
        await cluster.submit_campaign()
        await asyncio.sleep(70)
        problems.extend((await cluster.operators[WESTHAVEN].get_status()).problems)

    stores, problems = [f"{LYRA}-store-{index}" for index in range(2)], []
    run_cluster(run_script, Settings(pipeline={"job_seconds": 0.1}))
    assert all(store in " ".join(problems) for store in stores)
