"""A table's columns: matching their names, and parsing their values with errors that name the row."""

import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any, Literal, TypeVar

from skyledger.config.credentials import (
    CREDENTIAL_REMEDY,
    find_credential,
    find_named_credential,
    may_name_secret,
)
from skyledger.system.errors import InputError
from skyledger.tables.units import DEGREES_PER_UNIT, compute_unit_scale, find_unit_in_name

ValueT = TypeVar("ValueT")

_SCAN_ROWS = 1 << 14
_NON_TEXT_TYPES = {type(None), bool, int, float, datetime}
_UNIT_SUFFIX = re.compile(r"[(\[]([^()\[\]]*)[)\]]$")
NULL_TEXTS = frozenset(("", "nan", "null", "na", "n/a", "#n/a", "<na>", "-", "--"))
SODIUM_SYMBOL = "Na"  # A band or an element, unlike `NA` and `na`.
# How a Virtual Observatory service marks an incomplete result.
_INCOMPLETE_STATUS = re.compile(r"QUERY_STATUS\W+(?:value\W+)?(OVERFLOW|ERROR)", re.IGNORECASE)
_VIZIER_TRUNCATION = re.compile(r"Warning\W+(?:value\W+)?truncated result", re.IGNORECASE)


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


def check_query_status(metadata: str) -> None:
    """Raise `ValueError` if a file's metadata marks its table as incomplete."""
    if match := _INCOMPLETE_STATUS.search(metadata):
        raise ValueError(
            f"QUERY_STATUS is {match[1]}, so the service truncated the result; "
            "repeat the query with a higher MAXREC, or in parts"
        )
    if _VIZIER_TRUNCATION.search(metadata):
        raise ValueError("the service warns of a truncated result; repeat the query with a higher row limit")


@dataclass(frozen=True)
class Request:
    """What to read from a file."""

    known_names: frozenset[str]  # Normalized. They identify the header line and the table.
    table_name: str | None
    read_all: bool
    is_output: bool  # Whether a job wrote the file, so that a short row means truncation.
    text_names: frozenset[str] = frozenset()  # Columns that are declared as text.
    extra_names: re.Pattern[str] | None = None  # Matches more normalized names to read.
    requires_known_names: bool = True  # Otherwise those may be absent, or values, and identify nothing.
    declared_names: frozenset[str] = frozenset()  # All of an output's columns, if its stage declares them.
    sample_row_count: int = 0  # If set, read only these first rows, of all columns that may hold text.

    def with_known_names(self, names: Iterable[str]) -> "Request":
        return replace(self, known_names=frozenset(map(normalize_name, names)) - {""})

    def count_matches(self, names: Iterable[str]) -> int:
        return sum(normalize_name(name) in self.known_names for name in names)

    def select_names(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if self.read_all or self._is_selected(normalize_name(name))]

    def _is_selected(self, name: str) -> bool:
        return name in self.known_names or bool(self.extra_names and self.extra_names.fullmatch(name))

    def choose_table(self, schemas: Mapping[str, Sequence[str]], sufficient_match_count: float = 2) -> str:
        """Return a key of `schemas`. Tables that reach `sufficient_match_count` known names rank equally."""
        if not schemas:
            raise ValueError("the file contains no table")
        if self.table_name is not None:
            if self.table_name not in schemas:
                raise TableChoiceError(f"there is no table {self.table_name!r} among {list(schemas)}")
            return self.table_name
        if self.requires_known_names:
            scores = {
                key: min(self.count_matches(names), sufficient_match_count) for key, names in schemas.items()
            }
        else:
            declared = self.with_known_names(self.declared_names)
            scores = {key: declared.count_matches(names) for key, names in schemas.items()}
        best_score = max(scores.values())
        if len(best_keys := [key for key, score in scores.items() if score == best_score]) > 1:
            raise TableChoiceError(f"the file has several matching tables: {best_keys}")
        return best_keys[0]


class TableChoiceError(ValueError):
    """The request does not identify one of a file's tables."""


