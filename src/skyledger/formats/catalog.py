"""A patch job's catalog table as a finished HATS leaf file."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from numpy.typing import NDArray

from skyledger.formats.columns import convert_to_arrow, convert_to_numpy
from skyledger.plan.healpix import compute_cells

CATALOG_OUTPUT = "catalog"
INDEX_ORDER = 29
INDEX_COLUMN = "_healpix_29"
ADDED_COLUMNS = (INDEX_COLUMN, "object_id", "patch")

_ROW_INDEX_BITS = 32  # object_id is the patch, then the row's index in its leaf.
_MIN_ZSTD_ROWS = 500  # In a smaller leaf, zstd doubles the time to write for a few percent of the bytes.


class Leaf(NamedTuple):
    contents: bytes  # Empty if `row_count` is 0.
    row_count: int
    schema_id: int  # Leaves with equal ids have equal schemas, so publication reads one leaf per id.


def encode_leaf(table: pa.Table, patch: int, order: int) -> Leaf:
    """Encode the rows of `table` that lie inside `patch`. Raises `ValueError` for an invalid table."""
    names = table.schema.names
    _validate_names(names)
    if not table.num_rows:
        return Leaf(b"", 0, 0)
    ra, dec = _read_degrees(table, "ra"), _read_degrees(table, "dec")
    if np.abs(dec).max() > 90:
        row = np.abs(dec).argmax()
        raise ValueError(f"catalog row {row} has dec = {dec[row]}; expected -90 to 90 degrees")
    cells = compute_cells(ra, dec, INDEX_ORDER)
    rows = np.flatnonzero(cells >> 2 * (INDEX_ORDER - order) == patch)
    if not len(rows):
        return Leaf(b"", 0, 0)
    rows = rows[_argsort_stably(cells[rows])]
    first_id = int(patch) << _ROW_INDEX_BITS
    added = (cells[rows], np.arange(first_id, first_id + len(rows)), np.full(len(rows), patch, np.int64))
    try:
        columns = [*map(convert_to_arrow, added), *table.take(convert_to_arrow(rows)).columns]
        leaf = pa.Table.from_arrays(columns, [*ADDED_COLUMNS, *names])
        return Leaf(_write_parquet(leaf), len(rows), xxhash.xxh3_64_intdigest(leaf.schema.serialize()) >> 1)
    except pa.ArrowNotImplementedError as error:
        raise ValueError(f"catalog cannot be stored as Parquet: {error}") from error


def _validate_names(names: list[str]) -> None:
    for name in ("ra", "dec"):
        if name not in names:
            raise ValueError(f"catalog has no {name!r} column; its columns are {names}")
    for name in ADDED_COLUMNS:
        if name in names:
            raise ValueError(f"catalog column name {name!r} is reserved")
    if len(set(names)) != len(names):
        raise ValueError(f"catalog column names {names} contain a duplicate")


def _read_degrees(table: pa.Table, name: str) -> NDArray[np.float64]:
    column = table.column(name)
    if not (pa.types.is_floating(column.type) or pa.types.is_integer(column.type)):
        raise ValueError(f"catalog column {name!r} has type {column.type}; expected degrees as numbers")
    if column.null_count:
        raise ValueError(f"catalog column {name!r} has {column.null_count} nulls; expected finite degrees")
    if not pa.types.is_float64(column.type):
        column = column.cast(pa.float64())
    degrees = convert_to_numpy(column, np.float64)
    if not np.isfinite(degrees).all():
        row = np.isfinite(degrees).argmin()
        raise ValueError(f"catalog row {row} has {name} = {degrees[row]}; expected finite degrees")
    return degrees


def _argsort_stably(values: NDArray[np.int64]) -> NDArray[np.intp]:
    # The default sort is five times faster, but its order of ties, and so object_id, depends on the CPU.
    order = values.argsort()
    ascending = values[order]
    return values.argsort(kind="stable") if (ascending[1:] == ascending[:-1]).any() else order


def _write_parquet(table: pa.Table) -> bytes:
    encodings = dict.fromkeys(ADDED_COLUMNS, "DELTA_BINARY_PACKED")
    encodings.update(
        (field.name, "BYTE_STREAM_SPLIT") for field in table.schema if pa.types.is_floating(field.type)
    )
    sink = pa.BufferOutputStream()
    pq.write_table(
        table,
        sink,
        use_dictionary=False,
        column_encoding=encodings,
        compression="zstd" if table.num_rows >= _MIN_ZSTD_ROWS else "snappy",
        write_statistics=False,
        store_schema=False,
    )
    return bytes(sink.getvalue())
