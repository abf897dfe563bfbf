"""Finds a superset of the images near some shards, without projecting any image."""

import functools
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.healpix import compute_cylindrical_positions
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.projection import MAX_PADDING, MAX_POLAR_GRADIENT
from skyledger.plan.sphere import (
    ARCSECOND,
    compute_dot_products,
    compute_lengths,
    compute_quad_centers,
    compute_sine_cosine,
    compute_unit_vectors,
    normalize_vectors,
    quantize_angles,
)

# HEALPix grid lines meet at 52 degrees or more, so the bounding box of a circle in face coordinates lies
# within 1 / sin(26 degrees) = 2.3 radii of its centre.
_EXTENT_RADII = 2.6
_NEAR_MISS_DISTANCE = 60 * ARCSECOND
# Nearer to a pole than this many image widths, the grid cannot be continued beyond a cell's face.
_MIN_POLE_DISTANCE = 8
_SAMPLES_PER_EDGE = 128
_GRID_BITS = 10  # Cells of 0.35 degrees in ra and dec.
_CHUNK_IMAGES = 40_000  # Small enough that BLAS uses one thread.


class _CellBounds(NamedTuple):
    """A circle that contains a cell, and four half-spaces, `dot(normal, point) >= offset`.

    They contain the centre of every image whose extent intersects the cell.
    """

    center: FloatArray
    radius: float
    normals: FloatArray
    offsets: FloatArray


def compute_extent_radius(camera: Camera) -> float:
    """Return a bound on the distance from an image's centre to any point of its bounding boxes."""
    return _EXTENT_RADII * camera.detector_radius + _NEAR_MISS_DISTANCE


class CandidateFinder:
    def __init__(self, exposures: Exposures, camera: Camera) -> None:
        self._exposures = exposures
        self._camera = camera
        self._extent_radius = compute_extent_radius(camera)

    def find_images(self, cells: Sequence[tuple[int, int]]) -> tuple[IntArray, IntArray]:
        """Return ascending (exposure index, detector) of the images whose extent may intersect all `cells`.

        `cells` holds (cell, order) pairs in nested order.
        """
        # Around a vertex, the first and last cells are diagonally opposite, so the others exclude little.
        bounds = [
            self._compute_cell_bounds(cell, order) for cell, order in dict.fromkeys([cells[0], cells[-1]])
        ]
        indexes = self._find_exposures(bounds)
        normals = np.concatenate([cell.normals for cell in bounds], axis=1)
        offsets = np.concatenate([cell.offsets for cell in bounds], dtype=np.float32)
        # Rotating a few normals into each camera frame costs less than rotating every detector to the sky.
        axes = self._exposures.compute_axes(indexes).swapaxes(0, 1)
        camera_normals = (
            compute_dot_products(axes, normals[:, :, None, None]).swapaxes(1, 2).astype(np.float32, "C")
        )
        centers = self._camera.center_vectors.astype(np.float32)
        images: list[IntArray] = [np.empty(0, np.int64)]
        chunk_size = _CHUNK_IMAGES // self._camera.detector_count + 1
        for start in range(0, len(indexes), chunk_size):
            # A matrix product's rounding varies by machine, but by far less than the margin in `offsets`.
            heights = camera_normals[:, start : start + chunk_size] @ centers
            is_candidate = (heights >= offsets[:, None, None]).all(axis=0)
            images.append(np.flatnonzero(is_candidate) + start * self._camera.detector_count)
        row, detector = np.divmod(np.concatenate(images), self._camera.detector_count)
        return indexes[row], detector.astype(np.int16)

    def find_region_exposures(self, regions: Iterable[Sequence[tuple[int, int]]]) -> IntArray:
        """Return a superset of the exposures with an image in any of `regions`.

        Each region is an argument of `find_images`. All are drawn on one (dec, ra) grid, so that the
        exposure table is scanned once.
        """
        side = 1 << _GRID_BITS
        margin = self._camera.field_radius + self._extent_radius + math.sqrt(0.5) * math.tau / side
        sines, cosines = compute_sine_cosine((np.arange(side) + 0.5) / side - 0.5)

        @functools.lru_cache
        def draw_circle(cell: int, order: int) -> tuple[int, BoolArray]:
            center, chord = _enclose_boundary(*_sample_rectangle(cell, order, np.zeros(4)))
            radius = min(2 * math.asin(chord / 2) + margin, math.pi)
            dec_range = np.clip(math.asin(center[2]) + np.array([-radius, radius]), -math.pi / 2, math.pi / 2)
            first, last = ((dec_range / math.tau + 0.5) * side).astype(int)
            rows = np.s_[first : last + 1, None]
            products = cosines[rows] * (center[0] * cosines + center[1] * sines) + center[2] * sines[rows]
            return first, products >= math.cos(radius)

        is_near = np.zeros((side, side), np.bool_)
        for cells in regions:
            circles = [draw_circle(*cell) for cell in cells]
            start = max(first for first, _ in circles)
            stop = min(first + len(mask) for first, mask in circles)
            is_near[start:stop] |= np.all(
                [mask[start - first : stop - first] for first, mask in circles], axis=0
            )
        return _search_grid(self._exposures, is_near)

    def _compute_cell_bounds(self, cell: int, order: int) -> _CellBounds:
        boundary, sampling_error = _sample_rectangle(cell, order, np.zeros(4))
        starts, ends = boundary[:, :, 0], boundary[:, :, -1]
        center, radius = _enclose_boundary(boundary, sampling_error)
        normals = normalize_vectors(starts[[1, 2, 0]] * ends[[2, 0, 1]] - starts[[2, 0, 1]] * ends[[1, 2, 0]])
        offsets = compute_dot_products(normals[:, :, None], boundary.reshape(3, -1)).min(axis=1)
        offsets -= sampling_error + self._extent_radius

        # An image whose box intersects the cell has a point on the inner side of each edge, within one image
        # width of the cell. Its centre is thus within one radius of that rectangle, which is much tighter.
        detector_radius = self._camera.detector_radius + ARCSECOND
        width = 2 * (MAX_POLAR_GRADIENT * detector_radius + MAX_PADDING)  # In face coordinates.
        if math.hypot(center[0], center[1]) - radius > _MIN_POLE_DISTANCE * width:
            for edge, margins in enumerate(np.where(np.eye(4), 2 * MAX_PADDING, width) * (1 << order)):
                boundary, sampling_error = _sample_rectangle(cell, order, margins)
                offset = compute_dot_products(normals[:, edge], boundary).min()
                offsets[edge] = max(offsets[edge], offset - sampling_error - detector_radius)
        return _CellBounds(center, radius, normals, offsets)

    def _find_exposures(self, bounds: Sequence[_CellBounds]) -> IntArray:
        margin = self._camera.field_radius + self._extent_radius
        indexes = _search_box(self._exposures, bounds[0].center, bounds[0].radius + margin)
        boresights = compute_unit_vectors(self._exposures.ra[indexes], self._exposures.dec[indexes])
        for cell in bounds:
            distances = compute_lengths(boresights - cell.center[:, None])
            rows = np.flatnonzero(distances <= cell.radius + margin)
            indexes, boresights = indexes[rows], boresights.take(rows, axis=1)
        return indexes


