"""Decodes every value of a catalog leaf, and checks the columns that the system is responsible for."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from skyledger.formats.catalog import ADDED_COLUMNS, INDEX_COLUMN, INDEX_ORDER, read_degrees
from skyledger.formats.columns import convert_to_numpy
from skyledger.plan.healpix import compute_cell_side, compute_cells, compute_centers
from skyledger.plan.sphere import compute_lengths, compute_unit_vectors, quantize_angles
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.release.audit.comparison import check_column, check_value
from skyledger.system.disk import Buffer

# Another machine's libm may assign a position to an adjacent cell.
_MAX_CELL_DISTANCE = 4 * compute_cell_side(INDEX_ORDER)


def check_leaf(contents: Buffer, patch: int, patch_order: int, schema: pa.Schema) -> int:
    """Return the number of rows read. Raises `ValueError` for the first discrepancy."""
    table = pq.ParquetFile(pa.BufferReader(contents), pre_buffer=False).read(use_threads=False)
    check_value("schema", table.schema, schema)
    cells, object_ids, patches = (convert_to_numpy(table[name], np.int64) for name in ADDED_COLUMNS)
    check_column("patch", patches, patch)
    check_column("object_id", object_ids, np.arange(len(cells)) + patch * OBJECTS_PER_PATCH)
    check_column(f"the patch that contains {INDEX_COLUMN}", cells >> 2 * (INDEX_ORDER - patch_order), patch)
    if (cells[1:] < cells[:-1]).any():
        raise ValueError(f"column {INDEX_COLUMN} is not ascending")
    _check_positions(read_degrees(table, "ra"), read_degrees(table, "dec"), cells)
    return len(cells)


def _check_positions(ra: NDArray[np.float64], dec: NDArray[np.float64], cells: NDArray[np.int64]) -> None:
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
