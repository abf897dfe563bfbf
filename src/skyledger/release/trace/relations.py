"""The edges of a few jobs of any stage. They equal those of `plan.job_inputs`, but expand no block.

Jobs are related if they share their exposure, overlap on the sky and have one band, as far as both can.
The relation is symmetric, so it gives both a job's inputs and its readers.
"""

import functools

import numpy as np

from skyledger.plan.arrays import IntArray, expand_ranges
from skyledger.plan.job_keys import JobKeys, concatenate_keys, list_patch_bands
from skyledger.plan.overlaps import iterate_patch_inputs, list_overlapped_patches
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension


class JobRelations:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._list_patch_images = functools.cache(self._compute_patch_images)

    def pair_jobs(self, keys: JobKeys, dimension: Dimension) -> tuple[IntArray, JobKeys]:
        """Return pairs of a row of `keys` and a related job of `dimension`. Neither may be a survey's."""
        bands: IntArray = self._plan.exposures.band_codes
        if keys.patch is None:
            rows, images = self._expand_images(keys)
            if not dimension.has_patch:
                return rows, self._convert_images(images, dimension)
            assert images.exposure_index is not None and images.detector is not None
            overlaps = list_overlapped_patches(self._plan, images.exposure_index, images.detector)
            indexes = np.repeat(np.arange(len(images)), list(map(len, overlaps)))
            patches = np.array([patch for item in overlaps for patch in item], np.int64)
            band_code = bands[images.exposure_index[indexes]] if dimension is Dimension.PATCH_BAND else None
            return rows[indexes], JobKeys(len(patches), patch=patches, band_code=band_code)
        if dimension is Dimension.PATCH or (dimension.has_patch and keys.band_code is not None):
            band_code = None if dimension is Dimension.PATCH else keys.band_code
            return np.arange(len(keys)), JobKeys(len(keys), patch=keys.patch, band_code=band_code)
        if dimension is Dimension.PATCH_BAND:
            rows, codes = list_patch_bands(
                self._plan.patch_bands[self._plan.patches.searchsorted(keys.patch)]
            )
            return rows, JobKeys(len(rows), patch=keys.patch[rows], band_code=codes)
        parts = list(map(self._list_patch_images, keys.patch.tolist()))
        rows, images = np.repeat(np.arange(len(keys)), list(map(len, parts))), concatenate_keys(parts)
        if keys.band_code is not None:
            selected = np.flatnonzero(bands[images.exposure_index] == keys.band_code[rows])
            rows, images = rows[selected], images.select_rows(selected)
        return rows, self._convert_images(images, dimension)

    def list_jobs(self, dimension: Dimension, rows: IntArray) -> JobKeys:
        """Return these `rows` of all jobs of a stage, in the order of their keys."""
        plan = self._plan
        if dimension is Dimension.DETECTOR:
            omitted = plan.exposures.list_omitted_images(plan.camera.detector_count)
            images = rows + (omitted - np.arange(len(omitted))).searchsorted(rows, "right")
            return JobKeys(len(rows), *np.divmod(images, plan.camera.detector_count))
        if dimension is Dimension.SURVEY:
            return JobKeys(len(rows))
        if dimension is Dimension.EXPOSURE:
            first_rows = np.flatnonzero(plan.exposures.first_rows == np.arange(plan.exposure_count))
            return JobKeys(len(rows), first_rows[rows])
        return self.pair_jobs(JobKeys(len(plan.patches), patch=plan.patches), dimension)[1].select_rows(rows)

    def _expand_images(self, keys: JobKeys) -> tuple[IntArray, JobKeys]:
        """Pair each exposure or image with its images."""
        if keys.detector is not None:
            return np.arange(len(keys)), keys
        assert keys.exposure_index is not None
        detector_count, starts = self._plan.camera.detector_count, keys.exposure_index.astype(np.int64)
        stops = self._plan.exposures.first_rows.searchsorted(starts, "right")
        rows, indexes = expand_ranges(starts, stops - starts)
        positions, detector = self._plan.exposures.list_images(indexes, detector_count)
        return rows[positions], JobKeys(len(positions), indexes[positions], detector)

    def _convert_images(self, images: JobKeys, dimension: Dimension) -> JobKeys:
        if dimension is Dimension.DETECTOR:
            return images
        return JobKeys(len(images), self._plan.exposures.first_rows[images.exposure_index])

    def _compute_patch_images(self, patch: int) -> JobKeys:
        images = np.array(list(iterate_patch_inputs(self._plan, patch)), np.int64).reshape(-1, 2)
        return JobKeys(len(images), *images.T)


def sort_keys(keys: JobKeys) -> JobKeys:
    """Return the distinct jobs, in the order of their keys."""
    return keys.select_rows(np.unique(keys.encode_keys(), return_index=True)[1])
