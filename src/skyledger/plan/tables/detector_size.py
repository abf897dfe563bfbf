"""Infers the detector of a table in which each row is one image: Rubin's CcdVisit, or ObsCore."""

import re
from dataclasses import replace

import numpy as np

from skyledger.plan.arrays import FloatArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.sphere import compute_dot_products, compute_unit_vectors, quantize_angles
from skyledger.plan.tables import selection
from skyledger.plan.tables.regions import Disc, parse_region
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
        scale *= _get_arcseconds_per_unit(table, columns[-1])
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
    if min(size_deg) < 0.001 or max(size_deg) > 10:
        raise InputError(
            f"{table.path}: each row is one image, but no size from 0.001 to 10 degrees follows from "
            f"{', '.join(column.name for column in columns)}; set camera.detector_size_deg"
        )
    return size_deg


def _get_arcseconds_per_unit(table: Table, pixel_scale: Column) -> float:
    unit = re.sub(r"\s*/\s*pix(el)?$|[ .]pix(el)?(\*\*)?-1$", "", pixel_scale.declared_unit)
    return table.get_unit_scale(replace(pixel_scale, declared_unit=unit), "arcsec") or 1


def check_field_size(table: Table, exposures: Exposures, camera: Camera) -> None:
    """Refuse rows whose footprints are too small to be whole exposures of `camera`."""
    field_deg = 2 * np.degrees(camera.field_radius)
    for column in find_size_columns(table, has_detector_rows=False)[:1]:
        if 0 < (side := _measure_sides(table, column, exposures).max()) < _MIN_FIELD_FRACTION * field_deg:
            raise InputError(
                f"{table.path}: {column.name} makes each row at most {side:.2f} degrees wide, but the "
                f"camera {camera.name} is {field_deg:.2f} degrees wide; omit [camera] for single images"
            )


def _measure_sides(table: Table, column: Column, exposures: Exposures) -> FloatArray:
    """Return the side in degrees of a centred square that encloses each row's footprint, or 0 for a null."""
    if column in table.find_columns(["s_fov"]):
        return np.multiply(
            table.parse_column(column, parse_number, 0.0), table.get_unit_scale(column, "deg") or 1
        )
    regions = table.parse_column(column, parse_region, list[Disc]())
    rows = np.repeat(np.arange(len(regions)), list(map(len, regions)))
    ra, dec, radius = np.reshape([disc for region in regions for disc in region], (-1, 3)).T
    vectors = compute_unit_vectors(quantize_angles(ra), quantize_angles(dec))
    x, y, z = (compute_dot_products(axis, vectors) for axis in exposures.compute_axes(rows))
    angles = np.arctan2(np.abs([x, y]).max(axis=0), z) + np.radians(radius)
    sides = np.zeros(len(regions))
    np.maximum.at(sides, rows, 2 * np.degrees(np.tan(np.minimum(angles, 1))))
    return sides
