"""OV8: a front end notices the closed connection of a worker that has no open poll."""

import asyncio
import math
from random import Random
from unittest import mock

import pytest

from skyledger.frontend.server import FrontEnd
from skyledger.protocol.frontend import RelayedReply, WorkerStatus
from skyledger.protocol.work import POLL_WORK, PollReply, PollRequest
from tests.net.harness import run_on_loop, wait_until

STORE = "a-store-0"
REQUEST = PollRequest("worker", 1, 2, None, (), (), (), first_sequence=1)


@pytest.mark.parametrize(
    ("event", "expected"),
    [
        ("exit", WorkerStatus.LOST),
        ("eviction", WorkerStatus.ANSWERED),
        ("new connection", WorkerStatus.ANSWERED),
        ("timeout", WorkerStatus.LATE),
    ],
)
@run_on_loop
async def test_answered_worker_is_lost_only_if_it_closes_its_current_connection(harness, event, expected):
    worker, store = await harness.start_processes("a-worker", STORE)
    workers = FrontEnd(STORE, store.network, mock.Mock(), Random(0))._workers
    server = store.network._server
    workers.record_poll(REQUEST, 0.0)
    workers.record_reply(RelayedReply("worker", 1, PollReply(1, None, [], [])))
    assert (await worker.start_call(STORE, POLL_WORK, REQUEST)).reply
    (connection,) = server.connections
    if event == "eviction":
        connection.close("too many connections")
    elif event == "new connection":
        await (await harness.start_process("a-worker")).start_call(STORE, POLL_WORK, REQUEST)
    elif event == "timeout":
        workers.expire_workers(math.inf)
    workers.take_changes(0.0)
    await worker.stop()
    await wait_until(lambda: connection not in server.connections)
    await asyncio.sleep(0)
    assert workers.records["worker"].status is expected
    assert bool(workers.changed_at) == (event == "exit")
