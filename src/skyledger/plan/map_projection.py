"""Projects HEALPix cells onto an equal-area map, with north up and east to the left."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.healpix import compute_positions
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.search import compute_separations

MAP_SIZE = 1000  # The longer side of the cells' bounding box, in SVG units.
MAX_AZIMUTHAL_RADIUS = 60.0  # In degrees. A wider footprint gets the all-sky projection.
_MIN_STRAIGHT_EDGE_ORDER = 4  # The edges of larger cells are subdivided, because they are visibly curved.
_GRID_STEPS = (0.1, 0.2, 0.5, 1, 2, 5, 10, 15, 30, 60)
_MAX_GRID_INTERVALS = 7
_GRID_LINE_POINTS = 61
_MAX_LABEL_DEC = 60  # Nearer to a pole, the labels of meridians would overlap.


class GridLine(msgspec.Struct):
    label: str
    label_position: tuple[float, float]
    points: str


class ProjectedCells(NamedTuple):
    polygons: FloatArray  # By cell and vertex, SVG's (x, y).
    bounds: list[float]  # x, y, width and height.
    meridians: list[GridLine]
    parallels: list[GridLine]


@dataclass
class _Projection:
    """Lambert's azimuthal projection if `stretch` is 1, and Hammer's if it is 2 and `center_dec` is 0."""

    center_dec: float
    stretch: int
    scale: float = 1.0

    def project_points(self, longitude: FloatArray, dec: FloatArray) -> FloatArray:
        """`longitude` is in degrees east of the centre. The last axis of the result is SVG's (x, y)."""
        angle, latitude = np.radians(longitude) / self.stretch, np.radians(dec)
        sine, cosine = math.sin(math.radians(self.center_dec)), math.cos(math.radians(self.center_dec))
        x, y, z = np.cos(latitude) * np.cos(angle), np.cos(latitude) * np.sin(angle), np.sin(latitude)
        factor = -self.scale / np.sqrt(1 + sine * z + cosine * x)
        return np.stack([factor * self.stretch * y, factor * (cosine * z - sine * x)], axis=-1)


def project_cells(first_patches: IntArray, sides: IntArray, order: int, center: FloatArray) -> ProjectedCells:
    """A cell is given by its first patch and its side length in patches. `center` is a vector."""
    dx, dy = _build_perimeter(max(1, int(sides.max()) << _MIN_STRAIGHT_EDGE_ORDER >> order))
    edge_ra, edge_dec = compute_positions(
        first_patches[:, None], order, np.outer(sides, dx), np.outer(sides, dy)
    )
    center_ra, center_dec = map(float, convert_to_ra_dec(center))

    if compute_separations(edge_ra, edge_dec, center_ra, center_dec).max() <= MAX_AZIMUTHAL_RADIUS:
        projection = _Projection(center_dec, stretch=1)
    else:  # At a multiple of 90 degrees, the seam follows the edges of the polar faces.
        projection, center_ra = _Projection(0.0, stretch=2), 90.0 * round(center_ra / 90)
    # Measuring from the cell's centre keeps a cell on the seam in one piece.
    ra = compute_positions(first_patches, order, sides / 2, sides / 2)[0][:, None]
    longitude = _wrap_degrees(ra - center_ra) + _wrap_degrees(edge_ra - ra)
    projection.scale = MAP_SIZE / np.ptp(projection.project_points(longitude, edge_dec), axis=(0, 1)).max()
    polygons = projection.project_points(longitude, edge_dec)
    bounds = [*polygons.min(axis=(0, 1)).tolist(), *np.ptp(polygons, axis=(0, 1)).tolist()]
    return ProjectedCells(
        polygons, bounds, *_build_grid(projection, center_ra, longitude.clip(-180, 180), edge_dec)
    )


def _build_perimeter(points_per_edge: int) -> tuple[FloatArray, FloatArray]:
    """Return x and y along the perimeter of the unit square."""
    distances = np.arange(4 * points_per_edge) / points_per_edge
    return np.interp(distances, range(5), [0, 1, 1, 0, 0]), np.interp(distances, range(5), [0, 0, 1, 1, 0])


def _build_grid(
    projection: _Projection, center_ra: float, longitude: FloatArray, dec: FloatArray
) -> tuple[list[GridLine], list[GridLine]]:
    """Return the meridians and the parallels that cover these positions."""

    def build_line(label: str, points: FloatArray, label_index: int) -> GridLine:
        return GridLine(label, tuple(points[label_index].tolist()), format_points(points))

    longitudes = np.linspace(longitude.min(), longitude.max(), _GRID_LINE_POINTS)
    latitudes = np.linspace(dec.min(), dec.max(), _GRID_LINE_POINTS)
    end_index = min(0, -1, key=lambda index: abs(latitudes[index]))
    label_index = end_index if abs(latitudes[end_index]) < _MAX_LABEL_DEC else int(np.abs(latitudes).argmin())
    meridians = [
        build_line(f"{tick % 360:g}°", projection.project_points(tick - center_ra, latitudes), label_index)
        for tick in _choose_ticks(center_ra + longitudes[0], center_ra + longitudes[-1])
    ]
    parallels = [
        build_line(f"{tick:g}°", projection.project_points(longitudes, tick), -1)
        for tick in _choose_ticks(latitudes[0], latitudes[-1])
    ]
    return meridians, parallels


def _choose_ticks(start: float, stop: float) -> FloatArray:
    """Return round values strictly between `start` and `stop`."""
    step = next(step for step in _GRID_STEPS if stop - start <= _MAX_GRID_INTERVALS * step)
    return np.arange(math.floor(start / step) + 1, math.ceil(stop / step)) * float(step)


def _wrap_degrees(angles: FloatArray) -> FloatArray:
    return (angles + 180) % 360 - 180


def format_points(points: FloatArray) -> str:
    return " ".join(f"{x:.1f},{y:.1f}" for x, y in points.tolist())
