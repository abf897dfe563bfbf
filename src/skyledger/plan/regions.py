"""Orderings of shards that keep each site's remaining sky compact."""

import math
import statistics
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import spread_directions

CUT_COUNT = 16
MAX_REGION_SAMPLES = 256
DEEP_FIELD_FACTOR = 3.0


def compute_depth(graph: BlockGraph, shard: int) -> float:
    """Return the shard's input images per patch job, to which a patch job's work is proportional."""
    return sum(graph.job_counts[block] for block in graph.shard_images[shard]) / graph.job_counts[shard]


def sample_region(shards: Sequence[int]) -> Sequence[int]:
    """Return enough of `shards` to measure distances to their region, without a quadratic cost."""
    return shards[:: 1 + len(shards) // MAX_REGION_SAMPLES]


def order_for_sweep(
    graph: BlockGraph, shards: Sequence[int], other_regions: Sequence[Sequence[int]]
) -> list[int]:
    """Put deep fields first, then close in on the point nearest to all `other_regions`.

    What remains at any time is compact and adjoins the other sites, which can therefore take it over.
    """
    if not shards:
        return []
    separations = np.zeros(len(shards))
    for region in other_regions:
        separations += _measure_distances(graph, shards, region)
    distances = _measure_distances(graph, shards, [shards[int(np.argmin(separations))]])
    depths = [compute_depth(graph, shard) for shard in shards]
    is_shallow = np.array(depths) <= DEEP_FIELD_FACTOR * statistics.median(depths)
    return [shards[index] for index in np.lexsort((-distances, is_shallow))]


def order_by_affinity(
    graph: BlockGraph, shards: Sequence[int], near: Sequence[int], far: Sequence[int] = ()
) -> list[int]:
    """Put first the shards that are closest to the region `near` and farthest from the region `far`."""
    if not shards:
        return []
    scores = _measure_distances(graph, shards, near) - _measure_distances(graph, shards, far)
    return [shards[index] for index in np.argsort(scores, kind="stable")]


def order_blocks_by_affinity(
    graph: BlockGraph, blocks: Iterable[int], near: Sequence[int], far: Sequence[int] = ()
) -> list[int]:
    """Like `order_by_affinity`. A block ranks with the last of its shards, so any prefix is compact."""
    positions = {block: graph.get_shards(block) for block in blocks}
    shards = order_by_affinity(graph, sorted(set().union(*positions.values())), near, far)
    ranks = {shard: rank for rank, shard in enumerate(shards)}
    keys = {
        block: (max(map(ranks.__getitem__, item), default=0), len(item)) for block, item in positions.items()
    }
    return sorted(keys, key=keys.__getitem__)


def list_compact_orders(graph: BlockGraph, shards: Sequence[int]) -> list[NDArray[np.intp]]:
    """Return `shards` as given, and in orders whose prefixes are half-planes or discs around one of them."""
    indexes = np.array(shards, np.intp)
    if not shards:
        return [indexes]
    centers = np.array([graph.shard_centers[shard] for shard in shards])
    directions = np.vstack([spread_directions(CUT_COUNT), centers[:: math.ceil(len(shards) / CUT_COUNT)]])
    return [indexes, *indexes[np.argsort(-directions @ centers.T)]]


def _measure_distances(
    graph: BlockGraph, shards: Sequence[int], region: Sequence[int]
) -> NDArray[np.float64]:
    """Return the angle from each of `shards` to the nearest shard of `region`, or pi if it is empty."""
    centers = np.array(graph.shard_centers)
    origins = centers[list(shards)]
    cosines = np.full(len(shards), -1.0)
    for start in range(0, len(region), 256):  # Bounds the size of the matrix.
        cosines = np.maximum(cosines, (origins @ centers[list(region[start : start + 256])].T).max(axis=1))
    angles: NDArray[np.float64] = np.arccos(np.minimum(cosines, 1.0))
    return angles
