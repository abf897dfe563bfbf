"""Groups a table's leaves into HATS partitions, and finds the cells and rows of their margins.

It uses only integers, so that every machine derives the same files.
"""

import math
from typing import NamedTuple

import numpy as np

from skyledger.formats.catalog import INDEX_ORDER
from skyledger.plan.arrays import BoolArray, IntArray, sort_unique
from skyledger.plan.healpix import NO_CELL, compute_cell_side, decode_cells, encode_adjacent_cells

MIN_MERGED_LEAVES = 4  # An export stores merged leaves twice, which saving one or two files does not repay.

_MIN_CELL_WIDTH = 0.65  # A lower bound on the distance between opposite edges, in cell sides.
_DIRECTIONS = np.array([(dx, dy) for dx in (-1, 0, 1) for dy in (-1, 0, 1) if dx or dy])


class Cell(NamedTuple):
    order: int
    pixel: int


class CellList:
    """Disjoint cells, ascending by first patch. A cell of `depth` d has 4**d patches."""

    def __init__(self, starts: IntArray, depths: IntArray, patch_order: int) -> None:
        self.starts = starts
        self.stops = starts + (1 << 2 * depths)
        self.depths = depths
        self.patch_order = patch_order

    def __len__(self) -> int:
        return len(self.starts)

    def get_cell(self, index: int) -> Cell:
        depth = self.depths.item(index)
        return Cell(self.patch_order - depth, self.starts.item(index) >> 2 * depth)

    def find_cell(self, cell: Cell) -> int | None:
        if cell.order > self.patch_order:
            return None
        index = int(self.starts.searchsorted(cell.pixel << 2 * (self.patch_order - cell.order)))
        return index if index < len(self) and self.get_cell(index) == cell else None

    def list_adjacent_patches(self, index: int) -> IntArray:
        """Return the ascending patches outside a cell that touch it."""
        face, x, y = decode_cells(self.starts[index], self.patch_order)
        side = 1 << self.depths.item(index)
        along, across = (grid.ravel() for grid in np.meshgrid(np.arange(-1, side + 1), [-1, side]))
        dx, dy = np.append(along, across), np.append(across, along)
        patches = encode_adjacent_cells(face, x + dx, y + dy, self.patch_order)
        return sort_unique(patches[patches != NO_CELL])


def choose_partitions(patches: IntArray, sizes: IntArray, patch_order: int, max_size: int) -> CellList:
    """Return the largest cells whose leaves total at most `max_size`, each shrunk to fit its leaves."""
    is_first = np.ones(len(patches), np.bool_)
    for depth in range(1, patch_order + 1):
        starts_cell = np.diff(patches >> 2 * depth, prepend=-1) != 0
        is_too_large = np.add.reduceat(sizes, np.flatnonzero(starts_cell)) > max_size
        is_first &= starts_cell | is_too_large[starts_cell.cumsum() - 1]
    leaf_counts = np.diff(np.flatnonzero(is_first), append=len(patches))
    is_first |= np.repeat(leaf_counts < MIN_MERGED_LEAVES, leaf_counts)
    first_patches = patches[is_first]
    depths = _compute_common_depths(first_patches, patches[np.roll(is_first, -1)])
    return CellList(first_patches >> 2 * depths << 2 * depths, depths, patch_order)


def choose_margin_cells(partitions: CellList, patches: IntArray) -> CellList:
    """Return the cells that touch one of `patches` without containing it.

    A cell is a partition, or a largest cell that overlaps none: another catalog may have rows there.
    """
    order, starts = partitions.patch_order, partitions.starts
    face, x, y = decode_cells(patches, order)
    keys = []
    for dx, dy in _DIRECTIONS:
        neighbors = encode_adjacent_cells(face, x + dx, y + dy, order)
        neighbors = np.where(neighbors == NO_CELL, patches, neighbors)
        following = starts.searchsorted(neighbors, "right")
        previous, following = np.maximum(following - 1, 0), np.minimum(following, len(starts) - 1)
        is_covered = (starts[previous] <= neighbors) & (neighbors < partitions.stops[previous])
        overlap_depths = np.minimum(
            _compute_common_depths(neighbors, starts[previous]),
            _compute_common_depths(neighbors, starts[following]),
        )
        depths = np.where(is_covered, partitions.depths[previous], np.minimum(overlap_depths - 1, order))
        is_outside = neighbors >> 2 * depths != patches >> 2 * depths
        keys.append(sort_unique(((neighbors >> 2 * depths << 2 * depths) * (order + 1) + depths)[is_outside]))
    return CellList(*np.divmod(sort_unique(np.concatenate(keys)), order + 1), order)


def find_neighbors(patches: IntArray, patch_order: int) -> IntArray:
    """Return the 8 adjacent patches of each patch, in the column order of `find_near_borders`."""
    face, x, y = decode_cells(patches[:, None], patch_order)
    return encode_adjacent_cells(face, x + _DIRECTIONS[:, 0], y + _DIRECTIONS[:, 1], patch_order)


def find_near_borders(cells: IntArray, patch_order: int, margin_arcsec: float) -> BoolArray:
    """Return, for each `_healpix_29` cell and each neighbor of its patch, whether it may be in the margin."""
    width = math.ceil(math.radians(margin_arcsec / 3600) / (_MIN_CELL_WIDTH * compute_cell_side(INDEX_ORDER)))
    depth = INDEX_ORDER - patch_order
    is_near_x, is_near_y = (
        np.column_stack([values < width, values >= 0, values >= (1 << depth) - width])
        for values in decode_cells(cells, depth)[1:]
    )
    return is_near_x[:, _DIRECTIONS[:, 0] + 1] & is_near_y[:, _DIRECTIONS[:, 1] + 1]


def _compute_common_depths(patches: IntArray, other_patches: IntArray) -> IntArray:
    """Return the depth of the smallest cell that contains both. `frexp` gives an exact bit length."""
    depths: IntArray = (np.frexp(patches ^ other_patches)[1].astype(np.int64) + 1) // 2
    return depths
