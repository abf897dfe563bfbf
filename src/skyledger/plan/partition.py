"""The first split of the sky between sites: contiguous regions, weighted by job count.

The submitter computes it once and the ledger records it, so it need not be reproducible across CPUs.
"""

import heapq
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.graph import BlockGraph
from skyledger.specs.stages import Dimension

DIRECTION_COUNT = 48
CUTS_PER_SITE = 6
MAX_SEARCHED_SITES = 3  # The search grows factorially, so further sites get their best cut at once.
# A job of imbalance delays the end of the campaign, while a job on a border only uses a link.
IMBALANCE_PENALTY = 2.0
BALANCING_PASSES = 6
LOAD_TOLERANCE = 0.02
MAX_CLIQUE_SIZE = 16

Indexes = NDArray[np.intp]


def assign_blocks(graph: BlockGraph, shares: Mapping[str, float]) -> list[str]:
    """Return the first owner of each block."""
    positive_shares = {site: share for site, share in shares.items() if share > 0}
    bisector = _Bisector(graph)
    regions = min(
        bisector.split_region(np.arange(graph.shard_count), positive_shares),
        key=lambda split: bisector.compute_penalty(shares, [(site,) for site in split], list(split.values())),
    )
    owners = [""] * graph.shard_count
    for site, shards in regions.items():
        for shard in shards:
            owners[shard] = site
    owners += assign_image_blocks(graph, owners, positive_shares)
    if graph.site_sets:
        _balance_image_blocks(graph, owners, positive_shares)
    return assign_further_stages(graph, owners, positive_shares)


def assign_further_stages(graph: BlockGraph, owners: Sequence[str], shares: Mapping[str, float]) -> list[str]:
    """Extend the `owners` of the shards and the image blocks to all blocks.

    A site has the same region in every phase, so a stage that repeats another finds its packs there.
    """

    def choose_owner(block: int) -> str:
        if graph.get_dimension(block) is Dimension.DETECTOR:
            return owners[graph.get_image_block(block)]
        shards = graph.get_shards(block)
        # The largest site has most of a survey job's inputs, and is the likeliest to have a large worker.
        return owners[shards[0]] if shards else max(shares, key=shares.__getitem__)

    return [*owners, *map(choose_owner, range(len(owners), graph.block_count))]


def assign_image_blocks(
    graph: BlockGraph, shard_owners: Sequence[str], shares: Mapping[str, float]
) -> list[str]:
    """Give each image block to a reader's owner if one can run it, loading all links evenly."""
    link_loads: Counter[tuple[str, str]] = Counter()
    owners = []
    for block in graph.image_blocks:
        sites = sorted({shard_owners[reader] for reader in graph.image_shards[block]})
        can_run = partial(graph.can_run, block)
        sources = list(filter(can_run, sites)) or filter(can_run, shares)
        _, owner = min((max(link_loads[source, target] for target in sites), source) for source in sources)
        link_loads.update({(owner, target): graph.job_counts[block] for target in sites if target != owner})
        owners.append(owner)
    return owners


def _balance_image_blocks(graph: BlockGraph, owners: list[str], shares: Mapping[str, float]) -> None:
    """Move image blocks from sites that `readable_at` overloaded, first those that already cross a link."""
    job_counts = graph.job_counts[: len(owners)]
    scale = sum(shares.values()) / sum(job_counts)
    loads = dict.fromkeys(shares, 0.0)  # 1 is a site's exact share.
    for owner, job_count in zip(owners, job_counts, strict=True):
        loads[owner] += job_count * scale / shares[owner]
    blocks = sorted(
        graph.image_blocks,
        key=lambda block: any(owners[reader] == owners[block] for reader in graph.image_shards[block]),
    )
    # Further passes let a site that has passed blocks on take blocks that the third site cannot run.
    for block in blocks * BALANCING_PASSES:
        source, size = owners[block], graph.job_counts[block] * scale
        load, target = min(
            (loads[site] + size / shares[site], site) for site in shares if graph.can_run(block, site)
        )
        if loads[source] > max(load, 1 + LOAD_TOLERANCE):
            loads[source] -= size / shares[source]
            loads[target], owners[block] = load, target


def spread_directions(count: int) -> NDArray[np.float64]:
    """Return unit vectors on a Fibonacci lattice."""
    heights = (np.arange(count) + 0.5) * 2 / count - 1
    angles = np.arange(count) * np.pi * (3 - np.sqrt(5))
    radii = np.sqrt(1 - heights**2)
    return np.column_stack([radii * np.cos(angles), radii * np.sin(angles), heights])


