"""Reads patch inputs from the stores: coalesced, verified, and spooled to disk if they are large."""

import asyncio
import hashlib
import tempfile
import weakref
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, groupby
from typing import TypeVar

import numpy as np

from skyledger.formats.columns import build_binary_array, convert_to_arrow, get_value_buffers
from skyledger.formats.digests import hash_ranges
from skyledger.formats.manifest import OutputColumns
from skyledger.net.rpc import RpcError
from skyledger.pipeline.inputs import SPOOL_PREFIX, InputColumn, Spool
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Buffer

MAX_RESIDENT_BYTES = 1 << 30  # Of all leases' inputs. Further inputs are spooled.
MAX_CHUNK_BYTES = 32 << 20  # Read at once, gaps included.
MAX_GAP_BYTES = 8 << 10  # Reading over a gap of this size is cheaper than another range.
RETRY_DELAYS_S = (0.2, 0.8)

_ResultT = TypeVar("_ResultT")
_Range = tuple[FileRef, int, int]


class UnreadableInputError(Exception):
    def __init__(self, block: int, reason: str) -> None:
        super().__init__(f"input block {block} is unreadable: {reason}")
        self.block = block


async def retry_read(block: int, read: Callable[[], Awaitable[_ResultT]]) -> _ResultT:
    delays_s = iter(RETRY_DELAYS_S)
    while True:
        try:
            return await read()
        except RpcError as error:
            if (delay_s := next(delays_s, None)) is None:
                raise UnreadableInputError(block, str(error)) from error
        await asyncio.sleep(delay_s)


@dataclass(frozen=True, slots=True)
class _Chunk:
    images: IntArray
    ranges: list[_Range]
    offsets: IntArray  # Of each image's value in the concatenated ranges.


class InputFetcher:
    def __init__(self, stores: StoreClient) -> None:
        self._stores = stores
        self._fetching_bytes = 0
        # A column is freed with the last job that refers to it, which may be a cancelled one in a thread.
        self._resident_sizes = weakref.WeakKeyDictionary[InputColumn, int]()

    async def fetch_column(
        self, packs: Sequence[FileRef], locations: OutputColumns, *, must_spool: bool
    ) -> InputColumn:
        """Raises `UnreadableInputError`, or `OSError` if the temporary directory is full."""
        order, chunks = await asyncio.to_thread(_plan_reads, packs, locations)
        offsets = np.append(0, locations.size[order].cumsum())
        value_indexes = np.empty_like(order)
        value_indexes[order] = np.arange(len(order))
        size = int(offsets[-1])
        resident_bytes = self._fetching_bytes + sum(self._resident_sizes.values())
        if size and (must_spool or resident_bytes + size > MAX_RESIDENT_BYTES):
            with tempfile.TemporaryFile(prefix=SPOOL_PREFIX) as file:
                await self._copy_chunks(packs, locations, chunks, file.write)
                file.flush()
                return InputColumn(Spool(file.fileno()), offsets, value_indexes)

        data = bytearray()
        self._fetching_bytes += size
        try:
            await self._copy_chunks(packs, locations, chunks, data.extend)
        finally:
            self._fetching_bytes -= size
        column = InputColumn(data, offsets, value_indexes)
        self._resident_sizes[column] = size
        return column

    async def _copy_chunks(
        self,
        packs: Sequence[FileRef],
        locations: OutputColumns,
        chunks: list[_Chunk],
        write: Callable[[memoryview], object],
    ) -> None:
        def write_values(chunk: _Chunk, buffers: list[list[Buffer]]) -> None:
            write(_extract_values(packs, locations, chunk, b"".join(chain.from_iterable(buffers))))

        for chunk in chunks:
            if len(chunk.images) == 1 and locations.size[chunk.images[0]] > MAX_CHUNK_BYTES:
                await self._copy_large_value(
                    chunk.ranges[0], locations.sha256[chunk.images[0]].tobytes(), write
                )
                continue
            # One read per block, so that a failure names its block.
            buffers = await gather_results(
                retry_read(block, partial(self._stores.read_ranges, list(ranges)))
                for block, ranges in groupby(chunk.ranges, lambda item: item[0].block)
            )
            await asyncio.to_thread(write_values, chunk, buffers)

    async def _copy_large_value(
        self, value: _Range, expected_digest: bytes, write: Callable[[memoryview], object]
    ) -> None:
        def write_part(data: Buffer) -> None:
            digest.update(data)
            write(memoryview(data))

        (pack, offset, size), digest = value, hashlib.sha256()
        for start in range(0, size, MAX_CHUNK_BYTES):
            part = (pack, offset + start, min(MAX_CHUNK_BYTES, size - start))
            await asyncio.to_thread(
                write_part, *await retry_read(pack.block, partial(self._stores.read_ranges, [part]))
            )
        if digest.digest() != expected_digest:
            raise _build_mismatch_error(pack, offset)