@dataclass(frozen=True)
class Column:
    name: str
    data: Any  # A list, a numpy masked array or an Arrow column: whichever the format's library returns.
    declared_unit: str = ""
    ucd: str = ""
    description: str = ""
    allows_decimal_comma: bool = False  # Otherwise a text such as 7,10 may be a list.

    @cached_property
    def values(self) -> Sequence[Any]:
        """`data` as Python objects, with None for a null."""
        if isinstance(self.data, list):
            return self.data
        if hasattr(self.data, "dtype"):
            if self.data.dtype.kind == "M":  # `tolist` would turn nanoseconds into integers.
                return _convert_times(self.data)
            values = list(self.data.tolist())
            if self.data.dtype.hasobject:  # Variable-length arrays.
                return [value.tolist() if hasattr(value, "dtype") else value for value in values]
            return values
        import pyarrow as pa

        data = self.data
        if not pa.types.is_timestamp(data.type):
            return list(data.to_pylist())
        times = data.cast(pa.timestamp("us", data.type.tz), safe=False)
        if data.type.unit == "ns" and not times.cast(data.type).equals(data):
            return _convert_times(data.to_numpy(zero_copy_only=False), "UTC" if data.type.tz else "naive")
        return list(times.to_pylist())

    @property
    def unit(self) -> str:
        """The unit from the file's metadata or the name's suffix, or "" if there is none."""
        suffix = _UNIT_SUFFIX.search(self.name)
        unit = (self.declared_unit or find_unit_in_name(self.name) or (suffix[1] if suffix else "")).strip()
        return unit.lower() if unit.lower() in DEGREES_PER_UNIT else unit


@dataclass(frozen=True)
class Table:
    path: Path
    names: Sequence[str]  # Every column in the file.
    columns: Sequence[Column]  # Only the requested columns.
    line_numbers: Sequence[int] = ()  # The line of each row, for delimited text.
    delimiter: str = ""  # Empty if the format has typed columns.
    keywords: Sequence[Column] = ()  # Of the file's header, each with one value. See `list_keywords`.

    @property
    def row_count(self) -> int:
        return len(self.columns[0].data) if self.columns else 0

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

    def check_credentials(self, column: Column) -> None:
        """Raise `InputError` if a column that the plan would store contains a credential."""
        for start in range(0, len(column.values), _SCAN_ROWS):
            values = column.values[start : start + _SCAN_ROWS]
            if (value_types := set(map(type, values))) <= _NON_TEXT_TYPES:
                continue
            texts = values if value_types == {str} else [str(clean_value(value) or "") for value in values]
            if not may_name_secret(column.name) and not find_credential("\n".join(texts)):
                continue
            for row, text in enumerate(texts, start):
                if description := find_named_credential(column.name, clean_value(text)):
                    raise InputError(
                        f"{self.path}: {self.describe_row(row)}: column {column.name!r} contains a "
                        f"credential ({description}); remove it, or omit the column from "
                        f"exposures.keep_columns; {CREDENTIAL_REMEDY}"
                    )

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
                message = f"{column.name} = {value!r} {error}"
                if find_named_credential(column.name, str(value)):  # `error` may quote a part of it too.
                    message = f"{column.name} is invalid; the value contains a credential, so it is not shown"
                raise InputError(f"{location}: {message}") from None
            if result is None:
                raise InputError(f"{self.path}: {self.describe_row(row)}: {column.name} has no value")
            parsed.append(result)
        return parsed


def list_keywords(*headers: Mapping[Any, Any]) -> list[Column]:
    """Return each entry of `headers` as a column with one row. The first header with a key applies."""
    values = {str(key): header[key] for header in reversed(headers) for key in header}
    return [
        Column(key, [value]) for key, value in values.items() if isinstance(value, str | int | float | list)
    ]


def _convert_times(times: Any, timezone: Literal["naive", "UTC"] = "naive") -> list[Any]:
    """Return a `datetime64` array as datetimes, or as ISO 8601 text if they would lose its nanoseconds."""
    import numpy as np

    times = np.ma.filled(times, np.datetime64("NaT"))
    is_null, microseconds = np.isnat(times), times.astype("datetime64[us]")
    if np.datetime_data(times.dtype)[0] != "ns":
        return list(times.tolist())
    if (is_null | (microseconds == times)).all():
        return list(microseconds.tolist())
    return list(np.ma.array(np.datetime_as_string(times, timezone=timezone), mask=is_null).tolist())


def clean_value(value: Any) -> Any:
    """Strip text, and map every representation of a missing value to None."""
    if isinstance(value, float):
        return None if math.isnan(value) else value
    if isinstance(value, bytes):
        value = value.decode(errors="backslashreplace")
    if isinstance(value, str):
        text = value.strip().replace("\N{MINUS SIGN}", "-")
        return None if text.lower() in NULL_TEXTS and text != SODIUM_SYMBOL else text
    return value
