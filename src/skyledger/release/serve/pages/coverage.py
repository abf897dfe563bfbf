"""A map of a catalog's row density. Each cell links to a search."""

import math
from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import FloatArray
from skyledger.plan.healpix import compute_cell_side, compute_centers
from skyledger.plan.map_projection import format_points, project_cells
from skyledger.plan.sphere import compute_unit_vectors, quantize_angles
from skyledger.release.collection.model import Table
from skyledger.release.serve.pages.markup import Markup, build_element

MAX_MAP_CELLS = 3000
EXAMPLE_ROW_COUNT = 30

_PADDING = 70  # For the grid's labels.
_MARKER_RADIUS = 14  # A ring marks a field that is smaller than this, in a map of `MAP_SIZE`.


class Cone(NamedTuple):
    ra: float
    dec: float
    radius_arcsec: float


def compute_patch_area(table: Table) -> float:
    """In square degrees."""
    return math.degrees(compute_cell_side(table.settings.patch_order)) ** 2


def build_example_cone(table: Table, leaf: int, ra: float, dec: float) -> Cone:
    """Return a cone around an object of `leaf`, with about `EXAMPLE_ROW_COUNT` rows if they are uniform."""
    row_count = max(table.leaves["row_count"].item(leaf), 1)
    radius = 3600 * math.sqrt(compute_patch_area(table) * min(EXAMPLE_ROW_COUNT / math.pi / row_count, 1))
    return Cone(round(ra, 4), round(dec, 4), math.ceil(radius))


def build_coverage_map(table: Table, search_url: str) -> list[Markup]:
    """Return the map and its caption. `table` has at least one leaf."""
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
    patches = table.patches[starts + leaf_counts // 2].tolist()
    selectors = np.where(leaf_counts < 4**depth, "polygon.partial", "polygon").tolist()
    shapes = [
        build_element(
            "a",
            build_element(selector, points=format_points(points), fill_opacity=f"{opacity:.2f}"),
            href=f"{search_url}?patch={patch}",
            tabindex=-1,
        )
        for points, opacity, patch, selector in zip(
            projected.polygons, opacities, patches, selectors, strict=True
        )
    ]
    markers = _build_markers(projected.polygons, [f"{search_url}?patch={patch}" for patch in patches])
    shapes += markers
    for lines, (dx, dy) in ((projected.meridians, (0, 45)), (projected.parallels, (-10, -8))):
        for line in lines:
            x, y = line.label_position
            shapes.append(build_element("polyline", points=line.points))
            shapes.append(build_element("text", line.label, x=round(x + dx), y=round(y + dy)))
    bounds = np.add(projected.bounds, np.multiply(_PADDING, [-1, -1, 2, 2]))
    view_box = " ".join(f"{value:.0f}" for value in bounds)
    caption = (
        "ICRS, with east to the left. A stronger color means more objects. Select a cell to search there."
    )
    caption += " A ring marks a field that is too small to see." * bool(markers)
    if "polygon.partial" in selectors:
        caption += (
            f" A cell is {4**depth:,} patches. In an orange one, some are excluded, unobserved or empty."
        )
    return [
        build_element("svg", *shapes, viewBox=view_box, aria_label="Map of the catalog's sky coverage"),
        build_element("p.note", caption),
    ]


def _build_markers(polygons: FloatArray, urls: list[str]) -> list[Markup]:
    """Return a ring around each cell that has no others nearby with which it would span `_MARKER_RADIUS`."""
    centers, markers = polygons.mean(axis=1), []
    lows, highs, is_open = polygons.min(axis=1), polygons.max(axis=1), np.ones(len(polygons), np.bool_)
    for index, (x, y) in enumerate(centers.tolist()):
        if is_open[index]:
            is_near = np.abs(centers - centers[index]).max(axis=1) <= _MARKER_RADIUS
            is_open &= ~is_near
            if (highs[is_near].max(axis=0) - lows[is_near].min(axis=0)).max() < _MARKER_RADIUS:
                ring = build_element("circle", cx=f"{x:.1f}", cy=f"{y:.1f}", r=_MARKER_RADIUS)
                markers.append(build_element("a", ring, href=urls[index], tabindex=-1))
    return markers
