"""Admission control for workers' connections (R15)."""

import contextlib
import select
import socket

import pytest

from skyledger.net import listener
from skyledger.net.liveness import PROBE
from skyledger.net.rpc import ErrorCode
from tests.net.harness import WAIT, expect_error, run_on_loop, wait_until

STORE = "a-store-0"
TLS_RECORD_START = b"\x16"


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


def open_clients(harness, first_bytes, count):
    node = harness.cluster.nodes[STORE]
    for _ in range(count):
        client = harness.stack.enter_context(socket.create_connection((node.host, node.port)))
        client.sendall(first_bytes)
        client.setblocking(False)
        yield client


def is_open(client):
    with contextlib.suppress(ConnectionError):
        try:
            while client.recv(100):
                pass
        except BlockingIOError:
            return True
    return False


@pytest.fixture
def four_unauthenticated_clients(monkeypatch):
    monkeypatch.setattr(listener, "MAX_UNAUTHENTICATED_CLIENTS", 4, raising=False)
    monkeypatch.setattr(listener, "MIN_HANDSHAKE_AGE_S", 0.05, raising=False)
    for name in ("listener.PROBE_TIMEOUT_S", "listener.HANDSHAKE_TIMEOUT_S", "inbound.HANDSHAKE_TIMEOUT_S"):
        monkeypatch.setattr(f"skyledger.net.{name}", 3600)


@pytest.mark.parametrize("first_bytes", [b"", PROBE, TLS_RECORD_START, b"\x16\3\1\2\0skyledger-worker"])
@run_on_loop
async def test_unauthenticated_connections_are_bounded_and_block_no_caller(
    harness, four_unauthenticated_clients, first_bytes
):
    worker, peer, _ = await harness.start_processes("a-worker", "b-store-0", STORE)
    clients = []
    for client in open_clients(harness, first_bytes, 20):
        clients.append(client)
        await peer.check_echo(STORE)
    await wait_until(lambda: sum(map(is_open, clients)) <= 4)
    await worker.check_echo(STORE)
    await peer.check_echo(STORE, lane=1)


@run_on_loop
async def test_connections_that_wait_for_a_stalled_event_loop_are_bounded(
    harness, four_unauthenticated_clients
):
    await harness.start_process(STORE)
    closed_clients, _, _ = select.select(list(open_clients(harness, TLS_RECORD_START, 5)), [], [], 5)
    assert len(closed_clients) == 1


def test_unauthenticated_limit_falls_once_half_of_the_descriptors_are_in_use(monkeypatch):
    monkeypatch.setattr(listener.resource, "getrlimit", lambda _: (1024, 1024))
    assert listener.compute_unauthenticated_limit(512) == listener.MAX_UNAUTHENTICATED_CLIENTS
    assert listener.compute_unauthenticated_limit(513) == 64
