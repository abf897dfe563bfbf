"""Conversions between numpy and Arrow columns through their buffers.

`pyarrow.array` and `Array.to_numpy` import pandas where it is installed, which every node would pay for.
"""

import mmap
from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from skyledger.plan.arrays import IntArray

DATA_PAGE_VERSION = "1.0"  # fastparquet fails on lists and nullable booleans in pages of version 2.


def convert_to_arrow(values: NDArray[Any], is_null: NDArray[np.bool_] | None = None) -> pa.Array:
    """Convert a column of numbers or of fixed-width byte strings."""
    arrow_type = pa.binary(values.itemsize) if values.dtype.kind == "V" else pa.from_numpy_dtype(values.dtype)
    validity = None
    if is_null is not None and is_null.any():
        validity = pa.py_buffer(np.packbits(~is_null, bitorder="little"))
    return pa.Array.from_buffers(
        arrow_type, len(values), [validity, pa.py_buffer(np.ascontiguousarray(values))]
    )


def convert_to_numpy(column: pa.ChunkedArray, dtype: DTypeLike) -> NDArray[Any]:
    """View a non-empty fixed-width column as `dtype`. The values of nulls are undefined."""
    return view_values(combine_chunks(column), dtype)


def view_values(values: pa.Array, dtype: DTypeLike) -> NDArray[Any]:
    return np.frombuffer(values.buffers()[1], dtype, len(values), values.offset * values.type.byte_width)


def build_binary_array(
    data: bytes | bytearray | memoryview | mmap.mmap, offsets: IntArray
) -> pa.LargeBinaryArray:
    """Return the values `data[offsets[i] : offsets[i + 1]]`, without a copy."""
    buffers = [None, pa.py_buffer(np.ascontiguousarray(offsets, np.int64)), pa.py_buffer(data)]
    return pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)


def get_value_buffers(values: pa.LargeBinaryArray) -> tuple[memoryview, NDArray[np.int64]]:
    """Return the concatenated bytes of `values`, without a copy, and `len(values) + 1` offsets into them."""
    _, offset_buffer, data_buffer = values.buffers()
    offsets = np.frombuffer(offset_buffer, np.int64, len(values) + 1, 8 * values.offset)
    start = offsets[0]
    return memoryview(data_buffer or b"")[start : offsets[-1]], offsets - start if start else offsets


def get_null_mask(column: pa.ChunkedArray) -> NDArray[np.bool_]:
    if not column.null_count:
        return np.zeros(len(column), np.bool_)
    values = combine_chunks(column)
    validity = np.unpackbits(np.frombuffer(values.buffers()[0], np.uint8), bitorder="little")
    return np.logical_not(validity[values.offset : values.offset + len(values)])


def encode_strings(
    indexes: IntArray, strings: Sequence[str], is_null: NDArray[np.bool_] | None = None
) -> pa.DictionaryArray:
    """Return the column `strings[indexes]`. `strings` may contain duplicates."""
    codes: dict[str, int] = {}
    code_by_index = np.array([codes.setdefault(string, len(codes)) for string in strings], np.int32)
    encoded = [string.encode() for string in codes]
    offsets = np.cumsum([0, *map(len, encoded)], dtype=np.int32)
    dictionary = pa.StringArray.from_buffers(
        len(codes), pa.py_buffer(offsets), pa.py_buffer(b"".join(encoded))
    )
    return pa.DictionaryArray.from_arrays(
        convert_to_arrow(code_by_index[indexes], is_null), dictionary, safe=False
    )


def decode_strings(column: pa.ChunkedArray) -> tuple[list[str], IntArray]:
    """Return a column's dictionary, and each row's index into it. A null's index is one past the end."""
    values = column.combine_chunks()
    strings, codes = values.dictionary.to_pylist(), pa.chunked_array([values.indices])
    return strings, np.where(get_null_mask(codes), len(strings), convert_to_numpy(codes, np.int32))


def decode_optional_strings(table: pa.Table, name: str) -> tuple[list[str], IntArray]:
    """`decode_strings` of a column that is all null if an earlier format version lacks it."""
    return decode_strings(table[name]) if name in table.column_names else ([], np.zeros(len(table), np.int32))


def combine_chunks(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
