"""The production transport on simulated sockets, and the finite resources under it."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import pytest

from skyledger.system.clock import get_time
from tests.simulation.capacity import CALLBACK_S, SYNC_S
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import SimulatedProcess, run_simulation
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, WESTHAVEN


def run_in_process(coroutine, slowdown=1.0):
    async def run_process():
        process = SimulatedProcess()
        process.limit_capacity(lambda: slowdown)
        return await process.create_task(coroutine)

    return run_simulation(run_process())


def test_a_timer_waits_for_the_callbacks_of_a_busy_loop():
    async def measure_sleep():
        for _ in range(1000):
            asyncio.get_running_loop().call_soon(lambda: None)
        await asyncio.sleep(0.001)
        return get_time()

    assert run_in_process(measure_sleep(), slowdown=100) == pytest.approx(1000 * 100 * CALLBACK_S, rel=0.01)


def test_calls_queue_for_threads_and_for_the_device():
    disk, started_indexes = SimulatedDisk(), []
    disk.device.slowdown = 1 / SYNC_S

    def sync_disk(index):
        started_indexes.append(index)
        disk.sync_directory("")

    async def run_calls():
        loop, executor = asyncio.get_running_loop(), ThreadPoolExecutor(2)
        calls = [loop.run_in_executor(executor, sync_disk, index) for index in range(4)]
        await asyncio.sleep(0.5)
        assert sorted(started_indexes) == [0, 1]
        calls[1].cancel()
        calls[2].cancel()
        await calls[3]
        return get_time()

    assert run_in_process(run_calls()) == pytest.approx(3, abs=0.1)
    assert sorted(started_indexes) == [0, 1, 3]


@pytest.mark.slow
@simulate_cluster(has_finite_capacity=True)
async def test_a_campaign_publishes_through_a_relay_after_a_power_loss(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    cluster.fabric.cut_link(LYRA, WESTHAVEN)
    for host in cluster.list_hosts(LYRA):
        host.lose_power()
        host.start()
    await cluster.finish_campaign()
    assert not (await cluster.operators[LYRA].get_status()).sites[WESTHAVEN].stale


@pytest.mark.slow
def test_a_campaign_publishes_although_most_messages_exceed_a_frame(monkeypatch):
    @simulate_cluster(has_finite_capacity=True)
    async def run_campaign(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        await cluster.finish_campaign()

    for module in ("frames", "stream"):
        monkeypatch.setattr(f"skyledger.net.{module}.MAX_FRAME_BYTES", 128)
    run_campaign()
