"""Interprets a survey's exposure table."""

import math
import re
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyledger.config.campaign import COLUMN_KEYS, CameraConfig, ExposuresConfig
from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.camera import Camera, build_lsstcam, parse_detector_name
from skyledger.plan.exposures import Exposures
from skyledger.plan.rows import ExposureRows, compress_rows
from skyledger.plan.sphere import compute_unit_vectors, quantize_angles
from skyledger.plan.tables import coverage, selection
from skyledger.plan.tables.alignment import check_alignment, fit_pointings
from skyledger.plan.tables.camera_table import load_camera
from skyledger.plan.tables.detector_size import check_field_size, find_size_columns, infer_detector_size
from skyledger.plan.tables.detectors import parse_detectors
from skyledger.plan.tables.geometry_columns import read_header_statements, read_statements
from skyledger.plan.tables.grouping import (
    combine_ids,
    find_detector_rows,
    find_distinct_rows,
    varies_within_exposure,
)
from skyledger.plan.tables.instrument import check_instrument, has_bare_pointings, identify_camera
from skyledger.plan.tables.readability import parse_site_sets
from skyledger.plan.tables.stage_keys import KeyedStages, check_bands, check_exposures
from skyledger.plan.tables.statements import Layout, Limits, LinearWcs, Outline, Statement
from skyledger.plan.tables.values import (
    convert_to_scalars,
    find_angle_unit,
    normalize_integers,
    parse_angles,
    parse_ids,
    parse_times,
)
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table

_ANGLE_KEYS = ("ra", "dec", "rotation")
_MIN_DETECTOR_SIZE_DEG = (0.001, 0.001)
_MAX_RADIANS = {"ra": 7, "dec": 1.7, "rotation": 7}  # Rounding and dithering can exceed 2 pi and pi / 2.
# A name's suffix that says nothing about the unit.
_NEUTRAL_SUFFIX = re.compile(
    r"(?i)(J?2000(\.0)?|ICRS|FK5|decimal|cent(er|re)|boresight|pointing|sky|e(ast)? of n(orth)?|\W)*"
)


class TableSummary(msgspec.Struct):
    """How an exposure table was interpreted."""

    path: str
    row_count: int
    duplicate_row_count: int
    columns: dict[str, str]  # The column that was used for each key.
    units: dict[str, str]  # By key.
    kept_columns: tuple[str, ...]
    inferred_detector_size_deg: tuple[float, float] | None
    footprint_columns: tuple[str, ...]  # The planned footprints cover what these state.
    footprint_margin_arcsec: int  # The input margin that this needs.


class Survey(NamedTuple):
    exposures: Exposures
    camera: Camera
    rows: ExposureRows
    table: TableSummary | None  # None for synthetic exposures.
    key_columns: Mapping[str, str] = {}  # See `CampaignSpec`.


