"""The frontier of a set of groups: the blocks that both they and other unaccepted blocks read."""

from collections.abc import Collection, Container, Iterable, Mapping

from skyledger.plan.phases import BlockGroup
from skyledger.protocol.ledger import Receipt
from skyledger.registry.block_states import BlockState
from skyledger.registry.campaign import SiteCampaign

# The jobs that a site finishes while its links carry one image. About one image in six lies on a border
# between shards, so faster links are not congested. With slower ones, the backlog enlarges the target.
JOBS_PER_FRONTIER_IMAGE = 6.0


def find_frontier(campaign: SiteCampaign, target: Collection[int]) -> set[int]:
    return {
        block
        for block in set(target).union(*map(campaign.graph.inputs.__getitem__, target))
        if any(reader not in target for reader in campaign.ledger.list_unaccepted_readers(block))
    }


def awaits_checkpoint(campaign: SiteCampaign, block: int) -> bool:
    """Return whether `block` will be sealed or accepted without any further job."""
    if (state := campaign.get_block_state(block)) is not BlockState.SEALED:
        return state is BlockState.DONE
    if campaign.graph.readers[block]:
        return bool(campaign.list_reader_sites(block))
    return _is_sealed(campaign, campaign.ledger.get_phase(block).get_group(block))


def _is_sealed(campaign: SiteCampaign, group: BlockGroup) -> bool:
    return all(block in campaign.seals or not campaign.is_assigned(block) for block in group)


def list_sealed_groups(campaign: SiteCampaign, seals: Collection[int]) -> list[BlockGroup]:
    """Return the part of each group that should be accepted now.

    That is all of the site's part once it is sealed, so that the outputs between its stages cross no link.
    Until then it is only what another site reads, since the rest may wait for that site.
    """
    ledger, parts = campaign.ledger, []
    for group in filter(None, dict.fromkeys(ledger.get_phase(block).get_group(block) for block in seals)):
        part = [block for block in group if block in seals]
        if not _is_sealed(campaign, group):
            needed = set(filter(campaign.list_reader_sites, part))
            for block in reversed(part):
                needed.update(campaign.graph.inputs[block] if block in needed else ())
            part = list(filter(needed.__contains__, part))
        if part:
            parts.append(tuple(part))
    return parts


def select_group_prefix(
    campaign: SiteCampaign, groups: Iterable[BlockGroup], max_block_count: int
) -> list[int]:
    """Return the blocks of the first `groups`, until they and their sealed inputs are `max_block_count`."""
    prefix, blocks = list[int](), set[int]()
    for group in groups:
        prefix += group
        blocks.update(group)
        for block in group:
            blocks.update(filter(campaign.seals.__contains__, campaign.graph.inputs[block]))
        if len(blocks) >= max_block_count:
            break
    return prefix


def select_closed_receipts(campaign: SiteCampaign, receipts: Mapping[int, Receipt]) -> dict[int, Receipt]:
    """Omit the blocks that wait, directly or not, for a receipt. Checking R5 and R6 is far slower."""
    graph, selected = campaign.graph, dict(receipts)
    required: set[int] = set()
    for block, receipt in receipts.items():
        required.update(graph.inputs[block], () if receipt.has_inputs else graph.readers[block])
    waiting = [block for block in required.difference(selected) if not campaign.ledger.records[block].seal]
    while waiting:
        block = waiting.pop()
        sources = [item for item in graph.inputs[block] if item in selected and not selected[item].has_inputs]
        waiting += [item for item in (*sources, *graph.readers[block]) if selected.pop(item, None)]
    return selected


def select_target(
    campaign: SiteCampaign, groups: Iterable[BlockGroup], offered_blocks: Container[int]
) -> list[BlockGroup]:
    """Return the prefix of `groups` whose checkpoint would accept the most jobs per unit of waiting.

    It waits both for its unfinished jobs and for the part of its frontier that is not in `offered_blocks`.
    """
    graph, prefix = campaign.graph, []
    # The number of readers outside `prefix`, by block; 0 if the block needs no transfer.
    outside_readers: dict[int, int] = {}
    job_count = unfinished_count = frontier_count = 0
    best_rate, best_length = 0.0, 0
    for group in groups:
        prefix.append(group)
        # A block is listed once for each of its readers in `group`.
        sources = [
            source for block in group for source in graph.inputs[block] if campaign.is_assigned(source)
        ]
        for block in (*sources, *filter(campaign.is_assigned, group)):
            if block not in outside_readers:
                size, progress = graph.job_counts[block], campaign.progress.get(block)
                job_count += size
                unfinished_count += size - (len(progress.done) if progress else 0)
                is_sent = block in offered_blocks or campaign.list_reader_sites(block)
                outside_readers[block] = 0 if is_sent else len(campaign.ledger.list_unaccepted_readers(block))
                frontier_count += size * bool(outside_readers[block])
        for block in sources:
            outside_readers[block] -= 1
            frontier_count -= graph.job_counts[block] * (outside_readers[block] == 0)
        if not (delay := max(unfinished_count, JOBS_PER_FRONTIER_IMAGE * frontier_count)):
            # The blocks in `prefix` need no further offer.
            job_count, best_rate, best_length = 0, 0.0, len(prefix)
        elif job_count / delay > best_rate:
            best_rate, best_length = job_count / delay, len(prefix)
        elif job_count <= best_rate * unfinished_count:
            break  # Further groups only add unfinished jobs.
    return prefix[:best_length]
