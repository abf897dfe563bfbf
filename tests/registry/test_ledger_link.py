import asyncio
from unittest import mock

from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.system.clock import get_time
from tests.simulation.loop import run_simulation

LAG_S = 5.0


def test_age_of_a_copy_that_follows_slowly_is_its_lag():
    """Other sites fence a site by this age."""

    async def follow_ledger():
        while True:
            context.machine.ledger.sequence = int(get_time() - LAG_S)
            await asyncio.sleep(0.1)

    async def measure_age():
        link, task = LedgerLink(context, mock.Mock()), asyncio.create_task(follow_ledger())
        link._client = mock.Mock(call=mock.AsyncMock(side_effect=lambda *_, **__: int(get_time())))
        await asyncio.sleep(0)
        for _ in range(30):
            assert not await link.confirm_copy()
        task.cancel()
        return link.age_s, link.is_fresh

    context = mock.MagicMock(**{"cluster.list_registry_nodes.return_value": ["a-registry-0"]})
    age_s, is_fresh = run_simulation(measure_age())
    assert LAG_S - 1 <= age_s < 2 * LAG_S and not is_fresh
