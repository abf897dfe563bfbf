"""Copies what a function returned, before another job can reuse its dicts, lists or buffers."""

from collections.abc import Mapping
from copy import copy
from typing import Any

import numpy as np
import pyarrow as pa

from skyledger.pipeline import BatchResult

_MUTABLE_BUFFERS = (bytearray, memoryview, pa.Buffer)


def copy_job_outputs(outputs: object) -> object:
    if not isinstance(outputs, (dict, Mapping)):  # The test for `dict` is much faster.
        return outputs
    return {name: value if type(value) is bytes else _copy_value(value) for name, value in outputs.items()}


def copy_batch_result(returned: Any) -> BatchResult:
    """Invalid parts are kept, so that their conversion reports them."""
    result = returned if isinstance(returned, BatchResult) else BatchResult(returned)
    outputs = result.outputs
    if isinstance(outputs, Mapping):
        outputs = {name: _copy_column(column) for name, column in outputs.items()}
    return BatchResult(outputs, _copy_column(result.errors), copy(result.indexes))


def _copy_column(column: Any) -> Any:
    if isinstance(column, np.ndarray) and not (column.dtype == object and column.ndim):
        return column.copy()
    if isinstance(column, list | tuple | np.ndarray):
        return list(map(_copy_value, column))
    if isinstance(column, pa.ChunkedArray):  # The bytes of a Parquet file depend on the chunks.
        return pa.chunked_array(list(map(_copy_column, column.chunks)), column.type)
    return pa.concat_arrays([column]) if isinstance(column, pa.Array) else column


def _copy_value(value: Any) -> Any:
    if isinstance(value, pa.Table):  # A table's columns may be views of mutable numpy arrays.
        return _copy_table(value)
    return bytes(value) if isinstance(value, _MUTABLE_BUFFERS) else value


def _copy_table(table: pa.Table) -> pa.Table:
    columns = table.columns
    if table.num_rows and all(column.num_chunks == 1 for column in columns):
        # One call copies all columns. Without the empty chunk, it would return them as they are.
        return pa.concat_tables([table, table.slice(0, 0)]).combine_chunks()
    return pa.table(list(map(_copy_column, columns)), schema=table.schema)
