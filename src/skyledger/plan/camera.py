"""The focal plane: where each detector lies relative to the boresight."""

import itertools
import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyledger.plan.arrays import FloatArray
from skyledger.plan.sphere import compute_edges, compute_lengths, compute_quad_centers, normalize_vectors

_LSSTCAM_RAFT_PITCH_DEG = 0.7055
_LSSTCAM_DETECTOR_PITCH_DEG = 0.2345
_LSSTCAM_DETECTOR_SIDE_DEG = 0.228  # Encloses the 0.222 x 0.226 degree sensor in either orientation.
_UNIT_SQUARE = ((-0.5, -0.5), (0.5, -0.5), (0.5, 0.5), (-0.5, 0.5))


@dataclass(frozen=True, eq=False)
class Camera:
    """A job's `detector` is an index into `detector_names`.

    `corners` has the shape (detector, 4, 2): convex, counterclockwise, as tangent-plane (x, y) in radians.
    At rotation 0, x points east and y points north.
    """

    name: str
    detector_names: tuple[str, ...]
    corners: NDArray[np.float32]

    @property
    def detector_count(self) -> int:
        return len(self.detector_names)

    @cached_property
    def corner_vectors(self) -> FloatArray:
        """Unit vectors in the camera frame, with shape (3, 4, detector)."""
        x, y = self.corners.astype(np.float64).T
        return normalize_vectors(np.array([x, y, np.ones_like(x)]))

    @cached_property
    def center_vectors(self) -> FloatArray:
        """Unit vectors in the camera frame, with shape (3, detector)."""
        return compute_quad_centers(self.corner_vectors)

    @cached_property
    def detector_radius(self) -> float:
        """The longest chord from a detector's centre to one of its corners."""
        return float(compute_lengths(self.corner_vectors - self.center_vectors[:, None]).max())

    @cached_property
    def max_edge_length(self) -> float:
        return float(compute_lengths(compute_edges(self.corner_vectors)).max())

    @cached_property
    def field_radius(self) -> float:
        """An upper bound on the angle between the boresight and any corner, in radians."""
        x, y = self.corners.T
        return math.sqrt((x * x + y * y).max())


def build_lsstcam() -> Camera:
    """Build Rubin's camera: 5 x 5 rafts without the four corner rafts, each of 3 x 3 detectors.

    Rubin numbers its columns along an x axis that points west at rotation 0.
    """
    centers = {
        f"R{raft_row}{raft_column}_S{row}{column}": (
            _LSSTCAM_RAFT_PITCH_DEG * (2 - raft_column) + _LSSTCAM_DETECTOR_PITCH_DEG * (1 - column),
            _LSSTCAM_RAFT_PITCH_DEG * (raft_row - 2) + _LSSTCAM_DETECTOR_PITCH_DEG * (row - 1),
        )
        for raft_row, raft_column, row, column in itertools.product(range(5), range(5), range(3), range(3))
        if raft_row not in (0, 4) or raft_column not in (0, 4)
    }
    corners = _compute_rectangle_corners(list(centers.values()), _LSSTCAM_DETECTOR_SIDE_DEG)
    return Camera("lsstcam", tuple(centers), corners)


def build_single_detector_camera(name: str, width_deg: float, height_deg: float) -> Camera:
    return Camera(name, ("0",), _compute_rectangle_corners([(0.0, 0.0)], (width_deg, height_deg)))


def _compute_rectangle_corners(centers_deg: ArrayLike, size_deg: ArrayLike) -> NDArray[np.float32]:
    corners_deg = np.asarray(centers_deg)[:, None] + np.multiply(_UNIT_SQUARE, size_deg)
    return np.asarray(corners_deg * (math.pi / 180), np.float32)
