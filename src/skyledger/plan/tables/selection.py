"""Decides which column of an exposure table has which meaning, and which columns jobs can read."""

import re
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from skyledger.config.campaign import ExposuresConfig
from skyledger.plan.camera import Camera
from skyledger.plan.tables.geometry_columns import GEOMETRY_NAME, SCANNED_ROW_COUNT, has_named_shapes
from skyledger.plan.tables.grouping import varies_within_exposure
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, clean_value, normalize_name
from skyledger.tables.frames import FRAME_COLUMN_NAMES, check_frame_columns
from skyledger.tables.reader import read_table

MAX_KEPT_VALUES = 20_000_000  # About 150 MB of plan, which every worker fetches.

DETECTOR_ID_NAMES = ("ccdVisitId", "ccdExposureId")
DETECTOR_SIZE_NAMES = ("xSize", "ySize", "pixelScale")  # Pixels, pixels and arcseconds.
FOOTPRINT_NAMES = ("s_fov", "s_region")
ROTATION_FRAME_NAME = "boresight_rotation_coord"
# For each key, groups of names in descending priority. Two different columns in one group are ambiguous.
# The keys that define the geometry have one group, since a wrong choice would misplace images.
COLUMN_NAMES: dict[str, tuple[tuple[str, ...], ...]] = {
    "id": (
        DETECTOR_ID_NAMES,
        ("exposure_id", "expid", "expnum", "observationId", "obsHistID", "obs_id", "visit_id", "visit_num"),
        ("visit", "id"),
        ("exposure",),
    ),
    "ra": (
        (
            *("ra", "ra_deg", "fieldRA", "ditheredRA", "s_ra", "RAJ2000", "boresight_ra", "tracking_ra"),
            *("telra", "ra_bore", "ra_center", "ra_cent", "coord_ra"),
        ),
    ),
    "dec": (
        (
            *("dec", "decl", "dec_deg", "fieldDec", "ditheredDec", "s_dec", "DEJ2000", "boresight_dec"),
            *("tracking_dec", "teldec", "dec_bore", "dec_center", "dec_cent", "coord_dec"),
        ),
    ),
    "band": (("band",), ("filter", "filter_name", "em_filter_name"), ("physical_filter",)),
    "mjd": (
        ("mjd", "mjd_obs", "observationStartMJD", "expMJD", "image_mjd", "t_min"),
        ("expMidptMJD",),
    ),
    "rotation": (
        ("rotation", "rotSkyPos", "skyRotation", "sky_angle", "boresight_rotation_angle", "position_angle"),
    ),
    "detector": (("detector", "detector_id", "ccdnum", "ccd"), ("detector_name", "ccdname")),
    "instrument": (("instrument", "instrument_name", "instrume"),),
}
# Normalised names of columns that compete with a recognised one, but whose convention is unknown.
_DITHER_NAMES = {"ra": r".*dith.*ra", "dec": r".*dith.*dec", "rotation": r".*dith.*rot.*"}
_ROTATION_NAMES = re.compile(
    r"(.*dith.*|cam|field|sky|boresight|inst?|tel|de|img|image)?rot.*|.*(rotat|rotang|orient|rollang).*|crota\d?"
    r"|.*pos(ition)?ang.*|(inst|sky|tel|cam|det|img|field)?(pa|roll|angle?)|pa(aper|v3|deg|rad)|rollref|.*v3i?yang.*"
    r"|(north|inst(rument)?|p)ang(le)?|ipa"
)
_ROTATION_WORDS = frozenset(("pa", "roll", "rot", "theta", "twist", "yaw"))
_UNRELATED_ANGLES = re.compile(r"psf|seeing|ellip|beam|moon|sun|wind|press|proto")
# A whole header, WCS or shape in one column, which the planner does not parse.
_CONTAINER_NAMES = re.compile(r"(fits|image|img)?(wcs|header|hdr)(text|str(ing)?|json)?|.*(geojson|wkb).*")
_GEOMETRY_TEXT = re.compile(r"(?i)(?<![a-z])(?:(?:cd|pc)0*[12]_0*[12]|crota[12])\W*[=:]|polygon\W")
_SCANNED_VALUE_COUNT = 100
_REQUIRED_KEYS = ("id", "ra", "dec")


