"""Finds the job numbers of given images without expanding their blocks.

A job's number is the count of its block's images that precede it. Estimates decide nearly every image's block
and its order relative to the given images. The others are projected, so the counts equal those of expansion.
"""

from dataclasses import replace
from functools import partial, reduce

import numpy as np

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan.arrays import BoolArray, IntArray, sort_unique, split_chunks
from skyledger.plan.candidates import CandidateFinder
from skyledger.plan.classification import MAX_BOX_ORDER, OTHER_BLOCK, ImageClassifier
from skyledger.plan.estimates import BoxEstimates, BoxEstimator
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.footprints import compute_center_cells
from skyledger.plan.healpix import compute_cells
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.plan import Plan
from skyledger.plan.rows import ExposureRows
from skyledger.plan.sphere import compute_dot_products, convert_to_degrees
from skyledger.system.errors import SkyledgerError
from skyledger.system.process import count_cores

_BATCH_IMAGES = 1_000_000
_MAX_BATCH_EXPOSURES = 8192
_CHUNK_IMAGES = 48_000
# Each process receives a copy of the exposure table, which has 66 MB for a year.
_MIN_BATCHES_PER_PROCESS = 16
_MAX_PROCESSES = 8
# A key is a block's index in `_RankCounter.blocks`, followed by an image's sort key.
_SORT_KEY_BITS = 2 * MAX_PATCH_ORDER + 4
_IMAGE_BITS = 39


