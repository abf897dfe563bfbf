"""Turns the table that a program wrote into a catalog: names its positions, and types its text columns."""

import re
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from decimal import Decimal
from enum import Enum
from pathlib import Path

import pyarrow as pa

from skyledger.pipeline.catalog_types import cast_column, check_cast
from skyledger.pipeline.row_labels import drop_row_numbers
from skyledger.specs.pipeline import REFERENCE_COLUMN
from skyledger.tables.arrow import build_arrow_table
from skyledger.tables.columns import NULL_TEXTS, SODIUM_SYMBOL, Column, Request, normalize_name
from skyledger.tables.frames import check_frame_columns, check_position_name
from skyledger.tables.reader import read_requested_table
from skyledger.tables.units import is_unit

# In descending priority.
_POSITION_NAMES = {"ra": ("ra", "ALPHA_J2000", "coord_ra"), "dec": ("dec", "DELTA_J2000", "coord_dec")}
_KNOWN_NAMES = frozenset(
    map(normalize_name, (*_POSITION_NAMES["ra"], *_POSITION_NAMES["dec"], REFERENCE_COLUMN))
)
_LABEL_COLUMN = "__index_level_0__"  # Arrow's name for the row labels of pandas.
_GROUPED_NUMBER = r"^-?\d{1,3}([,.'\pZ]\d{3})*(\.\d+)?$"
_DECIMAL_NUMBER = re.compile(r"-?[0-9]+\.[0-9]*(?:[eE][+-]?[0-9]{1,2})?")
_WHOLE_NUMBER = re.compile(r"(-?[0-9]{1,20})\.0*|-?[0-9]+")
_AMBIGUOUS_INTEGER = r"^\D?[1-9]\d{0,2}[.,]000$"
_INTEGER_TYPES = (pa.int64(), pa.uint64())
_OTHER_TYPES = (
    pa.float64(),
    pa.bool_(),
    pa.date32(),
    *(
        pa.timestamp(unit, zone) for zone in (None, "UTC") for unit in ("us", "ns")
    ),  # Spark cannot read nanoseconds.
)


class RowKey(Enum):
    """The columns that a table must have, which identify its header."""

    POSITION = "ra and dec, or catalog_row"
    OBJECT = "those, or object_id"
    NONE = "none, as in the table of an exposure or survey stage"


def read_catalog(
    path: str | Path, text_types: Mapping[str, pa.DataType] | None = None, row_key: RowKey = RowKey.POSITION
) -> pa.Table:
    """`text_types` are column types for delimited text. Raises `ValueError` or `OSError`."""
    types = text_types or {}
    request = Request(
        _KNOWN_NAMES | ({normalize_name("object_id")} if row_key is RowKey.OBJECT else set()),
        table_name=None,
        read_all=True,
        is_output=True,
        text_names=frozenset(name for name in types if types[name] == pa.string()),
        requires_known_names=row_key is not RowKey.NONE,
        declared_names=frozenset(types),
    )
    table = read_requested_table(Path(path), request)
    columns, position_names = list(table.columns), []
    for name, aliases in _POSITION_NAMES.items():
        matches = next(filter(None, (table.find_columns([alias]) for alias in aliases)), [])
        position_names += [match.name for match in matches]
        if name not in table.names and len(matches) == 1:
            [match] = matches
            check_position_name(match.name)
            unit = match.declared_unit or (
                match.unit if is_unit(match.unit) and not re.fullmatch(r"J?2000[.0]*", match.unit) else ""
            )
            columns[table.names.index(match.name)] = replace(match, name=name, declared_unit=unit)
    check_frame_columns(table, position_names, reads_epoch=False)  # It may number the images.
    if table.delimiter:
        if not position_names:
            columns = [_check_marks(column, types.get(column.name), table.delimiter) for column in columns]
        columns = [
            replace(
                column,
                name=column.name or ("" if index else _LABEL_COLUMN),
                data=_parse_texts(column, types.get(column.name), table.delimiter),
            )
            for index, column in enumerate(columns)
            if column.name or any(column.values)  # A trailing delimiter adds an empty column.
        ]
    return drop_row_numbers(build_arrow_table(columns), types)


