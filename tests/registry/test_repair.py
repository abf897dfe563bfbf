import asyncio
from unittest.mock import Mock

from skyledger.registry.leader.repair import Repairer
from tests.registry.fixtures import SiteHarness


def test_suspect_block_of_an_earlier_larger_campaign_is_dropped():
    site = SiteHarness()
    context = Mock(machine=site.machine, problem_sources=[], get_campaign=lambda _: site.campaign)
    repairer = Repairer(context, link=Mock(), peers=Mock(), replicator=Mock(), monitor=Mock())
    repairer.suspect_blocks.add(site.campaign.graph.block_count)
    asyncio.run(repairer._repair_suspect_blocks())
    assert not repairer.suspect_blocks
