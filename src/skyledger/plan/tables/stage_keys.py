"""Refuses an exposure table that leaves open which band or exposure a stage's job has."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from skyledger.config.campaign import ExposuresConfig
from skyledger.config.command import list_placeholders
from skyledger.plan.exposures import Exposures
from skyledger.plan.tables.grouping import varies_within_exposure
from skyledger.plan.tables.selection import COLUMN_NAMES, DETECTOR_ID_NAMES
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, clean_value


class KeyedStages(NamedTuple):
    """The first stage that depends on each key, as its table in the campaign file, or ""."""

    band: str = ""
    exposure: str = ""


NO_KEYED_STAGES = KeyedStages()


def find_keyed_stages(pipeline: PipelineSpec) -> KeyedStages:
    band_stages, exposure_stages = [], []
    for name, spec in pipeline.stages.items():
        dimension = pipeline.get_stage(name).dimension
        paths = (path for item in spec.external_inputs.values() for path in item.list_paths())
        has_placeholder = any("band" in list_placeholders(text) for text in (*(spec.command or ()), *paths))
        if dimension is Dimension.PATCH_BAND or has_placeholder:
            band_stages.append(pipeline.format_stage_key(name))
        if dimension is Dimension.EXPOSURE:
            exposure_stages.append(pipeline.format_stage_key(name))
    return KeyedStages(next(iter(band_stages), ""), next(iter(exposure_stages), ""))


def check_bands(table: Table, columns: Mapping[str, Column], config: ExposuresConfig, stage: str) -> None:
    """`stage` depends on the band. Raises `InputError`."""
    if config.columns.get("band") == "":
        return
    prefix = f"{table.path}: {stage} depends on the band, but"
    if (column := columns.get("band")) is None:
        raise InputError(
            f"{prefix} no band column was recognised; set exposures.columns.band to one of "
            f'{list(table.names)}, or to "" if all images have one band'
        )
    if None in (bands := list(map(clean_value, column.values))):
        row = bands.index(None)
        raise InputError(
            f"{prefix} {table.describe_row(row)} has no value for {column.name!r}; complete the column, or "
            'set exposures.columns.band to another, or to "" if all images have one band'
        )
    # Unlike these, several values of `physical_filter` share a band by Rubin's convention.
    for other in () if "band" in config.columns else table.find_columns(COLUMN_NAMES["band"][1]):
        if varies_within_exposure(other, column):
            raise InputError(
                f"{prefix} rows with one {column.name!r} differ in {other.name!r}; "
                "set exposures.columns.band to the column whose images belong together"
            )


def check_exposures(
    table: Table, columns: Mapping[str, Column], config: ExposuresConfig, images: Exposures, stage: str
) -> None:
    """`stage` has a job for each exposure, and each of `images` is one detector. Raises `InputError`."""
    prefix, column = f"{table.path}: {stage} has a job for each exposure, but", columns["id"]
    if len(rows := np.flatnonzero(images.band_codes != images.band_codes[images.first_rows])):
        raise InputError(
            f"{prefix} the images of exposure {images.ids[rows[0]]} differ in {columns['band'].name!r}; "
            'set exposures.columns.id to a column that tells them apart, or exposures.columns.band to ""'
        )
    if "id" in config.columns or len(set(images.ids.tolist())) < len(images):
        return
    # The last name is omitted, since `exposure` is often a duration.
    others = table.find_columns([name for names in COLUMN_NAMES["id"][:-1] for name in names])
    shared_names = [other.name for other in others if varies_within_exposure(column, other)]
    has_several_detectors = images.detector_codes is not None and np.ptp(images.detector_codes) > 0
    if shared_names or has_several_detectors or column in table.find_columns(DETECTOR_ID_NAMES):
        raise InputError(
            f"{prefix} each {column.name!r} is one image; set exposures.columns.id to the column that an "
            f"exposure's images share, among {shared_names or list(table.names)}, "
            f"or to {column.name!r} if each exposure has one image"
        )
