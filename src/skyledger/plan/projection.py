"""Projects images onto the HEALPix faces with exactly reproducible float32 arithmetic (R1).

In face coordinates a face is the unit square and its cells form a regular grid. An image's edges are slightly
curved there, so each projected quadrilateral carries an upper bound on its error as a padding. One whose
bound is too large is subdivided. That happens near the poles, on the boundary of a polar cap, where the
projection is not differentiable, and for large detectors.
"""

import math
from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.healpix import FACE_COUNT, POLAR_CAP_Z
from skyledger.plan.sphere import (
    ARCSECOND,
    compute_edges,
    compute_lengths,
    compute_quad_centers,
    evaluate_polynomial,
    normalize_vectors,
)
from skyledger.system.errors import InputError

# A cell that a padded quadrilateral touches is within twice the padding of the image in face coordinates,
# and one unit there is at most 2.2 radians on the sky. A near miss is therefore within 53 arcseconds.
MAX_PADDING = 12 * ARCSECOND
_ROUNDING_ERROR = 0.6 * ARCSECOND  # Covers float32 rounding and the arctangent polynomial.
# Bounds on the gradient of a face coordinate, per radian.
_MAX_EQUATORIAL_GRADIENT = 1.1
MAX_POLAR_GRADIENT = 2.1
MAX_QUAD_COUNT = (
    1_000_000  # For several images in one face. A quadrilateral takes about 300 bytes at the peak.
)

# A least-squares fit of 4 / pi * atan(t) / t in powers of t * t, for t in [-1, 1].
_ARCTANGENT_COEFFICIENTS = (
    1.27323397,
    -0.42419248,
    0.25206159,
    -0.16801442,
    0.10058384,
    -0.04214928,
    0.00847705,
)
_POLAR_MERIDIANS = np.array([(1, 1), (-1, 1), (-1, -1), (1, -1)]) * math.sqrt(0.5)
_EQUATORIAL_MERIDIANS = np.array([(1, 0), (0, 1), (-1, 0), (0, -1)])
# The cosine and sine of each face's central meridian.
_FACE_MERIDIANS = np.concatenate(
    [_POLAR_MERIDIANS, _EQUATORIAL_MERIDIANS, _POLAR_MERIDIANS], dtype=np.float32
)
# The face coordinates of the point where that meridian crosses the equator.
_FACE_OFFSETS = np.repeat(np.array([0, 0.5, 1], np.float32), 4)


class QuadLimitError(InputError):
    """The images must be projected in smaller chunks."""


class Quads(NamedTuple):
    """Counterclockwise quadrilaterals in the coordinates of one face."""

    image: IntArray  # The image that each one is a part of.
    corners: FloatArray  # Shape (2, 4, count); axis 0 is (x, y).
    padding: FloatArray
    lower: FloatArray  # The padded bounding box; shape (2, count).
    upper: FloatArray

    def select_rows(self, mask: BoolArray) -> "Quads":
        if mask.all():
            return self
        rows = np.flatnonzero(mask)
        return Quads._make(column.take(rows, axis=-1) for column in self)


def find_candidate_faces(centers: FloatArray, radius: float) -> BoolArray:
    """Return a (face, circle) mask that includes every face within `radius` of each centre."""
    faces = np.arange(FACE_COUNT)[:, None]
    x, y, z = _rotate_to_face(centers[:, None], faces)
    coordinates = _project_points(x, y, z, np.sqrt(x * x + y * y), faces)
    is_equatorial = np.abs(z) + radius < POLAR_CAP_Z
    margin = radius * np.where(is_equatorial, _MAX_EQUATORIAL_GRADIENT, MAX_POLAR_GRADIENT) + MAX_PADDING
    is_near_square = np.abs(coordinates - 0.5).max(axis=0) <= 0.5 + margin
    return np.asarray(is_near_square & (np.abs(y) - x <= 1.5 * radius + MAX_PADDING))


