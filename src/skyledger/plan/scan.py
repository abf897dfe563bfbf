"""The planner's parallel pass over every image: counts images by extent and finds the observed patches."""

import itertools
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan import limits
from skyledger.plan.arrays import (
    BoolArray,
    IntArray,
    factorize_values,
    raise_malloc_thresholds,
    sort_unique,
    split_chunks,
)
from skyledger.plan.camera import Camera
from skyledger.plan.estimates import UNKNOWN_BOX_KEY, BoxEstimator, unpack_box_keys
from skyledger.plan.exposures import Exposures
from skyledger.plan.extent_counts import ExtentCounts, count_boxes, count_extents, merge_counts
from skyledger.plan.footprints import Extent, Footprints, list_box_cells, list_extent_cells, project_in_chunks
from skyledger.plan.healpix import FACE_COUNT, compute_cell_side, compute_cells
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
_SAMPLES_PER_CELL = (1, 3)  # The total after each sample.
_MIN_MERGED_PATCHES = 20_000_000  # Amortises the sorting in a plan that is close to the limit.
_MAX_PENDING_EXTENTS = 2_000_000
_NO_PATCHES: IntArray = np.empty(0, np.int32)
_NO_COUNTS = count_extents([], _NO_PATCHES, 0)


class ScanResult(NamedTuple):
    image_counts: Counter[tuple[Extent, int]]  # By extent and site code.
    patches: IntArray  # Ascending. A scan by band has `patch * len(band_names) + band code` instead.

    def list_extents(self) -> list[Extent]:
        """Return the extent of each item of `image_counts`."""
        return [extent for extent, _ in self.image_counts]


class _PartialScan(NamedTuple):
    counts: ExtentCounts = _NO_COUNTS
    patches: IntArray = _NO_PATCHES  # Like `ScanResult.patches`.


def scan_images(exposures: Exposures, camera: Camera, patch_order: int, extent_order: int) -> ScanResult:
    one_band = replace(exposures, band_codes=np.zeros(len(exposures), np.uint16), band_names=("",))
    return _scan_by_band(one_band, camera, patch_order, extent_order)


def scan_bands(
    exposures: Exposures, camera: Camera, patch_order: int, extent_order: int
) -> tuple[ScanResult, IntArray]:
    """Also return `Plan.patch_bands`."""
    limits.PATCH_BANDS.check_count(len(exposures.band_names))
    result = _scan_by_band(exposures, camera, patch_order, extent_order)
    patches, masks = _collect_bands(*np.divmod(result.patches, len(exposures.band_names)))
    return result._replace(patches=patches), masks


