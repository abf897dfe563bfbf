"""Groups the rows of an exposure table by exposure and detector."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.tables.values import parse_id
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


def combine_ids(exposure_ids: NDArray[Any], detectors: NDArray[Any]) -> NDArray[np.str_]:
    """Return "EXPOSURE/DETECTOR" for each row."""
    pairs = zip(exposure_ids.tolist(), detectors.tolist(), strict=True)
    return np.array([f"{exposure_id}/{detector}" for exposure_id, detector in pairs])


def find_detector_rows(table: Table, ids: NDArray[Any], column: Column, camera: Camera) -> IntArray:
    """Return the row of each image, with the shape (exposure, detector)."""
    indexes = {parse_id(name): index for index, name in enumerate(camera.detector_names)}
    if not any(isinstance(name, int) for name in indexes):
        indexes |= {index: index for index in range(camera.detector_count)}

    def parse_detector(value: Any) -> int:
        if (index := indexes.get(parse_id(value))) is None:
            raise ValueError(f"is not a detector of the camera {camera.name}; check [camera]")
        return index

    distinct_ids, exposure_index = np.unique(ids, return_inverse=True)
    rows = np.full((len(distinct_ids), camera.detector_count), -1)
    rows[exposure_index, table.parse_column(column, parse_detector)] = np.arange(len(ids))
    if len(missing := np.argwhere(rows < 0)):
        exposure, detector = missing[0]
        raise InputError(
            f"{table.path}: exposure {distinct_ids[exposure]} has no row for detector "
            f"{camera.detector_names[detector]} of the camera {camera.name} "
            f"({len(missing)} rows are missing); "
            "add the rows, or set camera.path to a corner table without that detector"
        )
    return rows
