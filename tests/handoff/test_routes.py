"""Transfers while some stores of a site lack routes. The registries' updates are fixed."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from skyledger.net.endpoint import Endpoint
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.storage import Availability, RetentionUpdate
from skyledger.protocol.store import ECHO_BYTES, ENSURE_REPLICAS, FETCH_RANGES
from skyledger.store.client import MAX_COORDINATOR_ATTEMPTS
from tests.simulation.network import Cut
from tests.store import harness
from tests.store.harness import FROM_LYRA, MEGABYTE, simulate_test, start_cluster, wait_for_heartbeats


def set_update_fields(monkeypatch, **fields):
    monkeypatch.setattr(harness, "RetentionUpdate", partial(RetentionUpdate, **fields))


@pytest.mark.parametrize("cut", [Cut.BOTH_DIRECTIONS, Cut.DIALS])
@pytest.mark.parametrize("size", [0, 1000, 5 * MEGABYTE])
@simulate_test
async def test_store_relays_a_file_whose_holders_the_caller_cannot_reach(size, cut):
    cluster = await start_cluster()
    file, contents = await cluster.put_file(size)
    for holder in cluster.list_holders(file):
        for store in cluster.list_stores("westhaven") + cluster.list_stores("northmoor"):
            cluster.fabric.cut_node_link(store, holder, cut)
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]
    assert await cluster.connect_client("westhaven").read_file(file) == contents


@simulate_test
async def test_failed_relay_does_not_prevent_a_fetch_from_the_third_site():
    cluster = await start_cluster()
    file, _ = await cluster.put_file(5 * MEGABYTE)
    holders = cluster.list_holders(file)
    assert await cluster.ensure_replicas("northmoor", [file]) == [Availability.HELD]
    for holder in holders:
        cluster.fabric.isolate_node(holder)
    request = cluster.ensure_replicas("westhaven", [file], replace(FROM_LYRA, sites=("lyra", "northmoor")))
    assert await asyncio.wait_for(request, 30) == [Availability.HELD]


@pytest.mark.parametrize("size", [0, 1000, 5 * MEGABYTE])
@simulate_test
async def test_store_relays_files_to_a_site_that_is_being_probed(monkeypatch, size):
    """The holders answer, as on a path that drops only large packets, so the caller records no outage."""
    cluster = await start_cluster()
    file, contents = await cluster.put_file(size)
    holders = cluster.list_holders(file)
    cluster.fabric.refusals.append(
        (lambda event: event.method is FETCH_RANGES and event.target in holders, ErrorCode.UNAVAILABLE)
    )
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.UNREACHABLE]
    set_update_fields(monkeypatch, probed_sites=("westhaven",))
    await wait_for_heartbeats()
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]
    assert await cluster.connect_client("westhaven").read_file(file) == contents


@simulate_test
async def test_isolated_store_ends_a_fetch_that_never_progresses(monkeypatch):
    cluster = await start_cluster()
    file, _ = await cluster.put_file(1000)
    coordinator = cluster.rank_stores(file, "westhaven")[0]
    cluster.fabric.refusals += [
        (lambda event: event.method is FETCH_RANGES and event.source == coordinator, ErrorCode.OVERLOADED),
        (lambda event: event.method is ECHO_BYTES and event.source == coordinator, ErrorCode.UNREACHABLE),
    ]
    request = asyncio.create_task(cluster.ensure_replicas("westhaven", [file]))
    await asyncio.sleep(10)
    assert not request.done()
    set_update_fields(monkeypatch, probed_sites=("lyra",), is_isolated=True)
    assert await asyncio.wait_for(request, 30) == [Availability.UNREACHABLE]
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]


@pytest.mark.slow
@simulate_test
async def test_stores_without_routes_use_no_coordinator_attempts(monkeypatch):
    cluster = await start_cluster(store_count=MAX_COORDINATOR_ATTEMPTS + 4)
    file, contents = await cluster.put_file(1000)
    for store in cluster.rank_stores(file, "westhaven")[:-2]:
        for source in cluster.list_stores("lyra"):
            cluster.fabric.cut_node_link(store, source)
    set_update_fields(monkeypatch, probed_sites=("lyra",), is_isolated=True)
    await asyncio.sleep(20)
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]
    assert await cluster.connect_client("westhaven").read_file(file) == contents


@simulate_test
async def test_other_refusals_use_coordinator_attempts():
    cluster = await start_cluster(store_count=MAX_COORDINATOR_ATTEMPTS + 4)
    file, _ = await cluster.put_file(1000)
    stores = cluster.rank_stores(file, "westhaven")[:MAX_COORDINATOR_ATTEMPTS]
    cluster.fabric.refusals.append(
        (lambda event: event.method is ENSURE_REPLICAS and event.target in stores, ErrorCode.UNAVAILABLE)
    )
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.UNREACHABLE]


@pytest.mark.parametrize("store_count", [3, 6])
@simulate_test
async def test_failed_fetch_makes_senders_with_an_mtu_black_hole_probe_and_refuse(monkeypatch, store_count):
    cluster = await start_cluster(store_count=store_count)
    file, contents = await cluster.put_file(10_000)
    faulty_stores, call = cluster.rank_stores(file)[:-1], Endpoint.call

    async def drop_large_packets(network, target, method, request, **options):
        """Bypass the table of outages, which small replies keep clearing on such a path."""
        reply = await call(network, target, method, request, **options)
        if (method is FETCH_RANGES and target in faulty_stores) or (
            method is ECHO_BYTES and network.name in faulty_stores and not target.startswith("lyra")
        ):
            await asyncio.sleep(2)
            raise RpcError(ErrorCode.UNREACHABLE, "the connection stalled")
        return reply

    monkeypatch.setattr(Endpoint, "call", drop_large_packets)
    request = asyncio.create_task(cluster.ensure_replicas("westhaven", [file]))
    await asyncio.sleep(20)
    heartbeats = cluster.registries["lyra"].heartbeats
    assert [heartbeats[store].routes for store in faulty_stores[:2]] == [{"westhaven": False}] * 2
    set_update_fields(monkeypatch, probed_sites=("westhaven",), is_isolated=True)
    assert await asyncio.wait_for(request, 60) == [Availability.HELD]
    assert await cluster.connect_client("westhaven").read_file(file) == contents
