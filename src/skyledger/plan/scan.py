"""The planner's parallel pass over every image: counts images by extent and finds the observed patches."""

import os
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.footprints import Extent, compute_exposure_footprints, list_extent_cells
from skyledger.plan.healpix import compute_cell_side, compute_cells
from skyledger.plan.raster import rasterize_quads
from skyledger.plan.sphere import convert_to_degrees

_CHUNK_IMAGES = 48_000
_MAX_CHUNK_OVERLAPS = 2_000_000  # Bounds memory where a detector covers many patches.
_MAX_THREADS = 8  # More threads only contend for the interpreter lock.
_SAMPLES_PER_CELL = 2


class ScanResult(NamedTuple):
    image_counts: Counter[Extent]
    patches: IntArray  # Ascending; every patch with at least one input.


def scan_images(exposures: Exposures, camera: Camera, patch_order: int, extent_order: int) -> ScanResult:
    """Projects every image, but rasterises only those that can add a patch.

    A sample that is spread over the sky is scanned first, and finds nearly all patches. After it, an image
    needs no rasterising if all patches in all cells of its extent are known.
    """
    image_counts: Counter[Extent] = Counter()
    patches: IntArray = np.empty(0, np.int64)
    patches_per_image = (2 * camera.detector_radius / compute_cell_side(patch_order) + 1) ** 2
    chunk_images = min(_CHUNK_IMAGES, int(_MAX_CHUNK_OVERLAPS / patches_per_image))
    thread_count = min(os.cpu_count() or 1, _MAX_THREADS)
    with ThreadPoolExecutor(thread_count) as executor:
        for indexes in _split_sample(exposures, camera):
            cells, patch_counts = np.unique(patches >> (2 * (patch_order - extent_order)), return_counts=True)
            complete_cells = cells[patch_counts == 4 ** (patch_order - extent_order)]
            scan_chunk = partial(_scan_chunk, exposures, camera, patch_order, extent_order, complete_cells)
            chunk_size = max(chunk_images // camera.detector_count, 1)
            chunks = [indexes[start : start + chunk_size] for start in range(0, len(indexes), chunk_size)]
            found_patches = [patches]
            for result in executor.map(scan_chunk, chunks):
                image_counts.update(result.image_counts)
                found_patches.append(result.patches)
            patches = sort_unique(np.concatenate(found_patches))
    return ScanResult(image_counts, patches)


def _split_sample(exposures: Exposures, camera: Camera) -> tuple[IntArray, IntArray]:
    """Returns a few exposures from each cell smaller than the field, and all others. Both are in sky order."""
    order = sum(compute_cell_side(order) > camera.field_radius for order in range(MAX_PATCH_ORDER))
    cells = compute_cells(convert_to_degrees(exposures.ra), convert_to_degrees(exposures.dec), order)
    cells, indexes = np.divmod(np.sort(cells * len(cells) + np.arange(len(cells))), len(cells))
    is_sample = np.ones(len(cells), np.bool_)
    is_sample[_SAMPLES_PER_CELL:] = cells[_SAMPLES_PER_CELL:] != cells[:-_SAMPLES_PER_CELL]
    return indexes[is_sample], indexes[~is_sample]


def _scan_chunk(
    exposures: Exposures,
    camera: Camera,
    patch_order: int,
    extent_order: int,
    complete_cells: IntArray,
    indexes: IntArray,
) -> ScanResult:
    footprints = compute_exposure_footprints(exposures, camera, indexes)
    extents, labels = footprints.group_by_extent(extent_order)
    image_counts = Counter(dict(zip(extents, np.bincount(labels).tolist(), strict=True)))

    extent_index, cells = list_extent_cells(extents, extent_order)
    is_incomplete = np.searchsorted(complete_cells, cells) == np.searchsorted(complete_cells, cells + 1)
    patches: list[IntArray] = [np.empty(0, np.int64)]
    if is_incomplete.any():
        can_add_patch = (np.bincount(extent_index, is_incomplete) > 0).take(labels)
        for face, quads in footprints.quads.items():
            selected = quads.select_rows(can_add_patch.take(quads.image))
            patches.append(rasterize_quads(selected, patch_order, window_cell=face, window_order=0)[1])
    return ScanResult(image_counts, sort_unique(np.concatenate(patches)))
