"""Keeps the floats that JSON lacks, which an encoder would all write as null."""

import json
import math
from typing import Any

import msgspec


def spell_non_finite_floats(value: Any) -> Any:
    """Return a copy of `value` with the strings "Infinity", "-Infinity" and "NaN" in place of those."""
    if isinstance(value, float) and not math.isfinite(value):
        return json.dumps(value)
    if isinstance(value, dict):
        return {key: spell_non_finite_floats(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return type(value)(map(spell_non_finite_floats, value))
    if isinstance(value, msgspec.Struct):
        return type(value)(**spell_non_finite_floats(msgspec.structs.asdict(value)))
    return value
