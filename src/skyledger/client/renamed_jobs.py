"""Finds the jobs of a new plan that replace earlier jobs under another key (R18.5)."""

import re
from collections import defaultdict
from collections.abc import Mapping
from functools import cached_property
from itertools import compress, product
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap, BitMap64

from skyledger.client.lookup import JobRef, locate_patches
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.matching import PlanMatcher, encode_image_keys, select_exposures
from skyledger.plan.plan import Plan
from skyledger.plan.ranks import find_job_numbers
from skyledger.specs.stages import Dimension

# Exposures with different ids may be one observation if their pointings and times are this close.
MAX_SEPARATION_RAD = np.radians(1 / 60)
MAX_TIME_DIFFERENCE_DAYS = 1 / 24
# With any pointings, if their times are this close. It allows for another time scale, or the mid-exposure.
MAX_TIME_CORRECTION_DAYS = 1 / 1440

_Image = tuple[int, int]  # The planner's exposure index and detector.


class Replacements(NamedTuple):
    """What becomes of jobs whose keys the new plan lacks. A job that was only removed has no entry."""

    jobs: dict[JobRef, bool]  # The replacing jobs, with whether their row or geometry changed.
    ambiguous_names: list[str]  # Describes the earlier jobs whose replacement cannot be determined.