def _search_box(exposures: Exposures, center: FloatArray, chord: float) -> IntArray:
    """Return the ascending exposures in an (ra, dec) box around a circle of radius `chord`.

    A linear scan of two million integers takes a millisecond, whereas an index would be built by every
    process. The box has a margin, so rounding differences in libm cannot drop an exposure in the circle.
    """
    ra, dec = map(float, convert_to_ra_dec(center))
    radius = math.degrees(2 * math.asin(min(chord / 2, 1)) + ARCSECOND)
    min_dec, max_dec = quantize_angles(np.clip([dec - radius, dec + radius], -90, 90))
    indexes = np.flatnonzero((exposures.dec >= min_dec) & (exposures.dec <= max_dec))
    if abs(dec) + radius < 89:
        half_width = math.degrees(math.asin(math.sin(math.radians(radius)) / math.cos(math.radians(dec))))
        offsets = exposures.ra[indexes] - quantize_angles(ra)  # int32 overflow wraps at 180 degrees.
        indexes = indexes[np.abs(offsets) <= quantize_angles(half_width)]
    return indexes.astype(np.int32)


def _search_grid(exposures: Exposures, is_selected: BoolArray) -> IntArray:
    """Return the ascending exposures in the selected cells. Both axes start at -180 degrees."""
    shift, origin = 32 - _GRID_BITS, ((1 << _GRID_BITS) + 1) << (_GRID_BITS - 1)
    indexes = []
    for start in range(0, len(exposures), _CHUNK_IMAGES):
        chunk = slice(start, start + _CHUNK_IMAGES)
        cells = (exposures.dec[chunk] >> shift << _GRID_BITS) + (exposures.ra[chunk] >> shift) + origin
        indexes.append(np.flatnonzero(is_selected.take(cells)) + start)
    return np.concatenate(indexes)


def _enclose_boundary(boundary: FloatArray, sampling_error: float) -> tuple[FloatArray, float]:
    """Return the centre and the chord radius of a circle around a result of `_sample_rectangle`."""
    center = compute_quad_centers(boundary[:, :, 0])
    return center, float(compute_lengths(boundary - center[:, None, None]).max()) + sampling_error


def compute_cell_vectors(cells: ArrayLike, order: int, dx: ArrayLike, dy: ArrayLike) -> FloatArray:
    """Return the unit vectors at the offsets `dx` and `dy` from each cell's origin, in units of its side."""
    turns, axis_distance, z = compute_cylindrical_positions(cells, order, dx, dy)
    sine, cosine = compute_sine_cosine(turns)
    return np.array([axis_distance * cosine, axis_distance * sine, z])


def _sample_rectangle(cell: int, order: int, margins: FloatArray) -> tuple[FloatArray, float]:
    """Return the counterclockwise boundary of a cell whose edges are moved out by `margins` cell sides.

    It has the shape (3, edge, sample). The second result bounds a boundary point's distance from a sample.
    """
    steps = np.arange(_SAMPLES_PER_EDGE + 1) / _SAMPLES_PER_EDGE
    zeros, ones = np.zeros_like(steps), np.ones_like(steps)
    bottom, right, top, left = margins
    dx = np.array([steps, ones, 1 - steps, zeros]) * (1 + left + right) - left
    dy = np.array([zeros, steps, ones, 1 - steps]) * (1 + bottom + top) - bottom
    boundary = compute_cell_vectors(cell, order, dx, dy)
    return boundary, float(compute_lengths(np.diff(boundary)).max()) / 2
