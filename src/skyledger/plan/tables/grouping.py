"""Groups the rows of an exposure table by exposure and detector."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray
from skyledger.plan.camera import Camera
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table


def find_distinct_rows(
    table: Table, ids: NDArray[Any], columns: Mapping[str, NDArray[Any] | Sequence[Any]], remedy: str
) -> IntArray:
    """Return the first row of each id, by ascending id. Rows with the same id must agree in `columns`."""
    _, first_rows, labels = np.unique(ids, return_index=True, return_inverse=True)
    if len(first_rows) == len(ids):
        return first_rows
    first_row = first_rows[labels]
    for name, column in columns.items():
        values = np.asarray(column, object)
        if len(conflicts := np.flatnonzero(values != values[first_row])):
            row = int(conflicts[0])
            raise InputError(
                f"{table.path}: {table.describe_row(row)} repeats the id {ids[row]} of "
                f"{table.describe_row(first_row[row])} with a different {name}; "
                f"set exposures.columns.id to a unique column, or {remedy}"
            )
    return first_rows


def combine_ids(exposure_ids: NDArray[Any], detectors: Sequence[int | str]) -> NDArray[np.str_]:
    """Return "EXPOSURE/DETECTOR" for each row."""
    pairs = zip(exposure_ids.tolist(), detectors, strict=True)
    return np.array([f"{exposure_id}/{detector}" for exposure_id, detector in pairs])


def varies_within_exposure(column: Column, id_column: Column) -> bool:
    first_values: dict[Any, Any] = {}
    pairs = zip(id_column.values, column.values, strict=True)
    return any(first_values.setdefault(exposure_id, value) != value for exposure_id, value in pairs)


def find_detector_rows(table: Table, ids: NDArray[Any], column: Column, camera: Camera) -> IntArray:
    """Return the row of each image, with the shape (exposure, detector)."""
    distinct_ids, exposure_index = np.unique(ids, return_inverse=True)
    rows = np.full((len(distinct_ids), camera.detector_count), -1)
    rows[exposure_index, table.parse_column(column, camera.find_detector)] = np.arange(len(ids))
    if len(missing := np.argwhere(rows < 0)):
        exposure, detector = missing[0]
        raise InputError(
            f"{table.path}: exposure {distinct_ids[exposure]} has no row for detector "
            f"{camera.detector_labels[detector]} of the camera {camera.name} "
            f"({len(missing)} rows are missing); "
            "add the rows, set camera.path to a corner table without that detector, "
            "or set camera.detector_size_deg instead if each row has its detector's position"
        )
    return rows
