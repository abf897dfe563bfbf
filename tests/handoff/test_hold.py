import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.handoff import locator
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.files import FileKind
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, Purpose, Retention
from skyledger.protocol.store import CHECK_FILES, PUT_PIECES, READ_RANGES, REPAIR_PIECES, Piece
from skyledger.store import writer
from skyledger.store.layout import format_path
from tests.formats.builders import complete_jobs
from tests.store.harness import (
    FROM_LYRA,
    LOCAL,
    MEGABYTE,
    SITES,
    make_file,
    measure_duration,
    simulate_test,
    start_cluster,
)

HELD, DEGRADED, UNREACHABLE, LOST = Availability


@pytest.mark.parametrize("size", [0, 1000, 5 * MEGABYTE])
@simulate_test
async def test_concurrent_requests_share_one_transfer_and_give_pack_copies(size):
    cluster = await start_cluster(store_count=5)
    file, contents = await cluster.put_file(size)
    results = await asyncio.gather(*(cluster.ensure_replicas("westhaven", [file]) for _ in range(3)))
    assert results == [[HELD]] * 3
    assert len(cluster.list_holders(file, "westhaven")) == 3
    assert await cluster.connect_client("westhaven").read_file(file) == contents
    assert cluster.fabric.byte_counts["lyra", "westhaven"] < 1.01 * size + 4000


@simulate_test
async def test_copy_whose_reread_fails_is_not_held():
    cluster = await start_cluster()
    cluster.disks[cluster.rank_stores(make_file(1)[0])[0]].set_full()  # The coordinator has no copy.
    file, _ = await cluster.put_file(1000)
    options = FetchOptions(("lyra",), Purpose.CHECKPOINT, rereads_copy=True)
    assert await cluster.ensure_replicas("westhaven", [file], options) == [HELD]
    cluster.fabric.refusals.append((lambda event: event.method is READ_RANGES, ErrorCode.INTERNAL))
    assert await cluster.ensure_replicas("lyra", [file], options) == [UNREACHABLE]


@simulate_test
async def test_rereads_of_files_that_the_site_lacks_share_their_searches():
    cluster = await start_cluster(store_count=12)
    files = [(await cluster.put_file(1000 + index))[0] for index in range(100)]
    calls = []
    cluster.fabric.observers.append(calls.append)
    options = FetchOptions(("lyra",), Purpose.CHECKPOINT, rereads_copy=True)
    assert await cluster.ensure_replicas("westhaven", files, options) == [HELD] * len(files)
    assert sum(event.method is CHECK_FILES for event in calls) < 2 * len(files)


@pytest.mark.parametrize("has_full_spares", [False, True])
@simulate_test
async def test_repair_avoids_a_store_with_an_overdue_copy_if_others_suffice(monkeypatch, has_full_spares):
    async def write_after_delay(peers, store, uploads, method):
        await asyncio.sleep(20 * (store == ranking[1]))
        await write_to_store(peers, store, uploads, method)

    cluster = await start_cluster(store_count=5, host_count=5)
    first, second = [(await cluster.put_file(1000, seed))[0] for seed in range(2)]
    ranking, write_to_store = cluster.rank_stores(first, "westhaven"), writer._write_to_store
    for store in ranking[3:] * has_full_spares:
        cluster.disks[store].set_full()
    monkeypatch.setattr(writer, "_write_to_store", write_after_delay)
    options = FetchOptions(("lyra",), Purpose.REPAIR)
    overdue = asyncio.create_task(cluster.ensure_replicas("westhaven", [first], options))
    await asyncio.sleep(3)
    duration_s, results = await measure_duration(cluster.ensure_replicas("westhaven", [second], options))
    assert results == await overdue == [HELD] and (duration_s > 20) == has_full_spares
    expected = ranking[:3] if has_full_spares else [ranking[0], *ranking[2:4]]
    assert await cluster.ensure_replicas("westhaven", [second], options) == [HELD]
    assert cluster.list_holders(second, "westhaven") == expected


