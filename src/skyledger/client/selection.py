"""Resolves an operator's description of jobs against the plan."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np
from pyroaring import BitMap

from skyledger.client.ids_file import IdsFile, parse_ids_file
from skyledger.client.lookup import (
    describe_key_options,
    find_detector,
    find_exposure,
    find_images,
    find_patch_jobs,
    find_stage,
    match_bands,
)
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import Plan
from skyledger.plan.ranks import find_job_numbers
from skyledger.specs.stages import Dimension, Stage
from skyledger.system.errors import InputError

MAX_SELECTED_JOBS = 5_000_000  # Without a restriction to failed jobs. Every registry node keeps exclusions.
_MAX_LOCATED_IMAGES = 100_000  # A larger selection is tested against the failed jobs' blocks instead.


@dataclass
class JobFilter:
    """Matches the jobs of `patches`, and those that satisfy every one of the other criteria that is given.

    `bands` also restricts the patch-band jobs of `patches`. `stages` alone matches all their jobs.
    """

    exposures: list[tuple[str, str | None]] = field(default_factory=list)  # With one detector, or all.
    detectors: Sequence[str] = ()
    bands: Sequence[str] = ()
    patches: list[int] = field(default_factory=list)
    ids_file: IdsFile | None = None
    stages: Sequence[str] = ()  # Empty means all.

    def __bool__(self) -> bool:
        return bool(self.patches or self.ids_file or self.stages) or self.has_image_criteria

    @property
    def has_image_criteria(self) -> bool:
        return bool(self.exposures or self.detectors or self.bands)

    def applies_to(self, dimension: Dimension) -> bool:
        """Return whether the criteria can select a job of `dimension`."""
        if not (self.patches or self.has_image_criteria):
            return True
        has_detectors = bool(self.detectors) or any(item is not None for _, item in self.exposures)
        return {
            Dimension.DETECTOR: self.has_image_criteria,
            Dimension.EXPOSURE: self.has_image_criteria and not has_detectors,
            Dimension.SURVEY: False,
            Dimension.PATCH_BAND: bool(self.patches) or not (self.exposures or self.detectors),
            Dimension.PATCH: bool(self.patches),
        }[dimension]

    def list_stages(self, graph: BlockGraph) -> list[Stage]:
        """Return the stages of which it can select a job. Raises `InputError` for any other of `stages`."""
        named = [find_stage(graph, name) for name in dict.fromkeys(self.stages)]
        for stage in named:
            if not self.applies_to(stage.dimension):
                raise InputError(
                    f"the options select no job of stage {stage.name}, which has the dimension "
                    f"{stage.dimension} and takes {describe_key_options(stage.dimension)}"
                )
        return named or [stage for stage in graph.stages if self.applies_to(stage.dimension)]

    def resolve_ids_file(self, plan: Plan, key_columns: Mapping[str, str] | None) -> Self:
        """Return the filter with the rows of `ids_file` in `exposures` and `patches`."""
        if self.ids_file is None:
            return self
        exposures, patches = parse_ids_file(self.ids_file, plan, key_columns)
        return replace(
            self, exposures=self.exposures + exposures, patches=self.patches + patches, ids_file=None
        )


def select_jobs(plan: Plan, job_filter: JobFilter, within: Mapping[int, BitMap] | None) -> dict[int, BitMap]:
    """Return the matching jobs by block. With `within`, only those jobs' blocks are searched."""
    expander, graph = PlanExpander(plan), plan.graph
    selected: dict[int, BitMap] = {}
    for stage in job_filter.list_stages(graph) if job_filter else ():
        blocks = [block for block in graph.stage_blocks[stage.name] if within is None or block in within]
        if stage.dimension.has_patch and job_filter.patches:
            for patch in job_filter.patches:
                for block, job in find_patch_jobs(expander, stage, patch, job_filter.bands):
                    selected.setdefault(block, BitMap()).add(job)
        elif not job_filter.has_image_criteria:
            if within is None:
                _check_job_count(graph.stage_job_counts[stage.name])
            selected |= {block: BitMap(range(graph.job_counts[block])) for block in blocks}
        elif stage.dimension is Dimension.PATCH_BAND:
            is_allowed = match_bands(plan, job_filter.bands)
            for block in blocks:
                selected[block] = _convert_mask(is_allowed[expander.expand_jobs(block).band_code])
        elif stage.dimension is Dimension.EXPOSURE:
            is_allowed = _ImageMatcher(plan, job_filter).match_exposures()
            for block in blocks:
                selected[block] = _convert_mask(is_allowed[expander.expand_jobs(block).exposure_index])
        elif (matcher := _ImageMatcher(plan, job_filter)).count_images() > _MAX_LOCATED_IMAGES and (
            within is not None
        ):
            selected |= _filter_blocks(expander, matcher, blocks)
        else:
            selected |= _locate_images(expander, stage, *matcher.list_images(), blocks)
    if within is not None:
        selected = {block: jobs & within[block] for block, jobs in selected.items() if block in within}
    return {block: jobs for block, jobs in selected.items() if jobs}


