"""The planner's parallel pass over every image: counts images by extent and finds the observed patches."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan import limits
from skyledger.plan.arrays import BoolArray, IntArray, raise_malloc_thresholds, sort_unique, split_chunks
from skyledger.plan.camera import Camera
from skyledger.plan.estimates import UNKNOWN_BOX_KEY, BoxEstimator, unpack_box_keys
from skyledger.plan.exposures import Exposures
from skyledger.plan.footprints import Extent, Footprints, list_extent_cells, project_in_chunks
from skyledger.plan.healpix import compute_cell_side, compute_cells
from skyledger.plan.sphere import convert_to_degrees
from skyledger.system.process import count_cores
from skyledger.system.process_pool import create_executor

_BATCH_IMAGES = 1_000_000
_CHUNK_IMAGES = 48_000
_MIN_ESTIMATED_DETECTORS = 8  # An estimate projects as many points per exposure as four detectors have.
_MAX_CHUNK_OVERLAPS = 2_000_000  # Bounds memory where a detector covers many patches.
_MIN_PARALLEL_IMAGES = 3_000_000  # Below this, starting processes takes longer than the scan.
_MIN_IMAGES_PER_PROCESS = 700_000
_TASKS_PER_PROCESS = 8
_SAMPLES_PER_CELL = 2
_MIN_MERGED_PATCHES = 20_000_000  # Amortises the sorting in a plan that is close to the limit.
_NO_PATCHES: IntArray = np.empty(0, np.int32)


class ScanResult(NamedTuple):
    image_counts: Counter[tuple[Extent, int]]  # By extent and site code.
    patches: IntArray  # Ascending.

    def list_extents(self) -> list[Extent]:
        """Return the extent of each item of `image_counts`."""
        return [extent for extent, _ in self.image_counts]


def scan_images(exposures: Exposures, camera: Camera, patch_order: int, extent_order: int) -> ScanResult:
    """Project only the images that can add a patch, or whose extent an estimate leaves open.

    A sample that is spread over the sky is scanned first, and finds nearly all patches. After it, an image
    can add none if all patches in all cells of its extent are known.
    """
    process_count = _choose_process_count(len(exposures) * camera.detector_count)
    shift = 2 * (patch_order - extent_order)
    result = _merge_results([])
    with create_executor(process_count, __name__) as executor:
        for indexes in _split_sample(exposures, camera):
            cells, patch_counts = np.unique(result.patches >> shift, return_counts=True)
            scanner = _Scanner(camera, patch_order, extent_order, cells[patch_counts == 1 << shift])
            min_task_size = scanner.chunk_size // camera.detector_count // 4
            task_size = max(len(indexes) // (process_count * _TASKS_PER_PROCESS), min_task_size) + 1
            tasks = map(exposures.select_rows, split_chunks(indexes, task_size))
            result = _merge_results([result, _merge_results(executor.map(scanner.scan_exposures, tasks))])
    return result._replace(patches=result.patches.astype(np.int64))


def scan_bands(
    exposures: Exposures, camera: Camera, patch_order: int, extent_order: int
) -> tuple[ScanResult, IntArray]:
    """Also return `Plan.patch_bands`."""
    limits.PATCH_BANDS.check_count(len(exposures.band_names))
    results = {
        code: scan_images(
            exposures.select_rows(np.flatnonzero(exposures.band_codes == code)),
            camera,
            patch_order,
            extent_order,
        )
        for code in sort_unique(exposures.band_codes).tolist()
    }
    merged = _merge_results(results.values())
    masks = np.zeros(len(merged.patches), np.int64)
    for code, result in results.items():
        masks[merged.patches.searchsorted(result.patches)] |= 1 << code
    return merged, masks


def estimate_patches_per_image(camera: Camera, patch_order: int) -> float:
    """Return the number of patches under a square that encloses the largest detector at any rotation."""
    return (2 * camera.detector_radius / compute_cell_side(patch_order) + 1) ** 2


@dataclass(frozen=True, eq=False)
class _Scanner:
    camera: Camera
    patch_order: int
    extent_order: int
    complete_cells: IntArray  # The ascending cells of `extent_order` whose patches are all known.

    @property
    def chunk_size(self) -> int:
        """The number of images that are projected at once."""
        patches_per_image = estimate_patches_per_image(self.camera, self.patch_order)
        return max(min(_CHUNK_IMAGES, int(_MAX_CHUNK_OVERLAPS / patches_per_image)), 1)

    def scan_exposures(self, exposures: Exposures) -> ScanResult:
        raise_malloc_thresholds()
        site_codes = exposures.get_site_codes(np.arange(len(exposures)))
        batch_size = max(_BATCH_IMAGES // self.camera.detector_count, 1)
        return _merge_results(
            result
            for site_code in sort_unique(site_codes).tolist()
            for indexes in split_chunks(np.flatnonzero(site_codes == site_code), batch_size)
            for result in self._scan_batch(exposures, indexes, site_code)
        )

    def _scan_batch(self, exposures: Exposures, indexes: IntArray, site_code: int) -> Iterator[ScanResult]:
        def project_images(mask: BoolArray, box_order: int | None) -> Iterator[tuple[IntArray, Footprints]]:
            images = np.flatnonzero(mask)
            row, detector = np.divmod(images, camera.detector_count)
            chunks = project_in_chunks(exposures, camera, indexes[row], detector, self.chunk_size, box_order)
            return ((images[chunk], footprints) for chunk, footprints in chunks)

        camera, order = self.camera, self.extent_order
        is_unknown = np.ones(len(indexes) * camera.detector_count, np.bool_)
        can_add_patch = np.zeros_like(is_unknown)
        if camera.detector_count >= _MIN_ESTIMATED_DETECTORS:
            keys = BoxEstimator(camera).find_box_keys(exposures.compute_axes(indexes), order).ravel()
            is_unknown = keys == UNKNOWN_BOX_KEY
            distinct, counts = np.unique(keys[~is_unknown], return_counts=True)
            extents: list[Extent] = list(zip(unpack_box_keys(distinct, order).tolist()))
            can_add_patch = np.isin(keys, distinct[self._find_incomplete_extents(extents)])
            yield _count_extents(extents, counts, site_code)
        for images, footprints in project_images(is_unknown, order):
            extents, labels = footprints.group_by_extent(order)
            can_add_patch[images] = self._find_incomplete_extents(extents).take(labels)
            yield _count_extents(extents, np.bincount(labels), site_code)
        for _, footprints in project_images(can_add_patch, None):
            for face in footprints.quads:
                _, patches = footprints.find_overlaps(self.patch_order, window_cell=face, window_order=0)
                yield ScanResult(Counter(), sort_unique(patches.astype(np.int32)))  # int32 sorts faster.

    def _find_incomplete_extents(self, extents: Sequence[Extent]) -> BoolArray:
        """Return a mask of the extents that have a cell outside `complete_cells`."""
        extent_index, cells = list_extent_cells(extents, self.extent_order)
        is_incomplete = self.complete_cells.searchsorted(cells) == self.complete_cells.searchsorted(cells + 1)
        return np.bincount(extent_index, is_incomplete, len(extents)) > 0


def _count_extents(extents: Sequence[Extent], counts: IntArray, site_code: int) -> ScanResult:
    keys = zip(extents, itertools.repeat(site_code))
    return ScanResult(Counter(dict(zip(keys, counts.tolist(), strict=True))), _NO_PATCHES)


def _split_sample(exposures: Exposures, camera: Camera) -> tuple[IntArray, IntArray]:
    """Return a few exposures from each cell smaller than the field, and all others, both in sky order."""
    order = sum(compute_cell_side(order) > camera.field_radius for order in range(MAX_PATCH_ORDER))
    cells = compute_cells(convert_to_degrees(exposures.ra), convert_to_degrees(exposures.dec), order)
    cells, indexes = np.divmod(np.sort(cells * len(cells) + np.arange(len(cells))), len(cells))
    is_sample = np.ones(len(cells), np.bool_)
    is_sample[_SAMPLES_PER_CELL:] = cells[_SAMPLES_PER_CELL:] != cells[:-_SAMPLES_PER_CELL]
    return indexes[is_sample], indexes[~is_sample]


def _merge_results(results: Iterable[ScanResult]) -> ScanResult:
    image_counts: Counter[tuple[Extent, int]] = Counter()
    patches = [_NO_PATCHES]
    pending_count = 0
    for result in results:
        image_counts.update(result.image_counts)
        limits.EXTENTS.check_count(len(image_counts))
        patches.append(result.patches)
        pending_count += len(result.patches)
        if pending_count > max(limits.PATCH_JOBS.maximum - len(patches[0]), _MIN_MERGED_PATCHES):
            patches, pending_count = [_merge_patches(patches)], 0
    return ScanResult(image_counts, _merge_patches(patches))


def _merge_patches(patches: list[IntArray]) -> IntArray:
    merged = sort_unique(np.concatenate(patches))
    limits.PATCH_JOBS.check_count(len(merged))
    return merged


def _choose_process_count(image_count: int) -> int:
    if image_count < _MIN_PARALLEL_IMAGES:
        return 1
    core_count = count_cores()
    return min(core_count, image_count // _MIN_IMAGES_PER_PROCESS)
