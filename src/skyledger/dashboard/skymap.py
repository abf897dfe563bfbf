"""Projects a campaign's shards onto an equal-area map, with north up and east to the left."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.healpix import compute_positions
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.plan import Plan
from skyledger.plan.search import compute_separations

MAP_SIZE = 1000  # The longer side of the shards' bounding box, in SVG units.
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


class SkyMap(msgspec.Struct):
    """`outlines` and `centers` are by shard."""

    campaign: str
    bounds: list[float]  # x, y, width and height.
    outlines: list[str]  # SVG path data.
    centers: list[tuple[float, float]]  # ra and dec.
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


def build_sky_map(campaign: str, plan: Plan) -> SkyMap:
    order, shard_count = plan.patch_order, plan.graph.shard_count
    first_patches, sides = _merge_patches(plan)
    dx, dy = _build_perimeter(max(1, int(sides.max()) << _MIN_STRAIGHT_EDGE_ORDER >> order))
    edge_ra, edge_dec = compute_positions(
        first_patches[:, None], order, np.outer(sides, dx), np.outer(sides, dy)
    )
    vectors = np.array(plan.graph.shard_centers).T
    center_ra, center_dec = map(float, convert_to_ra_dec(vectors @ plan.graph.job_counts[:shard_count]))

    if compute_separations(edge_ra, edge_dec, center_ra, center_dec).max() <= MAX_AZIMUTHAL_RADIUS:
        projection = _Projection(center_dec, stretch=1)
    else:  # At a multiple of 90 degrees, the seam follows the edges of the polar faces.
        projection, center_ra = _Projection(0.0, stretch=2), 90.0 * round(center_ra / 90)
    # Measuring from the cell's centre keeps a cell on the seam in one piece.
    ra = compute_positions(first_patches, order, sides / 2, sides / 2)[0][:, None]
    longitude = _wrap_degrees(ra - center_ra) + _wrap_degrees(edge_ra - ra)
    projection.scale = MAP_SIZE / np.ptp(projection.project_points(longitude, edge_dec), axis=(0, 1)).max()
    polygons = projection.project_points(longitude, edge_dec)
    offsets = first_patches.searchsorted(plan.shards.compute_cell_ranges(order)[0])
    return SkyMap(
        campaign,
        [*polygons.min(axis=(0, 1)).tolist(), *np.ptp(polygons, axis=(0, 1)).tolist()],
        [
            "".join(f"M{_format_points(points)}Z" for points in shard)
            for shard in np.split(polygons, offsets[1:])
        ],
        np.transpose(convert_to_ra_dec(vectors)).round(2).tolist(),
        *_build_grid(projection, center_ra, longitude.clip(-180, 180), edge_dec),
    )


def _merge_patches(plan: Plan) -> tuple[IntArray, IntArray]:
    """Cover each shard's observed patches with few cells. Return each cell's first patch and side length."""
    shard_starts, _ = plan.shards.compute_cell_ranges(plan.patch_order)
    starts, sides, side = plan.patches, np.ones(len(plan.patches), np.int64), 1
    while (sides == side).any():
        indexes = np.flatnonzero((sides[:-3] == side) & (starts[:-3] % (4 * side**2) == 0))
        last_starts = starts[indexes + 3]
        is_complete = (sides[indexes[:, None] + np.arange(4)] == side).all(axis=1)
        is_complete &= last_starts == starts[indexes] + 3 * side**2
        indexes = indexes[is_complete & ~np.isin(last_starts, shard_starts)]
        side *= 2
        sides[indexes] = side
        siblings = indexes[:, None] + np.arange(1, 4)
        starts, sides = np.delete(starts, siblings), np.delete(sides, siblings)
    return starts, sides


def _build_perimeter(points_per_edge: int) -> tuple[FloatArray, FloatArray]:
    """Return x and y along the perimeter of the unit square."""
    distances = np.arange(4 * points_per_edge) / points_per_edge
    return np.interp(distances, range(5), [0, 1, 1, 0, 0]), np.interp(distances, range(5), [0, 0, 1, 1, 0])


def _build_grid(
    projection: _Projection, center_ra: float, longitude: FloatArray, dec: FloatArray
) -> tuple[list[GridLine], list[GridLine]]:
    """Return the meridians and the parallels that cover these positions."""

    def build_line(label: str, points: FloatArray, label_index: int) -> GridLine:
        return GridLine(label, tuple(points[label_index].tolist()), _format_points(points))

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


def _format_points(points: FloatArray) -> str:
    return " ".join(f"{x:.1f},{y:.1f}" for x, y in points.tolist())
