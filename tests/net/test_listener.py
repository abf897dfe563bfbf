"""Admission control for workers' connections (R15)."""

import asyncio
import select
import socket
import time
from unittest import mock

from skyledger.net import listener, liveness
from tests.net.harness import SILENCE_TIMEOUT_S, WAIT, run_on_loop, wait_until

STORE = "a-store-0"


@run_on_loop
async def test_a_worker_stays_in_a_slow_handshake_queue_that_other_callers_skip(
    harness, short_timeouts, monkeypatch
):
    worker, peer, store = await harness.start_processes("a-worker", "b-store-0", STORE)
    monkeypatch.setattr(listener, "NOTICE_INTERVAL_S", SILENCE_TIMEOUT_S / 4)
    monkeypatch.setattr(liveness, "MAX_BUSY_TICKS", liveness.SILENCE_TICKS)
    admit_workers = listener.HandshakeQueue._admit_workers

    def admit_no_worker(queue):
        time.sleep(0.01)  # Like a real handshake, this call releases the GIL for the listener thread.
        with mock.patch.object(queue, "start_handshake", queue._workers.append):
            admit_workers(queue)

    with mock.patch.object(listener.HandshakeQueue, "_admit_workers", admit_no_worker):
        call = worker.start_call(STORE)
        await peer.check_echo(STORE)
        await asyncio.sleep(2.5 * SILENCE_TIMEOUT_S)
        assert not call.done()
    await call
    assert not worker.network.health["a"].outages
    assert len(store.network._server.connections) == 2


@run_on_loop
async def test_workers_at_a_stalled_event_loop_leave_descriptors_for_files(harness, monkeypatch):
    await harness.start_process(STORE)
    monkeypatch.setattr(listener, "MAX_DESCRIPTOR_SHARE", 0)
    address = (harness.cluster.nodes[STORE].host, harness.cluster.nodes[STORE].port)
    with socket.create_connection(address) as first, socket.create_connection(address) as second:
        for client in (first, second):
            client.sendall(listener.WORKER_PROTOCOL.encode())
        closed_clients, _, _ = select.select([first, second], [], [], 5)  # This call stalls the event loop.
        assert len(closed_clients) == 1


@run_on_loop
async def test_the_connection_limit_closes_idle_connections_and_spares_busy_ones(harness):
    worker, store = await harness.start_processes("a-worker", STORE)
    server = store.network._server
    server.max_connection_count = 1
    call = worker.start_call(STORE, WAIT)
    await wait_until(lambda: store.started_count)
    for lane in (1, 2):
        await worker.check_echo(STORE, lane=lane)
    assert len(server.connections) == 2
    store.may_finish.set()
    await call
