"""The leaves of the patch stage's other `tables`.

A *dependent* table has the column `catalog_row`, an index into the catalog that the same job returned. Its
rows take the id and the position of that object. Any other table is trimmed by its own positions.
"""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import (
    ADDED_COLUMNS,
    CATALOG_OUTPUT,
    INDEX_COLUMN,
    Leaf,
    build_leaf,
    encode_leaf,
    locate_rows,
    validate_column_names,
)
from skyledger.formats.catalog_schema import unify_schemas, widen_table
from skyledger.formats.columns import convert_to_arrow, convert_to_numpy, get_null_mask
from skyledger.formats.leaf_columns import convert_durations
from skyledger.formats.numeric_types import is_numeric, is_subtype
from skyledger.plan.arrays import IntArray
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.specs.pipeline import REFERENCE_COLUMN

ROW_ID_COLUMN = "row_id"  # In place of `object_id`, so that an independent table cannot be joined by mistake.
# A dependent table that has its own `ra` or `dec` stores the object's position under these names.
OBJECT_POSITION_COLUMNS = ("object_ra", "object_dec")


def encode_table_leaf(table: pa.Table, catalog: pa.Table, patch: int, order: int) -> Leaf:
    """`catalog` is the table that the job gave to `encode_leaf`. Raises `ValueError` for an invalid table."""
    if not table.num_rows:
        return Leaf(b"", 0, 0)
    names = table.schema.names
    if "object_id" in names or not (REFERENCE_COLUMN in names or {"ra", "dec"} <= set(names)):
        raise ValueError(
            f"the table has the columns {names[:20]}; expected no 'object_id', and either 'ra' and 'dec' or "
            f"{REFERENCE_COLUMN!r}, the index of each row's object in the job's catalog"
        )
    validate_column_names(names, (*ADDED_COLUMNS, *OBJECT_POSITION_COLUMNS))
    if REFERENCE_COLUMN not in names:
        return encode_leaf(table, patch, order, ROW_ID_COLUMN)
    _validate_own_declinations(table)
    references = _read_references(table[REFERENCE_COLUMN], catalog.num_rows)
    positions, cells, object_rows = locate_rows(catalog.select(["ra", "dec"]), patch, order)
    table = convert_durations(table.drop_columns(REFERENCE_COLUMN))
    position_names = OBJECT_POSITION_COLUMNS if {"ra", "dec"} & set(names) else ("ra", "dec")
    for index, column in enumerate(positions.take(convert_to_arrow(references)).columns):
        table = table.add_column(
            index, pa.field(position_names[index], column.type, metadata={"unit": "deg"}), column
        )
    leaf_indexes = np.full(catalog.num_rows, -1)
    leaf_indexes[object_rows] = np.arange(len(object_rows))
    leaf_indexes = leaf_indexes[references]
    rows = np.flatnonzero(leaf_indexes >= 0)
    rows = rows[leaf_indexes[rows].argsort(kind="stable")]
    object_ids = int(patch) * OBJECTS_PER_PATCH + leaf_indexes[rows]
    return build_leaf(table, rows, patch, {INDEX_COLUMN: cells[references[rows]], "object_id": object_ids})


def count_leaf_rows(table: pa.Table, catalog: pa.Table, patch: int, order: int) -> int:
    """Return how many rows of `table`, which may be `catalog`, its leaf would keep. Raises `ValueError`."""
    is_dependent = table is not catalog and REFERENCE_COLUMN in table.schema.names
    positions = catalog if is_dependent else table
    if not positions.num_rows or any(positions.schema.get_field_index(name) < 0 for name in ("ra", "dec")):
        return 0  # The encoder describes the error.
    rows = locate_rows(positions.select(["ra", "dec"]), patch, order)[2]
    if not is_dependent:
        return len(rows)
    return int(np.count_nonzero(np.isin(_read_references(table[REFERENCE_COLUMN], catalog.num_rows), rows)))


def get_position_columns(table: str, schema: pa.Schema) -> tuple[str, str]:
    """Return the names of the columns from which a leaf's `_healpix_29` derives."""
    has_object_positions = table != CATALOG_OUTPUT and schema.get_field_index("object_ra") >= 0
    return OBJECT_POSITION_COLUMNS if has_object_positions else ("ra", "dec")


def is_dependent_table(table: str, schema: pa.Schema) -> bool:
    return bool(table != CATALOG_OUTPUT and schema.get_field_index("object_id") >= 0)


def unify_leaf_schemas(schemas: Mapping[int, pa.Schema], large_columns: Mapping[str, int]) -> pa.Schema:
    """Like `unify_schemas`, but match the columns that `encode_table_leaf` added by meaning, not by name."""
    patches = {"object_id" in schema.names: patch for patch, schema in schemas.items()}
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
    if "object_id" not in schema.names or "object_ra" in schema.names:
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


def _read_references(column: pa.ChunkedArray, catalog_row_count: int) -> IntArray:
    if not pa.types.is_integer(column.type) or column.null_count:
        raise ValueError(
            f"column {REFERENCE_COLUMN!r} has type {column.type} and {column.null_count} nulls; "
            "expected integers without nulls"
        )
    references: IntArray = convert_to_numpy(column.cast(pa.int64()), np.int64)
    if len(rows := np.flatnonzero((references < 0) | (references >= catalog_row_count))):
        raise ValueError(
            f"row {rows[0]} has {REFERENCE_COLUMN} = {references[rows[0]]}, but the job's catalog has "
            f"{catalog_row_count} rows, numbered from 0"
        )
    return references
