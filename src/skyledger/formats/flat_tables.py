"""A job's table whose rows are not sorted or trimmed by position. It gains the job's key as columns (R24)."""

import operator
from collections import defaultdict
from collections.abc import Mapping
from itertools import accumulate
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import Leaf, check_distinct_names, encode_rows_as_leaves
from skyledger.formats.columns import build_binary_array, convert_to_arrow, convert_to_numpy, get_null_mask
from skyledger.formats.leaf_columns import convert_durations, take_rows
from skyledger.formats.numeric_types import is_numeric
from skyledger.plan.arrays import BoolArray, FloatArray

KeyT = TypeVar("KeyT")
JobKey = Mapping[str, int | str]


def encode_flat_leaf(table: pa.Table, key: JobKey) -> Leaf:
    """Raises `ValueError` for an invalid table."""
    if not table.num_rows:
        return Leaf(b"", 0, 0)
    return encode_flat_leaves(table, [table.num_rows], {name: [value] for name, value in key.items()})[0]


def encode_flat_leaves(table: pa.Table, row_counts: list[int], keys: Mapping[str, list[Any]]) -> list[Leaf]:
    """Like `encode_flat_leaf` for consecutive jobs, which all have rows. `keys` has each job's values."""
    check_distinct_names(names := table.schema.names)
    table = convert_durations(table)
    own_names = {name.lower(): name for name in names}
    for index, (name, values) in enumerate(keys.items()):
        if (own_name := own_names.get(name)) is not None:
            for start, count, value in zip(accumulate([0, *row_counts]), row_counts, values, strict=False):
                _check_key_column(table[own_name].slice(start, count), own_name, value)
            table = table.drop_columns(own_name)
        table = table.add_column(index, name, _repeat_values(values, row_counts))
    return encode_rows_as_leaves(table, row_counts)


def group_by_schema(tables: Mapping[KeyT, pa.Table]) -> list[dict[KeyT, pa.Table]]:
    """Tables of one group also have equal units and descriptions."""
    groups = defaultdict[bytes, dict[KeyT, pa.Table]](dict)
    last_schema, group = None, dict[KeyT, pa.Table]()
    for key, table in tables.items():
        schema = table.schema
        if last_schema is None or not schema.equals(last_schema, check_metadata=True):
            last_schema, group = schema, groups[bytes(schema.serialize())]
        group[key] = table
    return list(groups.values())


def find_located_rows(table: pa.Table) -> BoolArray:
    """Return whether each row has a finite `ra` and `dec`. Raises `ValueError` if either is no number."""
    is_located: BoolArray = np.isfinite(read_optional_degrees(table, "ra"))
    return is_located & np.isfinite(read_optional_degrees(table, "dec"))


def read_optional_degrees(table: pa.Table, name: str) -> FloatArray:
    """Return the column `name` of a table that has rows, with NaN for a null."""
    if table.schema.get_field_index(name) < 0:
        raise ValueError(f"the table needs one column {name!r}; its columns are {table.schema.names[:20]}")
    column = table[name]
    if pa.types.is_float64(column.type) and not column.null_count:
        return convert_to_numpy(column, np.float64)
    if column.null_count == len(column):
        return np.full(len(column), np.nan)
    if not is_numeric(column.type):
        raise ValueError(f"column {name!r} has type {column.type}; expected degrees as numbers")
    return np.where(get_null_mask(column), np.nan, convert_to_numpy(column.cast(pa.float64()), np.float64))


def filter_rows(table: pa.Table, is_selected: BoolArray) -> pa.Table:
    return table if is_selected.all() else take_rows(convert_durations(table), np.flatnonzero(is_selected))


def _repeat_values(values: list[Any], row_counts: list[int]) -> pa.Array:
    if not isinstance(values[0], str):
        return convert_to_arrow(np.array(values, np.int64).repeat(row_counts))
    texts = [value.encode() for value in values]
    offsets = np.array([0, *map(len, texts)]).repeat([1, *row_counts]).cumsum()
    data = b"".join(map(operator.mul, texts, row_counts))
    return build_binary_array(data, offsets).cast(pa.string())


def _check_key_column(column: pa.ChunkedArray, name: str, expected: int | str) -> None:
    for value in column.unique().to_pylist():
        if value != expected and str(value) != str(expected):
            raise ValueError(
                f"column {name!r} has the value {value!r}, but the job's {name.lower()} is {expected!r}; "
                "rename or drop the column"
            )
