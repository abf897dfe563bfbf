"""Reads a lease's inputs from the stores: coalesced, in chunks of bounded size, and verified."""

import asyncio
import hashlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, groupby
from operator import itemgetter
from typing import TypeVar

import numpy as np

from skyledger.formats.columns import build_binary_array, convert_to_arrow, get_value_buffers
from skyledger.formats.digests import hash_ranges
from skyledger.formats.manifest import OutputColumns
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.store.client import MAX_INLINE_HASH_BYTES
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Buffer
from skyledger.worker.metering import FetchMeter

MAX_CHUNK_BYTES = 32 << 20  # Read at once, gaps included.
MAX_GAP_BYTES = 8 << 10  # Reading over a gap of this size is cheaper than another range.
MAX_CONCURRENT_BLOCK_READS = 32  # One chunk of a survey job's inputs spans hundreds of blocks.
RETRY_DELAYS_S = (0.2, 0.8)

_ResultT = TypeVar("_ResultT")
_Range = tuple[FileRef, int, int]
RangeReader = Callable[[list[_Range]], Awaitable[list[Buffer]]]
# Takes images, a number of bytes that were already written, and the next bytes of their concatenated values.
_Writer = Callable[[IntArray, int, memoryview], None]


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
    first_images: IntArray  # The first image of each range.
    offsets: IntArray  # The offset of each image's value in the concatenated ranges.


@dataclass(frozen=True, slots=True)
class ColumnFetcher:
    """Reads one output of a lease's images. After an `UnreadableInputError`, what it wrote is invalid."""

    read_ranges: RangeReader
    meter: FetchMeter
    packs: Sequence[FileRef]
    locations: OutputColumns
    blocks: IntArray  # Each image's block. A reused pack names a block of the campaign that wrote it.

    async def copy_values(self, images: IntArray, write: _Writer) -> None:
        """Call `write`, in a thread, with the values of `images`, which are in storage order."""

        def write_values(chunk: _Chunk, buffers: list[list[Buffer]]) -> None:
            write(chunk.images, 0, self._extract_values(chunk, b"".join(chain.from_iterable(buffers))))

        async def read_block(block: int, ranges: list[_Range]) -> list[Buffer]:
            async with read_limit:
                return await self._read_ranges(block, ranges)

        read_limit = asyncio.Semaphore(MAX_CONCURRENT_BLOCK_READS)
        for chunk in await asyncio.to_thread(_plan_reads, self.packs, self.locations, images):
            if len(chunk.images) == 1:
                await self.copy_value(chunk.images.item(0), partial(write, chunk.images))
                continue
            # One read per block, so that a failure names its block.
            ranges = zip(self.blocks[chunk.first_images].tolist(), chunk.ranges, strict=True)
            buffers = await gather_results(
                read_block(block, [item for _, item in items])
                for block, items in groupby(ranges, itemgetter(0))
            )
            await asyncio.to_thread(write_values, chunk, buffers)

    async def copy_value(self, image: int, write: Callable[[int, memoryview], object]) -> None:
        """Call `write`, in a thread, with each part of the value and its offset, in order."""
        start = 0
        async for part in self.read_parts(image):
            await asyncio.to_thread(write, start, part)
            start += len(part)

    async def read_parts(self, image: int) -> AsyncGenerator[memoryview, None]:
        """Yield the value's parts in order. They are verified only once the iteration ends."""
        locations, digest = self.locations, hashlib.sha256()
        offset, size = locations.offset.item(image), locations.size.item(image)
        for start in range(0, size, MAX_CHUNK_BYTES):
            part = self.packs[locations.pack_index[image]], offset + start, min(MAX_CHUNK_BYTES, size - start)
            (data,) = await self._read_ranges(self.blocks.item(image), [part])
            if len(data) > MAX_INLINE_HASH_BYTES:
                await asyncio.to_thread(digest.update, data)
            else:
                digest.update(data)
            yield memoryview(data)
        if digest.digest() != locations.sha256[image].tobytes():
            raise self._build_mismatch_error(image)

    async def _read_ranges(self, block: int, ranges: list[_Range]) -> list[Buffer]:
        buffers = await retry_read(block, partial(self.read_ranges, ranges))
        self.meter.read_bytes += sum(size for _, _, size in ranges)
        return buffers

    def _extract_values(self, chunk: _Chunk, contents: bytes) -> memoryview:
        """Remove the gaps from `contents`, and check each value against its SHA-256."""
        bounds = np.column_stack([chunk.offsets, chunk.offsets + self.locations.size[chunk.images]]).ravel()
        values_and_gaps = build_binary_array(contents, bounds)
        data, offsets = get_value_buffers(
            values_and_gaps.take(convert_to_arrow(np.arange(0, len(bounds), 2)))
        )
        digests, expected = hash_ranges(data, offsets), self.locations.sha256.take(chunk.images)
        if digests.tobytes() != expected.tobytes():
            raise self._build_mismatch_error(chunk.images.item((digests != expected).argmax()))
        return data

    def _build_mismatch_error(self, image: int) -> UnreadableInputError:
        pack, offset = self.packs[self.locations.pack_index[image]], self.locations.offset[image]
        return UnreadableInputError(
            self.blocks.item(image), f"the value at offset {offset} of {pack} does not match its SHA-256"
        )


def _plan_reads(packs: Sequence[FileRef], locations: OutputColumns, images: IntArray) -> list[_Chunk]:
    images = images[locations.size[images] > 0]
    if not len(images):
        return []
    gaps, _ = _measure_gaps(locations, images)
    chunk_indexes = (locations.size[images] + gaps).cumsum() // MAX_CHUNK_BYTES
    is_last = (np.diff(chunk_indexes) > 0) | (locations.size[images[:-1]] > MAX_CHUNK_BYTES)
    groups = np.split(images, np.flatnonzero(is_last) + 1)
    return [_coalesce_ranges(packs, locations, group) for group in groups]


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
    return _Chunk(images, list(ranges), first_images, (gaps + sizes).cumsum() - sizes)
