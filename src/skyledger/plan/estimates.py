"""Estimates images' bounding boxes within a known tolerance, at a tenth of the cost of projecting them.

A *zone* is the part of a face on one side of a polar cap's boundary. The projection is smooth in a zone, so
16 points of an exposure give all its corners by bicubic interpolation. The results depend on libm and BLAS.
A caller may therefore draw only conclusions that hold for every value within the tolerance (R1).
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.footprints import pack_boxes
from skyledger.plan.healpix import FACE_COUNT, POLAR_CAP_Z
from skyledger.plan.projection import MAX_PADDING, bound_smooth_padding, find_candidate_faces
from skyledger.plan.sphere import ARCSECOND

UNKNOWN_BOX_KEY = 0

_CHUNK_IMAGES = 32_000
_NODES = np.cos(np.arange(1, 8, 2) * math.pi / 8)  # Chebyshev nodes in [-1, 1].
# On a square of half side h, the interpolation error is below 2.85 * h**4 / 192 times the fourth derivative.
# That of a face coordinate is below 32 / axis_distance**3.
_INTERPOLATION_FACTOR = 0.5
# The error covers both the exact projection and the interpolation in float32.
_ROUNDING_ERROR = 0.6 * ARCSECOND
_BORDER_MARGIN = 10 * MAX_PADDING  # An image this far inside a zone has no box in another face.


class BoxEstimates(NamedTuple):
    """Estimates for every detector of some exposures, in (exposure, detector) order."""

    rows: IntArray  # The exposures' indexes into `axes`.
    face: int
    bounds: FloatArray  # The first and last (x, y) in face coordinates; shape (2, 2, image).
    tolerance: float
    is_valid: BoolArray  # The image lies inside the zone. An image has at most one valid estimate.

    def find_small_boxes(self, order: int) -> tuple[IntArray, BoolArray]:
        """Return each image's slot at `order`, and a mask of the images for which it is certain.

        A box of at most 2 x 2 cells is identified by the sums of its first and last coordinates. Its *slot*
        packs the sums for y and x in `order + 1` bits each. A larger box is never certain.
        """
        scaled, tolerance = self.bounds * (1 << order), self.tolerance * (1 << order)
        first, last = boxes = (scaled - tolerance).astype(np.int32)
        is_certain = self.is_valid & (boxes == (scaled + tolerance).astype(np.int32)).all(axis=(0, 1))
        is_certain &= (last - first <= 1).all(axis=0)
        x, y = first + last
        return y << (order + 1) | x, is_certain


class BoxEstimator:
    def __init__(self, camera: Camera) -> None:
        self._camera = camera
        self._half_side = float(np.abs(camera.padded_corners).max())
        x, y = np.reshape(np.meshgrid(_NODES, _NODES, indexing="ij"), (2, -1)) * self._half_side
        self._node_vectors = np.array([x, y, np.ones_like(x)]) / np.sqrt(x * x + y * y + 1)
        powers = np.arange(len(_NODES))
        corners = camera.padded_corners.T.astype(np.float64) / self._half_side
        x_weights, y_weights = corners[..., None] ** powers @ np.linalg.inv(_NODES[:, None] ** powers)
        weights = np.einsum("cdi,cdj->cijd", x_weights, y_weights)
        self._weights = weights.reshape(4, -1, camera.detector_count).astype(np.float32, "C")

    def estimate_boxes(self, axes: FloatArray) -> Iterator[BoxEstimates]:
        """`axes` is from `Exposures.compute_axes`. Exposures too near a pole get no estimates."""
        boresights, radius = axes[2], self._camera.field_radius
        tolerances = self._compute_tolerances(np.hypot(boresights[0], boresights[1]))
        is_near_face = find_candidate_faces(boresights, radius) & (tolerances <= MAX_PADDING)
        height = np.abs(boresights[2])
        is_near_zone = is_near_face[:, None] & [height - radius < POLAR_CAP_Z, height + radius > POLAR_CAP_Z]
        is_near_zone[4:8, 1] = False  # The equatorial faces have no polar zone.
        chunk_size = max(_CHUNK_IMAGES // self._camera.detector_count, 1)
        for face, zone in np.argwhere(is_near_zone.any(axis=2)).tolist():
            rows, is_polar = np.flatnonzero(is_near_zone[face, zone]), zone == 1
            vectors = np.ascontiguousarray(axes[..., rows].transpose(1, 2, 0)) @ self._node_vectors
            nodes = _project_in_zone(vectors, face, is_polar)
            for start in range(0, len(rows), chunk_size):
                chunk = slice(start, start + chunk_size)
                bounds = self._interpolate_bounds(nodes[:, chunk])
                tolerance = float(tolerances[rows[chunk]].max())
                yield BoxEstimates(rows[chunk], face, bounds, tolerance, _is_in_zone(bounds, face, is_polar))

    def find_box_keys(self, axes: FloatArray, order: int) -> IntArray:
        """Return each image's face and slot plus 1, or UNKNOWN_BOX_KEY. The shape is (exposure, detector)."""
        keys = np.full((axes.shape[-1], self._camera.detector_count), UNKNOWN_BOX_KEY, np.uint32)
        for estimates in self.estimate_boxes(axes):
            slots, is_certain = estimates.find_small_boxes(order)
            face_keys = slots.view(np.uint32) + ((estimates.face << 2 * (order + 1)) + 1)
            keys[estimates.rows] |= (face_keys * is_certain).reshape(len(estimates.rows), -1)
        return keys

    def _compute_tolerances(self, axis_distance: FloatArray) -> FloatArray:
        """Up to a tolerance of MAX_PADDING no image is subdivided, so its box is that of its corners."""
        clearance = np.maximum(axis_distance - math.sqrt(2) * self._half_side, 1e-9)
        interpolation_error = _INTERPOLATION_FACTOR * self._half_side**4 / clearance**3
        padding = bound_smooth_padding(self._camera.max_edge_length, clearance)
        return np.asarray(interpolation_error + padding + _ROUNDING_ERROR)

    def _interpolate_bounds(self, nodes: FloatArray) -> FloatArray:
        corners = (nodes.reshape(-1, nodes.shape[-1]) @ self._weights).reshape(4, 2, -1)
        bounds: FloatArray = np.empty_like(corners[:2])
        corners.min(axis=0, out=bounds[0])
        corners.max(axis=0, out=bounds[1])
        return bounds


