"""What a table can state about each row's footprint, and how far that exceeds the planned one.

Angles are in radians, with NaN where a row states nothing. An offset is x + iy in the row's camera frame.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.sphere import compute_dot_products, convert_to_degrees

Offsets = NDArray[np.complex128]

_NOMINAL_SIZE_ERROR = 0.1  # Archives round a field of view, and pad the outline of a mosaic.
_MAX_DISTORTION = 0.02  # Of the distance from a WCS's reference point, for the terms that a table omits.
_POLAR_DIAGONAL_COUNT = 3  # In a grid of shapes and angles, a rotation went unnoticed only within one.
_DIRECTIONS = np.exp(2j * np.pi * np.arange(48) / 48)


@dataclass(frozen=True)
class Layout:
    """The planned footprint of each row of the table."""

    pointings: Exposures  # One for each row.
    camera: Camera
    detectors: IntArray | None  # Each row's index into `camera.corners`. None if a row is a whole mosaic.
    has_rotation: bool  # Whether the table gives the rotation.
    is_north_up: bool = False  # Whether `exposures.columns.rotation` is "".

    @cached_property
    def axes(self) -> FloatArray:
        return self.pointings.compute_axes(np.arange(len(self.pointings)))

    @cached_property
    def rotation(self) -> FloatArray:
        return np.radians(convert_to_degrees(self.pointings.rotation))

    @cached_property
    def detector_corners(self) -> Offsets:
        """With the shape (4, detector)."""
        x, y = self.camera.corners.astype(np.float64).T
        return np.asarray(x + 1j * y)

    @cached_property
    def corners(self) -> Offsets:
        """With the shape (4, row), or (4, 1) for the bounding box of a whole mosaic."""
        if self.detectors is not None:
            return np.asarray(self.detector_corners[:, self.detectors])
        x, y = self.detector_corners.real, self.detector_corners.imag
        box = np.array([x.min(), x.max(), x.max(), x.min()]) + 1j * np.repeat([y.min(), y.max()], 2)
        return np.asarray(box[:, None])

    def project_vectors(self, vectors: FloatArray, rows: IntArray) -> Offsets:
        x, y, z = (compute_dot_products(axis[:, rows], vectors) for axis in self.axes)
        return np.asarray((x + 1j * y) * (1 / np.maximum(z, 0.1)))  # The far hemisphere has no projection.

    def deproject_offsets(self, offsets: Offsets) -> FloatArray:
        """The last axis of `offsets` is the row. The vectors are not normalized."""
        x_axis, y_axis, boresight = self.axes[:, :, None]
        return np.asarray(x_axis * offsets.real + y_axis * offsets.imag + boresight)


class Statement(Protocol):
    @property
    def names(self) -> tuple[str, ...]:
        """The columns that make the statement."""

    def measure_excess(self, layout: Layout) -> FloatArray:
        """Return the distance by which each row's stated footprint reaches beyond the planned one."""


@dataclass(frozen=True)
class Outline:
    """Discs on the sky, whose convex hull is a row's footprint. A vertex has the radius 0."""

    names: tuple[str, ...]
    rows: IntArray  # Of each disc.
    vectors: FloatArray
    radii: FloatArray
    has_orientation: bool = True  # False for a box, which another column may rotate.

    def measure_excess(self, layout: Layout) -> FloatArray:
        offsets = layout.project_vectors(self.vectors, self.rows)
        if layout.detectors is None:
            return self._compare_with_mosaic(layout, offsets)
        distances = _measure_distances(offsets, layout.corners[:, self.rows])
        return self._find_row_maxima(layout, distances + np.tan(self.radii))

    def measure_sizes(self, layout: Layout) -> FloatArray:
        """Return the width and height of the centred rectangle that encloses each row's outline."""
        offsets = layout.project_vectors(self.vectors, self.rows)
        reaches = np.abs([offsets.real, offsets.imag]) + np.tan(self.radii)
        return 2 * np.array([self._find_row_maxima(layout, values) for values in reaches])

    def _compare_with_mosaic(self, layout: Layout, offsets: Offsets) -> FloatArray:
        """A mosaic's outline may span its gaps and empty corners, or omit detectors.

        It contradicts the camera if each reaches beyond the other, or if it is larger in all directions.
        """
        outward, inward, growth = np.full((3, len(layout.pointings)), np.nan)
        for turn in _DIRECTIONS:
            reach = self._find_row_maxima(layout, (offsets * turn).real + np.tan(self.radii))
            difference = reach - (layout.detector_corners * turn).real.max()
            outward, inward = np.fmax(outward, difference), np.fmax(inward, -difference)
            growth = np.fmin(growth, difference)
        # A circle is a nominal field of view, which has no orientation. Only its centre can be misplaced.
        tolerance = _NOMINAL_SIZE_ERROR * layout.camera.field_radius
        is_circle = np.bincount(self.rows, minlength=len(growth)) == 1
        center_error = self._find_row_maxima(layout, np.abs(offsets)) - tolerance / 2
        displacement = np.where(is_circle, center_error, np.minimum(outward, inward))
        return np.asarray(np.maximum(displacement, growth - tolerance))

    def _find_row_maxima(self, layout: Layout, values: FloatArray) -> FloatArray:
        maxima = np.full(len(layout.pointings), np.nan)
        np.fmax.at(maxima, self.rows, values)
        return maxima


