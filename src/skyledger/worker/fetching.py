"""Reads a lease's inputs from the stores: only their own bytes, in bounded chunks, and verified."""

import asyncio
import contextlib
import hashlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain, groupby, pairwise
from operator import itemgetter
from typing import TypeVar

import numpy as np

from skyledger.formats.digests import hash_ranges
from skyledger.formats.manifest import OutputColumns
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileRanges
from skyledger.store.client import MAX_INLINE_HASH_BYTES
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Buffer
from skyledger.worker.metering import FetchMeter

MAX_CHUNK_BYTES = 32 << 20  # Read at once.
MAX_CONCURRENT_BLOCK_READS = 32  # One chunk of a survey job's inputs spans hundreds of blocks.
RETRY_DELAYS_S = (0.2, 0.8)

_ResultT = TypeVar("_ResultT")
# The concatenation of the result is that of all ranges.
RangeReader = Callable[[list[FileRanges]], Awaitable[list[Buffer]]]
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
    requests: list[FileRanges]
    first_images: IntArray  # The first image of each request.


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

        def write_values(images: IntArray, buffers: list[Buffer]) -> None:
            data = memoryview(b"".join(buffers))
            self._verify_values(images, data)
            write(images, 0, data)

        for chunk in await asyncio.to_thread(_plan_reads, self.packs, self.locations, images):
            if len(chunk.images) == 1:
                await self.copy_value(chunk.images.item(0), partial(write, chunk.images))
            else:
                await asyncio.to_thread(write_values, chunk.images, await self._read_chunk(chunk))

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
            pack, part_size = self.packs[locations.pack_index[image]], min(MAX_CHUNK_BYTES, size - start)
            request = FileRanges(pack, [offset + start], [part_size])
            buffers = await self._read_block(self.blocks.item(image), [request])
            data = buffers[0] if len(buffers) == 1 else b"".join(buffers)
            if len(data) > MAX_INLINE_HASH_BYTES:
                await asyncio.to_thread(digest.update, data)
            else:
                digest.update(data)
            yield memoryview(data)
        if digest.digest() != locations.sha256[image].tobytes():
            raise self._build_mismatch_error(image)

    async def _read_chunk(self, chunk: _Chunk) -> list[Buffer]:
        """One read needs one call for each store. Only a read of each block can name the one that fails."""

        async def read_block(block: int, requests: list[FileRanges]) -> list[Buffer]:
            async with read_limit:
                return await self._read_block(block, requests)

        blocks = self.blocks[chunk.first_images]
        if (blocks != blocks[0]).any():
            with contextlib.suppress(RpcError):
                return await self._read_metered(chunk.requests)
        read_limit = asyncio.Semaphore(MAX_CONCURRENT_BLOCK_READS)
        buffers = await gather_results(
            read_block(block, [request for _, request in items])
            for block, items in groupby(zip(blocks.tolist(), chunk.requests, strict=True), itemgetter(0))
        )
        return list(chain.from_iterable(buffers))

    async def _read_block(self, block: int, requests: list[FileRanges]) -> list[Buffer]:
        return await retry_read(block, partial(self._read_metered, requests))

    async def _read_metered(self, requests: list[FileRanges]) -> list[Buffer]:
        buffers = await self.read_ranges(requests)
        self.meter.read_bytes += sum(map(len, buffers))
        return buffers

    def _verify_values(self, images: IntArray, data: memoryview) -> None:
        offsets = np.append(0, self.locations.size[images].cumsum())
        digests, expected = hash_ranges(data, offsets), self.locations.sha256.take(images)
        if digests.tobytes() != expected.tobytes():
            raise self._build_mismatch_error(images.item((digests != expected).argmax()))

    def _build_mismatch_error(self, image: int) -> UnreadableInputError:
        pack, offset = self.packs[self.locations.pack_index[image]], self.locations.offset[image]
        return UnreadableInputError(
            self.blocks.item(image), f"the value at offset {offset} of {pack} does not match its SHA-256"
        )


def _plan_reads(packs: Sequence[FileRef], locations: OutputColumns, images: IntArray) -> list[_Chunk]:
    images = images[locations.size[images] > 0]
    if not len(images):
        return []
    sizes = locations.size[images]
    is_last = (np.diff(sizes.cumsum() // MAX_CHUNK_BYTES) > 0) | (sizes[:-1] > MAX_CHUNK_BYTES)
    groups = np.split(images, np.flatnonzero(is_last) + 1)
    return [_build_chunk(packs, locations, group) for group in groups]


def _build_chunk(packs: Sequence[FileRef], locations: OutputColumns, images: IntArray) -> _Chunk:
    """Adjacent values share a range. The store drops the gaps, which can be most of a pack."""
    pack_index, offset, size = locations.pack_index[images], locations.offset[images], locations.size[images]
    starts_pack = np.append(True, pack_index[1:] != pack_index[:-1])
    range_starts = np.flatnonzero(starts_pack | np.append(True, offset[1:] != (offset + size)[:-1]))
    offsets, sizes = offset[range_starts].tolist(), np.add.reduceat(size, range_starts).tolist()
    bounds = pairwise([*np.flatnonzero(starts_pack[range_starts]).tolist(), len(range_starts)])
    requests = [
        FileRanges(packs[index], offsets[start:stop], sizes[start:stop])
        for index, (start, stop) in zip(pack_index[starts_pack].tolist(), bounds, strict=True)
    ]
    return _Chunk(images, requests, images[starts_pack])
