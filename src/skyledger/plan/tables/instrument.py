"""Decides whether an exposure table identifies its camera, or contradicts the one that is named."""

from collections.abc import Mapping

from skyledger.plan.camera import Camera, build_lsstcam
from skyledger.plan.tables import selection
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, normalize_name

_OPSIM_NAMES = (("observationId", "obsHistID"), ("fieldRA",), ("rotSkyPos",))
_POINTING_KEYS = ("id", "ra", "dec")
_REMEDY = (
    'in [camera], set name = "lsstcam", path to a corner table, or detector_size_deg if each row is one image'
)


def has_bare_pointings(table: Table, columns: Mapping[str, Column]) -> bool:
    return len(table.names) - ("readable_at" in columns) == len(_POINTING_KEYS)


def identify_camera(table: Table, columns: Mapping[str, Column], *, has_outlines: bool) -> Camera | None:
    """Return the camera of a campaign without `[camera]`, or None if each row's outline is one image."""
    names = (
        table.parse_column(columns["instrument"], lambda name: normalize_name(str(name)), "")
        if "instrument" in columns
        else []
    )
    if any(name.startswith("lsstcam") for name in names) or all(map(table.find_columns, _OPSIM_NAMES)):
        return build_lsstcam()
    if has_outlines:
        return None
    if names:
        return build_lsstcam()  # `check_instrument` refuses it, and names the instrument.
    raise InputError(f"{table.path}: the table does not identify its camera; {_REMEDY}")


def check_instrument(table: Table, columns: Mapping[str, Column], camera: Camera) -> None:
    """Refuse rows that cannot be exposures of `camera`, which has several detectors."""
    if columns["id"] in table.find_columns(selection.DETECTOR_ID_NAMES):
        raise InputError(
            f"{table.path}: each {columns['id'].name} is one image, but the camera {camera.name} has "
            f"{camera.detector_count} detectors; set camera.detector_size_deg instead, "
            "or add columns for the exposure and the detector"
        )
    if "instrument" not in columns:
        return
    column = columns["instrument"]
    names = sorted({name.casefold() for name in table.parse_column(column, str)})
    if len(names) > 1 or (camera.is_lsstcam and not normalize_name(names[0]).startswith("lsstcam")):
        raise InputError(
            f"{table.path}: {column.name} is {', '.join(names[:5])}, but the camera would be {camera.name}; "
            f'{_REMEDY}. exposures.columns.instrument = "" ignores the column'
        )
