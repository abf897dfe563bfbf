"""A patch job's catalog table as a finished HATS leaf file."""

import math
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from numpy.typing import NDArray

from skyledger.formats.columns import DATA_PAGE_VERSION, convert_to_arrow, convert_to_numpy
from skyledger.formats.leaf_columns import (
    convert_durations,
    is_large_table,
    take_rows,
    wrap_ra,
)
from skyledger.plan.arrays import IntArray
from skyledger.plan.healpix import compute_cells
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.system.disk import Buffer
from skyledger.tables.arrow import COLUMNS_KEY, get_column_metadata

CATALOG_OUTPUT = "catalog"
INDEX_ORDER = 29
INDEX_COLUMN = "_healpix_29"
ADDED_COLUMNS = (INDEX_COLUMN, "object_id", "patch")
PARTITION_COLUMNS = ("Norder", "Dir", "Npix")  # Readers derive these from a leaf's path.

_MAX_GROUP_ROWS = 8192  # A cone search reads whole row groups (journal/catalog-server.md).
_MAX_GROUP_ARRAY_BYTES = 8 << 20  # Of text and arrays, whose size the number of rows does not bound.
_MIN_ZSTD_ROWS = 500  # In a smaller leaf, zstd doubles the time to write for a few percent of the bytes.
# Only a leaf within these limits may be *compact*: a quarter smaller, in an encoding that some readers lack.
# So no such leaf is a partition, and by default it is merged anyway. Releases depend on these two values.
MIN_COMPACT_ROWS = 500
MAX_COMPACT_BYTES = 4 << 20


class Leaf(NamedTuple):
    contents: bytes  # Empty if `row_count` is 0.
    row_count: int
    schema_id: int  # Leaves with equal ids have equal schemas, so publication reads one leaf per id.
    dropped_row_count: int = 0  # The table's rows outside the patch.


def encode_leaf(table: pa.Table, patch: int, order: int, id_column: str = "object_id") -> Leaf:
    """Encode the rows of `table` that lie inside `patch`. Raises `ValueError` for an invalid table."""
    return encode_leaf_with_cells(table, patch, order, id_column)[0]


def encode_leaf_with_cells(
    table: pa.Table, patch: int, order: int, id_column: str = "object_id", *, allows_compact: bool = False
) -> tuple[Leaf, IntArray]:
    """Also return the `_healpix_29` of each row of `table`."""
    if not table.num_rows:
        return Leaf(b"", 0, 0), np.empty(0, np.int64)
    names = table.schema.names
    for name in ("ra", "dec"):
        if name not in names:
            raise ValueError(f"catalog has no {name!r} column; its columns are {names}")
    validate_column_names(names, (INDEX_COLUMN, id_column, "patch"))
    table, cells, rows = locate_rows(table, patch, order)
    first_id = int(patch) * OBJECTS_PER_PATCH
    ids = convert_to_arrow(np.arange(first_id, first_id + len(rows)))
    table = convert_durations(table)
    return build_leaf(table, rows, patch, cells[rows], (id_column, ids), allows_compact=allows_compact), cells


def locate_rows(table: pa.Table, patch: int, order: int) -> tuple[pa.Table, IntArray, IntArray]:
    """Return `table` with `ra` in [0, 360), each row's cell, and the sorted rows inside `patch`."""
    table, cells = compute_row_cells(table)
    rows = np.flatnonzero(cells >> 2 * (INDEX_ORDER - order) == patch)
    return table, cells, rows[_argsort_stably(cells[rows])] if len(rows) else rows


def compute_row_cells(table: pa.Table) -> tuple[pa.Table, NDArray[np.int64]]:
    """Return `table` with `ra` in [0, 360), and each row's `_healpix_29`."""
    ra, dec = read_degrees(table, "ra"), read_degrees(table, "dec")
    if np.abs(dec).max() > 90:
        row = np.abs(dec).argmax()
        raise ValueError(f"catalog row {row} has dec = {dec[row]}; expected -90 to 90 degrees")
    if ra.min() < 0 or ra.max() >= 360:
        table = wrap_ra(table, ra)
        ra = read_degrees(table, "ra")
    return table, compute_cells(ra, dec, INDEX_ORDER)