@simulate_test
async def test_repair_notices_deleted_copies_and_finds_the_last_one():
    cluster = await start_cluster(sites=["lyra"], store_count=10)
    ranking = cluster.rank_stores(make_file(1)[0])
    for store in ranking[:7]:
        cluster.processes[store].kill()
    file, _ = await cluster.put_file(1000)
    await cluster.restart_stores(ranking[:7])
    for store in ranking[7:9]:
        cluster.disks[store].remove_file(format_path(file))
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [HELD]
    assert cluster.list_holders(file) == [*ranking[:2], ranking[9]]


@simulate_test
async def test_full_stores_pass_the_transfer_to_the_next_store():
    cluster = await start_cluster()
    file, _ = await cluster.put_file(1000)
    ranking = cluster.rank_stores(file, "westhaven")
    for store in ranking[:2]:
        cluster.disks[store].set_full()
    assert await cluster.ensure_replicas("westhaven", [file]) == [DEGRADED]
    assert cluster.list_holders(file, "westhaven") == ranking[2:]


@simulate_test
async def test_corrupt_source_copies_are_skipped_until_none_remains():
    cluster = await start_cluster()
    file, _ = await cluster.put_file(MEGABYTE)
    for site, expected in [("westhaven", HELD), ("northmoor", LOST)]:
        cluster.disks[cluster.list_holders(file)[0]].flip_bytes(format_path(file), 900_000)
        assert await cluster.ensure_replicas(site, [file]) == [expected]
    assert await cluster.ensure_replicas(
        "northmoor", [file], FetchOptions(("lyra", "westhaven"), Purpose.REPAIR)
    ) == [HELD]


@pytest.mark.parametrize("delay_s", [step / 10 for step in range(12)])
@simulate_test
async def test_two_sites_that_fetch_a_lost_file_from_each_other_confirm_the_loss(delay_s):
    cluster = await start_cluster()
    file, _ = make_file(1000)
    first_hold = asyncio.create_task(cluster.ensure_replicas("westhaven", [file]))
    await asyncio.sleep(delay_s)
    options = FetchOptions(("westhaven", "northmoor"), Purpose.CHECKPOINT)
    assert [*await cluster.ensure_replicas("lyra", [file], options), *await first_hold] == [LOST, LOST]


@pytest.mark.parametrize("seed", range(5))
@simulate_test
async def test_sites_that_keep_requesting_a_lost_file_all_confirm_the_loss(seed):
    cluster = await start_cluster(seed=seed)
    file, _ = make_file(1000)

    async def request_repeatedly(site):
        options = FetchOptions(tuple(other for other in SITES if other != site), Purpose.REPAIR)
        for _ in range(3):
            await asyncio.sleep(cluster.random.uniform(0, 1.5))
            assert await cluster.ensure_replicas(site, [file], options) == [LOST]

    await asyncio.gather(*map(request_repeatedly, 2 * SITES))


@pytest.mark.parametrize("store", ["lyra-store-1", "westhaven-store-1"])
@simulate_test
async def test_lost_requires_an_answer_from_every_store(store):
    cluster = await start_cluster()
    file, _ = make_file(10)
    assert await cluster.ensure_replicas("westhaven", [file]) == [LOST]
    cluster.processes[store].pause()
    duration_s, result = await measure_duration(cluster.ensure_replicas("westhaven", [file]))
    assert result == [UNREACHABLE]
    assert duration_s < 8


@simulate_test
async def test_store_with_an_outdated_store_list_proves_no_loss():
    cluster = await start_cluster(store_count=4)
    for store in cluster.list_stores()[:2]:
        cluster.disks[store].set_full()
    file, _ = await cluster.put_file(10)
    sites = cluster.config.sites
    old_site = replace(sites["lyra"], stores=sites["lyra"].stores[:2])
    cluster.config = replace(cluster.config, sites=sites | {"lyra": old_site})
    await cluster.restart_stores(cluster.list_stores("westhaven"))
    assert await cluster.ensure_replicas("westhaven", [file]) == [UNREACHABLE]


