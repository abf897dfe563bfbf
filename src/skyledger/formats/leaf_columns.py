"""Adapts a catalog's columns to a leaf, which stores Parquet's types and no Arrow schema."""

import contextlib
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.formats.columns import convert_to_arrow
from skyledger.plan.arrays import IntArray

# The size limit of an Arrow array with 32-bit offsets, and of a Parquet page.
MAX_ARRAY_BYTES = (1 << 31) - 2

_LARGE_TYPES = {pa.binary(): pa.large_binary(), pa.string(): pa.large_string()}
_VARIABLE_SIZE_TYPE_IDS = {column_type.id for pair in _LARGE_TYPES.items() for column_type in pair}
_VIEW_TYPES = {pa.binary_view(): pa.large_binary(), pa.string_view(): pa.large_string()}
# These need no conversion. Testing the id is ten times faster than comparing or hashing the type.
_PLAIN_TYPE_IDS = frozenset(
    pa.type_for_alias(alias).id
    for alias in ("bool", "int8", "int16", "int32", "int64", "float32", "float64", "string")
)
_PARQUET_EXTENSIONS = ("arrow.uuid", "arrow.json")


def use_portable_types(table: pa.Table) -> pa.Table:
    """Replace float16 and nanoseconds, which Spark cannot read, in each column where no value changes."""
    for index, column_type in enumerate(table.schema.types):
        if column_type.id in _PLAIN_TYPE_IDS:
            continue
        if (portable_type := _get_portable_type(column_type)) != column_type:
            with contextlib.suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
                column = table.column(index).cast(portable_type)
                table = table.set_column(index, table.field(index).with_type(portable_type), column)
    return table


def _get_portable_type(column_type: pa.DataType) -> pa.DataType:
    types = pa.types
    if types.is_timestamp(column_type) and column_type.unit == "ns":
        return pa.timestamp("us", column_type.tz)
    if types.is_map(column_type) or types.is_union(column_type) or not column_type.num_fields:
        return pa.float32() if types.is_float16(column_type) else column_type
    fields = [column_type.field(index) for index in range(column_type.num_fields)]
    converted = [field.with_type(_get_portable_type(field.type)) for field in fields]
    if converted == fields:
        return column_type
    return pa.struct(converted) if types.is_struct(column_type) else pa.list_(converted[0])


def convert_durations(table: pa.Table) -> pa.Table:
    """Turn durations into integers with a unit. Raises `ValueError` for other Arrow-only types."""
    for index, column_type in enumerate(table.schema.types):
        if column_type.id in _PLAIN_TYPE_IDS:
            continue
        if (plain_type := _VIEW_TYPES.get(column_type)) is not None:  # Arrow cannot select rows of these.
            table = table.set_column(
                index, table.field(index).with_type(plain_type), table.column(index).cast(plain_type)
            )
        if type(column_type) is pa.DataType:  # A plain `DataType` has no unit and no child types.
            continue
        field = table.field(index)
        is_list = isinstance(column_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)
        if pa.types.is_duration(item_type := column_type.value_type if is_list else column_type):
            metadata = (field.metadata or {}) | {b"unit": item_type.unit}
            field = pa.field(field.name, pa.list_(pa.int64()) if is_list else pa.int64(), metadata=metadata)
            table = table.set_column(index, field, table.column(index).cast(field.type))
        elif (lossy_type := next(_find_lossy_types(column_type), None)) is not None:
            raise ValueError(
                f"catalog column {field.name!r} contains the type {lossy_type}, which Parquet lacks; "
                "return numbers with a unit, or text"
            )
    return table


def _find_lossy_types(column_type: pa.DataType) -> Iterator[pa.DataType]:
    if isinstance(column_type, pa.BaseExtensionType):
        if column_type.extension_name not in _PARQUET_EXTENSIONS:
            yield column_type
    elif pa.types.is_duration(column_type):
        yield column_type
    elif pa.types.is_dictionary(column_type):
        yield from _find_lossy_types(column_type.value_type)
    for index in range(column_type.num_fields):
        yield from _find_lossy_types(column_type.field(index).type)


def remove_extension_types(schema: pa.Schema) -> pa.Schema:
    """Return `schema` as pyarrow 18 reads it from Parquet, with bytes for a UUID and text for JSON."""
    return pa.schema(map(_remove_extension_type, schema))


def _remove_extension_type(field: pa.Field) -> pa.Field:
    column_type = getattr(field.type, "storage_type", field.type)
    children = [_remove_extension_type(column_type.field(index)) for index in range(column_type.num_fields)]
    if pa.types.is_struct(column_type):
        column_type = pa.struct(children)
    elif pa.types.is_map(column_type):
        column_type = pa.map_(*children[0].type, keys_sorted=column_type.keys_sorted)
    elif pa.types.is_list(column_type):
        column_type = pa.list_(*children)
    return field.with_type(column_type)


def wrap_ra(table: pa.Table, ra: NDArray[np.float64]) -> pa.Table:
    """Return `table` with its column `ra` in [0, 360), and of the same type."""
    if ra.min() < -360 or ra.max() > 720:  # Probably a sentinel, such as -999.
        row = np.abs(ra - 180).argmax()
        raise ValueError(f"catalog row {row} has ra = {ra[row]}; expected -360 to 720 degrees")
    field = table.field("ra")
    wrapped = (ra % 360).astype(f"f{field.type.byte_width}" if pa.types.is_floating(field.type) else "f8")
    wrapped[wrapped == 360] = 0  # A small negative value rounds to 360.
    return table.set_column(
        table.schema.get_field_index("ra"), field, convert_to_arrow(wrapped).cast(field.type)
    )


def take_rows(table: pa.Table, rows: IntArray) -> pa.Table:
    """`Table.take` concatenates a column's chunks, which above 2 GiB requires 64-bit offsets."""
    return (widen_offsets(table) if is_large_table(table) else table).take(convert_to_arrow(rows))


def widen_offsets(table: pa.Table) -> pa.Table:
    """Give the columns of text or bytes 64-bit offsets."""
    return table.cast(
        pa.schema(field.with_type(_LARGE_TYPES.get(field.type, field.type)) for field in table.schema)
    )


def is_large_table(table: pa.Table) -> bool:
    """Return whether a column of text or bytes exceeds `MAX_ARRAY_BYTES`."""
    return any(
        column_type.id in _VARIABLE_SIZE_TYPE_IDS and table.column(index).nbytes > MAX_ARRAY_BYTES
        for index, column_type in enumerate(table.schema.types)
    )
