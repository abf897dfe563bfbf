"""R9: a site's `done_job_count` falls only when done jobs are revoked."""

import asyncio
import contextlib
import itertools

import pytest

from skyledger.net.rpc import RpcError
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN

pytestmark = pytest.mark.slow
SITES = LYRA, WESTHAVEN, NORTHMOOR


async def record_statuses(client, statuses):
    while True:
        with contextlib.suppress(RpcError):
            statuses.append(await client.get_status())
        await asyncio.sleep(0.02)


@simulate_cluster(pipeline={"job_seconds": 1.0})
async def test_restarts_of_registry_nodes_lower_no_done_count(cluster):
    await start_campaign(cluster)
    statuses = {site: [] for site in SITES}
    tasks = [asyncio.create_task(record_statuses(cluster.operators[site], statuses[site])) for site in SITES]
    for site in SITES * 3:
        await asyncio.sleep(3)
        (leader := cluster.find_leader(site)).kill()
        await asyncio.sleep(1)
        leader.start()
    await cluster.wait_for_acceptance()
    for task in tasks:
        task.cancel()
    decreases = [
        (
            observer,
            site,
            earlier.sites[site].done_job_count,
            later.sites[site].done_job_count,
        )
        for observer, site in itertools.product(SITES, SITES)
        for earlier, later in itertools.pairwise(statuses[observer])
        if later.sites[site].done_job_count < earlier.sites[site].done_job_count
    ]
    assert not list_move_reasons(cluster)
    assert not decreases
