"""Which blocks a drained site finishes itself, and which it gives away."""

from collections.abc import Collection

from skyledger.ledger.mobility import find_movable_blocks
from skyledger.registry.campaign import SiteCampaign


def find_surplus_blocks(campaign: SiteCampaign, started: set[int], *, is_working: bool) -> set[int]:
    """Return the blocks that the site must not start.

    While `is_working`, it also completes each group that has a `started` block or interior, so that their
    outputs need not cross a link.
    """
    graph, retained = campaign.graph, set(started)
    groups = {campaign.ledger.get_phase(block).get_sole_group(block) for block in started if is_working}
    for group in groups:
        retained.update(group, *map(graph.inputs.__getitem__, group))
    return set(filter(campaign.is_assigned, campaign.ledger.list_unaccepted_blocks(campaign.site))) - retained


def select_departing_blocks(
    campaign: SiteCampaign, surplus: frozenset[int], started: set[int], sites: Collection[str]
) -> list[int]:
    """Return the `surplus` blocks to give to `sites`.

    A reader of a `started` block always goes, because an image block is accepted only together with a
    reader or after a handoff to one.
    """
    readers = {reader for block in started for reader in campaign.graph.readers[block]}
    return sorted(surplus & readers.union(find_movable_blocks(campaign.ledger, campaign.site, sites)))
