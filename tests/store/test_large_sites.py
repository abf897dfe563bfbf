"""No operation on a present file may involve all stores of a site, or load one with all readers."""

import asyncio
from collections import Counter

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.protocol.files import describe_document
from skyledger.protocol.storage import Availability, FetchOptions, Purpose, Retention
from skyledger.protocol.store import (
    CHECK_FILES,
    PUT_PIECES,
    READ_RANGES,
    READ_SHARED_PART,
    SHARED_PART_BYTES,
    FileRanges,
    Piece,
    SharedPart,
)
from skyledger.store.client import MAX_SMALL_SITE_STORES
from skyledger.store.peers import StorePeers
from skyledger.store.placement import SMALL_FILE_BYTES
from skyledger.store.search import SEARCH_BATCH_SIZE
from skyledger.store.shared_reads import FAN_OUT
from tests.store.harness import make_file, measure_duration, simulate_test, start_cluster

STORE_COUNT = 30
SMALLEST_LARGE_SITE = MAX_SMALL_SITE_STORES + 1


@pytest.fixture
def calls(monkeypatch):
    """Counts calls by method name and store."""
    counts, call_store = (
        {method.name: Counter() for method in (CHECK_FILES, READ_RANGES)},
        StorePeers.call_store,
    )

    async def count_call(peers, store, method, request, **options):
        counts.get(method.name, Counter())[store] += 1
        return await call_store(peers, store, method, request, **options)

    monkeypatch.setattr(StorePeers, "call_store", count_call)
    return counts


def record_sent_bytes(cluster):
    """Return a counter of the file contents that each store sends from now on."""

    def count_reply(event):
        if event.kind == "reply" and event.reply and event.method in (READ_RANGES, READ_SHARED_PART):
            parts = event.reply if event.method is READ_RANGES else [event.reply]
            store = event.target if event.target in cluster.disks else event.source
            if event.source != event.target:
                sent_bytes[store] += sum(len(part) for part in parts if isinstance(part, bytes))

    sent_bytes = Counter()
    cluster.fabric.observers.append(count_reply)
    return sent_bytes


@pytest.mark.slow
@simulate_test
async def test_no_store_sends_the_plan_to_more_than_a_few_readers():
    cluster = await start_cluster(store_count=STORE_COUNT, sites=["lyra"])
    contents = make_file(SMALL_FILE_BYTES)[1]
    plan = describe_document("dr1", contents)
    await cluster.connect_client(role=Role.OPERATOR).put_files([(plan, contents)])
    sent_bytes = record_sent_bytes(cluster)
    reads = [cluster.connect_client().read_document(plan, store) for store in cluster.list_stores()]
    assert set(await asyncio.gather(*reads)) == {contents}
    assert max(sent_bytes.values()) == (FAN_OUT + 1) * plan.size


@simulate_test
async def test_no_store_sends_a_shared_input_to_more_than_a_few_readers():
    cluster = await start_cluster(store_count=SMALLEST_LARGE_SITE, sites=["lyra"])
    file, contents = await cluster.put_file(3 * SHARED_PART_BYTES + 5)
    sent_bytes, holders = record_sent_bytes(cluster), cluster.list_holders(file)
    requests = [FileRanges(file, [7, file.size - 9], [2 * SHARED_PART_BYTES, 9])]
    reads = [cluster.connect_client().read_shared(requests, store) for store in cluster.list_stores()]
    expected = contents[7 : 7 + 2 * SHARED_PART_BYTES] + contents[-9:]
    assert {b"".join(buffers) for buffers in await asyncio.gather(*reads)} == {expected}
    assert file.size < max(sent_bytes.values()) <= (FAN_OUT + 2) * file.size
    assert cluster.list_holders(file) == holders


@pytest.mark.parametrize("rank", [0, 2, 6], ids=["root", "parent", "near_store"])
@simulate_test
async def test_shared_read_bypasses_a_dead_relay(rank):
    cluster = await start_cluster(store_count=SMALLEST_LARGE_SITE, sites=["lyra"])
    file, contents = await cluster.put_file(2 * SHARED_PART_BYTES)
    ranking = cluster.rank_stores(file)
    cluster.processes[ranking[rank]].kill()
    read = cluster.connect_client().read_shared([FileRanges(file, [0], [file.size])], ranking[6])
    duration_s, buffers = await measure_duration(read)
    assert b"".join(buffers) == contents and duration_s < 10


@simulate_test
async def test_shared_read_of_a_missing_file_or_part_fails():
    cluster = await start_cluster(store_count=SMALLEST_LARGE_SITE, sites=["lyra"])
    file, _ = make_file(2 * SHARED_PART_BYTES)
    store = cluster.rank_stores(file)[-1]
    with pytest.raises(RpcError, match="no store of lyra has"):
        await cluster.connect_client().read_shared([FileRanges(file, [0], [file.size])], store)
    for index in (-1, 2):
        with pytest.raises(RpcError, match="is no part of"):
            await cluster.connect_network().call(
                store, READ_SHARED_PART, SharedPart(file, index), timeout_s=1
            )


@simulate_test
async def test_search_ends_with_the_wave_that_finds_the_file(calls):
    cluster = await start_cluster(store_count=STORE_COUNT, sites=["lyra"])
    file, contents = make_file(10)
    holder = cluster.rank_stores(file)[SEARCH_BATCH_SIZE + 1]
    await cluster.connect_network().call(holder, PUT_PIECES, [Piece(file, 0, contents)], timeout_s=1)
    assert await cluster.connect_client().read_file(file) == contents
    assert len(calls[CHECK_FILES.name]) == 2 * SEARCH_BATCH_SIZE


@simulate_test
async def test_search_for_a_dropped_file_ends_with_the_first_wave(calls):
    cluster = await start_cluster(store_count=STORE_COUNT, sites=["lyra"])
    file, _ = await cluster.put_file(10)
    await cluster.apply_retention("lyra", Retention("dr1", 1, 1, None, True))
    with pytest.raises(RpcError, match="no store of lyra has"):
        await cluster.connect_client().read_file(file)
    assert len(calls[CHECK_FILES.name]) == SEARCH_BATCH_SIZE


@simulate_test
async def test_file_with_a_ring_position_survives_a_restart_and_a_handoff():
    cluster = await start_cluster(store_count=6)
    file, contents = make_file(10)
    file = replace(file, ring_position=0)
    await cluster.connect_client().put_files([(file, contents)])
    await cluster.restart_stores(cluster.list_stores())
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]
    assert cluster.list_holders(file, "westhaven") == cluster.rank_stores(file, "westhaven")[:3]


@pytest.mark.parametrize("holder_site", ["lyra", "northmoor"])
@simulate_test
async def test_only_the_live_holder_is_searched_while_a_source_is_silent(calls, holder_site):
    cluster = await start_cluster(store_count=SEARCH_BATCH_SIZE + 1)
    file, contents = make_file(10)
    holder = cluster.rank_stores(file, holder_site)[-1]
    await cluster.connect_network(holder_site).call(
        holder, PUT_PIECES, [Piece(file, 0, contents)], timeout_s=1
    )
    cluster.fabric.isolate_site("northmoor")
    options = FetchOptions(("lyra", "northmoor"), Purpose.INPUT, holder_sites=(holder_site,))
    [result] = await cluster.ensure_replicas("westhaven", [file], options)
    assert result == (Availability.HELD if holder_site == "lyra" else Availability.UNREACHABLE)
    assert calls[CHECK_FILES.name].keys() >= set(cluster.list_stores()) or holder_site != "lyra"
    assert not calls[CHECK_FILES.name].keys() >= set(cluster.list_stores("westhaven"))
