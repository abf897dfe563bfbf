"""Decodes every value of a catalog leaf, and checks the columns that the system is responsible for."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.formats.catalog import ADDED_COLUMNS, INDEX_COLUMN, INDEX_ORDER, decode_table, read_degrees
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.leaf_columns import remove_extension_types
from skyledger.formats.table_leaves import get_position_columns, is_dependent_table, widen_leaf
from skyledger.plan.healpix import compute_cell_side, compute_cells, compute_centers
from skyledger.plan.sphere import compute_lengths, compute_unit_vectors, quantize_angles
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.release.collection.model import CollectionSettings
from skyledger.release.verification.comparison import check_column, check_value
from skyledger.system.disk import Buffer

# Another machine's libm may assign a position to an adjacent cell.
_MAX_CELL_DISTANCE = 4 * compute_cell_side(INDEX_ORDER)


class LeafPositions(NamedTuple):
    ra: NDArray[np.float64]
    dec: NDArray[np.float64]
    cells: NDArray[np.int64]


def check_leaf(
    contents: Buffer, patch: int, name: str, schema: pa.Schema, settings: CollectionSettings
) -> LeafPositions:
    """Check all but the positions of a leaf of the table `name`. Raises `ValueError` for a discrepancy."""
    table, patch_order = decode_table(contents), settings.patch_order
    if name in settings.converted_tables:
        id_column = "object_id" if is_dependent_table(name, schema) else schema[1].name
        check_value("the id column", table.schema[1].name, id_column)
        table = widen_leaf(table, schema)
    elif table.schema != schema:
        check_value("schema", remove_extension_types(table.schema), remove_extension_types(schema))
    cells, ids, patches = (convert_to_numpy(table[index], np.int64) for index in range(len(ADDED_COLUMNS)))
    check_column("patch", patches, patch)
    if is_dependent_table(name, schema):
        check_column(
            "the patch of object_id",
            np.where(get_null_mask(table[1]), patch, ids // OBJECTS_PER_PATCH),
            patch,
        )
    else:
        check_column(schema[1].name, ids, np.arange(len(cells)) + patch * OBJECTS_PER_PATCH)
    check_column(f"the patch that contains {INDEX_COLUMN}", cells >> 2 * (INDEX_ORDER - patch_order), patch)
    if (cells[1:] < cells[:-1]).any():
        raise ValueError(f"column {INDEX_COLUMN} is not ascending")
    ra, dec = (read_degrees(table, column) for column in get_position_columns(name, schema))
    return LeafPositions(ra, dec, cells)


def check_positions(leaves: Sequence[LeafPositions]) -> None:
    """A call has a fixed cost of thousands of rows. The error's row number counts through all `leaves`."""
    ra, dec, cells = map(np.concatenate, zip(*leaves, strict=True))
    rows = np.flatnonzero(compute_cells(ra, dec, INDEX_ORDER) != cells)
    if not len(rows):
        return
    positions, centers = (
        compute_unit_vectors(*quantize_angles(degrees))
        for degrees in ((ra[rows], dec[rows]), compute_centers(cells[rows], INDEX_ORDER))
    )
    rows = rows[compute_lengths(positions - centers) > _MAX_CELL_DISTANCE]
    if len(rows):
        row = rows[0]
        raise ValueError(f"ra {ra[row]} and dec {dec[row]} of row {row} are outside its {INDEX_COLUMN} cell")
