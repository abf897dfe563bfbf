"""Interprets a camera's corner table: four rows of (detector, x, y) for each detector."""

import math
from pathlib import Path

import numpy as np

from skyledger.config.campaign import CameraConfig
from skyledger.plan.arrays import FloatArray
from skyledger.plan.camera import Camera, build_lsstcam, build_single_detector_camera
from skyledger.system.errors import InputError
from skyledger.tables.columns import DEGREES_PER_UNIT, Column, Table, parse_number
from skyledger.tables.reader import read_table

_COLUMN_NAMES = ("detector", "x", "y")
_MAX_DETECTOR_COUNT = np.iinfo(np.int16).max
_MAX_OFFSET_DEG = 15


def load_camera(config: CameraConfig) -> Camera:
    if config.path is not None:
        return read_camera_table(Path(config.path), config)
    if config.detector_size_deg is not None:
        return build_single_detector_camera(config.name or "single-detector", *config.detector_size_deg)
    return build_lsstcam()


def read_camera_table(path: Path, config: CameraConfig) -> Camera:
    """Order detectors by their names if all are integers, and otherwise by first appearance."""
    table = read_table(path, _COLUMN_NAMES)
    detector, x, y = (_get_column(table, name) for name in _COLUMN_NAMES)
    rows_by_name: dict[str, list[int]] = {}
    for row, name in enumerate(table.parse_column(detector, str)):
        rows_by_name.setdefault(name, []).append(row)
    if not 1 <= len(rows_by_name) <= _MAX_DETECTOR_COUNT:
        raise InputError(f"{path}: found {len(rows_by_name)} detectors; expected 1 to {_MAX_DETECTOR_COUNT}")
    names = sorted(rows_by_name, key=int) if all(map(str.isdecimal, rows_by_name)) else list(rows_by_name)
    offsets = _parse_offsets(table, x, y, config.angle_unit)
    if config.parity == "x_west":
        offsets[:, 0] *= -1
    corners = [_sort_corners(path, name, offsets[rows_by_name[name]]) for name in names]
    return Camera(config.name or path.stem, tuple(names), np.array(corners, np.float32))


def _get_column(table: Table, name: str) -> Column:
    matches = table.find_columns([name])
    if len(matches) != 1:
        raise InputError(f"{table.path}: expected one column named {name!r} among {list(table.names)}")
    return matches[0]


def _parse_offsets(table: Table, x: Column, y: Column, angle_unit: str | None) -> FloatArray:
    """Return each row's (x, y) in radians."""
    offsets: FloatArray = np.array(
        [table.parse_column(x, parse_number), table.parse_column(y, parse_number)]
    ).T
    unit = x.unit if x.unit in DEGREES_PER_UNIT else angle_unit
    if unit is None and np.abs(offsets).max() <= math.radians(_MAX_OFFSET_DEG):
        raise InputError(
            f'{table.path}: x and y could be in degrees or radians; set camera.angle_unit to "deg" or "rad"'
        )
    offsets *= DEGREES_PER_UNIT[unit or "deg"]
    if np.abs(offsets).max() > _MAX_OFFSET_DEG:
        location = table.describe_row(int(np.abs(offsets).max(axis=1).argmax()))
        raise InputError(
            f"{table.path}: {location}: x or y exceeds {_MAX_OFFSET_DEG} degrees; check camera.angle_unit"
        )
    return offsets * (math.pi / 180)


def _sort_corners(path: Path, name: str, corners: FloatArray) -> FloatArray:
    """Return the corners in counterclockwise order."""
    if len(corners) != 4:
        raise InputError(f"{path}: detector {name} has {len(corners)} rows; expected 4 corners")
    x, y = (corners - corners.mean(axis=0)).T
    corners = corners[np.argsort(np.arctan2(y, x))]
    edge_x, edge_y = (np.roll(corners, -1, axis=0) - corners).T
    if (edge_x * np.roll(edge_y, -1) <= edge_y * np.roll(edge_x, -1)).any():
        raise InputError(f"{path}: the corners of detector {name} do not form a convex quadrilateral")
    return corners
