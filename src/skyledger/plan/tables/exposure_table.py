"""Interprets a survey's exposure table."""

import math
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyledger.config.campaign import CameraConfig, ExposuresConfig
from skyledger.plan.arrays import IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.rows import ExposureRows, compress_rows
from skyledger.plan.sphere import quantize_angles
from skyledger.plan.tables import selection
from skyledger.plan.tables.camera_table import load_camera
from skyledger.plan.tables.detector_size import infer_detector_size
from skyledger.plan.tables.grouping import combine_ids, find_detector_rows, find_distinct_rows
from skyledger.plan.tables.readability import parse_site_sets
from skyledger.plan.tables.values import (
    convert_to_scalars,
    find_angle_unit,
    parse_angles,
    parse_ids,
    parse_times,
)
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table

_ANGLE_KEYS = ("ra", "dec", "rotation")


class TableSummary(msgspec.Struct):
    """How an exposure table was interpreted."""

    path: str
    row_count: int
    duplicate_row_count: int
    columns: dict[str, str]  # The column that was used for each key.
    units: dict[str, str]  # By key.
    kept_columns: tuple[str, ...]
    inferred_detector_size_deg: tuple[float, float] | None


class Survey(NamedTuple):
    exposures: Exposures
    camera: Camera
    rows: ExposureRows
    table: TableSummary | None  # None for synthetic exposures.


def read_exposure_table(
    path: Path, config: ExposuresConfig, camera_config: CameraConfig, shares: Mapping[str, float]
) -> Survey:
    table = selection.read_known_columns(path, config)
    keys = ("id", "ra", "dec", "band", "mjd", "rotation")
    columns = {key: column for key in keys if (column := selection.choose_column(table, key, config))}
    if not table.row_count:
        raise InputError(f"{path}: the table has no rows")
    units = {
        key: find_angle_unit(columns[key]) or config.angle_unit or "deg"
        for key in _ANGLE_KEYS
        if key in columns
    }
    exposures = _parse_exposures(table, columns, units, config)
    if rule := config.readability_rule:
        columns["readable_at"] = selection.get_named_column(table, rule.column, "readable_at.column")
        exposures = exposures.restrict_sites(parse_site_sets(table, columns["readable_at"], rule, shares))

    size_deg = (
        infer_detector_size(table, columns["id"], exposures) if camera_config == CameraConfig() else None
    )
    camera = load_camera(CameraConfig(detector_size_deg=size_deg) if size_deg else camera_config)
    row_ids = exposures.ids
    may_have_detector_rows = "detector" in config.columns or len(set(row_ids.tolist())) < table.row_count
    if may_have_detector_rows and (column := selection.choose_column(table, "detector", config)):
        columns["detector"] = column
        row_ids = combine_ids(exposures.ids, parse_ids(table, column))
    if camera.detector_count == 1:
        exposures = replace(exposures, ids=row_ids)
    exposure_rows = _find_exposure_rows(table, exposures)

    kept = {
        column.name: convert_to_scalars(table, column)
        for column in selection.read_kept_columns(table, config)
    }
    remedy = "omit that column from exposures.keep_columns"
    kept_rows = find_distinct_rows(table, row_ids, kept, remedy)[:, None]
    if "detector" in columns and camera.detector_count > 1:
        kept_rows = find_detector_rows(table, exposures.ids, columns["detector"], camera)
    names = {key: column.name for key, column in columns.items()}
    summary = TableSummary(
        str(path), table.row_count, table.row_count - kept_rows.size, names, units, tuple(kept), size_deg
    )
    return Survey(exposures.select_rows(exposure_rows), camera, compress_rows(kept, kept_rows), summary)


def _parse_exposures(
    table: Table, columns: dict[str, Column], units: dict[str, str], config: ExposuresConfig
) -> Exposures:
    """Return the rows in file order."""
    nulls = Column("", [None] * table.row_count)
    ra, dec, rotation = (
        parse_angles(table, key, columns.get(key, nulls), units.get(key, "deg")) for key in _ANGLE_KEYS
    )
    has_unit = config.angle_unit or find_angle_unit(columns["dec"])
    if not has_unit and np.abs(ra).max() <= math.tau and np.abs(dec).max() <= math.pi / 2:
        raise InputError(
            f"{table.path}: {columns['ra'].name} and {columns['dec'].name} could be in degrees or radians; "
            'set exposures.angle_unit to "deg" or "rad"'
        )
    bands = table.parse_column(columns.get("band", nulls), str, default="")
    band_names, band_codes = np.unique(bands, return_inverse=True)
    if len(band_names) > np.iinfo(np.uint16).max:
        raise InputError(f"{table.path}: {len(band_names)} bands are too many; check exposures.columns.band")
    return Exposures(
        ids=parse_ids(table, columns["id"]),
        ra=quantize_angles(ra),
        dec=quantize_angles(dec),
        rotation=quantize_angles(rotation),
        mjd=parse_times(table, columns.get("mjd", nulls)),
        band_codes=band_codes.astype(np.uint16),
        band_names=tuple(band_names.tolist()),
    )


def _find_exposure_rows(table: Table, exposures: Exposures) -> IntArray:
    columns: dict[str, NDArray[Any]] = {
        "ra": exposures.ra,
        "dec": exposures.dec,
        "rotation": exposures.rotation,
        "mjd": exposures.mjd.view(np.int64),  # NaN must equal NaN.
        "band": exposures.band_codes,
        "readable_at": exposures.get_site_codes(np.arange(len(exposures))),
    }
    remedy = "exposures.columns.detector and camera.detector_size_deg if each row is one detector"
    return find_distinct_rows(table, exposures.ids, columns, remedy)
