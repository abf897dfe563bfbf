import asyncio
import copy
from types import SimpleNamespace

import pytest

from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.dashboard.poller import Poller
from tests.simulation.cluster import run_cluster
from tests.simulation.scripting import start_campaign
from tests.simulation.settings import Settings

FAILURE_CAUSE = '<img src="data:," alt="markup"> & no flat field'


@pytest.fixture(scope="session")
def snapshots():
    """The pollers' views and maps at stages of one simulated campaign, in which Northmoor is cut off."""
    snapshots = {}

    async def run_script(cluster):
        lyra, northmoor = (
            Poller(OperatorClient(cluster.connect_client(site, Role.READER), cluster.config))
            for site in ("lyra", "northmoor")
        )
        tasks = [asyncio.create_task(poller.run()) for poller in (lyra, northmoor)]

        async def take_snapshot(name, poller, predicate):
            await cluster.wait_until(lambda: poller.view.status and predicate(poller.view), name)
            snapshots[name] = SimpleNamespace(view=copy.deepcopy(poller.view), sky_map=poller.sky_map)

        await take_snapshot("idle", lyra, lambda view: not view.status.stale)
        await start_campaign(cluster, done_job_count=24)
        cluster.isolate_site("northmoor")
        await take_snapshot(
            "stale",
            lyra,
            lambda view: not view.status.stale and view.status.sites["northmoor"].stale and lyra.sky_map,
        )
        await take_snapshot(
            "cut off", northmoor, lambda view: view.status.stale and view.status.sites["lyra"].stale
        )
        await take_snapshot(
            "fenced", lyra, lambda view: view.status.reassigned_job_count and view.status.problems
        )
        for host in cluster.list_hosts("northmoor", Role.REGISTRY)[1:]:
            host.destroy()
        await take_snapshot(
            "leaderless",
            northmoor,
            lambda view: view.error and list(view.registry_nodes.values()).count(None) == 2,
        )
        for task in tasks:
            task.cancel()

    failing_jobs = {(exposure, 0): FAILURE_CAUSE for exposure in range(0, 24, 4)}
    policy = Policy(fence_after_s=5.0, reassign="all", max_attempts=1)
    run_cluster(
        run_script, Settings(policy=policy, pipeline={"job_seconds": 1.5, "failing_jobs": failing_jobs})
    )
    return snapshots
