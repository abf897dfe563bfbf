"""Which unaccepted blocks can move between sites, given where their raw images are readable."""

from collections.abc import Collection

from skyledger.ledger.state import Campaign


def can_move(campaign: Campaign, block: int, site: str) -> bool:
    """A patch block stays with its shard's interior, whose images would otherwise all cross a link."""
    graph, records = campaign.graph, campaign.records
    if not graph.site_sets:
        return True
    return graph.can_run(block, site) and all(
        graph.can_run(source, site)
        for source in graph.inputs[block]
        if len(graph.readers[source]) == 1
        and records[source].seal is None
        and records[source].owner == records[block].owner
    )


def select_movable_blocks(campaign: Campaign, blocks: Collection[int], sites: Collection[str]) -> list[int]:
    """Return those of `blocks` that can move to at least one of `sites`."""
    if sites and not campaign.graph.site_sets:
        return list(blocks)
    return [block for block in blocks if any(can_move(campaign, block, site) for site in sites)]


def split_unaccepted_blocks(
    campaign: Campaign, owner: str, sites: Collection[str]
) -> tuple[list[int], list[int]]:
    """Return `owner`'s unaccepted blocks that can move to one of `sites`, and those that cannot."""
    blocks = campaign.list_unaccepted_blocks(owner)
    movable = select_movable_blocks(campaign, blocks, [site for site in sites if site != owner])
    return movable, sorted(set(blocks).difference(movable))
