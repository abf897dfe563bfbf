"""Resolves an operator's description of jobs against the plan."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np
from pyroaring import BitMap

from skyledger.client.ids_file import IdsFile, parse_ids_file
from skyledger.client.lookup import find_detector, find_exposure, find_images, find_patch_job
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.plan.ranks import find_job_numbers
from skyledger.system.errors import InputError

MAX_SELECTED_JOBS = 5_000_000  # Without a restriction to failed jobs. Every registry node keeps exclusions.
_MAX_LOCATED_IMAGES = 100_000  # A larger selection is tested against the failed jobs' blocks instead.


@dataclass
class JobFilter:
    """Matches `patches`, and the images that satisfy every one of the other criteria that is given."""

    exposures: list[tuple[str, str | None]] = field(default_factory=list)  # With one detector, or all.
    detectors: Sequence[str] = ()
    bands: Sequence[str] = ()
    patches: list[int] = field(default_factory=list)
    ids_file: IdsFile | None = None

    def __bool__(self) -> bool:
        return bool(self.patches or self.ids_file) or self.has_image_criteria

    @property
    def has_image_criteria(self) -> bool:
        return bool(self.exposures or self.detectors or self.bands)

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
    expander = PlanExpander(plan)
    selected: dict[int, BitMap] = {}
    for patch in job_filter.patches:
        block, job = find_patch_job(expander, patch)
        selected.setdefault(block, BitMap()).add(job)
    if job_filter.has_image_criteria:
        matcher, graph = _ImageMatcher(plan, job_filter), plan.graph
        blocks = None if within is None else [block for block in within if graph.readers[block]]
        if blocks is not None and matcher.count_images() > _MAX_LOCATED_IMAGES:
            selected |= _filter_blocks(expander, matcher, blocks)
        else:
            selected |= _locate_images(expander, *matcher.list_images(), blocks)
    if within is not None:
        selected = {block: jobs & within[block] for block, jobs in selected.items() if block in within}
    return {block: jobs for block, jobs in selected.items() if jobs}


def _filter_blocks(expander: PlanExpander, matcher: "_ImageMatcher", blocks: list[int]) -> dict[int, BitMap]:
    """The cost depends only on `blocks`, which suits a broad criterion such as a band."""
    selected = {}
    # Expanding an interior block also caches the border blocks that follow it in this order.
    for block in sorted(blocks, key=expander.plan.graph.readers.__getitem__):
        images = expander.expand_image_block(block)
        is_match = matcher.match_images(images.exposure_index, images.detector)
        selected[block] = BitMap(np.flatnonzero(is_match).tolist())
    return selected


def _locate_images(
    expander: PlanExpander, exposure_index: IntArray, detector: IntArray, allowed_blocks: list[int] | None
) -> dict[int, BitMap]:
    blocks = expander.find_image_blocks(exposure_index, detector)
    rows = slice(None) if allowed_blocks is None else np.isin(blocks, allowed_blocks)
    jobs = find_job_numbers(expander, blocks[rows], exposure_index[rows], detector[rows])
    selected: defaultdict[int, BitMap] = defaultdict(BitMap)
    for block, job in zip(blocks[rows].tolist(), jobs.tolist(), strict=True):
        selected[block].add(job)
    return selected


class _ImageMatcher:
    def __init__(self, plan: Plan, job_filter: JobFilter) -> None:
        self._detector_count = plan.camera.detector_count
        is_name_allowed = np.full(len(plan.camera.detector_names), not job_filter.detectors)
        is_name_allowed[[find_detector(plan, detector) for detector in job_filter.detectors]] = True
        self._is_detector_allowed = is_name_allowed
        self._is_exposure_allowed = _match_bands(plan, job_filter.bands)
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

    def match_images(self, exposure_index: IntArray, detector: IntArray) -> BoolArray:
        keys = exposure_index.astype(np.int64) * self._detector_count + detector
        is_named = self._is_whole_exposure[exposure_index] | np.isin(keys, self._image_keys)
        is_match: BoolArray = (
            is_named & self._is_exposure_allowed[exposure_index] & self._is_detector_allowed[detector]
        )
        return is_match

    def count_images(self) -> int:
        """Return an upper bound on the number of matches."""
        exposure_count = np.count_nonzero(self._is_whole_exposure & self._is_exposure_allowed)
        return int(exposure_count * self._is_detector_allowed.sum()) + len(self._image_keys)

    def list_images(self) -> tuple[IntArray, IntArray]:
        """Return the exposure index and the detector of each match."""
        if (job_count := self.count_images()) > MAX_SELECTED_JOBS:
            raise InputError(
                f"the selection has {job_count:,} jobs; the limit is {MAX_SELECTED_JOBS:,}. "
                "Narrow it, or submit a campaign without those exposures"
            )
        exposures = np.flatnonzero(self._is_whole_exposure & self._is_exposure_allowed)
        detectors = np.flatnonzero(self._is_detector_allowed)
        keys = np.append(np.add.outer(exposures * self._detector_count, detectors), self._image_keys)
        exposure_index, detector = np.divmod(keys, self._detector_count)
        is_match = self.match_images(exposure_index, detector)
        return exposure_index[is_match], detector[is_match]


def _match_bands(plan: Plan, bands: Sequence[str]) -> BoolArray:
    names = plan.exposures.band_names
    for band in bands:
        if band not in names:
            raise InputError(f"band {band!r} is not in the plan, whose bands are {list(names)}")
    return np.array([name in bands or not bands for name in names]).take(plan.exposures.band_codes)
