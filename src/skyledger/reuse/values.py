"""Reads the output values of a manifest's jobs in bounded batches, to copy them into other packs."""

import asyncio
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import build_binary_array
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.protocol.files import FileRef
from skyledger.store.client import StoreClient
from skyledger.system.disk import Buffer

MAX_BATCH_JOBS = 4096  # A completion has its rows, and is one entry of the registry's log.
MAX_BATCH_BYTES = 64 << 20  # Unless one job has more.
MAX_REPLY_BATCHES = 16  # Bounds the duration of one call.

Values = dict[str, pa.LargeBinaryArray]  # By output.


class _Span(NamedTuple):
    """The bytes of one pack that have the values of one output for some of a batch's jobs."""

    output: str
    indexes: IntArray  # In the batch.
    pack: FileRef
    offset: int
    size: int


def split_jobs(locations: OutputLocations, jobs: IntArray) -> Iterator[IntArray]:
    """Yield ascending indexes into `jobs`. Jobs of one pack stay together, so a batch needs few reads."""
    outputs = list(locations.outputs.values())
    order = np.argsort(outputs[0].pack_index[jobs], kind="stable")
    totals = np.cumsum([0, *np.sum([columns.size[jobs[order]] for columns in outputs], axis=0).tolist()])
    start = 0
    while start < len(jobs):
        stop = int(totals.searchsorted(totals[start] + MAX_BATCH_BYTES, "right")) - 1
        stop = min(max(stop, start + 1), start + MAX_BATCH_JOBS)
        yield np.sort(order[start:stop])
        start = stop


async def read_values(
    stores: StoreClient, locations: OutputLocations, jobs: IntArray, skips_unreachable: bool
) -> Values | None:
    """Return None if this site lacks a pack. The caller must compare the values with their digests."""
    spans = _list_spans(locations, jobs)
    try:
        buffers = await stores.read_ranges([(span.pack, span.offset, span.size) for span in spans])
    except RpcError as error:
        if error.code is ErrorCode.NOT_FOUND or (skips_unreachable and not error.is_overload):
            return None
        raise

    def gather_outputs() -> Values:
        pairs = list(zip(spans, buffers, strict=True))
        return {
            name: _gather_values(columns, jobs, [pair for pair in pairs if pair[0].output == name])
            for name, columns in locations.outputs.items()
        }

    return await asyncio.to_thread(gather_outputs)


def _list_spans(locations: OutputLocations, jobs: IntArray) -> list[_Span]:
    spans = []
    for name, columns in locations.outputs.items():
        pack_indexes = np.where(columns.size[jobs] > 0, columns.pack_index[jobs], -1)
        for pack_index in sort_unique(pack_indexes[pack_indexes >= 0]).tolist():
            indexes = np.flatnonzero(pack_indexes == pack_index)
            offsets = columns.offset[jobs[indexes]]
            start, stop = int(offsets.min()), int((offsets + columns.size[jobs[indexes]]).max())
            spans.append(_Span(name, indexes, locations.packs[pack_index], start, stop - start))
    return spans


def _gather_values(
    columns: OutputColumns, jobs: IntArray, spans: list[tuple[_Span, Buffer]]
) -> pa.LargeBinaryArray:
    sizes, values = columns.size[jobs], [memoryview(b"")] * len(jobs)
    for span, buffer in spans:
        view, starts = memoryview(buffer), columns.offset[jobs[span.indexes]] - span.offset
        for index, start, size in zip(
            span.indexes.tolist(), starts.tolist(), sizes[span.indexes].tolist(), strict=True
        ):
            values[index] = view[start : start + size]
    return build_binary_array(b"".join(values), np.append(0, sizes.cumsum()))
