"""Decides whether a pandas index without a name is a column of a job's table."""

from collections.abc import Collection

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_numpy
from skyledger.specs.pipeline import REFERENCE_COLUMN
from skyledger.tables.arrow import UNNAMED_INDEX


def drop_row_numbers(table: pa.Table, declared_names: Collection[str]) -> pa.Table:
    """Keep labels such as those of `describe()`, which may be all that identifies a row."""
    names = set(table.column_names)
    has_key = {"ra", "dec"} <= names or not names.isdisjoint((REFERENCE_COLUMN, "object_id"))
    for name in filter(UNNAMED_INDEX.fullmatch, names.difference(declared_names)):
        if declared_names or _is_row_number_column(table[name], has_key):
            table = table.drop_columns(name)
    return table


def _is_row_number_column(column: pa.ChunkedArray, has_key: bool) -> bool:
    """A filter or a sort leaves any integers. Without a key, they could also be ids."""
    if column.null_count == len(column):
        return True
    if not pa.types.is_integer(column.type):
        return False
    return has_key or np.array_equal(
        convert_to_numpy(column.cast(pa.int64(), safe=False), np.int64), np.arange(len(column))
    )