@dataclass(frozen=True)
class LinearWcs:
    """The linear part of a FITS world coordinate system. An offset on the sky is east + i north."""

    names: tuple[str, ...]
    steps: Offsets  # The offset of one pixel along each axis, with the shape (2, row).
    pixel_counts: FloatArray  # With the shape (2, row). NaN also if `steps` have no scale.
    reference_pixels: FloatArray  # Likewise.
    reference_axes: FloatArray  # East, north and the position of CRVAL, with the shape (3, 3, row).
    has_orientation: bool  # If False, `steps` are in the camera frame, as for CDELT without CROTA.

    @property
    def has_size(self) -> bool:
        return not np.isnan(self.pixel_counts).all()

    def compute_rotation(self, layout: Layout) -> FloatArray:
        """Return the position angle of +y at the image, which near a pole differs from that at CRVAL."""
        corners = self._compute_corners(layout)
        y_axis = (corners[2:] - corners[:2]).sum(axis=0) * np.exp(-1j * layout.rotation)
        y_axis = np.where(np.isnan(y_axis), self.steps[1], y_axis)
        return np.asarray(np.arctan2(y_axis.real, y_axis.imag))

    def compute_outline(self, layout: Layout) -> Outline:
        vectors = layout.deproject_offsets(self._compute_corners(layout))
        return build_outline(self.names, vectors / np.linalg.norm(vectors, axis=0))

    def _compute_corners(self, layout: Layout) -> Offsets:
        """Without CRVAL, the reference point is the row's position, and without CRPIX the image's centre."""
        turn = np.exp(1j * layout.rotation)  # From the sky to the camera frame.
        steps = self.steps if self.has_orientation else self.steps / turn
        shift = np.nan_to_num((((self.pixel_counts + 1) / 2 - self.reference_pixels) * steps).sum(0))
        x_half, y_half = steps * self.pixel_counts / 2
        sky = shift + np.array([-x_half - y_half, x_half - y_half, x_half + y_half, y_half - x_half])
        east, north, origin = self.reference_axes[:, :, None]
        rows, center = np.arange(len(turn)), layout.corners.mean(axis=0)
        vectors = east * sky.real + north * sky.imag + origin
        stated = np.array([layout.project_vectors(vectors[:, index], rows) for index in range(4)])
        offsets = np.where(np.isnan(stated), center + sky * turn, stated)
        # A mosaic's detectors share a distant reference point, so their own positions are more accurate.
        error = offsets.mean(axis=0) - center
        return np.asarray(offsets - np.where(np.abs(error) <= _MAX_DISTORTION * np.abs(shift), error, 0))

    def measure_excess(self, layout: Layout) -> FloatArray:
        """Without a size, or for a whole mosaic, the matrix can only be compared with the rotation."""
        error = self.compute_rotation(layout) - layout.rotation
        is_mosaic = layout.camera.detector_count > 1
        if is_mosaic and len(known := error[~np.isnan(error)]):
            error -= known[0]  # The pixel axes may be at any fixed angle to the camera's.
        if layout.detectors is None:
            return np.asarray(layout.camera.field_radius * np.abs(np.exp(1j * error) - 1))
        if is_mosaic or layout.is_north_up:  # Either pixel axis may be the camera's y axis.
            error = (error + math.pi / 4) % (math.pi / 2) - math.pi / 4
        center = layout.corners.mean(axis=0)
        rotated = center + (layout.corners - center) * np.exp(-1j * error)
        excess = np.max([_measure_distances(corner, layout.corners) for corner in rotated], axis=0)
        sized_excess = self.compute_outline(layout).measure_excess(layout)
        return np.where(np.isnan(sized_excess), excess, sized_excess)


