"""The frontier of a set of shards: the image blocks that both they and other unaccepted shards read."""

from collections.abc import Collection, Container, Iterable, Mapping

from skyledger.protocol.ledger import Receipt
from skyledger.registry.campaign import SiteCampaign

# The jobs that a site finishes while its links carry one image. About one image in six lies on a border
# between shards, so faster links are not congested. With slower ones, the backlog enlarges the target.
JOBS_PER_FRONTIER_IMAGE = 6.0


def find_frontier(campaign: SiteCampaign, shards: Collection[int]) -> set[int]:
    return {
        block
        for shard in shards
        for block in campaign.graph.inputs[shard]
        if any(reader not in shards for reader in campaign.ledger.list_unaccepted_readers(block))
    }


def select_shard_prefix(campaign: SiteCampaign, shards: Iterable[int], max_block_count: int) -> list[int]:
    """Return the first of `shards`, until they and their unaccepted inputs are `max_block_count` blocks."""
    prefix, blocks = [], set[int]()
    for shard in shards:
        prefix.append(shard)
        blocks.add(shard)
        blocks.update(filter(campaign.seals.__contains__, campaign.graph.inputs[shard]))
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


def select_target(campaign: SiteCampaign, shards: Iterable[int], offered_blocks: Container[int]) -> list[int]:
    """Return the prefix of `shards` whose checkpoint would accept the most jobs per unit of waiting.

    It waits both for its unfinished jobs and for the part of its frontier that is not in `offered_blocks`.
    """
    graph, prefix = campaign.graph, []
    # The number of readers outside `prefix`, by block; 0 if the block needs no transfer.
    outside_readers: dict[int, int] = {}
    job_count = unfinished_count = frontier_count = 0
    best_rate, best_length = 0.0, 0
    for shard in shards:
        prefix.append(shard)
        for block in filter(campaign.is_assigned, (*graph.inputs[shard], shard)):
            size = graph.job_counts[block]
            if block not in outside_readers:
                progress = campaign.progress.get(block)
                job_count += size
                unfinished_count += size - (len(progress.done) if progress else 0)
                is_sent = block in offered_blocks or campaign.list_reader_sites(block)
                outside_readers[block] = 0 if is_sent else len(campaign.ledger.list_unaccepted_readers(block))
                frontier_count += size * bool(outside_readers[block])
            outside_readers[block] -= 1
            frontier_count -= size * (outside_readers[block] == 0)
        if not (delay := max(unfinished_count, JOBS_PER_FRONTIER_IMAGE * frontier_count)):
            # The blocks in `prefix` need no further offer.
            job_count, best_rate, best_length = 0, 0.0, len(prefix)
        elif job_count / delay > best_rate:
            best_rate, best_length = job_count / delay, len(prefix)
        elif job_count <= best_rate * unfinished_count:
            break  # Further shards only add unfinished jobs.
    return prefix[:best_length]
