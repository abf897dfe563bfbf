"""The order in which a site runs its blocks."""

import itertools
from collections.abc import Generator

from skyledger.plan.regions import order_for_sweep
from skyledger.registry.campaign import SiteCampaign

# The sweep ends near the other sites. A sample of their shards finds that point without a quadratic cost.
MAX_REGION_SAMPLES = 256


def order_blocks(campaign: SiteCampaign) -> Generator[None, None, list[int]]:
    """Return the blocks that other sites wait for, then shard by shard. Yields between steps."""
    graph, ledger = campaign.graph, campaign.ledger
    assigned = dict.fromkeys(ledger.list_unaccepted_blocks(campaign.site))
    for move in campaign.list_pending_moves():
        del assigned[move.block]
    other_regions = [ledger.list_shards(site) for site in sorted(ledger.totals) if site != campaign.site]
    samples = [region[:: 1 + len(region) // MAX_REGION_SAMPLES] for region in other_regions]
    inputs = graph.inputs  # Computed on first use.
    yield
    shards = order_for_sweep(graph, list(itertools.takewhile(graph.is_patch_block, assigned)), samples)
    yield
    # Finish the shards whose interior has been started, since they can no longer move.
    started = {graph.readers[block][0] for block in campaign.progress if len(graph.readers[block]) == 1}
    shards.sort(key=lambda shard: shard not in started)
    foreign_shards = (
        shard for region in other_regions for shard in region if ledger.records[shard].seal is None
    )
    exports = [block for shard in foreign_shards for block in inputs[shard] if block in assigned]
    exports.sort(key=graph.readers.__getitem__)
    sweep = [block for shard in shards for block in (*inputs[shard], shard) if block in assigned]
    # The sweep omits an image block whose readers are all MOVING, until the ledger has moved them.
    return list(dict.fromkeys([*exports, *sweep, *assigned]))
