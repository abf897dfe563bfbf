"""Converts a finished leaf to the schema of other leaves, or to a wider one, if that changes no value."""

import contextlib
from collections.abc import Collection, Mapping
from typing import TypeVar

import pyarrow as pa
import xxhash

from skyledger.formats.catalog import (
    ADDED_COLUMNS,
    decode_table,
    format_column,
    format_schema,
    read_leaf_schema,
    rewrite_leaf,
)
from skyledger.formats.numeric_types import (
    find_rounded_integer,
    has_large_integer,
    is_numeric,
    is_subtype,
    list_large_integer_columns,
    pair_item_types,
    promote_types,
    replace_numeric_types,
)
from skyledger.protocol.records import MAX_CATALOG_SCHEMA_BYTES, CatalogSchema
from skyledger.tables.arrow import get_column_metadata

KeyT = TypeVar("KeyT")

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
    large_columns = list_large_integer_columns(decode_table(leaf).drop_columns(list(ADDED_COLUMNS)))
    compatibility_digest = xxhash.xxh3_64_digest(format_compatible_schema(schema, large_columns).encode())
    return CatalogSchema(schema_id, encoded, hash_schema(schema), compatibility_digest, large_columns)


def hash_schema(schema: pa.Schema) -> bytes:
    return xxhash.xxh3_64_digest(format_schema(schema).encode())


def format_compatible_schema(schema: pa.Schema, large_columns: Collection[str] = ()) -> str:
    """Return equal text for schemas that differ only in their order, or in types that can widen."""
    columns = (
        f"{format_column(field)} (large)"
        if field.name in large_columns
        else format_column(field.with_type(replace_numeric_types(field.type)))
        for field in schema
    )
    return ", ".join(sorted(columns))


def convert_leaf(leaf: bytes, schema: CatalogSchema) -> bytes:
    """Return `leaf` with `schema`. A `ValueError` names the columns that differ.

    A column that does not fit keeps its type, if publication can widen both.
    """
    expected, actual = pa.ipc.read_schema(pa.py_buffer(schema.columns)), read_leaf_schema(leaf)
    table = decode_table(leaf)
    errors = [f"column {name!r} is unexpected" for name in actual.names if expected.get_field_index(name) < 0]
    columns = []
    for field in expected:
        try:
            if (index := actual.get_field_index(field.name)) < 0:
                raise ValueError("is missing")
            can_widen = bool(schema.compatibility_digest)
            is_large = field.name in schema.large_integer_columns
            columns.append(
                _convert_column(table.column(index), actual.field(index), field, can_widen, is_large)
            )
        except ValueError as error:
            errors.append(f"column {field.name!r} {error}")
    if len(errors) > MAX_LISTED_COLUMNS:
        errors[MAX_LISTED_COLUMNS:] = [f"{len(errors) - MAX_LISTED_COLUMNS} more columns differ"]
    if errors:
        raise ValueError("; ".join([*errors, "return one schema, or declare it in catalog_columns"]))
    fields = [field.with_type(column.type) for field, column in zip(expected, columns, strict=True)]
    return rewrite_leaf(pa.Table.from_arrays(columns, schema=pa.schema(fields)))


def unify_schemas(
    schemas: Mapping[KeyT, pa.Schema], large_columns: Mapping[str, KeyT], noun: str = "patch"
) -> pa.Schema:
    """Return a schema that holds any value of `schemas`, which are by patch. Raises `ValueError`.

    `large_columns` has a patch for each column that may have integers beyond `MAX_EXACT_INTEGER`.
    An error calls these keys `noun`.
    """
    fields: dict[str, pa.Field] = {}
    sources: dict[str, tuple[KeyT, pa.Field]] = {}  # The last leaf that changed each of `fields`.
    converted_names = set()
    for patch, schema in schemas.items():
        for field in schema:
            other = fields.setdefault(field.name, field)
            other_patch, source = sources.setdefault(field.name, (patch, field))
            if field.type != other.type and pa.null() not in (field.type, other.type):
                converted_names.add(field.name)
            if (promoted := _promote_fields(other, field, field.name in large_columns)) is None:
                cause = (
                    f"{noun} {other_patch} has column {format_column(source)}, "
                    f"but {noun} {patch} has {format_column(field)}"
                )
                if _promote_fields(other, field, has_large_integers=False) is not None:
                    cause += f", and {noun} {large_columns[field.name]} may have "
                    cause += (
                        "times outside the years 1678 to 2261"
                        if pa.types.is_temporal(field.type)
                        else "integers beyond 2^53"
                    )
                raise ValueError(cause)
            if promoted.type != other.type:
                fields[field.name], sources[field.name] = promoted, (patch, field)
    return pa.schema(
        _allow_null_items(field) if name in converted_names else field for name, field in fields.items()
    )


