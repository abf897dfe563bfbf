"""The jobs that a site can start, in the order in which it should."""

from collections import deque

from pyroaring import BitMap

from skyledger.plan.regions import order_for_sweep
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.leases import LeaseTable


def order_blocks(campaign: SiteCampaign) -> list[int]:
    """Return the site's blocks: those that other sites wait for, then shard by shard."""
    graph, ledger = campaign.graph, campaign.ledger
    assigned = [
        block for block in ledger.list_unaccepted_blocks(campaign.site) if campaign.is_assigned(block)
    ]
    other_regions = [ledger.list_shards(site) for site in sorted(ledger.totals) if site != campaign.site]
    shards = order_for_sweep(graph, list(filter(graph.is_patch_block, assigned)), other_regions)
    # Finish the shards whose interior has been started, since they can no longer move.
    started = {graph.readers[block][0] for block in campaign.progress if len(graph.readers[block]) == 1}
    shards.sort(key=lambda shard: shard not in started)
    exports = [block for block in assigned if campaign.list_reader_sites(block)]
    exports.sort(key=graph.readers.__getitem__)
    sweep = (block for shard in shards for block in (*graph.inputs[shard], shard))
    # The sweep omits an image block whose readers are all donated, until the ledger has moved them.
    return list(dict.fromkeys([*exports, *filter(campaign.is_assigned, sweep), *assigned]))


class RunQueue:
    """An image block has no state until its turn comes, and a patch block none until its inputs are here.

    Released jobs keep their block's rank, so retries first serve the blocks that are nearest to sealing.
    """

    def __init__(self, campaign: SiteCampaign, leases: LeaseTable, suspect_blocks: set[int]) -> None:
        """`suspect_blocks` are being repaired, so their readers cannot run."""
        self._campaign = campaign
        self._leases = leases
        self.ranks: dict[int, int] = {}
        self.unleased: dict[int, BitMap] = {}
        self.unopened_job_count = 0
        self._suspect_blocks = suspect_blocks
        self.is_throttled = False
        self.withheld_blocks: set[int] = set()  # Their donation is being committed.
        self._unopened: deque[int] = deque()
        self.rebuild()

    @property
    def has_jobs(self) -> bool:
        return bool(self._unopened or self._list_open_blocks())

    def is_waiting_for_inputs(self) -> bool:
        """Return whether nothing can start, and a patch block lacks an input."""
        blocks = filter(self._campaign.is_assigned, reversed(self.ranks))
        return not self.has_jobs and any(self._campaign.get_inputs(block) is None for block in blocks)

    def compute_input_priority(self, block: int) -> float:
        """Return the number of patch jobs that `block` holds up, discounted by how late their turn comes."""
        graph = self._campaign.graph
        readers = [reader for reader in graph.readers[block] if reader in self.ranks]
        return sum(graph.job_counts[reader] / (1 + self.ranks[reader]) for reader in readers)

    def rebuild(self) -> None:
        """Start again from the replicated state, after ownership has changed."""
        campaign = self._campaign
        self.ranks = {block: rank for rank, block in enumerate(order_blocks(campaign))}
        self.unleased.clear()
        self._unopened.clear()
        for block in self.ranks:
            if campaign.graph.is_patch_block(block) or block in campaign.progress:
                self.refresh_block(block)
            else:
                self._unopened.append(block)
        self.unopened_job_count = sum(campaign.graph.job_counts[block] for block in self._unopened)

    def refresh_block(self, block: int) -> None:
        """Recompute which jobs of `block` can start."""
        campaign = self._campaign
        self.unleased.pop(block, None)
        if not campaign.is_assigned(block) or campaign.get_inputs(block) is None:
            return
        jobs = BitMap(range(campaign.graph.job_counts[block]))
        jobs -= self._leases.find_leased_jobs(block, campaign.ledger.records[block].epoch)
        if progress := campaign.progress.get(block):
            jobs -= progress.find_settled_jobs()
        if jobs:
            self.unleased[block] = jobs

    def remove_jobs(self, block: int, jobs: BitMap) -> None:
        if block in self.unleased:
            self.unleased[block] = self.unleased[block] - jobs
            if not self.unleased[block]:
                del self.unleased[block]

    def find_next_block(self) -> int | None:
        """Return the block whose `unleased` jobs should start next."""
        while True:
            first = min(self._list_open_blocks(), key=self.ranks.__getitem__, default=None)
            if not self._should_open_block(first):
                return first
            block = self._unopened.popleft()
            self.unopened_job_count -= self._campaign.graph.job_counts[block]
            self.refresh_block(block)

    def _list_open_blocks(self) -> list[int]:
        inputs = self._campaign.graph.inputs
        blocks = self.unleased.keys() - self.withheld_blocks
        return [block for block in blocks if self._suspect_blocks.isdisjoint(inputs[block])]

    def _should_open_block(self, first_open_block: int | None) -> bool:
        if not self._unopened:
            return False
        block = self._unopened[0]
        if self.is_throttled and not self._campaign.list_reader_sites(block):
            return False
        return first_open_block is None or self.ranks[block] < self.ranks[first_open_block]
