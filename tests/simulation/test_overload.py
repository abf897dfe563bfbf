"""R15: a site keeps its throughput during an overload of each resource, and then recovers."""

import asyncio
from collections import Counter
from unittest import mock

import pytest

from skyledger.protocol.frontend import RELAY_POLLS
from skyledger.protocol.store import PUT_PIECES
from skyledger.protocol.work import POLL_WORK
from skyledger.system.clock import get_time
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
from tests.simulation.scripting import count_done_jobs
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


@pytest.mark.slow
def test_saturated_stores_keep_their_throughput_with_more_workers():
    slowdown = 400
    expected_job_count = measure_overload(Bottleneck.STORES, 9, slowdown)["done"]
    job_count = measure_overload(Bottleneck.STORES, 150, slowdown)["done"]
    assert job_count > expected_job_count / 2 > 0
    assert job_count > expected_job_count  # Nine workers leave the stores some capacity.


@pytest.mark.slow
def test_saturated_store_is_never_reported_as_down():
    async def run_script(cluster):
        await cluster.submit_campaign()
        for _ in range(30):
            cluster.add_worker(LYRA, 1)
        await asyncio.sleep(NORMAL_JOB_S / 2)
        limit_capacity(cluster, Bottleneck.STORES, LYRA, 400)
        cluster.fabric.observers.append(
            lambda event: event.method is RELAY_POLLS and replies.append(event.reply)
        )
        await asyncio.sleep(2 * NORMAL_JOB_S)

    replies = []
    run_cluster(run_script, Overload(Bottleneck.STORES, worker_count=10).build_settings())
    assert {reply.down_stores for reply in replies if reply} == {()}


@pytest.mark.slow
@mock.patch("skyledger.frontend.workers.HEARTBEATS_PER_S", 0.05)  # As in a large fleet, `hold_s` is 20 s.
@mock.patch("skyledger.worker.service.uniform", lambda *_: 0.0)
def test_worker_of_a_large_fleet_learns_of_a_paused_store_from_the_leader():
    async def run_script(cluster):
        await cluster.submit_campaign()
        cluster.add_worker(LYRA, 1)
        poll = await cluster.wait_for_event(lambda event: event.method is POLL_WORK and event.reply)
        put = await cluster.wait_for_event(
            lambda event: (
                event.method is PUT_PIECES and event.source == poll.source and event.target != poll.target
            )
        )
        job_count, paused_at = count_done_jobs(cluster), get_time()
        cluster.hosts[put.target].process.pause()
        await cluster.wait_until(lambda: count_done_jobs(cluster) > job_count, "the job is done")
        assert 3.5 < get_time() - paused_at < 15  # It polls after 10 s, and its own timeout is 40 s.

    run_cluster(run_script, Overload(Bottleneck.STORES, worker_count=10).build_settings())
