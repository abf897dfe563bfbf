"""Interprets a survey's exposure table."""

import math
import re
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyledger.config.campaign import ExposuresConfig
from skyledger.plan.exposures import Exposures
from skyledger.plan.sphere import quantize_angles
from skyledger.plan.tables.columns import DEGREES_PER_UNIT, Column, Table, parse_number
from skyledger.plan.tables.files import read_table
from skyledger.system.errors import InputError

_DETECTOR_ID_NAMES = ("ccdVisitId", "ccdExposureId")
_DETECTOR_SIZE_NAMES = ("xSize", "ySize", "pixelScale")  # Pixels, pixels and arcseconds.
# For each key, groups of names in descending priority. Two different columns in one group are ambiguous.
_COLUMN_NAMES: dict[str, tuple[tuple[str, ...], ...]] = {
    "id": (
        _DETECTOR_ID_NAMES,
        ("exposure_id", "expid", "expnum", "observationId", "obsHistID", "obs_id", "visit_id", "visit_num"),
        ("visit", "id"),
        ("exposure",),
    ),
    "ra": (("ra", "ra_deg", "fieldRA", "s_ra", "RAJ2000", "boresight_ra", "tracking_ra"), ("telra",)),
    "dec": (
        ("dec", "decl", "dec_deg", "fieldDec", "s_dec", "DEJ2000", "boresight_dec", "tracking_dec"),
        ("teldec",),
    ),
    "band": (("band",), ("filter", "filter_name", "em_filter_name"), ("physical_filter",)),
    "mjd": (("mjd", "mjd_obs", "observationStartMJD", "expMJD", "image_mjd", "t_min"), ("expMidptMJD",)),
    "rotation": (("rotation", "rotSkyPos", "skyRotation", "sky_angle", "position_angle"),),
}
_REQUIRED_KEYS = ("id", "ra", "dec")

_SEXAGESIMAL = re.compile(
    r"([+-]?)(\d{1,3})([:hd° ])\s*([0-5]?\d)(?:[:m' ]\s*([0-5]?\d(?:[.,]\d*)?|60(?:[.,]0*)?))?[ms'\"]?",
    re.IGNORECASE,
)
_INTEGER = re.compile(r"([+-]?\d{1,19})(?:[.,]00?)?")
_FORMATTED_NUMBER = re.compile(r"\d(?:[.,]\d+)?[eE]\+\d+|\d{1,3}(?:[,'\s]\d{3})+(?:[.,]00?)?")
_MJD_EPOCH = datetime(1858, 11, 17, tzinfo=UTC)


class ExposureTable(NamedTuple):
    exposures: Exposures
    column_names: dict[str, str]  # The column that was used for each key.
    detector_size_deg: tuple[float, float] | None  # Set if it was inferred that each row is one detector.


def read_exposure_table(path: Path, config: ExposuresConfig, *, infer_camera: bool) -> ExposureTable:
    known_names = [name for groups in _COLUMN_NAMES.values() for group in groups for name in group]
    table = read_table(path, [*known_names, *_DETECTOR_SIZE_NAMES, *config.columns.values()], config.table)
    columns = {
        key: column
        for key in _COLUMN_NAMES
        if (column := _choose_column(table, key, config.columns.get(key)))
    }
    if not columns["id"].values:
        raise InputError(f"{path}: the table has no rows")
    exposures = _sort_exposures(table, _parse_exposures(table, columns, config.angle_unit))
    has_detector_rows = infer_camera and columns["id"] in table.find_columns(_DETECTOR_ID_NAMES)
    return ExposureTable(
        exposures,
        {key: column.name for key, column in columns.items()},
        _infer_detector_size(table) if has_detector_rows else None,
    )


def _choose_column(table: Table, key: str, override: str | None) -> Column | None:
    for names in _COLUMN_NAMES[key] if override is None else ((override,),):
        matches = table.find_columns(names)
        matches = [column for column in matches if column.name == override] or matches
        if any(column.values != matches[0].values for column in matches[1:]):
            raise InputError(
                f"{table.path}: each of {[column.name for column in matches]} could be the {key}; "
                f"set exposures.columns.{key} to one of them"
            )
        if matches:
            return matches[0]
    if override is None and key not in _REQUIRED_KEYS:
        return None
    problem = f"no {key} column was recognised" if override is None else f"there is no column {override!r}"
    raise InputError(f"{table.path}: {problem}; set exposures.columns.{key} to one of {list(table.names)}")


