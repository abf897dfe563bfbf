"""Finds one type that holds the values of two columns exactly.

A writer or a reader infers numbers' widths, times' units and decimals' digits from the values, so they differ
between the patches of one pipeline.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from skyledger.formats.columns import combine_chunks, get_null_mask, view_values

MAX_EXACT_INTEGER = 1 << 53  # float64 has every integer up to this magnitude.

_PROMOTED_TYPES = (pa.int16(), pa.int32(), pa.int64(), pa.float32(), pa.float64())
_NANOSECONDS = {"D": 86_400 * 10**9, "s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_MAX_DECIMAL_DIGITS = 38
_NEVER_LARGE_TYPE_IDS = frozenset(
    pa.type_for_alias(alias).id
    for alias in ("bool", "int8", "int16", "int32", "float32", "float64", "string")
)


def is_numeric(column_type: pa.DataType) -> bool:
    return bool(pa.types.is_integer(column_type) or pa.types.is_floating(column_type))


def is_subtype(source: pa.DataType, target: pa.DataType, *, has_large_integers: bool = True) -> bool:
    """Return whether `target` has every value of `source`, apart from null list items."""
    types = pa.types
    if source == target or types.is_null(source):
        return True
    if (pairs := pair_item_types(source, target)) is not None:
        return all(is_subtype(*pair, has_large_integers=has_large_integers) for pair in pairs)
    if types.is_decimal128(source) and types.is_decimal128(target):
        return bool(0 <= target.scale - source.scale <= target.precision - source.precision)
    if types.is_temporal(source) or types.is_temporal(target):
        is_same_kind = _generalize_type(source) == _generalize_type(target)
        return is_same_kind and not has_large_integers and _get_tick(source) > _get_tick(target)
    kinds = (types.is_unsigned_integer, types.is_signed_integer, types.is_floating)
    ranks = [rank for item in (source, target) for rank, is_kind in enumerate(kinds) if is_kind(item)]
    if len(ranks) < 2 or ranks[0] > ranks[1]:
        return False
    return bool(source.bit_width < target.bit_width or (target.bit_width == 64 and not has_large_integers))


def promote_types(first: pa.DataType, second: pa.DataType, *, has_large_integers: bool) -> pa.DataType | None:
    """Return the narrowest type that has the values of both, if any does."""
    if (pairs := pair_item_types(first, second)) is not None:
        item_types = [promote_types(*pair, has_large_integers=has_large_integers) for pair in pairs]
        if any(item_type is None for item_type in item_types):
            return None
        fields = [first.field(index).with_type(item_type) for index, item_type in enumerate(item_types)]
        return pa.list_(*fields) if pa.types.is_list(first) else pa.struct(fields)
    if pa.types.is_decimal128(first) and pa.types.is_decimal128(second):
        scale = max(first.scale, second.scale)
        precision = scale + max(item.precision - item.scale for item in (first, second))
        return pa.decimal128(precision, scale) if precision <= _MAX_DECIMAL_DIGITS else None
    for target in (first, second, *_PROMOTED_TYPES):
        if all(is_subtype(item, target, has_large_integers=has_large_integers) for item in (first, second)):
            return target
    return None


def pair_item_types(first: pa.DataType, second: pa.DataType) -> list[tuple[pa.DataType, pa.DataType]] | None:
    """Return the corresponding children of two lists, or of two structs with the same fields."""
    if pa.types.is_list(first) and pa.types.is_list(second):
        return [(first.value_type, second.value_type)]
    if not (_is_plain_struct(first) and _is_plain_struct(second)):
        return None
    if [field.name for field in first] != [field.name for field in second]:
        return None
    return [(left.type, right.type) for left, right in zip(first, second, strict=True)]


def replace_numeric_types(column_type: pa.DataType) -> pa.DataType:
    """Return one type for all those that `promote_types` joins if they have no large integers."""
    if pa.types.is_list(column_type):
        return pa.list_(replace_numeric_types(column_type.value_type))
    if _is_plain_struct(column_type):
        return pa.struct(field.with_type(replace_numeric_types(field.type)) for field in column_type)
    return _generalize_type(column_type)


def _is_plain_struct(column_type: pa.DataType) -> bool:
    """A cast does not check for nulls, so a struct that forbids any keeps its type."""
    return pa.types.is_struct(column_type) and "not null" not in str(column_type)


def _generalize_type(column_type: pa.DataType) -> pa.DataType:
    types = pa.types
    if types.is_timestamp(column_type) or types.is_date32(column_type):  # pandas writes midnights as dates.
        return pa.timestamp("ns", getattr(column_type, "tz", None))
    if types.is_time(column_type):
        return pa.time64("ns")
    if types.is_decimal128(column_type):
        return pa.decimal128(_MAX_DECIMAL_DIGITS)
    return pa.float64() if is_numeric(column_type) else column_type


def _get_tick(time_type: pa.DataType) -> int:
    """Return the unit in nanoseconds."""
    return _NANOSECONDS[getattr(time_type, "unit", "D")]


def list_large_integer_columns(table: pa.Table) -> tuple[str, ...]:
    """Return the columns for which `has_large_integer` holds."""
    schema = table.schema
    return tuple(
        schema.field(index).name
        for index, column_type in enumerate(schema.types)
        if column_type.id not in _NEVER_LARGE_TYPE_IDS and _has_large_column(table.column(index))
    )


def _has_large_column(column: pa.ChunkedArray) -> bool:
    """A gathered table has a chunk for each image, and each call of numpy costs as much as 1,000 rows."""
    if column.num_chunks and pa.types.is_primitive(column.type):
        return _has_large_item(combine_chunks(column))
    return any(map(has_large_integer, column.chunks))


def has_large_integer(values: pa.Array) -> bool:
    """Return whether an integer exceeds `MAX_EXACT_INTEGER`, or a time the range of nanoseconds."""
    return any(map(_has_large_item, _iterate_items(values)))


def find_rounded_integer(column: pa.ChunkedArray, target_type: pa.DataType) -> float | None:
    """Return a float that `target_type` would present as exact, although its own type skips integers there.

    pandas converts integers to floats if one of them is missing.
    """
    item_types = list(_iterate_item_types(target_type))
    pairs = (pair for chunk in column.chunks for pair in zip(_iterate_items(chunk), item_types, strict=False))
    for items, item_type in pairs:
        if pa.types.is_floating(items.type) and not pa.types.is_floating(item_type):
            dtype = np.dtype(f"f{items.type.byte_width}")
            numbers = _read_numbers(items, dtype)
            numbers = numbers[np.isfinite(numbers) & (np.abs(numbers) >= 2.0 ** (np.finfo(dtype).nmant + 1))]
            if len(numbers):
                return float(numbers[0])
    return None


def has_untyped_item(column_type: pa.DataType) -> bool:
    return any(map(pa.types.is_null, _iterate_item_types(column_type)))


def _has_large_item(items: pa.Array) -> bool:
    types, item_type = pa.types, items.type
    if types.is_timestamp(item_type) or types.is_date32(item_type):
        limit = (1 << 63) // _get_tick(item_type)
    elif item_type in (pa.int64(), pa.uint64()) or types.is_duration(item_type):
        limit = MAX_EXACT_INTEGER
    else:
        return False
    kind = "u" if types.is_unsigned_integer(item_type) else "i"
    integers = _read_numbers(items, np.dtype(f"{kind}{item_type.byte_width}"))
    return max(-int(integers.min(initial=0)), int(integers.max(initial=0))) > limit


def _read_numbers(items: pa.Array, dtype: DTypeLike) -> NDArray[Any]:
    """Return the values that are not null."""
    if items.null_count == len(items):
        return np.empty(0, dtype)
    values = view_values(items, dtype)
    return values[~get_null_mask(pa.chunked_array([items]))] if items.null_count else values


def _iterate_items(values: pa.Array) -> Iterator[pa.Array]:
    """Yield the innermost arrays of dictionaries, lists and structs."""
    if pa.types.is_dictionary(values.type):
        yield from _iterate_items(values.dictionary)
    elif hasattr(values.type, "value_field"):
        yield from _iterate_items(values.flatten())
    elif pa.types.is_struct(values.type):
        for child in values.flatten():
            yield from _iterate_items(child)
    else:
        yield values


def _iterate_item_types(column_type: pa.DataType) -> Iterator[pa.DataType]:
    """Like `_iterate_items`."""
    if hasattr(column_type, "value_type"):
        yield from _iterate_item_types(column_type.value_type)
    elif pa.types.is_struct(column_type):
        for field in column_type:
            yield from _iterate_item_types(field.type)
    else:
        yield column_type
