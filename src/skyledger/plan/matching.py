"""Finds one plan's jobs in another plan, and compares what the jobs can see of both (R17.4)."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import BoolArray, IntArray, sort_unique
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_keys import JobKeys
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension

NOT_FOUND = -1
_DETECTOR_BITS = 16


class JobPairs(NamedTuple):
    """Parallel arrays: jobs of one block, and the same jobs in one block of the other plan."""

    jobs: IntArray
    other_jobs: IntArray

    def select_pairs(self, selection: BoolArray | IntArray | slice) -> "JobPairs":
        return JobPairs(self.jobs[selection], self.other_jobs[selection])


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


def select_exposure_jobs(
    expander: PlanExpander, block: int, exposure_ids: Sequence[str], bands: Sequence[str] = ()
) -> BoolArray:
    """Return which jobs of `block` cover an image of one of the exposures, and of `bands` if it has any."""
    plan, graph = expander.plan, expander.plan.graph
    is_selected = np.isin(plan.exposures.band_names, bands or plan.exposures.band_names)[
        plan.exposures.band_codes
    ]
    if exposure_ids or not bands:
        is_selected &= select_exposures(plan, exposure_ids)
    dimension = graph.get_dimension(block)
    if dimension is Dimension.DETECTOR:
        return is_selected[expander.expand_image_block(block).exposure_index]
    if dimension is Dimension.SURVEY:
        return np.array([is_selected.any()])
    if dimension is Dimension.EXPOSURE:
        return np.isin(
            np.asarray(expander.expand_jobs(block).exposure_index), plan.exposures.first_rows[is_selected]
        )
    images = expander.expand_inputs(block, graph.stages[0].name)
    return np.logical_or.reduceat(is_selected[images.keys.exposure_index][images.rows], images.offsets[:-1])


class PlanMatcher:
    """A job's key is its stage, and its patch, band, exposure id and detector name. Thread-safe."""

    def __init__(self, expander: PlanExpander, other: PlanExpander) -> None:
        self.expander = expander
        self.other = other

    def has_stage(self, block: int) -> bool:
        """Whether the other plan has a stage with the name and the dimension of this block's."""
        stage = self.expander.plan.graph.get_stage(block)
        other_stage = self.other.plan.graph.stages_by_name.get(stage.name)
        return other_stage is not None and other_stage.dimension is stage.dimension

    def pair_jobs(self, block: int, jobs: IntArray) -> dict[int, JobPairs]:
        """Return those of `jobs` that the other plan has, by their block there."""
        if not self.has_stage(block):
            return {}
        stage, other = self.expander.plan.graph.get_stage(block), self.other.plan
        keys = self._map_keys(self.expander.expand_jobs(block).select_rows(jobs))
        rows = np.flatnonzero(keys.encode_keys() >= 0)
        if not len(rows):
            return {}
        jobs, keys = jobs[rows], keys.select_rows(rows)
        if keys.patch is not None:
            offsets = other.shards.find_shards(keys.patch, other.patch_order)
        elif keys.exposure_index is None:
            offsets = np.zeros(1, np.int64)
        elif keys.detector is None:
            offsets = other.exposure_blocks[keys.exposure_index]
        else:
            offsets = (
                self.other.find_image_blocks(keys.exposure_index, keys.detector) - other.graph.shard_count
            )
        pairs, values = {}, keys.encode_keys()
        for offset in sort_unique(offsets[offsets >= 0]).tolist():
            other_block, rows = (
                other.graph.stage_blocks[stage.name][offset],
                np.flatnonzero(offsets == offset),
            )
            other_jobs = find_indexes(self.other.expand_jobs(other_block).encode_keys(), values[rows])
            pairs[other_block] = JobPairs(jobs[rows], other_jobs).select_pairs(other_jobs >= 0)
        return pairs

    def find_paired_images(self, exposure_index: IntArray, detector: IntArray) -> BoolArray:
        """Return which images have a job with the same key in the other plan."""
        mapped = self._map_images(exposure_index, detector)
        is_paired = encode_image_keys(*mapped) >= 0
        is_paired[is_paired] = self.other.plan.exposures.has_jobs(*(item[is_paired] for item in mapped))
        return is_paired

    def map_inputs(self, keys: JobKeys) -> IntArray:
        """Return `encode_keys` in the other plan, or `NOT_FOUND` unless a reader sees the key as equal."""
        plan, other, mapped = self.expander.plan, self.other.plan, self._map_keys(keys)
        values = mapped.encode_keys()
        is_equal = values >= 0
        if (rows := keys.exposure_index) is not None and (other_rows := mapped.exposure_index) is not None:
            is_equal &= (
                self._band_codes[plan.exposures.band_codes[rows]] == other.exposures.band_codes[other_rows]
            )
            is_equal &= plan.exposures.ids.dtype.kind == other.exposures.ids.dtype.kind
            if keys.detector is not None and mapped.detector is not None:
                numbers = plan.get_detector_numbers(rows, keys.detector)
                is_equal &= numbers == other.get_detector_numbers(other_rows, mapped.detector)
        return np.where(is_equal, values, NOT_FOUND)

    def find_unchanged_jobs(self, block: int) -> BoolArray:
        """Return which jobs get the same row and geometry from the other plan. Inputs are not compared."""
        plan, other, keys = self.expander.plan, self.other.plan, self.expander.expand_jobs(block)
        mapped = self._map_keys(keys)
        if (exposure_index := keys.exposure_index) is None or (other_index := mapped.exposure_index) is None:
            return np.ones(len(keys), np.bool_)
        is_equal = self.map_inputs(keys) >= 0
        for name in ("ra", "dec", "rotation", "mjd"):
            values = getattr(plan.exposures, name)[exposure_index]
            other_values = getattr(other.exposures, name)[other_index]
            is_equal &= (values == other_values) | (np.isnan(values) & np.isnan(other_values))
        if (detector := keys.detector) is None or (other_detector := mapped.detector) is None:
            detector = other_detector = np.zeros(len(keys), np.int16)  # An exposure job sees this one's row.
        else:
            is_equal &= (plan.camera.corners[detector] == other.camera.corners[other_detector]).all(
                axis=(1, 2)
            )
        rows = np.flatnonzero(is_equal)
        is_equal[rows] = plan.rows.hash_rows(exposure_index[rows], detector[rows]) == other.rows.hash_rows(
            other_index[rows], other_detector[rows]
        )
        return is_equal

    def has_same_table_rules(self, block: int) -> bool:
        """R24: whether both plans allow a detector job's rows in the same patches. True for other jobs."""
        plan, stage = self.expander.plan, self.expander.plan.graph.get_stage(block)
        if stage.dimension is not Dimension.DETECTOR or not plan.pipeline.stages[stage.name].tables:
            return True
        plans = plan, self.other.plan
        return (
            len({(item.patch_order, item.camera.margin, item.camera.has_rounded_margin) for item in plans})
            == 1
        )

    def _map_keys(self, keys: JobKeys) -> JobKeys:
        """Return `keys` with the other plan's indexes. Any value may be `NOT_FOUND`."""
        if keys.patch is not None:
            has_same_order = self.other.plan.patch_order == self.expander.plan.patch_order
            return JobKeys(
                len(keys),
                patch=keys.patch if has_same_order else np.full(len(keys), NOT_FOUND),
                band_code=None if keys.band_code is None else self._band_codes[keys.band_code],
            )
        if keys.exposure_index is None:
            return keys
        if keys.detector is None:
            return JobKeys(len(keys), self._first_rows[keys.exposure_index])
        return JobKeys(len(keys), *self._map_images(keys.exposure_index, keys.detector))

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
