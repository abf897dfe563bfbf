import asyncio
from contextlib import suppress

import pytest

from skyledger.net.rpc import RpcError
from skyledger.protocol.storage import Availability
from skyledger.store.container import open_container
from skyledger.store.layout import FILES_DIRECTORY, format_path, parse_name
from tests.store.harness import LOCAL, MEGABYTE, make_file, simulate_test, start_cluster, wait_for_heartbeats


@pytest.mark.parametrize("seed", range(12))
@simulate_test
async def test_power_loss_keeps_acknowledged_files_and_exposes_no_partial_file(seed):
    cluster = await start_cluster(sites=["lyra"], seed=seed)
    acknowledged = {}
    has_enough_files = asyncio.Event()

    async def upload_file(index):
        await asyncio.sleep(0.002 * index)
        with suppress(RpcError):
            acknowledged.update(
                [await cluster.put_file(5000 if index else 5 * MEGABYTE, index, block=index % 9)]
            )
        if len(acknowledged) > 2 * seed:
            has_enough_files.set()

    uploads = asyncio.gather(*map(upload_file, range(40)))
    await has_enough_files.wait()
    await cluster.restart_stores(cluster.list_stores())
    await uploads
    assert all(len(cluster.list_holders(file)) >= 2 for file in acknowledged)
    assert await cluster.connect_client().read_files(list(acknowledged)) == list(acknowledged.values())
    for disk in cluster.disks.values():
        for path in disk.list_files():
            if path.startswith(FILES_DIRECTORY):
                stored_file = parse_name(path.rpartition("/")[2])
                with open_container(disk, path, stored_file) as container:
                    assert container.compute_digest() == stored_file.digest


@pytest.mark.parametrize("seed", range(4))
@simulate_test
async def test_unsynced_file_found_at_start_is_durable_once_held(seed):
    cluster = await start_cluster(sites=["lyra"], seed=seed)
    file, contents = make_file(5000)
    holders = cluster.rank_stores(file)[:2]
    for store in holders:
        with open_container(cluster.disks[store], format_path(file), file, create=True) as container:
            container.write_chunks(0, contents)
    await cluster.restart_stores(holders, loses_power=False)
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
    await cluster.restart_stores(holders)
    assert await cluster.connect_client().read_file(file) == contents
    assert cluster.list_holders(file) == holders


@pytest.mark.parametrize("damage", ["corrupt", "remove"])
@simulate_test
async def test_scrub_drops_a_damaged_file_and_changes_the_token(damage):
    cluster = await start_cluster(sites=["lyra"])
    heartbeats = cluster.registries["lyra"].heartbeats
    file, _ = await cluster.put_file(100_000)
    damaged, intact = cluster.list_holders(file)
    tokens = {store: heartbeat.contents_token for store, heartbeat in heartbeats.items()}
    if damage == "corrupt":
        cluster.disks[damaged].flip_bytes(format_path(file), 99_000)
    else:
        cluster.disks[damaged].remove_file(format_path(file))
    await asyncio.sleep(15)
    assert [store for store in tokens if heartbeats[store].contents_token != tokens[store]] == [damaged]
    assert cluster.list_holders(file) == [intact]


@simulate_test
async def test_full_disks_lose_nothing_and_recover():
    cluster = await start_cluster(sites=["lyra"])
    heartbeats = cluster.registries["lyra"].heartbeats
    client = cluster.connect_client()
    file, contents = await cluster.put_file(1000)
    for disk in cluster.disks.values():
        disk.set_full(free_bytes=500)
    with pytest.raises(RpcError, match="No space left"):
        await client.put_files([(file, contents), make_file(2000)])
    await wait_for_heartbeats()
    assert not any(heartbeat.is_writable for heartbeat in heartbeats.values())
    assert await client.read_file(file) == contents
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]

    for disk in cluster.disks.values():
        disk.set_full(False)
    await asyncio.sleep(2)
    assert all(heartbeat.is_writable for heartbeat in heartbeats.values())
    await client.put_files([make_file(2000)])
