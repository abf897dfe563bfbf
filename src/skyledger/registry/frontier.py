"""The frontier of a set of shards: the image blocks that both they and other unaccepted shards read."""

from collections.abc import Collection, Container, Iterable, Sequence

from skyledger.plan.regions import order_by_affinity, sample_region
from skyledger.registry.campaign import SiteCampaign

# The jobs that a site finishes while its links carry one image. About one image in six lies on a border
# between shards, so faster links are not congested. With slower ones, the backlog enlarges the target.
JOBS_PER_FRONTIER_IMAGE = 6.0
MAX_LAGGING_SHARDS = 2  # With more sealed and unaccepted ones, a frontier needs both links.


def find_frontier(campaign: SiteCampaign, shards: Collection[int]) -> set[int]:
    return {
        block
        for shard in shards
        for block in campaign.graph.inputs[shard]
        if any(reader not in shards for reader in campaign.ledger.list_unaccepted_readers(block))
    }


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


class TakeoverPredictor:
    """If this site failed, each of the two others would take the half of its shards that is nearer."""

    def __init__(self, campaign: SiteCampaign, other_sites: Sequence[str]) -> None:
        self._campaign = campaign
        self._sites = other_sites
        self._shards: list[int] = []  # From the first site's side to the second's.
        self._ownership_sequence = -1

    def predict_sites(self, target: Collection[int]) -> dict[int, str]:
        """Return the site that would read each block of the target's frontier, unless checkpoints lag."""
        campaign, ledger = self._campaign, self._campaign.ledger
        if len(self._sites) != 2:
            return {}
        if self._ownership_sequence != ledger.ownership_sequence:
            self._ownership_sequence = ledger.ownership_sequence
            regions = (sample_region(ledger.list_shards(site)) for site in self._sites)
            self._shards = order_by_affinity(campaign.graph, ledger.list_shards(campaign.site), *regions)
        sealed_shards = filter(
            campaign.get_local_seal, filter(campaign.graph.is_patch_block, campaign.progress)
        )
        if len(list(sealed_shards)) > MAX_LAGGING_SHARDS:
            return {}
        remaining = [shard for shard in self._shards if not (shard in target or ledger.records[shard].seal)]
        first_half = set(remaining[: len(remaining) // 2])
        return {
            block: self._sites[first_half.isdisjoint(campaign.graph.readers[block])]
            for block in find_frontier(campaign, target)
        }
