"""Which unaccepted blocks can move between sites, given where their raw images are readable."""

import itertools
from collections.abc import Iterable

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign


def find_movable_blocks(campaign: Campaign, owner: str, sites: Iterable[str]) -> BitMap:
    """Return `owner`'s unaccepted blocks that can move to another one of `sites`.

    A group stays with its shard's interior, whose images would otherwise all cross a link.
    """
    blocks, movable = campaign.unaccepted_blocks[owner], BitMap()
    for site in sites:
        if site != owner:
            unrunnable = blocks & campaign.find_unrunnable_blocks(site)
            groups = (campaign.get_phase(block).get_sole_group(block) for block in unrunnable)
            movable |= blocks - unrunnable - BitMap(itertools.chain.from_iterable(groups))
    return movable


def split_unaccepted_blocks(campaign: Campaign, owner: str, sites: Iterable[str]) -> tuple[BitMap, BitMap]:
    """Return `owner`'s unaccepted blocks that can move to another one of `sites`, and those that cannot."""
    movable = find_movable_blocks(campaign, owner, sites)
    return movable, campaign.unaccepted_blocks[owner] - movable


def find_awaited_blocks(campaign: Campaign, site: str) -> BitMap:
    """R23.3: return the unaccepted blocks that those of `site` read, directly or not, over any edge."""
    return _find_unaccepted_inputs(campaign, campaign.unaccepted_blocks[site])


def find_priority_blocks(campaign: Campaign) -> BitMap:
    """Return the unaccepted blocks that must be accepted before all of `priority_shards` are."""
    groups = (phase.groups for phase in campaign.phases if phase.groups and campaign.priority_shards)
    blocks = BitMap(block for items in groups for shard in campaign.priority_shards for block in items[shard])
    blocks -= campaign.accepted_blocks
    return blocks | _find_unaccepted_inputs(campaign, blocks)


def _find_unaccepted_inputs(campaign: Campaign, readers: BitMap) -> BitMap:
    awaited = BitMap()
    while readers:
        sources = BitMap(itertools.chain.from_iterable(map(campaign.graph.all_inputs.__getitem__, readers)))
        readers = sources - campaign.accepted_blocks - awaited
        awaited |= readers
    return awaited


def sort_sources(campaign: Campaign, sites: Iterable[str]) -> list[str]:
    """Put first the site with the least unaccepted work, whose links have the least frontier to carry."""
    return sorted(sites, key=lambda site: campaign.totals[site].unaccepted_job_count)
