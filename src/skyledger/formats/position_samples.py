"""The positions that a job records so that publication can compare its table with its neighbours' tables.

They are the `_healpix_29` cells of the rows that it dropped, and of those that it kept beside its border.
"""

import zlib

import numpy as np

from skyledger.formats.catalog import INDEX_ORDER
from skyledger.formats.rows_header import MAX_SAMPLED_ROWS
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.coverage import convert_to_vectors, measure_nearest_distances
from skyledger.plan.healpix import compute_centers, compute_corners

MATCH_RADIUS_ARCSEC = 1.0  # Two jobs' rows within this distance are measurements of one object.
MATCH_ORDER = 17  # The finest order whose cells are all wider than `MATCH_RADIUS_ARCSEC`.

_X_BITS = 0x5555555555555555


def get_parent_cells(cells: IntArray, order: int) -> IntArray:
    """Return the cell of `order` that contains each `_healpix_29` cell."""
    return cells >> 2 * (INDEX_ORDER - order)


def convert_cells_to_vectors(cells: IntArray) -> FloatArray:
    return convert_to_vectors(*compute_centers(cells, INDEX_ORDER))


def is_beside_border(cells: IntArray, order: int) -> BoolArray:
    """True for each of `cells` whose parent of `MATCH_ORDER` touches the border of its patch of `order`."""
    parents, x_mask = get_parent_cells(cells, MATCH_ORDER), _X_BITS & (1 << 2 * (MATCH_ORDER - order)) - 1
    x, y = parents & x_mask, parents >> 1 & x_mask
    result: BoolArray = (x == 0) | (x == x_mask) | (y == 0) | (y == x_mask)
    return result


def encode_sample(cells: IntArray, patch: int, order: int) -> bytes:
    """`cells` has all returned rows. The sample has up to `MAX_SAMPLED_ROWS` of each of its two kinds."""
    is_kept = get_parent_cells(cells, order) == patch
    border, dropped = cells[is_kept & is_beside_border(cells, order)], cells[~is_kept]
    if not len(border) and not len(dropped):
        return b""
    if len(dropped) > MAX_SAMPLED_ROWS:
        dropped = _select_dropped_rows(np.sort(dropped), patch, order)
    sample = np.sort(np.concatenate([np.sort(border)[:MAX_SAMPLED_ROWS], dropped]))
    steps = sample.astype("<i8")
    steps[1:] -= sample[:-1]
    return zlib.compress(steps.view(np.uint8).reshape(-1, 8).T.tobytes(), 1)  # High bytes are mostly zeros.


def decode_sample(sample: bytes) -> IntArray:
    """Return the ascending cells."""
    planes = np.frombuffer(sample and zlib.decompress(sample), np.uint8).reshape(8, -1)
    return np.frombuffer(planes.T.tobytes(), "<i8").cumsum()


def _select_dropped_rows(cells: IntArray, patch: int, order: int) -> IntArray:
    """Prefer one row of each other patch, and then the rows nearest to `patch`.

    An image that extends into a patch that does not read it does so across the border of one that does.
    """
    corners = convert_to_vectors(*compute_corners([patch], order).T)
    distances = measure_nearest_distances(convert_cells_to_vectors(cells), corners)
    first_rows = np.flatnonzero(np.diff(get_parent_cells(cells, order), prepend=-1))
    distances[first_rows[:: 1 + 4 * len(first_rows) // MAX_SAMPLED_ROWS]] = -1
    return cells[distances.argsort(kind="stable")[:MAX_SAMPLED_ROWS]]
