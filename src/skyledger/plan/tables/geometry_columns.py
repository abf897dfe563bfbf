"""Finds the columns that state an image's footprint: regions, corners, limits, WCS keywords and sizes."""

import math
import re
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from skyledger.config.campaign import ExposuresConfig
from skyledger.plan.arrays import FloatArray
from skyledger.plan.sphere import compute_camera_axes, compute_unit_vectors, quantize_angles
from skyledger.plan.tables.regions import Disc, is_named_shape, is_region, parse_region
from skyledger.plan.tables.statements import (
    Diameter,
    Limits,
    LinearWcs,
    Outline,
    Sides,
    Statement,
    build_outline,
)
from skyledger.plan.tables.values import find_angle_unit, parse_angles
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, clean_value, normalize_name, parse_number

# All patterns match normalized names.
_UNIT = r"(?:deg(?:rees?)?|rad(?:ians?)?|arcmin|arcsec|j2000|icrs)?"
_PIXELS = r"(?:pix(?:els)?|px)?"
_OWNER = r"(?:image|img|ccd|det(?:ector)?|chip|field|frame)?"
_REGION = r"(?!.*(psf|coef|sip|distort)).*(region|footprint|poly|stcs?|bounds|coverage|outline"
_REGION += r"|vertices|corners|shape|fov|geom|boundar|extent|skyarea).*"
_RA, _DEC = r"ra(?:j2000)?", r"de(?:cl?)?(?:j2000)?"
_VERTEX = r"(?:c|cor|corn|corners?|crn|v|vert|vertex|vertices)"
_LABEL = r"(?:[01]?\d|[ulbt][lr]|[ns][ew]|(?:upper|lower|top|bottom)(?:left|right)|min|max)"
_CORNER = rf"{_OWNER}(?:skybbox|bbox|footprint)?{_VERTEX}?{_LABEL}?{_VERTEX}?"
# As in ra1 (IRSA), rac1 and racmin (DES), llcRa (Rubin, HSC), COR1RA1 (NOIRLab) and corner_ra.
_COORDINATE = rf"(?P<prefix>{_CORNER})(?:(?P<ra>{_RA})|{_DEC})(?P<suffix>{_CORNER}){_UNIT}"
_WCS = r"(?:wcs|hdr|header|fits|astrom)?"
# For each quantity, the names of its components, and last the name of an array of all.
_ARRAYS = {
    "cd": (*(rf"{_WCS}cd0*{row}0*{column}" for row in "12" for column in "12"), rf"{_WCS}cd(matrix)?"),
    "pc": (*(rf"{_WCS}pc0*{row}0*{column}" for row in "12" for column in "12"), rf"{_WCS}pc(matrix)?"),
    "cdelt": (rf"{_WCS}cdelt1", rf"{_WCS}cdelt2", rf"{_WCS}cdelt"),
    "crota": (rf"{_WCS}crota1", rf"{_WCS}crota2?", r"(?!)"),
    "crpix": (rf"{_WCS}crpix1", rf"{_WCS}crpix2", rf"{_WCS}(crpix|(coord)?refpixel)"),
    "crval": (rf"{_WCS}crval1", rf"{_WCS}crval2", rf"{_WCS}(crval|(coord)?refvalues?)"),
    # A tile-compressed image's NAXISn describe its table.
    "znaxis": ("znaxis1", "znaxis2", r"(?!)"),
    "size": (
        *(
            rf"(naxis{number}|sxel{number}|positiondimensionnaxis{number}|image{word[0]}|n{lines}s?"
            rf"|{_OWNER}({word}|n(pix)?{axis}|{axis}(size|dim)|(size|dim|fov){axis}|fov{word})"
            rf"|{angle}(size|width|height|extent)|(size|width|height|extent|fov){angle}){_PIXELS}{_UNIT}"
            for number, axis, word, lines, angle in (
                (1, "x", "width", "col", "ra"),
                (2, "y", "height", "row", "dec"),
            )
        ),
        r"(image)?naxis|(image|pixel)size",
    ),
}
_SCALE = rf"(s?pix(el)?scale?(mean|[12xy])?|secpix[12]?|positionsamplesize){_UNIT}"
_SCALE += r"|(pix(el)?size|(plate)?scale)arcsec"
_DIAMETER = rf"(s?fov|fieldofview|(fov|field)(size|diam(eter)?)|positionboundssize){_UNIT}"
_RADIUS = rf"(fov|field)radius{_UNIT}"
_PATTERNS = (_REGION, _COORDINATE, _SCALE, _DIAMETER, _RADIUS, *sum(_ARRAYS.values(), ()))
GEOMETRY_NAME = re.compile("|".join(f"(?:{pattern})" for pattern in _PATTERNS))

