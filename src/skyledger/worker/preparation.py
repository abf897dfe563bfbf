"""Turns a lease into the batch that the pipeline receives, and locates its inputs."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.digests import Digests, combine_input_digests, compute_input_digests
from skyledger.formats.locations import ImageKeys
from skyledger.formats.manifest import OutputLocations
from skyledger.pipeline.catalog_types import build_catalog_schema
from skyledger.pipeline.inputs import BatchInputs, InputTable, SourceInputs
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.planned_jobs import build_planned_batch
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_inputs import list_exposure_images
from skyledger.plan.job_keys import JobKeys
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension
from skyledger.worker.leases import LeaseState
from skyledger.worker.shared_inputs import SharedInputs
from skyledger.worker.staging import LocatedSource

MAX_CONCURRENT_LOCATED_LEASES = 4

# Takes the names of a source stage's outputs, and the block and the job of each row to locate.
InputLocator = Callable[
    [LeaseState, tuple[str, ...], IntArray, IntArray | ImageKeys], Awaitable[OutputLocations]
]


class PreparedLease(NamedTuple):
    batch: Batch
    sources: list[LocatedSource]  # Those that are not fetched yet.
    exclusions: dict[int, str]  # By index: why a job has nothing to read (R23.4).


class _SourceGraph(NamedTuple):
    """The jobs of one source stage that a lease reads, and each job's indexes into them, in CSR form."""

    table: InputTable  # Without `columns` yet.
    blocks: IntArray
    jobs: IntArray | ImageKeys
    offsets: IntArray
    edges: IntArray


class _Source(NamedTuple):
    inputs: SourceInputs
    located: LocatedSource
    digests: tuple[NDArray[np.int64], Digests]  # Of each job, or one for all jobs of a shared source.