def find_job_numbers(
    expander: PlanExpander, blocks: IntArray, exposure_index: IntArray, detector: IntArray
) -> IntArray:
    """Return each image's job number. `blocks` is from `PlanExpander.find_image_blocks`."""
    if not len(blocks):
        return np.empty(0, np.int64)
    if len(blocks) == 1:  # One block has fewer candidates than the nearby exposures have images.
        jobs = expander.expand_image_block(blocks.item())
        return np.flatnonzero((jobs.exposure_index == exposure_index) & (jobs.detector == detector))
    counter = _RankCounter(expander, blocks, exposure_index, detector)
    batches = _list_exposure_batches(expander.plan, counter.blocks)
    process_count = min(len(batches) // _MIN_BATCHES_PER_PROCESS, count_cores(), _MAX_PROCESSES)
    if process_count <= 1:
        return counter.compute_ranks(counter.count_batches(batches))
    from skyledger.system.process_pool import create_executor  # Deferred, so that `jobs why` starts quickly.

    plan = replace(expander.plan, patches=np.empty(0, np.int64), rows=ExposureRows())
    count_batches = partial(_count_in_process, plan, blocks, exposure_index, detector)
    with create_executor(process_count, __name__) as executor:
        counts = executor.map(
            count_batches, (batches[start::process_count] for start in range(process_count))
        )
        return counter.compute_ranks(reduce(np.add, counts))


def _count_in_process(
    plan: Plan, blocks: IntArray, exposure_index: IntArray, detector: IntArray, batches: list[IntArray]
) -> IntArray:
    return _RankCounter(PlanExpander(plan), blocks, exposure_index, detector).count_batches(batches)


def _list_exposure_batches(plan: Plan, blocks: list[int]) -> list[IntArray]:
    regions = ([plan.shards.get_cell(shard) for shard in plan.graph.image_shards[block]] for block in blocks)
    indexes = CandidateFinder(plan.exposures, plan.camera).find_region_exposures(regions)
    # A batch that is compact on the sky has few faces and extents.
    ra, dec = convert_to_degrees(plan.exposures.ra[indexes]), convert_to_degrees(plan.exposures.dec[indexes])
    indexes = indexes[np.argsort(compute_cells(ra, dec, MAX_PATCH_ORDER))]
    batch_size = min(_BATCH_IMAGES // plan.camera.detector_count, _MAX_BATCH_EXPOSURES)
    return split_chunks(indexes, batch_size)


class _RankCounter:
    """A histogram in job order. Each bin ends with one of the given images, or at the end of a block."""

    def __init__(
        self, expander: PlanExpander, blocks: IntArray, exposure_index: IntArray, detector: IntArray
    ) -> None:
        self.blocks: list[int] = sort_unique(blocks).tolist()
        self._expander, self._plan = expander, expander.plan
        self._estimator = BoxEstimator(self._plan.camera)
        self._classifier = ImageClassifier(self._plan, self.blocks)
        self._shard_starts, _ = self._plan.shards.compute_cell_ranges(self._plan.shards.max_order)
        self._is_reader = np.zeros(len(self._plan.shards), np.bool_)
        self._is_reader[
            [shard for block in self.blocks for shard in self._plan.graph.image_shards[block]]
        ] = True

        end_keys = (np.arange(1, len(self.blocks) + 1) << _SORT_KEY_BITS) - 1
        keys = np.append(self._compute_keys(exposure_index, detector), end_keys)
        images = np.append(self._number_images(exposure_index, detector), np.zeros_like(end_keys))
        order = np.lexsort([images, keys])
        self._bin_keys = keys[order]
        self._bin_tie_breakers = self._compute_tie_breakers(self._bin_keys, images[order])
        self._first_bins = np.append(0, self._bin_keys.searchsorted(end_keys) + 1)
        self._search_depth = int(np.diff(self._first_bins).max() - 1).bit_length()
        given = slice(len(blocks))
        self._given_bins = self._find_bins(keys[given], images[given])
        self._counts = np.zeros(len(keys), np.int64)

    def count_batches(self, batches: list[IntArray]) -> IntArray:
        """Return the histogram of the images of these exposures."""
        for indexes in batches:
            self._count_exposures(indexes)
        return self._counts

    def compute_ranks(self, counts: IntArray) -> IntArray:
        bin_blocks = self._bin_keys >> _SORT_KEY_BITS
        job_counts = np.bincount(bin_blocks, counts).astype(np.int64)
        for block, job_count in zip(self.blocks, job_counts.tolist(), strict=True):
            if job_count != (expected := self._plan.graph.job_counts[block]):
                raise SkyledgerError(f"found {job_count} jobs of block {block}, but the plan has {expected}")
        ranks: IntArray = counts.cumsum() - 1 - (job_counts.cumsum() - job_counts)[bin_blocks]
        return ranks[self._given_bins]

    def _count_exposures(self, indexes: IntArray) -> None:
        camera, shards = self._plan.camera, self._plan.shards
        axes = self._plan.exposures.compute_axes(indexes)
        is_decided = np.zeros((len(indexes), camera.detector_count), np.bool_)
        if shards.max_order <= MAX_BOX_ORDER:
            for estimates in self._estimator.estimate_boxes(axes):
                rows = estimates.rows
                is_decided[rows] |= self._count_estimates(estimates, indexes[rows]).reshape(len(rows), -1)
        for images in split_chunks(np.flatnonzero(~is_decided), _CHUNK_IMAGES):
            row, detector = np.divmod(images, camera.detector_count)
            centers = compute_dot_products(
                axes.take(row, axis=-1), camera.center_vectors.take(detector, axis=1)
            )
            # The shard at an image's centre is always one of its readers.
            cells = compute_cells(*convert_to_ra_dec(centers), shards.max_order)
            is_candidate = self._is_reader.take(self._shard_starts.searchsorted(cells, side="right") - 1)
            is_candidate |= self._plan.cone is not None  # Unless the cone has no patch there.
            self._count_projections(indexes[row[is_candidate]], detector[is_candidate])

    def _count_estimates(self, estimates: BoxEstimates, indexes: IntArray) -> BoolArray:
        """Count the images whose bin is certain. Return a mask of those, and of those in no bin."""
        side = 1 << MAX_PATCH_ORDER
        scaled, tolerance = estimates.bounds * side, estimates.tolerance * side
        min_bounds, max_bounds = (scaled - tolerance).astype(np.int32), (scaled + tolerance).astype(np.int32)
        shift = MAX_PATCH_ORDER - self._plan.shards.max_order
        boxes = min_bounds >> shift
        is_decided: BoolArray = estimates.is_valid & (boxes == max_bounds >> shift).all(axis=(0, 1))
        is_decided &= (boxes[1] - boxes[0] <= 1).all(axis=0)
        blocks = self._classifier.classify_small_boxes(estimates.face, boxes, is_decided, indexes)

        rows = np.flatnonzero(is_decided & (blocks != OTHER_BLOCK))
        prefixes = blocks.take(rows).astype(np.int64) << _SORT_KEY_BITS
        # A nested index increases with both coordinates, so these two keys enclose the exact one.
        min_keys, max_keys = (
            prefixes | compute_center_cells(estimates.face, np.add(*bounds).take(rows, axis=1, mode="clip"))
            for bounds in (min_bounds, max_bounds)
        )
        bins = self._search_bins(min_keys)
        is_in_bin = max_keys < self._bin_keys.take(bins)
        np.add.at(self._counts, bins[is_in_bin], 1)
        is_decided[rows[~is_in_bin]] = False
        return is_decided

    def _search_bins(self, keys: IntArray) -> IntArray:
        """Equivalent to `searchsorted`, but branchless and confined to each key's block."""
        bins: IntArray = self._first_bins.take(keys >> _SORT_KEY_BITS)
        for level in reversed(range(self._search_depth)):
            step = 1 << level
            bins += step * (self._bin_keys[step - 1 :].take(bins, mode="clip") < keys)
        return bins

    def _count_projections(self, exposure_index: IntArray, detector: IntArray) -> None:
        keys = self._compute_keys(exposure_index, detector)
        images = self._number_images(exposure_index, detector)
        np.add.at(self._counts, self._find_bins(keys[keys >= 0], images[keys >= 0]), 1)

    def _compute_keys(self, exposure_index: IntArray, detector: IntArray) -> IntArray:
        """Project the images. The key is negative for an image of another block."""
        keys = np.empty(len(detector), np.int64)
        for chunk, footprints in self._expander.project_chunks(exposure_index, detector):
            blocks = self._classifier.classify_images(footprints, exposure_index[chunk])
            keys[chunk] = blocks.astype(np.int64) << _SORT_KEY_BITS | footprints.compute_sort_keys()
        return keys

    def _number_images(self, exposure_index: IntArray, detector: IntArray) -> IntArray:
        return exposure_index.astype(np.int64) * self._plan.camera.detector_count + detector

    def _find_bins(self, keys: IntArray, images: IntArray) -> IntArray:
        return self._bin_tie_breakers.searchsorted(self._compute_tie_breakers(keys, images))

    def _compute_tie_breakers(self, keys: IntArray, images: IntArray) -> IntArray:
        """Fit (key, image) into an int64 that has the same order relative to the ends of the bins."""
        bins = self._bin_keys.searchsorted(keys)
        return np.asarray(bins << _IMAGE_BITS | np.where(self._bin_keys.take(bins) == keys, images, 0))
