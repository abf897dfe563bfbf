import asyncio
from unittest import mock

import pytest

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.spool import SpoolReceipt
from skyledger.protocol.work import Completion, ReportRequest
from skyledger.worker.row_replication import RowReplicator
from tests.simulation.loop import run_simulation


def test_admitted_write_finishes_although_the_other_nodes_refuse():
    async def call_node(node, *_arguments, **_options):
        if node != "a":
            raise RpcError(ErrorCode.OVERLOADED, f"{node} is overloaded")
        await asyncio.sleep(1)
        return SpoolReceipt("digest", 1, "c")

    async def send_report():
        request = ReportRequest([Completion("c", 0, 1, b"", b"", 0, [], memoryview(bytes(1 << 20)))], [], 0)
        with pytest.raises(RpcError, match="overloaded"):
            await RowReplicator(mock.Mock(call=call_node), "abc").send_report(request, receipts, None)

    receipts = {}
    run_simulation(send_report())
    assert list(receipts) == ["a"]
