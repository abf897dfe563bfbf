"""Resolves an operator's description of jobs against the plan."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np
from pyroaring import BitMap

from skyledger.client.ids_file import IdsFile, parse_ids_file
from skyledger.client.lookup import (
    JobName,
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
    """Matches the jobs that satisfy every criterion that is given, so a further one never adds a job."""

    exposures: list[tuple[str, str | None]] = field(default_factory=list)  # With one detector, or all.
    detectors: Sequence[str] = ()
    bands: Sequence[str] = ()
    patches: list[int] = field(default_factory=list)
    ids_file: IdsFile | None = None
    stages: Sequence[str] = ()  # Empty means all.
    listed: Sequence["JobFilter"] = ()  # The rows of `ids_file`. A job must match one of these too.

    def __bool__(self) -> bool:
        return bool(self.key_columns or self.ids_file or self.listed or self.stages)

    @property
    def key_columns(self) -> set[str]:
        """The keys that a stage needs, since no criterion is ever ignored."""
        criteria = {
            "exposure_id": self.exposures,
            "detector": self.detectors or any(item is not None for _, item in self.exposures),
            "patch": self.patches,
            "band": self.bands,
        }
        return {name for name, values in criteria.items() if values}

    @property
    def names_stages(self) -> bool:
        return bool(self.stages or (self.listed and all(item.stages for item in self.listed)))

    def list_stages(self, graph: BlockGraph, candidates: Sequence[Stage] = ()) -> list[Stage]:
        """Return the stages to search, by default of all. Raises `InputError` if the keys do not fit."""
        candidates = candidates or graph.stages
        named = [find_stage(graph, name) for name in dict.fromkeys(self.stages)]
        if others := [stage.name for stage in named if stage not in candidates]:
            raise InputError(f"the options select no job of stage {others[0]}")
        stages = [stage for stage in named or candidates if self.key_columns <= _get_selectable_keys(stage)]
        if not stages or len(stages) < len(named):
            usages = (
                f"stage {stage.name}, which takes {describe_key_options(stage.dimension)}"
                for stage in named or candidates
                if stage not in stages
            )
            keys = " and ".join(sorted(self.key_columns))
            raise InputError(f"the keys {keys} select no job of {', or '.join(usages)}")
        return stages

    def resolve_ids_file(self, plan: Plan, key_columns: Mapping[str, str] | None) -> Self:
        """Return the filter with the rows of `ids_file` in `listed`, grouped by their other keys."""
        if self.ids_file is None:
            return self
        expander, stages = PlanExpander(plan), self.list_stages(plan.graph)
        groups: dict[tuple[str | None, str | None, frozenset[str]], JobFilter] = {}
        for location, name in parse_ids_file(self.ids_file, plan, key_columns):
            row = _build_row_filter(name)
            try:
                _check_row(expander, row, row.list_stages(plan.graph, stages)[0])
            except InputError as error:
                raise InputError(f"{location}: {error}") from None
            group = groups.setdefault((name.stage, name.band, frozenset(name.key_columns)), row)
            if group is not row:
                group.exposures += row.exposures
                group.patches += row.patches
        return replace(self, listed=list(groups.values()), ids_file=None)


def _get_selectable_keys(stage: Stage) -> set[str]:
    """An exposure has one band."""
    columns = set(stage.dimension.key_columns)
    return columns | {"band"} if "exposure_id" in columns else columns


def _build_row_filter(name: JobName) -> JobFilter:
    row = JobFilter(bands=[name.band] if name.band else (), stages=[name.stage] if name.stage else ())
    if name.patch is not None:
        return replace(row, patches=[name.patch], detectors=[str(name.detector)] if name.detector else ())
    return replace(row, exposures=[(str(name.exposure_id), str(name.detector) if name.detector else None)])


def _check_row(expander: PlanExpander, row: JobFilter, stage: Stage) -> None:
    """Raise `InputError` if `row` names no job of `stage`, which would otherwise go unnoticed."""
    plan = expander.plan
    for patch in row.patches:
        if not find_patch_jobs(expander, stage, patch, row.bands):
            raise InputError(f"patch {patch} has no image of band {row.bands[0]!r}")
    for exposure_id, detector in row.exposures:
        indexes, _ = find_images(plan, exposure_id, detector)
        if row.bands and not match_bands(plan, row.bands)[plan.exposures.band_codes[indexes]].any():
            raise InputError(f"exposure {exposure_id} does not have band {row.bands[0]!r}")


def select_jobs(plan: Plan, job_filter: JobFilter, within: Mapping[int, BitMap] | None) -> dict[int, BitMap]:
    """Return the matching jobs by block. With `within`, only those jobs' blocks are searched."""
    if not job_filter:
        return {}
    expander, stages = PlanExpander(plan), job_filter.list_stages(plan.graph)
    if job_filter.listed:
        listed: defaultdict[int, BitMap] = defaultdict(BitMap)
        for group in job_filter.listed:
            group_stages = group.list_stages(plan.graph, stages)
            for block, jobs in _select_from_stages(expander, group, group_stages, within).items():
                listed[block] |= jobs
        if within is None:
            _check_job_count(sum(map(len, listed.values())))
        within = listed
    return _select_from_stages(expander, job_filter, stages, within)


def _select_from_stages(
    expander: PlanExpander, job_filter: JobFilter, stages: list[Stage], within: Mapping[int, BitMap] | None
) -> dict[int, BitMap]:
    plan, graph = expander.plan, expander.plan.graph
    selected: dict[int, BitMap] = {}
    for stage in stages:
        blocks = [block for block in graph.stage_blocks[stage.name] if within is None or block in within]
        if job_filter.patches:
            for patch in job_filter.patches:
                for block, job in find_patch_jobs(expander, stage, patch, job_filter.bands):
                    selected.setdefault(block, BitMap()).add(job)
        elif not job_filter.key_columns:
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
