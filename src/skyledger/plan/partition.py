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

DIRECTION_COUNT = 48
CUTS_PER_SITE = 6
# A job of imbalance delays the end of the campaign, while a job on a border only uses a link.
IMBALANCE_PENALTY = 2.0

Indexes = NDArray[np.intp]


def assign_blocks(graph: BlockGraph, shares: Mapping[str, float]) -> list[str]:
    """Return the first owner of each block."""
    positive_shares = {site: share for site, share in shares.items() if share > 0}
    bisector = _Bisector(graph)
    regions = min(
        bisector.split_region(np.arange(graph.shard_count), positive_shares),
        key=lambda split: bisector.rate_split([shares[site] for site in split], list(split.values())),
    )
    owners = [""] * graph.shard_count
    for site, shards in regions.items():
        for shard in shards:
            owners[shard] = site
    return owners + _assign_image_blocks(graph, owners)


def _assign_image_blocks(graph: BlockGraph, shard_owners: Sequence[str]) -> list[str]:
    """Give each image block to a reader's owner, loading both directions of each link evenly."""
    link_loads: Counter[tuple[str, str]] = Counter()
    owners = []
    for block in range(graph.shard_count, graph.block_count):
        sites = sorted({shard_owners[reader] for reader in graph.readers[block]})
        _, owner = min((max(link_loads[source, target] for target in sites), source) for source in sites)
        link_loads.update({(owner, target): graph.job_counts[block] for target in sites if target != owner})
        owners.append(owner)
    return owners


def _spread_directions(count: int) -> NDArray[np.float64]:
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
        for readers, job_count in zip(graph.readers, graph.job_counts, strict=True):
            for reader in readers:
                self._costs[reader] += job_count / len(readers)
            for pair in itertools.combinations(readers, 2):
                borders[pair] += job_count
        self._border_shards = np.array(list(borders), dtype=np.intp).reshape(-1, 2).T
        self._border_jobs = np.array(list(borders.values()), dtype=np.float64)
        self._heights = _spread_directions(DIRECTION_COUNT) @ np.array(graph.shard_centers).T

    def split_region(self, shards: Indexes, shares: Mapping[str, float]) -> Iterator[dict[str, Indexes]]:
        """Yield divisions of `shards` between the sites, made of the shortest cuts."""
        if len(shares) == 1:
            yield dict.fromkeys(shares, shards)
            return
        # With two sites, cutting off the second gives the same divisions as cutting off the first.
        for site in list(shares)[: 1 if len(shares) == 2 else None]:
            other_shares = {name: share for name, share in shares.items() if name != site}
            weights = (shares[site], sum(other_shares.values()))
            cuts = (self._cut_region(shards, heights, weights[0] / sum(weights)) for heights in self._heights)
            for taken, remaining in heapq.nsmallest(
                CUTS_PER_SITE, cuts, key=partial(self.rate_split, weights)
            ):
                for regions in self.split_region(remaining, other_shares):
                    yield {site: taken, **regions}

    def rate_split(self, shares: Sequence[float], regions: Sequence[Indexes]) -> float:
        """Return a penalty, in jobs, for the longest border between two regions and the worst overload."""
        # The sum of two labels identifies their pair of regions, and their product is 0 outside all regions.
        labels = np.zeros(len(self._costs), dtype=np.intp)
        for index, region in enumerate(regions):
            labels[region] = 1 << index
        first, second = labels[self._border_shards]
        border_jobs = np.bincount(
            first + second, self._border_jobs * (first * second * (first - second) != 0), 1
        )
        costs = [self._costs[region].sum() for region in regions]
        overload = max(
            cost - sum(costs) * share / sum(shares) for cost, share in zip(costs, shares, strict=True)
        )
        return float(border_jobs.max() + IMBALANCE_PENALTY * overload)

    def _cut_region(
        self, shards: Indexes, heights: NDArray[np.float64], fraction: float
    ) -> tuple[Indexes, Indexes]:
        ordered = shards[np.argsort(heights[shards])]
        prefix_costs = np.concatenate([[0.0], np.cumsum(self._costs[ordered])])
        count = int(np.argmin(np.abs(prefix_costs - fraction * prefix_costs[-1])))
        return ordered[:count], ordered[count:]