def read_exposure_table(
    path: Path,
    config: ExposuresConfig,
    camera_config: CameraConfig,
    shares: Mapping[str, float],
    has_synthetic_pipeline: bool,
    input_margin_arcsec: float,
    keyed_stages: KeyedStages,
) -> Survey:
    table, samples = selection.read_known_columns(path, config)
    if table.columns and not table.row_count:
        raise InputError(f"{path}: the table has no rows")
    columns = selection.choose_columns(
        table, ("id", "detector", "band", "mjd", "rotation", "instrument"), config
    )
    if rule := config.readability_rule:
        columns["readable_at"] = selection.get_named_column(table, rule.column, "readable_at.column")
    size_columns = find_size_columns(
        table,
        "detector" in columns or bool(table.find_columns(selection.DETECTOR_ID_NAMES)),
        "rotation" in columns,
    )
    camera = load_camera(camera_config) if camera_config.is_specified else None
    # Like [exposures.synthetic], bare pointings with [pipeline.synthetic] describe no real image.
    is_synthetic = has_synthetic_pipeline and not camera and has_bare_pointings(table, columns)
    statements = read_statements(table, config)
    has_outlines = any(
        isinstance(item, Outline) or (isinstance(item, LinearWcs) and item.has_size) for item in statements
    )
    if not (camera or size_columns):
        camera = (
            build_lsstcam() if is_synthetic else identify_camera(table, columns, has_outlines=has_outlines)
        )
    mosaic = camera if camera and camera.detector_count > 1 else None
    columns |= selection.choose_key_columns(table, config, mosaic)
    columns |= selection.choose_position_columns(table, config, columns["id"], is_per_detector=not mosaic)
    selection.check_frames(table, columns, config)
    for key in ("id", "band", "detector"):  # The plan stores these whatever `keep_columns` is.
        if key in columns:
            table.check_credentials(columns[key])

    rows = _parse_exposures(table, columns, config)
    if rule:
        rows = rows.restrict_sites(parse_site_sets(table, columns["readable_at"], rule, shares))
    size_deg = infer_detector_size(table, size_columns, rows) if size_columns and not camera else None
    layout = Layout(
        rows,
        camera or load_camera(CameraConfig(detector_size_deg=size_deg or _MIN_DETECTOR_SIZE_DEG)),
        None if mosaic else np.zeros(len(rows), np.int64),
        has_rotation="rotation" in columns,
        is_north_up=config.columns.get("rotation") == "",
    )
    if not mosaic:
        layout, enlarged_size_deg = coverage.fit_single_detector(
            table, statements, layout, has_size=bool(camera or size_deg), is_size_inferred=not camera
        )
        size_deg = enlarged_size_deg or size_deg
    rows, camera = layout.pointings, layout.camera
    row_ids = rows.ids
    if "detector" in columns:
        columns["detector"] = normalize_integers(table, columns["detector"])
        row_ids = combine_ids(rows.ids, table.parse_column(columns["detector"], parse_detector_name))
    if mosaic:
        check_instrument(table, columns, mosaic)
    if "detector" not in columns:
        if mosaic:
            check_field_size(table, statements, layout)
        kept_rows = _find_exposure_rows(table, rows, row_ids)[:, None]
        exposures = rows.select_rows(kept_rows[:, 0])
        if mosaic and not is_synthetic:
            _require_rotation(table, columns, config)
    elif mosaic:
        kept_rows = find_detector_rows(table, rows.ids, columns["detector"], mosaic)
        exposures = _merge_detector_rows(table, columns, config, mosaic, rows, row_ids, kept_rows)
        detectors = np.array(table.parse_column(columns["detector"], mosaic.find_detector))
        layout = replace(
            layout, pointings=exposures.select_rows(exposures.ids.searchsorted(rows.ids)), detectors=detectors
        )
    else:
        camera, exposures, kept_rows = _sort_images(table, columns["detector"], camera, rows, row_ids)
    if keyed_stages.band and not is_synthetic:
        check_bands(table, columns, config, keyed_stages.band)
    if keyed_stages.exposure and not mosaic:
        check_exposures(table, columns, config, exposures, keyed_stages.exposure)
    kept_columns = selection.read_kept_columns(table, config)
    if not mosaic:
        _check_default_rotation(table, config, statements, layout, [*kept_columns, *samples])
    if not has_outlines:  # The header may describe all images together, so it never determines the camera.
        statements += read_header_statements(table, config)
    margin_arcsec = coverage.find_required_margin(table, statements, layout, input_margin_arcsec)
    camera = replace(camera, margin=math.radians(margin_arcsec / 3600))

    kept = {column.name: convert_to_scalars(table, column) for column in kept_columns}
    find_distinct_rows(table, row_ids, kept, "omit that column from exposures.keep_columns")
    names = {key: columns[key].name for key in (*COLUMN_KEYS, "readable_at") if key in columns}
    if layout.has_rotation and "rotation" not in names:
        names["rotation"] = "WCS"
    units = {key: _get_angle_unit(columns[key], config) for key in _ANGLE_KEYS if key in columns}
    summary = TableSummary(
        str(path),
        table.row_count,
        table.row_count - kept_rows.size,
        names,
        units,
        tuple(kept),
        size_deg,
        tuple(coverage.list_names(statements)),
        margin_arcsec,
    )
    key_columns = {key: name for key in ("id", "detector") if (name := config.columns.get(key))}
    if len(table.find_columns([name for group in selection.COLUMN_NAMES["id"] for name in group])) > 1:
        key_columns["id"] = columns["id"].name
    return Survey(exposures, camera, compress_rows(kept, kept_rows), summary, key_columns)


