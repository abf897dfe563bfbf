"""Reads only the row groups and columns of a leaf that a cone needs: whole leaves saturate a link."""

import asyncio
import contextlib
import mmap
from collections.abc import AsyncIterator, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import accumulate
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import read_degrees
from skyledger.formats.catalog_schema import widen_table
from skyledger.formats.row_groups import get_footer_size
from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.release.serve.blocks import ColumnBlock, build_blocks
from skyledger.release.serve.cache import ByteSemaphore, LoadingCache
from skyledger.release.serve.catalog import CatalogFile
from skyledger.release.serve.row_cache import RowCache
from skyledger.store.concurrency import SingleFlight
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError

TAIL_BYTES = 8 << 10  # Contains most footers, and the whole of a small leaf.
MIN_LOADING_BYTES = 8 << 20
MAX_INLINE_BYTES = 1 << 20  # For less, passing the interpreter lock costs as much as a thread gains.
MAX_GAP_BYTES = 32 << 10  # Reading this much between two columns is cheaper than another request.

_CHUNK_METADATA_BYTES = 700  # The parsed footer of one column chunk.
_TYPICAL_GROUP_COUNT = 4


@dataclass(frozen=True, eq=False)
class ColumnWindow:
    """The requested columns of one of the fixed groups in which a catalog is read and cached."""

    key: Hashable  # Equal for equal columns.
    columns: list[int]  # Indexes into the catalog's schema.
    chunks: list[int]  # Ascending Parquet columns.
    has_positions: bool
    first_column: int  # The first column of the window's column group, which identifies that group.
    is_complete: bool
    schema: pa.Schema | None = None  # Of `columns`, if a leaf may have another order or narrower types.


class WindowRows(NamedTuple):
    blocks: list[ColumnBlock]
    positions: Sequence[FloatArray]  # ra and dec, if the window has them.

    def estimate_size(self) -> int:
        block_bytes = sum(1024 + block.values.get_total_buffer_size() for block in self.blocks)
        return int(block_bytes + sum(values.nbytes for values in self.positions))


class Footer(NamedTuple):
    metadata: pq.FileMetaData
    contents: bytes | None  # The whole leaf, if it is small.
    groups: IntArray  # Each row group's first and last `_healpix_29`, and its row count.

    def estimate_size(self) -> int:
        chunk_count = self.metadata.num_columns * (len(self.groups) + 1)
        return int(len(self.contents or b"") + _CHUNK_METADATA_BYTES * chunk_count)


class LeafFile(NamedTuple):
    key: Hashable
    file: CatalogFile
    column_count: int


