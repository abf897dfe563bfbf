"""R15: a site keeps its throughput during an overload of each resource, and then recovers."""

import asyncio
from collections import Counter

import pytest

from tests.simulation.cluster import run_cluster
from tests.simulation.overload import (
    NORMAL_JOB_S,
    WARM_UP_S,
    Bottleneck,
    LoadMeter,
    Overload,
    PowerLoss,
    limit_capacity,
    simulate_overload,
)
from tests.simulation.settings import LYRA

# An overload takes minutes of CPU time. Its limits are in virtual time, so this one only catches a hang.
pytestmark = pytest.mark.timeout(1200)


@pytest.mark.slow
@pytest.mark.parametrize("bottleneck", Bottleneck)
def test_overload_causes_no_collapse(bottleneck: Bottleneck) -> None:
    simulate_overload(Overload(bottleneck))


@pytest.mark.slow
def test_a_site_with_saturated_disks_recovers_from_a_power_loss() -> None:
    simulate_overload(Overload(Bottleneck.DISKS, seed=6648, load_factor=8.0, power_loss=PowerLoss.SITE))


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


@pytest.mark.slow
def test_leader_that_applies_entries_slowly_is_not_deposed():
    slowdown = 10_000  # 1 s for each entry, on every registry node, so an election gains nothing.
    assert measure_overload(Bottleneck.LEADER, 9, slowdown)["term"] == 0
