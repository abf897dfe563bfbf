"""Derives a table's merged partitions, margins and statistics from its leaves.

An export writes these files, `verify` derives them again, and a server of the stores does so on request.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from cachetools import LRUCache

from skyledger.formats.catalog import INDEX_COLUMN, decode_table
from skyledger.formats.columns import convert_to_arrow, convert_to_numpy
from skyledger.formats.row_groups import get_footer_size
from skyledger.formats.table_leaves import widen_leaf
from skyledger.plan.arrays import BoolArray
from skyledger.release import hats
from skyledger.release.collection import parquet, statistics
from skyledger.release.collection.model import Table
from skyledger.release.collection.partitions import Cell, find_near_borders, find_neighbors
from skyledger.store.concurrency import split_batches
from skyledger.system.disk import Buffer

STATISTICS_NAME = "per_partition_statistics.parquet"
METADATA_NAME = "dataset/_metadata"
MAX_METADATA_CHUNKS = 500_000  # Row groups times columns: about 50 MB, which a reader parses whole.

_ESTIMATED_GROUP_ROWS = 8192
_READ_BATCH_BYTES = 16 << 20
_BORDER_CACHE_BYTES = 256 << 20
_COLUMN_OVERHEAD_BYTES = 512

LeafReader = Callable[[Table, Sequence[int]], Awaitable[list[Buffer]]]  # Takes indexes into `Table.leaves`.
FileSink = Callable[[str, bytes], bytes]  # Takes a path and derived contents; returns the file's contents.
FooterMerger = Callable[[Table, Sequence[tuple[str, bytes]]], bytes | None]  # Returns _metadata, if any.


class PartitionSummaries(NamedTuple):
    statistics: pa.Table
    footers: list[tuple[str, bytes]]  # With paths relative to dataset/. Empty if _metadata is omitted.


class _Border(NamedTuple):
    """The rows of one leaf that are near its patch's edges."""

    rows: pa.Table
    is_near: BoolArray  # See `find_near_borders`.

    def estimate_size(self) -> int:
        size = self.rows.get_total_buffer_size() + _COLUMN_OVERHEAD_BYTES * self.rows.num_columns
        return min(int(size), _BORDER_CACHE_BYTES)