def _require_rotation(table: Table, columns: dict[str, Column], config: ExposuresConfig) -> None:
    """A rotation of 0 is right for an equatorial mount such as DECam's, but no table says so."""
    if "rotation" not in columns.keys() | config.columns.keys():
        raise _build_rotation_error(table, selection.find_orientation_names(table, config))


def _check_default_rotation(
    table: Table, config: ExposuresConfig, statements: list[Statement], layout: Layout, columns: list[Column]
) -> None:
    """Single images have the rotation 0 unless a column suggests another, and no outline shows its effect."""
    if layout.has_rotation or layout.is_north_up:
        return
    checked_names = coverage.list_names(statements)
    candidates = selection.find_orientation_names(table, config, columns)
    names = [name for name in candidates if name not in checked_names]
    oriented = [item for item in statements if isinstance(item, Outline | LinearWcs) and item.has_orientation]
    lacks_outline = np.isnan(coverage.measure_outlines(oriented, layout)).any(axis=0)
    for limits in (item for item in statements if isinstance(item, Limits)):
        if (lacks_outline & limits.find_polar_rows(layout)).any():
            names += limits.names
    if names and lacks_outline.any():
        raise _build_rotation_error(table, names)


def _build_rotation_error(table: Table, candidates: list[str]) -> InputError:
    hint = f"{', '.join(map(repr, candidates))} may state an orientation in an unknown convention, so "
    return InputError(
        f"{table.path}: {hint if candidates else ''}the table has no rotation; "
        "set exposures.columns.rotation to the column with the position angle of the camera's +y axis, "
        'or to "" if +y points north in every exposure'
    )


def _merge_detector_rows(
    table: Table,
    columns: dict[str, Column],
    config: ExposuresConfig,
    camera: Camera,
    rows: Exposures,
    row_ids: NDArray[Any],
    image_rows: IntArray,
) -> Exposures:
    """Return one pointing per exposure, checked against the detectors' positions if the table has them."""
    _find_exposure_rows(table, rows, row_ids)
    zeros = np.zeros_like(rows.ra)
    exposures = rows.select_rows(_find_exposure_rows(table, replace(rows, ra=zeros, dec=zeros), rows.ids))
    if np.ptp([rows.ra[image_rows], rows.dec[image_rows]], axis=2).any():
        positions = compute_unit_vectors(rows.ra[image_rows], rows.dec[image_rows])
        exposures = fit_pointings(exposures, camera, positions)
    else:
        unnamed = msgspec.structs.replace(config, columns={})
        candidates = table.find_columns([*selection.COLUMN_NAMES["ra"][0], *selection.COLUMN_NAMES["dec"][0]])
        if not any(varies_within_exposure(column, columns["id"]) for column in candidates):
            _require_rotation(table, columns, config)  # Otherwise the detectors' positions check it.
            return exposures
        measured = selection.choose_position_columns(table, unnamed, columns["id"], is_per_detector=True)
        ra, dec = (quantize_angles(_parse_degrees(table, key, measured, config)) for key in ("ra", "dec"))
        positions = compute_unit_vectors(ra[image_rows], dec[image_rows])
    check_alignment(table.path, exposures, camera, positions)
    return exposures


def _sort_images(
    table: Table, detector_column: Column, camera: Camera, rows: Exposures, row_ids: NDArray[Any]
) -> tuple[Camera, Exposures, IntArray]:
    """Name the detectors of rows that are each one image, and order the rows by id and detector."""
    names, numbers, codes = parse_detectors(table, detector_column)
    indexes = _find_exposure_rows(table, rows, row_ids)
    indexes = indexes[np.lexsort((codes[indexes], rows.ids[indexes]))]
    images = replace(rows, detector_codes=codes).select_rows(indexes)
    if _has_only_pointings(images):
        raise InputError(
            f"{table.path}: all detectors of an exposure have one position, which must be its pointing; "
            "set camera.path to a corner table, or exposures.columns.ra and .dec to the detectors' positions"
        )
    return replace(camera, detector_names=names, detector_numbers=numbers), images, indexes[:, None]


