"""Compares the sky with the footprints of a served release's images, and with the outcomes of its jobs."""

import asyncio
import math
import mmap
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache

from skyledger.config.redaction import redact_credentials
from skyledger.formats.manifest import Manifest
from skyledger.formats.row_groups import RowGroups, get_footer_size
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.coverage import FootprintFinder, convert_to_vectors, sample_cone
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.healpix import compute_cell_side, compute_cells, compute_positions
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.search import find_cone_cells
from skyledger.release import layout
from skyledger.release.serve.catalog import ReleaseFiles
from skyledger.specs.stages import Dimension, Stage
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import InputError

CONE_POINT_COUNT = 1000
AREA_POINT_COUNT = 1 << 15
MIN_POINTS_PER_PATCH = 64
MAX_CACHED_EXCLUSIONS = 1 << 18

_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


class ExcludedImage(NamedTuple):
    exposure_id: int | str
    detector: int | str  # Its label.
    reason: str


class SkyGaps(NamedTuple):
    """The parts of a cone that can have no objects for another reason than an empty sky."""

    patch_reasons: dict[int, str]  # The excluded patches in or next to it.
    missing_patch_count: int  # In or next to it, in shards that a candidate lacks.
    # These are of the cone's area, and do not count those patches.
    unobserved_fraction: float
    excluded_fraction: float  # Only `excluded_images` cover it.
    excluded_images: list[ExcludedImage]