def _plan_reads(packs: Sequence[FileRef], locations: OutputColumns) -> tuple[IntArray, list[_Chunk]]:
    """Return the images in storage order, and the reads of their non-empty values in that order."""
    pack_starts = np.cumsum([0, *(pack.size for pack in packs)])
    order = (pack_starts[locations.pack_index] + locations.offset).argsort()
    images = order[locations.size[order] > 0]
    if not len(images):
        return order, []
    gaps, _ = _measure_gaps(locations, images)
    chunk_indexes = (locations.size[images] + gaps).cumsum() // MAX_CHUNK_BYTES
    is_last = (np.diff(chunk_indexes) > 0) | (locations.size[images[:-1]] > MAX_CHUNK_BYTES)
    groups = np.split(images, np.flatnonzero(is_last) + 1)
    return order, [_coalesce_ranges(packs, locations, group) for group in groups]


def _measure_gaps(locations: OutputColumns, images: IntArray) -> tuple[IntArray, IntArray]:
    """Return the unused bytes to read before each value, and the indexes of the values that start a range."""
    pack_index, offset = locations.pack_index[images], locations.offset[images]
    gaps = np.append(-1, offset[1:] - (offset + locations.size[images])[:-1])
    starts_range = (gaps < 0) | (gaps > MAX_GAP_BYTES)
    starts_range[1:] |= pack_index[1:] != pack_index[:-1]
    return np.where(starts_range, 0, gaps), np.flatnonzero(starts_range)


def _coalesce_ranges(packs: Sequence[FileRef], locations: OutputColumns, images: IntArray) -> _Chunk:
    gaps, range_starts = _measure_gaps(locations, images)
    sizes, first_images = locations.size[images], images[range_starts]
    ranges = zip(
        [packs[index] for index in locations.pack_index[first_images].tolist()],
        locations.offset[first_images].tolist(),
        np.add.reduceat(gaps + sizes, range_starts).tolist(),
        strict=True,
    )
    return _Chunk(images, list(ranges), (gaps + sizes).cumsum() - sizes)


def _extract_values(
    packs: Sequence[FileRef], locations: OutputColumns, chunk: _Chunk, contents: bytes
) -> memoryview:
    """Remove the gaps from `contents`, and check each value against its SHA-256."""
    bounds = np.column_stack([chunk.offsets, chunk.offsets + locations.size[chunk.images]]).ravel()
    values_and_gaps = build_binary_array(contents, bounds)
    data, offsets = get_value_buffers(values_and_gaps.take(convert_to_arrow(np.arange(0, len(bounds), 2))))
    digests, expected = hash_ranges(data, offsets), locations.sha256.take(chunk.images)
    if digests.tobytes() != expected.tobytes():
        image = chunk.images[(digests != expected).argmax()]
        raise _build_mismatch_error(packs[locations.pack_index[image]], locations.offset[image])
    return data


def _build_mismatch_error(pack: FileRef, offset: int) -> UnreadableInputError:
    return UnreadableInputError(
        pack.block, f"the value at offset {offset} of {pack} does not match its SHA-256"
    )