class RenameResolver:
    def __init__(
        self, matcher: PlanMatcher, excluded_jobs: Mapping[int, BitMap], *, requires_evidence: bool = False
    ) -> None:
        """`excluded_jobs` has the earlier jobs of all exclusions, by block.

        Without `requires_evidence`, any added exposure may be a removed one if either's time is unknown.
        """
        self._requires_evidence = requires_evidence
        self._excluded_jobs = excluded_jobs
        self._earlier, self._plan = matcher.expander.plan, matcher.other.plan
        self._matcher = matcher
        self._reverse_matcher = PlanMatcher(matcher.other, matcher.expander)

    def find_replacements(self, jobs_by_block: Mapping[int, IntArray]) -> Replacements:
        """`jobs_by_block` has earlier jobs. The result omits the jobs that `PlanMatcher.pair_jobs` finds."""
        graph, result = self._earlier.graph, Replacements({}, [])
        for name, blocks in graph.stage_blocks.items():
            if not (stage_jobs := {block: jobs for block, jobs in jobs_by_block.items() if block in blocks}):
                continue
            if not self._matcher.has_stage(blocks[0]):
                result.ambiguous_names.append(f"stage {name}")
            elif (dimension := graph.get_dimension(blocks[0])) is Dimension.EXPOSURE:
                self._check_exposure_jobs(stage_jobs, result)
            elif dimension is Dimension.DETECTOR:
                self._replace_detector_jobs(name, stage_jobs, result)
            elif self._earlier.patch_order != self._plan.patch_order and dimension.has_patch:
                keys = (
                    self._matcher.expander.expand_jobs(block).select_rows(jobs)
                    for block, jobs in stage_jobs.items()
                )
                patches = np.concatenate([np.asarray(item.patch) for item in keys])
                if dimension is Dimension.PATCH:
                    self._replace_patches(name, patches, result)
                else:
                    result.ambiguous_names.extend(f"patch {patch}" for patch in np.unique(patches).tolist())
        return result

    def _check_exposure_jobs(self, jobs_by_block: Mapping[int, IntArray], result: Replacements) -> None:
        """An exposure job whose id the new plan lacks is ambiguous, unless its exposure was only removed."""
        for block, jobs in jobs_by_block.items():
            keys = self._matcher.expander.expand_jobs(block)
            paired = [pairs.jobs for pairs in self._matcher.pair_jobs(block, jobs).values()]
            rows = np.asarray(keys.exposure_index)[np.setdiff1d(jobs, np.concatenate([jobs[:0], *paired]))]
            for exposure_id in self._earlier.exposures.ids[rows].tolist():
                name = _normalize_name(exposure_id)
                images = set(_list_images(self._earlier, self._earlier_indexes[name]))
                if self._replace_images(name, images, is_whole_exposure=True) != {}:
                    result.ambiguous_names.append(f"exposure {exposure_id}")

    def _replace_detector_jobs(
        self, stage: str, jobs_by_block: Mapping[int, IntArray], result: Replacements
    ) -> None:
        indexes, detectors = self._expand_images(jobs_by_block)
        is_changed = self._select_changed_exposures(indexes, detectors)
        images_by_id: defaultdict[str, set[_Image]] = defaultdict(set)
        for image in zip(indexes[is_changed].tolist(), detectors[is_changed].tolist(), strict=True):
            images_by_id[_normalize_name(self._earlier.exposures.ids[image[0]])].add(image)
        changes: dict[_Image, bool] = {}
        for exposure_id, group in images_by_id.items():
            all_images = np.array(_list_images(self._earlier, self._earlier_indexes[exposure_id]))
            is_whole = self._excluded_images[stage].issuperset(
                BitMap64(encode_image_keys(*all_images.T).tolist())
            )
            if (found := self._replace_images(exposure_id, group, is_whole_exposure=is_whole)) is None:
                result.ambiguous_names.append(f"exposure {self._earlier.exposures.ids[min(group)[0]]}")
            else:
                changes |= found
        if changes:
            indexes, detectors = np.array(list(changes)).T
            blocks = self._matcher.other.find_image_blocks(indexes, detectors)
            numbers = find_job_numbers(self._matcher.other, blocks, indexes, detectors)
            stage_blocks = (self._plan.graph.get_parallel_block(block, stage) for block in blocks.tolist())
            result.jobs.update(
                zip(map(JobRef, stage_blocks, numbers.tolist()), changes.values(), strict=True)
            )

    def _expand_images(self, jobs_by_block: Mapping[int, IntArray]) -> tuple[IntArray, IntArray]:
        """Return the exposure indexes and detectors of earlier detector jobs."""
        blocks = [
            (self._matcher.expander.expand_image_block(block), jobs) for block, jobs in jobs_by_block.items()
        ]
        return (
            np.concatenate([images.exposure_index[jobs] for images, jobs in blocks]),
            np.concatenate([images.detector[jobs] for images, jobs in blocks]),
        )

    def _select_changed_exposures(self, indexes: IntArray, detectors: IntArray) -> BoolArray:
        """Return which earlier images are of an exposure that has lost one of them, or has gained a job."""
        earlier, plan = self._earlier, self._plan
        if earlier.camera.detector_names != plan.camera.detector_names:
            return np.ones(len(indexes), np.bool_)
        ids = earlier.exposures.ids[indexes]
        rows = np.flatnonzero(select_exposures(plan, np.unique(ids).astype(str).tolist()))
        positions, new_detectors = plan.exposures.list_images(rows, plan.camera.detector_count)
        is_added = ~self._reverse_matcher.find_paired_images(rows[positions], new_detectors)
        gaining_ids = np.unique(plan.exposures.ids[rows[positions[is_added]]]).astype(str).tolist()
        losing_ids = ids[~self._matcher.find_paired_images(indexes, detectors)]
        return np.asarray(select_exposures(earlier, gaining_ids)[indexes] | np.isin(ids, losing_ids))

    def _replace_patches(self, stage: str, patches: IntArray, result: Replacements) -> None:
        """A larger patch replaces `patches` only if it contains no other earlier patch."""
        earlier, plan = self._earlier, self._plan
        order = min(earlier.patch_order, plan.patch_order)
        earlier_shift, cells = (
            2 * (earlier.patch_order - order),
            plan.patches >> 2 * (plan.patch_order - order),
        )
        is_overlapping = np.isin(cells, patches >> earlier_shift)
        is_mixed = np.isin(cells, np.setdiff1d(earlier.patches, patches) >> earlier_shift)
        replacements = plan.patches[is_overlapping & ~is_mixed].tolist()
        for shard, job in locate_patches(plan, replacements):
            result.jobs[JobRef(plan.graph.get_parallel_block(shard, stage), job)] = True
        merged_patches = patches[np.isin(patches >> earlier_shift, cells[is_mixed])]
        result.ambiguous_names.extend(f"patch {patch}" for patch in merged_patches.tolist())

    def _replace_images(
        self, exposure_id: str, images: set[_Image], *, is_whole_exposure: bool
    ) -> dict[_Image, bool] | None:
        """Return the replacements of one exposure's `images` with whether each changed, or None."""
        earlier, plan = self._earlier, self._plan
        names = {image: _get_detector_name(earlier, image) for image in images}
        if exposure_id not in self._indexes and "/" in exposure_id:  # Plan format 2 has "EXPOSURE/DETECTOR".
            exposure_id, name = map(_normalize_name, exposure_id.rsplit("/", 1))
            names, is_whole_exposure = dict.fromkeys(images, name), False
        if exposure_id not in self._indexes:
            return self._replace_by_position(images)
        candidates = _list_images(plan, self._indexes[exposure_id])
        is_paired = self._reverse_matcher.find_paired_images(*np.array(candidates).T)
        added = {
            _get_detector_name(plan, candidates[row]): candidates[row] for row in np.flatnonzero(~is_paired)
        }
        # An image that the new cone omits is only removed.
        all_images = product(self._indexes[exposure_id], range(plan.camera.detector_count))
        paired_names = {_get_detector_name(plan, image) for image in all_images} - added.keys()
        names = {image: name for image, name in names.items() if name not in paired_names}
        changes = {
            added[name]: not self._is_unchanged(image, added[name])
            for image, name in names.items()
            if name in added
        }
        if is_whole_exposure:  # The operator may have meant the exposure, and not only these images.
            return {
                image: len(added) > 1 or not self._is_unchanged(min(images), image)
                for image in added.values()
            } | changes
        return changes if len(changes) == len(names) or not added else None

    def _replace_by_position(self, images: set[_Image]) -> dict[_Image, bool] | None:
        """An equal row that contains the earlier id proves that another column now gives the id."""
        changes = {}
        nearby = {index: self._list_nearby_images(index) for index in {image[0] for image in images}}
        for image in images:
            if candidates := nearby[image[0]]:
                values = map(_normalize_name, self._earlier.rows.get_row(*image).values())
                if _normalize_name(self._earlier.exposures.ids[image[0]]) not in values:
                    return None
                matches = [candidate for candidate in candidates if self._is_unchanged(image, candidate)]
                if len(matches) != 1:
                    return None
                changes[matches[0]] = False
        return (
            None if any(not nearby[index] and self._may_be_repointed(index) for index in nearby) else changes
        )

    def _may_be_repointed(self, earlier_index: int) -> bool:
        """Return whether an exposure with a new id may be the earlier one with another pointing."""
        mjd, indexes = self._plan.exposures.mjd, self._added_exposures[0]
        earlier_mjd = self._earlier.exposures.mjd[earlier_index]
        return bool(
            (abs(mjd[indexes] - earlier_mjd) <= MAX_TIME_CORRECTION_DAYS).any()
            or (not self._requires_evidence and np.isnan(mjd[indexes] - earlier_mjd).any())
            or not (abs(mjd[self._unexplained_rows] - earlier_mjd) > MAX_TIME_DIFFERENCE_DAYS).all()
            or (len(indexes) and earlier_index in self._rows_with_moved_text)
        )

    def _list_nearby_images(self, earlier_index: int) -> list[_Image]:
        """Return the images of the exposures with a new id or pointing that may be the earlier exposure."""
        indexes, vectors = self._added_exposures
        vector = self._earlier.exposures.compute_axes(np.array([earlier_index]))[2]
        rows = slice(*vectors[2].searchsorted(vector[2] + [-MAX_SEPARATION_RAD, MAX_SEPARATION_RAD]))
        indexes = indexes[rows][np.linalg.norm(vectors[:, rows] - vector, axis=0) <= MAX_SEPARATION_RAD]
        differences = abs(self._plan.exposures.mjd[indexes] - self._earlier.exposures.mjd[earlier_index])
        return _list_images(self._plan, indexes[~(differences > MAX_TIME_DIFFERENCE_DAYS)].tolist())

    def _find_moved_ids(self) -> set[str]:
        """Return the ids whose pointings in the two plans differ by more than `MAX_SEPARATION_RAD`."""
        ids = list(self._indexes.keys() & self._earlier_indexes.keys())
        vectors, earlier_vectors = (
            plan.exposures.compute_axes(np.array([indexes[key][0] for key in ids], np.int64))[2]
            for plan, indexes in ((self._plan, self._indexes), (self._earlier, self._earlier_indexes))
        )
        return set(compress(ids, np.linalg.norm(vectors - earlier_vectors, axis=0) > MAX_SEPARATION_RAD))

    def _is_unchanged(self, image: _Image, replacement: _Image) -> bool:
        return _describe_image(self._earlier, image) == _describe_image(self._plan, replacement)

    @cached_property
    def _excluded_images(self) -> dict[str, BitMap64]:
        """By detector stage: `encode_image_keys` of all earlier exclusions."""
        graph, images = self._earlier.graph, defaultdict[str, BitMap64](BitMap64)
        for block, jobs in self._excluded_jobs.items():
            if graph.get_dimension(block) is Dimension.DETECTOR:
                keys = encode_image_keys(*self._expand_images({block: np.array(jobs.to_array(), np.int64)}))
                images[graph.get_stage_name(block)].update(keys.tolist())
        return images

    @cached_property
    def _removed_rows(self) -> list[int]:
        return [
            row
            for key in self._earlier_indexes.keys() - self._indexes.keys()
            for row in self._earlier_indexes[key]
        ]

    @cached_property
    def _unexplained_rows(self) -> IntArray:
        """If some exposures have evidently been renumbered: the added rows that are none of those."""
        indexes = self._added_exposures[0]
        removed = set(_list_pointings(self._earlier, np.array(self._removed_rows, np.int64)))
        is_renumbered = np.array([item in removed for item in _list_pointings(self._plan, indexes)], np.bool_)
        return indexes[~is_renumbered] if is_renumbered.any() else indexes[:0]

    @cached_property
    def _rows_with_moved_text(self) -> set[int]:
        """The removed rows of excluded jobs with a text, such as a path, that only one added exposure has."""
        earlier, rows_by_text, removed_rows = self._earlier, defaultdict(set), set(self._removed_rows)
        for block, jobs in self._excluded_jobs.items():
            keys = self._matcher.expander.expand_jobs(block).select_rows(np.array(jobs.to_array(), np.int64))
            if keys.exposure_index is None:
                continue
            detectors = np.zeros(len(keys), np.int16) if keys.detector is None else keys.detector
            for image in zip(keys.exposure_index.tolist(), detectors.tolist(), strict=True):
                for value in earlier.rows.get_row(*image).values() if image[0] in removed_rows else ():
                    if isinstance(value, str):
                        rows_by_text[value].add(image[0])
        ids_by_text = defaultdict(set)
        for text, index in self._plan.rows.find_texts(rows_by_text.keys()):
            ids_by_text[text].add(self._plan.exposures.ids[index])
        added_ids = set(self._plan.exposures.ids[self._added_exposures[0]])
        texts = (text for text, ids in ids_by_text.items() if len(ids) == 1 and ids <= added_ids)
        return {row for text in texts for row in rows_by_text[text]}

    @cached_property
    def _earlier_indexes(self) -> dict[str, list[int]]:
        return _index_exposures(self._earlier)

    @cached_property
    def _indexes(self) -> dict[str, list[int]]:
        return _index_exposures(self._plan)

    @cached_property
    def _added_exposures(self) -> tuple[IntArray, FloatArray]:
        """The indexes and boresight vectors of exposures with a new id or pointing, sorted by declination."""
        added_ids = self._indexes.keys() - self._earlier_indexes.keys() | self._find_moved_ids()
        indexes = np.array([index for key in added_ids for index in self._indexes[key]], np.int64)
        vectors = self._plan.exposures.compute_axes(indexes)[2]
        order = vectors[2].argsort()
        return indexes[order], vectors[:, order]


