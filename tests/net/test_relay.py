import asyncio
import contextlib
import random

import pytest

from skyledger.config.cluster import ClusterConfig, ProxyConfig, Role
from skyledger.config.hosts import split_address
from skyledger.net.rpc import FIRST_DETOUR_LANE, SINGLE_USE_LANE, ErrorCode, Identity, RpcError
from skyledger.testbed.ports import reserve_address
from tests.net.harness import NOTIFY, WAIT, expect_error, run_on_loop, wait_until

DIRECT_HOP = ("a-store-0", "b-store-0")
RELAY_HOPS = [("a-store-0", "c-store-1"), ("c-store-1", "b-store-0")]
NODES = ("a-store-0", "b-store-0", "c-store-1")  # c-store-0, the other relay, is down.


@run_on_loop
async def test_relay_preserves_the_identity_and_cannot_read_the_bytes(harness):
    client, server, relay = await harness.start_processes(*NODES)
    request = random.randbytes(8 << 20)
    await client.check_echo("b-store-0", request, lane=FIRST_DETOUR_LANE)
    assert harness.proxy.connections == RELAY_HOPS
    assert (server.callers, relay.callers) == ([Identity("a", Role.STORE)], [])
    assert harness.proxy.traffic.find(request[:32]) == -1


@pytest.mark.parametrize("direction", [("a", "b"), ("b", "a")])
@run_on_loop
async def test_traffic_is_relayed_while_the_direct_link_is_cut(harness, short_timeouts, direction):
    client, server, _ = await harness.start_processes(*NODES)
    harness.proxy.cut_directions.add(direction)
    client.network.send("b-store-0", NOTIFY, 1)
    call = client.start_call("b-store-0", WAIT)
    await wait_until(lambda: server.started_count)
    assert (harness.proxy.connections, server.messages) == (RELAY_HOPS, [1])
    assert client.network.is_rerouted("b-store-0", 0)

    harness.proxy.cut_directions.clear()
    await wait_until(lambda: DIRECT_HOP in harness.proxy.connections)
    await client.check_echo("b-store-0")
    server.may_finish.set()
    await call
    await wait_until(lambda: harness.proxy.connections == [DIRECT_HOP])
    assert not client.network.is_rerouted("b-store-0", 0)
    await client.check_echo("b-store-0")


@run_on_loop
async def test_relay_reports_a_stopped_target_without_trying_other_relays(harness):
    client, *_ = await harness.start_processes("a-store-0", "c-store-0", "c-store-1")
    with expect_error(ErrorCode.UNREACHABLE, "502"):
        await client.start_call("b-store-0", lane=FIRST_DETOUR_LANE)
    assert harness.proxy.dial_count == 2


@run_on_loop
async def test_stopped_relay_is_replaced(harness, short_timeouts):
    client, _, relay = await harness.start_processes(*NODES)
    harness.proxy.cut_link("a", "b")
    call = client.start_call("b-store-0", WAIT)
    await client.check_echo("b-store-0")
    await harness.start_process("c-store-0")
    await relay.stop()
    with expect_error(ErrorCode.UNREACHABLE):
        await call
    await client.check_echo("b-store-0")


@run_on_loop
async def test_traffic_is_relayed_if_a_firewall_rejects_connections(harness, short_timeouts):
    async def reject_connection(reader, writer):
        with (
            contextlib.closing(writer),
            contextlib.suppress(asyncio.IncompleteReadError),
        ):  # A cancelled dial.
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")  # A proxy's report of ECONNREFUSED.

    address = harness.stack.enter_context(reserve_address())
    firewall = await asyncio.start_server(reject_connection, *split_address(address))
    harness.stack.callback(firewall.close)
    other_proxies = [proxy for proxy in harness.cluster.proxies if "c" in proxy.sites]
    harness.cluster = ClusterConfig(harness.cluster.sites, (ProxyConfig(("a", "b"), address), *other_proxies))
    client, *_ = await harness.start_processes("a-store-0", "b-store-0", "c-store-0", "c-store-1")
    for _ in range(10):  # The first calls may fail while the client detects the fault.
        with contextlib.suppress(RpcError):
            await client.check_echo("b-store-0")
        await asyncio.sleep(0.3)
    await client.check_echo("b-store-0")
    await client.check_echo("b-store-0", lane=SINGLE_USE_LANE)  # Later dials wait for the relay.
