"""Compares a camera with the measured positions of its detectors.

`positions` are unit vectors with the shape (3, exposure, detector). An offset is x + iy in the camera frame.
"""

from dataclasses import replace
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import FloatArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.sphere import ARCSECOND, compute_lengths, quantize_angles
from skyledger.system.errors import InputError

MAX_POSITION_ERROR = 30 * ARCSECOND  # Rubin's and DECam's measured detectors are within half of this.

_Offsets = NDArray[np.complex128]


def fit_pointings(exposures: Exposures, camera: Camera, positions: FloatArray) -> Exposures:
    """Return `exposures` with the boresights that best explain `positions`, by the Kabsch algorithm."""
    left, _, right = np.linalg.svd(positions.swapaxes(0, 1) @ camera.center_vectors.T)
    left[:, :, 2] *= np.linalg.det(left @ right)[:, None]
    ra, dec = convert_to_ra_dec((left @ right)[:, :, 2].T)
    return replace(exposures, ra=quantize_angles(ra), dec=quantize_angles(dec))


def check_alignment(path: Path, exposures: Exposures, camera: Camera, positions: FloatArray) -> None:
    """Raise `InputError` with the likely cause if a detector is not at its position."""
    vectors = np.einsum("ave,ved->aed", exposures.compute_axes(np.arange(len(exposures))), positions)
    errors = compute_lengths(vectors - camera.center_vectors[:, None])
    tolerance = min(MAX_POSITION_ERROR, camera.detector_radius / 2)
    if errors.max() <= tolerance:
        return
    exposure, detector = np.unravel_index(errors.argmax(), errors.shape)
    measured, expected = (x + 1j * y for x, y, _ in (vectors, camera.center_vectors))
    cause = _find_cause(measured, expected, exposures.rotation * (np.pi / 2**31), tolerance)
    raise InputError(
        f"{path}: {np.count_nonzero(errors > tolerance):,} of {errors.size:,} detector positions disagree "
        f"with the camera {camera.name}, by up to {errors.max() / ARCSECOND:,.0f} arcseconds (exposure "
        f"{exposures.ids[exposure]}, detector {camera.detector_labels[detector]}). Likely cause: {cause}"
    )


def _find_cause(measured: _Offsets, expected: _Offsets, rotation: FloatArray, tolerance: float) -> str:
    measured, expected = measured - measured.mean(axis=1, keepdims=True), expected - expected.mean()

    def is_match(offsets: _Offsets) -> bool:
        return bool(np.abs(measured - offsets).max() <= tolerance)

    if is_match(expected):
        return "the pointings are offset; set exposures.columns.ra and .dec to the detectors' positions"
    if is_match(-expected.conj()):
        return "the camera is mirrored in x; change camera.parity"
    if is_match(expected * np.exp(2j * rotation[:, None])):
        return "the rotation has the opposite sign; it must increase from north through east"
    for prefix, offsets in (
        ("", expected),
        ("the camera is mirrored (camera.parity), and ", -expected.conj()),
    ):
        factors = measured @ np.linalg.pinv(offsets[None])  # Each exposure's scale and rotation.
        if not is_match(factors * offsets):
            continue
        if not is_match(np.exp(1j * np.angle(factors)) * offsets):
            scale = np.abs(factors).mean()
            return f"{prefix}the detectors are {scale:.4g} times as far apart; check camera.angle_unit"
        angle = -max(np.angle(factors, deg=True).ravel(), key=abs)
        return (
            f"{prefix}the rotation needs a correction of up to {angle:+.2f} degrees; "
            "check exposures.columns.rotation"
        )
    return "the table is of another camera, or numbers its detectors differently"
