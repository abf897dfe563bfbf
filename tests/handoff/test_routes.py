"""Transfers while some stores of a site lack routes. The registries' updates are fixed."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode
from skyledger.protocol.storage import Availability, RetentionUpdate
from skyledger.protocol.store import ECHO_BYTES, FETCH_RANGES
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
