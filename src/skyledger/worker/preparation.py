"""Turns a lease into the batch that the pipeline receives, and locates its inputs."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from skyledger.formats.digests import compute_input_digests
from skyledger.formats.manifest import OutputLocations
from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.columns import InputColumn
from skyledger.pipeline.inputs import InputTable, PatchInputs
from skyledger.pipeline.planned_jobs import build_image_batch, build_planned_batch
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander, ShardInputs
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.plan import Plan
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension
from skyledger.worker.leases import LeaseState
from skyledger.worker.staging import LeaseInputs

MAX_CONCURRENT_PATCH_LEASES = 4

# Takes the block and the job of each image that a lease reads.
InputLocator = Callable[[LeaseState, IntArray, IntArray], Awaitable[OutputLocations]]


class _InputGraph(NamedTuple):
    """The shard's `images` that a lease reads, and each job's indexes into them, in CSR form."""

    shard: ShardInputs
    images: IntArray
    offsets: IntArray
    edges: IntArray


class LeasePreparer:
    def __init__(self, plan: Plan, expander: PlanExpander, site: str, locate_inputs: InputLocator) -> None:
        self._plan = plan
        self._site = site
        self._locate_inputs = locate_inputs
        self._expander = expander
        self._image_lock = asyncio.Lock()  # Keeps image leases in the leader's order.
        self._patch_limit = asyncio.Semaphore(MAX_CONCURRENT_PATCH_LEASES)

    async def prepare_batch(self, lease: LeaseState) -> tuple[ImageBatch | PatchBatch, LeaseInputs | None]:
        """Return all jobs of `lease`, and set its `provenance`. Raises `UnreadableInputError`."""
        batch, inputs = await self._describe_jobs(lease)
        if batch.external_input_specs:  # `CheckedCall` replaces the item of each job that runs.
            lease.provenance["external_inputs"] = np.full(len(batch), {}, object)
        return batch, inputs

    async def _describe_jobs(self, lease: LeaseState) -> tuple[ImageBatch | PatchBatch, LeaseInputs | None]:
        if lease.stage.dimension is Dimension.DETECTOR:
            async with self._image_lock:
                return await asyncio.to_thread(self._describe_images, lease), None
        async with self._patch_limit:
            inputs = await asyncio.to_thread(self._select_inputs, lease)
            blocks, jobs = inputs.shard.block[inputs.images], inputs.shard.job[inputs.images]
            locations = await self._locate_inputs(lease, blocks, jobs)
            return await asyncio.to_thread(self._describe_patches, lease, inputs, locations)

    def describe_jobs(self, block: int, jobs: IntArray, pipeline: PipelineSpec) -> ImageBatch | PatchBatch:
        """Blocks. Return a batch without patch inputs, which suffices for the paths of external inputs."""
        return build_planned_batch(self._expander, block, jobs, pipeline, site=self._site, attempt=1)

    def _select_inputs(self, lease: LeaseState) -> _InputGraph:
        shard = self._expander.expand_shard(lease.grant.block)
        starts, stops = shard.offsets[lease.jobs], shard.offsets[lease.jobs + 1]
        edges = np.concatenate([shard.images[start:stop] for start, stop in zip(starts, stops, strict=True)])
        is_read = np.zeros(len(shard.job), np.bool_)
        is_read[edges] = True
        new_indexes = is_read.cumsum(dtype=np.int32) - 1
        offsets = np.append(0, (stops - starts).cumsum())
        return _InputGraph(shard, np.flatnonzero(is_read), offsets, new_indexes.take(edges))

    def _describe_images(self, lease: LeaseState) -> ImageBatch:
        grant = lease.grant
        batch = build_image_batch(
            self._expander, grant.block, lease.jobs, lease.pipeline, site=self._site, attempt=grant.attempt
        )
        lease.provenance = {"exposure_id": batch.exposure_id, "detector": batch.detector}
        lease.detector_labels = self._plan.camera.labels_by_number
        return batch

    def _describe_patches(
        self, lease: LeaseState, inputs: _InputGraph, locations: OutputLocations
    ) -> tuple[PatchBatch, LeaseInputs]:
        plan, grant = self._plan, lease.grant
        shard, images, offsets, edges = inputs
        digests = {name: output.sha256 for name, output in locations.outputs.items()}
        input_count, input_digest = compute_input_digests(digests, locations.is_excluded, offsets, edges)
        patches = shard.patches[lease.jobs]
        lease.provenance = {"patch": patches, "input_count": input_count, "input_digest": input_digest}

        exposures, exposure_index = plan.exposures, shard.exposure_index[images]
        band = exposures.get_bands(exposure_index)
        columns: dict[str, InputColumn] = {}
        detector = plan.get_detector_numbers(exposure_index, shard.detector[images])
        table = InputTable(
            exposures.ids[exposure_index], detector, band, columns, plan.camera.names_by_number
        )
        groups = np.split(edges, offsets[1:-1])
        if locations.is_excluded.any():
            groups = [group[~locations.is_excluded[group]] for group in groups]
        job_inputs = [PatchInputs(table, group) for group in groups]
        ra, dec = compute_centers(patches, plan.patch_order)
        batch = PatchBatch(
            patches,
            ra,
            dec,
            job_inputs,
            plan.patch_order,
            self._site,
            grant.attempt,
            lease.pipeline.get_parameters(lease.stage.name),
            lease.stage_spec.external_inputs,
            stage_name=lease.stage.name,
        )
        batch.input_radius_deg = plan.camera.detector_diameter_deg + compute_cell_radius_deg(batch.order)
        return batch, LeaseInputs(locations, groups, columns, shard.block[images].astype(np.int64))
