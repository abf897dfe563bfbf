"""Replies of IVOA Simple Cone Search 1.03.

The standard names VOTable 1.1, but 1.3 is needed for nulls: in 1.1, astropy reads an empty integer cell as 0.
"""

import html
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa

from skyledger.tables.arrow import get_column_metadata

# The standard requires exactly one field with each of these UCD1 words, and fixes their types.
REQUIRED_FIELDS = {
    "object_id": {"ucd": "ID_MAIN", "datatype": "char", "arraysize": "*"},
    "ra": {"ucd": "POS_EQ_RA_MAIN", "datatype": "double"},
    "dec": {"ucd": "POS_EQ_DEC_MAIN", "datatype": "double"},
}

_PROLOGUE = (
    '<?xml version="1.0" encoding="UTF-8"?>\n'
    '<VOTABLE version="1.3" xmlns="http://www.ivoa.net/xml/VOTable/v1.3">\n'
)
_DATATYPES = {
    pa.bool_(): "boolean",
    pa.uint8(): "unsignedByte",
    pa.int8(): "short",
    pa.int16(): "short",
    pa.uint16(): "int",
    pa.int32(): "int",
    pa.uint32(): "long",
    pa.int64(): "long",
    pa.float16(): "float",
    pa.float32(): "float",
    pa.float64(): "double",
}
_SPECIAL_VALUES = {"nan": "NaN", "inf": "+Inf", "-inf": "-Inf", "True": "T", "False": "F", "None": ""}
_NON_XML_CHARACTERS = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")
_BATCH_ROWS = 1024


class _Encoding(NamedTuple):
    attributes: dict[str, str]
    format_values: Callable[[list[Any]], Iterable[str]]  # A null becomes an empty cell.


def encode_error(message: str) -> bytes:
    info = f'<INFO ID="Error" name="Error" value="{_format_text(message)}"/>'
    return f"{_PROLOGUE}{info}\n<RESOURCE/>\n</VOTABLE>\n".encode()


def encode_table(name: str, fields: Sequence[pa.Field], tables: Sequence[pa.Table]) -> bytes:
    """Return one VOTable with the columns `fields` of all `tables`."""
    parts = [f'{_PROLOGUE}<RESOURCE type="results">\n<TABLE name="{_format_text(name)}">\n']
    parts += map(_format_field, fields)
    parts.append("<DATA><TABLEDATA>\n")
    parts += _format_batches(fields, tables)
    parts.append("</TABLEDATA></DATA>\n</TABLE>\n</RESOURCE>\n</VOTABLE>\n")
    return "".join(parts).encode()


def _format_field(field: pa.Field) -> str:
    attributes = {"name": field.name, **_choose_encoding(field.type).attributes, **get_column_metadata(field)}
    attributes |= REQUIRED_FIELDS.get(field.name, {})
    description = attributes.pop("description", "")
    children = description and f"<DESCRIPTION>{_format_text(description)}</DESCRIPTION>"
    pairs = " ".join(f'{key}="{_format_text(value)}"' for key, value in attributes.items())
    return f"<FIELD {pairs}>{children}</FIELD>\n"


def _format_batches(fields: Sequence[pa.Field], tables: Sequence[pa.Table]) -> Iterator[str]:
    formatters = {field.name: _choose_encoding(field.type).format_values for field in fields}
    for table in tables:
        for batch in table.to_batches(_BATCH_ROWS):
            columns = [
                format_values(batch.column(name).to_pylist()) for name, format_values in formatters.items()
            ]
            rows = map("</TD><TD>".join, zip(*columns, strict=True))
            yield "".join(f"<TR><TD>{row}</TD></TR>\n" for row in rows)


def _choose_encoding(column_type: pa.DataType) -> _Encoding:
    """A type that VOTable lacks becomes text. So does a list of integers, whose nulls have no spelling."""
    if column_type in _DATATYPES:
        return _Encoding({"datatype": _DATATYPES[column_type]}, _format_numbers)
    if pa.types.is_list(column_type) and pa.types.is_floating(column_type.value_type):
        attributes = {"datatype": _DATATYPES[column_type.value_type], "arraysize": "*"}
        return _Encoding(attributes, partial(map, _format_array))
    return _Encoding({"datatype": "unicodeChar", "arraysize": "*"}, partial(map, _format_text))


def _format_numbers(values: list[float | None]) -> Iterable[str]:
    texts = list(map(repr, values))
    return map(_SPECIAL_VALUES.get, texts, texts)


def _format_array(values: list[float | None] | None) -> str:
    return " ".join(text or "NaN" for text in _format_numbers(values or []))


def _format_text(value: object) -> str:
    if value is None:
        return ""
    text = value.hex() if isinstance(value, bytes) else str(value)
    return html.escape(_NON_XML_CHARACTERS.sub("\ufffd", text))
