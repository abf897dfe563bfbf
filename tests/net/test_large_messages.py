"""Any request, reply or one-way message may exceed a frame, and the server's memory stays bounded."""

import asyncio
from random import Random

import pytest

from skyledger.config.cluster import Role
from skyledger.net import limiter
from skyledger.net.frames import MIN_TRANSFER_BYTES, FrameKind
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method
from tests.net.harness import ECHO, WAIT, expect_error, run_on_loop, wait_until

SERVER = "a-store-0"
FRAME_BYTES = 64 << 10
DELIVER = Method("test.deliver", bytes, None, (Role.WORKER,))


@pytest.fixture(autouse=True)
def _use_small_frames(monkeypatch):
    for module in ("frames", "stream"):
        monkeypatch.setattr(f"skyledger.net.{module}.MAX_FRAME_BYTES", FRAME_BYTES)


@run_on_loop
async def test_requests_replies_and_messages_exceed_a_frame(harness):
    client, server = await harness.start_processes("a-worker", SERVER)
    server.network.register_receiver(DELIVER, lambda _, message: server.messages.append(message))
    # MessagePack adds 3 bytes to the first four, so the second fills one frame. The fifth fills two.
    sizes = [*range(FRAME_BYTES - 4, FRAME_BYTES), 2 * FRAME_BYTES - 5, 0, 1 << 20]
    bodies = [Random(size).randbytes(size) for size in sizes]
    await asyncio.gather(*(client.check_echo(SERVER, body) for body in bodies))
    for body in bodies:
        client.network.send(SERVER, DELIVER, body)
    await wait_until(lambda: server.messages == bodies)
    assert not server.network._server.part_bytes


@run_on_loop
async def test_requests_above_the_admission_limit_run_one_at_a_time_beside_small_ones(harness, monkeypatch):
    monkeypatch.setattr(limiter, "MAX_ADMITTED_BYTES", 800 << 10)
    monkeypatch.setattr("skyledger.net.dispatch.MAX_CALL_BYTES", 500 << 10)
    client, server = await harness.start_processes("a-worker", SERVER)
    body = bytes(1 << 20)
    call = client.start_call(SERVER, WAIT, body)
    await wait_until(lambda: server.started_count)
    with expect_error(ErrorCode.OVERLOADED):
        await client.start_call(SERVER, ECHO, body)
    await client.check_echo(SERVER)
    server.may_finish.set()
    await call
    await client.check_echo(SERVER, body)


@run_on_loop
async def test_the_parts_of_a_silent_client_are_dropped_for_a_new_request(harness, monkeypatch):
    monkeypatch.setattr("skyledger.net.inbound.MAX_MESSAGE_BYTES", 16 * FRAME_BYTES)
    silent, active, server = await harness.start_processes("a-worker-0", "a-worker-1", SERVER)
    await silent.check_echo(SERVER)
    connection = silent.network._channels[SERVER, CONTROL_LANE].connection
    for _ in range(16):
        connection.write_frame(FrameKind.PART, 1, body=bytes(FRAME_BYTES))
    await wait_until(lambda: sum(server.network._server.part_bytes.values()) == 16 * FRAME_BYTES)
    await active.check_echo(SERVER, bytes(15 * FRAME_BYTES))
    await wait_until(lambda: connection.close_reason)
    assert not server.network._server.part_bytes


@pytest.mark.slow
@run_on_loop
async def test_a_control_call_outlasts_its_timeout_while_its_large_reply_arrives(harness):
    async def build_reply(_caller, _request):
        return bytes(2 * MIN_TRANSFER_BYTES)

    client, server = await harness.start_processes(SERVER, "b-store-0")
    await client.check_echo("b-store-0")
    server.network.register_handler(ECHO, build_reply)
    harness.proxy.bytes_per_s = MIN_TRANSFER_BYTES
    assert len(await client.start_call("b-store-0", timeout_s=1.2)) == 2 * MIN_TRANSFER_BYTES
