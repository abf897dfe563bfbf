"""Describes the positions of a job's table, so that publication can account for the rows that it dropped.

One job cannot judge them: for some patch, any distant list of targets looks as if it were in another unit.
"""

import numpy as np
import pyarrow as pa
import xxhash

from skyledger.formats.catalog import Leaf, read_degrees
from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.formats.position_samples import encode_sample
from skyledger.formats.rows_header import PositionFault, TableSummary
from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.search import compute_separations

# Rounding, and an image that crosses ra = 0, can exceed 360 and 90.
_MAX_RA_DEG = 370
_MAX_DEC_DEG = 91


def summarize_table(
    table: pa.Table,
    leaf: Leaf,
    patch: int,
    order: int,
    cone: tuple[float, float, float] | None,
    own_cells: IntArray | None = None,
) -> TableSummary:
    """`cone` contains the patch's images. It is None if the table is not trimmed by its own positions.

    `own_cells` are the `_healpix_29` of the rows that are: of a dependent table, those that name no object.
    """
    large_columns = list_large_integer_columns(table) if leaf.row_count else ()
    sample = b"" if own_cells is None else encode_sample(own_cells, patch, order)
    if cone is None or not table.num_rows:
        return TableSummary(
            leaf.dropped_row_count, large_integer_columns=large_columns, position_sample=sample
        )
    fault = PositionFault.NONE if leaf.row_count else find_position_fault(table, *cone)
    return TableSummary(leaf.dropped_row_count, hash_positions(table), fault, large_columns, sample)


def hash_positions(table: pa.Table) -> int:
    """Return a digest from 1 to 2**62 that does not depend on the order of the rows."""
    sums = np.array([read_degrees(table, name).view(np.uint64).sum() for name in ("ra", "dec")])
    return (xxhash.xxh3_64_intdigest(sums.tobytes(), seed=table.num_rows) >> 2) + 1


def find_position_fault(
    table: pa.Table, center_ra: float, center_dec: float, radius_deg: float
) -> PositionFault:
    """The cone contains all of the patch's images."""

    def count_nearby_rows(ra: FloatArray, dec: FloatArray) -> int:
        is_valid = (np.abs(dec) <= 90) & (np.abs(ra) <= 360)
        separations = compute_separations(ra[is_valid], dec[is_valid], center_ra, center_dec)
        return int(np.count_nonzero(separations <= radius_deg))

    ra, dec = read_degrees(table, "ra"), read_degrees(table, "dec")
    if count_nearby_rows(ra % 360, dec):
        return PositionFault.NONE
    # One nearby row suffices if every value is in the unit's range, because a list may span many patches.
    for fault, (other_ra, other_dec) in (
        (PositionFault.RADIANS, (np.degrees(ra), np.degrees(dec))),
        (PositionFault.HOURS, (ra * 15, dec)),
    ):
        is_in_range = np.abs(other_ra).max() <= _MAX_RA_DEG and np.abs(other_dec).max() <= _MAX_DEC_DEG
        if is_in_range and count_nearby_rows(other_ra % 360, other_dec):
            return fault
    return PositionFault.SWAPPED if count_nearby_rows(dec, ra) > len(ra) / 2 else PositionFault.DISTANT
