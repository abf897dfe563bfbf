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
    awaited, readers = BitMap(), campaign.unaccepted_blocks[site]
    while readers:
        sources = BitMap(itertools.chain.from_iterable(map(campaign.graph.all_inputs.__getitem__, readers)))
        readers = sources - campaign.accepted_blocks - awaited
        awaited |= readers
    return awaited


def sort_sources(campaign: Campaign, sites: Iterable[str]) -> list[str]:
    """Put first the site with the least unaccepted work, whose links have the least frontier to carry."""
    return sorted(sites, key=lambda site: campaign.totals[site].unaccepted_job_count)