def read_known_columns(path: Path, config: ExposuresConfig) -> tuple[Table, Sequence[Column]]:
    """Return the columns that a name or a shape identifies, and the first values of those with other text."""
    names = _list_known_names(config)
    table = read_table(path, names, config.table, extra_names=GEOMETRY_NAME)
    if len(table.columns) == len(table.names):
        return table, ()
    columns = read_table(path, names, config.table, sample_row_count=SCANNED_ROW_COUNT).columns
    samples = [column for column in columns if not table.find_columns([column.name])]
    if shape_names := [column.name for column in samples if has_named_shapes(column)]:
        table = read_table(path, [*names, *shape_names], config.table, extra_names=GEOMETRY_NAME)
    return table, samples


def choose_column(table: Table, key: str, config: ExposuresConfig) -> Column | None:
    """Return None if an optional key has no column, or `exposures.columns` sets it to ""."""
    if key in config.columns:
        is_used = config.columns[key] or key in _REQUIRED_KEYS
        return get_named_column(table, config.columns[key], f"columns.{key}") if is_used else None
    for names in COLUMN_NAMES[key]:
        if matches := table.find_columns(names):
            if key in _DITHER_NAMES:
                _refuse_unrecognized_columns(table, key, _DITHER_NAMES[key])
            return _get_only_match(table, matches, f"columns.{key}")
    if key not in _REQUIRED_KEYS:
        return None
    raise InputError(
        f"{table.path}: no {key} column was recognised; "
        f"set exposures.columns.{key} to one of {list(table.names)}"
    )


def choose_columns(table: Table, keys: tuple[str, ...], config: ExposuresConfig) -> dict[str, Column]:
    return {key: column for key in keys if (column := choose_column(table, key, config))}


def choose_key_columns(table: Table, config: ExposuresConfig, mosaic: Camera | None) -> dict[str, Column]:
    """Choose "id" and "detector". `mosaic` is the camera, if it has several detectors."""
    if mosaic:
        image_ids = table.find_columns(DETECTOR_ID_NAMES)
        table = _prefer_columns(table, "id", config, lambda column: column not in image_ids)
        table = _prefer_columns(table, "detector", config, partial(_has_detector_names, mosaic))
    return choose_columns(table, ("id", "detector"), config)


def choose_position_columns(
    table: Table, config: ExposuresConfig, id_column: Column, *, is_per_detector: bool
) -> dict[str, Column]:
    """Choose "ra" and "dec". A table of detectors may have both their positions and the pointing."""

    def is_preferred(column: Column) -> bool:
        return varies_within_exposure(column, id_column) == is_per_detector

    for key in ("ra", "dec"):
        table = _prefer_columns(table, key, config, is_preferred)
    return choose_columns(table, ("ra", "dec"), config)


def find_orientation_names(
    table: Table, config: ExposuresConfig, columns: Iterable[Column] = ()
) -> list[str]:
    """Return the names that suggest an orientation, whose sign and zero point are unknown.

    Each of `columns` also counts if its values hold a WCS or a polygon.
    """
    unchecked = set(map(normalize_name, config.unchecked_columns))
    geometry_names = {
        column.name for column in columns if _GEOMETRY_TEXT.search(str(column.values[:_SCANNED_VALUE_COUNT]))
    }
    return [
        name
        for name in table.names
        if (text := normalize_name(name)) not in unchecked
        and not _UNRELATED_ANGLES.search(text)
        and (
            name in geometry_names
            or _CONTAINER_NAMES.fullmatch(text)
            or _ROTATION_NAMES.fullmatch(text)
            or _ROTATION_WORDS.intersection(
                map(str.lower, re.findall(r"[A-Z]?[a-z]+|[A-Z]+", name.partition("(")[0]))
            )
        )
    ]


