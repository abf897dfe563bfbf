"""Restricts a survey to `[sky] cone`. It calls libm, so the plan stores the result (R1)."""

import math
from dataclasses import replace

import numpy as np

from skyledger.plan import limits
from skyledger.plan.arrays import BoolArray, IntArray, split_chunks
from skyledger.plan.camera import Camera
from skyledger.plan.candidates import compute_extent_radius
from skyledger.plan.exposures import Exposures
from skyledger.plan.footprints import project_in_chunks
from skyledger.plan.healpix import FACE_COUNT, compute_cell_radius_deg
from skyledger.plan.images import describe_images
from skyledger.plan.plan import Cone
from skyledger.plan.search import compute_separations, find_cone_cells
from skyledger.plan.sphere import convert_to_degrees
from skyledger.system.errors import InputError

_BATCH_IMAGES = 500_000
_CHUNK_OVERLAPS = 500_000


def list_cone_patches(cone: Cone, patch_order: int) -> IntArray:
    """Return the ascending patches that overlap the cone, and a few that nearly do."""
    sky_fraction = math.sin(math.radians(cone.radius_deg) / 2) ** 2
    limits.PATCH_JOBS.check_count(sky_fraction * (FACE_COUNT << 2 * patch_order))
    return find_cone_cells(cone.ra, cone.dec, cone.radius_deg, patch_order)


def select_cone_images(
    exposures: Exposures, camera: Camera, cone: Cone, patch_order: int, patches_per_image: float
) -> tuple[IntArray, Exposures]:
    """Return the rows that the cone's patches read, and a table of those that omits the unread images."""
    patches, detector_count = list_cone_patches(cone, patch_order), camera.detector_count
    reach_deg = 2 * compute_cell_radius_deg(patch_order) + math.degrees(compute_extent_radius(camera))
    field_deg, chunk_size = math.degrees(camera.field_radius), int(_CHUNK_OVERLAPS / patches_per_image) + 1

    def find_inputs(rows: IntArray) -> BoolArray:
        exposure_index, detector = (
            np.repeat(rows, detector_count),
            np.tile(np.arange(detector_count), len(rows)),
        )
        centers = describe_images(exposures, camera, exposure_index, detector)
        distances = compute_separations(centers.ra, centers.dec, cone.ra, cone.dec) - cone.radius_deg
        is_input: BoolArray = distances < 0
        images = np.flatnonzero(~is_input & (distances <= reach_deg))
        for chunk, footprints in project_in_chunks(
            exposures, camera, exposure_index[images], detector[images], chunk_size
        ):
            for face in footprints.quads:
                indexes, cells = footprints.find_overlaps(patch_order, window_cell=face, window_order=0)
                is_input[
                    images[chunk][indexes[patches.take(patches.searchsorted(cells), mode="clip") == cells]]
                ] = True
        return is_input.reshape(len(rows), detector_count)

    ra, dec = convert_to_degrees(exposures.ra), convert_to_degrees(exposures.dec)
    distances = compute_separations(ra, dec, cone.ra, cone.dec) - cone.radius_deg
    has_input = distances < -field_deg
    omitted = np.zeros((len(exposures), (detector_count + 7) // 8), np.uint8)
    border_rows = np.flatnonzero(~has_input & (distances <= field_deg + reach_deg))
    for rows in split_chunks(border_rows, _BATCH_IMAGES // detector_count + 1):
        is_input = find_inputs(rows)
        has_input[rows], omitted[rows] = (
            is_input.any(axis=1),
            np.packbits(~is_input, axis=1, bitorder="little"),
        )
    if not len(rows := np.flatnonzero(has_input)):
        raise InputError(
            f"sky.cone contains no image: the nearest pointing is {distances.min() + cone.radius_deg:.3g} "
            f"degrees from ra = {cone.ra:g}, dec = {cone.dec:g}, and radius_deg is {cone.radius_deg:g}"
        )
    omitted = omitted[rows]
    return rows, replace(exposures.select_rows(rows), omitted_detectors=omitted if omitted.any() else None)
