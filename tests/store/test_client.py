import asyncio

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind, describe_document
from skyledger.protocol.store import CHUNK_BYTES, PUT_PIECES, READ_RANGES, FileRanges, Piece
from skyledger.store import reader
from skyledger.store.layout import format_path
from tests.store.harness import MEGABYTE, make_file, measure_duration, simulate_test, start_cluster


async def get_error_code(awaitable) -> ErrorCode:
    with pytest.raises(RpcError) as caught:
        await awaitable
    return caught.value.code


@pytest.mark.parametrize("size", [0, 1, CHUNK_BYTES, CHUNK_BYTES + 1, 9 * MEGABYTE])
@simulate_test
async def test_file_is_stored_on_distinct_hosts_and_read_back(size):
    cluster = await start_cluster(sites=["lyra"], store_count=6, host_count=3)
    file, contents = await cluster.put_file(size)
    hosts = [cluster.config.nodes[store].host for store in cluster.list_holders(file)]
    assert len(hosts) == len(set(hosts)) == 3
    assert await cluster.connect_client().read_file(file) == contents


@simulate_test
async def test_thousands_of_ranges_of_a_block_are_one_request():
    cluster = await start_cluster(sites=["lyra"])
    items = [await cluster.put_file(100_000, seed) for seed in range(20)]
    ranges = [(file, offset, 300) for offset in range(0, 99_000, 500) for file, _ in items]
    events = []
    cluster.fabric.observers.append(events.append)
    buffers = await cluster.connect_client().read_ranges(ranges)
    contents = dict(items)
    assert buffers == [contents[file][offset : offset + size] for file, offset, size in ranges]
    assert sum(event.method == READ_RANGES and event.kind == "request" for event in events) == 1


@simulate_test
async def test_concatenated_read_splits_large_requests_and_keeps_their_order(monkeypatch):
    monkeypatch.setattr(reader, "REQUEST_BYTES", 1000)
    cluster = await start_cluster(sites=["lyra"])
    (first, first_contents), (second, second_contents) = [
        await cluster.put_file(9000, seed) for seed in (0, 1)
    ]
    offsets = list(range(8000, 0, -100))
    requests = [FileRanges(first, offsets, [30] * len(offsets)), FileRanges(second, [5, 4000], [3500, 1])]
    buffers = await cluster.connect_client().read_concatenated(requests)
    expected = b"".join(first_contents[offset : offset + 30] for offset in offsets)
    assert b"".join(buffers) == expected + second_contents[5:3505] + second_contents[4000:4001]
    assert max(map(len, buffers)) <= 1000
    outside = cluster.connect_client().read_concatenated([FileRanges(first, [8999], [2])])
    assert await get_error_code(outside) == ErrorCode.INVALID


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate", "fill"])
@simulate_test
async def test_failed_store_delays_one_call_and_is_used_again_later(fault):
    cluster = await start_cluster(sites=["lyra"])
    client = cluster.connect_client()
    store = cluster.rank_stores(make_file(1)[0])[0]
    {
        "kill": cluster.processes[store].kill,
        "pause": cluster.processes[store].pause,
        "isolate": lambda: cluster.fabric.isolate_node(store),
        "fill": cluster.disks[store].set_full,
    }[fault]()
    durations = []
    for seed in range(100):
        file, contents = make_file(100, seed)
        durations.append((await measure_duration(client.put_files([(file, contents)])))[0])
        durations.append((await measure_duration(client.read_file(file)))[0])
        await asyncio.sleep(0.2)
    assert max(durations[1:]) < 0.4
    assert sum(duration > 0.2 for duration in durations) <= 6

    cluster.fabric.heal_all()
    cluster.disks[store].set_full(False)
    await cluster.restart_stores([store])
    await asyncio.sleep(20)
    file, contents = make_file(200)
    await client.put_files([(file, contents)])
    assert store in cluster.list_holders(file)


@simulate_test
async def test_too_few_stores_is_unavailable():
    cluster = await start_cluster(sites=["lyra"])
    for store in cluster.list_stores()[:2]:
        cluster.processes[store].kill()
    assert await get_error_code(cluster.put_file(10)) == ErrorCode.UNAVAILABLE


