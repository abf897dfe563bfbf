"""The order in which a site runs its blocks."""

import itertools
from collections.abc import Generator

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.regions import order_for_sweep, sample_region
from skyledger.registry.campaign import SiteCampaign


def order_blocks(campaign: SiteCampaign) -> Generator[None, None, list[int]]:
    """Return the blocks that other sites wait for, then shard by shard. Yields between steps."""
    graph, ledger = campaign.graph, campaign.ledger
    assigned = dict.fromkeys(ledger.list_unaccepted_blocks(campaign.site))
    for move in campaign.list_pending_moves():
        del assigned[move.block]
    other_regions = [ledger.list_shards(site) for site in sorted(ledger.totals) if site != campaign.site]
    samples = list(map(sample_region, other_regions))
    inputs = graph.inputs  # Computed on first use.
    yield
    shards = order_for_sweep(graph, list(itertools.takewhile(graph.is_patch_block, assigned)), samples)
    yield
    # Finish the shards whose interior has been started, since they can no longer move.
    started = {graph.readers[block][0] for block in campaign.progress if len(graph.readers[block]) == 1}
    shards.sort(key=lambda shard: shard not in started)
    if shards:
        order = _bisect_region(np.array(graph.shard_centers)[shards], list(range(len(shards))))
        shards = sorted((shards[index] for index in order), key=lambda shard: shard not in started)
    foreign_shards = (
        shard for region in other_regions for shard in region if ledger.records[shard].seal is None
    )
    exports = [block for shard in foreign_shards for block in inputs[shard] if block in assigned]
    exports.sort(key=graph.readers.__getitem__)
    sweep = [block for shard in shards for block in (*inputs[shard], shard) if block in assigned]
    # The sweep omits an image block whose readers are all MOVING, until the ledger has moved them.
    return list(dict.fromkeys([*exports, *sweep, *assigned]))


def _bisect_region(centers: NDArray[np.float64], indexes: list[int]) -> list[int]:
    """Halve the region along its longest axis, recursively. The half with the lower indexes goes first."""
    if len(indexes) == 1:
        return indexes
    offsets = centers[indexes] - centers[indexes].mean(axis=0)
    heights = offsets @ np.linalg.eigh(offsets.T @ offsets)[1][:, -1]
    halves = sorted(np.array_split(np.array(indexes)[heights.argsort()], 2), key=lambda half: half.mean())
    return [index for half in halves for index in _bisect_region(centers, half.tolist())]
