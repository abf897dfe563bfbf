import asyncio
import copy
from functools import partial
from types import SimpleNamespace

import pytest
from pyroaring import BitMap

from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.dashboard.poller import Poller
from skyledger.protocol import control
from tests.simulation.cluster import run_cluster
from tests.simulation.scripting import start_campaign
from tests.simulation.settings import SITES, Settings
from tests.simulation.successors import build_variant_plan, submit_plan

CONCURRENT_NAMES = ("dr4", "trial-1", "trial-2")
FAILURE_CAUSE = '<img src="data:," alt="markup"> & no flat field'


def create_poller(cluster, site):
    return Poller(OperatorClient(cluster.connect_client(site, Role.READER), cluster.config))


@pytest.fixture(scope="session")
def snapshots():
    """The pollers' views and maps at stages of three simulations."""
    snapshots = {}

    async def record_snapshot(cluster, name, poller, predicate):
        await cluster.wait_until(lambda: poller.view.status and predicate(poller.view), name)
        snapshots[name] = SimpleNamespace(view=copy.deepcopy(poller.view), sky_map=poller.sky_map)

    async def run_campaigns(cluster):
        lyra = create_poller(cluster, "lyra")
        task, take_snapshot = asyncio.create_task(lyra.run()), partial(record_snapshot, cluster)
        await submit_plan(cluster, "dr1", build_variant_plan(cluster))
        await take_snapshot(
            "no workers",
            lyra,
            lambda view: [item.kind for item in view.problems] == ["no_workers"] * 3 and lyra.sky_map,
        )
        for site in SITES:
            cluster.add_worker(site, 4)
        await take_snapshot("blocked", lyra, lambda view: view.status.state == "blocked" and view.failures)
        cluster.pipeline.failing_jobs.clear()
        cluster.pipeline.job_seconds = 6.0  # Long enough for every site to measure its links.
        await submit_plan(cluster, "dr2", build_variant_plan(cluster, patch_code="b"), reuse_from="dr1")
        exclusion = control.ExcludeJobs([control.JobSet(0, BitMap([0]).serialize())])
        await cluster.operators["lyra"].commit_action("dr2", exclusion, "satellite trail")
        await take_snapshot(
            "successor",
            lyra,
            lambda view: (
                view.exclusions
                and view.status.remaining_s
                and lyra.sky_map
                and lyra.sky_map.campaign == "dr2"
            ),
        )
        await cluster.finish_campaign()
        await take_snapshot("published", lyra, lambda view: view.status.release)
        await submit_plan(cluster, "dr3", build_variant_plan(cluster, patch_code="c"))
        await cluster.wait_until(lambda: lyra.sky_map and lyra.sky_map.campaign == "dr3", "dr3 has a map")
        await cluster.operators["lyra"].commit_action("dr3", control.Cancel(), "wrong pipeline")
        await take_snapshot("cancelled", lyra, lambda view: view.status.state == "cancelled")
        task.cancel()

    async def run_outage(cluster):
        lyra, northmoor = (create_poller(cluster, site) for site in ("lyra", "northmoor"))
        tasks = [asyncio.create_task(poller.run()) for poller in (lyra, northmoor)]
        take_snapshot = partial(record_snapshot, cluster)
        await take_snapshot("idle", lyra, lambda view: not view.status.stale)
        await start_campaign(cluster, done_job_count=24)
        cluster.isolate_site("northmoor")
        await take_snapshot(
            "stale",
            lyra,
            lambda view: (
                not view.status.stale
                and view.status.sites["northmoor"].stale
                and lyra.sky_map
                and sum(link.route == "down" for link in view.links) == 4
            ),
        )
        await take_snapshot(
            "cut off", northmoor, lambda view: view.status.stale and view.status.sites["lyra"].stale
        )
        await take_snapshot("fenced", lyra, lambda view: view.status.reassigned_job_count and view.failures)
        for host in cluster.list_hosts("northmoor", Role.REGISTRY)[1:]:
            host.destroy()
        await take_snapshot(
            "leaderless",
            northmoor,
            lambda view: view.error and list(view.registry_nodes.values()).count(None) == 2,
        )
        for task in tasks:
            task.cancel()

    async def run_concurrent_campaigns(cluster):
        task = asyncio.create_task((lyra := create_poller(cluster, "lyra")).run())
        for name in CONCURRENT_NAMES:
            cluster.concurrent_settings[name] = cluster.settings
            await cluster.submit_campaign(name)
        await cluster.operators["lyra"].commit_action("trial-1", control.Pause())
        await asyncio.sleep(3)
        for name in CONCURRENT_NAMES:
            poller = lyra.select_poller(name)
            await record_snapshot(cluster, name, poller, lambda view, poller=poller: poller.sky_map)
        task.cancel()

    run_cluster(
        run_concurrent_campaigns,
        Settings(shares=(1,) * 10, store_count=2, worker_count=1, pipeline={"job_seconds": 2.0}),
    )
    failing_jobs = {(exposure, 0): FAILURE_CAUSE for exposure in range(0, 24, 4)}
    policy = Policy(fence_after_s=5.0, reassign="all", max_attempts=1)
    run_cluster(
        run_outage, Settings(policy=policy, pipeline={"job_seconds": 1.5, "failing_jobs": failing_jobs})
    )
    run_cluster(
        run_campaigns,
        Settings(policy=policy, worker_count=0, pipeline={"failing_jobs": {(0, 0): "no flat field"}}),
    )
    return snapshots
