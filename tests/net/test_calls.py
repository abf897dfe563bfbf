import asyncio
import random
import threading

import pytest

from skyledger.config.cluster import Role
from skyledger.net import transport
from skyledger.net.channel import BACKOFF_RANGE_S
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Identity, RpcError
from skyledger.net.stream import WRITE_BYTES
from skyledger.system.clock import get_time
from skyledger.system.errors import SkyledgerError
from tests.net.harness import ECHO, NOTIFY, SILENCE_TIMEOUT_S, WAIT, expect_error, run_on_loop, wait_until


@run_on_loop
async def test_concurrent_calls_of_any_size_get_their_own_replies(harness):
    client, server = await harness.start_processes("a-worker", "a-store-0")
    sizes = [0, 1, WRITE_BYTES - 5, WRITE_BYTES, 7, 9_000_001, *range(100)]
    await asyncio.gather(*(client.check_echo("a-store-0", random.randbytes(size)) for size in sizes))
    assert server.callers == [Identity("a", Role.WORKER)] * len(sizes)


@run_on_loop
async def test_each_lane_dials_one_connection(harness):
    client, _ = await harness.start_processes("a-store-0", "b-store-0")
    await asyncio.gather(*(client.check_echo("b-store-0", lane=index % 2) for index in range(20)))
    assert harness.proxy.connections == [("a-store-0", "b-store-0")] * 2


@run_on_loop
async def test_one_way_messages_keep_their_order_across_the_dial(harness):
    client, server = await harness.start_processes("a-worker", "a-store-0")
    for index in range(500):
        client.network.send("a-store-0", NOTIFY, index)
        await asyncio.sleep(0)
    await client.check_echo("a-store-0")
    assert server.messages == list(range(500))


@run_on_loop
async def test_bulk_messages_keep_their_order_in_a_thread_that_ends_with_the_network(harness):
    client, server = await harness.start_processes("a-worker", "a-store-0")
    for index in range(500):
        client.network.send("a-store-0", NOTIFY, index, lane=1)
    await wait_until(lambda: len(server.messages) == 500)
    assert server.messages == list(range(500))
    [sender] = (thread for thread in threading.enumerate() if thread.name == "sender-a-store-0")
    await client.network.close()
    assert not sender.is_alive()


@pytest.mark.parametrize(
    ("error", "code", "leader"),
    [
        (RpcError(ErrorCode.NOT_LEADER, "deposed", leader="a-store-1"), ErrorCode.NOT_LEADER, "a-store-1"),
        (ZeroDivisionError("defect"), ErrorCode.INTERNAL, None),
        (asyncio.CancelledError("cancelled"), ErrorCode.UNAVAILABLE, None),
    ],
)
@run_on_loop
async def test_handler_error_reaches_the_caller(harness, caplog, error, code, leader):
    async def raise_error(_caller, _request):
        raise error

    client, server = await harness.start_processes("a-worker", "a-store-0")
    server.network.register_handler(ECHO, raise_error)
    with expect_error(code, str(error)) as raised:
        await client.start_call("a-store-0")
    assert raised.value.leader == leader
    assert ("Traceback" in caplog.text) == (code == ErrorCode.INTERNAL)


@pytest.mark.parametrize("client_name", ["a-worker", "b-store-0"])
@run_on_loop
async def test_stopped_target_fails_fast_and_is_reached_after_its_restart(harness, client_name):
    client, server = await harness.start_processes(client_name, "a-store-0")
    call = client.start_call("a-store-0", WAIT)
    await wait_until(lambda: server.started_count)
    await server.stop()
    with expect_error(ErrorCode.UNREACHABLE, "connection (closed|lost)"):
        await call
    await asyncio.sleep(BACKOFF_RANGE_S[1] + 0.01)
    with expect_error(ErrorCode.UNREACHABLE, "Errno|502"):
        await client.start_call("a-store-0")
    await harness.start_process("a-store-0")
    # A refused dial to another site keeps retrying, and calls fail at once until its handshake has finished.
    channel = client.network._channels["a-store-0", CONTROL_LANE]
    await wait_until(lambda: channel.connection or not channel._dials)
    await asyncio.sleep(BACKOFF_RANGE_S[1] + 0.01)
    await client.check_echo("a-store-0")


@run_on_loop
async def test_dials_to_a_stopped_target_back_off(harness):
    client, started_at = await harness.start_process("a-store-0"), get_time()
    for _ in range(200):
        with expect_error(ErrorCode.UNREACHABLE):
            await client.start_call("b-store-0")
    assert harness.proxy.dial_count <= 1 + (get_time() - started_at) / BACKOFF_RANGE_S[0]


@run_on_loop
async def test_reset_connection_is_redialed_without_back_off(harness):
    client, server = await harness.start_processes("a-store-0", "b-store-0")
    call = client.start_call("b-store-0", WAIT)
    await client.check_echo("b-store-0")
    harness.proxy.reset_connections()
    with expect_error(ErrorCode.UNREACHABLE):
        await call
    await client.check_echo("b-store-0")
    assert server.started_count == 1


@run_on_loop
async def test_only_idle_connections_are_closed(harness, short_timeouts, monkeypatch):
    monkeypatch.setattr(transport, "IDLE_TIMEOUT_S", SILENCE_TIMEOUT_S / transport.WORKER_IDLE_FACTOR)
    client, server = await harness.start_processes("a-store-0", "b-store-0")
    call = client.start_call("b-store-0", WAIT)
    await wait_until(lambda: server.started_count)
    await client.check_echo("b-store-0", lane=1)
    await wait_until(lambda: len(harness.proxy.connections) == 1)
    server.may_finish.set()
    await call
    await client.check_echo("b-store-0", lane=1)


@run_on_loop
async def test_address_in_use_names_the_node(harness):
    await harness.start_process("a-store-0")
    with pytest.raises(SkyledgerError, match="a-store-0 cannot listen"):
        await harness.start_process("a-store-0")
