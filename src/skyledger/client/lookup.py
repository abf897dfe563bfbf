"""Finds the jobs of one exposure or patch, in time that depends on the local depth and not on the survey."""

import re
from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.plan.ranks import find_job_numbers
from skyledger.system.errors import InputError

JobKey = int | tuple[int | str, int | str]  # A patch, or an exposure id and a detector.


class JobRef(NamedTuple):
    block: int
    job: int


def find_job(expander: PlanExpander, key: JobKey) -> JobRef:
    return find_patch_job(expander, key) if isinstance(key, int) else find_image_jobs(expander, *key)[0]


def find_patch_job(expander: PlanExpander, patch: int) -> JobRef:
    """Raises `InputError` unless the plan has a job for `patch`."""
    plan = expander.plan
    if not is_patch(plan, patch):
        raise InputError(f"patch {patch} (order {plan.patch_order}) is not in the plan: no image overlaps it")
    return locate_patches(plan, [patch])[0]


def is_patch(plan: Plan, patch: int) -> bool:
    index = int(np.searchsorted(plan.patches, patch)) if 0 <= patch <= int(plan.patches[-1]) else 0
    return int(plan.patches[index]) == patch


def locate_patches(plan: Plan, patches: list[int]) -> list[JobRef]:
    """Return the job of each of `patches`, which must be in the plan."""
    starts, _ = plan.shards.compute_cell_ranges(plan.patch_order)
    cells = np.array(patches, np.int64)
    shards = np.searchsorted(starts, cells, side="right") - 1
    jobs = np.searchsorted(plan.patches, cells) - np.searchsorted(plan.patches, starts[shards])
    return list(map(JobRef, shards.tolist(), jobs.tolist()))


def find_image_jobs(
    expander: PlanExpander, exposure_id: int | str, detector: int | str | None = None
) -> list[JobRef]:
    """Return the job of `detector`, or of each detector in ascending order. Raises `InputError`."""
    indexes, detectors = find_images(expander.plan, exposure_id, detector)
    blocks = expander.find_image_blocks(indexes, detectors)
    return list(map(JobRef, blocks.tolist(), find_job_numbers(expander, blocks, indexes, detectors).tolist()))


def find_images(plan: Plan, exposure_id: int | str, detector: int | str | None) -> tuple[IntArray, IntArray]:
    """Convert the survey's names to exposure and detector indexes. None selects every detector."""
    rows, detector_count = find_exposure(plan, exposure_id), plan.camera.detector_count
    indexes, detectors = np.divmod(
        np.arange(rows.start * detector_count, rows.stop * detector_count), detector_count
    )
    if detector is None:
        return indexes, detectors
    is_match = plan.exposures.get_detector_codes(indexes, detectors) == find_detector(plan, detector)
    if not is_match.any():
        raise InputError(f"detector {detector} of exposure {exposure_id} is not in the plan")
    return indexes[is_match], detectors[is_match]


def find_exposure(plan: Plan, exposure_id: int | str) -> slice:
    """Return its rows of `plan.exposures`, or raise `InputError`. An integer id may be given as text."""
    ids, text = plan.exposures.ids, str(exposure_id)
    has_integer_ids = ids.dtype.kind == "i"
    if not has_integer_ids or re.fullmatch(r"-?[0-9]{1,19}", text):
        key = int(text) if has_integer_ids else text
        index = int(np.searchsorted(ids, key))
        if ids[index : index + 1].tolist() == [key]:
            return slice(index, int(np.searchsorted(ids, key, side="right")))
    raise InputError(f"exposure {text!r} is not in the plan, whose ids range from {ids[0]} to {ids[-1]}")


def find_detector(plan: Plan, detector: int | str) -> int:
    """Return its index in the camera's names, or raise `InputError`."""
    try:
        return plan.camera.find_detector(detector)
    except ValueError as error:
        raise InputError(f"detector {detector} {error}") from None


def get_detector_labels(plan: Plan, exposure_index: IntArray, detector: IntArray) -> list[int | str]:
    """Return the name by which commands take and show each image's detector."""
    codes = plan.exposures.get_detector_codes(exposure_index, detector)
    return [plan.camera.detector_labels[code] for code in codes.tolist()]
