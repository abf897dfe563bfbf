"""`FrontEnd` with a mock leader."""

import asyncio
from random import Random
from unittest import mock

import pytest

from skyledger.frontend.server import FrontEnd
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.frontend import ReplyBatch


@pytest.mark.parametrize("iteration_count", range(4))
def test_a_cancellation_survives_the_simultaneous_end_of_a_session(iteration_count):
    async def run_test():
        has_failed = asyncio.Event()

        async def call_leader(_method, batch, **_options):
            await asyncio.sleep(0)
            if batch.session > 1:
                await asyncio.Future()
            if batch.is_first:
                return ReplyBatch([], 0.0)
            has_failed.set()
            raise RpcError(ErrorCode.NOT_LEADER, "the term has ended")

        front_end = FrontEnd("store", mock.MagicMock(), mock.Mock(call_once=call_leader), Random(0))
        task = asyncio.create_task(front_end.run())
        await has_failed.wait()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task], timeout=1)
        assert task.cancelled()

    asyncio.run(run_test())
