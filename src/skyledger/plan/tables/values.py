"""Parses the cells of an exposure table: ids, angles, times, and the values that jobs read."""

import math
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table, clean_value, parse_number
from skyledger.tables.frames import check_position_name
from skyledger.tables.units import DEGREES_PER_UNIT, compute_unit_scale

_SEXAGESIMAL = re.compile(
    r"([+-]?)(\d{1,3})([:hd° ])\s*([0-5]?\d)(?:[:m' ]\s*([0-5]?\d(?:[.,]\d*)?|60(?:[.,]0*)?))?[ms'\"]?",
    re.IGNORECASE,
)
# As in "RA (d:m:s)", "RA [ddd mm ss.s]" and "ra_dms".
_DEGREE_FORMAT = re.compile(
    r"(?:(?<![a-z])|(?<=ra))(?:d+|deg(?:ree)?s?)[\W_]{0,2}(?:m+s*|(?:arc)?min(?:ute)?s?)(?![a-z])",
    re.IGNORECASE,
)
_INTEGER = re.compile(r"([+-]?\d{1,19})(?:[.,]00?)?")
_DECIMAL_NUMBER = re.compile(r"[+-]?\d{1,19}([.,]\d{3,}(?:[eE]\+[01]?\d)?)?")
# By a narrow float's name in numpy or in Arrow.
_SIGNIFICAND_BITS = {"float32": 24, ">f4": 24, "float": 24, "float16": 11, "halffloat": 11}
_LONG_DECIMAL = re.compile(r"[+-]?\d{16,19}[.,]0+|[+-]?\d[.,]\d{15,}[eE]\+1[5-8]")
_FORMATTED_NUMBER = re.compile(r"\d(?:[.,]\d+)?[eE]\+\d+|\d{1,3}(?:[,'\s]\d{3})+(?:[.,]00?)?")
# Neither matches leading zeros, long digit strings or a bare exponent, which occur in checksums.
_PLAIN_INTEGER = re.compile(r"[+-]?(?:0|[1-9][0-9]{0,18})")
_PLAIN_NUMBER = re.compile(
    _PLAIN_INTEGER.pattern
    + r"(?:\.[0-9]*(?:[eE][+-]?[0-9]{1,2})?|[eE][+-][0-9]{1,2})?|[+-]?\.[0-9]+(?:[eE][+-]?[0-9]{1,2})?"
)
_INFINITY = re.compile(r"[+-]?inf(?:inity)?", re.IGNORECASE)
_ANGLE_LIMITS = {"ra": 360, "dec": 90, "rotation": 360}
_MIN_MJD, _MAX_MJD = 1000, 200_000
_MJD_EPOCH = datetime(1858, 11, 17, tzinfo=UTC)


def find_angle_unit(column: Column) -> str | None:
    """Return the unit that the column's values, metadata or name state, if any."""
    if _SEXAGESIMAL.fullmatch(str(clean_value(column.values[0]))):
        return "sexagesimal"
    with suppress(ValueError):
        if column.declared_unit or (column.unit and compute_unit_scale(column.unit, "deg")):
            return column.unit
    return None


def parse_angles(
    table: Table, key: str, column: Column, unit: str, default: float | None = None
) -> NDArray[np.float64]:
    """Return degrees. `key` is "ra", "dec" or "rotation". A null is an error without a `default`."""
    try:
        check_position_name(column.name)
    except ValueError as error:
        raise InputError(f"{table.path}: {error}") from None
    if unit == "sexagesimal":  # The column's declared unit may be a format, such as "h:m:s".
        scale = DEGREES_PER_UNIT.get(column.unit, 1)
    else:
        scale = table.get_unit_scale(column, "deg") or DEGREES_PER_UNIT[unit]
    degrees = _parse_numbers(column) * scale
    if (np.abs(degrees) <= _ANGLE_LIMITS[key]).all():
        return degrees
    has_degree_format = bool(_DEGREE_FORMAT.search(column.declared_unit or column.name))
    parse_value = partial(_parse_angle, key, scale, DEGREES_PER_UNIT.get(column.unit) == 1, has_degree_format)
    return np.array(table.parse_column(column, parse_value, default))


def _parse_numbers(column: Column) -> NDArray[np.float64]:
    """Parse a column of plain numbers at once. Any NaN means that its values must be parsed one by one."""
    with suppress(TypeError, ValueError):
        return np.fromiter(map(float, column.values), np.float64)
    return np.array([math.nan])


def _parse_angle(
    key: str, degrees_per_unit: float, states_degrees: bool, has_degree_format: bool, value: Any
) -> float:
    if isinstance(value, str) and (match := _SEXAGESIMAL.fullmatch(value)):
        sign, whole, separator, minutes, seconds = match.groups()
        degrees = int(whole) + int(minutes) / 60 + parse_number(seconds or 0) / 3600
        if key == "ra" and separator not in ("dD°: " if has_degree_format else "dD°"):
            if states_degrees and separator not in "hH":
                raise ValueError("would be hours, but the column states degrees; correct the unit")
            degrees *= 15
        degrees = -degrees if sign == "-" else degrees
    else:
        degrees = parse_number(value) * degrees_per_unit
    if abs(degrees) > (limit := _ANGLE_LIMITS[key]):
        raise ValueError(f"is outside [-{limit}, {limit}] degrees")
    return degrees


