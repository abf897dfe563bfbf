"""Decides whether an exposure table identifies its camera, or contradicts the one that is named."""

import logging
import re
from collections.abc import Mapping

from skyledger.plan.camera import Camera, build_lsstcam
from skyledger.plan.tables import selection
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, normalize_name

logger = logging.getLogger(__name__)

# Normalised names of Rubin's own columns, and of columns that may describe how a camera has turned.
_ROTATING_CAMERA_NAMES = re.compile(
    r"observationid|obshistid|fieldra|observationstartmjd|fivesigmadepth|expmidpt.*|dayobs|physicalfilter"
    r"|(boresight|tracking)ra|.*(angle|orient|rotator).*|roll.*|theta|pa(deg|v3|aper)|parang"
)
_OPSIM_NAMES = (("observationId", "obsHistID"), ("fieldRA",), ("rotSkyPos",))
_POINTING_KEYS = ("id", "ra", "dec")
_REMEDY = (
    'in [camera], set name = "lsstcam", path to a corner table, or detector_size_deg if each row is one image'
)


def identify_camera(table: Table, columns: Mapping[str, Column], has_synthetic_pipeline: bool) -> Camera:
    """Return the camera of a campaign without `[camera]`. `columns` has the chosen column of each key."""
    if "instrument" in columns or all(map(table.find_columns, _OPSIM_NAMES)):
        return build_lsstcam()  # `check_instrument` refuses any other instrument.
    # Like [exposures.synthetic], bare pointings with [pipeline.synthetic] describe no real image.
    if has_synthetic_pipeline and len(table.names) - ("readable_at" in columns) == len(_POINTING_KEYS):
        return build_lsstcam()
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


def check_missing_rotation(table: Table, columns: Mapping[str, Column], camera: Camera) -> None:
    """A rotation of 0 is right for an equatorial mount such as DECam's, whose tables have no such column."""
    message = (
        f"{table.path} has no rotation; set exposures.columns.rotation to the column with the position angle "
        'of the camera\'s +y axis, or to "" if +y points north in every exposure'
    )
    may_rotate = any(_ROTATING_CAMERA_NAMES.fullmatch(normalize_name(name)) for name in table.names)
    if may_rotate or (camera.is_lsstcam and "instrument" in columns):
        raise InputError(message)
    logger.warning("warning: %s", message)
