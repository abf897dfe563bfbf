"""Reads only the row groups of a leaf that a cone overlaps, because whole leaves saturate a link."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Hashable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import INDEX_ORDER, read_degrees
from skyledger.formats.row_groups import get_footer_size
from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.release.serve.cache import ByteSemaphore, LoadingCache
from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError

TAIL_BYTES = 8 << 10  # Contains most footers, and the whole of a small leaf.
MAX_LOADING_BYTES = 64 << 20
MAX_INLINE_BYTES = 1 << 20  # For less, passing the interpreter lock costs as much as a thread gains.
_COLUMN_OVERHEAD_BYTES = 1024  # An estimate for the C++ objects of one column chunk or array.


class RowGroup(NamedTuple):
    table: pa.Table
    ra: FloatArray
    dec: FloatArray

    def estimate_size(self) -> int:
        return int(self.table.get_total_buffer_size() + _COLUMN_OVERHEAD_BYTES * self.table.num_columns)


class _Footer(NamedTuple):
    metadata: pq.FileMetaData
    tail: bytes
    offsets: list[int]  # Of each row group, and then of the footer.
    cell_ranges: IntArray  # Each row group's first and last `_healpix_29`.

    def estimate_size(self) -> int:
        return int(len(self.tail) + _COLUMN_OVERHEAD_BYTES * self.metadata.num_columns * len(self.offsets))


class LeafReader:
    def __init__(self, tasks: asyncio.TaskGroup, cache_bytes: int) -> None:
        self._footers = LoadingCache(tasks, cache_bytes // 4, _Footer.estimate_size)
        self._groups = LoadingCache(tasks, cache_bytes * 3 // 4, RowGroup.estimate_size)
        self._loading = ByteSemaphore(MAX_LOADING_BYTES)

    async def iterate_row_groups(
        self, key: Hashable, file: CatalogFile, cells: IntArray, order: int
    ) -> AsyncIterator[RowGroup]:
        """Yield the row groups that may have rows in the ascending `cells`. `key` identifies `file`."""
        footer = await self._footers.get_value(key, partial(_read_footer, file))
        first_cells, last_cells = footer.cell_ranges.T >> 2 * (INDEX_ORDER - order)
        overlaps = cells.searchsorted(first_cells) < cells.searchsorted(last_cells, "right")
        for index in np.flatnonzero(overlaps).tolist():
            yield await self._groups.get_value((key, index), partial(self._read_group, file, footer, index))

    async def _read_group(self, file: CatalogFile, footer: _Footer, index: int) -> RowGroup:
        start, stop = footer.offsets[index : index + 2]
        if len(footer.tail) == file.size:
            return _decode_group(footer, index, footer.tail[start:stop])
        async with self._loading.reserve_bytes(stop - start):
            contents = await file.read_range(start, stop - start)
            if len(contents) <= MAX_INLINE_BYTES:
                return _decode_group(footer, index, contents)
            return await asyncio.to_thread(_decode_group, footer, index, contents)


async def _read_footer(file: CatalogFile) -> _Footer:
    async def read_tail(size: int) -> bytes:
        return bytes(await file.read_range(max(0, file.size - size), min(size, file.size)))

    tail = await read_tail(TAIL_BYTES)
    footer_size = get_footer_size(tail)
    if footer_size > len(tail):
        tail = await read_tail(footer_size)
    with _report_corruption():
        metadata = pq.read_metadata(pa.BufferReader(tail))
    chunks = [metadata.row_group(index).column(0) for index in range(metadata.num_row_groups)]
    offsets = [*(chunk.data_page_offset for chunk in chunks), file.size - footer_size]
    cell_ranges = np.array([(chunk.statistics.min_raw, chunk.statistics.max_raw) for chunk in chunks])
    return _Footer(metadata, tail, offsets, cell_ranges)


def _decode_group(footer: _Footer, index: int, contents: Buffer) -> RowGroup:
    start, stop = footer.offsets[index : index + 2]
    with _report_corruption():
        sparse_file = np.empty(stop, np.uint8)  # The reader touches only the row group's own bytes.
        sparse_file[start:] = np.frombuffer(contents, np.uint8)
        reader = pq.ParquetFile(pa.BufferReader(sparse_file), metadata=footer.metadata, pre_buffer=False)
        table = reader.read_row_group(index, use_threads=False)
        return RowGroup(table, read_degrees(table, "ra"), read_degrees(table, "dec"))


@contextlib.contextmanager
def _report_corruption() -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, pa.ArrowException) as error:
        raise SkyledgerError(f"a leaf in the cone is corrupt: {error}") from error
