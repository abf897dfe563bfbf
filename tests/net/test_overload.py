"""Deadlines, cancellation and admission between real networks (R15)."""

import asyncio
import dataclasses
import math

import pytest

from skyledger.net import limiter, outbound
from skyledger.net.rpc import ErrorCode, TrafficClass
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results
from skyledger.system.deadlines import get_deadline
from tests.net.harness import ECHO, SILENCE_TIMEOUT_S, WAIT, expect_error, run_on_loop, wait_until

STORE = "a-store-0"
UPLOAD = dataclasses.replace(WAIT, name="test.upload", traffic_class=TrafficClass.UPLOAD)


@pytest.fixture(autouse=True)
def one_upload_permit(monkeypatch):
    monkeypatch.setitem(limiter.PERMIT_COUNTS, TrafficClass.UPLOAD, 1)


async def start_pair(harness, method=UPLOAD):
    worker, store = await harness.start_processes("a-worker", STORE)
    store.network.register_handler(method, store._wait_for_event)
    await worker.check_echo(STORE)
    return worker, store


@pytest.mark.parametrize("cause", ["cancellation", "timeout", "disconnection"])
@pytest.mark.parametrize("is_cancellable", [False, True])
@run_on_loop
async def test_abandoned_calls_are_dropped_unless_they_must_finish(harness, cause, is_cancellable):
    method = dataclasses.replace(UPLOAD, is_cancellable=is_cancellable)
    worker, store = await start_pair(harness, method)
    calls = [worker.start_call(STORE, method, timeout_s=0.9 if cause == "timeout" else 30) for _ in range(3)]
    await worker.check_echo(STORE)
    if cause == "disconnection":
        await worker.stop()
    for call in calls if cause == "cancellation" else ():
        call.cancel()
    errors = await asyncio.gather(*calls, return_exceptions=True)
    assert cause != "timeout" or {error.code for error in errors} == {ErrorCode.EXPIRED}
    await wait_until(lambda: all(each.is_idle_worker for each in store.network._server.connections))
    other_worker, started_count = await harness.start_process("a-worker"), store.started_count
    last_call = other_worker.start_call(STORE, method)
    await other_worker.check_echo(STORE)
    assert store.started_count == started_count + is_cancellable  # Otherwise the first call has the permit.
    store.may_finish.set()
    await last_call
    assert store.finished_count == (1 if is_cancellable else 2)


@run_on_loop
async def test_nested_calls_inherit_the_deadline_and_background_tasks_do_not(harness):
    async def measure_remaining_time():
        return get_deadline() - get_time()

    async def forward_call(_caller, request):
        remaining_times.append(await asyncio.create_task(measure_remaining_time()))
        await gather_results(store.network.call("b-store-0", ECHO, request, timeout_s=300) for _ in range(2))
        return request

    async def record_deadline(_caller, request):
        remaining_times.append(await measure_remaining_time())
        return request

    remaining_times = []
    worker, store, remote_store = await harness.start_processes("a-worker", STORE, "b-store-0")
    store.network.register_handler(ECHO, forward_call)
    remote_store.network.register_handler(ECHO, record_deadline)
    await worker.check_echo(STORE, timeout_s=20)
    assert remaining_times == [math.inf, pytest.approx(15, abs=5), pytest.approx(15, abs=5)]


@run_on_loop
async def test_queued_calls_are_not_mistaken_for_a_dead_server(harness, short_timeouts, monkeypatch):
    monkeypatch.setattr(outbound, "MAX_QUEUED_BYTES", 1 << 20)
    worker, store = await start_pair(harness)
    calls = [worker.start_call(STORE, UPLOAD, bytes(1 << 20)) for _ in range(64)]
    await asyncio.sleep(2 * SILENCE_TIMEOUT_S)
    assert store.started_count == 1
    store.may_finish.set()
    await asyncio.gather(*calls)


@run_on_loop
async def test_refused_large_body_is_never_sent(harness, monkeypatch):
    monkeypatch.setattr(limiter, "MAX_ADMITTED_BYTES", 6 << 20)
    worker, store = await start_pair(harness)
    call = worker.start_call(STORE, UPLOAD, bytes(4 << 20))
    await wait_until(lambda: store.started_count)
    [connection], received = store.network._server.connections, []
    decode_frames = connection._decoder.decode_frames
    connection._decoder.decode_frames = lambda chunks: received.extend(chunks) or decode_frames(chunks)
    with expect_error(ErrorCode.OVERLOADED, "upload traffic") as raised:
        await worker.start_call(STORE, UPLOAD, bytes(4 << 20))
    assert raised.value.retry_after_s > 0
    assert store.network.limiter.is_overloaded
    await worker.check_echo(STORE)
    assert 0 < sum(map(len, received)) < 200
    assert store.network._server.connections == {connection}
    store.may_finish.set()
    await call


@run_on_loop
async def test_queued_caller_sends_no_pings(harness, short_timeouts):
    worker, store = await start_pair(harness)
    first_call, connections = worker.start_call(STORE, UPLOAD), set(store.network._server.connections)
    second_call = worker.start_call(STORE, UPLOAD, lane=1)
    await asyncio.sleep(SILENCE_TIMEOUT_S)
    [connection] = store.network._server.connections - connections
    active_at = connection.active_at
    await asyncio.sleep(SILENCE_TIMEOUT_S / 2)
    assert connection.active_at == active_at
    store.may_finish.set()
    await asyncio.gather(first_call, second_call)


@run_on_loop
async def test_progress_renews_only_the_deadline_of_a_transfer(harness):
    async def read_bytes(_caller, _request):
        return bytes(600_000)

    read_method = dataclasses.replace(ECHO, traffic_class=TrafficClass.READ)
    client, server = await harness.start_processes(STORE, "b-store-0")
    server.network.register_handler(read_method, read_bytes)
    await client.start_call("b-store-0")
    harness.proxy.bytes_per_s = 600_000
    assert len(await client.start_call("b-store-0", read_method, timeout_s=0.6)) == 600_000
    with expect_error(ErrorCode.EXPIRED):
        await client.start_call("b-store-0", ECHO, timeout_s=0.6)