SCANNED_ROW_COUNT = 1000  # These first rows show whether a column has shapes.

_NUMBER_START = re.compile(r"[\s(\[]*[-+]?\.?\d")
_MAX_PIXEL_DEG = 0.1  # A larger step is that of a matrix without a scale.


def read_statements(table: Table, config: ExposuresConfig) -> list[Statement]:
    names = [*table.names, *(keyword.name for keyword in table.keywords)]
    for name in config.unchecked_columns:
        if normalize_name(name) not in map(normalize_name, names):
            raise InputError(
                f"{table.path}: exposures.unchecked_columns has {name!r}, which is not in {list(table.names)}"
            )
    return _read_checked_statements(table, config)


def read_header_statements(table: Table, config: ExposuresConfig) -> list[Statement]:
    """Return what the file's header states for every row. A column supersedes a keyword of its name.

    Only a keyword's name counts, since others have a query's shape. A size must start with a number.
    """
    column_names = set(map(normalize_name, table.names))
    keywords = [
        keyword
        for keyword in table.keywords
        if GEOMETRY_NAME.fullmatch(name := normalize_name(keyword.name))
        and name not in column_names
        and (_has_regions(keyword) or _NUMBER_START.match(str(keyword.values[0])))
    ]
    header = replace(table, columns=keywords, line_numbers=())
    if not _read_checked_statements(header, config):
        return []
    columns = [replace(keyword, data=[*keyword.values] * table.row_count) for keyword in keywords]
    return _read_checked_statements(replace(table, columns=columns), config)


def _read_checked_statements(table: Table, config: ExposuresConfig) -> list[Statement]:
    unchecked = set(map(normalize_name, config.unchecked_columns))
    columns = [
        column
        for column in table.columns
        if (GEOMETRY_NAME.fullmatch(name := normalize_name(column.name)) or has_named_shapes(column))
        and name not in unchecked
        and _get_first_value(column) is not None
    ]
    table = replace(table, columns=columns)
    try:
        return [
            *(read_region(table, column) for column in columns if _has_regions(column)),
            *_read_corners(table, config),
            *_read_pixel_grid(table),
            *_read_diameters(table),
        ]
    except InputError as error:
        raise InputError(f"{error}; correct the column, or list it in exposures.unchecked_columns") from None


def get_scale_per_pixel(table: Table, column: Column, unit: str) -> float:
    """Return the factor that converts an angle per pixel to `unit`, which is also the default."""
    declared_unit = re.sub(r"\s*/\s*pix(el)?$|[ .]pix(el)?(\*\*)?-1$", "", column.declared_unit)
    return table.get_unit_scale(replace(column, declared_unit=declared_unit), unit) or 1


def _get_first_value(column: Column) -> Any:
    return next((value for value in map(clean_value, column.values) if value is not None), None)


def _match_columns(table: Table, pattern: str) -> list[Column]:
    return [column for column in table.columns if re.fullmatch(pattern, normalize_name(column.name))]


def _has_regions(column: Column) -> bool:
    """Under another name than ObsCore's, a column such as `region` may hold labels."""
    name = normalize_name(column.name)
    is_candidate = re.fullmatch(_REGION, name) and not re.fullmatch(_COORDINATE, name)
    has_shapes = is_candidate and any(map(is_region, column.values[:SCANNED_ROW_COUNT]))
    return name == "sregion" or bool(has_shapes) or has_named_shapes(column)


def has_named_shapes(column: Column) -> bool:
    """Return whether the column has values such as "POLYGON ICRS ...", which count under any name."""
    texts = (value for value in column.values[:SCANNED_ROW_COUNT] if isinstance(value, str | bytes))
    return any(is_named_shape(clean_value(text) or "") for text in texts)


