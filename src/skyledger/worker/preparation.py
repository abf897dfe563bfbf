"""Turns a lease into the batch that the pipeline receives, with all its inputs."""

import asyncio
from functools import partial

import numpy as np
from cachetools import LRUCache

from skyledger.formats.digests import DIGEST_DTYPE, compute_input_digests
from skyledger.formats.manifest import OutputColumns, OutputLocations, read_output_locations
from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.inputs import InputColumn, InputTable, PatchInputs
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander, ShardInputs
from skyledger.plan.healpix import compute_centers
from skyledger.plan.plan import Plan
from skyledger.protocol.files import FileRef
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight, gather_results
from skyledger.worker.fetching import InputFetcher, retry_read
from skyledger.worker.leases import LeaseState

MAX_CONCURRENT_FETCHES = 4
MAX_CACHED_LOCATIONS = 2_000_000  # About 100 MB.


class LeasePreparer:
    def __init__(self, plan: Plan, site: str, stores: StoreClient, tasks: asyncio.TaskGroup) -> None:
        self._plan = plan
        self._site = site
        self._stores = stores
        self._expander = PlanExpander(plan)
        self._fetcher = InputFetcher(stores)
        self._image_lock = asyncio.Lock()  # Keeps image leases in the leader's order.
        self._fetch_limit = asyncio.Semaphore(MAX_CONCURRENT_FETCHES)
        self._manifest_reads = SingleFlight[OutputLocations](tasks)
        self._manifests: LRUCache[FileRef, OutputLocations] = LRUCache(
            MAX_CACHED_LOCATIONS,
            lambda item: min(len(item.is_excluded) * len(item.outputs), MAX_CACHED_LOCATIONS),
        )

    async def prepare_batch(self, lease: LeaseState) -> ImageBatch | PatchBatch:
        """Return all jobs of `lease`, and set its `provenance`. Raises as `InputFetcher.fetch_column`."""
        if not self._plan.graph.is_patch_block(lease.grant.block):
            async with self._image_lock:
                return await asyncio.to_thread(self._describe_images, lease)
        async with self._fetch_limit:
            manifests = await gather_results(map(self._get_manifest, lease.grant.inputs))
            columns: dict[str, InputColumn] = {}
            batch, locations = await asyncio.to_thread(self._describe_patches, lease, manifests, columns)
            for name, output in locations.outputs.items():
                columns[name] = await self._fetcher.fetch_column(locations.packs, output)
            return batch

    async def _get_manifest(self, file: FileRef) -> OutputLocations:
        if (locations := self._manifests.get(file)) is None:
            locations = await self._manifest_reads.share_call(file, partial(self._read_manifest, file))
            self._manifests[file] = locations
        return locations

    async def _read_manifest(self, file: FileRef) -> OutputLocations:
        contents = await retry_read(file.block, partial(self._stores.read_file, file))
        return await asyncio.to_thread(read_output_locations, contents, self._plan.pipeline.patch.inputs)

    def _describe_images(self, lease: LeaseState) -> ImageBatch:
        jobs = self._expander.expand_image_block(lease.grant.block)
        images = self._expander.describe_images(jobs.exposure_index[lease.jobs], jobs.detector[lease.jobs])
        lease.provenance = {"exposure_id": images.exposure_id, "detector": images.detector}
        parameters = self._plan.pipeline.parameters
        return ImageBatch(**vars(images), site=self._site, attempt=lease.grant.attempt, parameters=parameters)

    def _describe_patches(
        self, lease: LeaseState, manifests: list[OutputLocations], columns: dict[str, InputColumn]
    ) -> tuple[PatchBatch, OutputLocations]:
        """Return a batch that reads from `columns`, and the locations from which to fill them."""
        plan, grant = self._plan, lease.grant
        shard = self._expander.expand_shard(grant.block)
        images, offsets, edges = _select_inputs(shard, lease.jobs)
        by_block = dict(zip(plan.graph.inputs[grant.block], manifests, strict=True))
        locations = _gather_locations(by_block, shard.block[images], shard.job[images])
        digests = {name: output.sha256 for name, output in locations.outputs.items()}
        input_count, input_digest = compute_input_digests(digests, locations.is_excluded, offsets, edges)
        patches = shard.patches[lease.jobs]
        lease.provenance = {"patch": patches, "input_count": input_count, "input_digest": input_digest}

        exposures, exposure_index = plan.exposures, shard.exposure_index[images]
        band = np.array(exposures.band_names).take(exposures.band_codes[exposure_index])
        table = InputTable(exposures.ids[exposure_index], shard.detector[images], band, columns)
        groups = np.split(edges, offsets[1:-1])
        if locations.is_excluded.any():
            groups = [group[~locations.is_excluded[group]] for group in groups]
        inputs = [PatchInputs(table, group) for group in groups]
        ra, dec = compute_centers(patches, plan.patch_order)
        batch = PatchBatch(
            patches, ra, dec, inputs, plan.patch_order, self._site, grant.attempt, plan.pipeline.parameters
        )
        return batch, locations


def _select_inputs(shard: ShardInputs, jobs: IntArray) -> tuple[IntArray, IntArray, IntArray]:
    """Return the shard's images that `jobs` read, and each job's indexes into them, in CSR form."""
    starts, stops = shard.offsets[jobs], shard.offsets[jobs + 1]
    edges = np.concatenate([shard.images[start:stop] for start, stop in zip(starts, stops, strict=True)])
    is_read = np.zeros(len(shard.job), np.bool_)
    is_read[edges] = True
    new_indexes = is_read.cumsum(dtype=np.int32) - 1
    return np.flatnonzero(is_read), np.append(0, (stops - starts).cumsum()), new_indexes.take(edges)


def _gather_locations(
    manifests: dict[int, OutputLocations], blocks: IntArray, jobs: IntArray
) -> OutputLocations:
    """Return one row for each (block, job), with the packs of all `manifests` in one list."""
    row_count = len(jobs)
    dtypes = (np.int32, np.int64, np.int64, DIGEST_DTYPE)
    outputs = {
        name: OutputColumns(*(np.empty(row_count, dtype) for dtype in dtypes))
        for name in next(iter(manifests.values())).outputs
    }
    gathered = OutputLocations([], np.empty(row_count, np.bool_), outputs)
    for block, manifest in manifests.items():
        rows = np.flatnonzero(blocks == block)
        if not len(rows):
            continue
        block_jobs = jobs[rows].astype(np.intp)
        gathered.is_excluded[rows] = manifest.is_excluded[block_jobs]
        for name, source in manifest.outputs.items():
            outputs[name].pack_index[rows] = source.pack_index[block_jobs] + len(gathered.packs)
            outputs[name].offset[rows] = source.offset[block_jobs]
            outputs[name].size[rows] = source.size[block_jobs]
            outputs[name].sha256[rows] = source.sha256.take(block_jobs)
        gathered.packs.extend(manifest.packs)
    return gathered