def build_leaf(
    table: pa.Table,
    rows: IntArray,
    patch: int,
    cells: IntArray,
    id_column: tuple[str, pa.Array],
    *,
    allows_compact: bool,
) -> Leaf:
    """Encode these `rows` of `table`, after their `cells`, the named column of their ids, and `patch`."""
    if not len(rows):
        return Leaf(b"", 0, 0, table.num_rows)
    added = [convert_to_arrow(cells), id_column[1], convert_to_arrow(np.full(len(rows), patch, np.int64))]
    try:
        columns = [*added, *take_rows(table, rows).columns]
    except pa.ArrowNotImplementedError as error:
        raise ValueError(f"catalog cannot be stored as Parquet: {error}") from error
    leaf = pa.Table.from_arrays(columns, [INDEX_COLUMN, id_column[0], "patch", *table.schema.names])
    return _encode_leaf_rows(leaf, table.schema, table.num_rows - len(rows), allows_compact=allows_compact)


def encode_rows_as_leaves(table: pa.Table, row_counts: list[int]) -> list[Leaf]:
    """Encode each of the consecutive ranges with `row_counts` rows, in order and with no added column."""
    rows = pa.Table.from_arrays(table.columns, table.schema.names)
    metadata, schema_id = _describe_leaf(rows.schema, table.schema)
    try:
        return [
            Leaf(_write_parquet(rows.slice(start, count), metadata), count, schema_id)
            for start, count in zip(accumulate([0, *row_counts]), row_counts, strict=False)
        ]
    except pa.ArrowNotImplementedError as error:
        raise ValueError(f"catalog cannot be stored as Parquet: {error}") from error


def _encode_leaf_rows(
    rows: pa.Table, described_schema: pa.Schema, dropped_row_count: int, *, allows_compact: bool = False
) -> Leaf:
    metadata, schema_id = _describe_leaf(rows.schema, described_schema)
    try:
        contents = _write_compact_leaf(rows, metadata) if allows_compact else None
        return Leaf(contents or _write_parquet(rows, metadata), rows.num_rows, schema_id, dropped_row_count)
    except pa.ArrowNotImplementedError as error:
        raise ValueError(f"catalog cannot be stored as Parquet: {error}") from error


def _describe_leaf(schema: pa.Schema, described_schema: pa.Schema) -> tuple[bytes, int]:
    """Return the footer's column metadata, and the schema's id."""
    check_distinct_names(schema.names)  # With the added columns.
    metadata = _encode_column_metadata(described_schema)
    return metadata, xxhash.xxh3_64_intdigest(bytes(schema.serialize()) + metadata) >> 1


def rewrite_leaf(leaf: pa.Table) -> bytes:
    """Encode a table that was read from a leaf, and so is sorted and has the added columns."""
    return _write_parquet(leaf, _encode_column_metadata(leaf.schema))


def decode_table(contents: Buffer) -> pa.Table:
    return pq.ParquetFile(pa.BufferReader(contents), pre_buffer=False).read(use_threads=False)


def describe_columns(leaf: pa.Table) -> pa.Table:
    """Give a result of `decode_table` the field metadata of `read_leaf_schema`."""
    schema = _describe_fields(leaf.schema, leaf.schema.metadata[COLUMNS_KEY])
    return pa.Table.from_arrays(leaf.columns, schema=schema)


def read_leaf_schema(contents: Buffer) -> pa.Schema:
    """Return the leaf's schema, with the pipeline's units, UCDs and descriptions as field metadata."""
    file = pq.ParquetFile(pa.BufferReader(contents))
    return _describe_fields(file.schema_arrow, file.metadata.metadata[COLUMNS_KEY])


def _describe_fields(schema: pa.Schema, column_metadata: bytes) -> pa.Schema:
    metadata = msgspec.json.decode(column_metadata)
    return pa.schema(field.with_metadata(metadata.get(field.name, {})) for field in schema)


def format_schema(schema: pa.Schema) -> str:
    """Return what all leaves of a release must share: column names, order, types and units."""
    return ", ".join(map(format_column, schema))


def format_column(column: pa.Field) -> str:
    unit = get_column_metadata(column).get("unit")
    text = f"{column.name}: {column.type}"
    # Arrow's text of a type has the nullability of all nested fields except a map's values.
    if "not null" in (values := list(_iterate_map_nullability(column.type))):
        text += f" (map values: {', '.join(values)})"
    return text + (f" [{unit}]" if unit else "")


def _iterate_map_nullability(column_type: pa.DataType) -> Iterator[str]:
    if pa.types.is_map(column_type):
        yield "nullable" if column_type.item_field.nullable else "not null"
    for index in range(column_type.num_fields):
        yield from _iterate_map_nullability(column_type.field(index).type)


def _encode_column_metadata(schema: pa.Schema) -> bytes:
    return msgspec.json.encode({field.name: get_column_metadata(field) for field in schema if field.metadata})


