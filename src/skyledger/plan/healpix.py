"""Vectorised nested HEALPix (Gorski et al. 2005), for orders 0 to 29.

A cell index is its face (0 to 11) followed by the interleaved bits of its column x and row y in that face.
The functions that take or return degrees call libm, so their last bit may differ between machines.
The others are exactly reproducible.
"""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyledger.plan.arrays import FloatArray, IntArray

FACE_COUNT = 12
NO_CELL = -1
MAX_CELL_RADIUS = 1.05  # From a cell's centre to its farthest corner, in cell sides.
POLAR_CAP_Z = 2 / 3  # The sine of the latitude at which the polar caps begin.

_TABLE_BITS = 15
_BIT_MASKS = (
    0x5555555555555555,
    0x3333333333333333,
    0x0F0F0F0F0F0F0F0F,
    0x00FF00FF00FF00FF,
    0x0000FFFF0000FFFF,
    0x00000000FFFFFFFF,
)


def compute_cell_side(order: int) -> float:
    """Return the square root of a cell's area, in radians."""
    return math.sqrt(math.pi / 3) / (1 << order)


def compute_cell_radius_deg(order: int) -> float:
    return math.degrees(MAX_CELL_RADIUS * compute_cell_side(order))


def encode_cells(face: ArrayLike, x: ArrayLike, y: ArrayLike, order: int) -> NDArray[np.int64]:
    cells = _spread_bits(x, order) | (_spread_bits(y, order) << 1)
    return cells | (np.asarray(face, np.int64) << (2 * order))


def encode_adjacent_cells(face: IntArray, x: IntArray, y: IntArray, order: int) -> NDArray[np.int64]:
    """Like `encode_cells`, but `x` and `y` may lie one cell outside the face.

    The result is `NO_CELL` beyond a vertex at which only three faces meet.
    """
    last = (1 << order) - 1
    dx, dy, ring = x >> order, y >> order, face >> 2  # Ring 0 has the northern faces, and 2 the southern.
    x, y = x & last, y & last
    poleward = 1 - ring
    crosses_x, crosses_y = (dx == poleward) & (ring != 1), (dy == poleward) & (ring != 1)
    # Away from the poles, the faces form a lattice. Equatorial faces lie half a quadrant to the west.
    new_ring = ring - dx - dy
    quadrant = (face & 3) + ((ring != 1) + dx - dy >> 1)
    exists = (new_ring >= 0) & (new_ring <= 2)
    # The faces around a pole are rotated against each other.
    is_rotated, edge = crosses_x | crosses_y, np.where(ring == 0, last, 0)
    quadrant = np.where(is_rotated, face + np.where(crosses_x & crosses_y, 2, dx - dy), quadrant)
    exists = np.where(is_rotated, dx + dy != 0, exists)
    new_x = np.where(crosses_y, edge, np.where(crosses_x, y, x))
    new_y = np.where(crosses_x, edge, np.where(crosses_y, x, y))
    new_face = 4 * np.where(is_rotated, ring, new_ring) + (quadrant & 3)
    return np.where(exists, encode_cells(new_face, new_x, new_y, order), NO_CELL)


def decode_cells(cells: ArrayLike, order: int) -> tuple[IntArray, IntArray, IntArray]:
    """Return each cell's face, x and y."""
    indexes = np.asarray(cells, np.int64)
    bits = indexes & ((1 << (2 * order)) - 1)
    return indexes >> (2 * order), _compact_bits(bits, order), _compact_bits(bits >> 1, order)


