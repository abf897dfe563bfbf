"""Holds columns of one type in one array, so that a query's work does not grow with the column count."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_arrow
from skyledger.plan.arrays import IntArray


class ColumnBlock(NamedTuple):
    columns: IntArray  # Indexes into the catalog's schema.
    values: pa.Array  # All rows of the first column, then all rows of the second, and so on.

    @property
    def row_count(self) -> int:
        return len(self.values) // len(self.columns)

    def take_rows(self, rows: IntArray) -> "ColumnBlock":
        indexes = np.arange(len(self.columns))[:, None] * self.row_count + rows
        return ColumnBlock(self.columns, self.values.take(convert_to_arrow(indexes.ravel())))


def build_blocks(table: pa.Table, columns: Sequence[int]) -> list[ColumnBlock]:
    """`columns` has the index of each column of `table` in the catalog's schema."""
    groups: dict[int, tuple[list[int], list[pa.Array]]] = {}
    for index, column in zip(columns, table.columns, strict=True):
        is_plain = type(column.type) is pa.DataType  # Its id identifies it.
        indexes, arrays = groups.setdefault(column.type.id if is_plain else -1 - index, ([], []))
        indexes.append(index)
        arrays += column.chunks
    return [ColumnBlock(np.array(indexes), pa.concat_arrays(arrays)) for indexes, arrays in groups.values()]
