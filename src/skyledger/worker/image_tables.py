"""Encodes a table of many detector jobs (R24).

A job may have only a few rows, so all work but writing its file is done once for the jobs of one schema.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import (
    INDEX_COLUMN,
    INDEX_ORDER,
    Leaf,
    compute_row_cells,
    validate_column_names,
)
from skyledger.formats.flat_tables import encode_flat_leaves, filter_rows, find_located_rows, group_by_schema
from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.formats.table_leaves import OBJECT_POSITION_COLUMNS, ROW_ID_COLUMN
from skyledger.pipeline.jobs import ImageBatch
from skyledger.plan.arrays import IntArray
from skyledger.plan.healpix import FACE_COUNT

_KEY_NAMES = ("exposure_id", "detector", "band")
_RESERVED_NAMES = (INDEX_COLUMN, ROW_ID_COLUMN, "patch", *OBJECT_POSITION_COLUMNS)


class ImageTable(NamedTuple):
    leaf: Leaf  # It has every row, and counts those with a position, which the patches must publish.
    large_integer_columns: tuple[str, ...]
    unlocated_rows: pa.Table | None


def encode_image_tables(batch: ImageBatch, tables: Mapping[int, pa.Table]) -> dict[int, ImageTable]:
    """The keys are indexes into `batch`. Raises `ValueError`, whose text suits only a single table."""
    encoded = dict.fromkeys(tables, ImageTable(Leaf(b"", 0, 0), (), None))
    for group in group_by_schema({index: table for index, table in tables.items() if table.num_rows}):
        indexes, row_counts = np.array(list(group)), np.array([table.num_rows for table in group.values()])
        rows = pa.concat_tables(group.values())
        is_located, starts = find_located_rows(rows), row_counts.cumsum() - row_counts
        located_counts = np.add.reduceat(is_located, starts)
        if located_counts.any():
            validate_column_names(rows.schema.names, _RESERVED_NAMES)
            _check_positions(
                batch, indexes, filter_rows(rows.select(["ra", "dec"]), is_located), located_counts
            )
        keys = {name: getattr(batch, name)[indexes].tolist() for name in _KEY_NAMES}
        leaves = encode_flat_leaves(rows, row_counts.tolist(), keys)
        has_large_integers = bool(list_large_integer_columns(rows))
        for (index, table), leaf, start, located_count in zip(
            group.items(), leaves, starts.tolist(), located_counts.tolist(), strict=True
        ):
            unlocated_rows = None
            if located_count < leaf.row_count:
                unlocated_rows = filter_rows(table, ~is_located[start : start + leaf.row_count])
            large_columns = list_large_integer_columns(table) if has_large_integers else ()
            encoded[index] = ImageTable(leaf._replace(row_count=located_count), large_columns, unlocated_rows)
    return encoded


def _check_positions(batch: ImageBatch, indexes: IntArray, table: pa.Table, row_counts: IntArray) -> None:
    """`table` has `row_counts` rows of the jobs at `indexes`."""
    assert batch.reading_patches is not None
    patches = compute_row_cells(table)[1] >> 2 * (INDEX_ORDER - batch.patch_order)
    offsets = np.arange(len(indexes)) * (FACE_COUNT << 2 * batch.patch_order)  # Keep the jobs' patches apart.
    reading_patches = batch.reading_patches[indexes]
    allowed = np.concatenate(reading_patches) + offsets.repeat(list(map(len, reading_patches)))  # Ascending.
    patches += offsets.repeat(row_counts)
    if len(rows := np.flatnonzero(allowed.take(allowed.searchsorted(patches), mode="clip") != patches)):
        ra, dec = (table[name][int(rows[0])].as_py() for name in ("ra", "dec"))
        index = indexes.repeat(row_counts)[rows[0]]
        raise ValueError(
            f"{len(rows):,} of {len(table):,} rows lie in patches that do not read this image, such as "
            f"ra = {ra}, dec = {dec}; the image's centre is at ra = {batch.ra[index]:.5f}, dec = "
            f"{batch.dec[index]:.5f}; return ICRS degrees, correct the pointing or the camera, or "
            "raise sky.input_margin_arcsec above their error"
        )