def read_region(table: Table, column: Column, *, may_rotate_box: bool = False) -> Outline:
    regions = table.parse_column(column, partial(parse_region, may_rotate_box=may_rotate_box), list[Disc]())
    rows = np.repeat(np.arange(len(regions)), list(map(len, regions)))
    ra, dec, radii = np.reshape([disc for region in regions for disc in region], (-1, 3)).T
    has_box = any(isinstance(value, str) and "box" in value.lower() for value in column.values)
    return Outline((column.name,), rows, _convert_to_vectors(ra, dec), np.radians(radii), not has_box)


def _convert_to_vectors(ra: FloatArray, dec: FloatArray) -> FloatArray:
    vectors = compute_unit_vectors(*quantize_angles(np.nan_to_num([ra, dec])))
    return np.where(np.isnan(ra + dec), np.nan, vectors)


def _split_array(column: Column) -> list[Column]:
    """Return a column for each item of a column of arrays, or the column itself."""

    def list_items(value: Any) -> list[Any]:
        if isinstance(value, str):
            return re.findall(
                r"[^\s;()\[\]{}]+", value if column.allows_decimal_comma else value.replace(",", " ")
            )
        if isinstance(value, list):
            return [item for each in value for item in list_items(each)]
        return [] if value is None else [value]

    if len(list_items(_get_first_value(column))) < 2:
        return [column]
    rows = [list_items(clean_value(value)) for value in column.values]
    return [
        replace(column, data=[row[index] if index < len(row) else None for row in rows])
        for index in range(max(map(len, rows)))
    ]


def _read_corners(table: Table, config: ExposuresConfig) -> Iterator[Statement]:
    """Pair the coordinates whose names are otherwise equal, and group the pairs that differ in one label."""
    pairs: dict[str, dict[str, Column]] = {}
    for column in table.columns:
        if match := re.fullmatch(_COORDINATE, normalize_name(column.name)):
            key = "ra" if match["ra"] else "dec"
            pairs.setdefault(f"{match['prefix']}:{match['suffix']}", {})[key] = column
    groups: dict[tuple[str, bool], list[dict[str, Column]]] = {}
    for name, pair in pairs.items():
        if len(pair) == 2 and name != ":":
            groups.setdefault((re.sub(_LABEL, "", name), bool(re.search("min|max", name))), []).append(pair)
    for (name, _), group in groups.items():
        if len(group) == 1 and not re.search("cor|vert|footprint|bbox", name):
            continue  # One position, such as a target's.
        ra, dec = (
            np.array(
                [
                    parse_angles(
                        table, key, item, find_angle_unit(item) or config.angle_unit or "deg", math.nan
                    )
                    for pair in group
                    for item in (_split_array(pair[key]) if len(group) == 1 else [pair[key]])
                ]
            )
            for key in ("ra", "dec")
        )
        names = tuple(column.name for pair in group for column in pair.values())
        if len(ra) != len(dec):
            raise InputError(f"{table.path}: the arrays of {' and '.join(names)} differ in length")
        if len(group) == 2:
            yield Limits(names, np.radians(ra), np.radians(dec))
        elif len(ra) > 2:
            yield build_outline(names, _convert_to_vectors(ra, dec))


def _read_numbers(table: Table, column: Column | None) -> FloatArray:
    if column is None:
        return np.full(table.row_count, np.nan)
    return np.array(table.parse_column(column, parse_number, math.nan))


def _find_components(table: Table, quantity: str) -> list[Column | None]:
    *patterns, array_pattern = _ARRAYS[quantity]
    for array in _match_columns(table, array_pattern):
        if len(items := _split_array(array)) == len(patterns):
            return list(items)
    return [next(iter(_match_columns(table, pattern)), None) for pattern in patterns]


