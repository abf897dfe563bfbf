"""Parses ObsCore's `s_region`: STC-S, ADQL and pgSphere text, and DALI's arrays of numbers."""

import math
import re
from typing import Any

import numpy as np

from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.sphere import compute_camera_axes, quantize_angles

Disc = tuple[float, float, float]  # ra, dec and radius, in degrees.

_TOKEN = re.compile(r"([+-]?(?:\d+\.?\d*|\.\d+)(?:e[+-]?\d+)?)d?|([a-z]\w*|[^\s,()\[\]{}<>'\"])")
_SHAPES = frozenset(("polygon", "circle", "box", "range", "position", "point"))
# Frames within an arcsecond of ICRS, operators whose operands enclose their result, and reference positions.
_IGNORED_WORDS = frozenset(
    {"icrs", "fk5", "j2000", "unknownframe", "spherical2", "union", "intersection"}
    | {"geocenter", "barycenter", "heliocenter", "topocenter", "unknownrefpos"}
)
_FIRST_WORDS = _SHAPES | _IGNORED_WORDS | {"ellipse", "convex", "difference", "not", "moc", "galactic", "fk4"}
_FIRST_WORDS |= {"multipolygon", "convexpolygon"}  # WKT, and Rubin's sphgeom.
_MOC = re.compile(r"\d\d?/\s*\d+[-, ][-\d,/\s]+")
_AREA_WORD = re.compile(r"(?i)polygon|circle|box|ellipse")
_RANGE_STEPS = 8


def is_region(value: Any) -> bool:
    """Return whether `value` is meant as a shape, even one that `parse_region` refuses."""
    if _MOC.fullmatch(str(value)):
        return True
    tokens = _TOKEN.findall(str(value).lower())
    words = [word for _, word in tokens if word]
    return len(tokens) - len(words) >= 3 and (
        words[0] in _FIRST_WORDS if words else _is_dali_shape(str(value))
    )


def is_named_shape(text: str) -> bool:
    """Return whether `text` has an area's name and its numbers, and no word of a comment."""
    if not (_AREA_WORD.search(text) and is_region(text)):
        return False
    return all(word in _FIRST_WORDS for _, word in _TOKEN.findall(text.lower()) if word)


def _is_dali_shape(text: str) -> bool:
    """A circle has three numbers, and a polygon six or more. Unlike pixel bounds, they have fractions."""
    number_count = len(re.findall(r"[^\s,()\[\]{}<>]+", text))
    return (number_count == 3 or number_count >= 6) and "." in text


def parse_region(value: Any, *, may_rotate_box: bool = False) -> list[Disc]:
    """Return discs whose convex hull contains the region. Raises ValueError for any other frame or shape."""
    text = str(value).lower()
    # pgSphere writes a polygon in braces and a circle in angle brackets, in radians unless suffixed by "d".
    scale = math.degrees(1) if text.startswith(("{(", "<(")) and "d" not in text else 1
    shapes: list[tuple[str, list[float]]] = [("", [])]
    for number, word in _TOKEN.findall(text):
        if number:
            shapes[-1][1].append(float(number) * scale)
        elif word in _SHAPES:
            shapes.append((word, []))
        elif word not in _IGNORED_WORDS:
            raise ValueError(f"has the unsupported frame or shape {word!r}")
    if len(shapes) > 1 and not shapes[0][1]:
        del shapes[0]
    return [disc for shape in shapes for disc in _enclose_shape(*shape, may_rotate_box)]


def _enclose_shape(shape: str, numbers: list[float], may_rotate_box: bool) -> list[Disc]:
    if any(abs(number) > 360 for number in numbers):
        raise ValueError("has a number outside [-360, 360] degrees")
    match shape, numbers:
        case "circle" | "", [ra, dec, radius]:
            return [(ra, dec, radius)]
        case "position" | "point", [ra, dec]:
            return [(ra, dec, 0)]
        case "box", [ra, dec, width, height] if may_rotate_box:
            return [(ra, dec, math.hypot(width, height) / 2)]
        case "box", [ra, dec, width, height]:
            east, north, center = compute_camera_axes(*quantize_angles([[ra], [dec], [0.0]]))
            x, y = np.tan(
                np.radians([[-width, width, width, -width], [-height, -height, height, height]]) / 2
            )
            return [
                (*corner, 0) for corner in zip(*convert_to_ra_dec(center + x * east + y * north), strict=True)
            ]
        case "range", [min_ra, max_ra, min_dec, max_dec]:
            # The range's edges of constant declination are curved, so they are sampled in steps.
            step = (max_ra - min_ra) % 360 / _RANGE_STEPS
            return [
                (min_ra + index * step, dec, 0)
                for index in range(_RANGE_STEPS + 1)
                for dec in (min_dec, max_dec)
            ]
        case "polygon" | "", _ if len(numbers) >= 6 and len(numbers) % 2 == 0:
            return [(ra, dec, 0) for ra, dec in zip(numbers[::2], numbers[1::2], strict=True)]
    raise ValueError(f"has {len(numbers)} numbers, which define no {shape or 'polygon or circle'}")
