"""Admission control for workers' connections (R15)."""

import select
import socket

from skyledger.net import listener
from skyledger.net.rpc import ErrorCode
from tests.net.harness import WAIT, expect_error, run_on_loop, wait_until

STORE = "a-store-0"


@run_on_loop
async def test_a_full_handshake_queue_refuses_only_workers(harness, monkeypatch):
    worker, peer, _ = await harness.start_processes("a-worker", "b-store-0", STORE)
    monkeypatch.setattr(listener, "MAX_QUEUED_HANDSHAKES", 0)
    with expect_error(ErrorCode.OVERLOADED, "handshakes"):
        await worker.start_call(STORE)
    assert not worker.network.health["a"].outages
    await peer.check_echo(STORE)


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
