"""Conversion factors between the units that tables declare."""

import math
import re
from functools import lru_cache

DEGREES_PER_UNIT = {
    **dict.fromkeys(("deg", "degs", "degree", "degrees", "°"), 1.0),
    **dict.fromkeys(("rad", "radian", "radians"), 180 / math.pi),
    **dict.fromkeys(("h", "hr", "hrs", "hour", "hours", "hourangle"), 15.0),
    **dict.fromkeys(("arcmin", "arcminute", "arcminutes"), 1 / 60),
    **dict.fromkeys(("arcsec", "arcsecond", "arcseconds"), 1 / 3600),
    "mas": 1 / 3_600_000,
}


@lru_cache
def compute_unit_scale(unit: str, target_unit: str) -> float:
    """Return the factor that converts `unit` to `target_unit`. Raises `ValueError` if there is none."""
    if unit.lower() in DEGREES_PER_UNIT and target_unit in DEGREES_PER_UNIT:
        return DEGREES_PER_UNIT[unit.lower()] / DEGREES_PER_UNIT[target_unit]
    if unit == target_unit:
        return 1.0
    import astropy.units  # The import takes 0.2 s, which the common units above avoid.

    return float(astropy.units.Unit(unit).to(target_unit))


def is_unit(text: str) -> bool:
    """Return whether `text` is a unit, or a unit row's mark for none."""
    if text.lower() in DEGREES_PER_UNIT or re.fullmatch(r"-*|none|[hd]+:m+:s+", text):
        return True
    import astropy.units

    return not isinstance(astropy.units.Unit(text, parse_strict="silent"), astropy.units.UnrecognizedUnit)


def find_unit_in_name(name: str) -> str:
    """Return the angular unit of a name such as "RA (decimal hours)", "rotation_rad" or "raDeg", or ""."""
    stem, *suffixes = re.split(r"[(\[]", name)
    # In a stem, "h" and "hr" may be a band or a resolution.
    words = [
        word for word in re.findall(r"[A-Z]?[a-z]+|[A-Z]+|°", stem)[1:] if word.lower() not in ("h", "hr")
    ]
    words += re.findall(r"(?i)hour|radian|deg$", stem) + re.findall(r"[A-Za-z]+|°", " ".join(suffixes))
    return next((word.lower() for word in reversed(words) if word.lower() in DEGREES_PER_UNIT), "")
