"""Recounts each stage's jobs by a multiset hash of their keys.

This catches an error in the plan's expansion, which would affect workers and audit alike. A missing or
repeated job goes unnoticed with a probability of 2**-64.
"""

import numpy as np

from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.plan.job_keys import JobKeys, list_patch_bands
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension, Stage

HASH_MODULUS = 1 << 64


def hash_block_keys(plan: Plan, block: int, keys: JobKeys) -> int:
    """The hashes of a stage's blocks sum to that of `describe_stage_keys`, modulo `HASH_MODULUS`."""
    if keys.exposure_index is None or keys.detector is None:
        return _hash_multiset(keys.encode_keys())
    # Each block subtracts its own part of `range(image_count)`, which is too long for one process.
    first_key = sum(plan.graph.job_counts[block - plan.graph.get_offset(block) : block])
    images = keys.exposure_index.astype(np.int64) * plan.camera.detector_count + keys.detector
    return (_hash_multiset(images) - _hash_multiset(first_key + np.arange(len(keys)))) % HASH_MODULUS


def describe_stage_keys(plan: Plan, stage: Stage) -> tuple[int, int, str]:
    """Return the number of jobs that `stage` must have, their hash, and what they stand for."""
    if stage.dimension is Dimension.DETECTOR:
        counts = plan.exposure_count, plan.camera.detector_count
        omitted, image_count = plan.exposures.list_omitted_images(counts[1]), counts[0] * counts[1]
        job_count = image_count - len(omitted)
        key_hash = (
            _hash_multiset(np.arange(job_count, image_count)) - _hash_multiset(omitted)
        ) % HASH_MODULUS
        return (
            job_count,
            key_hash,
            "{} exposures x {} detectors".format(*counts) + " in sky.cone" * bool(plan.cone),
        )
    keys = JobKeys(1)
    if stage.dimension is Dimension.EXPOSURE:
        keys = JobKeys(len(rows := sort_unique(plan.exposures.first_rows.copy())), rows)
    elif stage.dimension is Dimension.PATCH:
        keys = JobKeys(len(plan.patches), patch=plan.patches)
    elif stage.dimension is Dimension.PATCH_BAND:
        indexes, band_code = list_patch_bands(plan.patch_bands)
        keys = JobKeys(len(indexes), patch=plan.patches[indexes], band_code=band_code)
    return len(keys), _hash_multiset(keys.encode_keys()), f"the plan's {len(keys)} {stage.dimension} keys"


def _hash_multiset(keys: IntArray) -> int:
    """Sum the SplitMix64 finalizer of each key."""
    hashes = keys.astype(np.uint64)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        hashes = (hashes ^ (hashes >> shift)) * np.uint64(multiplier)
    return int((hashes ^ (hashes >> 31)).sum())
