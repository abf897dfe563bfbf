"""Conservative scanline rasterisation: the cells that projected images overlap. This defines patch inputs."""

import numpy as np

from skyledger.plan.arrays import FloatArray, IntArray, expand_ranges
from skyledger.plan.healpix import decode_cells, encode_cells
from skyledger.plan.projection import Quads
from skyledger.plan.sphere import compute_edges

_MIN_NORMAL = 1e-12  # Replaces the zero x component of a horizontal edge's normal.


def rasterize_quads(
    quads: Quads, order: int, window_cell: int, window_order: int
) -> tuple[IntArray, IntArray]:
    """Return (image, cell) for each cell of `order` in `window_cell` that a padded quadrilateral overlaps.

    `quads` must be in the face of `window_cell`. A subdivided image can yield duplicate pairs.
    """
    face, window_x, window_y = decode_cells(window_cell, window_order)
    window_side = 1 << (order - window_order)
    origin = np.array([[window_x], [window_y]]) * window_side
    start = np.maximum(np.floor(quads.lower * (1 << order)).astype(np.int64), origin)
    stop = np.minimum(np.floor(quads.upper * (1 << order)).astype(np.int64) + 1, origin + window_side)

    quad, y = expand_ranges(start[1], np.maximum(stop[1] - start[1], 0))
    first_x, last_x = _intersect_scanlines(quads, order, quad, y)
    start_x = np.clip(first_x, start[0].take(quad), 1 << order).astype(np.int64)
    stop_x = np.clip(last_x + 1, 0, stop[0].take(quad)).astype(np.int64)
    scanline, x = expand_ranges(start_x - origin[0], np.maximum(stop_x - start_x, 0))

    column_bits = encode_cells(0, origin[0] + np.arange(window_side), 0, order)
    cells = encode_cells(face, 0, y, order).take(scanline) | column_bits.take(x)
    return quads.image.take(quad).take(scanline), cells


def _intersect_scanlines(
    quads: Quads, order: int, quad: IntArray, y: IntArray
) -> tuple[FloatArray, FloatArray]:
    """Return the first and last cell in row `y` that no edge of `quad` separates from it."""
    corners = quads.corners * (1 << order)
    edge_x, edge_y = compute_edges(corners)
    normal_x, normal_y = np.where(np.abs(edge_y) < _MIN_NORMAL, _MIN_NORMAL, edge_y), -edge_x
    # Cell (x, y) reaches the inner side of an edge if normal_x * x + normal_y * y <= limit. The maximum over
    # all corners keeps that test conservative for a degenerate quadrilateral.
    limit = (normal_x * corners[0, :, None] + normal_y * corners[1, :, None]).max(axis=0)
    limit += quads.padding * (1 << order) * (np.abs(normal_x) + np.abs(normal_y))
    limit -= np.minimum(normal_x, 0) + np.minimum(normal_y, 0)

    normal_x, normal_y, limit = (column.take(quad, axis=1) for column in (normal_x, normal_y, limit))
    crossing = (limit - normal_y * y.astype(np.float32)) / normal_x
    # An edge whose normal points to +x bounds only the last cell, and any other edge only the first.
    direction = normal_x * np.float32(np.inf)
    first_x = np.ceil(np.minimum(crossing, -direction).max(axis=0))
    last_x = np.floor(np.maximum(crossing, -direction).min(axis=0))
    return first_x, last_x
