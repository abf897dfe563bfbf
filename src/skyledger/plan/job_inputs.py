"""Finds the jobs of a source stage that each job of a block reads.

A job reads those that share its exposure, overlap it on the sky and have its band, as far as both dimensions
have those. A survey job reads all, and all read it.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import BoolArray, IntArray, expand_ranges, sort_unique
from skyledger.plan.exposure_images import locate_exposure_images
from skyledger.plan.job_keys import JobKeys, concatenate_keys
from skyledger.specs.stages import Dimension
from skyledger.system.errors import SkyledgerError

if TYPE_CHECKING:
    from skyledger.plan.expansion import PlanExpander

_ROW_BITS = 32
_ROW_MASK = (1 << _ROW_BITS) - 1


@dataclass(frozen=True, eq=False)
class JobInputs:
    """Job `j` reads the ascending `rows[offsets[j] : offsets[j + 1]]`, of which there is at least one.

    `rows` indexes the columns `block`, `job` and `keys`. They have one row for each source job that some job
    reads, sorted by (exposure_index, detector) or (patch, band_code).
    """

    block: NDArray[np.int32]
    job: NDArray[np.int32]
    keys: JobKeys
    offsets: NDArray[np.int64]
    rows: NDArray[np.int32]

    @property
    def is_shared(self) -> bool:
        """Whether every job reads every row."""
        return len(self.rows) == len(self.job) * (len(self.offsets) - 1)

    def group_by_block(self) -> Iterator[tuple[int, IntArray]]:
        """Yield each source block with its indexes into the columns."""
        order = self.block.argsort(kind="stable")
        starts = np.flatnonzero(np.diff(self.block[order], prepend=-1)).tolist()
        for start, stop in pairwise([*starts, len(order)]):
            yield self.block.item(order[start]), order[start:stop]

    def get_rows(self, job: int) -> NDArray[np.int32]:
        return self.rows[self.offsets[job] : self.offsets[job + 1]]


@dataclass(frozen=True, eq=False)
class _SourceJobs:
    """The first three columns of `JobInputs`, which may also have jobs that are not read."""

    block: NDArray[np.int32]
    job: NDArray[np.int32]
    keys: JobKeys

    def select_rows(self, rows: IntArray) -> "_SourceJobs":
        return _SourceJobs(self.block[rows], self.job[rows], self.keys.select_rows(rows))


def compute_job_inputs(expander: "PlanExpander", block: int, source: str) -> JobInputs:
    graph = expander.plan.graph
    reader, dimension = graph.get_dimension(block), graph.stages_by_name[source].dimension
    if reader.has_patch and dimension is Dimension.DETECTOR:
        return _list_image_inputs(expander, block, source)
    if reader is Dimension.EXPOSURE and dimension is Dimension.DETECTOR:
        return compute_exposure_inputs(expander, [block], source)[0]
    job_count, sources = graph.job_counts[block], _list_source_jobs(expander, block, source)
    if Dimension.SURVEY in (reader, dimension):
        offsets = np.arange(job_count + 1) * len(sources.job)
        rows = np.tile(np.arange(len(sources.job), dtype=np.int32), job_count)
        return JobInputs(sources.block, sources.job, sources.keys, offsets, rows)
    if reader.has_patch == dimension.has_patch:
        return _match_keys(expander, expander.expand_jobs(block), sources)
    if reader.has_patch:
        pairs = _pair_patches_with_exposures(expander, block, sources.keys)
    else:
        pairs = _pair_images_with_patches(expander, block, sources.keys)
    offsets = pairs.searchsorted(np.arange(job_count + 1) << _ROW_BITS)
    return _build_inputs(sources, offsets, pairs & _ROW_MASK)


def _list_source_jobs(expander: "PlanExpander", block: int, source: str) -> _SourceJobs:
    """Return the jobs of the blocks that `block` reads, sorted by key."""
    graph, blocks = expander.plan.graph, expander.plan.graph.list_source_blocks(block, source)
    # Expanding an interior image block also caches the border blocks around it.
    blocks.sort(key=lambda item: len(graph.get_shards(item)))
    parts = list(map(expander.expand_jobs, blocks))
    sources = _SourceJobs(
        np.repeat(np.array(blocks, np.int32), list(map(len, parts))),
        np.concatenate([np.arange(len(part), dtype=np.int32) for part in parts]),
        concatenate_keys(parts),
    )
    return sources.select_rows(sources.keys.encode_keys().argsort())


def _match_keys(expander: "PlanExpander", keys: JobKeys, sources: _SourceJobs) -> JobInputs:
    """Match two stages of exposures and detectors, or two of patches, on the key columns that both have."""

    def encode_shared_keys(own: JobKeys, other: JobKeys) -> IntArray:
        if own.patch is not None:
            band_code = None if other.band_code is None else own.band_code
            return JobKeys(len(own), patch=own.patch, band_code=band_code).encode_keys()
        if own.detector is not None and other.detector is not None:
            return own.encode_keys()
        return expander.plan.exposures.first_rows[own.exposure_index]

    values, source_values = encode_shared_keys(keys, sources.keys), encode_shared_keys(sources.keys, keys)
    starts, stops = source_values.searchsorted(values), source_values.searchsorted(values, "right")
    offsets = np.append(0, np.cumsum(stops - starts))
    return _build_inputs(sources, offsets, expand_ranges(starts, stops - starts)[1])


def list_exposure_images(
    expander: "PlanExpander", block: int, jobs: IntArray
) -> tuple[JobKeys, NDArray[np.int64]]:
    """Return the images of an exposure block's ascending `jobs`, and the offset at which each job's begin."""
    plan = expander.plan
    first_rows = np.asarray(expander.expand_jobs(block).exposure_index)[jobs]
    rows = np.flatnonzero(plan.exposure_blocks == plan.graph.get_offset(block)).astype(np.int32)
    rows = rows[np.isin(plan.exposures.first_rows[rows], first_rows)]
    positions, detectors = plan.exposures.list_images(rows, plan.camera.detector_count)
    offsets = np.append(positions.searchsorted(rows.searchsorted(first_rows)), len(positions))
    return JobKeys(len(positions), rows[positions], detectors), offsets


def compute_exposure_inputs(expander: "PlanExpander", blocks: Sequence[int], source: str) -> list[JobInputs]:
    """Return the inputs of exposure `blocks` from a detector stage, projecting each nearby image once."""
    plan, graph = expander.plan, expander.plan.graph
    rows = np.flatnonzero(np.isin(plan.exposure_blocks, list(map(graph.get_offset, blocks)))).astype(np.int32)
    candidates = {item for block in blocks for item in graph.list_source_blocks(block, graph.stages[0].name)}
    source_blocks, jobs = locate_exposure_images(plan, rows, sorted(candidates))
    source_blocks += graph.stage_blocks[source].start - graph.shard_count
    readers = plan.exposure_blocks[rows][plan.exposures.list_images(rows, plan.camera.detector_count)[0]]
    inputs = []
    for block in blocks:
        is_read = readers == graph.get_offset(block)
        keys, offsets = list_exposure_images(expander, block, np.arange(graph.job_counts[block]))
        indexes = np.arange(len(keys), dtype=np.int32)
        inputs.append(JobInputs(source_blocks[is_read], jobs[is_read], keys, offsets, indexes))
    return inputs


def _list_image_inputs(expander: "PlanExpander", block: int, source: str) -> JobInputs:
    plan, graph = expander.plan, expander.plan.graph
    shard = expander.expand_shard(graph.get_offset(block))
    offsets, rows = shard.offsets, shard.images
    if (band_code := (keys := expander.expand_jobs(block)).band_code) is not None:
        band_count = len(plan.exposures.band_names)
        groups = np.repeat(np.arange(len(shard.patches)) * band_count, np.diff(offsets))
        groups += plan.exposures.band_codes[shard.exposure_index][rows]
        counts = np.bincount(groups)
        if not np.array_equal(
            np.flatnonzero(counts),
            shard.patches.searchsorted(np.asarray(keys.patch)) * band_count + band_code,
        ):
            raise SkyledgerError(f"block {block} expands to other bands than those in the plan")
        groups <<= _ROW_BITS
        groups |= rows
        groups.sort()
        offsets, rows = np.append(0, np.cumsum(counts[counts > 0])), groups.astype(np.int32)
    blocks = shard.block + np.int32(graph.stage_blocks[source].start - graph.shard_count)
    return JobInputs(
        blocks, shard.job, JobKeys(len(shard.job), shard.exposure_index, shard.detector), offsets, rows
    )


def _pair_patches_with_exposures(expander: "PlanExpander", block: int, sources: JobKeys) -> IntArray:
    """Return the ascending (job, source row) pairs, each packed into one integer."""
    images = _list_image_inputs(expander, block, expander.plan.graph.stages[0].name)
    first_rows = expander.plan.exposures.first_rows[images.keys.exposure_index]
    rows = _find_rows(sources, JobKeys(len(first_rows), first_rows))
    jobs = np.repeat(np.arange(len(images.offsets) - 1), np.diff(images.offsets))
    return sort_unique(jobs << _ROW_BITS | rows[images.rows])


def _pair_images_with_patches(expander: "PlanExpander", block: int, sources: JobKeys) -> IntArray:
    """Return the ascending (job, source row) pairs of a detector or exposure block, packed likewise."""
    plan, graph, keys = expander.plan, expander.plan.graph, expander.expand_jobs(block)
    pairs: list[IntArray] = []
    for shard in (
        graph.exposure_overlaps[graph.get_offset(block)] if keys.detector is None else graph.get_shards(block)
    ):
        inputs = expander.expand_shard(shard)
        is_own: BoolArray
        if keys.detector is None:
            is_own = plan.exposure_blocks[inputs.exposure_index] == graph.get_offset(block)
            image_jobs = np.searchsorted(
                np.asarray(keys.exposure_index), plan.exposures.first_rows[inputs.exposure_index]
            )
        else:
            is_own, image_jobs = inputs.block == graph.get_image_block(block), inputs.job.astype(np.int64)
        edges = np.flatnonzero(is_own[inputs.images])
        images = inputs.images[edges]
        patch = inputs.patches[inputs.offsets.searchsorted(edges, "right") - 1]
        band_code = (
            None if sources.band_code is None else plan.exposures.band_codes[inputs.exposure_index[images]]
        )
        rows = _find_rows(sources, JobKeys(len(patch), patch=patch, band_code=band_code))
        pairs.append(sort_unique(image_jobs[images] << _ROW_BITS | rows))
    return np.sort(np.concatenate(pairs))


def _find_rows(sources: JobKeys, keys: JobKeys) -> IntArray:
    source_values, values = sources.encode_keys(), keys.encode_keys()
    rows = source_values.searchsorted(values)
    if not np.array_equal(source_values.take(rows, mode="clip"), values):
        raise SkyledgerError("a job expands to an input that is in none of its block's input blocks")
    return rows


def _build_inputs(sources: _SourceJobs, offsets: IntArray, rows: IntArray) -> JobInputs:
    """Drop the source jobs that no job reads."""
    if not np.diff(offsets).all():
        raise SkyledgerError("a job expands to no input from one of its source stages")
    is_read = np.zeros(len(sources.job), np.bool_)
    is_read[rows] = True
    if not is_read.all():
        sources, rows = sources.select_rows(np.flatnonzero(is_read)), (np.cumsum(is_read) - 1)[rows]
    rows = rows.astype(np.int32, copy=False)
    return JobInputs(sources.block, sources.job, sources.keys, offsets.astype(np.int64), rows)
