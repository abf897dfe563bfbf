"""Finds the packs, offsets and checksums of a lease's inputs."""

import asyncio
import contextlib
from collections import defaultdict
from functools import partial

import numpy as np

from skyledger.formats.locations import COLUMN_DTYPES, ImageKeys, decode_locations
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import IntArray, split_chunks
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import MAX_REQUEST_LOCATIONS, LocationsReply, LocationsRequest
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import process_items
from skyledger.worker.fetching import retry_read
from skyledger.worker.leases import LeaseState

MAX_CONCURRENT_CALLS = 32
# Smaller requests share a call, which costs more than the few hundred locations of an exposure block.
MAX_BATCH_LOCATIONS = 32_768

_Lookup = tuple[FileRef, IntArray]  # A manifest, and the rows to locate in it.


async def locate_outputs(
    stores: StoreClient,
    lease: LeaseState,
    names: tuple[str, ...],
    blocks: IntArray,
    jobs: IntArray | ImageKeys,
) -> OutputLocations:
    """Return one row for each (block, job), with the packs of all their manifests in one list."""
    manifests = {manifest.block: manifest for manifest in lease.grant.inputs}
    outputs = {
        name: OutputColumns(*(np.empty(len(blocks), dtype) for dtype in COLUMN_DTYPES.values()))
        for name in names
    }
    gathered = OutputLocations([], np.empty(len(blocks), np.bool_), outputs)
    max_row_count = MAX_REQUEST_LOCATIONS // len(names)

    async def read_batch(batch: list[_Lookup]) -> None:
        requests = [_build_request(manifest, names, jobs, rows) for manifest, rows in batch]
        for (_, rows), reply in zip(batch, await _read_locations(stores, requests), strict=True):
            _copy_rows(decode_locations(reply), gathered, rows)

    lookups_by_store = defaultdict[str, list[_Lookup]](list)
    for block_rows in await asyncio.to_thread(_group_rows, blocks):
        manifest = manifests[blocks.item(block_rows.item(0))]
        lookups = ((manifest, rows) for rows in split_chunks(block_rows, max_row_count))
        lookups_by_store[stores.find_location_server(manifest)] += lookups
    max_batch_rows = min(max_row_count, MAX_BATCH_LOCATIONS // len(names))
    batches = (
        batch
        for lookups in lookups_by_store.values()
        for batch in split_batches(lookups, max_batch_rows, lambda lookup: len(lookup[1]))
    )
    await process_items(read_batch, batches, MAX_CONCURRENT_CALLS)
    return gathered


async def _read_locations(stores: StoreClient, requests: list[LocationsRequest]) -> list[LocationsReply]:
    """After a failure, only a call for each manifest can name the block that is unreadable."""
    if len(requests) > 1:
        with contextlib.suppress(RpcError):
            return await stores.read_locations(requests)
    return [
        reply
        for request in requests
        for reply in await retry_read(request.manifest.block, partial(stores.read_locations, [request]))
    ]


def _build_request(
    manifest: FileRef, names: tuple[str, ...], jobs: IntArray | ImageKeys, rows: IntArray
) -> LocationsRequest:
    if not isinstance(jobs, ImageKeys):
        return LocationsRequest(manifest, names, jobs[rows].astype("<u4").tobytes())
    ids, indexes = np.unique(jobs.exposure_id[rows], return_inverse=True)
    detectors = jobs.detector[rows].astype("<i2").tobytes()
    return LocationsRequest(manifest, names, indexes.astype("<u4").tobytes(), ids.tolist(), detectors)


def _group_rows(blocks: IntArray) -> list[IntArray]:
    """Return the rows of each distinct block. numpy sorts integers of up to 16 bits in linear time."""
    if not len(blocks):
        return []
    labels = blocks - blocks.min()
    rows = labels.astype(np.min_scalar_type(labels.max())).argsort(kind="stable")
    return np.split(rows, np.flatnonzero(np.diff(labels[rows])) + 1)


def _copy_rows(source: OutputLocations, target: OutputLocations, rows: IntArray) -> None:
    target.is_excluded[rows] = source.is_excluded
    for name, columns in source.outputs.items():
        for key in COLUMN_DTYPES:
            getattr(target.outputs[name], key)[rows] = getattr(columns, key)
        target.outputs[name].pack_index[rows] += len(target.packs)
    target.packs.extend(source.packs)