@simulate_test
async def test_reader_finds_the_last_intact_copy_on_an_unlikely_store():
    cluster = await start_cluster(sites=["lyra"], store_count=10)
    ranking = cluster.rank_stores(make_file(1)[0])
    for store in ranking[:7]:
        cluster.disks[store].set_full()
    file, contents = await cluster.put_file(100_000)
    *corrupt, intact = sorted(ranking[7:])  # The order of a search.
    for store in corrupt:
        cluster.disks[store].flip_bytes(format_path(file), 50_000)
    assert await cluster.connect_client().read_ranges([(file, 49_000, 2000)]) == [contents[49_000:51_000]]
    assert cluster.list_holders(file) == [intact]


@simulate_test
async def test_not_found_requires_an_answer_from_every_store():
    cluster = await start_cluster()
    file, contents = await cluster.put_file(10)
    operator = cluster.connect_client("westhaven", Role.OPERATOR)
    assert await get_error_code(operator.read_file(file, ["northmoor"])) == ErrorCode.NOT_FOUND
    cluster.processes["northmoor-store-1"].kill()
    assert await get_error_code(operator.read_file(file, ["northmoor"])) == ErrorCode.UNREACHABLE
    assert await operator.read_file(file, ["northmoor", "lyra"]) == contents


@pytest.mark.parametrize("size", [100, 5 * MEGABYTE])
@simulate_test
async def test_upload_that_does_not_match_its_digest_leaves_nothing(size):
    cluster = await start_cluster(sites=["lyra"])
    client = cluster.connect_client()
    file, contents = make_file(size)
    assert await get_error_code(client.put_files([(file, bytes(size))])) == ErrorCode.INVALID
    await asyncio.sleep(1)
    assert not any(disk.list_files() for disk in cluster.disks.values())
    await client.put_files([(file, contents)])
    assert await client.read_file(file) == contents


@simulate_test
async def test_invalid_requests_are_refused():
    cluster = await start_cluster(sites=["lyra"])
    network = cluster.connect_network()
    file, contents = make_file(100)
    changes = [{"campaign": name} for name in ("..", "../x", "/x", "a/b", "a\0", "a\n", "", "a" * 65)]
    changes += [{"block": -1}, {"epoch": -1}, {"digest": b"x"}, {"size": 1 << 50}]
    requests = [(PUT_PIECES, Piece(replace(file, **change), 0, contents)) for change in changes]
    requests += [(PUT_PIECES, Piece(file, offset, contents[:50])) for offset in (0, 50, -CHUNK_BYTES)]
    requests += [
        (READ_RANGES, FileRanges(file, [offset], sizes)) for offset, sizes in [(-1, [1]), (1, [100]), (0, [])]
    ]
    requests += [(READ_RANGES, FileRanges(replace(file, size=1 << 30), [0], [1 << 30]))]
    for method, item in requests:
        assert (
            await get_error_code(network.call("lyra-store-0", method, [item], timeout_s=1))
            == ErrorCode.INVALID
        )
    assert cluster.disks["lyra-store-0"].list_files() == []


@simulate_test
async def test_roles_write_only_their_kinds_at_their_site():
    cluster = await start_cluster()
    worker, operator = cluster.connect_client(), cluster.connect_client(role=Role.OPERATOR)
    pack, document = make_file(10), (describe_document("dr1", b"plan"), b"plan")
    await operator.put_files([document])
    await worker.put_files([(describe_document("dr1", b"record"), b"record")])
    for client, item in [
        (worker, make_file(10, kind=FileKind.MANIFEST)),
        (operator, pack),
    ]:
        assert await get_error_code(client.put_files([item])) == ErrorCode.FORBIDDEN
    for role in Role:
        call = cluster.connect_network("westhaven", role).call(
            "lyra-store-0", PUT_PIECES, [Piece(pack[0], 0, pack[1])], timeout_s=1
        )
        assert await get_error_code(call) == ErrorCode.FORBIDDEN


@simulate_test
async def test_site_with_two_failed_stores_is_read_last_until_the_backoff_ends():
    cluster, sites = await start_cluster(), ["westhaven", "northmoor"]
    file, contents = await cluster.put_file(1000, site="northmoor")
    client = cluster.connect_client(role=Role.OPERATOR)
    cluster.fabric.isolate_site("westhaven")
    for store in cluster.list_stores("westhaven")[:2]:
        assert client.rank_sites(sites) == sites
        await client.run_task(store, READ_RANGES, [], timeout_s=0.1)
    async with asyncio.timeout(0.9):
        assert await client.read_file(file, sites) == contents
    await asyncio.sleep(1)
    assert client.rank_sites(sites) == sites
