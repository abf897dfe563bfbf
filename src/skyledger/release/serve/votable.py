"""Replies of IVOA Simple Cone Search 1.03.

The standard names VOTable 1.1, but 1.3 is needed for nulls: in 1.1, astropy reads an empty integer cell as 0.
"""

import html
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skyledger.formats.columns import build_binary_array, convert_to_arrow
from skyledger.release.serve.blocks import ColumnBlock, count_bytes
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
_SPECIAL_VALUES = {"nan": "NaN", "inf": "+Inf", "-inf": "-Inf", "true": "T", "false": "F"}
_NON_XML_CHARACTERS = re.compile("[\x00-\x08\x0b\x0c\x0e-\x1f\ud800-\udfff\ufffe\uffff]")
_CHUNK_VALUES = 1 << 14  # Encoding this many blocks the event loop for a few milliseconds.
_EPILOGUE = b"</TABLEDATA></DATA>\n</TABLE>\n</RESOURCE>\n</VOTABLE>\n"


def _build_strings(texts: Iterable[str]) -> pa.StringArray:
    """`pyarrow.array` would import pandas, which takes 50 MB in each server process."""
    values = [text.encode() for text in texts]
    return build_binary_array(b"".join(values), np.cumsum([0, *map(len, values)])).cast(pa.string())


_ARROW_SPELLINGS = _build_strings(_SPECIAL_VALUES)
_VOTABLE_SPELLINGS = _build_strings(_SPECIAL_VALUES.values())
_EMPTY_TEXT, _CELL_SEPARATOR = _build_strings(["", "</TD><TD>"])


def encode_error(message: str) -> bytes:
    info = f'<INFO ID="Error" name="Error" value="{_format_text(message)}"/>'
    return f"{_PROLOGUE}{info}\n<RESOURCE/>\n</VOTABLE>\n".encode()


def encode_header(name: str, fields: Sequence[pa.Field]) -> bytes:
    start = f'{_PROLOGUE}<RESOURCE type="results">\n<TABLE name="{_format_text(name)}">\n'
    return "".join([start, *map(_format_field, fields), "<DATA><TABLEDATA>\n"]).encode()