class LeafReader:
    """Divides `memory_bytes` between its caches and the reads in progress."""

    def __init__(self, tasks: asyncio.TaskGroup, memory_bytes: int, row_cache: RowCache | None) -> None:
        self._row_cache = row_cache
        self._row_cache_writes: SingleFlight[list[ColumnBlock]] = SingleFlight(tasks)
        self._groups = LoadingCache[IntArray](tasks, memory_bytes // 16, lambda groups: 512 + groups.nbytes)
        self._footers = LoadingCache(tasks, memory_bytes // 8, Footer.estimate_size)
        self._windows = LoadingCache(tasks, memory_bytes * 3 // 8, WindowRows.estimate_size)
        self._open_footers = ByteSemaphore(max(MIN_LOADING_BYTES, memory_bytes // 8))
        # A read that a thread decodes has up to four copies of its bytes.
        self._loading = ByteSemaphore(max(MIN_LOADING_BYTES, memory_bytes // 12))

    async def list_row_groups(self, leaf: LeafFile) -> IntArray:
        """Return `Footer.groups`, which stay cached long after a wide leaf's footer is evicted."""

        async def load_groups() -> IntArray:
            async with self._open_footer(leaf) as footer:
                return footer.groups

        return await self._groups.get_value(leaf.key, load_groups)

    async def read_window(self, leaf: LeafFile, group: int, window: ColumnWindow) -> WindowRows:
        async def load_window() -> WindowRows:
            async with self._open_window(leaf, group, window) as rows:
                return rows

        return await self._windows.get_value((leaf.key, group, window.key), load_window)

    async def read_rows(
        self, leaf: LeafFile, group: int, window: ColumnWindow, rows: IntArray
    ) -> list[ColumnBlock]:
        key, cache = (leaf.key, group, window.first_column), self._row_cache

        async def fill_cache(cache: RowCache) -> list[ColumnBlock]:
            async with self._open_window(leaf, group, window) as (blocks, _):
                cache.record_file(key, await asyncio.to_thread(cache.write_file, key, blocks))
                return blocks

        if cache and (cached := cache.read_rows(key, rows, window.columns)):
            return cached
        if cache and window.is_complete and not window.has_positions:
            blocks = await self._row_cache_writes.share_call(key, partial(fill_cache, cache))
        else:
            blocks, _ = await self.read_window(leaf, group, window)
        return [block.take_rows(rows) for block in blocks]

    @contextlib.asynccontextmanager
    async def _open_footer(self, leaf: LeafFile) -> AsyncIterator[Footer]:
        """A wide leaf's footer takes megabytes, even after the cache has evicted it."""
        async with self._open_footers.reserve_bytes(
            _TYPICAL_GROUP_COUNT * _CHUNK_METADATA_BYTES * leaf.column_count
        ):
            yield await self._footers.get_value(leaf.key, partial(_read_footer, leaf.file))

    @contextlib.asynccontextmanager
    async def _open_window(
        self, leaf: LeafFile, group: int, window: ColumnWindow
    ) -> AsyncIterator[WindowRows]:
        async with self._open_footer(leaf) as footer:
            if footer.contents:
                yield _decode_window(footer, group, window, {0: footer.contents})
                return
            ranges, size = _locate_chunks(footer.metadata.row_group(group), _list_chunks(footer, window))
            async with self._loading.reserve_bytes(size if size > MAX_INLINE_BYTES else size // 4):
                reads = (leaf.file.read_range(start, stop - start) for start, stop in ranges.items())
                parts = dict(zip(ranges, await gather_results(reads), strict=True))
                decode = partial(_decode_window, footer, group, window, parts)
                yield decode() if size <= MAX_INLINE_BYTES else await asyncio.to_thread(decode)


async def _read_footer(file: CatalogFile) -> Footer:
    async def read_tail(size: int) -> bytes:
        return bytes(await file.read_range(max(0, file.size - size), min(size, file.size)))

    tail = await read_tail(TAIL_BYTES)
    if (footer_size := get_footer_size(tail)) > len(tail):
        tail = await read_tail(footer_size)
    with _report_corruption():
        metadata = pq.read_metadata(pa.BufferReader(tail))
    groups = []
    for group in map(metadata.row_group, range(metadata.num_row_groups)):
        statistics = group.column(0).statistics
        groups.append((statistics.min_raw, statistics.max_raw, group.num_rows))
    return Footer(metadata, tail if len(tail) == file.size else None, np.array(groups))


def list_parquet_columns(schema: pa.Schema, columns: Iterable[int]) -> list[int]:
    """Return the Parquet columns of the fields at `columns`. A nested field has several."""
    offsets = [0, *accumulate(map(_count_chunks, schema.types))]
    return [chunk for index in columns for chunk in range(offsets[index], offsets[index + 1])]


def _count_chunks(column_type: pa.DataType) -> int:
    return sum(_count_chunks(column_type.field(index).type) for index in range(column_type.num_fields)) or 1


def _list_chunks(footer: Footer, window: ColumnWindow) -> list[int]:
    if window.schema is None:
        return window.chunks
    schema = footer.metadata.schema.to_arrow_schema()
    return list_parquet_columns(schema, sorted(map(schema.get_field_index, window.schema.names)))


def _locate_chunks(group: pq.RowGroupMetaData, chunks: list[int]) -> tuple[dict[int, int], int]:
    """Return the end of each byte range by its start, and the uncompressed size."""
    ranges: dict[int, int] = {}
    start = decoded_bytes = 0
    for chunk in map(group.column, chunks):
        offset = chunk.data_page_offset  # Leaves have no dictionary pages.
        if not ranges or offset - ranges[start] > MAX_GAP_BYTES:
            start = offset
        ranges[start] = offset + chunk.total_compressed_size
        decoded_bytes += chunk.total_uncompressed_size
    return ranges, decoded_bytes


def _decode_window(footer: Footer, group: int, window: ColumnWindow, parts: dict[int, Buffer]) -> WindowRows:
    # Only the pages that are written take memory, and the reader touches no others.
    sparse_file = mmap.mmap(-1, max(parts) + len(parts[max(parts)]), mmap.MAP_PRIVATE)
    for start, contents in parts.items():
        sparse_file[start : start + len(contents)] = contents
    with _report_corruption():
        reader = pq.ParquetReader()  # `ParquetFile` would index the names of all columns.
        reader.open(pa.BufferReader(sparse_file), metadata=footer.metadata)
        table = reader.read_row_group(group, _list_chunks(footer, window), use_threads=False)
        if window.schema is not None:
            table = widen_table(table, window.schema)
        positions = [read_degrees(table, name) for name in ("ra", "dec") if window.has_positions]
        return WindowRows(build_blocks(table, window.columns), positions)


@contextlib.contextmanager
def _report_corruption() -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, pa.ArrowException) as error:
        raise SkyledgerError(f"a leaf in the cone is corrupt: {error}") from error
