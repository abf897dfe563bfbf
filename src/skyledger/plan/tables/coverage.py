"""Makes the planned footprints cover whatever geometry the table states, or refuses the table."""

import math
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from skyledger.plan.arrays import FloatArray
from skyledger.plan.camera import build_single_detector_camera
from skyledger.plan.sphere import ARCSECOND, quantize_angles
from skyledger.plan.tables.alignment import MAX_POSITION_ERROR
from skyledger.plan.tables.detector_size import check_detector_size
from skyledger.plan.tables.statements import Layout, Limits, LinearWcs, Outline, Sides, Statement
from skyledger.system.errors import InputError
from skyledger.tables.columns import Table

_NEGLIGIBLE_EXCESS = ARCSECOND  # Sizes are rounded, and a corner may be a pixel's centre or its edge.


def find_required_margin(
    table: Table, statements: Sequence[Statement], layout: Layout, input_margin_arcsec: float
) -> int:
    """Return the arcseconds by which the footprints must grow. Raises `InputError` if that is far."""
    excesses = _measure_excesses(statements, layout)
    if (excess := float(excesses.max(initial=0))) <= _NEGLIGIBLE_EXCESS:
        return 0
    arcseconds = math.ceil(excess / ARCSECOND)
    if excess <= MAX_POSITION_ERROR + input_margin_arcsec * ARCSECOND:
        return arcseconds
    index, row = divmod(int(excesses.argmax()), excesses.shape[1])
    names = list(statements[index].names)
    raise InputError(
        f"{table.path}: {table.describe_row(row)}: by {', '.join(names)}, the image reaches "
        f"{arcseconds:,} arcseconds beyond its planned footprint; "
        f"{_describe_remedy(statements[index], layout, excess)}. "
        f"If the columns do not describe the image, add {names} to exposures.unchecked_columns"
    )


def fit_single_detector(
    table: Table, statements: Sequence[Statement], layout: Layout, *, has_size: bool, is_size_inferred: bool
) -> tuple[Layout, tuple[float, float] | None]:
    """Apply a WCS's rotation, and enlarge an inferred detector. Also return the detector's new size.

    Without `has_size`, the camera of `layout` is a placeholder.
    """
    for wcs in (item for item in statements if isinstance(item, LinearWcs)):
        if layout.has_rotation or layout.is_north_up or not (wcs.has_size and wcs.has_orientation):
            continue
        pointings = replace(
            layout.pointings,
            rotation=quantize_angles(np.degrees(np.nan_to_num(wcs.compute_rotation(layout)))),
        )
        rotated = replace(layout, pointings=pointings, has_rotation=True)
        excess, rotated_excess = (_measure_excesses(statements, each).max() for each in (layout, rotated))
        # A camera's size may be the one at rotation 0, whatever the pixel axes are.
        if not has_size or excess > rotated_excess + _NEGLIGIBLE_EXCESS:
            layout = rotated
    if not is_size_inferred or (
        has_size and _measure_excesses(statements, layout).max(initial=0) <= MAX_POSITION_ERROR
    ):
        return layout, None
    sizes = measure_outlines(statements, layout)
    if not has_size and np.isnan(sizes).any():
        raise InputError(
            f"{table.path}: {table.describe_row(int(np.isnan(sizes[0]).argmax()))} has no size in "
            f"{', '.join(list_names(statements))}; set camera.detector_size_deg"
        )
    width, height = np.fmax(np.fmax.reduce(sizes, axis=1), _get_detector_size(layout)).tolist()
    size_deg = check_detector_size(table, list_names(statements), (width, height))
    return replace(layout, camera=build_single_detector_camera(layout.camera.name, *size_deg)), size_deg


def list_names(statements: Sequence[Statement]) -> list[str]:
    return list(dict.fromkeys(name for statement in statements for name in statement.names))


def _get_detector_size(layout: Layout) -> FloatArray:
    return np.asarray(np.degrees(np.ptp(layout.camera.corners[0].astype(np.float64), axis=0)))


def measure_outlines(statements: Sequence[Statement], layout: Layout) -> FloatArray:
    """Return the width and height in degrees that enclose each row's outlines, or NaN if it has none."""
    sizes = np.full((2, len(layout.pointings)), np.nan)
    for item in statements:
        if isinstance(
            outline := item.compute_outline(layout) if isinstance(item, LinearWcs) else item, Outline
        ):
            sizes = np.fmax(sizes, np.degrees(outline.measure_sizes(layout)))
    return sizes


def _measure_excesses(statements: Sequence[Statement], layout: Layout) -> FloatArray:
    """Return the shape (statement, row). A row's outline supersedes its nominal sizes and its limits."""
    has_outline = ~np.isnan(measure_outlines(statements, layout)[0]) & (layout.detectors is not None)
    excesses = np.zeros((len(statements), len(layout.pointings)))
    for excess, statement in zip(excesses, statements, strict=True):
        is_superseded = has_outline & (not isinstance(statement, Outline | LinearWcs))
        np.fmax(excess, statement.measure_excess(layout), out=excess, where=~is_superseded)
    return excesses


def _describe_remedy(cause: Statement, layout: Layout, excess: float) -> str:
    if layout.camera.detector_count > 1:
        return (
            f"check exposures.columns.rotation and the camera {layout.camera.name}, "
            "or raise sky.input_margin_arcsec"
        )
    rotation_remedy = "set exposures.columns.rotation to a column with the position angle of +y"
    size_deg = np.fmax.reduce(measure_outlines([cause], layout), axis=1)
    if isinstance(cause, LinearWcs) and np.isnan(size_deg).any():
        return (
            f'add the columns naxis1 and naxis2, or {rotation_remedy}, or to "" if the size is for north up'
        )
    if np.isnan(size_deg).any():
        size_deg = np.add(_get_detector_size(layout), 2 * math.degrees(excess))
        if isinstance(cause, Sides):
            size_deg = np.degrees(np.fmax.reduce(cause.sides, axis=1))
        elif not isinstance(cause, Limits):
            size_deg = np.full(2, math.hypot(*_get_detector_size(layout)) + 2 * math.degrees(excess))
    width, height = np.ceil(np.fmax(size_deg, _get_detector_size(layout)) * 1e4 - 0.01) / 1e4
    return (
        f"check that exposures.columns.ra and .dec are its centre, {rotation_remedy}, "
        f"or set camera.detector_size_deg = [{width:g}, {height:g}]"
    )