@dataclass(frozen=True)
class Limits:
    """The range of right ascension and declination that each row's footprint spans."""

    names: tuple[str, ...]
    ra: FloatArray  # With the shape (2, row), in either order.
    dec: FloatArray

    def find_polar_rows(self, layout: Layout) -> BoolArray:
        """Near a pole, the limits of an unrotated image can enclose those of a rotated one."""
        diagonal = np.abs(layout.corners[0] - layout.corners[2])
        return np.asarray(math.pi / 2 - np.abs(self.dec).max(axis=0) < _POLAR_DIAGONAL_COUNT * diagonal)

    def measure_excess(self, layout: Layout) -> FloatArray:
        if layout.detectors is None:
            return Diameter(self.names, np.ptp(self.dec, axis=0)).measure_excess(layout)
        corners = layout.corners
        points = np.array([corners, (corners + np.roll(corners, 1, axis=0)) / 2]).reshape(8, -1)
        ra, dec = np.radians(convert_to_ra_dec(layout.deproject_offsets(points)))
        scale = np.cos(np.abs(self.dec).max(axis=0))
        # Relative to a corner, so that a range may wrap through 0.
        stated_east, planned_east = (
            ((values - ra[0] + math.pi) % math.tau - math.pi) * scale for values in (self.ra, ra)
        )
        excesses = [
            (sign * stated).max(axis=0) - (sign * planned).max(axis=0)
            for stated, planned in ((stated_east, planned_east), (self.dec, dec))
            for sign in (1, -1)
        ]
        return np.asarray(np.max(excesses, axis=0))


@dataclass(frozen=True)
class Sides:
    """Each row's width and height."""

    names: tuple[str, ...]
    sides: FloatArray  # With the shape (2, row).
    is_in_pixels: bool

    def measure_excess(self, layout: Layout) -> FloatArray:
        planned = np.ptp([layout.corners.real, layout.corners.imag], axis=1)
        excess, transposed = ((sides - planned).max(axis=0) / 2 for sides in (self.sides, self.sides[::-1]))
        # Only a single detector's own rotation says which pixel axis is along +y.
        is_oriented = (layout.has_rotation or not self.is_in_pixels) and layout.camera.detector_count == 1
        return np.asarray(excess if is_oriented else np.minimum(excess, transposed))


@dataclass(frozen=True)
class Diameter:
    """A field of view, which may be the side or the diagonal of a rectangle."""

    names: tuple[str, ...]
    diameters: FloatArray

    def measure_excess(self, layout: Layout) -> FloatArray:
        diagonal = np.abs(layout.corners[:2] - layout.corners[2:]).max(axis=0)
        is_too_large = self.diameters > (1 + _NOMINAL_SIZE_ERROR) * diagonal
        return np.asarray(np.where(is_too_large, (self.diameters - diagonal) / 2, 0))


def build_outline(names: tuple[str, ...], vertices: FloatArray) -> Outline:
    """`vertices` has the shape (3, vertex, row), with NaN for a missing one."""
    is_known = ~np.isnan(vertices).any(axis=0)
    rows = np.nonzero(is_known)[1]
    return Outline(names, rows, vertices[:, is_known], np.zeros(len(rows)))


def _measure_distances(points: Offsets, corners: Offsets) -> FloatArray:
    """Return each point's distance from its counterclockwise quadrilateral, which is negative inside."""
    edges = np.roll(corners, -1, axis=0) - corners
    lengths = np.abs(edges)
    local = (points - corners) * edges.conj() / lengths  # Along each edge, and to its left.
    distances = np.abs(local - local.real.clip(0, lengths)).min(axis=0)
    return np.asarray(np.where((local.imag >= 0).all(axis=0), -distances, distances))
