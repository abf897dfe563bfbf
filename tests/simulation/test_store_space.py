"""Jobs that outrun their acceptance leave the stores the space that acceptance needs (R15)."""

import asyncio
import itertools

import numpy as np
import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode
from skyledger.plan.builder import assemble_plan
from skyledger.protocol.sites import OFFER_BLOCK
from tests.simulation.cluster import run_cluster
from tests.simulation.scripting import count_done_jobs, wait_until_blocked
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, SITES, SKY, Settings

pytestmark = pytest.mark.slow

IMAGE_BYTES = 24_000
CAPACITY_BYTES = 1_500_000  # For each store. Lyra's share of the results needs twice as much.


def build_settings(*, keep_intermediates=False, fence_after_s=3600.0, pipeline=(), **options):
    return Settings(
        exposure_count=1920,
        liveness_timeout_s=200.0,
        policy=Policy(keep_intermediates=keep_intermediates, fence_after_s=fence_after_s),
        pipeline={"job_seconds": 0.3, "image_bytes": IMAGE_BYTES, **dict(pipeline)},
        **options,
    )


class LimitedDisks:
    """Gives a site's disks a capacity, to which deleted files return their space."""

    def __init__(self, cluster, site, capacity_bytes=CAPACITY_BYTES):
        stores = cluster.list_hosts(site, Role.STORE)
        shared = cluster.filesystems.get(site)
        self._disks = [shared.disk] if shared else [host.disk for host in stores]
        self._capacity_bytes = capacity_bytes
        self.min_free_bytes = capacity_bytes  # The sum over the disks, divided by their number.
        self._task = asyncio.create_task(self._update_free_bytes())

    async def _update_free_bytes(self):
        while True:
            for disk in self._disks:
                used_bytes = sum(len(disk.read_file(path)) for path in disk.list_files())
                disk.set_full(free_bytes=max(0, self._capacity_bytes - used_bytes))
            mean_bytes = sum(disk.get_free_bytes() for disk in self._disks) / len(self._disks)
            self.min_free_bytes = min(self.min_free_bytes, mean_bytes)
            await asyncio.sleep(0.5)


async def submit_small_shards(cluster):
    plan = cluster.plan
    exposures = plan.exposures.select_rows(np.arange(0, plan.exposure_count, 8))
    cluster.plan, cluster.has_one_plan = assemble_plan(exposures, plan.camera, SKY, plan.pipeline), False
    await cluster.submit_campaign()


async def has_space_problem(cluster):
    problems = (await cluster.operators[LYRA].get_status()).problems
    return any(f"the stores of {LYRA} have little free space" in problem for problem in problems)


def test_jobs_that_outrun_their_acceptance_do_not_fill_the_stores():
    async def run_script(cluster):
        cluster.fabric.refusals.append((lambda event: event.method is OFFER_BLOCK, ErrorCode.OVERLOADED))
        disks.extend(host.disk for host in cluster.list_hosts(LYRA, Role.STORE))
        for disk in disks:
            disk.set_full(free_bytes=300_000)
        await asyncio.sleep(2)  # The stores report their free space.
        await cluster.submit_campaign()
        await asyncio.sleep(20)
        assert await has_space_problem(cluster)

    disks, pipeline = [], {"job_seconds": 0.1, "image_bytes": IMAGE_BYTES}
    policy = Policy(keep_intermediates=False)
    run_cluster(run_script, Settings(shares=ONLY_LYRA, policy=policy, pipeline=pipeline))
    assert min(disk.get_free_bytes() for disk in disks) > IMAGE_BYTES


@pytest.mark.parametrize("storage_sites", [(), (LYRA,)], ids=["disks", "site_storage"])
def test_cut_off_site_uses_most_of_its_space_and_then_finishes(storage_sites):
    async def run_script(cluster):
        disks = LimitedDisks(cluster, LYRA, capacity_bytes)
        await submit_small_shards(cluster)
        await cluster.wait_until(lambda: count_done_jobs(cluster, LYRA), "a job is done")
        cluster.isolate_site(LYRA)
        await asyncio.sleep(60)
        assert 0.03 < disks.min_free_bytes / capacity_bytes < 0.25
        assert await has_space_problem(cluster)
        cluster.find_leader(LYRA).lose_power()
        await asyncio.sleep(20)
        cluster.heal_site(LYRA)
        await cluster.wait_for_acceptance()
        assert disks.min_free_bytes > 0 and not await has_space_problem(cluster)

    capacity_bytes = CAPACITY_BYTES * (3 if storage_sites else 2) // 2
    run_cluster(run_script, build_settings(storage_sites=storage_sites))


def test_sites_with_small_disks_finish_on_slow_links():
    async def run_script(cluster):
        disks = [LimitedDisks(cluster, site) for site in SITES]
        for pair in itertools.combinations(SITES, 2):
            cluster.fabric.set_bandwidth(*pair, 100_000)
        await submit_small_shards(cluster)
        await cluster.wait_for_acceptance()
        assert all(item.min_free_bytes > 0 for item in disks)

    run_cluster(run_script, build_settings())


def test_campaign_that_keeps_its_intermediates_can_use_nearly_all_space():
    async def run_script(cluster):
        disks = LimitedDisks(cluster, LYRA, capacity_bytes := 8_600_000)
        cluster.add_worker(LYRA, 8)  # The other sites have none, so no shard moves.
        await submit_small_shards(cluster)
        await cluster.wait_for_acceptance()
        assert disks.min_free_bytes < 0.1 * capacity_bytes

    run_cluster(run_script, build_settings(keep_intermediates=True, shares=ONLY_LYRA, worker_count=0))


def test_sites_that_wait_for_space_take_over_the_inputs_of_a_lost_site():
    async def run_script(cluster):
        disks = [LimitedDisks(cluster, site) for site in SITES[:2]]
        await submit_small_shards(cluster)
        cluster.destroy_site(NORTHMOOR)
        await cluster.wait_for_acceptance()
        assert all(item.min_free_bytes > 0 for item in disks)

    run_cluster(run_script, build_settings(fence_after_s=60.0))


def test_campaign_is_blocked_if_the_space_is_held_by_shards_with_failed_jobs():
    async def run_script(cluster):
        LimitedDisks(cluster, LYRA)
        await submit_small_shards(cluster)
        await wait_until_blocked(cluster)
        assert await has_space_problem(cluster)

    run_cluster(run_script, build_settings(shares=ONLY_LYRA, pipeline={"permanent_failure_rate": 0.05}))


@pytest.mark.parametrize("capacity_bytes", [900_000, 1_000_000])
def test_campaign_finishes_with_small_disks(capacity_bytes):
    run_campaign_with_small_disks(capacity_bytes)


@pytest.mark.parametrize("seed", [0, 2])
def test_only_site_with_jobs_finishes_with_very_small_disks(seed):
    run_campaign_with_small_disks(800_000, seed)


def run_campaign_with_small_disks(capacity_bytes, seed=0):
    async def run_script(cluster):
        LimitedDisks(cluster, LYRA, capacity_bytes)
        await asyncio.sleep(2)
        await submit_small_shards(cluster)
        await asyncio.sleep(120)
        await cluster.wait_for_acceptance()

    run_cluster(run_script, build_settings(shares=ONLY_LYRA, seed=seed))