@simulate_test
async def test_lost_pack_does_not_hide_the_failed_repair_of_another():
    cluster = await start_cluster(sites=["lyra"], store_count=2)
    completions = [complete_jobs(range(4 * index, 4 * index + 4)) for index in range(2)]
    seal = await cluster.seal_completions(completions, 8)
    lost_pack, other_pack = (completion.packs[0] for completion, _ in completions)
    for disk in cluster.disks.values():
        disk.remove_file(format_path(lost_pack))
    cluster.disks["lyra-store-0"].remove_file(format_path(other_pack))
    cluster.disks["lyra-store-0"].set_full()
    files = BlockFiles(seal.manifest, (lost_pack.kind,), LOCAL, ignores_losses=True)
    assert await cluster.connect_client(role=Role.REGISTRY).ensure_block_replicas([files]) == [DEGRADED]


@simulate_test
async def test_request_that_joins_a_running_repair_does_not_count_a_copy_lost_meanwhile():
    cluster = await start_cluster(sites=["lyra"], store_count=5)
    file, _ = await cluster.put_file(1000)
    _, fast_store, slow_store = cluster.list_holders(file)
    cluster.disks[slow_store].remove_file(format_path(file))
    cluster.fabric.refusals.append(
        (lambda event: event.method is REPAIR_PIECES and event.target == slow_store, ErrorCode.OVERLOADED)
    )
    requests = []
    for _ in range(2):
        cluster.disks[fast_store].remove_file(format_path(file))
        requests.append(asyncio.create_task(cluster.ensure_replicas("lyra", [file], LOCAL)))
        await asyncio.sleep(1)
    cluster.fabric.refusals.clear()
    assert await requests[1] == [HELD]
    assert len(cluster.list_holders(file)) == 3


@simulate_test
async def test_copy_that_arrives_during_the_search_is_not_lost(monkeypatch):
    file, contents = make_file(10)
    search_site = locator.search_site

    async def search_and_move_copy(*arguments, method):
        results = await search_site(*arguments, method)
        await network.call("lyra-store-0", PUT_PIECES, [Piece(file, 0, contents)], timeout_s=1)
        cluster.disks["lyra-store-0"].remove_file(format_path(file))
        await network.call("lyra-store-0", CHECK_FILES, [file], timeout_s=1)
        return results

    monkeypatch.setattr(locator, "search_site", search_and_move_copy)
    cluster = await start_cluster(sites=["lyra"])
    network = cluster.connect_network()
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [UNREACHABLE]


@simulate_test
async def test_file_that_the_source_dropped_is_not_lost_even_after_a_restart():
    cluster = await start_cluster()
    file, _ = await cluster.put_file(10)
    await cluster.apply_retention("lyra", Retention("dr1", 1, 1, None, True))
    assert await cluster.ensure_replicas("westhaven", [file]) == [UNREACHABLE]
    cluster.fabric.disconnect("lyra-registry-0")
    await cluster.restart_stores(cluster.list_stores(), loses_power=False)
    assert await cluster.ensure_replicas("westhaven", [file]) == [UNREACHABLE]


@pytest.mark.slow
@simulate_test
async def test_isolated_source_ends_a_long_backlog_within_seconds():
    cluster = await start_cluster()
    cluster.fabric.set_bandwidth("lyra", "westhaven", MEGABYTE)
    files = await cluster.put_many_files(100, 100_000)
    holding = asyncio.create_task(cluster.ensure_replicas("westhaven", files))
    await asyncio.sleep(2)
    cluster.fabric.isolate_site("lyra")
    duration_s, results = await measure_duration(holding)
    assert set(results) == {HELD, UNREACHABLE}
    assert duration_s < 7
    cluster.fabric.heal_all()
    await asyncio.sleep(1)
    assert set(await cluster.ensure_replicas("westhaven", files)) == {HELD}


