import asyncio

import pytest

from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.store.local_inventory import LocalInventory
from tests.simulation.loop import get_current_process
from tests.store.harness import MEGABYTE, measure_duration, simulate_test, start_cluster, wait_for_heartbeats

LINK = ("lyra", "westhaven")


async def start_linked_sites(bytes_per_s):
    cluster = await start_cluster(sites=LINK)
    cluster.fabric.set_bandwidth(*LINK, bytes_per_s)
    return cluster


async def time_transfer(cluster, files, purpose=Purpose.INPUT, priority=0.0) -> float:
    duration_s, results = await measure_duration(
        cluster.ensure_replicas("westhaven", files, FetchOptions(("lyra",), purpose, priority))
    )
    assert set(results) == {Availability.HELD}
    return duration_s


async def put_blocks(cluster, block_count, file_count, size):
    return [
        file for block in range(block_count) for file in await cluster.put_many_files(file_count, size, block)
    ]


@pytest.mark.slow
@simulate_test
async def test_window_grows_to_a_fast_link_within_a_few_round_trips():
    cluster = await start_linked_sites(1250 * MEGABYTE)
    assert await time_transfer(cluster, await cluster.put_many_files(1, 40 * MEGABYTE)) < 1.5


@pytest.mark.slow
@simulate_test
async def test_stores_share_a_slow_link_through_resets():
    cluster = await start_linked_sites(2 * MEGABYTE)
    files = await put_blocks(cluster, 20, 10, 200_000)
    transfer = asyncio.create_task(time_transfer(cluster, files))
    while (await asyncio.wait([transfer], timeout=7))[1]:
        for store in cluster.list_stores("lyra"):
            cluster.fabric.reset_connections(store)
    await wait_for_heartbeats()
    assert transfer.result() < 20 / 0.9
    assert cluster.fabric.byte_counts[LINK] < 1.05 * 40 * MEGABYTE
    assert cluster.sum_link_counter("input_bytes") == 40 * MEGABYTE
    assert cluster.sum_link_counter("backlog_bytes") == 0


@pytest.mark.slow
@simulate_test
async def test_repeated_request_raises_priority_and_the_link_queue_is_short():
    cluster = await start_linked_sites(2 * MEGABYTE)
    files = await put_blocks(cluster, 20, 10, 100_000)
    transfer = asyncio.create_task(time_transfer(cluster, files))
    await asyncio.sleep(4)
    pending = [file for file in files if not cluster.list_holders(file, "westhaven")]
    assert await time_transfer(cluster, pending[-1:], priority=1.0) < 1.0
    assert await transfer > 10


@pytest.mark.slow
@simulate_test
async def test_checkpoint_has_a_share_and_repair_goes_last():
    cluster = await start_linked_sites(2 * MEGABYTE)
    counts = {Purpose.INPUT: 100, Purpose.CHECKPOINT: 10, Purpose.REPAIR: 10}
    files = [
        await cluster.put_many_files(count, 200_000 + index) for index, count in enumerate(counts.values())
    ]
    input_s, checkpoint_s, repair_s = await asyncio.gather(
        *(time_transfer(cluster, group, purpose) for group, purpose in zip(files, counts, strict=True))
    )
    assert 2 < checkpoint_s < 4.5 < input_s < repair_s


@simulate_test
async def test_large_file_resumes_after_the_receiver_restarts():
    cluster = await start_linked_sites(2 * MEGABYTE)
    file, contents = await cluster.put_file(10 * MEGABYTE)
    transfer = asyncio.create_task(time_transfer(cluster, [file]))
    await asyncio.sleep(3)
    transfer.cancel()
    await cluster.restart_stores(cluster.list_stores("westhaven"), loses_power=False)
    await time_transfer(cluster, [file])
    assert cluster.fabric.byte_counts[LINK] < 1.05 * file.size
    assert await cluster.connect_client("westhaven").read_file(file) == contents


@simulate_test
async def test_slow_replica_is_hedged(monkeypatch):
    cluster = await start_linked_sites(20 * MEGABYTE)
    files = await cluster.put_many_files(20, 200_000)
    slow_store = cluster.list_holders(files[0])[0]
    read_ranges = LocalInventory.read_ranges

    async def read_with_delay(inventory, requests):
        await asyncio.sleep(20 if get_current_process().name == slow_store else 0)
        return await read_ranges(inventory, requests)

    monkeypatch.setattr(LocalInventory, "read_ranges", read_with_delay)
    assert await time_transfer(cluster, files) < 4
    await asyncio.sleep(25)
    assert 0 < cluster.sum_link_counter("repeated_bytes") < MEGABYTE


@pytest.mark.slow
@simulate_test
async def test_silent_replica_costs_one_silence_timeout():
    cluster = await start_linked_sites(20 * MEGABYTE)
    files = await cluster.put_many_files(60, 200_000)
    cluster.processes[cluster.list_holders(files[0])[0]].pause()
    assert await time_transfer(cluster, files[:20]) < 4
    for file in files[20:]:
        assert await time_transfer(cluster, [file]) < 0.5
        await asyncio.sleep(1)


@pytest.mark.slow
@pytest.mark.parametrize("is_detour_faster", [True, False])
@simulate_test
async def test_detour_is_kept_only_if_it_is_faster(is_detour_faster):
    cluster = await start_cluster()
    cluster.fabric.set_bandwidth(*LINK, MEGABYTE)
    cluster.fabric.set_bandwidth("lyra", "northmoor", (4 if is_detour_faster else 1) * MEGABYTE)
    await time_transfer(cluster, await cluster.put_many_files(40, MEGABYTE))
    detour_share = cluster.fabric.byte_counts["lyra", "northmoor"] / (40 * MEGABYTE)
    assert detour_share > 0.6 if is_detour_faster else detour_share < 0.15


@simulate_test
async def test_slow_link_is_used_fully_with_a_short_queue():
    cluster = await start_linked_sites(bytes_per_s := 50_000)
    files = await put_blocks(cluster, 6, 2, 100_000) + await put_blocks(cluster, 6, 10, 5_000)
    transfer = asyncio.create_task(time_transfer(cluster, files))
    streams = cluster.fabric.topology.links[LINK]._queues
    while (await asyncio.wait([transfer], timeout=0.25))[1]:
        assert sum(stream.queued_bytes for stream in streams) < 2 * bytes_per_s
    assert transfer.result() < 1.15 * sum(file.size for file in files) / bytes_per_s


@simulate_test
async def test_delay_that_slices_do_not_shorten_costs_no_throughput(monkeypatch):
    cluster = await start_linked_sites(20 * MEGABYTE)
    first_file, second_file = await cluster.put_many_files(2, MEGABYTE)
    read_ranges = LocalInventory.read_ranges

    async def read_with_delay(inventory, requests):
        await asyncio.sleep(1.2 if get_current_process().name.startswith("lyra") else 0)
        return await read_ranges(inventory, requests)

    monkeypatch.setattr(LocalInventory, "read_ranges", read_with_delay)
    two_chunk_duration_s = 1.35 * MEGABYTE / (64 << 10)
    assert await time_transfer(cluster, [first_file]) < two_chunk_duration_s + 12
    assert await time_transfer(cluster, [second_file]) < 1.1 * two_chunk_duration_s
