"""Covers the region within a margin of each detector with quadrilaterals, by reproducible arithmetic (R1)."""

from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import FloatArray
from skyledger.plan.sphere import ARCSECOND, compute_edges, compute_lengths, normalize_vectors

# How far the region may exceed the margin. Projection adds up to 53 arcseconds, of the promised 60.
MAX_MARGIN_EXCESS = 6 * ARCSECOND
_MAX_PART_EXCESS = MAX_MARGIN_EXCESS / 2  # For the corners and for the edges.


def build_margin_parts(corners: FloatArray, margin: float) -> NDArray[np.float32]:
    """Return tangent-plane quadrilaterals with the shape (detector, part, 4, 2).

    `corners` are unit vectors with the shape (3, 4, detector). The parts are the detector, strips along
    its edges, and sectors around its corners.
    """
    following = np.roll(corners, -1, axis=1)
    normals = normalize_vectors(np.cross(compute_edges(corners), corners, axis=0))  # They point outward.
    directions = _bisect_arcs([np.roll(normals, 1, axis=1), normals])
    while margin * (_compute_max_secant(directions) - 1) > _MAX_PART_EXCESS:
        directions = _bisect_arcs(directions)
    edge_points = [corners, following]
    while margin * (_compute_max_secant(edge_points) - 1) > _MAX_PART_EXCESS:
        edge_points = _bisect_arcs(edge_points)

    tangent = margin * (1 + margin * margin / 2)  # Slightly above tan(margin).
    radius = tangent * _compute_max_secant(directions)  # The sectors' straight edges enclose the circle.
    arc = [corners + radius * direction for direction in directions]
    sectors = [[corners, *arc[index : index + 3]] for index in range(0, len(arc) - 1, 2)]
    strips = [
        [start, start + tangent * normals, end + tangent * normals, end]
        for start, end in pairwise(edge_points)
    ]
    parts = [corners[:, :, None], *(np.stack(quad, axis=1) for quad in sectors + strips)]
    x, y, z = np.concatenate(parts, axis=2)
    return np.ascontiguousarray(np.array([x / z, y / z]).T, np.float32)


def _bisect_arcs(vectors: list[FloatArray]) -> list[FloatArray]:
    halves = ((normalize_vectors(start + end), end) for start, end in pairwise(vectors))
    return [vectors[0], *(vector for pair in halves for vector in pair)]


def _compute_max_secant(vectors: list[FloatArray]) -> float:
    """Return the largest secant of half the angle between consecutive, equally spaced unit `vectors`."""
    return 2 / float(compute_lengths(vectors[0] + vectors[1]).min())