class LeasePreparer:
    def __init__(
        self, expander: PlanExpander, site: str, locate_inputs: InputLocator, shared_inputs: SharedInputs
    ) -> None:
        self._plan = expander.plan
        self._site = site
        self._locate_inputs = locate_inputs
        self._shared_inputs = shared_inputs
        self._expander = expander
        self._order_lock = asyncio.Lock()  # Keeps the leases that locate nothing in the leader's order.
        self._location_limit = asyncio.Semaphore(MAX_CONCURRENT_LOCATED_LEASES)

    async def prepare_batch(self, lease: LeaseState) -> PreparedLease:
        """Return the jobs of `lease` and set its `provenance`. Raises `UnreadableInputError` or `OSError`."""
        inputs, stages = lease.pipeline.get_inputs(lease.stage.name), self._plan.graph.stages_by_name
        shared_names = {name for name in inputs if stages[name].dimension is Dimension.SURVEY}
        async with self._order_lock if len(shared_names) == len(inputs) else self._location_limit:
            sources = [
                await (self._fetch_shared_source if name in shared_names else self._locate_source)(
                    lease, name, outputs
                )
                for name, outputs in inputs.items()
            ]
            return await asyncio.to_thread(self._describe_lease, lease, sources)

    def describe_jobs(self, block: int, jobs: IntArray, pipeline: PipelineSpec) -> Batch:
        """Blocks. Return a batch without inputs, which suffices for the paths of external inputs."""
        return build_planned_batch(self._expander, block, jobs, pipeline, site=self._site, attempt=1)

    async def _fetch_shared_source(self, lease: LeaseState, stage: str, outputs: tuple[str, ...]) -> _Source:
        async def locate_source() -> LocatedSource:
            blocks = np.array([block])
            return LocatedSource(await self._locate_inputs(lease, outputs, blocks, rows), (), {}, blocks)

        block, rows = self._plan.graph.stage_blocks[stage].start, np.zeros(1, np.int64)
        manifest = next((item for item in lease.grant.inputs if item.block == block), None)
        located = await self._shared_inputs.fetch_source((block, outputs), manifest, locate_source)
        table = InputTable(None, None, None, located.columns, stage=stage)
        counts, digests = _hash_inputs(located.locations, np.arange(2), rows)
        return _Source(SourceInputs(table, None, digests.tobytes()), located, (counts, digests))

    async def _locate_source(self, lease: LeaseState, stage: str, outputs: tuple[str, ...]) -> _Source:
        graph = await asyncio.to_thread(self._select_inputs, lease, stage)
        locations = await self._locate_inputs(lease, outputs, graph.blocks, graph.jobs)
        return await asyncio.to_thread(_describe_source, graph, locations)

    def _select_inputs(self, lease: LeaseState, stage: str) -> _SourceGraph:
        dimensions = lease.stage.dimension, self._plan.graph.stages_by_name[stage].dimension
        if dimensions == (Dimension.EXPOSURE, Dimension.DETECTOR):
            return self._select_exposure_images(lease, stage)
        inputs = self._expander.expand_inputs(lease.grant.block, stage)
        starts, stops = inputs.offsets[lease.jobs], inputs.offsets[lease.jobs + 1]
        edges = np.concatenate([inputs.rows[start:stop] for start, stop in zip(starts, stops, strict=True)])
        is_read = np.zeros(len(inputs.job), np.bool_)
        is_read[edges] = True
        new_indexes = is_read.cumsum(dtype=np.int32) - 1
        rows, offsets = np.flatnonzero(is_read), np.append(0, (stops - starts).cumsum())
        table = self._build_table(lease, stage, inputs.keys.select_rows(rows))
        blocks = inputs.block[rows].astype(np.int64)
        return _SourceGraph(table, blocks, inputs.job[rows], offsets, new_indexes.take(edges))

    def _select_exposure_images(self, lease: LeaseState, stage: str) -> _SourceGraph:
        """Name the jobs by key, since their numbers depend on all nearby images (journal/job-inputs.md)."""
        graph = self._plan.graph
        images, offsets = list_exposure_images(self._expander, lease.grant.block, lease.jobs)
        table = self._build_table(lease, stage, images)
        exposure_index, detector = np.asarray(images.exposure_index), np.asarray(images.detector)
        blocks = self._expander.find_image_blocks(exposure_index, detector).astype(np.int64)
        blocks += graph.stage_blocks[stage].start - graph.shard_count
        keys = ImageKeys(np.asarray(table.exposure_id), np.asarray(table.detector))
        return _SourceGraph(table, blocks, keys, offsets, np.arange(len(images), dtype=np.int32))

    def _build_table(self, lease: LeaseState, stage: str, source_keys: JobKeys) -> InputTable:
        keys = source_keys.describe_keys(self._plan)
        has_catalog = self._plan.graph.stages_by_name[stage].has_catalog
        return InputTable(
            keys.get("exposure_id"),
            keys.get("detector"),
            keys.get("band"),
            {},
            self._plan.camera.names_by_number,
            keys.get("patch"),
            stage,
            {CATALOG_OUTPUT: build_catalog_schema(lease.pipeline.catalog_stage)} if has_catalog else {},
        )

    def _describe_lease(self, lease: LeaseState, sources: list[_Source]) -> PreparedLease:
        grant, is_shorthand = lease.grant, lease.pipeline.is_shorthand
        batch = build_planned_batch(
            self._expander, grant.block, lease.jobs, lease.pipeline, site=self._site, attempt=grant.attempt
        )
        lease.provenance = {name: getattr(batch, name) for name in lease.stage.dimension.key_columns}
        lease.detector_labels = self._plan.camera.labels_by_number
        if batch.external_input_specs:  # `CheckedCall` replaces the item of each job that runs.
            lease.provenance["external_inputs"] = np.full(len(batch), {}, object)
        if sources:
            batch.inputs = BatchInputs([source.inputs for source in sources], lease.jobs, is_shorthand)
            columns = combine_input_digests([source.digests for source in sources])
            for name, column in zip(("input_count", "input_digest"), columns, strict=True):
                lease.provenance[name] = np.broadcast_to(column, len(batch))
        exclusions = {
            index: f"every input from stage {source.inputs.table.stage} is excluded"
            for source in (() if is_shorthand else reversed(sources))
            for index in np.flatnonzero(source.digests[0] == 0).tolist()
        }
        unfetched = [source.located for source in sources if source.inputs.job_rows is not None]
        return PreparedLease(batch, unfetched, exclusions)


def _describe_source(graph: _SourceGraph, locations: OutputLocations) -> _Source:
    job_rows = np.split(graph.edges, graph.offsets[1:-1])
    if locations.is_excluded.any():
        job_rows = [rows[~locations.is_excluded[rows]] for rows in job_rows]
    return _Source(
        SourceInputs(graph.table, job_rows),
        LocatedSource(locations, job_rows, graph.table.columns, graph.blocks),
        _hash_inputs(locations, graph.offsets, graph.edges),
    )


def _hash_inputs(
    locations: OutputLocations, offsets: IntArray, edges: IntArray
) -> tuple[NDArray[np.int64], Digests]:
    digests = {name: output.sha256 for name, output in locations.outputs.items()}
    return compute_input_digests(digests, locations.is_excluded, offsets, edges)