def _normalize_name(name: object) -> str:
    """Ignore letter case, and an integer's leading zeros and zero decimals."""
    text = str(name).casefold()
    return match[1] if (match := re.fullmatch(r"0*(\d+)(\.0*)?", text)) else text


def _index_exposures(plan: Plan) -> dict[str, list[int]]:
    indexes: dict[str, list[int]] = {}
    for index, exposure_id in enumerate(plan.exposures.ids.tolist()):
        indexes.setdefault(_normalize_name(exposure_id), []).append(index)
    return indexes


def _list_images(plan: Plan, indexes: list[int]) -> list[_Image]:
    """Omit those outside the plan's cone, which have no job."""
    positions, detectors = plan.exposures.list_images(np.array(indexes, np.int64), plan.camera.detector_count)
    return [
        (indexes[position], detector)
        for position, detector in zip(positions, detectors.tolist(), strict=True)
    ]


def _list_pointings(plan: Plan, indexes: IntArray) -> list[tuple[int, ...]]:
    exposures = plan.exposures
    columns = (exposures.ra, exposures.dec, exposures.rotation, exposures.mjd.view(np.int64))  # NaN is equal.
    return list(zip(*(column[indexes].tolist() for column in columns), strict=True))


def _get_detector_name(plan: Plan, image: _Image) -> str:
    code = plan.exposures.get_detector_codes(*np.array([image]).T).item()
    return _normalize_name(plan.camera.detector_names[code])


def _describe_image(plan: Plan, image: _Image) -> str:
    """Return a text that is equal for images with equal rows and geometry, even if a value is NaN."""
    (index, detector), exposures = image, plan.exposures
    pointing = [
        column.item(index) for column in (exposures.ra, exposures.dec, exposures.rotation, exposures.mjd)
    ]
    band = exposures.band_names[exposures.band_codes[index]]
    return repr((pointing, band, plan.camera.corners[detector].tolist(), plan.rows.get_row(*image)))
