import pytest

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.store.concurrency import Batcher, StoreTaskGroup
from tests.simulation.loop import run_simulation


def test_a_handler_that_outlives_its_store_is_unreachable():
    async def return_items(items):
        return items

    async def submit_after_stop():
        async with StoreTaskGroup() as tasks:
            batcher = Batcher(tasks, return_items)
            assert await batcher.submit_items([1]) == [1]
        await batcher.submit_items([2])

    with pytest.raises(RpcError) as caught:
        run_simulation(submit_after_stop())
    assert caught.value.code is ErrorCode.UNREACHABLE
