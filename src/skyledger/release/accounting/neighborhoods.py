"""Finds the rows in the nine cells around a row, with a few operations on whole arrays."""

import numpy as np

from skyledger.formats.position_samples import get_parent_cells
from skyledger.plan.arrays import IntArray
from skyledger.release.collection.partitions import find_neighbors

_X_BITS = 0x5555555555555555
_MAX_SPAN_PER_LOOKUP = 8  # Up to this, filling a table of all cells is cheaper than binary searches.


def list_neighborhoods(cells: IntArray, order: int) -> IntArray:
    """Return each `_healpix_29`'s parent of `order` and its `find_neighbors`, with the shape (9, cells)."""
    parents, face_mask = get_parent_cells(cells, order), (1 << 2 * order) - 1
    x_mask = _X_BITS & face_mask
    y_mask = x_mask << 1
    faces, x, y = parents & ~face_mask, parents & x_mask, parents & y_mask
    # A borrow passes the other coordinate's cleared bits, and a carry its set bits.
    columns = [faces | (x - 1) & x_mask, faces | x, faces | (x | y_mask) + 1 & x_mask]
    rows = [(y - 2) & y_mask, y, (y | x_mask) + 1 & y_mask]
    neighbors = [columns[i] | rows[j] for i in range(3) for j in range(3) if (i, j) != (1, 1)]
    neighborhoods = np.array([parents, *neighbors])
    if len(edge := np.flatnonzero((x == 0) | (x == x_mask) | (y == 0) | (y == y_mask))):
        neighborhoods[1:, edge] = find_neighbors(parents[edge], order).T
    return neighborhoods


def locate_cells(cells: IntArray, parents: IntArray) -> tuple[IntArray, IntArray]:
    """Return the index of each of `cells` in the ascending `parents`, and its number of occurrences there."""
    if not len(parents) or (span := int(parents[-1] - parents[0])) > _MAX_SPAN_PER_LOOKUP * cells.size:
        starts = parents.searchsorted(cells)
        return starts, parents.searchsorted(cells, "right") - starts
    before_first = parents[0] - 1  # The table has an empty cell at each end, for all cells beyond it.
    table = np.bincount(parents - before_first, minlength=span + 3)
    indexes = cells - before_first
    counts = table.take(indexes, mode="clip")
    return table.cumsum().take(indexes, mode="clip") - counts, counts
