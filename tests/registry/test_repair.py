import asyncio
from unittest.mock import MagicMock

from skyledger.protocol.control import Cancel
from skyledger.registry.leader.repair import Repairer
from tests.ledger.fixtures import CAMPAIGN, I0
from tests.registry.fixtures import SiteHarness


def test_unreadable_block_of_a_cancelled_campaign_is_dropped():
    site, changes = SiteHarness(), []
    context = MagicMock(machine=site.machine, get_campaign=site.machine.campaigns.get)
    repairer = Repairer(context, link=None, peers=None, replicator=None, monitor=None)
    repairer.readability_changed.add_callback(lambda *change: changes.append(change))
    repairer.request_repair(CAMPAIGN, I0)
    site.ledger.commit_action(Cancel())
    site.copy_ledger()
    for _ in range(2):
        asyncio.run(repairer.repair_unreadable_blocks())
    assert changes == [(CAMPAIGN, I0, False), (CAMPAIGN, I0, True)]