def _scan_by_band(exposures: Exposures, camera: Camera, patch_order: int, extent_order: int) -> ScanResult:
    """Project only the images that can add a patch, or whose extent an estimate leaves open.

    Samples that are spread over the sky are scanned first, and find nearly all patches. After each, an image
    can add none if all patches in all cells of its extent are known to have its band.
    """
    process_count = _choose_process_count(len(exposures) * camera.detector_count)
    shift, band_count = 2 * (patch_order - extent_order), len(exposures.band_names)
    result = _PartialScan()
    with create_executor(process_count, __name__) as executor:
        for indexes in _split_samples(exposures, camera):
            complete_cells = _find_complete_cells(result.patches, band_count, shift)
            scanner = _Scanner(camera, patch_order, extent_order, *complete_cells)
            min_task_size = scanner.chunk_size // camera.detector_count // 4
            task_size = max(len(indexes) // (process_count * _TASKS_PER_PROCESS), min_task_size) + 1
            tasks = map(exposures.select_rows, split_chunks(indexes, task_size))
            result = _merge_results(executor.map(scanner.scan_exposures, tasks), result)
    return ScanResult(result.counts.build_counter(), result.patches.astype(np.int64))


def estimate_patches_per_image(camera: Camera, patch_order: int) -> float:
    """Return the number of patches under a square that encloses the largest detector at any rotation."""
    return (2 * camera.detector_radius / compute_cell_side(patch_order) + 1) ** 2


@dataclass(frozen=True, eq=False)
class _Scanner:
    camera: Camera
    patch_order: int
    extent_order: int
    # Ascending cells of `extent_order`, and for each a mask of the bands that all its patches have.
    complete_cells: IntArray
    complete_bands: IntArray

    @property
    def chunk_size(self) -> int:
        """The number of images that are projected at once."""
        patches_per_image = estimate_patches_per_image(self.camera, self.patch_order)
        return max(min(_CHUNK_IMAGES, int(_MAX_CHUNK_OVERLAPS / patches_per_image)), 1)

    def scan_exposures(self, exposures: Exposures) -> _PartialScan:
        raise_malloc_thresholds()
        site_codes = exposures.get_site_codes(np.arange(len(exposures)))
        batch_size = max(_BATCH_IMAGES // self.camera.detector_count, 1)
        return _merge_results(
            result
            for site_code in sort_unique(site_codes).tolist()
            for indexes in split_chunks(np.flatnonzero(site_codes == site_code), batch_size)
            for result in self._scan_batch(exposures, indexes, site_code)
        )

    def _scan_batch(self, exposures: Exposures, indexes: IntArray, site_code: int) -> Iterator[_PartialScan]:
        def project_images(mask: BoolArray, box_order: int | None) -> Iterator[tuple[IntArray, Footprints]]:
            images = np.flatnonzero(mask)
            row, detector = np.divmod(images, camera.detector_count)
            chunks = project_in_chunks(exposures, camera, indexes[row], detector, self.chunk_size, box_order)
            return ((images[chunk], footprints) for chunk, footprints in chunks)

        camera, order, band_count = self.camera, self.extent_order, len(exposures.band_names)
        band_codes = np.repeat(exposures.band_codes[indexes].astype(np.uint8), camera.detector_count)
        mask_type = np.min_scalar_type((1 << band_count) - 1)
        is_unknown = has_job = exposures.has_jobs(indexes[:, None], np.arange(camera.detector_count)).ravel()
        known_bands = np.zeros(len(band_codes), mask_type)
        if camera.detector_count >= _MIN_ESTIMATED_DETECTORS:
            keys = BoxEstimator(camera).find_box_keys(exposures.compute_axes(indexes), order).ravel()
            keys[~has_job] = UNKNOWN_BOX_KEY
            is_unknown = (keys == UNKNOWN_BOX_KEY) & has_job
            distinct, labels = factorize_values(keys)
            first = int(distinct[0] == UNKNOWN_BOX_KEY)
            boxes = unpack_box_keys(distinct[first:], order)
            masks = np.zeros(len(distinct), mask_type)
            masks[first:] = self._find_complete_bands(len(boxes), *list_box_cells(boxes, order))
            known_bands = masks.take(labels)
            yield _PartialScan(count_boxes(boxes, np.bincount(labels)[first:], site_code))
        for images, footprints in project_images(is_unknown, order):
            extents, labels = footprints.group_by_extent(order)
            extent_bands = self._find_complete_bands(len(extents), *list_extent_cells(extents, order))
            known_bands[images] = extent_bands.take(labels)
            yield _PartialScan(count_extents(extents, np.bincount(labels), site_code))
        key_type = np.int32 if band_count * FACE_COUNT << 2 * self.patch_order < 1 << 31 else np.int64
        for images, footprints in project_images((known_bands >> band_codes & 1 == 0) & has_job, None):
            for face in footprints.quads:
                rows, patches = footprints.find_overlaps(self.patch_order, window_cell=face, window_order=0)
                keys = patches.astype(key_type)  # int32 sorts faster.
                if band_count > 1:
                    keys = keys * band_count + band_codes[images].take(rows)
                yield _PartialScan(patches=sort_unique(keys))

    def _find_complete_bands(self, extent_count: int, extent_index: IntArray, cells: IntArray) -> IntArray:
        """Return for each extent a mask of the bands that are complete in all its cells."""
        if not len(self.complete_cells):
            return np.zeros(extent_count, np.int64)
        rows = np.minimum(self.complete_cells.searchsorted(cells), len(self.complete_cells) - 1)
        masks = np.full(extent_count, -1)
        np.bitwise_and.at(
            masks, extent_index, self.complete_bands[rows] * (self.complete_cells[rows] == cells)
        )
        return masks


def _find_complete_cells(keys: IntArray, band_count: int, shift: int) -> tuple[IntArray, IntArray]:
    """Return the last two fields of a `_Scanner`, given `ScanResult.patches`."""
    patches = keys // band_count  # Unlike `np.divmod`, a division by a scalar is vectorised.
    key_cells = patches >> shift
    starts = np.flatnonzero(np.diff(key_cells, prepend=-1))
    cells = key_cells[starts]
    slots = np.repeat(np.arange(len(starts)) * band_count, np.diff(starts, append=len(keys)))
    slots += keys - patches * band_count
    counts = np.bincount(slots)
    rows, band_codes = np.divmod(np.flatnonzero(counts == 1 << shift), band_count)
    return _collect_bands(cells[rows], band_codes)


def _collect_bands(cells: IntArray, band_codes: IntArray) -> tuple[IntArray, IntArray]:
    """Return each of the ascending `cells` once, with a mask of its band codes."""
    starts = np.flatnonzero(np.diff(cells, prepend=-1))
    return cells[starts], np.bitwise_or.reduceat(np.left_shift(1, band_codes, dtype=np.int64), starts)


def _split_samples(exposures: Exposures, camera: Camera) -> list[IntArray]:
    """Return growing samples of each band and cell smaller than the field, and the rest, all in sky order."""
    order = sum(compute_cell_side(order) > camera.field_radius for order in range(MAX_PATCH_ORDER))
    cells = compute_cells(convert_to_degrees(exposures.ra), convert_to_degrees(exposures.dec), order)
    groups, numbers = cells * len(exposures.band_names) + exposures.band_codes, np.arange(len(cells))
    groups, indexes = np.divmod(np.sort(groups * len(cells) + numbers), len(cells))
    ranks = numbers - np.maximum.accumulate(numbers * (np.diff(groups, prepend=-1) > 0))
    bounds = itertools.pairwise((0, *_SAMPLES_PER_CELL, len(cells)))
    return [sample for start, stop in bounds if len(sample := indexes[(ranks >= start) & (ranks < stop)])]


def _merge_results(results: Iterable[_PartialScan], total: _PartialScan | None = None) -> _PartialScan:
    total = total or _PartialScan()
    counts, patches = [total.counts], [total.patches]
    pending_extent_count = pending_patch_count = 0
    for result in results:
        counts.append(result.counts)
        pending_extent_count += len(result.counts)
        if pending_extent_count > _MAX_PENDING_EXTENTS:
            counts, pending_extent_count = [merge_counts(counts)], 0
        patches.append(result.patches)
        pending_patch_count += len(result.patches)
        if pending_patch_count > max(limits.PATCH_JOBS.maximum - len(patches[0]), _MIN_MERGED_PATCHES):
            patches, pending_patch_count = [_merge_patches(patches)], 0
    return _PartialScan(merge_counts(counts), _merge_patches(patches))


def _merge_patches(patches: list[IntArray]) -> IntArray:
    merged = sort_unique(np.concatenate(patches))
    limits.PATCH_JOBS.check_count(len(merged))
    return merged


def _choose_process_count(image_count: int) -> int:
    if image_count < _MIN_PARALLEL_IMAGES:
        return 1
    core_count = count_cores()
    return min(core_count, image_count // _MIN_IMAGES_PER_PROCESS)
