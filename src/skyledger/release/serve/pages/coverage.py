"""A map of a catalog's row density. Each cell links to a search."""

import math
from typing import NamedTuple

import numpy as np

from skyledger.plan.healpix import compute_cell_side, compute_centers
from skyledger.plan.map_projection import format_points, project_cells
from skyledger.plan.sphere import compute_unit_vectors, quantize_angles
from skyledger.release.collection.model import Table
from skyledger.release.serve.pages.markup import Markup, build_element

MAX_MAP_CELLS = 3000
EXAMPLE_ROW_COUNT = 30

_PADDING = 70  # For the grid's labels.


class Cone(NamedTuple):
    ra: float
    dec: float
    radius_arcsec: float


def compute_patch_area(table: Table) -> float:
    """In square degrees."""
    return math.degrees(compute_cell_side(table.settings.patch_order)) ** 2


def choose_example_cones(table: Table, leaves: list[int]) -> list[Cone]:
    """Return, for each leaf, a cone that has about `EXAMPLE_ROW_COUNT` rows if they are uniform."""
    row_counts = table.leaves["row_count"][leaves].clip(1)
    radii = 3600 * np.sqrt(
        compute_patch_area(table) * np.minimum(EXAMPLE_ROW_COUNT / math.pi / row_counts, 1)
    )
    cones = np.transpose(
        [*compute_centers(table.patches[leaves], table.settings.patch_order), radii]
    ).tolist()
    return [Cone(round(ra, 4), round(dec, 4), math.ceil(radius)) for ra, dec, radius in cones]


def build_coverage_map(table: Table, search_url: str) -> Markup:
    """`table` has at least one leaf."""
    order = table.settings.patch_order
    depth = next(
        depth
        for depth in range(order + 1)
        if np.count_nonzero(np.diff(table.patches >> 2 * depth)) < MAX_MAP_CELLS
    )
    cells, starts, leaf_counts = np.unique(table.patches >> 2 * depth, return_index=True, return_counts=True)
    row_counts = np.add.reduceat(table.leaves["row_count"].clip(1).astype(np.int64), starts)
    vectors = compute_unit_vectors(*quantize_angles(compute_centers(cells, order - depth)))
    projected = project_cells(cells << 2 * depth, np.full(len(cells), 1 << depth), order, vectors.sum(axis=1))
    opacities = 0.15 + 0.75 * np.sqrt(row_counts / row_counts.max())
    cones = choose_example_cones(table, (starts + leaf_counts // 2).tolist())
    shapes = [
        build_element(
            "a",
            build_element("polygon", points=format_points(points), fill_opacity=f"{opacity:.2f}"),
            href=f"{search_url}?ra={cone.ra}&dec={cone.dec}&radius={cone.radius_arcsec}",
            tabindex=-1,
        )
        for points, opacity, cone in zip(projected.polygons, opacities, cones, strict=True)
    ]
    for lines, (dx, dy) in ((projected.meridians, (0, 45)), (projected.parallels, (-10, -8))):
        for line in lines:
            x, y = line.label_position
            shapes.append(build_element("polyline", points=line.points))
            shapes.append(build_element("text", line.label, x=round(x + dx), y=round(y + dy)))
    bounds = np.add(projected.bounds, np.multiply(_PADDING, [-1, -1, 2, 2]))
    view_box = " ".join(f"{value:.0f}" for value in bounds)
    return build_element("svg", *shapes, viewBox=view_box, aria_label="Map of the catalog's sky coverage")
