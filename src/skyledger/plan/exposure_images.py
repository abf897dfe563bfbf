"""Finds the detector jobs of an exposure block's images.

A job's number depends on all images of its block, and an exposure block touches up to hundreds of blocks.
Expanding each would project a deep field's images many times, so one pass projects each nearby image once.
"""

from collections import defaultdict
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray, split_chunks
from skyledger.plan.candidates import CandidateFinder
from skyledger.plan.classification import OTHER_BLOCK, ImageClassifier
from skyledger.plan.footprints import project_in_chunks
from skyledger.plan.healpix import compute_cells
from skyledger.plan.plan import Plan
from skyledger.plan.sphere import convert_to_degrees
from skyledger.system.errors import SkyledgerError

_CHUNK_IMAGES = 48_000
_BATCH_IMAGES = 500_000
_IMAGE_BITS = np.uint64(34)  # Holds `limits.IMAGE_JOBS`. A sort key has the other 30.

# By image block, parts of its jobs: each image's sort key, followed by its number in the whole plan.
_BlockKeys = dict[int, list[NDArray[np.uint64]]]


def locate_exposure_images(
    plan: Plan, rows: IntArray, blocks: list[int]
) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
    """Return the image block and job of each of `Exposures.list_images(rows)`, for ascending `rows`.

    `blocks` is a superset of their blocks.
    """
    keys = _compute_block_keys(plan, rows, blocks)
    regions = ([plan.shards.get_cell(shard) for shard in plan.graph.image_shards[block]] for block in keys)
    nearby_rows = CandidateFinder(plan.exposures, plan.camera).find_region_exposures(regions)
    other_keys = _compute_block_keys(plan, np.setdiff1d(nearby_rows, rows, assume_unique=True), list(keys))

    detector_count = plan.camera.detector_count
    row_indexes = np.full(plan.exposure_count, -1, np.int32)
    row_indexes[rows] = np.arange(len(rows))
    block_column, job_column = np.empty((2, len(rows) * detector_count), np.int32)
    has_job = plan.exposures.has_jobs(rows[:, None], np.arange(detector_count)).ravel()
    if sum(len(part) for parts in keys.values() for part in parts) != np.count_nonzero(has_job):
        raise SkyledgerError("an exposure block expands to an image that is in none of its input blocks")
    for block in list(keys):
        images = np.sort(np.concatenate(keys.pop(block) + other_keys.pop(block, [])))
        if len(images) != (job_count := plan.graph.job_counts[block]):
            raise SkyledgerError(f"block {block} expands to {len(images)} jobs, but the plan has {job_count}")
        images &= (np.uint64(1) << _IMAGE_BITS) - np.uint64(1)
        row, detector = np.divmod(images.view(np.int64), detector_count)
        jobs = np.flatnonzero((indexes := row_indexes.take(row)) >= 0)
        positions = indexes[jobs].astype(np.int64) * detector_count + detector[jobs]
        block_column[positions], job_column[positions] = block, jobs
    return block_column[has_job], job_column[has_job]


def _compute_block_keys(plan: Plan, rows: IntArray, blocks: list[int]) -> _BlockKeys:
    """Project all images of the exposure `rows`, and omit those that are in none of `blocks`."""
    classifier, detector_count = ImageClassifier(plan, blocks), plan.camera.detector_count
    block_keys: _BlockKeys = defaultdict(list)
    # A chunk that is compact on the sky has few faces and extents. The order does not affect the result.
    ra, dec = convert_to_degrees(plan.exposures.ra[rows]), convert_to_degrees(plan.exposures.dec[rows])
    rows = rows[compute_cells(ra, dec, plan.patch_order).argsort()]
    for batch in split_chunks(rows, _BATCH_IMAGES // detector_count + 1):
        exposure_index = np.repeat(batch.astype(np.int64), detector_count)
        detector = np.tile(np.arange(detector_count), len(batch))
        keys = (exposure_index * detector_count + detector).view(np.uint64)
        indexes = np.empty(len(keys), np.min_scalar_type(-len(blocks)))  # A small type gets a radix sort.
        chunks = project_in_chunks(plan.exposures, plan.camera, exposure_index, detector, _CHUNK_IMAGES)
        for chunk, footprints in chunks:
            indexes[chunk] = classifier.classify_images(footprints, exposure_index[chunk])
            keys[chunk] |= footprints.compute_sort_keys().view(np.uint64) << _IMAGE_BITS
        selected = np.flatnonzero(indexes != OTHER_BLOCK)
        keys = keys[selected[indexes[selected].argsort(kind="stable")]]
        offsets = np.cumsum([0, *np.bincount(indexes[selected], minlength=len(blocks))]).tolist()
        for block, (start, stop) in zip(blocks, pairwise(offsets), strict=True):
            if stop > start:
                block_keys[block].append(keys[start:stop])
    return block_keys
