import asyncio
from unittest import mock

from skyledger.node.registry import run_registry
from skyledger.raft.group import RestartRequiredError
from skyledger.registry.server import RegistryServer, _TermEndedError
from tests.simulation.loop import run_simulation


async def check_cancellation(coroutine):
    task = asyncio.create_task(coroutine)
    await asyncio.sleep(1)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


def test_a_cancellation_during_a_failure_does_not_restart_the_node():
    async def fail_when_cancelled():
        try:
            await asyncio.sleep(10)
        finally:
            raise RestartRequiredError("corrupt log")

    async def run_node(_report_disk_failure):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(fail_when_cancelled())

    with mock.patch("skyledger.node.registry.RegistryNode", side_effect=[mock.Mock(run=run_node)]):
        run_simulation(check_cancellation(run_registry("node", None, None, None, None, None)))


def test_a_cancellation_at_the_end_of_a_term_stops_the_server():
    async def run_services(_term):
        try:
            await asyncio.sleep(10)
        finally:
            raise _TermEndedError

    async def cancel_server():
        group = mock.Mock(wait_for_leadership=mock.AsyncMock(side_effect=[1]))
        server = RegistryServer(
            "node", mock.MagicMock(), mock.Mock(), group, mock.Mock(), mock.Mock(), mock.Mock(), mock.Mock()
        )
        server._run_services = run_services
        await check_cancellation(server.run())

    run_simulation(cancel_server())
