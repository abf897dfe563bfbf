"""R15: callers wait for an overloaded store, and do not wait for a silent one."""

import asyncio
from collections import Counter
from functools import partial

import pytest

from skyledger.config.cluster import Role
from skyledger.net.health import SILENT_AFTER_S
from skyledger.net.retries import MAX_TOKENS, TOKENS_PER_S
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.protocol.store import CHECK_FILES, FETCH_RANGES, PUT_PIECES, READ_RANGES, REPAIR_PIECES
from skyledger.store.client import StoreClient
from skyledger.store.local_inventory import LocalInventory
from skyledger.system.clock import get_time
from tests.simulation.connection import KEEPALIVE_TIMEOUT_S
from tests.store.harness import LOCAL, SITES, make_file, measure_duration, simulate_test, start_cluster

DATA_METHODS = (PUT_PIECES, REPAIR_PIECES, READ_RANGES, FETCH_RANGES, CHECK_FILES)
PUBLICATION_CHECK = FetchOptions(("westhaven",), Purpose.CHECKPOINT, rereads_copy=True)


def count_requests(cluster) -> Counter:
    """Return a counter of the later requests, by method and store."""
    counts = Counter()

    def count_request(event):
        if event.kind == "request" and event.method in DATA_METHODS:
            counts[event.method, event.target] += 1

    cluster.fabric.observers.append(count_request)
    return counts


def refuse_calls(cluster, stores, code, duration_s=30):
    cluster.fabric.refusals.append(
        (lambda event: event.target in stores and event.method in DATA_METHODS, code)
    )
    asyncio.get_running_loop().call_later(duration_s, cluster.fabric.refusals.clear)


@pytest.mark.slow
@pytest.mark.parametrize("code", [ErrorCode.OVERLOADED, ErrorCode.EXPIRED])
@simulate_test
async def test_overload_causes_no_failover_search_or_repair(code):
    cluster = await start_cluster(sites=["lyra"], store_count=24)
    (file, contents), client, counts = make_file(100), cluster.connect_client(), count_requests(cluster)
    first, second, third = cluster.rank_stores(file)[:3]

    refuse_calls(cluster, [second], code)
    await client.put_files([(file, contents)])
    assert counts.pop((PUT_PIECES, second)) <= 31
    assert counts == {(PUT_PIECES, first): 1, (PUT_PIECES, third): 1}

    counts.clear()
    refuse_calls(cluster, cluster.list_stores(), code)
    assert await client.read_file(file) == contents
    assert list(counts) == [(READ_RANGES, first)]

    counts.clear()
    refuse_calls(cluster, [second], code)
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
    assert set(counts) == {(CHECK_FILES, second), (CHECK_FILES, third)}


@simulate_test
async def test_handoff_outlasts_an_overload_of_the_sending_site():
    cluster = await start_cluster(sites=SITES[:2])
    files, counts = await cluster.put_many_files(20, 200_000), count_requests(cluster)
    refuse_calls(cluster, cluster.list_stores(), ErrorCode.OVERLOADED)
    duration_s, results = await measure_duration(cluster.ensure_replicas("westhaven", files))
    assert set(results) == {Availability.HELD} and 30 < duration_s < 35
    assert {method for method, store in counts if store.startswith("lyra")} == {FETCH_RANGES}


@pytest.mark.slow
@simulate_test
async def test_calls_to_failed_stores_stay_within_the_retry_budget():
    cluster = await start_cluster(sites=["lyra"], store_count=24)
    client, counts, started_at = cluster.connect_client(), count_requests(cluster), get_time()
    cluster.fabric.refusals.append((lambda event: "store" in event.target, ErrorCode.UNREACHABLE))
    for seed in range(200):
        with pytest.raises(RpcError):
            await client.read_file(make_file(100, seed)[0])
        await asyncio.sleep(0.1)
    assert counts.total() <= 2 * 24 + MAX_TOKENS + TOKENS_PER_S * (get_time() - started_at)


@pytest.mark.parametrize("seed", range(4))
@simulate_test
async def test_concurrent_retries_leave_tokens_for_calls_to_restarted_stores(seed):
    cluster = await start_cluster(sites=["lyra"], seed=seed)
    client = StoreClient(network := cluster.connect_network(), cluster.config)
    cluster.fabric.refusals.append((lambda event: "store" in event.target, ErrorCode.UNREACHABLE))
    uploads = [partial(client.put_files, [make_file(100, index)]) for index in range(16)]
    results = asyncio.gather(*(network.retry_budget.retry_call(call, lambda _: 1.0) for call in uploads))
    await asyncio.sleep(60)
    cluster.fabric.refusals.clear()
    duration_s, _ = await measure_duration(results)
    assert duration_s < 4


@pytest.mark.parametrize("silent_rank", [0, 1])
@simulate_test
async def test_publication_check_waits_only_until_a_silent_store_is_detected(silent_rank):
    cluster = await start_cluster(sites=SITES[:2], store_count=8)
    files, registry = await cluster.put_many_files(30, 100), cluster.connect_client(role=Role.REGISTRY)
    cluster.processes[cluster.rank_stores(files[0])[silent_rank]].pause()
    durations = []
    for file in files:
        duration_s, results = await measure_duration(registry.ensure_replicas([file], PUBLICATION_CHECK))
        assert results == [Availability.HELD]
        durations.append(duration_s)
        await asyncio.sleep(1)
    # The registry and the coordinating store each detect it, and each probes it later.
    assert durations[0] < 2.2 * KEEPALIVE_TIMEOUT_S and max(durations[1:]) < 2.2 * SILENT_AFTER_S


@simulate_test
async def test_search_skips_a_silent_store_if_another_has_the_file():
    cluster = await start_cluster(sites=["lyra"], store_count=10)
    ranking, client = cluster.rank_stores(make_file(1)[0]), cluster.connect_client()
    for store in ranking[:7]:
        cluster.disks[store].set_full()
    file, _ = await cluster.put_file(100)
    cluster.processes[ranking[0]].pause()
    durations = [(await measure_duration(client.read_file(file)))[0] for _ in range(10)]
    assert sum(durations) < 1.5 * KEEPALIVE_TIMEOUT_S


@simulate_test
async def test_one_dead_store_does_not_make_a_slow_site_silent(monkeypatch):
    async def read_with_delay(inventory, requests):
        await asyncio.sleep(8)
        return await read_ranges(inventory, requests)

    cluster, read_ranges = await start_cluster(sites=SITES[:2]), LocalInventory.read_ranges
    files = await cluster.put_many_files(4, 200_000)
    cluster.processes[cluster.list_holders(files[0])[0]].kill()
    monkeypatch.setattr(LocalInventory, "read_ranges", read_with_delay)
    assert set(await cluster.ensure_replicas("westhaven", files)) == {Availability.HELD}
