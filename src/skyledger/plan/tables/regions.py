"""Parses ObsCore's `s_region`: STC-S, ADQL and pgSphere text, and DALI's arrays of numbers."""

import math
import re
from typing import Any

Disc = tuple[float, float, float]  # ra, dec and radius, in degrees.

_TOKEN = re.compile(r"([+-]?(?:\d+\.?\d*|\.\d+)(?:e[+-]?\d+)?)d?|([a-z]\w*|[^\s,()\[\]{}<>'\"])")
_SHAPES = frozenset(("polygon", "circle", "box", "range"))
# Frames within an arcsecond of ICRS, operators whose operands enclose their result, and reference positions.
_IGNORED_WORDS = frozenset(
    {"icrs", "fk5", "j2000", "unknownframe", "spherical2", "union", "intersection"}
    | {"geocenter", "barycenter", "heliocenter", "topocenter", "unknownrefpos"}
)
_RANGE_STEPS = 8


def parse_region(value: Any) -> list[Disc]:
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
            raise ValueError(f"has the unsupported frame or shape {word!r}; set camera.detector_size_deg")
    if len(shapes) > 1 and not shapes[0][1]:
        del shapes[0]
    return [disc for shape in shapes for disc in _enclose_shape(*shape)]


def _enclose_shape(shape: str, numbers: list[float]) -> list[Disc]:
    if any(abs(number) > 360 for number in numbers):
        raise ValueError("has a number outside [-360, 360] degrees")
    match shape, numbers:
        case "circle" | "", [ra, dec, radius]:
            return [(ra, dec, radius)]
        case "box", [ra, dec, width, height]:
            return [(ra, dec, math.hypot(width, height) / 2)]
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