class SkyCoverage:
    """Raises `SkyledgerError` if a manifest cannot be read."""

    def __init__(self, files: ReleaseFiles, expander: PlanExpander, has_exclusions: bool) -> None:
        self._files = files
        self._expander = expander
        self._plan = expander.plan
        self._has_exclusions = has_exclusions
        self._image_stages = _list_image_stages(expander.plan.graph)
        self._finder = FootprintFinder(expander.plan)
        # By block: the reason of each excluded job, by its key columns.
        self._reasons: LRUCache[int, dict[tuple[Any, ...], str]] = LRUCache(
            MAX_CACHED_EXCLUSIONS, lambda reasons: min(16 + len(reasons), MAX_CACHED_EXCLUSIONS)
        )

    async def find_gaps(self, ra: float, dec: float, radius: float) -> SkyGaps:
        """All angles are in degrees."""
        order = self._plan.patch_order
        patches = find_cone_cells(ra, dec, radius, order)
        patches = patches[self._is_planned(patches)]
        reasons, missing_patches = await self._find_absent_patches(patches)
        points = sample_cone(ra, dec, radius, CONE_POINT_COUNT)
        point_patches = compute_cells(*convert_to_ra_dec(points), order)
        is_explained = np.isin(point_patches, [*reasons, *missing_patches])
        is_open = ~is_explained & np.isin(point_patches, patches)
        is_observed, is_covered, images = await self._find_coverage(points[:, is_open])
        return SkyGaps(
            reasons,
            len(missing_patches),
            (np.count_nonzero(~is_explained) - np.count_nonzero(is_observed)) / CONE_POINT_COUNT,
            np.count_nonzero(is_observed & ~is_covered) / CONE_POINT_COUNT,
            images,
        )

    async def estimate_area(self) -> float:
        """Return the square degrees that lie both in a patch and on an image whose jobs succeeded."""
        plan, generator = self._plan, np.random.default_rng(0)
        patches = plan.patches.astype(np.int64)
        if layout.is_candidate_name(self._files.campaign):
            document = await self._files.open_document(layout.CANDIDATE_PATH)
            shards = layout.decode_candidate_extent(await document.read_contents()).shards
            patches = patches[np.isin(plan.shards.find_shards(patches, plan.patch_order), shards)]
        # One patch of each run of consecutive ones, with a lattice of points at a random offset.
        sample_count = min(len(patches), AREA_POINT_COUNT // MIN_POINTS_PER_PATCH)
        bounds = np.arange(sample_count + 1) * len(patches) // sample_count
        sample, steps = (
            patches[generator.integers(bounds[:-1], bounds[1:])],
            np.arange(AREA_POINT_COUNT // sample_count),
        )
        lattice = np.array([steps / len(steps), steps * _GOLDEN_RATIO])
        reasons, _ = await self._find_absent_patches(sample)
        covered_patch_count = 0.0
        for patch, weight in zip(sample.tolist(), np.diff(bounds).tolist(), strict=True):
            offsets = (lattice + generator.random((2, 1))) % 1
            if patch not in reasons:
                points = convert_to_vectors(*compute_positions(patch, plan.patch_order, *offsets))
                covered_patch_count += weight * float((await self._find_coverage(points))[1].mean())
        return covered_patch_count * math.degrees(compute_cell_side(plan.patch_order)) ** 2

    def _is_planned(self, patches: IntArray) -> BoolArray:
        planned = self._plan.patches
        result: BoolArray = planned.take(planned.searchsorted(patches), mode="clip") == patches
        return result

    async def _find_absent_patches(self, patches: IntArray) -> tuple[dict[int, str], list[int]]:
        """Of the planned `patches`, return the excluded ones' reasons, and those that a candidate lacks."""
        shards = self._plan.shards.find_shards(patches, self._plan.patch_order)
        reasons, missing_patches = dict[int, str](), list[int]()
        for shard in np.unique(shards).tolist():
            shard_patches = patches[shards == shard].tolist()
            try:
                known = await self._read_reasons(shard)
            except InputError:
                missing_patches += shard_patches
            else:
                reasons |= {patch: known[patch,] for patch in shard_patches if (patch,) in known}
        return reasons, missing_patches

    async def _find_coverage(self, points: FloatArray) -> tuple[BoolArray, BoolArray, list[ExcludedImage]]:
        """Return whether each point is on any image, and on one that succeeded, and the others' images."""
        plan, is_observed = self._plan, np.zeros(points.shape[1], np.bool_)
        exposure_index, detector, pairs = await asyncio.to_thread(self._finder.find_covering_images, points)
        is_observed[pairs.points] = True
        if not self._has_exclusions or not len(detector):
            return is_observed, is_observed, []
        blocks = await asyncio.to_thread(self._expander.find_image_blocks, exposure_index, detector)
        is_covered, is_used = np.zeros_like(is_observed), np.zeros(len(blocks), np.bool_)
        excluded: dict[int, ExcludedImage] = {}
        for block in np.unique(blocks).tolist():
            if is_covered[pairs.points[blocks[pairs.images] == block]].all():
                continue
            reasons, images = (
                await self._read_image_reasons(block),
                np.flatnonzero(is_block := blocks == block),
            )
            is_used |= is_block
            ids = plan.exposures.ids[exposure_index[images]].tolist()
            numbers = plan.get_detector_numbers(exposure_index[images], detector[images]).tolist()
            for image, key in zip(images.tolist(), zip(ids, numbers, strict=True), strict=True):
                if key in reasons:
                    is_used[image] = False
                    excluded[image] = ExcludedImage(
                        key[0], plan.camera.labels_by_number[key[1]], reasons[key]
                    )
            is_covered[pairs.points[is_used[pairs.images]]] = True
        uncovering = np.unique(pairs.images[~is_covered[pairs.points]]).tolist()
        return is_observed, is_covered, [excluded[image] for image in uncovering]

    async def _read_image_reasons(self, image_block: int) -> dict[tuple[Any, ...], str]:
        """Return the images that each of `_image_stages` excludes."""
        blocks = (self._plan.graph.get_parallel_block(image_block, stage) for stage in self._image_stages)
        first, *others = [await self._read_reasons(block) for block in blocks]
        return (
            {key: reason for key, reason in first.items() if all(key in other for other in others)}
            if others
            else first
        )

    async def _read_reasons(self, block: int) -> dict[tuple[Any, ...], str]:
        """Raises `InputError` if a candidate lacks `block`."""
        if (reasons := self._reasons.get(block)) is not None:
            return reasons
        stage = self._plan.graph.get_stage(block)
        if not self._has_exclusions and not layout.is_candidate_name(self._files.campaign):
            return {}
        names = [*stage.dimension.key_columns, "exclusion_reason"]
        manifest = await _read_columns(self._files, block, stage, names)
        rows = await asyncio.to_thread(lambda: manifest.read_columns(names).drop_null().to_pydict())
        reasons = {
            tuple(key): redact_credentials(reason) for *key, reason in zip(*map(rows.get, names), strict=True)
        }
        self._reasons[block] = reasons
        return reasons


def _list_image_stages(graph: BlockGraph) -> list[str]:
    """Return the detector stages whose outputs reach the catalog through patch stages, or else the first."""
    names = {graph.get_stage_name(0)}
    for stage in reversed(graph.stages):
        if stage.name in names and stage.dimension.has_patch:
            names.update(stage.sources)
    stages = [
        stage.name for stage in graph.stages if stage.name in names and stage.dimension is Dimension.DETECTOR
    ]
    return stages or [graph.stages[0].name]


async def _read_columns(files: ReleaseFiles, block: int, stage: Stage, names: Sequence[str]) -> Manifest:
    """Return a manifest of which only the columns `names` can be read. They are a small part of it."""
    file = await files.open_manifest(block, stage)
    sparse_file = mmap.mmap(-1, file.size, mmap.MAP_PRIVATE)  # Only the pages that are written take memory.

    async def load_range(offset: int, size: int) -> None:
        sparse_file[offset : offset + size] = await file.read_range(offset, size)

    await load_range(file.size - 8, 8)
    footer_size = get_footer_size(sparse_file[-8:])
    await load_range(file.size - footer_size, footer_size)
    manifest = Manifest(memoryview(sparse_file))
    await gather_results(load_range(*part) for part in RowGroups(manifest).locate_columns(names))
    return manifest
