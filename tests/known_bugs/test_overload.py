"""Open violations of R15: overload delays."""

import asyncio

import pytest
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.sites import OFFER_BLOCK
from tests.simulation.cluster import run_cluster
from tests.simulation.overload import Bottleneck
from tests.simulation.settings import LYRA, ONLY_LYRA, SITES, Settings
from tests.simulation.test_overload import measure_overload
from tests.simulation.test_store_space import (
    LimitedDisks,
    build_settings,
    submit_small_shards,
)

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.timeout(1200)
@pytest.mark.xfail(
    raises=AssertionError, reason="2.18: about one schedule in six finishes a little too few jobs"
)
def test_saturated_stores_keep_their_throughput_at_a_twentieth_of_their_sizing():
    slowdown = 400  # With 100 workers for each store, that is 40,000 workers for each core.
    expected_job_count = measure_overload(Bottleneck.STORES, 9, slowdown)["done"]
    assert measure_overload(Bottleneck.STORES, 300, slowdown)["done"] >= 0.9 * expected_job_count


@pytest.mark.timeout(1200)
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="2.18: handshakes after timeouts take all time")
def test_stores_that_suddenly_need_over_a_second_for_a_handshake_keep_working():
    slowdown = 800  # With 50 workers for each store, that is 40,000 workers for each core.
    expected_job_count = measure_overload(Bottleneck.STORES, 9, slowdown)["done"]
    assert measure_overload(Bottleneck.STORES, 150, slowdown)["done"] > expected_job_count / 2


@pytest.mark.xfail(raises=AssertionError, reason="2.19: the disks fill before a heartbeat reports their size")
def test_jobs_that_outrun_their_acceptance_do_not_fill_the_stores():
    async def run_script(cluster):
        await cluster.submit_campaign()
        cluster.fabric.refusals.append((lambda event: event.method is OFFER_BLOCK, ErrorCode.OVERLOADED))
        disks.extend(host.disk for host in cluster.list_hosts(LYRA, Role.STORE))
        for disk in disks:
            disk.set_full(free_bytes=300_000)
        await asyncio.sleep(20)

    disks, pipeline = [], {"job_seconds": 0.1, "image_bytes": 24_000}
    policy = Policy(keep_intermediates=False)
    run_cluster(run_script, Settings(shares=ONLY_LYRA, policy=policy, pipeline=pipeline))
    assert min(disk.get_free_bytes() for disk in disks) > pipeline["image_bytes"]


@pytest.mark.xfail(raises=AssertionError, reason="2.19: borders and other sites' copies ignore the reserve")
def test_sites_whose_stores_hold_two_large_shards_finish():
    async def run_script(cluster):
        for site in SITES:
            LimitedDisks(cluster, site, 800_000)
        await asyncio.sleep(2)
        await submit_small_shards(cluster)
        await cluster.wait_for_acceptance()

    run_cluster(run_script, build_settings(seed=370002))
