"""The focal plane: where each detector lies relative to the boresight."""

import itertools
import math
import re
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyledger.plan.arrays import FloatArray
from skyledger.plan.margins import MAX_MARGIN_EXCESS, build_margin_parts
from skyledger.plan.sphere import compute_edges, compute_lengths, compute_quad_centers, normalize_vectors

_LSSTCAM_RAFT_PITCH_DEG = 0.7055
_LSSTCAM_DETECTOR_PITCH_DEG = 0.2345
_LSSTCAM_DETECTOR_SIDE_DEG = 0.228  # Encloses the 0.222 x 0.226 degree sensor in either orientation.
_UNIT_SQUARE = ((-0.5, -0.5), (0.5, -0.5), (0.5, 0.5), (-0.5, 0.5))


@dataclass(frozen=True, eq=False)
class Camera:
    """The footprints of one pointing. Within the planner, a `detector` is an index into `corners`.

    `detector_names` has one name per footprint, unless `Exposures.detector_codes` indexes it.
    `corners` has the shape (detector, 4, 2): convex, counterclockwise, as tangent-plane (x, y) in radians.
    At rotation 0, x points east and y points north.
    """

    name: str
    detector_names: tuple[str, ...]
    corners: NDArray[np.float32]
    # For each name, the ascending `detector` that jobs and provenance show. If empty, it is the name's index.
    detector_numbers: tuple[int, ...] = ()
    # Projection splits only the long side of a more elongated footprint. This affects which near misses are
    # inputs, so the plan stores it.
    max_aspect_ratio: float = 3.0
    margin: float = 0.0  # An image is an input of the patches within this angle of it, in radians.
    has_rounded_margin: bool = (
        True  # False in a plan before version 5, whose inputs `padded_corners` defines.
    )

    @property
    def detector_count(self) -> int:
        return len(self.corners)

    @cached_property
    def is_lsstcam(self) -> bool:
        return self.detector_names == build_lsstcam().detector_names

    @cached_property
    def detector_labels(self) -> tuple[int | str, ...]:
        """What commands show for each name. Rubin's detector numbers equal the indexes."""
        if self.is_lsstcam:
            return tuple(range(len(self.detector_names)))
        return tuple(map(parse_detector_name, self.detector_names))

    @cached_property
    def number_column(self) -> NDArray[np.int16]:
        return np.array(self.detector_numbers or range(len(self.detector_names)), np.int16)

    @cached_property
    def names_by_number(self) -> dict[int, str]:
        return dict(zip(self.number_column.tolist(), self.detector_names, strict=True))

    @cached_property
    def labels_by_number(self) -> dict[int, int | str]:
        return dict(zip(self.number_column.tolist(), self.detector_labels, strict=True))

    def find_detector(self, name: object) -> int:
        """Return the index in `detector_names` of a name or label. Raises ValueError for any other value."""
        label = parse_detector_name(name)
        index = self._indexes.get(label, self._indexes.get(str(label).casefold()))
        if index is None:
            labels = self.detector_labels
            listed = labels if len(labels) <= 8 else (*labels[:4], "...", labels[-1])
            raise ValueError(
                f"is not in the camera {self.name}, whose detectors are {', '.join(map(str, listed))}"
            )
        return index

    @cached_property
    def _indexes(self) -> dict[int | str, int]:
        folded_names = tuple(name.casefold() for name in self.detector_names)
        return {key: index for keys in (folded_names, self.detector_labels) for index, key in enumerate(keys)}

    @cached_property
    def padded_corners(self) -> NDArray[np.float32]:
        """`corners`, with each edge moved out by at least `margin`. They determine an image's block."""
        return _pad_corners(self.corners, self.margin) if self.margin else self.corners

    @cached_property
    def margin_parts(self) -> "Camera | None":
        """A camera with equally many consecutive footprints for each detector, which cover its margin.

        None if `padded_corners` are accurate enough.
        """
        if not (self.margin and self.has_rounded_margin):
            return None
        corners = _convert_to_vectors(self.corners)
        if compute_lengths(self.corner_vectors - corners).max() <= self.margin + MAX_MARGIN_EXCESS:
            return None
        return Camera(self.name, (), build_margin_parts(corners, self.margin).reshape(-1, 4, 2))

    @cached_property
    def corner_vectors(self) -> FloatArray:
        """`padded_corners` as unit vectors in the camera frame, with shape (3, 4, detector)."""
        return _convert_to_vectors(self.padded_corners)

    @cached_property
    def center_vectors(self) -> FloatArray:
        """Unit vectors in the camera frame, with shape (3, detector)."""
        return compute_quad_centers(_convert_to_vectors(self.corners))

    @cached_property
    def detector_radius(self) -> float:
        """The longest chord from a detector's centre to one of its corners."""
        return float(compute_lengths(self.corner_vectors - self.center_vectors[:, None]).max())

    @cached_property
    def detector_diameter_deg(self) -> float:
        return 2 * math.degrees(2 * math.asin(self.detector_radius / 2))

    @cached_property
    def max_edge_length(self) -> float:
        return float(compute_lengths(compute_edges(self.corner_vectors)).max())

    @cached_property
    def field_radius(self) -> float:
        """An upper bound on the angle between the boresight and any corner, in radians."""
        x, y = self.padded_corners.T
        return math.sqrt((x * x + y * y).max())


def parse_detector_name(name: object) -> int | str:
    """Return an integer for any spelling of one, such as "07" or 7.0, and otherwise the text."""
    match = re.fullmatch(r"([+-]?[0-9]{1,18})(?:[.,]00?)?", str(name))
    return int(match[1]) if match else str(name)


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


def _convert_to_vectors(corners: NDArray[np.float32]) -> FloatArray:
    x, y = corners.astype(np.float64).T
    return normalize_vectors(np.array([x, y, np.ones_like(x)]))


def _pad_corners(corners: NDArray[np.float32], margin: float) -> NDArray[np.float32]:
    points = corners.astype(np.float64).T
    edge_x, edge_y = compute_edges(points)
    normals = np.array([edge_y, -edge_x]) / np.sqrt(edge_x * edge_x + edge_y * edge_y)
    previous_normals = np.roll(normals, 1, axis=1)
    miters = (normals + previous_normals) / (1 + (normals * previous_normals).sum(axis=0))
    # At the radius r, the tangent plane magnifies an angle by at most 1 + r * r.
    radius = np.sqrt((points * points).sum(axis=0).max()) + 2 * margin
    return np.ascontiguousarray((points + margin * (1 + radius * radius) * miters).T, np.float32)