def _read_pixel_grid(table: Table) -> Iterator[Statement]:
    columns = {quantity: _find_components(table, quantity) for quantity in _ARRAYS}
    columns["size"] = columns["znaxis"] if all(columns["znaxis"]) else columns["size"]
    columns["scale"] = [_split_array(item)[0] for item in _match_columns(table, _SCALE)[:1]] or [None]

    def list_names(*quantities: str) -> tuple[str, ...]:
        return tuple(dict.fromkeys(item.name for key in quantities for item in columns[key] if item))

    def read_values(quantity: str, unit: str = "") -> FloatArray:
        """`unit` applies to an angle, or to an angle per pixel."""
        return np.array(
            [
                _read_numbers(table, item) * (get_scale_per_pixel(table, item, unit) if item and unit else 1)
                for item in columns[quantity]
            ]
        )

    has_matrix = list_names("cd", "cdelt") or sum(map(bool, columns["pc"])) > 1
    has_scale = bool(has_matrix or list_names("scale"))
    if all(item and _is_angle(table, item, has_scale) for item in columns["size"]):
        yield Sides(list_names("size"), np.radians(read_values("size", "deg")), is_in_pixels=False)
        columns["size"] = [None, None]
    elif not (all(columns["size"]) and has_scale):
        columns["size"] = [None, None]
    # A table may have only the columns of the scale, and give the orientation in another way.
    has_orientation = any((*columns["cd"][1:3], *columns["pc"][1:3], *columns["crota"]))
    if not (list_names("size") or (has_matrix and has_orientation)):
        return
    pixel_counts = read_values("size")
    scale = np.abs(read_values("scale", "arcsec")[0]) / 3600 if list_names("size") else np.nan
    if not (has_matrix or has_orientation):
        yield Sides(list_names("size", "scale"), np.radians(pixel_counts * scale), is_in_pixels=True)
        return
    increments = read_values("cdelt", "deg") if has_matrix else np.outer([-1, 1], scale)
    steps = _compute_steps(
        read_values("cd", "deg"), read_values("pc"), increments, read_values("crota", "deg")
    )
    steps = np.where(np.abs(steps).max(axis=0) > _MAX_PIXEL_DEG, _rescale_steps(steps, scale), steps)
    pixel_counts[:, ~(np.abs(steps).max(axis=0) <= _MAX_PIXEL_DEG)] = np.nan
    ra, dec = read_values("crval", "deg")
    axes = compute_camera_axes(*quantize_angles(np.nan_to_num([ra, dec, 0 * ra])))
    reference_pixels = read_values("crpix")
    # CRVAL alone does not say where in the image it is.
    axes[:, :, np.isnan(ra + dec + reference_pixels.sum(axis=0))] = np.nan
    names = list_names("cd", "pc", "cdelt", "crota", "crpix", "crval", "size")
    yield LinearWcs(names, steps * (math.pi / 180), pixel_counts, reference_pixels, axes, has_orientation)


def _is_angle(table: Table, size: Column, has_scale: bool) -> bool:
    """Without a unit, a size with a fraction is taken for degrees, since it is no number of pixels."""
    if re.match("deg|rad|arc|mas|°", size.unit) or "fov" in size.name.lower():
        return True
    if has_scale or size.unit or not isinstance(first := _get_first_value(size), str | float):
        return False
    return bool(re.fullmatch(r"\d?[.,]\d+", str(first)) and (_read_numbers(table, size) % 1 > 0).any())


def _compute_steps(cd: FloatArray, pc: FloatArray, increments: FloatArray, crota: FloatArray) -> Any:
    """Return each axis's pixel as east + i north, by the defaults of the FITS standard. NaN if unknown."""
    has_increments = ~np.isnan(increments).any(axis=0)
    increments = np.where(np.isnan(increments), 1, increments)
    angle = np.radians(np.nan_to_num(np.where(np.isnan(crota[1]), crota[0], crota[1])))
    steps = np.where(has_increments, increments * [[1], [1j]] * np.exp(1j * angle), np.nan)
    matrix = np.where(np.isnan(pc), np.eye(2).reshape(4, 1), pc)
    steps = np.where(
        np.isnan(pc).all(axis=0), steps, increments[0] * matrix[:2] + 1j * increments[1] * matrix[2:]
    )
    matrix = np.nan_to_num(cd)
    steps = np.where(matrix.any(axis=0), matrix[:2] + 1j * matrix[2:], steps)
    return np.where(steps.all(axis=0), steps, np.nan)  # Zeros stand for a failed solution.


def _rescale_steps(steps: Any, scale: Any) -> Any:
    return np.where(np.isnan(scale), steps, steps * (scale / np.abs(steps)))


def _read_diameters(table: Table) -> Iterator[Statement]:
    for pattern, factor in ((_DIAMETER, 1), (_RADIUS, 2)):
        for column in _match_columns(table, pattern):
            if not _has_regions(column):
                scale = factor * (table.get_unit_scale(column, "deg") or 1)
                yield Diameter((column.name,), np.radians(_read_numbers(table, column) * scale))
