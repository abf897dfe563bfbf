"""Finds the packs, offsets and checksums of a lease's inputs."""

import asyncio
from functools import partial

import numpy as np

from skyledger.formats.locations import COLUMN_DTYPES, ImageKeys, decode_locations
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import MAX_REQUEST_LOCATIONS, LocationsRequest
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import process_items
from skyledger.worker.fetching import retry_read
from skyledger.worker.leases import LeaseState

MAX_CONCURRENT_MANIFESTS = 32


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
    batch_size = MAX_REQUEST_LOCATIONS // len(names)

    async def read_manifest(block_rows: IntArray) -> None:
        manifest = manifests[blocks.item(block_rows.item(0))]
        for start in range(0, len(block_rows), batch_size):
            rows = block_rows[start : start + batch_size]
            request = _build_request(manifest, names, jobs, rows)
            reply = await retry_read(manifest.block, partial(stores.read_locations, request))
            _copy_rows(decode_locations(reply), gathered, rows)

    await process_items(read_manifest, await asyncio.to_thread(_group_rows, blocks), MAX_CONCURRENT_MANIFESTS)
    return gathered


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
