"""Finds the jobs of one exposure or patch, in time that depends on the local depth and not on the survey."""

import dataclasses
import re
from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.exposures import Exposures
from skyledger.plan.footprints import compute_image_footprints
from skyledger.plan.healpix import compute_cell_side
from skyledger.plan.plan import Plan
from skyledger.plan.sphere import compute_lengths, compute_unit_vectors, quantize_angles
from skyledger.system.errors import InputError

# Upper bounds: a cell's diameter in cell sides, and the radius of an image's extent in detector radii.
_CELL_DIAMETER_SIDES = 2.5
_EXTENT_RADII = 3.0
_NEAR_MISS_RADIANS = 0.001


class JobRef(NamedTuple):
    block: int
    job: int


def find_patch_job(expander: PlanExpander, patch: int) -> JobRef:
    """Raises `InputError` unless the plan has a job for `patch`."""
    plan = expander.plan
    index = int(np.searchsorted(plan.patches, patch)) if 0 <= patch <= int(plan.patches[-1]) else 0
    if int(plan.patches[index]) != patch:
        raise InputError(f"patch {patch} (order {plan.patch_order}) is not in the plan: no image overlaps it")
    starts, _ = plan.shards.compute_cell_ranges(plan.patch_order)
    shard = int(np.searchsorted(starts, patch, side="right")) - 1
    return JobRef(shard, index - int(np.searchsorted(plan.patches, starts[shard])))


def find_image_jobs(
    expander: PlanExpander, exposure_id: int | str, detector: int | None = None
) -> list[JobRef]:
    """Return the job of `detector`, or of each detector in ascending order. Raises `InputError`."""
    plan = expander.plan
    exposure_index, detectors = find_exposure(plan, exposure_id), select_detectors(plan, detector)
    blocks = find_image_blocks(plan, np.full(len(detectors), exposure_index), detectors).tolist()
    # Job numbers depend only on the order of a block's own exposures, so the others need no indexing.
    order = min(plan.shards.get_cell(plan.graph.readers[block][0])[1] for block in blocks)
    boresight = plan.exposures.compute_axes(np.array([exposure_index]))[2, :, 0]
    nearby = find_nearby_exposures(plan.exposures, boresight, 2 * compute_search_radius(plan, order))
    expander = PlanExpander(dataclasses.replace(plan, exposures=plan.exposures.select_rows(nearby)))
    jobs = {}
    for block in sorted(set(blocks), key=lambda block: len(plan.graph.readers[block])):
        images = expander.expand_image_block(block)
        for job in np.flatnonzero(images.exposure_index == nearby.searchsorted(exposure_index)).tolist():
            jobs[int(images.detector[job])] = JobRef(block, job)
    return [jobs[detector] for detector in detectors.tolist()]


def find_exposure(plan: Plan, exposure_id: int | str) -> int:
    """Return the exposure's index, or raise `InputError`. An integer id may be given as text."""
    ids, text = plan.exposures.ids, str(exposure_id)
    has_integer_ids = ids.dtype.kind == "i"
    if not has_integer_ids or re.fullmatch(r"-?[0-9]{1,19}", text):
        key = int(text) if has_integer_ids else text
        index = int(np.searchsorted(ids, key))
        if ids[index : index + 1].tolist() == [key]:
            return index
    raise InputError(f"exposure {text!r} is not in the plan, whose ids range from {ids[0]} to {ids[-1]}")


def select_detectors(plan: Plan, detector: int | None) -> IntArray:
    """Return `detector`, or all detectors if it is None. Raises `InputError`."""
    detector_count = plan.camera.detector_count
    if detector is None:
        return np.arange(detector_count)
    if not 0 <= detector < detector_count:
        raise InputError(f"detector {detector} is not in the camera; expected 0 to {detector_count - 1}")
    return np.array([detector])


def find_image_blocks(plan: Plan, exposure_index: IntArray, detector: IntArray) -> IntArray:
    """Return the block of each image, without expanding any block."""
    footprints = compute_image_footprints(plan.exposures, plan.camera, exposure_index, detector)
    extents, labels = footprints.group_by_extent(plan.shards.max_order)
    blocks = {readers: block for block, readers in enumerate(plan.graph.readers)}
    extent_readers = plan.shards.find_readers(extents, plan.shards.max_order)
    return np.array([blocks[readers] for readers in extent_readers], np.int64).take(labels)


def compute_search_radius(plan: Plan, order: int) -> float:
    """Bound the angle from the centre of a cell of `order` to the boresight of an image that touches it."""
    cell_radius = _CELL_DIAMETER_SIDES * compute_cell_side(order) / 2
    extent_radius = _EXTENT_RADII * plan.camera.detector_radius + _NEAR_MISS_RADIANS
    return cell_radius + extent_radius + plan.camera.field_radius


def find_nearby_exposures(exposures: Exposures, center: FloatArray, radius: float) -> IntArray:
    """Return ascending indexes that include each exposure within `radius` radians of the vector `center`."""
    dec_range = np.degrees(np.arcsin(np.clip(center[2], -1, 1)) + np.array([-radius, radius]))
    min_dec, max_dec = quantize_angles(np.clip(dec_range, -90, 90))
    indexes = np.flatnonzero((exposures.dec >= min_dec) & (exposures.dec <= max_dec))
    boresights = compute_unit_vectors(exposures.ra[indexes], exposures.dec[indexes])
    return indexes[compute_lengths(boresights - center[:, None]) <= radius]
