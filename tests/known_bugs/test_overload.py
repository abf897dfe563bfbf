"""Open violations of R15: overload delays, and a busy process is not a dead one."""

import asyncio
from collections import Counter

import pytest
from tests.simulation.cluster import run_cluster
from tests.simulation.overload import NORMAL_JOB_S, WARM_UP_S, Bottleneck, LoadMeter, Overload, limit_capacity
from tests.simulation.settings import LYRA

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


def measure_overload(bottleneck, worker_count, slowdown):
    """Return the increase of `LoadMeter`'s counts during 80 s with `slowdown`."""

    async def run_script(cluster):
        await cluster.submit_campaign()
        for _ in range(worker_count):
            cluster.add_worker(LYRA, 1)
            await asyncio.sleep(NORMAL_JOB_S / worker_count)
        await asyncio.sleep(WARM_UP_S)
        limit_capacity(cluster, bottleneck, LYRA, slowdown)
        counts.update(await LoadMeter(cluster, bottleneck).measure_period(80))

    counts = Counter()
    run_cluster(run_script, Overload(bottleneck).build_settings())
    return counts


@pytest.mark.xfail(raises=AssertionError, reason="2.18: stores collapse at a twentieth of the sizing")
def test_saturated_stores_keep_their_throughput_with_more_workers():
    slowdown = 800  # With 50 workers for each store, that is 40,000 workers for each core.
    expected_job_count = measure_overload(Bottleneck.STORES, 9, slowdown)["done"]
    assert measure_overload(Bottleneck.STORES, 150, slowdown)["done"] > expected_job_count / 2


@pytest.mark.xfail(raises=AssertionError, reason="2.18: a leader with callbacks of over 0.5 s is deposed")
def test_leader_that_applies_entries_slowly_is_not_deposed():
    slowdown = 10_000  # 1 s for each entry, on every registry node, so an election gains nothing.
    assert measure_overload(Bottleneck.LEADER, 9, slowdown)["term"] == 0
