"""Divides the observed sky into shards: HEALPix cells of mixed orders, finer where the sky is deep."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from skyledger.config.campaign import SkyConfig
from skyledger.plan.arrays import FloatArray, IntArray, sort_unique
from skyledger.plan.camera import Camera
from skyledger.plan.footprints import Extent, list_extent_cells
from skyledger.plan.healpix import compute_cell_side

_DEFAULT_SHARD_JOBS = 60_000
_TARGET_MIN_SHARD_COUNT = 100  # Enough to match the shares within about 1%, and to rebalance.
_MAX_PATCH_LEVELS = 5  # At most 4**5 patches per shard, unless shard_order is set.
# The smallest side of a shard, in detector diagonals. Smaller shards turn most images into border images,
# which is acceptable to bound the size of a deep shard but not merely to have more shards.
_MIN_DEEP_SIDE = 1.25
_MIN_SHALLOW_SIDE = 2.5


@dataclass(frozen=True, eq=False)
class Shards:
    """Shard `s` is the cell `cells[s]` of order `orders[s]`. Shards are disjoint and in nested order."""

    cells: IntArray
    orders: IntArray

    def __len__(self) -> int:
        return len(self.cells)

    @cached_property
    def max_order(self) -> int:
        return int(self.orders.max())

    def get_cell(self, shard: int) -> tuple[int, int]:
        """Return the shard's cell and order."""
        return int(self.cells[shard]), int(self.orders[shard])

    def compute_cell_ranges(self, order: int) -> tuple[IntArray, IntArray]:
        """Return each shard's half-open range of cells of `order`, which must be at least `max_order`."""
        shifts = 2 * (order - self.orders)
        return self.cells << shifts, (self.cells + 1) << shifts

    def find_shards(self, cells: IntArray, order: int) -> IntArray:
        """Return the shard that contains each cell of `order`, or -1."""
        starts, stops = self.compute_cell_ranges(order)
        shard = np.searchsorted(starts, cells, side="right") - 1
        return np.where(cells < stops[shard], shard, -1)

    def find_readers(self, extents: Sequence[Extent], order: int) -> list[tuple[int, ...]]:
        """Return the ascending shards that each extent, given in cells of `order`, intersects."""
        extent_index, cells = list_extent_cells(extents, order)
        shard = self.find_shards(cells, order)
        pairs = sort_unique((extent_index * len(self) + shard)[shard >= 0])
        offsets = np.searchsorted(pairs, np.arange(len(extents) + 1) * len(self)).tolist()
        readers = tuple((pairs % len(self)).tolist())
        return [readers[start:stop] for start, stop in itertools.pairwise(offsets)]


def choose_max_shard_order(sky: SkyConfig, camera: Camera) -> int:
    return _find_finest_order(sky, _MIN_DEEP_SIDE * 2 * camera.detector_radius)


def choose_shards(
    sky: SkyConfig, camera: Camera, cells: IntArray, job_counts: FloatArray, base: Shards | None = None
) -> Shards:
    """Cover `cells`: the ascending observed cells of the maximum shard order, with their image jobs."""
    max_order = choose_max_shard_order(sky, camera)
    max_shallow_order = _find_finest_order(sky, _MIN_SHALLOW_SIDE * 2 * camera.detector_radius)
    deep_target = shallow_target = float(sky.shard_jobs or _DEFAULT_SHARD_JOBS)
    if sky.shard_order is None and sky.shard_jobs is None:
        shallow_target = min(deep_target, round(job_counts.sum()) / _TARGET_MIN_SHARD_COUNT)

    orders = np.full(len(cells), max_order)
    for order in range(_get_min_order(sky), max_order):
        _, parent = np.unique(cells >> (2 * (max_order - order)), return_inverse=True)
        target = shallow_target if order < max_shallow_order else deep_target
        # A split divides by four, so this threshold keeps shards within a factor of two of the target.
        is_small_enough = np.bincount(parent, job_counts)[parent] <= 2 * target
        orders[is_small_enough & (orders > order)] = order
    if base is not None and base.max_order <= max_order and base.orders.min() >= _get_min_order(sky):
        orders = _keep_shards(base, cells, orders, max_order)
    shifts = 2 * (max_order - orders)
    _, first = np.unique(cells >> shifts << shifts, return_index=True)
    return Shards((cells >> shifts)[first], orders[first])


def _keep_shards(base: Shards, cells: IntArray, orders: IntArray, max_order: int) -> IntArray:
    """Return each cell's order in `base`. Elsewhere, split the shards of `orders` that overlap `base`."""
    starts, _ = base.compute_cell_ranges(max_order)
    for order in range(max_order):
        shift = 2 * (max_order - order)
        orders = orders + ((orders == order) & np.isin(cells >> shift, starts >> shift))
    shards = base.find_shards(cells, max_order)
    return np.where(shards >= 0, base.orders[shards], orders)


def _get_min_order(sky: SkyConfig) -> int:
    return max(sky.patch_order - _MAX_PATCH_LEVELS, 0) if sky.shard_order is None else sky.shard_order


def _find_finest_order(sky: SkyConfig, min_side: float) -> int:
    order = _get_min_order(sky)
    while order < sky.patch_order and compute_cell_side(order + 1) >= min_side:
        order += 1
    return order
