"""The leaves of a patch stage's `tables`.

A *dependent* table names an object for each row: by `catalog_row`, an index into the catalog that the same
job returned, or by the `object_id` of the catalog that the job read. Its rows take the id and the position
of that object. Any other table is trimmed by its own positions.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import (
    CATALOG_OUTPUT,
    INDEX_COLUMN,
    INDEX_ORDER,
    Leaf,
    build_leaf,
    compute_row_cells,
    encode_leaf_with_cells,
    locate_rows,
    validate_column_names,
)
from skyledger.formats.catalog_schema import unify_schemas, widen_table
from skyledger.formats.columns import convert_to_arrow, convert_to_numpy, get_null_mask
from skyledger.formats.flat_tables import filter_rows, find_located_rows
from skyledger.formats.leaf_columns import convert_durations
from skyledger.formats.numeric_types import is_numeric, is_subtype
from skyledger.plan.arrays import IntArray
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.specs.pipeline import REFERENCE_COLUMN
from skyledger.system.disk import Buffer

ROW_ID_COLUMN = "row_id"  # In place of `object_id`, so that an independent table cannot be joined by mistake.
# A dependent table that has its own `ra` or `dec` stores the object's position under these names.
OBJECT_POSITION_COLUMNS = ("object_ra", "object_dec")

_OUTSIDE_PATCH = -1
_UNMATCHED = -2  # Also for an object without a position.
_NO_POSITIONS = pa.table({name: pa.nulls(0, pa.float64()) for name in ("ra", "dec")})


class Objects(NamedTuple):
    """The rows of a catalog that a dependent table may name."""

    reference_column: str
    first_reference: int  # The value of `reference_column` that names the first row.
    positions: pa.Table  # `ra` and `dec`.
    cells: IntArray
    ids: IntArray  # An `object_id`, `_OUTSIDE_PATCH` or `_UNMATCHED`.


class TableLeaves(NamedTuple):
    leaf: Leaf
    located_rows: pa.Table  # Including those outside the patch. Of a dependent table, all rows.
    unlocated_rows: pa.Table
    own_cells: IntArray | None = None  # Of the rows that are located by their own position.


def index_returned_objects(catalog: pa.Table, patch: int, order: int) -> Objects:
    """`catalog` is the table that the job returned, including any rows without a position."""
    cells, ids = np.zeros(catalog.num_rows, np.int64), np.full(catalog.num_rows, _UNMATCHED)
    if not catalog.num_rows or not (is_located := find_located_rows(catalog)).any():
        return Objects(REFERENCE_COLUMN, 0, _NO_POSITIONS, cells, ids)
    located_rows = np.flatnonzero(is_located)
    positions, cells[located_rows], rows = locate_rows(
        filter_rows(catalog.select(["ra", "dec"]), is_located), patch, order
    )
    ids[located_rows] = _OUTSIDE_PATCH
    ids[located_rows[rows]] = int(patch) * OBJECTS_PER_PATCH + np.arange(len(rows))
    indexes = convert_to_arrow((is_located.cumsum() - 1).clip(0))
    return Objects(
        REFERENCE_COLUMN, 0, positions if is_located.all() else positions.take(indexes), cells, ids
    )


def index_leaf_objects(contents: Buffer, patch: int) -> Objects:
    """`contents` is the catalog's leaf of `patch`, which is empty if it has no object."""
    first_id = int(patch) * OBJECTS_PER_PATCH
    if not len(contents):
        return Objects("object_id", first_id, _NO_POSITIONS, np.empty(0, np.int64), np.empty(0, np.int64))
    file = pq.ParquetFile(pa.BufferReader(contents), pre_buffer=False)
    rows = file.read([INDEX_COLUMN, "ra", "dec"], use_threads=False)
    cells = convert_to_numpy(rows[INDEX_COLUMN], np.int64)
    return Objects("object_id", first_id, rows.select(["ra", "dec"]), cells, first_id + np.arange(len(cells)))


