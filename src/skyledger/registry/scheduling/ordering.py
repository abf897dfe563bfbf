"""The order in which a site runs its blocks."""

import itertools
from collections.abc import Container, Generator, Sequence

import numpy as np

from skyledger.plan.regions import order_for_sweep, sample_region
from skyledger.registry.campaign import SiteCampaign

# The greedy order has a quadratic cost. With more shards, any compact sweep's frontier is a small share.
MAX_GREEDY_SHARDS = 512
# The penalties are added to the growth of the frontier, as a share of the shard's border images.
DISTANCE_PENALTY = 0.5  # For the shard at which the sweep should end.
IMPORT_PENALTY = 0.5  # For lacking another site's block. It falls to 0 over the first half of the sweep.
ISOLATION_PENALTY = 2.0  # For not adjoining an earlier shard.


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
    shards = order_for_sweep(graph, list(itertools.takewhile(graph.is_shard, assigned)), samples)
    yield
    # Finish the shards whose interior has been started, since they can no longer move.
    started = {graph.readers[block][0] for block in campaign.progress if len(graph.readers[block]) == 1}
    shards.sort(key=lambda shard: shard not in started)
    if len(shards) <= MAX_GREEDY_SHARDS:
        shards = _shorten_frontier(campaign, shards, started)
    foreign_shards = (
        shard for region in other_regions for shard in region if ledger.records[shard].seal is None
    )
    exports = [block for shard in foreign_shards for block in inputs[shard] if block in assigned]
    exports.sort(key=graph.readers.__getitem__)
    sweep = [block for shard in shards for block in (*inputs[shard], shard) if block in assigned]
    # The sweep omits an image block whose readers are all MOVING, until the ledger has moved them.
    return list(dict.fromkeys([*exports, *sweep, *assigned]))


def _shorten_frontier(campaign: SiteCampaign, shards: Sequence[int], started: Container[int]) -> list[int]:
    """Reorder `shards`, which begin with the `started` ones, so that each adds least to the frontier."""
    graph, count = campaign.graph, len(shards)
    # For each block that only this site reads, `readers` has the indexes of the later shards that read it.
    readers: dict[int, list[int]] = {}
    border_sizes, growth, has_imports = np.ones(count), np.zeros(count), np.zeros(count)
    for index, shard in enumerate(shards):
        for block in graph.inputs[shard]:
            border_sizes[index] += graph.job_counts[block] * (len(graph.readers[block]) > 1)
            if not campaign.is_assigned(block):
                has_imports[index] = has_imports[index] or campaign.get_readable_manifest(block) is None
            elif not campaign.list_reader_sites(block):
                readers.setdefault(block, []).append(index)
    for block, indexes in readers.items():
        growth[indexes] += graph.job_counts[block] * (len(indexes) > 1)
    penalties, is_isolated = DISTANCE_PENALTY * np.linspace(0, 1, count, endpoint=False), np.ones(count)
    ordered, unread_blocks = [], set(readers)
    for step in range(count):
        scores = growth / border_sizes + penalties + ISOLATION_PENALTY * is_isolated
        scores += IMPORT_PENALTY * max(0.0, 1 - 2 * step / count) * has_imports
        index = step if shards[step] in started else int(scores.argmin())
        ordered.append(shards[index])
        penalties[index] = np.inf
        for block in filter(readers.__contains__, graph.inputs[shards[index]]):
            (indexes := readers[block]).remove(index)
            # A block enters the frontier with its first reader, and leaves it with its last reader.
            growth[indexes] -= graph.job_counts[block] * ((block in unread_blocks) + (len(indexes) == 1))
            is_isolated[indexes] = 0
            unread_blocks.discard(block)
    return ordered