@simulate_test
async def test_revocation_cancels_a_transfer_and_deletes_its_chunks():
    cluster = await start_cluster(sites=["lyra", "westhaven"])
    cluster.fabric.set_bandwidth("lyra", "westhaven", MEGABYTE)
    file, _ = await cluster.put_file(10 * MEGABYTE)
    holding = asyncio.create_task(cluster.ensure_replicas("westhaven", [file]))
    await asyncio.sleep(1)
    await cluster.apply_retention("westhaven", Retention("dr1", 1, 2, None, False))
    assert await holding == [UNREACHABLE]
    await asyncio.sleep(15)
    assert cluster.fabric.byte_counts["lyra", "westhaven"] < 3 * MEGABYTE
    assert not any(cluster.disks[store].list_files() for store in cluster.list_stores("westhaven"))
    assert cluster.sum_link_counter("backlog_bytes") == 0
    assert (
        sum(heartbeat.refused_file_count for heartbeat in cluster.registries["westhaven"].heartbeats.values())
        == 1
    )


@pytest.mark.parametrize("completion_count", [10, 400])
@simulate_test
async def test_block_is_fetched_by_kind_without_a_round_trip_per_pack(completion_count):
    cluster = await start_cluster()
    completions = [complete_jobs(range(4 * index, 4 * index + 4)) for index in range(completion_count)]
    packs = [pack for completion, _ in completions[:10] for pack in completion.packs]
    with mock.patch("skyledger.formats.pack_merging.MAX_SMALL_PACK_BYTES", 0):  # The packs stay separate.
        seal = await cluster.seal_completions(completions, 4 * completion_count)
    client = cluster.connect_client("westhaven", Role.REGISTRY)
    blocks = [BlockFiles(seal.manifest, (FileKind.INPUT,), FROM_LYRA)]
    duration_s, result = await measure_duration(client.ensure_block_replicas(blocks))
    assert result == [HELD]
    assert duration_s < (0.45 if completion_count == 10 else 1.5)
    for pack in packs:
        assert len(cluster.list_holders(pack, "westhaven")) == (2 if pack.kind == FileKind.INPUT else 0)

    pack = next(pack for pack in packs if pack.kind == FileKind.INPUT)
    for disk in cluster.disks.values():
        disk.remove_file(format_path(pack))
    assert await client.ensure_block_replicas([*blocks, BlockFiles(seal.manifest, (), FROM_LYRA)]) == [
        LOST,
        HELD,
    ]


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
@simulate_test
async def test_random_faults_never_give_lost_or_wrong_bytes(seed):
    cluster = await start_cluster(seed=seed)
    cluster.fabric.set_bandwidth("lyra", "westhaven", 0.5 * MEGABYTE)
    random = cluster.random
    sizes = [5 * MEGABYTE, *(random.randrange(200_000) for _ in range(20))]
    items = [await cluster.put_file(size, block, block=block) for block, size in enumerate(sizes)]

    async def hold_until_done(file):
        await asyncio.sleep(random.uniform(0, 10))
        while (result := await cluster.ensure_replicas("westhaven", [file])) != [HELD]:
            assert result != [LOST]
            await asyncio.sleep(0.5)

    holding = asyncio.gather(*(hold_until_done(file) for file, _ in items * 2))
    cluster.fabric.loss_probability = 0.01
    for _ in range(12):
        store = random.choice(cluster.list_stores() + cluster.list_stores("westhaven"))
        cluster.processes[store].pause()
        await asyncio.sleep(random.uniform(0, 3))
        cluster.processes[store].resume()
        if random.random() < 0.5:
            await cluster.restart_stores([store])
    cluster.fabric.heal_all()
    await asyncio.wait_for(holding, 60)
    await cluster.restart_stores(cluster.list_stores("westhaven"))
    for file, contents in items:
        assert len(cluster.list_holders(file, "westhaven")) >= 2
        assert await cluster.connect_client("westhaven").read_file(file) == contents
