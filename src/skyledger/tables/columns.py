"""A table's columns: matching their names, and parsing their values with errors that name the row."""

import math
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from skyledger.system.errors import InputError
from skyledger.tables.units import DEGREES_PER_UNIT as DEGREES_PER_UNIT
from skyledger.tables.units import compute_unit_scale

ValueT = TypeVar("ValueT")

_UNIT_SUFFIX = re.compile(r"[(\[]([^()\[\]]*)[)\]]$")
_NULL_TEXTS = frozenset(("", "nan", "null", "na", "n/a", "#n/a", "-", "--"))


def normalize_name(name: str) -> str:
    """Drop letter case, punctuation and a unit suffix, so that "Field RA (deg)" matches "fieldRA"."""
    return re.sub(r"[\W_]+", "", _UNIT_SUFFIX.sub("", name.strip())).casefold()


def parse_number(value: Any) -> float:
    """Parse a finite number. Text may have a decimal comma."""
    try:
        number = float(value.replace(",", ".") if isinstance(value, str) else value)
    except (TypeError, ValueError):
        raise ValueError("is not a number") from None
    if not math.isfinite(number):
        raise ValueError("is not finite")
    return number


@dataclass(frozen=True)
class Column:
    name: str
    values: Sequence[Any]
    declared_unit: str = ""

    @property
    def unit(self) -> str:
        """The unit from the file's metadata or the name's suffix, or "" if there is none."""
        suffix = _UNIT_SUFFIX.search(self.name)
        return (self.declared_unit or (suffix[1] if suffix else "")).strip().lower()


@dataclass(frozen=True)
class Table:
    path: Path
    names: Sequence[str]  # Every column in the file.
    columns: Sequence[Column]  # Only the requested columns.
    line_numbers: Sequence[int] = ()  # The line of each row, for delimited text.
    delimiter: str = ""  # Empty if the format has typed columns.

    @property
    def row_count(self) -> int:
        return len(self.columns[0].values) if self.columns else 0

    def find_columns(self, names: Sequence[str]) -> list[Column]:
        normalized_names = [normalize_name(name) for name in names]
        return [column for column in self.columns if normalize_name(column.name) in normalized_names]

    def get_unit_scale(self, column: Column, target_unit: str) -> float | None:
        """Return the factor that converts the column to `target_unit`, or None if it states no unit."""
        try:
            return compute_unit_scale(column.unit, target_unit) if column.unit else None
        except ValueError:
            if not column.declared_unit:  # A name's suffix need not be a unit: "RA (J2000)".
                return None
            raise InputError(
                f"{self.path}: column {column.name!r} declares the unit {column.declared_unit!r}, "
                f"which cannot be converted to {target_unit}"
            ) from None

    def describe_row(self, row: int) -> str:
        return f"line {self.line_numbers[row]}" if self.line_numbers else f"row {row + 1}"

    def parse_column(
        self, column: Column, parse_value: Callable[[Any], ValueT], default: ValueT | None = None
    ) -> list[ValueT]:
        """Apply `parse_value`, which may raise ValueError. Nulls are errors without a `default`."""
        parsed = []
        for row, value in enumerate(map(clean_value, column.values)):
            try:
                result = default if value is None else parse_value(value)
            except ValueError as error:
                location = f"{self.path}: {self.describe_row(row)}"
                raise InputError(f"{location}: {column.name} = {value!r} {error}") from error
            if result is None:
                raise InputError(f"{self.path}: {self.describe_row(row)}: {column.name} has no value")
            parsed.append(result)
        return parsed


def clean_value(value: Any) -> Any:
    """Strip text, and map every representation of a missing value to None."""
    if isinstance(value, float):
        return None if math.isnan(value) else value
    if isinstance(value, bytes):
        value = value.decode(errors="backslashreplace")
    if isinstance(value, str):
        text = value.strip().replace("\N{MINUS SIGN}", "-")
        return None if text.lower() in _NULL_TEXTS else text
    return value
