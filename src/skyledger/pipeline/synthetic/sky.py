"""The seeded sky: one star near the centre of each HEALPix cell of order `STAR_ORDER`.

Geometry uses unit vectors, with (x, y, z) on axis 0, so the poles and RA 0 are not special cases.
Lengths are in radians, and `ra` and `dec` in degrees.
"""

import functools
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from skyledger.pipeline.synthetic.draws import Stream, derive_seeds, draw_uniform
from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.healpix import compute_cells, compute_positions
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.sphere import ARCSECOND, compute_lengths

STAR_ORDER = 9
MIN_FLUX = 400.0
MAX_FLUX = 1200.0
DETECTOR_SIDE = math.radians(0.22)
PSF_SIGMA = DETECTOR_SIDE / 16
PSF_RADIUS = 3.5 * PSF_SIGMA

# Neighbours stay over 5 PSF_SIGMA apart, where blending changes a flux by about 0.1% at most.
_STAR_JITTER = 0.2
# Images whose centres round to one point of a cubic lattice share one search for stars.
_LATTICE_STEP = math.radians(0.14)
_SEARCH_RADIUS = math.sqrt(0.5) * DETECTOR_SIDE + PSF_RADIUS + math.sqrt(0.75) * _LATTICE_STEP
# The probe nearest to a star lies in that star's cell, even where cells are most elongated.
_PROBE_STEP = math.radians(0.04)


class Stars(NamedTuple):
    ra: FloatArray
    dec: FloatArray
    flux: FloatArray


def generate_stars(cells: IntArray) -> Stars:
    dx, dy, brightness = draw_uniform(derive_seeds(cells), Stream.STAR, 3)
    margin = (1 - _STAR_JITTER) / 2
    ra, dec = compute_positions(cells, STAR_ORDER, margin + _STAR_JITTER * dx, margin + _STAR_JITTER * dy)
    return Stars(ra, dec, MIN_FLUX + (MAX_FLUX - MIN_FLUX) * brightness)


def compute_true_flux(ra: ArrayLike, dec: ArrayLike) -> FloatArray:
    """Return the flux of the star within one arcsecond of each position, or 0 where there is none."""
    ra, dec = np.atleast_1d(ra, dec)
    stars = generate_stars(compute_cells(ra, dec, STAR_ORDER))
    separations = compute_lengths(compute_vectors(ra, dec) - compute_vectors(stars.ra, stars.dec))
    return np.where(separations < ARCSECOND, stars.flux, 0.0)


def compute_vectors(ra: ArrayLike, dec: ArrayLike) -> FloatArray:
    angles = np.radians(np.array([ra, dec]))
    (sin_ra, sin_dec), (cos_ra, cos_dec) = np.sin(angles), np.cos(angles)
    return np.array([cos_dec * cos_ra, cos_dec * sin_ra, sin_dec])


def compute_frames(ra: ArrayLike, dec: ArrayLike) -> FloatArray:
    """Return the vectors east, north and outward at each position, with the shape (3, xyz, ...)."""
    angles = np.radians(np.array([ra, dec]))
    (sin_ra, sin_dec), (cos_ra, cos_dec) = np.sin(angles), np.cos(angles)
    return np.array(
        [
            [-sin_ra, cos_ra, 0 * cos_ra],
            [-sin_dec * cos_ra, -sin_dec * sin_ra, cos_dec],
            [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec],
        ]
    )


def compute_pixel_centers(pixel_count: int, pixel_side: float) -> FloatArray:
    """Return the coordinates of a row of pixels, relative to its middle."""
    return (np.arange(pixel_count, dtype=np.float32) - (pixel_count - 1) / 2) * pixel_side


def evaluate_profile(distances: FloatArray, sigma: float) -> FloatArray:
    """Return one axis of a separable Gaussian PSF. Its integral over both axes is independent of `sigma`."""
    exponents = np.square(distances)
    exponents *= -0.5 / sigma**2
    # The lower bound keeps products of profiles clear of subnormal floats, which are slow.
    profile: FloatArray = np.exp(np.maximum(exponents, -18, out=exponents), out=exponents)
    profile *= math.sqrt(2 / math.pi) * PSF_SIGMA / sigma
    return profile


def find_nearby_stars(centers: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return a superset of the stars that light a detector at each of `centers`.

    The results are vectors with the shape (xyz, detectors, stars) and fluxes with the shape (detectors,
    stars). Each detector's stars are in cell order, followed by padding with a flux of 0.
    """
    points = np.rint(centers / _LATTICE_STEP).astype(np.int64)
    keys = (points[0] * 4096 + points[1]) * 4096 + points[2]
    _, first_indexes, point_indexes = np.unique(keys, return_index=True, return_inverse=True)
    nearby = _search_stars(points[:, first_indexes].tobytes()).take(point_indexes, axis=1)
    return nearby[:3], nearby[3]


@functools.lru_cache(maxsize=32)  # Consecutive small batches usually have the same lattice points.
def _search_stars(lattice_points: bytes) -> FloatArray:
    """Return x, y, z and flux of the stars within _SEARCH_RADIUS, with the shape (4, points, stars)."""
    points = np.frombuffer(lattice_points, np.int64).reshape(3, -1, 1).astype(np.float64)
    east, north, outward = compute_frames(*convert_to_ra_dec(points))
    probes = outward + east * _PROBE_OFFSETS[0] + north * _PROBE_OFFSETS[1]
    cells = np.sort(compute_cells(*convert_to_ra_dec(probes), STAR_ORDER))
    point_indexes, probe_indexes = np.nonzero(np.diff(cells, prepend=-1))
    ra, dec, flux = generate_stars(cells[point_indexes, probe_indexes])
    stars = np.array([*compute_vectors(ra, dec), flux])
    is_near = compute_lengths(stars[:3] - outward[:, point_indexes, 0]) < _SEARCH_RADIUS
    star_counts = np.bincount(point_indexes[is_near], minlength=len(cells))
    table = np.zeros((4, len(cells), star_counts.max()), np.float32)
    table[:, np.arange(table.shape[2]) < star_counts[:, None]] = stars[:, is_near]
    return table


def _build_probe_offsets() -> FloatArray:
    radius = _SEARCH_RADIUS + math.sqrt(0.5) * _PROBE_STEP
    steps = compute_pixel_centers(2 * math.ceil(radius / _PROBE_STEP) + 1, _PROBE_STEP)
    offsets = np.array(np.meshgrid(steps, steps), np.float64).reshape(2, -1)
    return offsets.compress(np.hypot(*offsets) <= radius, axis=1)


_PROBE_OFFSETS = _build_probe_offsets()
