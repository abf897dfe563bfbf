"""Holds columns of one type in one array, so that a query's work does not grow with the column count."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import combine_chunks, convert_to_arrow
from skyledger.formats.leaf_columns import MAX_ARRAY_BYTES, widen_offsets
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


def count_bytes(blocks: Iterable[ColumnBlock]) -> int:
    return sum(block.values.get_total_buffer_size() for block in blocks)


def build_blocks(table: pa.Table, columns: Sequence[int]) -> list[ColumnBlock]:
    """`columns` has the index of each column of `table` in the catalog's schema."""
    if table.nbytes > MAX_ARRAY_BYTES:
        table = widen_offsets(table)
    chunks = map(combine_chunks, table.columns)
    return merge_blocks(map(ColumnBlock, np.array(columns)[:, None], chunks))


def merge_blocks(blocks: Iterable[ColumnBlock]) -> list[ColumnBlock]:
    """Join the blocks of each type. They have the same rows."""
    groups: dict[int, list[ColumnBlock]] = {}
    for index, block in enumerate(blocks):
        is_plain = type(block.values.type) is pa.DataType  # A plain type is fully identified by its id.
        groups.setdefault(block.values.type.id if is_plain else -1 - index, []).append(block)
    return [
        ColumnBlock(
            np.concatenate([block.columns for block in group]),
            pa.concat_arrays([block.values for block in group]),
        )
        for group in groups.values()
    ]
