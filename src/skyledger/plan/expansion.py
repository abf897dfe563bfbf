"""Expands blocks to jobs and shards to patch inputs, identically on every machine (R1)."""

import threading
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from cachetools import LRUCache
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray, raise_malloc_thresholds, sort_unique
from skyledger.plan.candidates import CandidateFinder
from skyledger.plan.classification import OTHER_BLOCK, ImageClassifier
from skyledger.plan.footprints import Footprints, project_in_chunks
from skyledger.plan.images import ImageColumns, describe_images
from skyledger.plan.job_inputs import JobInputs, compute_job_inputs
from skyledger.plan.job_keys import JobKeys, list_patch_bands
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension
from skyledger.system.errors import SkyledgerError

_CHUNK_IMAGES = 24_000  # Bounds the temporary arrays.
_MAX_CACHED_JOBS = 4_000_000  # 24 MB
_MAX_CACHED_INPUTS = 8_000_000  # About 60 MB
_CACHE_ENTRY_COST = 100
_INDEX_BITS = 32
_INDEX_MASK = (1 << _INDEX_BITS) - 1


@dataclass(frozen=True, eq=False)
class ImageJobs:
    """The jobs of an image block, in job order."""

    exposure_index: NDArray[np.int32]
    detector: NDArray[np.int16]

    def __len__(self) -> int:
        return len(self.detector)


@dataclass(frozen=True, eq=False)
class ShardInputs:
    """Patch job `j` is `patches[j]`, and reads the ascending `images[offsets[j] : offsets[j + 1]]`.

    `images` indexes the columns `block`, `job`, `exposure_index` and `detector`. They have one row for each
    image that overlaps the shard, sorted by (exposure_index, detector).
    """

    patches: NDArray[np.int64]
    block: NDArray[np.int32]
    job: NDArray[np.int32]
    exposure_index: NDArray[np.int32]
    detector: NDArray[np.int16]
    offsets: NDArray[np.int64]
    images: NDArray[np.int32]