def _has_only_pointings(images: Exposures) -> bool:
    """`images` are ordered by id."""
    if (is_same_exposure := images.ids[1:] == images.ids[:-1]).any():
        return not np.diff([images.ra, images.dec, images.band_codes])[:, is_same_exposure].any()
    # Each image has its own id, so only positions that several detectors share reveal the exposures.
    detector_positions = np.unique(
        np.array([images.ra, images.dec, images.band_codes, images.detector_codes]), axis=1
    )
    return bool(np.unique(detector_positions[:-1], axis=1, return_counts=True)[1].min() > 1)


def _get_angle_unit(column: Column, config: ExposuresConfig) -> str:
    return find_angle_unit(column) or config.angle_unit or "deg"


def _parse_degrees(
    table: Table, key: str, columns: dict[str, Column], config: ExposuresConfig
) -> NDArray[np.float64]:
    if key not in columns:
        return np.zeros(table.row_count)
    return parse_angles(table, key, columns[key], _get_angle_unit(columns[key], config))


def _check_angle_units(
    table: Table, columns: dict[str, Column], config: ExposuresConfig, angles: dict[str, FloatArray]
) -> None:
    """Refuse to assume degrees for a column if anything suggests another unit."""
    units = {key: find_angle_unit(columns[key]) for key in _ANGLE_KEYS if key in columns}
    if config.angle_unit or all(units.values()):
        return
    remedy = 'set exposures.angle_unit to "deg" or "rad"'
    for key, unit in units.items():
        if not unit and not _NEUTRAL_SUFFIX.fullmatch((column := columns[key]).unit):
            raise InputError(
                f"{table.path}: column {column.name!r} has the unknown unit {column.unit!r}; {remedy}"
            )
    if (
        not units["ra"]
        and re.search(r"(?i)[\W_]hr?$", name := columns["ra"].name)
        and angles["ra"].max() <= 24
    ):
        raise InputError(f"{table.path}: {name} may be in hours; name it '{name} (hours)', or {remedy}")
    small_keys = [key for key in units if np.abs(angles[key]).max() <= _MAX_RADIANS[key]]
    uncertain_keys = ["ra", "dec"] if not units["dec"] and small_keys[:2] == ["ra", "dec"] else []
    if any(unit and unit.startswith("rad") for unit in units.values()):
        uncertain_keys = [key for key in small_keys if not units[key] and angles[key].any()]
    if uncertain_keys:
        names = " and ".join(columns[key].name for key in uncertain_keys)
        raise InputError(f"{table.path}: {names} could be in degrees or radians; {remedy}")


def _check_rotation_frame(value: Any) -> bool:
    if str(value).lower() != "sky":
        raise ValueError('is not "sky", so the rotation is not a position angle')
    return True


def _parse_exposures(table: Table, columns: dict[str, Column], config: ExposuresConfig) -> Exposures:
    """Return the rows in file order."""
    nulls = Column("", [None] * table.row_count)
    ra, dec, rotation = (_parse_degrees(table, key, columns, config) for key in _ANGLE_KEYS)
    if columns.get("rotation") in table.find_columns(["boresight_rotation_angle"]):
        for column in table.find_columns([selection.ROTATION_FRAME_NAME]):
            table.parse_column(column, _check_rotation_frame)
    _check_angle_units(table, columns, config, dict(zip(_ANGLE_KEYS, (ra, dec, rotation), strict=True)))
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


def _find_exposure_rows(table: Table, exposures: Exposures, ids: NDArray[Any]) -> IntArray:
    columns: dict[str, NDArray[Any]] = {
        "ra": exposures.ra,
        "dec": exposures.dec,
        "rotation": exposures.rotation,
        "mjd": exposures.mjd.view(np.int64),  # NaN must equal NaN.
        "band": exposures.band_codes,
        "readable_at": exposures.get_site_codes(np.arange(len(exposures))),
    }
    remedy = "exposures.columns.detector if each row is one detector"
    return find_distinct_rows(table, ids, columns, remedy)
