"""Keeps a repeating block and its readers at the site that has the first instance's packs."""

from collections.abc import Iterable, Iterator

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.repeats import find_adoptable_blocks, has_ready_reader, list_second_blocks
from skyledger.plan.phases import Phase


def waits_with_packs(ledger: Campaign, site: str, phase: Phase) -> bool:
    """Return whether `site` has packs for `phase`, and cannot use any yet.

    Its workers may leave meanwhile, which must not move those blocks to a site that has to run them again.
    """
    blocks = find_adoptable_blocks(ledger, site) & phase.blocks
    return bool(blocks) and not any(has_ready_reader(ledger, block) for block in blocks)


def iterate_shard_prefix(ledger: Campaign, blocks: Iterable[int], recipient: str) -> Iterator[int]:
    """Omit each border that `recipient` would not read, since its pixels would then cross a link."""
    gained_shards = set[int]()
    for block in blocks:
        shards = ledger.graph.get_shards(block)
        if len(shards) == 1:
            gained_shards.update(shards)
        readers = (
            item for second in list_second_blocks(ledger, block) for item in ledger.graph.readers[second]
        )
        if not gained_shards.isdisjoint(shards) or any(
            ledger.records[item].owner == recipient for item in readers
        ):
            yield block


def iterate_followers(ledger: Campaign, first_blocks: Iterable[int]) -> Iterator[tuple[int, ...]]:
    """Yield each second block, and each group that alone reads one. Each item moves whole or not at all."""
    for block in first_blocks:
        for second in list_second_blocks(ledger, block):
            yield (second,)
            yield ledger.get_phase(second).get_sole_group(second)
