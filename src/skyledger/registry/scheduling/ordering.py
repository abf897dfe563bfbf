"""The order in which a site runs its blocks."""

from collections import defaultdict
from collections.abc import Collection, Container, Generator, Sequence

import numpy as np

from skyledger.ledger.mobility import find_priority_blocks
from skyledger.plan.regions import order_for_sweep, sample_region
from skyledger.registry.campaign import SiteCampaign
from skyledger.specs.stages import Dimension, compute_heights

# These jobs are few, and a barrier waits for them, so they start as soon as their inputs allow.
URGENT_DIMENSIONS = (Dimension.EXPOSURE, Dimension.SURVEY)
# The greedy order has a quadratic cost. With more shards, any compact sweep's frontier is a small share.
MAX_GREEDY_SHARDS = 512
# The penalties are added to the growth of the frontier, as a share of the shard's border images.
DISTANCE_PENALTY = 0.5  # For the shard at which the sweep should end.
IMPORT_PENALTY = 0.5  # For lacking another site's block. It falls to 0 over the first half of the sweep.
ISOLATION_PENALTY = 2.0  # For not adjoining an earlier shard.


def order_blocks(
    campaign: SiteCampaign, ending_phases: Container[int] = ()
) -> Generator[None, None, list[int]]:
    """Return the urgent blocks, and then the others by phase. Yields between steps.

    Before all of them comes what an operator has prioritized, in that same order.
    `ending_phases` run the stages with the longest chain of readers first, instead of shard by shard.
    """
    graph, ledger = campaign.graph, campaign.ledger
    assigned = dict.fromkeys(ledger.list_unaccepted_blocks(campaign.site))
    for move in campaign.list_pending_moves():
        del assigned[move.block]
    blocks: list[int] = []
    phases: defaultdict[int, dict[int, None]] = defaultdict(dict)
    for stage in graph.stages:
        stage_blocks = filter(assigned.__contains__, graph.stage_blocks[stage.name])
        if stage.dimension in URGENT_DIMENSIONS:
            blocks += stage_blocks
        else:
            phases[stage.phase].update(dict.fromkeys(stage_blocks))
    heights = compute_heights(graph.stages)
    for phase, phase_blocks in phases.items():
        ordered = (yield from _order_phase(campaign, phase, phase_blocks)) if phase_blocks else []
        if phase in ending_phases:
            ordered.sort(key=lambda block: -heights[graph.get_stage_name(block)])
        blocks += ordered
    if priority_blocks := find_priority_blocks(ledger):
        blocks.sort(key=lambda block: block not in priority_blocks)
    return blocks


def _order_phase(
    campaign: SiteCampaign, phase: int, assigned: Collection[int]
) -> Generator[None, None, list[int]]:
    """Return the blocks that other sites wait for, then shard by shard."""
    graph, ledger = campaign.graph, campaign.ledger
    stages = [stage for stage in graph.stages if stage.phase == phase]
    patch_ranges = [graph.stage_blocks[stage.name] for stage in stages if stage.dimension.has_patch]
    detector_stage = next((stage.name for stage in stages if stage.dimension is Dimension.DETECTOR), None)
    other_regions = [ledger.list_shards(site) for site in sorted(ledger.totals) if site != campaign.site]
    samples = list(map(sample_region, other_regions))
    readers = graph.readers  # Computed on first use.
    yield
    if patch_ranges:
        own_shards = {block - item.start for item in patch_ranges for block in item if block in assigned}
    else:
        own_shards = {graph.get_shards(block)[0] for block in assigned}
    shards = order_for_sweep(graph, sorted(own_shards), samples)
    shift = graph.stage_blocks[detector_stage].start - graph.shard_count if detector_stage else 0
    images = {
        shard: [block + shift for block in graph.shard_images[shard]] if detector_stage else []
        for shard in shards
    }
    yield
    # Finish the shards whose interior has been started, since they can no longer move.
    positions = (
        graph.get_shards(block)
        for block in campaign.progress
        if block in assigned and graph.get_dimension(block) is Dimension.DETECTOR
    )
    started = {position[0] for position in positions if len(position) == 1}
    shards.sort(key=lambda shard: shard not in started)
    if patch_ranges and len(shards) <= MAX_GREEDY_SHARDS:
        shards = _shorten_frontier(campaign, shards, started, images)
    yield
    exports = [block for block in assigned if readers[block] and campaign.list_reader_sites(block)]
    exports.sort(key=readers.__getitem__)
    sweep = (block for shard in shards for block in (*images[shard], *(item[shard] for item in patch_ranges)))
    # The sweep omits an image block whose readers are all MOVING, until the ledger has moved them.
    return list(dict.fromkeys([*exports, *filter(assigned.__contains__, sweep), *assigned]))


def _shorten_frontier(
    campaign: SiteCampaign, shards: Sequence[int], started: Container[int], images: dict[int, list[int]]
) -> list[int]:
    """Reorder `shards`, which begin with the `started` ones, so that each adds least to the frontier."""
    graph, count = campaign.graph, len(shards)
    # For each block that only this site reads, `readers` has the indexes of the later shards that read it.
    readers: dict[int, list[int]] = {}
    border_sizes, growth, has_imports = np.ones(count), np.zeros(count), np.zeros(count)
    for index, shard in enumerate(shards):
        for block in images[shard]:
            border_sizes[index] += graph.job_counts[block] * (len(graph.get_shards(block)) > 1)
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
        for block in filter(readers.__contains__, images[shards[index]]):
            (indexes := readers[block]).remove(index)
            # A block enters the frontier with its first reader, and leaves it with its last reader.
            growth[indexes] -= graph.job_counts[block] * ((block in unread_blocks) + (len(indexes) == 1))
            is_isolated[indexes] = 0
            unread_blocks.discard(block)
    return ordered
