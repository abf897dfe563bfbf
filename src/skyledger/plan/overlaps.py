"""The edges of one patch or one exposure, by the arithmetic of expansion but without expanding a shard."""

from collections.abc import Iterator

import numpy as np

from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.plan.candidates import CandidateFinder
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan

_CHUNK_EXPOSURES = 1 << 18


def iterate_patch_inputs(plan: Plan, patch: int) -> Iterator[tuple[int, int]]:
    """Yield ascending (exposure index, detector). A deep patch's first inputs cost no more than others."""
    order = plan.patch_order
    for start in range(0, plan.exposure_count, _CHUNK_EXPOSURES):
        indexes = np.arange(start, min(start + _CHUNK_EXPOSURES, plan.exposure_count))
        exposures = plan.exposures.select_rows(indexes)
        rows, detectors = CandidateFinder(exposures, plan.camera).find_images([(patch, order)])
        indexes = indexes[rows]
        for chunk, footprints in PlanExpander(plan).project_chunks(indexes, detectors):
            images = chunk.start + sort_unique(footprints.find_overlaps(order, patch, order)[0])
            yield from zip(indexes[images].tolist(), detectors[images].tolist(), strict=True)


def list_overlapped_patches(
    plan: Plan, indexes: IntArray, detectors: IntArray, *, ignores_cone: bool = False
) -> list[list[int]]:
    """Return the ascending patches that read each image, or with `ignores_cone` those that would."""
    overlaps: set[tuple[int, int]] = set()
    for chunk, footprints in PlanExpander(plan).project_chunks(indexes, detectors):
        for face in footprints.quads:
            images, cells = footprints.find_overlaps(plan.patch_order, window_cell=face, window_order=0)
            if plan.cone and not ignores_cone:
                is_planned = plan.patches.take(plan.patches.searchsorted(cells), mode="clip") == cells
                images, cells = images[is_planned], cells[is_planned]
            overlaps.update(zip((images + chunk.start).tolist(), cells.tolist(), strict=True))
    patches: list[list[int]] = [[] for _ in detectors]
    for image, patch in sorted(overlaps):
        patches[image].append(patch)
    return patches
