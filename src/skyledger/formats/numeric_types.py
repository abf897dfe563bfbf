"""Finds one numeric type that holds the values of two columns exactly."""

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import ADDED_COLUMNS
from skyledger.formats.columns import convert_to_numpy, get_null_mask

MAX_EXACT_INTEGER = 1 << 53  # float64 has every integer up to this magnitude.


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
