"""Projects a campaign's shards onto an equal-area map, with north up and east to the left."""

import msgspec
import numpy as np

from skyledger.plan.arrays import IntArray
from skyledger.plan.healpix import compute_centers
from skyledger.plan.map_projection import GridLine, format_points, project_cells
from skyledger.plan.plan import Plan


class SkyMap(msgspec.Struct):
    """`outlines` and `centers` are by shard."""

    campaign: str
    plan_digest: str  # A new cluster may give another plan the same name.
    bounds: list[float]  # x, y, width and height.
    outlines: list[str]  # SVG path data.
    centers: list[
        tuple[float, float]
    ]  # The ra and dec of the middle patch. A shard's cell may be mostly unobserved.
    meridians: list[GridLine]
    parallels: list[GridLine]


def build_sky_map(campaign: str, plan: Plan, plan_digest: str) -> SkyMap:
    order, shard_count = plan.patch_order, plan.graph.shard_count
    first_patches, sides = _merge_patches(plan)
    vectors = np.array(plan.graph.shard_centers).T
    cells = project_cells(first_patches, sides, order, vectors @ plan.graph.job_counts[:shard_count])
    offsets = first_patches.searchsorted(plan.shards.compute_cell_ranges(order)[0])
    patch_counts = np.array(plan.graph.job_counts[:shard_count])
    middle_patches = plan.patches[patch_counts.cumsum() - (patch_counts + 1) // 2]
    return SkyMap(
        campaign,
        plan_digest,
        cells.bounds,
        [
            "".join(f"M{format_points(points)}Z" for points in shard)
            for shard in np.split(cells.polygons, offsets[1:])
        ],
        np.transpose(compute_centers(middle_patches, order)).round(3).tolist(),
        cells.meridians,
        cells.parallels,
    )


def _merge_patches(plan: Plan) -> tuple[IntArray, IntArray]:
    """Cover each shard's observed patches with few cells. Return each cell's first patch and side length."""
    shard_starts, _ = plan.shards.compute_cell_ranges(plan.patch_order)
    starts, sides, side = plan.patches, np.ones(len(plan.patches), np.int64), 1
    while (sides == side).any():
        indexes = np.flatnonzero((sides[:-3] == side) & (starts[:-3] % (4 * side**2) == 0))
        last_starts = starts[indexes + 3]
        is_complete = (sides[indexes[:, None] + np.arange(4)] == side).all(axis=1)
        is_complete &= last_starts == starts[indexes] + 3 * side**2
        indexes = indexes[is_complete & ~np.isin(last_starts, shard_starts)]
        side *= 2
        sides[indexes] = side
        siblings = indexes[:, None] + np.arange(1, 4)
        starts, sides = np.delete(starts, siblings), np.delete(sides, siblings)
    return starts, sides
