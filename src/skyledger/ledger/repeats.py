"""A stage with `repeats` has one *second* block for each *first* block of the stage that it repeats."""

from collections import defaultdict

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.specs.stages import Stage


def list_second_blocks(campaign: Campaign, block: int) -> list[int]:
    graph, name = campaign.graph, campaign.graph.get_stage_name(block)
    return [
        graph.get_parallel_block(block, item.name)
        for item in campaign.repeating_stages
        if item.repeats == name
    ]


def get_first_block(campaign: Campaign, block: int) -> int | None:
    name = campaign.graph.get_stage(block).repeats
    return campaign.graph.get_parallel_block(block, name) if name else None


def select_second_blocks(campaign: Campaign, stage: Stage, first_blocks: BitMap) -> BitMap:
    """Return the blocks of `stage` that repeat one of `first_blocks`."""
    second, first = campaign.graph.stage_blocks[stage.name], campaign.graph.stage_blocks[stage.repeats]
    return (first_blocks & BitMap(first)).shift(second.start - first.start)


def find_adoptable_blocks(campaign: Campaign, site: str) -> BitMap:
    """Return the site's unaccepted second blocks whose packs it has, or will have, from the first."""
    first_blocks = campaign.owned_blocks[site] - campaign.blocks_without_repeated_packs
    blocks = (select_second_blocks(campaign, stage, first_blocks) for stage in campaign.repeating_stages)
    return BitMap.union(BitMap(), *blocks) & campaign.unaccepted_blocks[site]


def has_ready_reader(campaign: Campaign, block: int) -> bool:
    """Return whether a local reader of `block` waits for no earlier phase."""
    graph = campaign.graph

    def is_final(source: int) -> bool:
        is_accepted = source in campaign.accepted_blocks
        return is_accepted and not campaign.awaits_approval(graph.get_stage_name(source))

    return any(all(map(is_final, graph.barrier_inputs[reader])) for reader in graph.readers[block])


def find_kept_blocks(campaign: Campaign, site: str) -> dict[str, BitMap]:
    """Return the site's accepted blocks for which `keeps_repeated_packs` is true, by stage."""
    graph, kept = campaign.graph, defaultdict[str, BitMap](BitMap)
    blocks = (campaign.owned_blocks[site] & campaign.accepted_blocks) - campaign.blocks_without_repeated_packs
    for stage in campaign.repeating_stages:
        shift = graph.stage_blocks[stage.repeats].start - graph.stage_blocks[stage.name].start
        unaccepted = select_second_blocks(campaign, stage, blocks) - campaign.accepted_blocks
        kept[stage.repeats] |= unaccepted.shift(shift)
    return kept


def keeps_repeated_packs(campaign: Campaign, block: int) -> bool:
    """R8: the packs stay until the second block is accepted, so that it can adopt them in any epoch."""
    if (
        not campaign.repeating_stages
        or campaign.superseded_by
        or campaign.records[block].drops_repeated_packs
    ):
        return False
    return any(second not in campaign.accepted_blocks for second in list_second_blocks(campaign, block))
