"""The first split of the sky between sites: contiguous regions, weighted by job count.

The submitter computes it once and the ledger records it, so it need not be reproducible across CPUs.
"""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.graph import BlockGraph

DIRECTION_COUNT = 48
# A job of imbalance delays the end of the campaign, while a job on a border only uses a link.
IMBALANCE_PENALTY = 2.0

Indexes = NDArray[np.intp]


def assign_blocks(graph: BlockGraph, shares: Mapping[str, float]) -> list[str]:
    """Return the first owner of each block."""
    positive_shares = {site: share for site, share in shares.items() if share > 0}
    _, regions = _Bisector(graph).split_region(np.arange(graph.shard_count), positive_shares)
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
    """Cuts one site's region off at a time, with the plane that the fewest images cross."""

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

    def split_region(self, shards: Indexes, shares: Mapping[str, float]) -> tuple[float, dict[str, Indexes]]:
        """Return the lowest penalty, and each site's shards."""
        if len(shares) == 1:
            return 0.0, dict.fromkeys(shares, shards)
        candidates = []
        for site, share in shares.items():
            cuts = (
                self._cut_region(shards, heights, share / sum(shares.values())) for heights in self._heights
            )
            penalty, taken, remaining = min(cuts, key=lambda cut: cut[0])
            other_shares = {name: value for name, value in shares.items() if name != site}
            other_penalty, regions = self.split_region(remaining, other_shares)
            candidates.append((penalty + other_penalty, {site: taken, **regions}))
        return min(candidates, key=lambda candidate: candidate[0])

    def _cut_region(
        self, shards: Indexes, heights: NDArray[np.float64], fraction: float
    ) -> tuple[float, Indexes, Indexes]:
        ordered = shards[np.argsort(heights[shards])]
        prefix_costs = np.concatenate([[0.0], np.cumsum(self._costs[ordered])])
        imbalances = np.abs(prefix_costs - fraction * prefix_costs[-1])
        count = int(np.argmin(imbalances))
        sides = np.zeros(len(self._costs), dtype=np.int8)
        sides[ordered[:count]], sides[ordered[count:]] = -1, 1
        is_cut = sides[self._border_shards[0]] * sides[self._border_shards[1]] < 0
        penalty = self._border_jobs[is_cut].sum() + IMBALANCE_PENALTY * imbalances[count]
        return float(penalty), ordered[:count], ordered[count:]
