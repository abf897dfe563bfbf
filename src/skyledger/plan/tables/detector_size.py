"""Infers the detector of a table in which each row is one image: Rubin's CcdVisit, or ObsCore."""

from collections.abc import Sequence

import numpy as np

from skyledger.plan.arrays import FloatArray
from skyledger.plan.exposures import Exposures
from skyledger.plan.sphere import compute_dot_products
from skyledger.plan.tables import selection
from skyledger.plan.tables.geometry_columns import get_scale_per_pixel, read_region
from skyledger.plan.tables.statements import Diameter, Layout, Outline, Statement
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, parse_number

_MIN_FIELD_FRACTION = 0.4  # A 2 x 2 mosaic has detectors of 0.35 diagonals, and a side of 0.71.


def find_size_columns(table: Table, has_detector_rows: bool, has_rotation: bool = False) -> list[Column]:
    """Return the columns that give the size of each row's image, if there are any."""
    matches = [table.find_columns([name]) for name in selection.DETECTOR_SIZE_NAMES]
    footprints = [column for name in selection.FOOTPRINT_NAMES for column in table.find_columns([name])[:1]]
    # Without a rotation, only a footprint encloses a rotated image.
    if has_detector_rows and all(matches) and (has_rotation or not footprints):
        return [found[0] for found in matches]
    return footprints


def infer_detector_size(table: Table, columns: list[Column], exposures: Exposures) -> tuple[float, float]:
    """Return the width and height in degrees that enclose every row's image."""
    if len(columns) == len(selection.DETECTOR_SIZE_NAMES):
        width, height, scale = (max(table.parse_column(column, parse_number, 0.0)) for column in columns)
        scale *= get_scale_per_pixel(table, columns[-1], "arcsec")
        size_deg = width * scale / 3600, height * scale / 3600
    else:
        # ObsCore defines s_fov as a diameter, but some archives give the side, which a rotated image exceeds.
        sides = np.max([_measure_sides(table, column, exposures) for column in columns], axis=0)
        if not sides.all():
            raise InputError(
                f"{table.path}: {table.describe_row(int(sides.argmin()))} has no size in "
                f"{' or '.join(column.name for column in columns)}; set camera.detector_size_deg"
            )
        size_deg = float(sides.max()), float(sides.max())
    return check_detector_size(table, [column.name for column in columns], size_deg)


def check_detector_size(
    table: Table, names: Sequence[str], size_deg: tuple[float, float]
) -> tuple[float, float]:
    """Return `size_deg`, which follows from the columns `names`."""
    if not all(0.001 <= side <= 10 for side in size_deg):
        raise InputError(
            f"{table.path}: each row is one image, but no size from 0.001 to 10 degrees follows from "
            f"{', '.join(names)}; set camera.detector_size_deg"
        )
    return size_deg


def check_field_size(table: Table, statements: Sequence[Statement], layout: Layout) -> None:
    """Refuse rows whose footprints are too small to be whole exposures of a mosaic."""
    field_deg = 2 * np.degrees(layout.camera.field_radius)
    for statement in statements:
        if isinstance(statement, Outline):
            sides = statement.measure_sizes(layout)
        elif isinstance(statement, Diameter):
            sides = statement.diameters
        else:
            continue
        if 0 < (side := np.degrees(np.fmax.reduce(sides, axis=None))) < _MIN_FIELD_FRACTION * field_deg:
            raise InputError(
                f"{table.path}: {', '.join(statement.names)} makes each row at most {side:.2f} degrees wide, "
                f"but the camera {layout.camera.name} is {field_deg:.2f} degrees wide; omit [camera] for "
                "single images, or list a detector's columns in exposures.unchecked_columns"
            )


def _measure_sides(table: Table, column: Column, exposures: Exposures) -> FloatArray:
    """Return the side in degrees of a centred square that encloses each row's footprint, or 0 for a null."""
    if column in table.find_columns(["s_fov"]):
        return np.multiply(
            table.parse_column(column, parse_number, 0.0), table.get_unit_scale(column, "deg") or 1
        )
    try:
        outline = read_region(table, column, may_rotate_box=True)
    except InputError as error:
        raise InputError(f"{error}; set camera.detector_size_deg") from None
    x, y, z = (compute_dot_products(axis, outline.vectors) for axis in exposures.compute_axes(outline.rows))
    angles = np.arctan2(np.abs([x, y]).max(axis=0), z) + outline.radii
    sides = np.zeros(len(exposures))
    np.maximum.at(sides, outline.rows, 2 * np.degrees(np.tan(np.minimum(angles, 1))))
    return sides
