"""A job's table whose rows are not sorted or trimmed by position. It gains the job's key as columns (R24)."""

from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import Leaf, check_distinct_names, encode_rows_as_leaf
from skyledger.formats.columns import build_binary_array, convert_to_arrow, convert_to_numpy, get_null_mask
from skyledger.formats.leaf_columns import convert_durations, take_rows
from skyledger.formats.numeric_types import is_numeric
from skyledger.plan.arrays import BoolArray, FloatArray

JobKey = Mapping[str, int | str]


def encode_flat_leaf(table: pa.Table, key: JobKey) -> Leaf:
    """Raises `ValueError` for an invalid table."""
    if not table.num_rows:
        return Leaf(b"", 0, 0)
    check_distinct_names(names := table.schema.names)
    table = convert_durations(table)
    own_names = {name.lower(): name for name in names}
    for index, (name, value) in enumerate(key.items()):
        if (own_name := own_names.get(name)) is not None:
            _check_key_column(table[own_name], own_name, value)
            table = table.drop_columns(own_name)
        table = table.add_column(index, name, _repeat_value(value, table.num_rows))
    return encode_rows_as_leaf(table)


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


def _repeat_value(value: int | str, row_count: int) -> pa.Array:
    if isinstance(value, str):
        text = value.encode()
        offsets = np.arange(row_count + 1) * len(text)
        return build_binary_array(text * row_count, offsets).cast(pa.string())
    return convert_to_arrow(np.full(row_count, value, np.int64))


def _check_key_column(column: pa.ChunkedArray, name: str, expected: int | str) -> None:
    for value in column.unique().to_pylist():
        if value != expected and str(value) != str(expected):
            raise ValueError(
                f"column {name!r} has the value {value!r}, but the job's {name.lower()} is {expected!r}; "
                "rename or drop the column"
            )
