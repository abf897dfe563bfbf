"""Reads the positions that manifests and leaves have of one table."""

import asyncio
import mmap
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_COLUMN
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.manifest import Manifest
from skyledger.formats.position_samples import decode_sample, get_parent_cells
from skyledger.formats.row_groups import get_footer_size
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.release.accounting.matching import JobRows
from skyledger.store.client import StoreClient

MAX_CONCURRENT_LEAVES = 16
MAX_WHOLE_LEAF_BYTES = 1 << 20  # Of a larger leaf, only the footer and the index column are read.


class ShardTable:
    """One table's columns in a patch manifest, by job. A value that an earlier build did not record is 0."""

    def __init__(self, manifest: Manifest, table: str, order: int, holders: Sequence[str]) -> None:
        names = manifest.file.schema.names

        def read_integers(name: str) -> IntArray:
            if name not in names:
                return np.zeros(manifest.job_count, np.int64)
            (column,) = manifest.read_columns([name]).columns
            return np.where(get_null_mask(column), 0, convert_to_numpy(column, np.int64))

        self.holders = holders
        self.patches = read_integers("patch")
        self.row_counts = read_integers(f"{table}_row_count")
        self.dropped_counts = read_integers(
            "dropped_row_count" if table == CATALOG_OUTPUT else f"{table}_dropped_count"
        )
        self.position_digests = read_integers(f"{table}_position_digest")
        self.position_faults = read_integers(f"{table}_position_fault")
        input_digests = convert_to_numpy(manifest.read_columns(["input_digest"]).column(0), DIGEST_DTYPE)
        self.input_digests = np.frombuffer(input_digests.tobytes(), "<i8")[:: DIGEST_DTYPE.itemsize // 8]
        locations = manifest.read_locations([table])
        self.is_excluded, self.get_leaf_range = locations.is_excluded, partial(locations.get_range, table)
        samples: list[bytes | None] = [None] * manifest.job_count
        if (name := f"{table}_position_sample") in names:
            samples = manifest.read_columns([name])[name].to_pylist()
        self.has_sample = np.array([sample is not None for sample in samples])
        parts = {job: decode_sample(sample) for job, sample in enumerate(samples) if sample}
        cells = np.concatenate([np.empty(0, np.int64), *parts.values()])
        rows = JobRows(cells, np.repeat(self.patches[list(parts)], list(map(len, parts.values()))))
        is_kept = get_parent_cells(cells, order) == rows.job_patches
        # Unlike other `JobRows`, these ascend by job, and then by cell.
        self.border_rows, self.dropped_rows = rows.select_rows(is_kept), rows.select_rows(~is_kept)

    def find_job(self, patch: int) -> int | None:
        job = int(self.patches.searchsorted(patch))
        return job if job < len(self.patches) and self.patches[job] == patch else None


async def fetch_leaf_cells(
    stores: StoreClient, pack_range: tuple[FileRef, int, int], holders: Sequence[str]
) -> Callable[[], IntArray]:
    """Return a function that blocks to decode the ascending `_healpix_29` of a leaf."""
    pack, offset, size = pack_range
    sparse_file = mmap.mmap(-1, size, mmap.MAP_PRIVATE)  # Only the pages that are written take memory.

    async def load_ranges(ranges: list[tuple[int, int]]) -> None:
        parts = await stores.read_ranges([(pack, offset + start, count) for start, count in ranges], holders)
        for (start, count), part in zip(ranges, parts, strict=True):
            sparse_file[start : start + count] = part

    def open_leaf() -> pq.ParquetFile:
        return pq.ParquetFile(pa.BufferReader(sparse_file), pre_buffer=False)

    def locate_index_chunks() -> list[tuple[int, int]]:
        metadata = open_leaf().metadata
        chunks = (metadata.row_group(group).column(0) for group in range(metadata.num_row_groups))
        return [
            (item.dictionary_page_offset or item.data_page_offset, item.total_compressed_size)
            for item in chunks
        ]

    def decode_cells() -> IntArray:
        return convert_to_numpy(open_leaf().read([INDEX_COLUMN], use_threads=False)[INDEX_COLUMN], np.int64)

    if size <= MAX_WHOLE_LEAF_BYTES:
        await load_ranges([(0, size)])
    else:
        await load_ranges([(size - 8, 8)])
        footer_size = get_footer_size(sparse_file[-8:])
        await load_ranges([(size - footer_size, footer_size)])
        await load_ranges(await asyncio.to_thread(locate_index_chunks))
    return decode_cells