def validate_column_names(names: list[str], reserved_names: tuple[str, ...]) -> None:
    """For a table that is partitioned by position. Raises `ValueError`."""
    # Readers take only the directories of a path as columns, so SEP's `npix` hides nothing.
    reserved = {name.lower() for name in (*reserved_names, *PARTITION_COLUMNS[:-1])}
    for name in names:
        if name.lower() in reserved or name in PARTITION_COLUMNS:
            raise ValueError(f"catalog column name {name!r} is reserved; rename or drop the column")
    check_distinct_names(names)


def check_distinct_names(names: Iterable[str]) -> None:
    """DuckDB and Spark ignore letter case, and would return one column for the other. Raises `ValueError`."""
    earlier_names: dict[str, str] = {}
    for name in names:
        if (key := name.lower()) in earlier_names:
            raise ValueError(
                f"column name {name!r} is a duplicate of {earlier_names[key]!r}, ignoring case; rename one"
            )
        earlier_names[key] = name


def read_degrees(table: pa.Table, name: str) -> NDArray[np.float64]:
    column = table.column(name)
    is_float64 = pa.types.is_float64(column.type)
    if not (is_float64 or pa.types.is_floating(column.type) or pa.types.is_integer(column.type)):
        raise ValueError(f"catalog column {name!r} has type {column.type}; expected degrees as numbers")
    if column.null_count:
        raise ValueError(f"catalog column {name!r} has {column.null_count} nulls; expected finite degrees")
    degrees = convert_to_numpy(column if is_float64 else column.cast(pa.float64()), np.float64)
    if not np.isfinite(degrees).all():
        row = np.isfinite(degrees).argmin()
        raise ValueError(f"catalog row {row} has {name} = {degrees[row]}; expected finite degrees")
    return degrees


def _argsort_stably(values: NDArray[np.int64]) -> NDArray[np.int64]:
    """Sorting values with their indexes in the low bits is vectorised, unlike a stable `argsort`."""
    keys: NDArray[np.int64] = values - values.min()
    index_bits = len(values).bit_length()
    if int(keys.max()).bit_length() + index_bits > 63:
        return values.argsort(kind="stable")
    return np.sort(keys << index_bits | np.arange(len(keys))) & ((1 << index_bits) - 1)


def has_earlier_encoding(leaf: Buffer) -> bool:
    """Before version 5, leaves had encodings that some readers lack (journal/parquet-encodings.md)."""
    chunks = pq.read_metadata(pa.BufferReader(leaf)).row_group(0)
    return any("DELTA_BINARY_PACKED" in chunks.column(index).encodings for index in range(len(ADDED_COLUMNS)))


def _write_compact_leaf(leaf: pa.Table, column_metadata: bytes) -> bytes | None:
    """Return None if `leaf` is outside the limits. A reader without this encoding raises an error."""
    if leaf.num_rows < MIN_COMPACT_ROWS or leaf.nbytes > MAX_COMPACT_BYTES:
        return None
    # The writer takes a name as a path, in which a dot selects a nested field.
    floats = (
        field.name for field in leaf.schema if pa.types.is_floating(field.type) and "." not in field.name
    )
    encodings = dict.fromkeys([*leaf.schema.names[: len(ADDED_COLUMNS)], *floats], "BYTE_STREAM_SPLIT")
    contents = _write_parquet(leaf, column_metadata, encodings)
    return contents if len(contents) <= MAX_COMPACT_BYTES else None


def _write_parquet(table: pa.Table, column_metadata: bytes, encodings: dict[str, str] | None = None) -> bytes:
    sink, schema = pa.BufferOutputStream(), table.schema
    array_bytes = sum(
        table.column(index).nbytes
        for index, column_type in enumerate(schema.types)
        if not pa.types.is_primitive(column_type)
    )
    with pq.ParquetWriter(
        sink,
        schema,
        use_dictionary=False,
        column_encoding=encodings,
        compression="zstd" if table.num_rows >= _MIN_ZSTD_ROWS else "snappy",
        write_statistics=[INDEX_COLUMN],
        data_page_version=DATA_PAGE_VERSION,
        store_schema=False,
        write_batch_size=1 if is_large_table(table) else None,  # A page ends only between batches.
    ) as writer:
        group_count = math.ceil(max(table.num_rows / _MAX_GROUP_ROWS, array_bytes / _MAX_GROUP_ARRAY_BYTES))
        writer.write_table(table, row_group_size=math.ceil(table.num_rows / group_count))
        writer.add_key_value_metadata({COLUMNS_KEY: column_metadata})
    return bytes(sink.getvalue())