def project_images(
    image: IntArray,
    corner_vectors: FloatArray,
    max_edge_length: float,
    face: int,
    max_aspect_ratio: float = math.inf,
    box_order: int | None = None,
) -> Quads:
    """Cover the parts of the images that lie in `face`. `corner_vectors` has the shape (3, 4, image).

    With `box_order`, the result cannot be rasterised, but has the same bounding cells of that order.
    """
    vectors = _rotate_to_face(corner_vectors, face)
    edge_length: FloatArray = np.array([max_edge_length], np.float32)
    levels = []
    quad_count, max_quad_count = 0, MAX_QUAD_COUNT if len(image) > 1 else math.inf
    while True:
        quads = _project_quads(image, vectors, edge_length, face)
        is_near = _overlaps_lune(vectors) & ((quads.upper >= 0) & (quads.lower < 1)).all(axis=0)
        is_accurate = quads.padding <= MAX_PADDING
        if box_order is not None and not is_accurate.all():
            is_accurate |= _has_final_box(quads, box_order)
        levels.append(quads.select_rows(is_near & is_accurate))
        inaccurate = np.flatnonzero(is_near & ~is_accurate)
        if not len(inaccurate):
            break
        quad_count += 4 * len(inaccurate)
        if quad_count > max_quad_count:
            raise QuadLimitError(
                "the camera has too many long detectors; shorten or remove some in camera.path"
            )
        image, vectors = _split_quads(image[inaccurate], vectors.take(inaccurate, axis=-1), max_aspect_ratio)
        edge_length = compute_lengths(compute_edges(vectors)).max(axis=0)
    if len(levels) == 1:
        return levels[0]
    return Quads._make(np.concatenate(columns, axis=-1) for columns in zip(*levels, strict=True))


def bound_smooth_padding(max_edge_length: float, min_axis_distance: FloatArray) -> FloatArray:
    """Bound the padding of an image that does not cross the boundary of a polar cap."""
    curvature_error = _bound_curvature_error(np.array([max_edge_length]), min_axis_distance[None])
    return curvature_error + 2 * _ROUNDING_ERROR  # Inside a cap, `_bound_cap_boundary_error` adds the second.


def _has_final_box(quads: Quads, order: int) -> BoolArray:
    """Return a mask of the quadrilaterals whose subdivision would have the same bounding cells of `order`.

    The parts of a quadrilateral include its corners, and exceed its padded box by at most their own padding.
    """
    margin = MAX_PADDING + _ROUNDING_ERROR
    outer = np.array([quads.lower - margin, quads.upper + margin])
    inner = np.array([quads.corners.min(axis=1), quads.corners.max(axis=1)])
    is_same_cell = np.floor(outer * (1 << order)) == np.floor(inner * (1 << order))
    return np.asarray((is_same_cell & (outer > 0) & (outer < 1)).all(axis=(0, 1)))


def _rotate_to_face(vectors: FloatArray, face: int | IntArray) -> FloatArray:
    """Rotate about the polar axis so that the face's central meridian has longitude 0."""
    cosine, sine = _FACE_MERIDIANS[face, 0], _FACE_MERIDIANS[face, 1]
    x, y, z = vectors
    rotated = np.empty((3, *np.broadcast(x, cosine).shape), np.float32)
    np.add(x * cosine, y * sine, out=rotated[0])
    np.subtract(y * cosine, x * sine, out=rotated[1])
    rotated[2] = z
    return rotated


def _project_points(
    x: FloatArray, y: FloatArray, z: FloatArray, axis_distance: FloatArray, face: int | IntArray
) -> FloatArray:
    """The HEALPix projection of rotated vectors, extended continuously beyond the face."""
    # abs(x) mirrors the far hemisphere onto the near one, which avoids a discontinuity at longitude 180.
    half_tangent = y / (np.abs(x) + axis_distance + 1e-12)
    east = evaluate_polynomial(_ARCTANGENT_COEFFICIENTS, half_tangent * half_tangent)
    east *= half_tangent
    north = 0.75 * z
    height = np.abs(z)
    is_polar = height > POLAR_CAP_Z
    if is_polar.any():
        scale = axis_distance * np.sqrt(3 / (1 + height))
        east = np.where(is_polar, east * scale, east)
        north = np.where(is_polar, np.copysign(1 - 0.5 * scale, z), north)
    north += _FACE_OFFSETS[face]
    coordinates = np.empty((2, *east.shape), np.float32)
    np.add(north, east, out=coordinates[0])
    np.subtract(north, east, out=coordinates[1])
    return coordinates


