import asyncio
import contextlib
import socket
import time

import pytest

from skyledger.net.liveness import (
    CONGESTION_FACTOR,
    DECAY_TICKS,
    SATURATION_FACTOR,
    SILENCE_TICKS,
    TICK_S,
    PathHealth,
)
from skyledger.net.rpc import ErrorCode
from tests.net.harness import NOTIFY, SILENCE_TIMEOUT_S, WAIT, expect_error, run_on_loop, wait_until
from tests.store.harness import simulate_test


@pytest.mark.parametrize("direction", [("a", "b"), ("b", "a")])
@run_on_loop
async def test_silent_drop_fails_calls_early_until_the_link_is_restored(harness, short_timeouts, direction):
    client, _ = await harness.start_processes("a-store-0", "b-store-0")
    await client.check_echo("b-store-0")
    harness.proxy.cut_directions.add(direction)
    with expect_error(ErrorCode.UNREACHABLE, "no bytes received"):
        await client.start_call("b-store-0")
    with expect_error(ErrorCode.UNREACHABLE, "relay c-store"):
        await client.start_call("b-store-0")
    harness.proxy.cut_directions.clear()
    await client.check_echo("b-store-0")


@run_on_loop
async def test_one_way_traffic_replaces_a_dead_connection(harness, short_timeouts):
    client, server = await harness.start_processes("a-store-0", "b-store-0")
    await client.check_echo("b-store-0")
    harness.proxy.cut_link("a", "b")
    client.network.send("b-store-0", NOTIFY, 1)
    await wait_until(lambda: not harness.proxy.connections)
    harness.proxy.cut_directions.clear()
    client.network.send("b-store-0", NOTIFY, 2)
    await wait_until(lambda: server.messages == [2])


@run_on_loop
async def test_slow_handler_and_stalled_loop_are_not_timeouts(harness, short_timeouts):
    client, server = await harness.start_processes("a-worker", "a-store-0")
    call = client.start_call("a-store-0", WAIT)
    await asyncio.sleep(1.5 * SILENCE_TIMEOUT_S)
    time.sleep(1.5 * SILENCE_TIMEOUT_S)
    await asyncio.sleep(0.25 * SILENCE_TIMEOUT_S)
    assert not call.done()
    server.may_finish.set()
    await call


@pytest.mark.parametrize("client_name", ["a-worker", "b-store-0"])
@pytest.mark.parametrize(("callback_count", "is_busy"), [(300, True), (1, False)])
@run_on_loop
async def test_busy_loop_keeps_its_connections_and_hung_loop_loses_them(
    harness, short_timeouts, client_name, callback_count, is_busy
):
    def occupy_loop():
        time.sleep(3 * SILENCE_TIMEOUT_S / callback_count)

    async def echo_late(_caller, request):
        for _ in range(callback_count):
            asyncio.get_running_loop().call_soon(occupy_loop)
        await asyncio.sleep(0)
        return request

    async with harness.serve_in_thread("a-store-0", echo_late):
        client = await harness.start_process(client_name)
        with (
            contextlib.nullcontext() if is_busy else expect_error(ErrorCode.UNREACHABLE, "no bytes received")
        ):
            await client.check_echo("a-store-0")


@pytest.mark.parametrize(("callback_count", "is_busy"), [(300, True), (1, False)])
@run_on_loop
async def test_new_worker_waits_for_a_busy_loop_and_leaves_a_hung_loop(
    harness, short_timeouts, callback_count, is_busy
):
    async def echo_request(_caller, request):
        return request

    def occupy_loop():
        for _ in range(callback_count):
            server_loop.call_soon(lambda: time.sleep(3 * SILENCE_TIMEOUT_S / callback_count))

    worker = await harness.start_process("a-worker")
    async with harness.serve_in_thread("a-store-0", echo_request) as server_loop:
        server_loop.call_soon_threadsafe(occupy_loop)
        await asyncio.sleep(0.1)
        with contextlib.nullcontext() if is_busy else expect_error(ErrorCode.UNREACHABLE):
            await worker.check_echo("a-store-0")


@run_on_loop
async def test_worker_leaves_a_paused_store_after_one_silence_timeout(harness, short_timeouts):
    worker, store = await harness.start_process("a-worker"), harness.cluster.nodes["a-store-0"]
    with socket.create_server((store.host, store.port)), expect_error(ErrorCode.UNREACHABLE):
        await asyncio.wait_for(worker.start_call(store.name), 4 * SILENCE_TIMEOUT_S)


@run_on_loop
async def test_timeout_during_a_local_stall_is_not_the_targets_failure(harness, short_timeouts):
    client, _ = await harness.start_processes("a-worker", "a-store-0")
    await client.check_echo("a-store-0")
    call = client.start_call("a-store-0", WAIT, timeout_s=0.1)
    await asyncio.sleep(0)
    time.sleep(SILENCE_TIMEOUT_S)
    with expect_error(ErrorCode.EXPIRED):
        await call


@run_on_loop
async def test_link_slower_than_one_tls_record_per_timeout_stays_connected(harness, short_timeouts):
    client, _ = await harness.start_processes("a-store-0", "b-store-0")
    await client.check_echo("b-store-0")
    harness.proxy.bytes_per_s = 16_000 / (1.5 * SILENCE_TIMEOUT_S)
    await client.check_echo("b-store-0", bytes(16_000))


def test_false_timeouts_double_the_timeout_until_it_decays():
    health = PathHealth()
    for now, factor in ((10, 2), (20, 4), (30, 8), (40, 8)):
        health.record_timeout(now - 1, is_handshake=False)
        health.record_handshake(now)
        assert health.get_timeout_ticks(now) == factor * SILENCE_TICKS
    assert health.get_timeout_ticks(40 + 3 * DECAY_TICKS * TICK_S) == SILENCE_TICKS


def test_long_outage_does_not_raise_the_timeout():
    health = PathHealth()
    health.record_timeout(10, is_handshake=False)
    health.record_timeout(39, is_handshake=True)
    assert not health.has_timed_out(39, SILENCE_TICKS, is_handshake=True)
    health.record_handshake(40)
    assert health.has_timed_out(40, SILENCE_TICKS, is_handshake=True)
    assert health.has_timed_out(40, SILENCE_TICKS, is_handshake=False)


def test_input_on_another_lane_extends_the_timeout_by_a_bounded_factor():
    health = PathHealth()
    health.received_at = 10
    assert not health.has_timed_out(10, SILENCE_TICKS, is_handshake=False)
    assert health.has_timed_out(10, CONGESTION_FACTOR * SILENCE_TICKS, is_handshake=False)


@simulate_test
async def test_saturation_lengthens_ticks_until_a_plain_pong_or_its_expiry():
    health = PathHealth(get_timeout_factor=lambda: 2.0)
    for is_saturated, delay_s, factor in ((True, 1, SATURATION_FACTOR), (False, 1, 1), (True, 31, 1)):
        health.set_saturation(is_saturated)
        await asyncio.sleep(delay_s)
        assert health.tick_s == 2 * factor * TICK_S