def _check_marks(column: Column, declared_type: pa.DataType | None, delimiter: str) -> Column:
    """In a table without positions, only semicolons as delimiters show that a comma is a decimal mark."""
    import pyarrow.compute as pc  # Deferred, because most workers never need it.

    if declared_type is not None and pa.types.is_integer(declared_type):
        texts = pa.array(column.data, pa.string()) if isinstance(column.data, list) else column.data
        if len(numbers := texts.filter(pc.match_substring_regex(texts, _AMBIGUOUS_INTEGER))):
            raise ValueError(
                f"catalog column {column.name!r} has {numbers[0]}, which may have digit grouping; "
                "write plain integers"
            )
    return column if delimiter == ";" else replace(column, allows_decimal_comma=False)


def _parse_texts(column: Column, declared_type: pa.DataType | None, delimiter: str) -> pa.ChunkedArray:
    import pyarrow.compute as pc  # Deferred, because most workers never need it.

    original = pa.chunked_array([column.data], pa.string()) if isinstance(column.data, list) else column.data
    if declared_type == pa.string():
        return original
    texts = pc.if_else(pc.is_in(pc.ascii_lower(original), pa.array(NULL_TEXTS)), None, original)
    if texts.null_count == len(texts):
        if declared_type is None and pc.any(pc.equal(original, SODIUM_SYMBOL)).as_py():
            return original
        return pa.chunked_array([pa.nulls(len(texts), declared_type)])
    if not pc.all(pc.string_is_ascii(texts)).as_py():
        texts = pc.replace_substring(texts, "\N{MINUS SIGN}", "-")
    is_declared_float = declared_type is not None and pa.types.is_floating(declared_type)
    if column.allows_decimal_comma or (is_declared_float and delimiter != ","):
        texts = pc.replace_substring(texts, ",", ".")
    texts = pc.ascii_ltrim(texts, "+")
    if declared_type is not None:
        if pa.types.is_integer(declared_type) and pc.any(pc.match_substring(texts, ".")).as_py():
            texts = pa.chunked_array(
                [[_remove_zero_decimals(column.name, text) for text in texts.to_pylist()]]
            )
        return cast_column(column.name, texts, declared_type)
    is_integer = pc.all(pc.ascii_is_decimal(pc.ascii_ltrim(texts, "-"))).as_py()
    if (
        is_integer
        and pc.any(pc.match_substring_regex(texts.filter(pc.starts_with(texts, "0")), "^0.")).as_py()
    ):
        return original  # An identifier with leading zeros.
    for column_type in _INTEGER_TYPES if is_integer else _OTHER_TYPES:
        with suppress(pa.ArrowInvalid):
            texts[:100].cast(column_type)  # A failing cast is slow, and visits every value.
            values = check_cast(column.name, texts, texts.cast(column_type))
            if column_type == pa.float64():
                _check_exact_integers(column.name, texts.filter(pc.greater_equal(pc.abs(values), 2.0**53)))
            return values
    if is_integer:
        raise ValueError(
            f"catalog column {column.name!r} exceeds 64-bit integers; declare its type in catalog_columns"
        )
    if pc.all(pc.match_substring_regex(texts, _GROUPED_NUMBER)).as_py():
        raise ValueError(f"catalog column {column.name!r} has digit grouping; write plain numbers")
    return original


def _remove_zero_decimals(name: str, text: str | None) -> str | None:
    """pandas writes an integer column with a null as 3.0, and `numpy.savetxt` as 3.000e+00."""
    if text is None or not _DECIMAL_NUMBER.fullmatch(text) or (number := Decimal(text)) != int(number):
        return text
    if abs(number) >= 1 << 53 or int(number.as_tuple().exponent) > 0:
        raise ValueError(f"catalog column {name!r} has {text}, which may have been rounded; write integers")
    return str(int(number))


def _check_exact_integers(name: str, large_numbers: pa.ChunkedArray) -> None:
    for text in large_numbers.unique().to_pylist():
        if (match := _WHOLE_NUMBER.fullmatch(text)) and int(match[1] or text) != float(text):
            raise ValueError(
                f"catalog column {name!r} would round {text}, since it has floats; write only plain "
                "integers, or declare its type in catalog_columns"
            )