class TableDeriver:
    def __init__(self, table: Table, read_leaves: LeafReader) -> None:
        self._table = table
        self._read_leaves = read_leaves
        self._borders: LRUCache[int, _Border] = LRUCache(_BORDER_CACHE_BYTES, _Border.estimate_size)

    async def build_partition(self, partition: int) -> tuple[pa.Table, Buffer]:
        """Return the partition's rows and its file."""
        leaves = self._table.list_partition_leaves(partition)
        contents = await self._read_leaves(self._table, leaves)

        def merge_leaves() -> tuple[pa.Table, Buffer]:
            rows = _concatenate_rows(map(self._decode_leaf, contents))
            if self._table.is_partition_file[leaves[0]]:
                return rows, contents[0]
            return rows, _encode_rows(self._table, rows, self._table.statistics_columns)

        return await asyncio.to_thread(merge_leaves)

    async def build_margin(self, index: int) -> bytes:
        """Return the file of one of `Table.margin_cells`, which may have no rows."""
        table, cells = self._table, self._table.margin_cells
        candidates = map(table.find_leaf, cells.list_adjacent_patches(index).tolist())
        leaves = [leaf for leaf in candidates if leaf is not None]
        selections = []

        def select_rows(batch: list[int], contents: dict[int, Buffer]) -> None:
            borders = [self._borders.get(leaf) or self._extract_border(contents[leaf]) for leaf in batch]
            self._borders.update(zip(batch, borders, strict=True))
            neighbors = find_neighbors(table.patches[batch], cells.patch_order)
            is_in_cell = (cells.starts[index] <= neighbors) & (neighbors < cells.stops[index])
            for border, directions in zip(borders, is_in_cell, strict=True):
                selections.append(_filter_rows(border.rows, border.is_near @ directions))

        for batch in split_batches(leaves, _READ_BATCH_BYTES, table.leaves["size"].item):
            missing = [leaf for leaf in batch if leaf not in self._borders]
            contents = dict(zip(missing, await self._read_leaves(table, missing), strict=True))
            await asyncio.to_thread(select_rows, batch, contents)
        return await asyncio.to_thread(_encode_rows, table, _concatenate_rows(selections))

    async def write_partitions(self, partitions: Iterable[int], write_file: FileSink) -> PartitionSummaries:
        """Write those that are not simply a leaf, and summarize all."""
        table = self._table
        fields, directory = statistics.select_described_fields(table), hats.format_table_directory(table.name)
        group_count = len(table.partitions) + table.row_count // _ESTIMATED_GROUP_ROWS
        summaries, footers = [], []

        def write_partition(partition: int, rows: pa.Table, contents: Buffer) -> None:
            cell = table.partitions.get_cell(partition)
            path = _format_cell_path(directory, cell)
            if not table.is_partition_file[table.list_partition_leaves(partition)[0]]:
                contents = write_file(path, bytes(contents))
            footer = bytes(contents[-get_footer_size(contents) :])
            metadata = pq.read_metadata(pa.BufferReader(footer))
            summaries.append(statistics.describe_partition(fields, cell, rows, metadata))
            if group_count * len(table.schema) <= MAX_METADATA_CHUNKS:
                footers.append((path.removeprefix(f"{directory}/dataset/"), footer))

        for partition in partitions:
            await asyncio.to_thread(write_partition, partition, *await self.build_partition(partition))
        return PartitionSummaries(
            await asyncio.to_thread(statistics.build_statistics, fields, summaries), footers
        )

    async def write_margins(self, indexes: Iterable[int], write_file: FileSink) -> int:
        """Return the number of rows written."""
        directory, row_count = hats.format_margin_directory(self._table.name), 0
        for index in indexes:
            path = _format_cell_path(directory, self._table.margin_cells.get_cell(index))
            contents = write_file(path, await self.build_margin(index))
            row_count += pq.read_metadata(pa.BufferReader(contents)).num_rows
        return row_count

    def _decode_leaf(self, contents: Buffer) -> pa.Table:
        rows, table = decode_table(contents), self._table
        return widen_leaf(rows, table.schema) if table.name in table.settings.converted_tables else rows

    def _extract_border(self, contents: Buffer) -> _Border:
        rows, settings = self._decode_leaf(contents), self._table.settings
        cells = convert_to_numpy(rows[INDEX_COLUMN], np.int64)
        is_near = find_near_borders(cells, settings.patch_order, settings.margin_arcsec)
        is_selected = np.logical_or.reduce(is_near, axis=1)
        return _Border(_filter_rows(rows, is_selected), is_near[is_selected])


def build_metadata(table: Table, footers: Sequence[tuple[str, bytes]]) -> bytes | None:
    return parquet.merge_footers(table.schema, footers)


def merge_summaries(
    table: Table, summaries: Sequence[PartitionSummaries], merge_footers: FooterMerger = build_metadata
) -> dict[str, bytes]:
    """Return the statistics and _metadata, by path. `summaries` cover every partition, in order."""
    if not len(table.leaves):
        return {}
    directory = hats.format_table_directory(table.name)
    rows = pa.concat_tables(summary.statistics for summary in summaries)
    files = {f"{directory}/{STATISTICS_NAME}": _encode_rows(table, rows)}
    footers = [footer for summary in summaries for footer in summary.footers]
    if footers and (metadata := merge_footers(table, footers)):
        files[f"{directory}/{METADATA_NAME}"] = metadata
    return files


def _encode_rows(table: Table, rows: pa.Table, statistics_columns: list[str] | None = None) -> bytes:
    return parquet.encode_table(
        rows,
        statistics_columns=statistics_columns,
        is_plain=table.settings.has_plain_encoding,
        pins_page_version=table.settings.has_flat_schemas,
    )


def _format_cell_path(directory: str, cell: Cell) -> str:
    return hats.format_partition_path(directory, hats.format_partition(cell.pixel, cell.order))


def _concatenate_rows(tables: Iterable[pa.Table]) -> pa.Table:
    """In a release that 8131c54 committed, the types of `tables` may differ even after `widen_leaf`."""
    return pa.concat_tables(tables, promote_options="permissive")


def _filter_rows(rows: pa.Table, is_selected: BoolArray) -> pa.Table:
    """Unlike `take`, `filter` never concatenates a column's chunks, which may exceed 2 GiB."""
    return rows.filter(convert_to_arrow(is_selected.view(np.uint8)).cast(pa.bool_()))
