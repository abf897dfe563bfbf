"""Finds one plan's jobs in another plan, and compares what the jobs can see of both (R17.4)."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import BoolArray, IntArray, sort_unique
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension

NOT_FOUND = -1
_DETECTOR_BITS = 16


class JobPairs(NamedTuple):
    """Parallel arrays: jobs of one block, and the same jobs in one block of the other plan."""

    jobs: IntArray
    other_jobs: IntArray

    def select_pairs(self, mask: BoolArray | slice) -> "JobPairs":
        return JobPairs(self.jobs[mask], self.other_jobs[mask])


def find_indexes(values: NDArray[Any], targets: NDArray[Any]) -> IntArray:
    """Return the first index in `values` of each of `targets`, or `NOT_FOUND`."""
    order = values.argsort(kind="stable")
    indexes = order.take(values[order].searchsorted(targets), mode="clip")
    return np.where(values[indexes] == targets, indexes, NOT_FOUND)


def encode_image_keys(exposure_index: IntArray, detector: IntArray) -> IntArray:
    """The key is negative if either part is `NOT_FOUND`."""
    return np.asarray(exposure_index.astype(np.int64) << _DETECTOR_BITS | detector)


def select_exposures(plan: Plan, exposure_ids: Sequence[str]) -> BoolArray:
    ids = plan.exposures.ids
    if ids.dtype.kind == "i":
        return np.isin(ids, [int(text) for text in exposure_ids if text.removeprefix("-").isdecimal()])
    return np.isin(ids, exposure_ids)


def select_exposure_jobs(expander: PlanExpander, block: int, exposure_ids: Sequence[str]) -> BoolArray:
    """Return which jobs of `block` process or read an image of one of the exposures."""
    is_selected = select_exposures(expander.plan, exposure_ids)
    if expander.plan.graph.get_dimension(block) is Dimension.DETECTOR:
        return is_selected[expander.expand_image_block(block).exposure_index]
    inputs = expander.expand_shard(block)
    return np.logical_or.reduceat(is_selected[inputs.exposure_index][inputs.images], inputs.offsets[:-1])


class PlanMatcher:
    """A job's key is its patch, or its exposure id and detector name. Thread-safe."""

    def __init__(self, expander: PlanExpander, other: PlanExpander) -> None:
        self.expander = expander
        self.other = other

    def pair_jobs(self, block: int, jobs: IntArray) -> dict[int, JobPairs]:
        """Return those of `jobs` that the other plan has, by their block there."""
        if self.expander.plan.graph.get_dimension(block) is Dimension.PATCH:
            return self._pair_patch_jobs(block, jobs)
        images = self.expander.expand_image_block(block)
        exposure_index, detector = self._map_images(images.exposure_index[jobs], images.detector[jobs])
        keys = encode_image_keys(exposure_index, detector)
        rows = np.flatnonzero(keys >= 0)
        if not len(rows):
            return {}
        other_blocks, pairs = self.other.find_image_blocks(exposure_index[rows], detector[rows]), {}
        for other_block in sort_unique(other_blocks).tolist():
            selected, others = rows[other_blocks == other_block], self.other.expand_image_block(other_block)
            other_keys = encode_image_keys(others.exposure_index, others.detector)
            pairs[other_block] = JobPairs(jobs[selected], find_indexes(other_keys, keys[selected]))
        return pairs

    def find_paired_images(self, exposure_index: IntArray, detector: IntArray) -> BoolArray:
        """Return which images have a job with the same key in the other plan."""
        return encode_image_keys(*self._map_images(exposure_index, detector)) >= 0

    def map_inputs(self, exposure_index: IntArray, detector: IntArray) -> IntArray:
        """Return each image's key in the other plan, or `NOT_FOUND` unless a patch job sees it as equal."""
        plan, other = self.expander.plan, self.other.plan
        other_images = self._map_images(exposure_index, detector)
        keys = encode_image_keys(*other_images)
        band_codes = self._band_codes[plan.exposures.band_codes[exposure_index]]
        is_equal = (
            (keys >= 0)
            & (band_codes == other.exposures.band_codes[other_images[0]])
            & (plan.exposures.ids.dtype.kind == other.exposures.ids.dtype.kind)
            & (
                plan.get_detector_numbers(exposure_index, detector)
                == other.get_detector_numbers(*other_images)
            )
        )
        return np.where(is_equal, keys, NOT_FOUND)

    def find_unchanged_images(self, block: int) -> BoolArray:
        """Return which jobs of an image block have an equal exposure row and geometry in the other plan."""
        plan, other, images = self.expander.plan, self.other.plan, self.expander.expand_image_block(block)
        exposure_index, detector = images.exposure_index, images.detector
        other_index, other_detector = self._map_images(exposure_index, detector)
        is_equal = self.map_inputs(exposure_index, detector) >= 0
        for name in ("ra", "dec", "rotation", "mjd"):
            values = getattr(plan.exposures, name)[exposure_index]
            other_values = getattr(other.exposures, name)[other_index]
            is_equal &= (values == other_values) | (np.isnan(values) & np.isnan(other_values))
        is_equal &= (plan.camera.corners[detector] == other.camera.corners[other_detector]).all(axis=(1, 2))
        rows = np.flatnonzero(is_equal)
        is_equal[rows] = plan.rows.hash_rows(exposure_index[rows], detector[rows]) == other.rows.hash_rows(
            other_index[rows], other_detector[rows]
        )
        return is_equal

    def _pair_patch_jobs(self, shard: int, jobs: IntArray) -> dict[int, JobPairs]:
        other = self.other.plan
        if other.patch_order != self.expander.plan.patch_order:
            return {}
        patches, pairs = self.expander.list_patches(shard)[jobs], {}
        other_shards = sort_unique(other.shards.find_shards(patches, other.patch_order))
        for other_shard in other_shards[other_shards >= 0].tolist():
            other_jobs = find_indexes(self.other.list_patches(other_shard), patches)
            pairs[other_shard] = JobPairs(jobs, other_jobs).select_pairs(other_jobs >= 0)
        return pairs

    def _map_images(self, exposure_index: IntArray, detector: IntArray) -> tuple[IntArray, IntArray]:
        """Return the other plan's exposure indexes and detectors. Either may be `NOT_FOUND`."""
        if self.other.plan.exposures.detector_codes is None:
            codes = self.expander.plan.exposures.get_detector_codes(exposure_index, detector)
            return self._first_rows[exposure_index], self._detector_codes[codes]
        return self._image_rows[exposure_index, detector], np.zeros(len(detector), np.int16)

    @cached_property
    def _first_rows(self) -> IntArray:
        """For each exposure, the first one with its id in the other plan."""
        ids, other_ids = self.expander.plan.exposures.ids, self.other.plan.exposures.ids
        if ids.dtype.kind != other_ids.dtype.kind:
            ids, other_ids = ids.astype(str), other_ids.astype(str)
        return find_indexes(other_ids, ids)

    @cached_property
    def _detector_codes(self) -> IntArray:
        names, other_names = (
            np.array(item.plan.camera.detector_names) for item in (self.expander, self.other)
        )
        return find_indexes(other_names, names)

    @cached_property
    def _image_rows(self) -> IntArray:
        """By exposure and detector: the row of the other plan, which has one for each image."""
        plan, other = self.expander.plan, self.other.plan.exposures
        assert other.detector_codes is not None
        shape = (plan.exposure_count, plan.camera.detector_count)
        exposure_index, detector = np.indices(shape).reshape(2, -1)
        codes = self._detector_codes[plan.exposures.get_detector_codes(exposure_index, detector)]
        other_keys = encode_image_keys(find_indexes(other.ids, other.ids), other.detector_codes)
        keys = encode_image_keys(self._first_rows[exposure_index], codes)
        return find_indexes(other_keys, keys).reshape(shape)

    @cached_property
    def _band_codes(self) -> IntArray:
        names, other_names = (
            np.array(item.plan.exposures.band_names) for item in (self.expander, self.other)
        )
        return find_indexes(other_names, names)