def parse_times(table: Table, column: Column) -> NDArray[np.float64]:
    """Return modified Julian dates, with NaN for a missing value."""
    is_in_days = column.unit.lower() in ("", "d", "day", "days", "mjd")
    days_per_unit = 1 if is_in_days else table.get_unit_scale(column, "d") or 1
    mjd = _parse_numbers(column) * days_per_unit
    if ((mjd >= _MIN_MJD) & (mjd <= _MAX_MJD)).all():
        return mjd
    return np.array(table.parse_column(column, partial(_parse_mjd, days_per_unit), math.nan))


def _parse_mjd(days_per_unit: float, value: Any) -> float:
    """Accept a modified Julian date, a timestamp or ISO 8601 text. The default time zone is UTC."""
    if isinstance(value, str) and re.match(r"\d{4}-\d\d-", value):
        value = datetime.fromisoformat(value)
    if isinstance(value, datetime):
        return (value.replace(tzinfo=value.tzinfo or UTC) - _MJD_EPOCH) / timedelta(days=1)
    with suppress(ValueError):
        if _MIN_MJD <= (mjd := parse_number(value) * days_per_unit) <= _MAX_MJD:
            return mjd
    raise ValueError("is neither an ISO 8601 date nor a plain modified Julian date from 1000 to 200000")


def parse_ids(table: Table, column: Column) -> NDArray[Any]:
    """Return int64 if every id is an integer, and otherwise text."""
    ids = table.parse_column(column := normalize_integers(table, column), parse_id)
    if all(isinstance(value, int) for value in ids):
        return np.array(ids, np.int64)
    if table.delimiter == ";":  # Saved in a locale that may group digits with points.
        table.parse_column(column, lambda text: parse_id(text.replace(".", ",")))
    return np.array(table.parse_column(column, str))


def normalize_integers(table: Table, column: Column) -> Column:
    """Remove the zero decimals of a column of integers, as a database's NUMBER or "%f" gives them."""
    value_types = set(map(type, column.values))
    if float in value_types:
        type_name = str(getattr(column.data, "dtype", getattr(column.data, "type", "")))
        table.parse_column(column, partial(_check_exact_integer, _SIGNIFICAND_BITS.get(type_name, 53)))
    if str in value_types:
        _check_printed_floats(table, column)
    if value_types.isdisjoint((str, Decimal)):
        return column
    texts = (
        format(value, "f") if isinstance(value, Decimal) else str(value).strip() for value in column.values
    )
    # Three zeros after the other mark may group digits.
    grouped_suffix = ".000" if table.delimiter == ";" else ",000"
    integers, has_decimals = [], False
    for text in texts:
        if text.endswith(grouped_suffix) or not (match := _DECIMAL_NUMBER.fullmatch(text)):
            return column
        if match[1]:
            number = Decimal(text.replace(",", "."))
            if number != int(number) or int(number.as_tuple().exponent) > -3:  # 1.23e+15 was rounded.
                return column
            text, has_decimals = str(int(number)), True
        integers.append(text)
    return replace(column, data=integers) if has_decimals else column


def _check_printed_floats(table: Table, column: Column) -> None:
    """Refuse large integers with decimals, unless one of them shows by its digits that it was no float."""
    numbers = {
        text: Decimal(text.strip().replace(",", "."))
        for text in column.values
        if isinstance(text, str) and len(text) > 17 and _LONG_DECIMAL.fullmatch(text.strip())
    }
    large = {text.strip(): number for text, number in numbers.items() if abs(number) >= 1 << 53}
    if large and all(number == Decimal(float(number)) for number in large.values()):
        table.parse_column(column, lambda text: _check_exact_integer(53, float(large.get(text, 0))), True)


def _check_exact_integer(bit_count: int, value: Any) -> bool:
    if isinstance(value, float) and abs(value) >= 1 << bit_count:
        raise ValueError("may have been rounded by its floating-point type; save the column as integers")
    return True


def parse_id(value: Any) -> int | str:
    text = str(value)
    if (match := _INTEGER.fullmatch(text)) and abs(int(match[1])) < 1 << 63:
        return int(match[1])
    if _FORMATTED_NUMBER.fullmatch(text):
        raise ValueError("has an exponent or digit grouping; save ids as plain integers")
    return text


def convert_to_scalars(table: Table, column: Column) -> Sequence[Any]:
    """Return values that JSON can represent. A text file's column is numeric only if all its values are."""
    if not table.delimiter:
        table.check_credentials(column)
        return [_convert_to_scalar(value) for value in column.values]
    texts = [clean_value(value) for value in column.values]
    if all(_PLAIN_INTEGER.fullmatch(text) and _is_storable(text) for text in texts if text):
        return [text and int(text) for text in texts]
    if column.allows_decimal_comma:
        texts = [text and text.replace(",", ".") for text in texts]
    texts = [None if text and _INFINITY.fullmatch(text) else text for text in texts]
    if any(texts) and all(_PLAIN_NUMBER.fullmatch(text) and _is_storable(text) for text in texts if text):
        return [text and _parse_exact_number(text) for text in texts]
    table.check_credentials(column)
    return [text or None for text in column.values]


def _is_storable(number: str) -> bool:
    """MessagePack holds every other integer of up to 19 digits."""
    return len(number) < 20 or not _PLAIN_INTEGER.fullmatch(number) or int(number) >= -(1 << 63)


def _parse_exact_number(text: str) -> float:
    """Return an integer only where a float would round it."""
    number = float(text)
    return int(text) if abs(number) >= 1 << 53 and _PLAIN_INTEGER.fullmatch(text) else number


def _convert_to_scalar(value: Any) -> Any:
    if isinstance(value, float):
        return value if math.isfinite(value) else None
    if value is None or isinstance(value, (int, str)):
        return value
    if isinstance(value, bytes):
        return value.hex()
    return value.isoformat() if isinstance(value, date) else str(value)
