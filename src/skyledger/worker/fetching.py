"""Reads patch inputs from the stores: coalesced, in chunks of bounded size, and verified."""

import asyncio
import hashlib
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
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Buffer

MAX_CHUNK_BYTES = 32 << 20  # Read at once, gaps included.
MAX_GAP_BYTES = 8 << 10  # Reading over a gap of this size is cheaper than another range.
RETRY_DELAYS_S = (0.2, 0.8)

_ResultT = TypeVar("_ResultT")
_Range = tuple[FileRef, int, int]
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
    offsets: IntArray  # Of each image's value in the concatenated ranges.


async def fetch_values(
    stores: StoreClient, packs: Sequence[FileRef], locations: OutputColumns, images: IntArray, write: _Writer
) -> None:
    """Call `write`, in a thread, with the values of `images`, which are in storage order.

    Raises `UnreadableInputError`, after which the written values must not be used.
    """

    def write_values(chunk: _Chunk, buffers: list[list[Buffer]]) -> None:
        write(
            chunk.images, 0, _extract_values(packs, locations, chunk, b"".join(chain.from_iterable(buffers)))
        )

    for chunk in await asyncio.to_thread(_plan_reads, packs, locations, images):
        if len(chunk.images) == 1 and locations.size[chunk.images[0]] > MAX_CHUNK_BYTES:
            await _copy_large_value(stores, chunk, locations.sha256[chunk.images[0]].tobytes(), write)
            continue
        # One read per block, so that a failure names its block.
        buffers = await gather_results(
            retry_read(block, partial(stores.read_ranges, list(ranges)))
            for block, ranges in groupby(chunk.ranges, lambda item: item[0].block)
        )
        await asyncio.to_thread(write_values, chunk, buffers)


async def _copy_large_value(
    stores: StoreClient, chunk: _Chunk, expected_digest: bytes, write: _Writer
) -> None:
    def write_part(start: int, data: Buffer) -> None:
        digest.update(data)
        write(chunk.images, start, memoryview(data))

    (pack, offset, size), digest = chunk.ranges[0], hashlib.sha256()
    for start in range(0, size, MAX_CHUNK_BYTES):
        part = (pack, offset + start, min(MAX_CHUNK_BYTES, size - start))
        await asyncio.to_thread(
            write_part, start, *await retry_read(pack.block, partial(stores.read_ranges, [part]))
        )
    if digest.digest() != expected_digest:
        raise _build_mismatch_error(pack, offset)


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