def encode_table_leaves(
    table: pa.Table,
    objects: Objects | None,
    patch: int,
    order: int,
    *,
    allows_unlocated: bool,
    allows_compact: bool = False,
) -> TableLeaves:
    """`objects` is None for an independent table. Raises `ValueError` for an invalid table."""
    if not table.num_rows:
        return TableLeaves(Leaf(b"", 0, 0), table, table)
    names = table.schema.names
    # A stage that has no catalog of its own may repeat the ids of the release's objects.
    is_id_reserved = objects.reference_column != "object_id" if objects else not allows_unlocated
    if (is_id_reserved and "object_id" in names) or not (objects or {"ra", "dec"} <= set(names)):
        raise ValueError(
            f"the table has the columns {names[:20]}; expected no 'object_id' unless the stage reads the "
            f"catalog, and either 'ra' and 'dec' or {REFERENCE_COLUMN!r}, the index of each row's object in "
            "the job's catalog"
        )
    validate_column_names(names, (INDEX_COLUMN, "patch", *OBJECT_POSITION_COLUMNS))
    if objects:
        return _encode_dependent_table(table, objects, patch, order, allows_unlocated, allows_compact)
    located, unlocated = split_unlocated_rows(table) if allows_unlocated else (table, table[:0])
    leaf, cells = encode_leaf_with_cells(located, patch, order, ROW_ID_COLUMN, allows_compact=allows_compact)
    return TableLeaves(leaf, located, unlocated, cells)


def split_unlocated_rows(table: pa.Table) -> tuple[pa.Table, pa.Table]:
    """Return the rows that have a finite `ra` and `dec`, and the others."""
    if not table.num_rows or (is_located := find_located_rows(table)).all():
        return table, table[:0]
    return filter_rows(table, is_located), filter_rows(table, ~is_located)


def split_unlocated_objects(catalog: pa.Table) -> tuple[pa.Table, pa.Table]:
    """Like `split_unlocated_rows`. The others gain their index, by which dependent rows name them."""
    located, unlocated = split_unlocated_rows(catalog)
    if unlocated.num_rows and REFERENCE_COLUMN not in catalog.schema.names:
        indexes = convert_to_arrow(np.flatnonzero(~find_located_rows(catalog)))
        unlocated = unlocated.add_column(0, REFERENCE_COLUMN, indexes)
    return located, unlocated


def _encode_dependent_table(
    table: pa.Table, objects: Objects, patch: int, order: int, allows_unmatched: bool, allows_compact: bool
) -> TableLeaves:
    """A row without an object is located by its own position, if it has one, and gets a null `object_id`."""
    _validate_own_declinations(table)
    references = _read_references(table[objects.reference_column], objects, allows_unmatched)
    # A null reference is -1, which selects the appended items.
    ids, cells = np.append(objects.ids, _UNMATCHED)[references], np.append(objects.cells, 0)[references]
    table, positions = convert_durations(table), objects.positions
    names, is_unmatched = set(table.schema.names), ids == _UNMATCHED
    is_unlocated = is_unmatched
    if is_unmatched.any() and {"ra", "dec"} <= names:
        is_unlocated = is_unmatched & ~find_located_rows(table)
    unlocated_rows, table = filter_rows(table, is_unlocated), table.drop_columns(objects.reference_column)
    is_kept, is_own = ids >= 0, is_unmatched & ~is_unlocated
    if is_own.any():
        own_positions, cells[is_own] = compute_row_cells(filter_rows(table.select(["ra", "dec"]), is_own))
        is_kept |= is_own & (cells >> 2 * (INDEX_ORDER - order) == patch)
        references = np.where(is_own, len(positions) + is_own.cumsum() - 1, references)
        positions = pa.concat_tables([part.cast(_NO_POSITIONS.schema) for part in (positions, own_positions)])
    position_names = OBJECT_POSITION_COLUMNS if {"ra", "dec"} & names else ("ra", "dec")
    for index, column in enumerate(positions.take(convert_to_arrow(references, is_unlocated)).columns):
        table = table.add_column(
            index, pa.field(position_names[index], column.type, metadata={"unit": "deg"}), column
        )
    rows = np.flatnonzero(is_kept)
    rows = rows[np.lexsort((ids[rows], cells[rows]))]
    id_column = "object_id", convert_to_arrow(ids[rows], is_unmatched[rows])
    leaf = build_leaf(table, rows, patch, cells[rows], id_column, allows_compact=allows_compact)
    leaf = leaf._replace(dropped_row_count=int((is_own & ~is_kept).sum()))
    return TableLeaves(leaf, table, unlocated_rows, cells[is_own])


