"""Finds one type that holds the values of two columns exactly."""

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import ADDED_COLUMNS
from skyledger.formats.columns import convert_to_numpy, get_null_mask

MAX_EXACT_INTEGER = 1 << 53  # float64 has every integer up to this magnitude.

_PROMOTED_TYPES = (pa.int16(), pa.int32(), pa.int64(), pa.float32(), pa.float64())


def is_numeric(column_type: pa.DataType) -> bool:
    return bool(pa.types.is_integer(column_type) or pa.types.is_floating(column_type))


def is_subtype(source: pa.DataType, target: pa.DataType, *, has_large_integers: bool = True) -> bool:
    """Return whether `target` has every value of `source`, apart from null list items."""
    types = pa.types
    if source == target or types.is_null(source):
        return True
    if types.is_list(source) and types.is_list(target):
        return is_subtype(source.value_type, target.value_type, has_large_integers=has_large_integers)
    kinds = (types.is_unsigned_integer, types.is_signed_integer, types.is_floating)
    ranks = [rank for item in (source, target) for rank, is_kind in enumerate(kinds) if is_kind(item)]
    if len(ranks) < 2 or ranks[0] > ranks[1]:
        return False
    return bool(source.bit_width < target.bit_width or (target.bit_width == 64 and not has_large_integers))


def promote_types(first: pa.DataType, second: pa.DataType, *, has_large_integers: bool) -> pa.DataType | None:
    """Return the narrowest type that has the values of both, if any does."""
    if pa.types.is_list(first) and pa.types.is_list(second):
        item_type = promote_types(first.value_type, second.value_type, has_large_integers=has_large_integers)
        return None if item_type is None else pa.list_(first.value_field.with_type(item_type))
    for target in (first, second, *_PROMOTED_TYPES):
        if all(is_subtype(item, target, has_large_integers=has_large_integers) for item in (first, second)):
            return target
    return None


def replace_numeric_types(column_type: pa.DataType) -> pa.DataType:
    """Return one type for all those that `promote_types` joins if they have no large integers."""
    if pa.types.is_list(column_type):
        return pa.list_(replace_numeric_types(column_type.value_type))
    return pa.float64() if is_numeric(column_type) else column_type


def list_large_integer_columns(table: pa.Table) -> tuple[str, ...]:
    """Return the job's columns that have an integer beyond `MAX_EXACT_INTEGER`, also in a list."""
    return tuple(
        name
        for name, column in zip(table.schema.names, table.columns, strict=True)
        if name not in ADDED_COLUMNS and any(map(has_large_integer, column.chunks))
    )


def has_large_integer(values: pa.Array) -> bool:
    if pa.types.is_dictionary(values.type):
        return has_large_integer(values.dictionary)
    if hasattr(values.type, "value_field"):
        return has_large_integer(values.flatten())
    is_unsigned = pa.types.is_uint64(values.type)
    if not (is_unsigned or pa.types.is_int64(values.type) or pa.types.is_duration(values.type)):
        return False
    if values.null_count == len(values):
        return False
    column = pa.chunked_array([values])
    integers = convert_to_numpy(column, np.uint64 if is_unsigned else np.int64)[~get_null_mask(column)]
    return max(-int(integers.min()), int(integers.max())) > MAX_EXACT_INTEGER