def check_frames(table: Table, columns: dict[str, Column], config: ExposuresConfig) -> None:
    if set(map(normalize_name, table.names)) & set(map(normalize_name, FRAME_COLUMN_NAMES)):
        frames = read_table(table.path, [*_list_known_names(config), *FRAME_COLUMN_NAMES], config.table)
        try:
            check_frame_columns(frames, [columns["ra"].name, columns["dec"].name], reads_epoch=True)
        except ValueError as error:
            raise InputError(f"{table.path}: {error}") from error


def get_named_column(table: Table, name: str, key: str) -> Column:
    """Return the column that `exposures.KEY` names."""
    matches = table.find_columns([name])
    if not matches:
        raise InputError(
            f"{table.path}: there is no column {name!r}; set exposures.{key} to one of {list(table.names)}"
        )
    return _get_only_match(table, [column for column in matches if column.name == name] or matches, key)


def read_kept_columns(table: Table, config: ExposuresConfig) -> list[Column]:
    """Return the columns of `keep_columns`. The default of all is read only after its size is checked."""
    names = config.keep_columns
    if names is None:
        names = tuple(name for name in table.names if name)  # pandas saves its row labels without a name.
    if table.row_count * len(names) > MAX_KEPT_VALUES:
        raise InputError(
            f"{table.path}: {table.row_count:,} rows of {len(names)} columns exceed a plan's limit of "
            f"{MAX_KEPT_VALUES:,} values; set exposures.keep_columns to the columns that jobs read"
        )
    if config.keep_columns is None and len(names) > len(table.columns):
        columns = read_table(table.path, _list_known_names(config), config.table, read_all=True).columns
        others = [column for column in columns if not table.find_columns([column.name])]
        table = replace(table, columns=[*table.columns, *others])
    return [get_named_column(table, name, "keep_columns") for name in names]


def _prefer_columns(
    table: Table, key: str, config: ExposuresConfig, is_preferred: Callable[[Column], bool]
) -> Table:
    """Return `table` without the other candidates for `key`, if it has a preferred one."""
    candidates = table.find_columns([name for names in COLUMN_NAMES[key] for name in names])
    if key in config.columns or len(candidates) < 2 or not any(map(is_preferred, candidates)):
        return table
    rejected = [column.name for column in candidates if not is_preferred(column)]
    return replace(table, columns=[column for column in table.columns if column.name not in rejected])


def _has_detector_names(camera: Camera, column: Column) -> bool:
    try:
        camera.find_detector(clean_value(column.values[0]))
    except ValueError:
        return False
    return True


def _refuse_unrecognized_columns(table: Table, key: str, pattern: str) -> None:
    known_names = [normalize_name(name) for names in COLUMN_NAMES[key] for name in names]
    for name in table.names:
        if re.fullmatch(pattern, normalize_name(name)) and normalize_name(name) not in known_names:
            raise InputError(
                f"{table.path}: {key} is ambiguous, because the column {name!r} may hold it; "
                f"set exposures.columns.{key} to a column"
            )


def _list_known_names(config: ExposuresConfig) -> list[str]:
    names = [name for groups in COLUMN_NAMES.values() for group in groups for name in group]
    names += [
        *DETECTOR_SIZE_NAMES,
        *FOOTPRINT_NAMES,
        ROTATION_FRAME_NAME,
        *config.columns.values(),
        *(config.keep_columns or ()),
    ]
    return [*names, config.readability_rule.column] if config.readability_rule else names


def _get_only_match(table: Table, matches: list[Column], key: str) -> Column:
    if any(column.values != matches[0].values for column in matches[1:]):
        raise InputError(
            f"{table.path}: the columns {[column.name for column in matches]} are ambiguous; "
            f"rename one, or set exposures.{key} to select one"
        )
    return matches[0]
