import asyncio
from unittest import mock

from skyledger.node.registry import run_registry
from skyledger.raft.group import RestartRequiredError
from tests.simulation.loop import run_simulation


def test_a_cancellation_during_a_failure_does_not_restart_the_node():
    async def fail_when_cancelled():
        try:
            await asyncio.sleep(10)
        finally:
            raise RestartRequiredError("corrupt log")

    async def run_node(_report_disk_failure):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fail_when_cancelled())

    async def cancel_registry():
        task = asyncio.create_task(run_registry("node", None, None, None, None, None))
        await asyncio.sleep(1)
        task.cancel()
        await asyncio.wait([task])
        assert task.cancelled()

    with mock.patch("skyledger.node.registry.RegistryNode", side_effect=[mock.Mock(run=run_node)]):
        run_simulation(cancel_registry())
