"""Compares positions with footprints. It calls libm, so no job's inputs may depend on it."""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.plan import Plan
from skyledger.plan.sphere import (
    compute_dot_products,
    compute_edges,
    compute_lengths,
    compute_quad_centers,
    compute_unit_vectors,
    normalize_vectors,
)

_CHUNK_PAIRS = 1 << 17  # Bounds the temporary arrays.


def convert_to_vectors(ra: ArrayLike, dec: ArrayLike) -> FloatArray:
    """Return unit vectors, with (x, y, z) on axis 0. `ra` and `dec` are in degrees."""
    longitude, latitude = np.radians(ra), np.radians(dec)
    radius = np.cos(latitude)
    return np.array([radius * np.cos(longitude), radius * np.sin(longitude), np.sin(latitude)])


def sample_cone(ra: float, dec: float, radius: float, count: int) -> FloatArray:
    """Return `count` unit vectors that each stand for an equal part of a cone, which is given in degrees."""
    center, east, north = convert_to_vectors([ra, ra + 90, ra], [dec, 0, dec + 90]).T[:, :, None]
    steps = np.arange(count) + 0.5
    distances = 2 * np.arcsin(math.sin(math.radians(radius) / 2) * np.sqrt(steps / count))
    angles = steps * math.pi * (3 - math.sqrt(5))  # The golden angle.
    points: FloatArray = center * np.cos(distances)
    points += (east * np.cos(angles) + north * np.sin(angles)) * np.sin(distances)
    return points


class CoveringPairs(NamedTuple):
    points: IntArray
    images: IntArray


class FootprintFinder:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan

    @cached_property
    def _boresights(self) -> FloatArray:
        return compute_unit_vectors(self._plan.exposures.ra, self._plan.exposures.dec)

    def find_covering_images(self, points: FloatArray) -> tuple[IntArray, IntArray, CoveringPairs]:
        """Return the exposure index and detector of each image that contains one of the nearby `points`."""
        empty = np.empty(0, np.int64)
        exposure_index, detector = self._find_candidates(points) if points.size else (empty, empty)
        parts, step = [(empty, empty)], 1 + _CHUNK_PAIRS // max(points.shape[1], 1)
        for start in range(0, len(detector), step):
            chunk = slice(start, start + step)
            normals = _compute_inward_normals(
                compute_image_corners(self._plan, exposure_index[chunk], detector[chunk])
            )
            rows, images = np.nonzero(np.tensordot(points, normals, (0, 0)).min(axis=1) >= 0)
            parts.append((rows, start + images))
        rows, images = map(np.concatenate, zip(*parts, strict=True))
        distinct, images = np.unique(images, return_inverse=True)
        return exposure_index[distinct], detector[distinct], CoveringPairs(rows, images)

    def _find_candidates(self, points: FloatArray) -> tuple[IntArray, IntArray]:
        camera, center = self._plan.camera, normalize_vectors(points.sum(axis=1))
        radius = 2 * math.asin(compute_lengths(points - center[:, None]).max() / 2)
        indexes = np.flatnonzero(
            center @ self._boresights >= math.cos(min(radius + camera.field_radius, math.pi))
        )
        directions = np.tensordot(
            center, self._plan.exposures.compute_axes(indexes), (0, 1)
        )  # In each camera.
        min_cosine = math.cos(min(radius + math.radians(camera.detector_diameter_deg) / 2, math.pi))
        rows, detector = np.nonzero(directions.T @ camera.center_vectors >= min_cosine)
        has_job = self._plan.exposures.has_jobs(indexes[rows], detector)
        return indexes[rows][has_job], detector[has_job]


def compute_image_corners(plan: Plan, exposure_index: IntArray, detector: IntArray) -> FloatArray:
    """Return each image's corners without the input margin, as unit vectors with shape (3, 4, image)."""
    x, y = plan.camera.corners[detector].astype(np.float64).T
    corners = normalize_vectors(np.array([x, y, np.ones_like(x)]))
    return compute_dot_products(plan.exposures.compute_axes(exposure_index)[:, :, None], corners)


def measure_nearest_distances(points: FloatArray, corners: FloatArray) -> FloatArray:
    """Return the degrees from each point to the nearest quadrilateral: 0 inside, and inf without any."""
    distances = np.full(points.shape[1], np.inf)
    if corners.shape[2]:
        step = 1 + _CHUNK_PAIRS // corners.shape[2]
        for start in range(0, len(distances), step):
            chunk = slice(start, start + step)
            distances[chunk] = measure_distances(points[:, chunk], corners).min(axis=1)
    return distances


def measure_distances(points: FloatArray, corners: FloatArray) -> FloatArray:
    """Return the degrees from each of `points` to each convex quadrilateral, with shape (point, quad)."""

    def project_points(vectors: FloatArray) -> FloatArray:
        return np.tensordot(points, vectors, (0, 0))

    normals = normalize_vectors(np.cross(corners, compute_edges(corners), axis=0))
    heights = project_points(_compute_inward_normals(corners))
    is_beside_edge = (project_points(np.cross(normals, corners, axis=0)) >= 0) & (
        project_points(np.cross(np.roll(corners, -1, axis=1), normals, axis=0)) >= 0
    )
    edge_sines = np.where(is_beside_edge, np.abs(heights), np.nan)
    edge_distances = np.arcsin(np.minimum(np.fmin.reduce(edge_sines, axis=1), 1))
    corner_distances = np.arccos(project_points(corners).max(axis=1).clip(-1, 1))
    return np.where(heights.min(axis=1) >= 0, 0, np.degrees(np.fmin(edge_distances, corner_distances)))


def _compute_inward_normals(corners: FloatArray) -> FloatArray:
    normals = normalize_vectors(np.cross(corners, compute_edges(corners), axis=0))
    return normals * np.sign(compute_dot_products(normals, compute_quad_centers(corners)[:, None]))