class _Bisector:
    """Cuts one site's region off at a time, with a plane that few images cross."""

    def __init__(self, graph: BlockGraph) -> None:
        self._costs = np.array(graph.job_counts[: graph.shard_count], dtype=np.float64)
        borders: Counter[tuple[int, int]] = Counter()
        for readers, job_count in zip(graph.image_shards, graph.job_counts, strict=False):
            for reader in readers:
                self._costs[reader] += job_count / len(readers)
            # Any cut through the readers also crosses a chain of them, whose size is not quadratic.
            is_small = len(readers) <= MAX_CLIQUE_SIZE
            for pair in itertools.combinations(readers, 2) if is_small else itertools.pairwise(readers):
                borders[pair] += job_count
        self._border_shards = np.array(list(borders), dtype=np.intp).reshape(-1, 2).T
        self._border_jobs = np.array(list(borders.values()), dtype=np.float64)
        self._heights = spread_directions(DIRECTION_COUNT) @ np.array(graph.shard_centers).T
        self._site_sets = graph.site_sets
        self._costs_by_site_set = np.zeros((len(graph.site_sets), graph.shard_count))
        for block, index in enumerate(graph.site_set_indexes, graph.shard_count):
            readers = graph.image_shards[block]
            self._costs_by_site_set[index, readers] += graph.job_counts[block] / len(readers)

    def split_region(self, shards: Indexes, shares: Mapping[str, float]) -> Iterator[dict[str, Indexes]]:
        """Yield divisions of `shards` between the sites, made of the shortest cuts."""
        if len(shares) == 1:
            yield dict.fromkeys(shares, shards)
            return
        is_searched = len(shares) <= MAX_SEARCHED_SITES
        # With two sites, cutting off the second gives the same divisions as cutting off the first.
        for site in shares if is_searched and len(shares) > 2 else list(shares)[:1]:
            other_shares = {name: share for name, share in shares.items() if name != site}
            groups = [(site,), tuple(other_shares)]
            # Heights span 2, so a shard that only one side can read goes to that side in every direction.
            bias = 2 * np.subtract(*map(self._count_unreadable_jobs, groups)) / self._costs
            fraction = shares[site] / sum(shares.values())
            cuts = (
                self._cut_region(shards, heights, fraction)
                for heights in itertools.chain(self._heights, self._heights + bias if bias.any() else ())
            )
            for taken, remaining in heapq.nsmallest(
                CUTS_PER_SITE if is_searched else 1, cuts, key=partial(self.compute_penalty, shares, groups)
            ):
                for regions in self.split_region(remaining, other_shares):
                    yield {site: taken, **regions}

    def compute_penalty(
        self, shares: Mapping[str, float], groups: Sequence[tuple[str, ...]], regions: Sequence[Indexes]
    ) -> float:
        """Return a penalty, in jobs, for giving each of `regions` to the corresponding group of sites.

        It counts the longest border, the worst overload, and the images that must run in another region.
        """
        # The sum of two labels identifies their pair of regions, and their product is 0 outside all regions.
        labels = np.zeros(len(self._costs), dtype=np.intp)
        for index, region in enumerate(regions):
            labels[region] = 1 << index
        first, second = labels[self._border_shards]
        border_jobs = np.bincount(
            first + second, self._border_jobs * (first * second * (first - second) != 0), 1
        )
        costs = [self._costs[region].sum() for region in regions]
        weights = [sum(shares[site] for site in group) for group in groups]
        overload = max(
            cost - sum(costs) * weight / sum(weights) for cost, weight in zip(costs, weights, strict=True)
        )
        unreadable_jobs = (
            sum(
                self._count_unreadable_jobs(group)[region].sum()
                for group, region in zip(groups, regions, strict=True)
            )
            if self._site_sets
            else 0
        )
        return float(border_jobs.max() + unreadable_jobs + IMBALANCE_PENALTY * overload)

    def _count_unreadable_jobs(self, sites: Sequence[str]) -> NDArray[np.float64]:
        """Return the number of each shard's image jobs that none of `sites` can run."""
        is_unreadable = np.array([set(sites).isdisjoint(site_set) for site_set in self._site_sets], np.bool_)
        return np.asarray(self._costs_by_site_set[is_unreadable].sum(axis=0))

    def _cut_region(
        self, shards: Indexes, heights: NDArray[np.float64], fraction: float
    ) -> tuple[Indexes, Indexes]:
        ordered = shards[np.argsort(heights[shards])]
        prefix_costs = np.concatenate([[0.0], np.cumsum(self._costs[ordered])])
        count = int(np.argmin(np.abs(prefix_costs - fraction * prefix_costs[-1])))
        return ordered[:count], ordered[count:]