def count_leaf_rows(table: pa.Table, objects: Objects | None, patch: int, order: int) -> int:
    """Return how many rows of `table` its leaf would keep, apart from unmatched ones. Raises `ValueError`."""
    if objects:
        references = _read_references(table[objects.reference_column], objects, allows_null=True)
        return int(np.count_nonzero(np.append(objects.ids, _UNMATCHED)[references] >= 0))
    if any(table.schema.get_field_index(name) < 0 for name in ("ra", "dec")):
        return 0  # The encoder describes the error.
    located, _ = split_unlocated_rows(table.select(["ra", "dec"]))
    return len(locate_rows(located, patch, order)[2]) if located.num_rows else 0


def get_position_columns(table: str, schema: pa.Schema) -> tuple[str, str]:
    """Return the names of the columns from which a leaf's `_healpix_29` derives."""
    has_object_positions = table != CATALOG_OUTPUT and schema.get_field_index("object_ra") >= 0
    return OBJECT_POSITION_COLUMNS if has_object_positions else ("ra", "dec")


def is_dependent_table(table: str, schema: pa.Schema) -> bool:
    return table != CATALOG_OUTPUT and _has_object_ids(schema)


def unify_leaf_schemas(schemas: Mapping[int, pa.Schema], large_columns: Mapping[str, int]) -> pa.Schema:
    """Like `unify_schemas`, but match the columns that the encoder added by meaning, not by name."""
    patches = {_has_object_ids(schema): patch for patch, schema in schemas.items()}
    if len(patches) > 1:
        raise ValueError(
            f"patch {patches[True]} has column {REFERENCE_COLUMN}, but patch {patches[False]} lacks it"
        )
    if any("object_ra" in schema.names for schema in schemas.values()):
        schemas = {patch: rename_object_positions(schema) for patch, schema in schemas.items()}
    return unify_schemas(schemas, large_columns)


def widen_leaf(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """Convert a leaf's `rows` to the result of `unify_leaf_schemas`."""
    if "object_ra" in schema.names and (renamed := rename_object_positions(rows.schema)) != rows.schema:
        rows = rows.rename_columns(renamed.names)
        for field in map(renamed.field, OBJECT_POSITION_COLUMNS):
            index = schema.get_field_index(field.name)
            # 8131c54 chose the type without this leaf.
            if not is_subtype(field.type, schema.field(index).type, has_large_integers=False):
                schema = schema.set(index, field)
    return widen_table(rows, schema)


def rename_object_positions(schema: pa.Schema) -> pa.Schema:
    """Return a leaf's `schema` with its objects' positions, if it has any, as `OBJECT_POSITION_COLUMNS`."""
    if not _has_object_ids(schema) or "object_ra" in schema.names:
        return schema
    names = dict(zip(("ra", "dec"), OBJECT_POSITION_COLUMNS, strict=True))
    return pa.schema(field.with_name(names.get(field.name, field.name)) for field in schema)


def _validate_own_declinations(table: pa.Table) -> None:
    """A dependent table's own `dec` locates no row, so it may be null or NaN."""
    if "dec" not in table.schema.names:
        return
    column = table["dec"]
    if is_numeric(column.type):
        dec = convert_to_numpy(column.cast(pa.float64()), np.float64)
        if len(rows := np.flatnonzero((np.abs(dec) > 90) & ~get_null_mask(column))):
            raise ValueError(f"row {rows[0]} has dec = {dec[rows[0]]}; expected -90 to 90 degrees, or null")


def _has_object_ids(schema: pa.Schema) -> bool:
    """An independent table has `row_id` at this index, and may have an ordinary column `object_id`."""
    return bool(schema.names[1:2] == ["object_id"])


def _read_references(column: pa.ChunkedArray, objects: Objects, allows_null: bool) -> IntArray:
    """Return each row's index in `objects`, or -1 for a null."""
    name, first, object_count = objects.reference_column, objects.first_reference, len(objects.ids)
    if allows_null and column.null_count == len(column):
        return np.full(len(column), -1)
    if not pa.types.is_integer(column.type) or (column.null_count and not allows_null):
        raise ValueError(
            f"column {name!r} has type {column.type} and {column.null_count} nulls; "
            f"expected integers {'or' if allows_null else 'without'} nulls"
        )
    values, is_null = convert_to_numpy(column.cast(pa.int64()), np.int64), get_null_mask(column)
    if len(rows := np.flatnonzero(((values < first) | (values >= first + object_count)) & ~is_null)):
        raise ValueError(
            f"row {rows[0]} has {name} = {values[rows[0]]}, but the job's catalog has "
            f"{object_count} rows, numbered from {first}"
        )
    return np.where(is_null, -1, values - first)