class PlanExpander:
    """Thread-safe. Results are cached and shared between callers, which must not modify them."""

    def __init__(self, plan: Plan) -> None:
        raise_malloc_thresholds()
        self.plan = plan
        self._candidates = CandidateFinder(plan.exposures, plan.camera)
        # Each lock is held while its cache is filled, so concurrent requests compute a result once.
        self._block_lock = threading.Lock()
        self._shard_lock = threading.Lock()
        self._input_lock = threading.Lock()
        self._inputs: LRUCache[tuple[int, str], JobInputs] = LRUCache(
            _MAX_CACHED_INPUTS, lambda inputs: min(len(inputs.rows) + _CACHE_ENTRY_COST, _MAX_CACHED_INPUTS)
        )
        self._blocks: LRUCache[int, ImageJobs] = LRUCache(
            _MAX_CACHED_JOBS, lambda jobs: min(len(jobs), _MAX_CACHED_JOBS)
        )
        self._shards: LRUCache[int, ShardInputs] = LRUCache(
            _MAX_CACHED_INPUTS, lambda inputs: min(len(inputs.images), _MAX_CACHED_INPUTS)
        )

    def expand_jobs(self, block: int) -> JobKeys:
        """Return the keys of the jobs of any stage's block, in job order."""
        plan, dimension = self.plan, self.plan.graph.get_dimension(block)
        if dimension is Dimension.DETECTOR:
            images = self.expand_image_block(block)
            return JobKeys(len(images), images.exposure_index, images.detector)
        offset = plan.graph.get_offset(block)
        if dimension is Dimension.EXPOSURE:
            rows, starts = self._exposure_jobs
            return JobKeys(plan.graph.job_counts[block], rows[starts[offset] : starts[offset + 1]])
        if dimension is Dimension.SURVEY:
            return JobKeys(1)
        patches = self.list_patches(offset)
        if dimension is Dimension.PATCH:
            return JobKeys(len(patches), patch=patches)
        indexes, band_code = list_patch_bands(plan.patch_bands[plan.patches.searchsorted(patches)])
        return JobKeys(len(indexes), patch=patches[indexes], band_code=band_code)

    def expand_inputs(self, block: int, source: str) -> JobInputs:
        """Return the jobs of the stage `source` that each job of `block` reads."""
        with self._input_lock:
            if (block, source) not in self._inputs:
                self._inputs[block, source] = compute_job_inputs(self, block, source)
            return self._inputs[block, source]

    @cached_property
    def _exposure_jobs(self) -> tuple[IntArray, IntArray]:
        """The exposures' first rows in the order of blocks and jobs, and the index at which each begins."""
        plan = self.plan
        rows = np.flatnonzero(plan.exposures.first_rows == np.arange(plan.exposure_count))
        keys = np.sort(plan.exposure_blocks[rows].astype(np.int64) << _INDEX_BITS | rows)
        starts = keys.searchsorted(np.arange(len(plan.graph.exposure_shards) + 1) << _INDEX_BITS)
        return (keys & _INDEX_MASK).astype(np.int32), starts

    def expand_image_block(self, block: int) -> ImageJobs:
        """`block` belongs to any detector stage."""
        graph = self.plan.graph
        if not (0 <= block < graph.block_count and graph.get_dimension(block) is Dimension.DETECTOR):
            raise ValueError(f"block {block} is not an image block")
        block = graph.get_image_block(block)
        with self._block_lock:
            if block in self._blocks:
                return self._blocks[block]
            expanded = self._expand_blocks_read_by(graph.image_shards[block])
            self._blocks.update(expanded)
            return expanded[block]

    def describe_images(self, exposure_index: IntArray, detector: IntArray) -> ImageColumns:
        return describe_images(self.plan.exposures, self.plan.camera, exposure_index, detector)

    def get_exposure_row(self, exposure_index: int, detector: int) -> dict[str, Any]:
        """Return the image's row of the exposure table, by column name; empty for synthetic exposures."""
        return self.plan.rows.get_row(int(exposure_index), int(detector))

    def find_image_blocks(self, exposure_index: IntArray, detector: IntArray) -> IntArray:
        """Return the first detector stage's block of each image, or -1 if it has no job. Expands no block."""
        graph, shards = self.plan.graph, self.plan.shards
        image_blocks = np.empty(len(detector), np.int32)
        for chunk, footprints in self.project_chunks(exposure_index, detector):
            extents, _ = footprints.group_by_extent(shards.max_order)
            first_readers = sorted(
                {item[0] for item in shards.find_readers(extents, shards.max_order) if item}
            )
            blocks = [block for shard in first_readers for block in graph.shard_images[shard]]
            indexes = ImageClassifier(self.plan, blocks).classify_images(footprints, exposure_index[chunk])
            image_blocks[chunk] = np.take([*blocks, OTHER_BLOCK], indexes)
        return image_blocks

    def list_patches(self, shard: int) -> NDArray[np.int64]:
        if not 0 <= shard < self.plan.graph.shard_count:
            raise ValueError(f"block {shard} is not a patch block")
        cell, order = self.plan.shards.get_cell(shard)
        shift = 2 * (self.plan.patch_order - order)
        start, stop = np.searchsorted(self.plan.patches, [cell << shift, (cell + 1) << shift])
        return self.plan.patches[start:stop].astype(np.int64)

    def expand_shard(self, shard: int) -> ShardInputs:
        with self._shard_lock:
            if shard not in self._shards:
                self._shards[shard] = self._compute_shard_inputs(shard)
            return self._shards[shard]

    def project_chunks(
        self, exposure_index: IntArray, detector: IntArray
    ) -> Iterator[tuple[slice, Footprints]]:
        exposures, camera = self.plan.exposures, self.plan.camera
        return project_in_chunks(exposures, camera, exposure_index, detector, _CHUNK_IMAGES)

    def _expand_blocks_read_by(self, readers: tuple[int, ...]) -> dict[int, ImageJobs]:
        """Expand every block that all of `readers` read, since the same candidates contain them all."""
        graph, shards = self.plan.graph, self.plan.shards
        blocks = graph.list_common_inputs(readers)
        exposure_index, detector = self._candidates.find_images([shards.get_cell(s) for s in readers])
        classifier = ImageClassifier(self.plan, blocks)
        block_indexes = np.empty(len(detector), np.int32)
        sort_keys = np.arange(len(detector))
        for chunk, footprints in self.project_chunks(exposure_index, detector):
            block_indexes[chunk] = classifier.classify_images(footprints, exposure_index[chunk])
            sort_keys[chunk] |= footprints.compute_sort_keys() << _INDEX_BITS

        expanded = {}
        for index, block in enumerate(blocks):
            rows = np.sort(sort_keys.compress(block_indexes == index)) & _INDEX_MASK
            if len(rows) != graph.job_counts[block]:
                raise SkyledgerError(
                    f"block {block} expands to {len(rows)} jobs, but the plan has {graph.job_counts[block]}"
                )
            expanded[block] = ImageJobs(exposure_index.take(rows), detector.take(rows))
        return expanded

    def _compute_shard_inputs(self, shard: int) -> ShardInputs:
        patches = self.list_patches(shard)
        graph = self.plan.graph
        # Expanding the interior block first also caches the border blocks.
        blocks = sorted(graph.shard_images[shard], key=lambda block: len(graph.image_shards[block]))
        block_jobs = [self.expand_image_block(block) for block in blocks]
        exposure_index = np.concatenate([jobs.exposure_index for jobs in block_jobs])
        detector = np.concatenate([jobs.detector for jobs in block_jobs])
        rows = np.argsort(exposure_index.astype(np.int64) * self.plan.camera.detector_count + detector)

        cell, order = self.plan.shards.get_cell(shard)
        first_patch = cell << (2 * (self.plan.patch_order - order))
        image_bits = len(rows).bit_length()
        overlaps = self.find_overlaps(shard, exposure_index[rows], detector[rows], image_bits)
        if self.plan.cone:
            overlaps = overlaps[np.isin(overlaps >> image_bits, patches - first_patch)]
        first_keys = (np.array([patches, patches + 1]) - first_patch) << image_bits
        starts, stops = overlaps.searchsorted(first_keys.astype(overlaps.dtype))
        if (stops - starts).sum() != len(overlaps) or (starts == stops).any():
            raise SkyledgerError(f"shard {shard} expands to other patches than those in the plan")
        # A block's readers come from bounding boxes, so some of its images may not overlap this shard.
        images = np.bitwise_and(overlaps, (1 << image_bits) - 1, out=overlaps)
        is_input = np.zeros(len(rows), np.bool_)
        is_input[images] = True
        rows = rows[is_input]
        return ShardInputs(
            patches=patches,
            block=np.repeat(np.array(blocks, np.int32), [len(jobs) for jobs in block_jobs])[rows],
            job=np.concatenate([np.arange(len(jobs), dtype=np.int32) for jobs in block_jobs])[rows],
            exposure_index=exposure_index[rows],
            detector=detector[rows],
            offsets=np.append(starts, len(overlaps)),
            images=(np.cumsum(is_input, dtype=np.int32) - 1)[images],
        )

    def find_overlaps(
        self, shard: int, exposure_index: IntArray, detector: IntArray, image_bits: int
    ) -> IntArray:
        """Return ascending (patch's offset in the shard, image) pairs, each packed into one integer."""
        cell, order = self.plan.shards.get_cell(shard)
        patch_bits = 2 * (self.plan.patch_order - order)
        dtype = np.int32 if patch_bits + image_bits < 31 else np.int64
        overlaps: list[IntArray] = [np.empty(0, dtype)]
        for chunk, footprints in self.project_chunks(exposure_index, detector):
            images, patches = footprints.find_overlaps(self.plan.patch_order, cell, order)
            patches -= cell << patch_bits
            overlaps.append(((patches << image_bits) | (images + chunk.start)).astype(dtype))
        return sort_unique(np.concatenate(overlaps))
