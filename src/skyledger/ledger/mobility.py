"""Which unaccepted blocks can move between sites, given where their raw images are readable."""

from collections.abc import Iterable

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign


def find_movable_blocks(campaign: Campaign, owner: str, sites: Iterable[str]) -> BitMap:
    """Return `owner`'s unaccepted blocks that can move to another one of `sites`.

    A patch block stays with its shard's interior, whose images would otherwise all cross a link.
    """
    blocks, movable = campaign.unaccepted_blocks[owner], BitMap()
    for site in sites:
        if site != owner:
            unrunnable = blocks & campaign.find_unrunnable_blocks(site)
            all_readers = map(campaign.graph.readers.__getitem__, unrunnable)
            movable |= (
                blocks - unrunnable - BitMap([readers[0] for readers in all_readers if len(readers) == 1])
            )
    return movable


def split_unaccepted_blocks(campaign: Campaign, owner: str, sites: Iterable[str]) -> tuple[BitMap, BitMap]:
    """Return `owner`'s unaccepted blocks that can move to another one of `sites`, and those that cannot."""
    movable = find_movable_blocks(campaign, owner, sites)
    return movable, campaign.unaccepted_blocks[owner] - movable


def sort_sources(campaign: Campaign, sites: Iterable[str]) -> list[str]:
    """Put first the site with the least unaccepted work, whose links have the least frontier to carry."""
    return sorted(sites, key=lambda site: campaign.totals[site].unaccepted_job_count)
