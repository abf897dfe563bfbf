"""The metadata that a pipeline receives for each image. No block or input depends on these values."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.sphere import compute_dot_products, convert_to_degrees


@dataclass(frozen=True, eq=False)
class ImageColumns:
    exposure_id: NDArray[Any]  # int64 or str.
    detector: NDArray[np.int16]
    band: NDArray[np.str_]  # "" if unknown.
    ra: NDArray[np.float64]  # The detector's centre, in degrees.
    dec: NDArray[np.float64]
    rotation: NDArray[np.float64]  # The position angle of the camera's y axis, in degrees east of north.
    mjd: NDArray[np.float64]  # NaN if unknown.

    def __len__(self) -> int:
        return len(self.detector)


def describe_images(
    exposures: Exposures, camera: Camera, exposure_index: IntArray, detector: IntArray
) -> ImageColumns:
    axes = exposures.compute_axes(exposure_index)
    ra, dec = convert_to_ra_dec(compute_dot_products(axes, camera.center_vectors.take(detector, axis=1)))
    return ImageColumns(
        exposure_id=exposures.ids[exposure_index],
        detector=get_detector_numbers(exposures, camera, exposure_index, detector),
        band=exposures.get_bands(exposure_index),
        ra=ra,
        dec=dec,
        rotation=convert_to_degrees(exposures.rotation[exposure_index].astype(np.uint32)),
        mjd=exposures.mjd[exposure_index],
    )


def get_detector_numbers(
    exposures: Exposures, camera: Camera, exposure_index: IntArray, detector: IntArray
) -> NDArray[np.int16]:
    """Convert the planner's indexes to the `detector` of jobs and provenance."""
    return camera.number_column.take(exposures.get_detector_codes(exposure_index, detector))


def convert_to_ra_dec(vectors: FloatArray) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the directions of `vectors` in degrees. Calls libm, so the last bit may vary by machine."""
    x, y, z = vectors
    ra = np.degrees(np.arctan2(-y, -x)) + 180
    return np.where(ra < 360, ra, 0.0), np.degrees(np.arctan2(z, np.sqrt(x * x + y * y)))