def _convert_mask(is_match: BoolArray) -> BitMap:
    return BitMap(np.flatnonzero(is_match).tolist())


def _check_job_count(job_count: int) -> None:
    if job_count > MAX_SELECTED_JOBS:
        raise InputError(
            f"the selection has {job_count:,} jobs; the limit is {MAX_SELECTED_JOBS:,}. "
            "Narrow it, or submit a campaign without those exposures"
        )


def _filter_blocks(expander: PlanExpander, matcher: "_ImageMatcher", blocks: list[int]) -> dict[int, BitMap]:
    """The cost depends only on `blocks`, which suits a broad criterion such as a band."""
    selected = {}
    # Expanding an interior block also caches the border blocks that follow it in this order.
    for block in sorted(blocks, key=expander.plan.graph.get_shards):
        images = expander.expand_image_block(block)
        selected[block] = _convert_mask(matcher.match_images(images.exposure_index, images.detector))
    return selected


def _locate_images(
    expander: PlanExpander,
    stage: Stage,
    exposure_index: IntArray,
    detector: IntArray,
    allowed_blocks: list[int],
) -> dict[int, BitMap]:
    blocks = expander.find_image_blocks(exposure_index, detector)
    graph = expander.plan.graph
    rows = np.isin(blocks, list(map(graph.get_image_block, allowed_blocks)))
    jobs = find_job_numbers(expander, blocks[rows], exposure_index[rows], detector[rows])
    selected: defaultdict[int, BitMap] = defaultdict(BitMap)
    for block, job in zip(blocks[rows].tolist(), jobs.tolist(), strict=True):
        selected[block].add(job)
    return {graph.get_parallel_block(block, stage.name): jobs for block, jobs in selected.items()}


class _ImageMatcher:
    def __init__(self, plan: Plan, job_filter: JobFilter) -> None:
        self._detector_count = plan.camera.detector_count
        is_name_allowed = np.full(len(plan.camera.detector_names), not job_filter.detectors)
        is_name_allowed[[find_detector(plan, detector) for detector in job_filter.detectors]] = True
        self._is_detector_allowed = is_name_allowed
        self._is_exposure_allowed = match_bands(plan, job_filter.bands).take(plan.exposures.band_codes)
        if (codes := plan.exposures.detector_codes) is not None:
            self._is_detector_allowed = np.full(1, True)
            self._is_exposure_allowed &= is_name_allowed[codes]
        self._is_whole_exposure = np.full(plan.exposure_count, not job_filter.exposures)
        keys = []
        for exposure_id, named_detector in job_filter.exposures:
            if named_detector is None:
                self._is_whole_exposure[find_exposure(plan, exposure_id)] = True
            else:
                index, detector = find_images(plan, exposure_id, named_detector)
                keys.append(index.item() * self._detector_count + detector.item())
        self._image_keys = np.array(keys, np.int64)

    def match_exposures(self) -> BoolArray:
        is_match: BoolArray = self._is_whole_exposure & self._is_exposure_allowed
        return is_match

    def match_images(self, exposure_index: IntArray, detector: IntArray) -> BoolArray:
        keys = exposure_index.astype(np.int64) * self._detector_count + detector
        is_named = self._is_whole_exposure[exposure_index] | np.isin(keys, self._image_keys)
        is_match: BoolArray = (
            is_named & self._is_exposure_allowed[exposure_index] & self._is_detector_allowed[detector]
        )
        return is_match

    def count_images(self) -> int:
        """Return an upper bound on the number of matches."""
        exposure_count = np.count_nonzero(self.match_exposures())
        return int(exposure_count * self._is_detector_allowed.sum()) + len(self._image_keys)

    def list_images(self) -> tuple[IntArray, IntArray]:
        """Return the exposure index and the detector of each match."""
        _check_job_count(self.count_images())
        exposures = np.flatnonzero(self.match_exposures())
        detectors = np.flatnonzero(self._is_detector_allowed)
        keys = np.append(np.add.outer(exposures * self._detector_count, detectors), self._image_keys)
        exposure_index, detector = np.divmod(keys, self._detector_count)
        is_match = self.match_images(exposure_index, detector)
        return exposure_index[is_match], detector[is_match]
