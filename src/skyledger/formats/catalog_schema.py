"""Converts a finished leaf to the schema of other leaves, if that changes no value."""

from collections.abc import Mapping

import pyarrow as pa
import xxhash

from skyledger.formats.catalog import (
    decode_table,
    format_column,
    format_schema,
    read_leaf_schema,
    rewrite_leaf,
)
from skyledger.protocol.records import MAX_CATALOG_SCHEMA_BYTES, CatalogSchema
from skyledger.tables.arrow import get_column_metadata

MAX_LISTED_COLUMNS = 20


def extract_schema(leaf: bytes, schema_id: int) -> CatalogSchema:
    """Raises `ValueError` if other leaves could not adopt the schema."""
    schema = read_leaf_schema(leaf)
    for field in schema:
        if pa.types.is_null(getattr(field.type, "value_type", field.type)):
            raise ValueError(
                f"column {field.name!r} has no value from which to infer its type; state the type in the "
                "table or in pipeline.patch.catalog_columns, or retry once other patches are accepted"
            )
    encoded = bytes(schema.serialize())
    if len(encoded) > MAX_CATALOG_SCHEMA_BYTES:
        raise ValueError(f"the schema has {len(encoded)} bytes; the limit is {MAX_CATALOG_SCHEMA_BYTES}")
    return CatalogSchema(schema_id, encoded, xxhash.xxh3_64_digest(format_schema(schema).encode()))


def convert_leaf(leaf: bytes, schema: CatalogSchema) -> bytes:
    """Return `leaf` with `schema`. A `ValueError` names the columns that differ."""
    expected, actual = pa.ipc.read_schema(pa.py_buffer(schema.columns)), read_leaf_schema(leaf)
    table = decode_table(leaf)
    errors = [f"column {name!r} is unexpected" for name in actual.names if expected.get_field_index(name) < 0]
    columns = []
    for field in expected:
        try:
            if (index := actual.get_field_index(field.name)) < 0:
                raise ValueError("is missing")
            columns.append(_convert_column(table.column(index), actual.field(index), field))
        except ValueError as error:
            errors.append(f"column {field.name!r} {error}")
    if len(errors) > MAX_LISTED_COLUMNS:
        errors[MAX_LISTED_COLUMNS:] = [f"{len(errors) - MAX_LISTED_COLUMNS} more columns differ"]
    if errors:
        raise ValueError("; ".join(errors))
    return rewrite_leaf(pa.Table.from_arrays(columns, schema=expected))


def unify_schemas(schemas: Mapping[int, pa.Schema]) -> pa.Schema:
    """Return a schema that holds any value of `schemas`, which are by patch. Raises `ValueError`."""
    fields: dict[str, tuple[int, pa.Field]] = {}
    converted_names = set()
    for patch, schema in schemas.items():
        for field in schema:
            other_patch, other = fields.setdefault(field.name, (patch, field))
            if field.type != other.type and pa.null() not in (field.type, other.type):
                converted_names.add(field.name)
            if _can_widen(field, other):
                continue
            if not _can_widen(other, field):
                raise ValueError(
                    f"patch {other_patch} has column {format_column(other)}, "
                    f"but patch {patch} has {format_column(field)}"
                )
            fields[field.name] = patch, field
    return pa.schema(
        _allow_null_items(field) if name in converted_names else field for name, (_, field) in fields.items()
    )


def widen_table(table: pa.Table, schema: pa.Schema) -> pa.Table:
    """Convert a leaf's rows to the result of `unify_schemas`. A column that the leaf lacks is null.

    A `schema` that 8131c54 committed may forbid the leaf's null list items. The result's schema allows them.
    """
    columns = {field.name: pa.nulls(table.num_rows) for field in schema}
    for field, column in zip(table.schema, table.columns, strict=True):
        if field.name not in columns or not is_subtype(field.type, schema.field(field.name).type):
            raise ValueError(f"column {format_column(field)} does not fit the table's schema")
        columns[field.name] = column
        index = schema.get_field_index(field.name)
        if _has_forbidden_nulls(column, schema.field(index).type):
            schema = schema.set(index, _allow_null_items(schema.field(index)))
    return pa.table(columns).cast(schema)


def _allow_null_items(field: pa.Field) -> pa.Field:
    if not pa.types.is_list(field.type):
        return field
    return field.with_type(pa.list_(_allow_null_items(field.type.value_field).with_nullable(True)))


def _has_forbidden_nulls(column: pa.ChunkedArray, target: pa.DataType) -> bool:
    """Return whether `column` has a null list item where `target` is non-nullable. A cast does not check."""
    if column.type == target or not pa.types.is_list(column.type):
        return False
    items = pa.chunked_array([chunk.flatten() for chunk in column.chunks], column.type.value_type)
    if items.null_count and not target.value_field.nullable:
        return True
    return _has_forbidden_nulls(items, target.value_type)


def _can_widen(source: pa.Field, target: pa.Field) -> bool:
    unit, target_unit = (get_column_metadata(field).get("unit") for field in (source, target))
    has_values = not pa.types.is_null(getattr(source.type, "value_type", source.type))
    return is_subtype(source.type, target.type) and (unit == target_unit or not has_values)


def is_subtype(source: pa.DataType, target: pa.DataType) -> bool:
    """Return whether `target` has every value of `source`, apart from null list items."""
    types = pa.types
    if source == target or types.is_null(source):
        return True
    if types.is_list(source) and types.is_list(target):
        return is_subtype(source.value_type, target.value_type)
    kinds = (types.is_unsigned_integer, types.is_signed_integer, types.is_floating)
    ranks = [rank for item in (source, target) for rank, is_kind in enumerate(kinds) if is_kind(item)]
    return len(ranks) == 2 and ranks[0] <= ranks[1] and source.bit_width < target.bit_width


def _convert_column(column: pa.ChunkedArray, actual: pa.Field, expected: pa.Field) -> pa.ChunkedArray:
    if column.null_count == len(column):
        return pa.chunked_array([pa.nulls(len(column), expected.type)])
    unit, expected_unit = (get_column_metadata(field).get("unit") for field in (actual, expected))
    if unit != expected_unit:
        raise ValueError(f"has unit {unit!r}, expected {expected_unit!r}")
    message = f"has type {actual.type}, expected {expected.type}"
    if not _is_exact_cast(actual.type, expected.type):
        raise ValueError(message)
    if _has_forbidden_nulls(column, expected.type):
        raise ValueError(f"has null list items, expected {expected.type}")
    try:
        return column.cast(expected.type)
    except pa.ArrowException as error:
        raise ValueError(message) from error


def _is_exact_cast(source: pa.DataType, target: pa.DataType) -> bool:
    """Return whether Arrow's cast keeps every value or raises. It would round floats and parse strings."""
    types = pa.types
    if source == target or types.is_null(source):
        return True
    if types.is_list(source) and types.is_list(target):
        return _is_exact_cast(source.value_type, target.value_type)
    if types.is_floating(source) and types.is_floating(target):
        return bool(source.bit_width < target.bit_width)
    is_checked = types.is_integer(target) or target in (pa.float32(), pa.float64())
    return is_checked and bool(types.is_integer(source) or types.is_floating(source))