def _project_quads(image: IntArray, vectors: FloatArray, edge_length: FloatArray, face: int) -> Quads:
    x, y, z = vectors
    axis_distance = np.sqrt(x * x + y * y)
    corners = _project_points(x, y, z, axis_distance, face)
    padding = _bound_curvature_error(edge_length, axis_distance) + _bound_cap_boundary_error(z)
    padding += _ROUNDING_ERROR
    return Quads(image, corners, padding, corners.min(axis=1) - padding, corners.max(axis=1) + padding)


def _bound_curvature_error(edge_length: FloatArray, axis_distance: FloatArray) -> FloatArray:
    """Bound how far a projected edge deviates from the line between its projected ends.

    Along a great circle, the second derivative of a face coordinate is below 2 / axis_distance, so the
    deviation is below length**2 / (4 * axis_distance). Beside a pole, the gradient limits it to 2 * length.
    """
    length = edge_length + _ROUNDING_ERROR
    clearance = np.maximum(axis_distance.min(axis=0) - 3 * length, length / 8)
    return np.asarray(length * length / (4 * clearance))


def _bound_cap_boundary_error(z: FloatArray) -> FloatArray:
    """Bound the deviation of an edge that enters a polar cap, where the slope in z changes by under 0.9."""
    height = np.abs(z)
    above = np.maximum(height.max(axis=0) - POLAR_CAP_Z, 0)
    below = np.maximum(POLAR_CAP_Z - height.min(axis=0), _ROUNDING_ERROR)
    return np.asarray(0.9 * above * below / (above + below))


def _overlaps_lune(vectors: FloatArray) -> BoolArray:
    """False for quadrilaterals that lie entirely beyond one of the face's two bounding meridians."""
    x, y, _ = vectors
    return np.asarray(np.minimum((x + y).max(axis=0), (x - y).max(axis=0)) >= -_ROUNDING_ERROR)


def _split_quads(
    image: IntArray, vectors: FloatArray, max_aspect_ratio: float
) -> tuple[IntArray, FloatArray]:
    """Halve the long side of elongated quadrilaterals, and quarter the others."""
    lengths = compute_lengths(compute_edges(vectors))
    width, height = np.maximum(lengths[:2], lengths[2:])
    is_wide, is_tall = width / max_aspect_ratio > height, height / max_aspect_ratio > width
    is_compact = ~(is_wide | is_tall)
    strips = np.concatenate([vectors[..., is_wide], np.roll(vectors[..., is_tall], 1, axis=1)], axis=-1)
    midpoints = normalize_vectors(strips[:, ::2] + strips[:, 1::2])  # `midpoints` bisect the long edges.
    points = np.concatenate([strips, midpoints], axis=1)
    parts = [
        _subdivide_quads(vectors.compress(is_compact, axis=-1)),
        points[:, [0, 4, 5, 3]],
        points[:, [4, 1, 2, 5]],
    ]
    images = [image[is_compact]] * 4 + [image[is_wide], image[is_tall]] * 2
    return np.concatenate(images), np.concatenate(parts, axis=-1)


def _subdivide_quads(vectors: FloatArray) -> FloatArray:
    """Split each quadrilateral into four, at the midpoints of its edges."""
    midpoints = normalize_vectors(vectors + np.roll(vectors, -1, axis=1))
    centers = np.broadcast_to(compute_quad_centers(vectors)[:, None], vectors.shape)
    children = np.stack([vectors, midpoints, centers, np.roll(midpoints, 1, axis=1)], axis=1)
    return children.reshape(3, 4, -1)
