"""Conversion factors between the units that tables declare."""

import math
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
