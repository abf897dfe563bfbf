"""Decides which column of an exposure table has which meaning, and which columns jobs can read."""

from pathlib import Path

from skyledger.config.campaign import ExposuresConfig
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table
from skyledger.tables.reader import read_table

MAX_KEPT_VALUES = 20_000_000  # About 150 MB of plan, which every worker fetches.

DETECTOR_ID_NAMES = ("ccdVisitId", "ccdExposureId")
DETECTOR_SIZE_NAMES = ("xSize", "ySize", "pixelScale")  # Pixels, pixels and arcseconds.
FIELD_OF_VIEW_NAME = "s_fov"
REGION_NAME = "s_region"
# For each key, groups of names in descending priority. Two different columns in one group are ambiguous.
_COLUMN_NAMES: dict[str, tuple[tuple[str, ...], ...]] = {
    "id": (
        DETECTOR_ID_NAMES,
        ("exposure_id", "expid", "expnum", "observationId", "obsHistID", "obs_id", "visit_id", "visit_num"),
        ("visit", "id"),
        ("exposure",),
    ),
    "ra": (
        ("ra", "ra_deg", "fieldRA", "s_ra", "RAJ2000", "boresight_ra", "tracking_ra"),
        ("telra", "ra_center", "coord_ra"),
    ),
    "dec": (
        ("dec", "decl", "dec_deg", "fieldDec", "s_dec", "DEJ2000", "boresight_dec", "tracking_dec"),
        ("teldec", "dec_center", "coord_dec"),
    ),
    "band": (("band",), ("filter", "filter_name", "em_filter_name"), ("physical_filter",)),
    "mjd": (
        ("mjd", "mjd_obs", "observationStartMJD", "expMJD", "image_mjd", "t_min"),
        ("expMidptMJD",),
    ),
    "rotation": (("rotation", "rotSkyPos", "skyRotation", "sky_angle", "position_angle"),),
    "detector": (("detector", "detector_id", "ccdnum", "ccd"), ("detector_name", "ccdname")),
}
_REQUIRED_KEYS = ("id", "ra", "dec")
_INDEX_NAMES = ("", "__index_level_0__")  # How pandas saves an unnamed index.


def read_known_columns(path: Path, config: ExposuresConfig) -> Table:
    return read_table(path, _list_known_names(config), config.table)


def choose_column(table: Table, key: str, config: ExposuresConfig) -> Column | None:
    if key in config.columns:
        return get_named_column(table, config.columns[key], f"columns.{key}")
    for names in _COLUMN_NAMES[key]:
        if matches := table.find_columns(names):
            return _get_only_match(table, matches, f"columns.{key}")
    if key not in _REQUIRED_KEYS:
        return None
    raise InputError(
        f"{table.path}: no {key} column was recognised; "
        f"set exposures.columns.{key} to one of {list(table.names)}"
    )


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
        names = tuple(name for name in table.names if name not in _INDEX_NAMES)
    if table.row_count * len(names) > MAX_KEPT_VALUES:
        raise InputError(
            f"{table.path}: {table.row_count:,} rows of {len(names)} columns exceed a plan's limit of "
            f"{MAX_KEPT_VALUES:,} values; set exposures.keep_columns to the columns that jobs read"
        )
    if config.keep_columns is None and len(names) > len(table.columns):
        table = read_table(table.path, _list_known_names(config), config.table, read_all=True)
    return [get_named_column(table, name, "keep_columns") for name in names]


def _list_known_names(config: ExposuresConfig) -> list[str]:
    names = [name for groups in _COLUMN_NAMES.values() for group in groups for name in group]
    names += [
        *DETECTOR_SIZE_NAMES,
        FIELD_OF_VIEW_NAME,
        REGION_NAME,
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