def encode_table(header: bytes, batches: Iterable[list[ColumnBlock]]) -> Iterator[bytes]:
    """Yield a VOTable in chunks, so that a slow reader never holds all of its text."""
    yield header
    for blocks in batches:
        column_count, row_count = sum(len(block.columns) for block in blocks), blocks[0].row_count
        # A list or a long text takes as long as its bytes would as numbers.
        step = max(1, _CHUNK_VALUES // max(column_count, count_bytes(blocks) // (8 * row_count)))
        for start in range(0, row_count, step):
            rows = np.arange(start, min(start + step, row_count))
            cells = format_cells([block.take_rows(rows) for block in blocks] if step < row_count else blocks)
            offsets = convert_to_arrow(np.arange(0, len(cells) + 1, column_count, dtype=np.int32))
            lines = pc.binary_join(pa.ListArray.from_arrays(offsets, cells), _CELL_SEPARATOR).to_pylist()
            yield "".join(f"<TR><TD>{line}</TD></TR>\n" for line in lines).encode()
    yield _EPILOGUE


def format_cells(blocks: Sequence[ColumnBlock]) -> pa.StringArray:
    """Return the escaped text of every value, row by row. A null becomes an empty cell."""
    row_count, columns = blocks[0].row_count, np.concatenate([block.columns for block in blocks])
    indexes = np.arange(row_count)[:, None] + columns.argsort() * row_count
    texts = pa.concat_arrays([_format_values(block.values) for block in blocks])
    return pc.coalesce(texts, _EMPTY_TEXT).take(convert_to_arrow(indexes.ravel()))


def _format_field(field: pa.Field) -> str:
    attributes = {"name": field.name, **_describe_type(field.type), **get_column_metadata(field)}
    attributes |= REQUIRED_FIELDS.get(field.name, {})
    description = attributes.pop("description", "")
    children = description and f"<DESCRIPTION>{_format_text(description)}</DESCRIPTION>"
    pairs = " ".join(f'{key}="{_format_text(value)}"' for key, value in attributes.items())
    return f"<FIELD {pairs}>{children}</FIELD>\n"


def _describe_type(column_type: pa.DataType) -> dict[str, str]:
    """A type that VOTable lacks becomes text. So does a list of integers, whose nulls have no spelling."""
    if column_type in _DATATYPES:
        return {"datatype": _DATATYPES[column_type]}
    if _is_float_list(column_type):
        return {"datatype": _DATATYPES[column_type.value_type], "arraysize": "*"}
    return {"datatype": "unicodeChar", "arraysize": "*"}


def _is_float_list(column_type: pa.DataType) -> bool:
    return bool(pa.types.is_list(column_type) and pa.types.is_floating(column_type.value_type))


def _format_values(values: pa.Array) -> pa.StringArray:
    value_type = values.type
    if pa.types.is_integer(value_type):
        return values.cast(pa.string())
    if pa.types.is_temporal(value_type):
        return _format_times(values)
    if pa.types.is_floating(value_type) or pa.types.is_boolean(value_type):
        # The digits of a float64, because the standard declares `ra` and `dec` as that.
        texts = (values if pa.types.is_boolean(value_type) else values.cast(pa.float64())).cast(pa.string())
        return pc.coalesce(_VOTABLE_SPELLINGS.take(pc.index_in(texts, _ARROW_SPELLINGS)), texts)
    format_value = _format_array if _is_float_list(value_type) else _format_text
    text_type = _replace_types(value_type, _select_text_type)
    items = values.cast(text_type).to_pylist()
    naive_type = _replace_types(value_type, _remove_time_zone)
    if naive_type != _replace_types(value_type, lambda leaf_type: leaf_type):
        items = _replace_wrong_dates(items, values.cast(naive_type).cast(text_type).to_pylist())
    return _build_strings(map(format_value, items))


def _format_times(values: pa.Array) -> pa.StringArray:
    """Beyond the year 32767, Arrow writes `<value out of range: N>`, or with a time zone a wrong date."""
    texts = values.cast(pa.string())
    if pa.types.is_timestamp(values.type) and values.type.tz:
        naive_texts = values.view(pa.timestamp(values.type.unit)).cast(pa.string())
        texts = pc.if_else(pc.starts_with(naive_texts, "<"), naive_texts, texts)
    return pc.replace_substring(texts, "<", "&lt;")


def _replace_wrong_dates(value: Any, naive_value: Any) -> Any:
    """The equivalent of `_format_times` for nested values. `naive_value` was formatted without time zones."""
    if isinstance(value, dict):
        return {key: _replace_wrong_dates(item, naive_value[key]) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return type(value)(map(_replace_wrong_dates, value, naive_value))
    return naive_value if isinstance(value, str) and naive_value.startswith("<") else value


def _replace_types(
    value_type: pa.DataType, replace_leaf: Callable[[pa.DataType], pa.DataType]
) -> pa.DataType:
    fields = [value_type.field(index) for index in range(value_type.num_fields)]
    fields = [field.with_type(_replace_types(field.type, replace_leaf)) for field in fields]
    if pa.types.is_map(value_type):
        return pa.map_(*fields[0].type)
    if fields:
        return pa.struct(fields) if pa.types.is_struct(value_type) else pa.list_(fields[0])
    return replace_leaf(value_type)


def _select_text_type(leaf_type: pa.DataType) -> pa.DataType:
    """Python's datetime has neither nanoseconds nor years beyond 9999, so Arrow formats those values."""
    return pa.string() if pa.types.is_temporal(leaf_type) else leaf_type


def _remove_time_zone(leaf_type: pa.DataType) -> pa.DataType:
    return pa.timestamp(leaf_type.unit) if pa.types.is_timestamp(leaf_type) else leaf_type


def _format_array(values: list[float | None] | None) -> str:
    texts = ("nan" if value is None else repr(value) for value in values or ())
    return " ".join(_SPECIAL_VALUES.get(text, text) for text in texts)


def _format_text(value: object) -> str:
    if value is None:
        return ""
    text = value.hex() if isinstance(value, bytes) else str(value)
    return html.escape(_NON_XML_CHARACTERS.sub("\ufffd", text))