def widen_table(table: pa.Table, schema: pa.Schema) -> pa.Table:
    """Convert a leaf's rows to the result of `unify_schemas`. A column that the leaf lacks is null.

    A `schema` that 8131c54 committed may forbid the leaf's null list items. The result's schema allows them.
    """
    columns = {field.name: pa.nulls(table.num_rows) for field in schema}
    for field, column in zip(table.schema, table.columns, strict=True):
        # The cast fails for a large integer.
        if field.name not in columns or not is_subtype(
            field.type, schema.field(field.name).type, has_large_integers=False
        ):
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


def _promote_fields(first: pa.Field, second: pa.Field, has_large_integers: bool) -> pa.Field | None:
    """The result has the metadata of the wider field. One without values has no say in the unit."""
    column_type = promote_types(first.type, second.type, has_large_integers=has_large_integers)
    if column_type is None:
        return None
    is_second_wider = not is_subtype(second.type, first.type) and is_subtype(first.type, second.type)
    wider, other = (second, first) if is_second_wider else (first, second)
    has_values = not pa.types.is_null(getattr(other.type, "value_type", other.type))
    if has_values and get_column_metadata(other).get("unit") != get_column_metadata(wider).get("unit"):
        return None
    return wider if is_second_wider else wider.with_type(column_type)


def _convert_column(
    column: pa.ChunkedArray, actual: pa.Field, expected: pa.Field, can_widen: bool, is_expected_large: bool
) -> pa.ChunkedArray:
    if column.null_count == len(column):
        return pa.chunked_array([pa.nulls(len(column), expected.type)])
    unit, expected_unit = (get_column_metadata(field).get("unit") for field in (actual, expected))
    if unit != expected_unit:
        raise ValueError(f"has unit {unit!r}, expected {expected_unit!r}")
    is_large = is_expected_large or any(map(has_large_integer, column.chunks))
    can_widen &= promote_types(actual.type, expected.type, has_large_integers=is_large) is not None
    rounded = find_rounded_integer(column, expected.type)
    if rounded is None and _is_exact_cast(actual.type, expected.type):
        if _has_forbidden_nulls(column, expected.type):
            raise ValueError(f"has null list items, expected {expected.type}")
        with contextlib.suppress(pa.ArrowException):
            return column.cast(expected.type)
    if not can_widen:
        cause = "" if rounded is None else f", and {rounded:.0f} may be a rounded integer"
        raise ValueError(f"has type {actual.type}, expected {expected.type}{cause}")
    return column


def _is_exact_cast(source: pa.DataType, target: pa.DataType) -> bool:
    """Return whether Arrow's cast keeps every value or raises. It would round floats and parse strings."""
    types = pa.types
    if source == target or types.is_null(source):
        return True
    if (pairs := pair_item_types(source, target)) is not None:
        return all(_is_exact_cast(*pair) for pair in pairs)
    if not is_numeric(source):  # Arrow would truncate a time to its date.
        is_same_kind = replace_numeric_types(source) == replace_numeric_types(target)
        return is_same_kind and not types.is_date(target)
    if types.is_floating(source) and types.is_floating(target):
        return bool(source.bit_width < target.bit_width)
    return bool(types.is_integer(target) or target in (pa.float32(), pa.float64()))
