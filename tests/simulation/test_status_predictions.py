"""The finish estimate and the release checklist against what then happens."""

import asyncio
import itertools

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.release.publish import publish_release
from skyledger.system.clock import get_time
from skyledger.system.errors import ReleaseRefusedError
from tests.dashboard.conftest import create_poller
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, WESTHAVEN, Settings

pytestmark = pytest.mark.slow

SETTINGS = {
    "registry_count": 1,
    "store_count": 2,
    "policy": Policy(fence_after_s=3600),
    "liveness_timeout_s": 600.0,
}


async def measure_estimates(cluster):
    """Return each estimate with the time that the campaign then took to complete. Check each bound."""
    await cluster.submit_campaign()
    estimates, bounds = [], []
    while (status := await cluster.operators[LYRA].get_status()).state != "complete":
        if status.remaining_s is not None:
            estimates.append((status.remaining_s, get_time(), status.done_job_count))
        elif not status.stale:
            bounds.append((status.min_remaining_s, get_time(), status.finish_limit))
        await asyncio.sleep(0.5)
    assert [item for item in bounds if not item[2] or item[0] > 1.2 * (get_time() - item[1]) + 2] == []
    return [(estimate_s, get_time() - time, count) for estimate_s, time, count in estimates]


def list_false_estimates(estimates):
    """The campaign is only a few jobs long, so the tolerance is a factor of 2, plus 5 s."""
    return [item for item in estimates if max(item[:2]) > 2 * min(item[:2]) + 5]


@pytest.mark.parametrize("link_bytes_per_s", [6_000, 15_000, 1e9])
def test_finish_estimate_is_accurate_or_absent_on_slow_links(link_bytes_per_s):
    async def run_script(cluster):
        for pair in itertools.combinations(SITES, 2):
            cluster.fabric.set_bandwidth(*pair, link_bytes_per_s)
        estimates = await measure_estimates(cluster)
        assert list_false_estimates(estimates) == []
        assert len(estimates) > 5 or link_bytes_per_s < 1e9

    run_cluster(run_script, Settings(**SETTINGS, pipeline={"job_seconds": 2.0, "image_bytes": 32_000}))


def test_finish_estimate_is_absent_while_a_cut_off_site_has_jobs():
    async def run_script(cluster):
        async def cut_off_site():
            await asyncio.sleep(3)
            cluster.isolate_site(NORTHMOOR)
            await asyncio.sleep(90)
            cluster.heal_site(NORTHMOOR)

        estimates, _ = await asyncio.gather(measure_estimates(cluster), cut_off_site())
        assert list_false_estimates(estimates) == []

    run_cluster(run_script, Settings(**SETTINGS, pipeline={"job_seconds": 2.0}))


@pytest.mark.parametrize(
    ("is_northmoor_cut_off", "stopped_store_sites", "is_publishable"),
    [
        (False, [], True),
        (True, [], True),
        (True, [WESTHAVEN], False),
        (False, [WESTHAVEN], True),
        (False, [NORTHMOOR, NORTHMOOR], True),
        (False, [WESTHAVEN, NORTHMOOR], True),
        (False, [LYRA], True),
        (False, [WESTHAVEN, WESTHAVEN, NORTHMOOR, NORTHMOOR], False),
        (False, [LYRA, LYRA], False),
    ],
)
def test_checklist_agrees_with_publication(is_northmoor_cut_off, stopped_store_sites, is_publishable):
    async def run_script(cluster):
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        poller = create_poller(cluster, LYRA)
        task = asyncio.create_task(poller.run())
        if is_northmoor_cut_off:
            cluster.isolate_site(NORTHMOOR)
        for site in set(stopped_store_sites):
            for host in cluster.list_hosts(site, Role.STORE)[: stopped_store_sites.count(site)]:
                host.kill()
        await asyncio.sleep(10)
        view = poller.view
        task.cancel()
        try:
            await publish_release(cluster.operators[LYRA])
            assert is_publishable
        except ReleaseRefusedError:
            assert not is_publishable
        assert all(check.is_met is not False for check in view.checklist) == is_publishable, view.checklist
        assert (view.next_step == "run `skyledger release publish`") == is_publishable

    run_cluster(run_script, Settings(**SETTINGS))
