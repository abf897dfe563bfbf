"""Turns a lease into the batch that the pipeline receives, and locates its inputs."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NamedTuple

import numpy as np

from skyledger.formats.digests import compute_input_digests
from skyledger.formats.manifest import OutputLocations
from skyledger.pipeline.inputs import BatchInputs, InputTable, SourceInputs
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.planned_jobs import build_planned_batch
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.specs.pipeline import PipelineSpec
from skyledger.worker.leases import LeaseState
from skyledger.worker.staging import LocatedSource

MAX_CONCURRENT_LOCATED_LEASES = 4

# Takes the names of a source stage's outputs, and the block and the job of each row to locate.
InputLocator = Callable[[LeaseState, tuple[str, ...], IntArray, IntArray], Awaitable[OutputLocations]]


class PreparedLease(NamedTuple):
    batch: Batch
    sources: list[LocatedSource]  # Those that are not fetched yet.
    exclusions: dict[int, str]  # By index: why a job has nothing to read (R23.4).


class _SourceGraph(NamedTuple):
    """The jobs of one source stage that a lease reads, and each job's indexes into them, in CSR form."""

    table: InputTable  # Without columns yet.
    names: tuple[str, ...]
    blocks: IntArray
    jobs: IntArray
    offsets: IntArray
    edges: IntArray


class LeasePreparer:
    def __init__(self, expander: PlanExpander, site: str, locate_inputs: InputLocator) -> None:
        self._plan = expander.plan
        self._site = site
        self._locate_inputs = locate_inputs
        self._expander = expander
        self._image_lock = asyncio.Lock()  # Keeps image leases in the leader's order.
        self._location_limit = asyncio.Semaphore(MAX_CONCURRENT_LOCATED_LEASES)

    async def prepare_batch(self, lease: LeaseState) -> PreparedLease:
        """Return all jobs of `lease`, and set its `provenance`. Raises `UnreadableInputError`."""
        if not lease.stage.sources:
            async with self._image_lock:
                return await asyncio.to_thread(self._describe_lease, lease, [])
        async with self._location_limit:
            graph = await asyncio.to_thread(self._select_inputs, lease)
            locations = await self._locate_inputs(lease, graph.names, graph.blocks, graph.jobs)
            return await asyncio.to_thread(self._describe_lease, lease, [(graph, locations)])

    def describe_jobs(self, block: int, jobs: IntArray, pipeline: PipelineSpec) -> Batch:
        """Blocks. Return a batch without inputs, which suffices for the paths of external inputs."""
        return build_planned_batch(self._expander, block, jobs, pipeline, site=self._site, attempt=1)

    def _select_inputs(self, lease: LeaseState) -> _SourceGraph:
        plan, shard = self._plan, self._expander.expand_shard(lease.grant.block)
        starts, stops = shard.offsets[lease.jobs], shard.offsets[lease.jobs + 1]
        edges = np.concatenate([shard.images[start:stop] for start, stop in zip(starts, stops, strict=True)])
        is_read = np.zeros(len(shard.job), np.bool_)
        is_read[edges] = True
        new_indexes = is_read.cumsum(dtype=np.int32) - 1
        rows, offsets = np.flatnonzero(is_read), np.append(0, (stops - starts).cumsum())
        exposure_index = shard.exposure_index[rows]
        table = InputTable(
            plan.exposures.ids[exposure_index],
            plan.get_detector_numbers(exposure_index, shard.detector[rows]),
            plan.exposures.get_bands(exposure_index),
            {},
            plan.camera.names_by_number,
            stage=lease.stage.sources[0],
        )
        blocks, names = shard.block[rows].astype(np.int64), lease.stage_spec.inputs
        return _SourceGraph(table, names, blocks, shard.job[rows], offsets, new_indexes.take(edges))

    def _describe_lease(
        self, lease: LeaseState, graphs: list[tuple[_SourceGraph, OutputLocations]]
    ) -> PreparedLease:
        grant = lease.grant
        batch = build_planned_batch(
            self._expander, grant.block, lease.jobs, lease.pipeline, site=self._site, attempt=grant.attempt
        )
        lease.provenance = {name: getattr(batch, name) for name in lease.stage.dimension.key_columns}
        lease.detector_labels = self._plan.camera.labels_by_number
        if batch.external_input_specs:  # `CheckedCall` replaces the item of each job that runs.
            lease.provenance["external_inputs"] = np.full(len(batch), {}, object)
        prepared = PreparedLease(batch, [], {})
        for graph, locations in graphs:
            digests = {name: output.sha256 for name, output in locations.outputs.items()}
            counts, input_digests = compute_input_digests(
                digests, locations.is_excluded, graph.offsets, graph.edges
            )
            lease.provenance |= {"input_count": counts, "input_digest": input_digests}
            job_rows = np.split(graph.edges, graph.offsets[1:-1])
            if locations.is_excluded.any():
                job_rows = [rows[~locations.is_excluded[rows]] for rows in job_rows]
            prepared.sources.append(LocatedSource(locations, job_rows, graph.table.columns, graph.blocks))
            batch.inputs = BatchInputs([SourceInputs(graph.table, job_rows)], lease.jobs, is_shorthand=True)
        return prepared