def compute_cells(ra: ArrayLike, dec: ArrayLike, order: int) -> NDArray[np.int64]:
    """Return the cell that contains each position, given in degrees."""
    side = 1 << order
    quadrants = np.asarray(ra, np.float64) / 90
    latitude = np.radians(np.asarray(dec, np.float64))
    quadrant = np.floor(quadrants)
    # The HEALPix projection, relative to the central meridian of the quadrant.
    east = quadrants - quadrant - 0.5
    north = 0.75 * np.sin(latitude)
    is_polar = np.abs(north) > 0.5
    if is_polar.any():
        # Equal to sqrt(3 * (1 - |z|)), which loses precision at the poles.
        scale = math.sqrt(6) * np.sin(math.pi / 4 - np.abs(latitude) / 2)
        east = np.where(is_polar, east * scale, east)
        north = np.where(is_polar, np.copysign(1 - scale / 2, latitude), north)
    # Coordinates in the 2 x 2 faces that meet on the equator at that meridian.
    x = np.minimum(np.maximum(np.floor((north + east) * side), -side), side - 1).astype(np.int64)
    y = np.minimum(np.maximum(np.floor((north - east) * side), -side), side - 1).astype(np.int64)
    x_sign, y_sign = x >> 63, y >> 63
    is_eastern_face = x_sign > y_sign
    face = ((quadrant.astype(np.int64) + is_eastern_face) & 3) - 4 * (x_sign + y_sign)
    cells: NDArray[np.int64] = face << 2 * order
    for shift in range(0, order, _TABLE_BITS):
        mask = (1 << min(_TABLE_BITS, order - shift)) - 1
        bits = _SPREAD_TABLE.take(x >> shift & mask) | _SPREAD_TABLE.take(y >> shift & mask) << 1
        cells |= bits << 2 * shift
    return cells


def compute_centers(cells: ArrayLike, order: int) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each cell's centre as (ra, dec) in degrees."""
    return compute_positions(cells, order, 0.5, 0.5)


def compute_corners(cells: ArrayLike, order: int) -> NDArray[np.float64]:
    """Return each cell's north, west, south and east vertex as (ra, dec) in degrees; shape (..., 4, 2)."""
    positions = compute_positions(np.expand_dims(cells, -1), order, (1, 0, 0, 1), (1, 1, 0, 0))
    return np.stack(positions, axis=-1)


def compute_positions(
    cells: ArrayLike, order: int, dx: ArrayLike, dy: ArrayLike
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return (ra, dec) in degrees at the offsets `dx` and `dy` in [0, 1) inside each cell.

    Uniform offsets give positions that are uniform on the sphere.
    """
    turns, radius, z = compute_cylindrical_positions(cells, order, dx, dy)
    return np.asarray((turns - np.floor(turns)) * 360, np.float64), np.degrees(np.arctan2(z, radius))


def compute_cylindrical_positions(
    cells: ArrayLike, order: int, dx: ArrayLike, dy: ArrayLike
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return (ra in turns, cos(dec), sin(dec)) at the offsets `dx` and `dy` inside each cell."""
    face, column, row = decode_cells(cells, order)
    x = (column + np.asarray(dx, np.float64)) / (1 << order)
    y = (row + np.asarray(dy, np.float64)) / (1 << order)
    north = (x + y - (face >> 2)) / 2
    scale = np.minimum(2 - 2 * np.abs(north), 1)
    pole_distance = np.where(scale < 1, scale * scale / 3, 1 - np.abs(north) / 0.75)  # 1 - |z|
    quadrants = (face & 3) + 0.5 * (face >> 2 != 1) + (x - y) / (2 * np.maximum(scale, 1e-300))
    return quadrants / 4, np.sqrt(pole_distance * (2 - pole_distance)), np.copysign(1 - pole_distance, north)


def _spread_bits(values: ArrayLike, bit_count: int) -> NDArray[np.int64]:
    """Move bit i to bit 2i."""
    bits = np.array(values, np.int64)
    for step in reversed(range((bit_count - 1).bit_length())):
        bits |= bits << (1 << step)
        bits &= _BIT_MASKS[step]
    return bits


def _compact_bits(values: IntArray, bit_count: int) -> IntArray:
    """Move bit 2i to bit i, and drop the odd bits."""
    bits = values & _BIT_MASKS[0]
    for step in range((bit_count - 1).bit_length()):
        bits |= bits >> (1 << step)
        bits &= _BIT_MASKS[step + 1]
    return bits


# A lookup takes fewer numpy calls than `_spread_bits`, and calls are the whole cost of a job's few rows.
_SPREAD_TABLE = _spread_bits(np.arange(1 << _TABLE_BITS), _TABLE_BITS)
