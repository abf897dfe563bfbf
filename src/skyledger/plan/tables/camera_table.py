"""Interprets a camera's corner table: four rows of (detector, x, y) for each detector."""

import math
from pathlib import Path

import numpy as np

from skyledger.config.campaign import CameraConfig
from skyledger.plan.arrays import FloatArray
from skyledger.plan.camera import Camera, build_lsstcam, build_single_detector_camera
from skyledger.plan.tables.detectors import parse_detectors
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, parse_number
from skyledger.tables.reader import read_table
from skyledger.tables.units import DEGREES_PER_UNIT

_COLUMN_NAMES = ("detector", "x", "y")
_MAX_OFFSET_DEG = 15


def load_camera(config: CameraConfig) -> Camera:
    if config.path is not None:
        return read_camera_table(Path(config.path), config)
    if config.detector_size_deg is not None:
        return build_single_detector_camera(config.name or "single-detector", *config.detector_size_deg)
    return build_lsstcam()


def read_camera_table(path: Path, config: CameraConfig) -> Camera:
    table = read_table(path, _COLUMN_NAMES)
    detector, x, y = (_get_column(table, name) for name in _COLUMN_NAMES)
    if not table.row_count:
        raise InputError(f"{path}: the table has no rows")
    names, numbers, codes = parse_detectors(table, detector)
    offsets = _parse_offsets(table, x, y, config.angle_unit)
    if config.parity == "x_west":
        offsets[:, 0] *= -1
    corners = [_sort_corners(path, name, offsets[codes == code]) for code, name in enumerate(names)]
    if config.parity is None:
        raise InputError(
            f'{path}: set camera.parity to "x_east" or "x_west", the direction of +x when +y points north; '
            "Rubin's +x points west, and DECam's east"
        )
    return Camera(config.name or path.stem, names, np.array(corners, np.float32), numbers)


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
    scales = [table.get_unit_scale(column, "deg") for column in (x, y)]
    scale = scales[0] or scales[1] or DEGREES_PER_UNIT.get(angle_unit or "")
    if scale is None and np.abs(offsets).max() <= math.radians(_MAX_OFFSET_DEG):
        raise InputError(
            f'{table.path}: x and y could be in degrees or radians; set camera.angle_unit to "deg" or "rad"'
        )
    offsets *= [column_scale or scale or 1 for column_scale in scales]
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