def _parse_exposures(table: Table, columns: dict[str, Column], angle_unit: str | None) -> Exposures:
    """Returns the rows in file order."""
    nulls = Column("", [None] * len(columns["id"].values))
    ra, dec, rotation = (
        _parse_angles(table, key, columns.get(key, nulls), angle_unit) for key in ("ra", "dec", "rotation")
    )
    has_unit = angle_unit or _has_explicit_unit(columns["dec"])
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
        ids=_parse_ids(table, columns["id"]),
        ra=quantize_angles(ra),
        dec=quantize_angles(dec),
        rotation=quantize_angles(rotation),
        mjd=np.array(table.parse_column(columns.get("mjd", nulls), _parse_mjd, default=math.nan)),
        band_codes=band_codes.astype(np.uint16),
        band_names=tuple(band_names.tolist()),
    )


def _has_explicit_unit(column: Column) -> bool:
    is_sexagesimal = _SEXAGESIMAL.search(str(column.values[0])) is not None
    return is_sexagesimal or column.unit in DEGREES_PER_UNIT or column.name.lower().endswith("deg")


def _parse_angles(table: Table, key: str, column: Column, angle_unit: str | None) -> NDArray[np.float64]:
    scale = DEGREES_PER_UNIT.get(column.unit, DEGREES_PER_UNIT[angle_unit or "deg"])
    default = None if key in _REQUIRED_KEYS else 0.0
    return np.array(table.parse_column(column, partial(_parse_angle, key, scale), default))


def _parse_angle(key: str, degrees_per_unit: float, value: Any) -> float:
    if isinstance(value, str) and (match := _SEXAGESIMAL.fullmatch(value)):
        sign, whole, separator, minutes, seconds = match.groups()
        degrees = int(whole) + int(minutes) / 60 + parse_number(seconds or 0) / 3600
        if key == "ra" and separator not in "dD°":
            degrees *= 15
        degrees = -degrees if sign == "-" else degrees
    else:
        degrees = parse_number(value) * degrees_per_unit
    limit = 90 if key == "dec" else 360
    if abs(degrees) > limit:
        raise ValueError(f"is outside [-{limit}, {limit}] degrees")
    return degrees


def _parse_mjd(value: Any) -> float:
    """Accepts a modified Julian date, a timestamp or ISO 8601 text. The default time zone is UTC."""
    if isinstance(value, str) and re.match(r"\d{4}-\d\d-", value):
        value = datetime.fromisoformat(value)
    if isinstance(value, datetime):
        return (value.replace(tzinfo=value.tzinfo or UTC) - _MJD_EPOCH) / timedelta(days=1)
    mjd = parse_number(value)
    if not 1000 <= mjd <= 200_000:
        raise ValueError("is not a modified Julian date between 1000 and 200000")
    return mjd


def _parse_ids(table: Table, column: Column) -> NDArray[Any]:
    """Returns int64 if every id is an integer, and otherwise text."""
    ids = table.parse_column(column, _parse_id)
    if all(isinstance(value, int) for value in ids):
        return np.array(ids, np.int64)
    return np.array(table.parse_column(column, str))


def _parse_id(value: Any) -> int | str:
    text = str(value)
    if (match := _INTEGER.fullmatch(text)) and abs(int(match[1])) < 1 << 63:
        return int(match[1])
    if _FORMATTED_NUMBER.fullmatch(text):
        raise ValueError("has an exponent or digit grouping; save ids as plain integers")
    return text


def _sort_exposures(table: Table, exposures: Exposures) -> Exposures:
    """Sorts by id, and drops rows that repeat an earlier row."""
    _, first_rows, labels = np.unique(exposures.ids, return_index=True, return_inverse=True)
    first_row = first_rows[labels]
    values = np.array(
        [exposures.ra, exposures.dec, exposures.rotation, exposures.mjd.view(np.int64), exposures.band_codes]
    )
    conflicts = np.flatnonzero((values != values[:, first_row]).any(axis=0))
    if len(conflicts):
        row = int(conflicts[0])
        raise InputError(
            f"{table.path}: {table.describe_row(row)} repeats the id {exposures.ids[row]} of "
            f"{table.describe_row(first_row[row])} with different values; set exposures.columns.id to a "
            "unique column, and camera.detector_size_deg if each row is one detector"
        )
    return exposures.select_rows(first_rows)


def _infer_detector_size(table: Table) -> tuple[float, float]:
    """Returns the width and height in degrees that enclose every row's detector."""
    matches = [table.find_columns([name]) for name in _DETECTOR_SIZE_NAMES]
    if all(matches):
        width, height, scale = (max(table.parse_column(found[0], parse_number, 0.0)) for found in matches)
        size_deg = width * scale / 3600, height * scale / 3600
        if min(size_deg) >= 0.001 and max(size_deg) <= 10:
            return size_deg
    raise InputError(
        f"{table.path}: each row is one detector, but {', '.join(_DETECTOR_SIZE_NAMES)} do not give its "
        "size; set camera.detector_size_deg"
    )
