"""Recognizes a table whose `ra` and `dec` are in another unit, or swapped.

Distant rows alone prove nothing, since a job may return a whole list of targets for skyledger to trim.
"""

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import read_degrees
from skyledger.plan.arrays import FloatArray
from skyledger.plan.search import compute_separations


def validate_positions(table: pa.Table, center_ra: float, center_dec: float, radius_deg: float) -> None:
    """Raise `ValueError` if no row lies in this cone, but most do under another interpretation."""

    def count_nearby_rows(ra: FloatArray, dec: FloatArray) -> int:
        is_valid = (np.abs(dec) <= 90) & (np.abs(ra) <= 360)
        separations = compute_separations(ra[is_valid], dec[is_valid], center_ra, center_dec)
        return int(np.count_nonzero(separations <= radius_deg))

    ra, dec = read_degrees(table, "ra"), read_degrees(table, "dec")
    if count_nearby_rows(ra % 360, dec):
        return
    for cause, positions in (
        ("ra and dec are in radians", (np.degrees(ra), np.degrees(dec))),
        ("ra is in hours", (ra * 15, dec)),
        ("ra and dec are swapped", (dec, ra)),
    ):
        if (row_count := count_nearby_rows(*positions)) > len(ra) / 2:
            raise ValueError(
                f"no row is within {radius_deg:.2g} degrees of the patch's centre, but {row_count:,} of "
                f"{len(ra):,} are if {cause}; return ICRS degrees, or set policy.allow_distant_rows = true"
            )
