"""The planner's parallel pass over every image: counts images by extent and finds the observed patches."""

import itertools
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan import limits
from skyledger.plan.arrays import IntArray, raise_malloc_thresholds, sort_unique, split_chunks
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.footprints import (
    Extent,
    Footprints,
    compute_exposure_footprints,
    list_extent_cells,
    project_in_chunks,
)
from skyledger.plan.healpix import compute_cell_side, compute_cells
from skyledger.plan.raster import rasterize_quads
from skyledger.plan.sphere import convert_to_degrees
from skyledger.system.process import count_cores
from skyledger.system.process_pool import create_executor

_CHUNK_IMAGES = 48_000
_MAX_CHUNK_OVERLAPS = 2_000_000  # Bounds memory where a detector covers many patches.
_MIN_PARALLEL_IMAGES = 3_000_000  # Below this, starting processes takes longer than the scan.
_MIN_IMAGES_PER_PROCESS = 700_000
_TASKS_PER_PROCESS = 4
_SAMPLES_PER_CELL = 2
_MIN_MERGED_PATCHES = 20_000_000  # Amortises the sorting in a plan that is close to the limit.


class ScanResult(NamedTuple):
    image_counts: Counter[tuple[Extent, int]]  # By extent and site code.
    patches: IntArray  # Ascending.

    def list_extents(self) -> list[Extent]:
        """Return the extent of each item of `image_counts`."""
        return [extent for extent, _ in self.image_counts]


def scan_images(exposures: Exposures, camera: Camera, patch_order: int, extent_order: int) -> ScanResult:
    """Project every image, but rasterise only those that can add a patch.

    A sample that is spread over the sky is scanned first, and finds nearly all patches. After it, an image
    needs no rasterising if all patches in all cells of its extent are known.
    """
    process_count = _choose_process_count(len(exposures) * camera.detector_count)
    shift = 2 * (patch_order - extent_order)
    result = _merge_results([])
    with create_executor(process_count, __name__) as executor:
        for indexes in _split_sample(exposures, camera):
            cells, patch_counts = np.unique(result.patches >> shift, return_counts=True)
            scanner = _Scanner(camera, patch_order, extent_order, cells[patch_counts == 1 << shift])
            task_size = max(len(indexes) // (process_count * _TASKS_PER_PROCESS), scanner.chunk_size // 4) + 1
            tasks = map(exposures.select_rows, split_chunks(indexes, task_size))
            result = _merge_results([result, _merge_results(executor.map(scanner.scan_exposures, tasks))])
    return result._replace(patches=result.patches.astype(np.int64))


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
        """The number of exposures that are projected at once."""
        patches_per_image = estimate_patches_per_image(self.camera, self.patch_order)
        image_count = min(_CHUNK_IMAGES, int(_MAX_CHUNK_OVERLAPS / patches_per_image))
        return max(image_count // self.camera.detector_count, 1)

    def scan_exposures(self, exposures: Exposures) -> ScanResult:
        raise_malloc_thresholds()
        indexes = np.arange(len(exposures))
        chunks = project_in_chunks(
            len(indexes),
            self.chunk_size,
            lambda chunk: compute_exposure_footprints(exposures, self.camera, indexes[chunk]),
        )
        return _merge_results(self._scan_chunk(exposures, *chunk) for chunk in chunks)

    def _scan_chunk(self, exposures: Exposures, chunk: slice, footprints: Footprints) -> ScanResult:
        extents, labels = footprints.group_by_extent(self.extent_order)
        key_indexes = labels
        if exposures.site_codes is not None:
            site_codes = exposures.site_codes[chunk].repeat(self.camera.detector_count)
            key_indexes = labels * exposures.site_code_count + site_codes
        keys = itertools.product(extents, range(exposures.site_code_count))
        counts = np.bincount(key_indexes).tolist()
        image_counts = Counter(dict(itertools.compress(zip(keys, counts, strict=False), counts)))

        extent_index, cells = list_extent_cells(extents, self.extent_order)
        is_incomplete = self.complete_cells.searchsorted(cells) == self.complete_cells.searchsorted(cells + 1)
        patches: list[IntArray] = [np.empty(0, np.int32)]
        if is_incomplete.any():
            can_add_patch = (np.bincount(extent_index, is_incomplete) > 0).take(labels)
            for face, quads in footprints.quads.items():
                selected = quads.select_rows(can_add_patch.take(quads.image))
                _, face_patches = rasterize_quads(
                    selected, self.patch_order, window_cell=face, window_order=0
                )
                patches.append(face_patches.astype(np.int32))  # Halves the memory and time of sorting.
        return ScanResult(image_counts, sort_unique(np.concatenate(patches)))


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
    patches: list[IntArray] = [np.empty(0, np.int32)]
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