def unpack_box_keys(keys: IntArray, order: int) -> IntArray:
    """Convert known keys of `find_box_keys` to the boxes of `footprints.pack_boxes`."""
    face, y, x = np.unravel_index(keys - 1, (FACE_COUNT, 2 << order, 2 << order))
    sums = np.array([x, y])
    return pack_boxes(face, np.array([sums >> 1, (sums + 1) >> 1]))


def _project_in_zone(vectors: FloatArray, face: int, is_polar: bool) -> FloatArray:
    """Apply one zone's formula to all `vectors`, which continues it smoothly beyond the zone."""
    x, y, z = vectors
    face_row, face_column = divmod(face, 4)
    meridian = (face_column + 0.5 * (face_row != 1)) * math.pi / 2
    cosine, sine = math.cos(meridian), math.sin(meridian)
    east, north = np.arctan2(y * cosine - x * sine, x * cosine + y * sine) * (2 / math.pi), 0.75 * z
    if is_polar:
        scale = np.sqrt(3 * (1 - np.abs(z)))
        east, north = east * scale, np.copysign(1 - scale / 2, z)
    north += face_row / 2
    return np.array([north + east, north - east], np.float32)


def _is_in_zone(bounds: FloatArray, face: int, is_polar: bool) -> BoolArray:
    lower, upper = bounds
    is_inside: BoolArray = (np.minimum(*lower) > _BORDER_MARGIN) & (np.maximum(*upper) < 1 - _BORDER_MARGIN)
    if face // 4 != 1:  # The cap's boundary is the diagonal x + y = 1.
        is_northern_half = is_polar == (face < 4)
        is_inside &= (np.add(*lower) - 1 if is_northern_half else 1 - np.add(*upper)) > _BORDER_MARGIN
    return is_inside
