"""Infers the detector of a table in which each row is one image: Rubin's CcdVisit, or ObsCore."""

from typing import Any

import numpy as np

from skyledger.plan.exposures import Exposures
from skyledger.plan.sphere import compute_dot_products, compute_unit_vectors, quantize_angles
from skyledger.plan.tables import selection
from skyledger.system.errors import InputError
from skyledger.tables.columns import DEGREES_PER_UNIT, Column, Table, parse_number


def infer_detector_size(table: Table, id_column: Column, exposures: Exposures) -> tuple[float, float] | None:
    """Return the width and height in degrees that enclose every row's image, if each row is one image."""
    names: tuple[str, ...]
    size_deg = (0.0, 0.0)
    if id_column in table.find_columns(selection.DETECTOR_ID_NAMES):
        names = selection.DETECTOR_SIZE_NAMES
        if all(matches := [table.find_columns([name]) for name in names]):
            width, height, scale = (_find_maximum(table, found[0]) for found in matches)
            size_deg = width * scale / 3600, height * scale / 3600
    elif found := table.find_columns([selection.FIELD_OF_VIEW_NAME]):
        # ObsCore defines a diameter, but some archives give the side, which a rotated image exceeds.
        names = (found[0].name,)
        side = _find_maximum(table, found[0]) * DEGREES_PER_UNIT.get(found[0].unit, 1)
        side = max(side, _measure_region_side(table, exposures))
        size_deg = side, side
    else:
        return None
    if min(size_deg) < 0.001 or max(size_deg) > 10:
        raise InputError(
            f"{table.path}: each row is one image, but no size from 0.001 to 10 degrees follows from "
            f"{', '.join(names)}; set camera.detector_size_deg"
        )
    return size_deg


def _find_maximum(table: Table, column: Column) -> float:
    return max(table.parse_column(column, parse_number, 0.0))


def _parse_polygon(value: Any) -> list[float]:
    """Return the coordinates of an STC-S polygon, and nothing for any other region."""
    words = str(value).lower().split()
    return list(map(parse_number, words[2:])) if words[:2] == ["polygon", "icrs"] else []


def _measure_region_side(table: Table, exposures: Exposures) -> float:
    """Return the side in degrees of a centred square that encloses every `s_region` polygon, or 0."""
    vertices = [
        (row, ra, dec)
        for column in table.find_columns([selection.REGION_NAME])
        for row, numbers in enumerate(table.parse_column(column, _parse_polygon, list[float]()))
        for ra, dec in zip(numbers[::2], numbers[1::2], strict=False)
    ]
    rows, ra, dec = np.reshape(vertices, (-1, 3)).T
    vectors = compute_unit_vectors(quantize_angles(ra), quantize_angles(dec))
    x, y, z = (compute_dot_products(axis, vectors) for axis in exposures.compute_axes(rows.astype(np.intp)))
    return 2 * float(np.degrees(np.abs([x / z, y / z]).max(initial=0)))
