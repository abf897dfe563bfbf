"""Divides the conversion of an async function's outputs into steps that are short enough for its event loop.

Threads take the interpreter lock from each other every 0.2 ms, which on a busy core doubled the cost of a
small table (journal/detector-tables.md). So only a large output is converted in a thread.
"""

import math
from collections.abc import Iterator, Mapping
from itertools import pairwise

import numpy as np
import pyarrow as pa

from skyledger.pipeline import BatchResult
from skyledger.plan.arrays import IntArray

MAX_STEP_S = 0.01

_TABLE_S, _COLUMN_S, _VALUE_S = 300e-6, 30e-6, 0.2e-6
_ENCODED_BYTES_PER_S, _COPIED_BYTES_PER_S = 50e6, 1e9


def estimate_conversion_seconds(value: object) -> float:
    """Return inf if `value` has a file or anything else of an unknown size."""
    if isinstance(value, pa.Table):
        encoding_s: float = value.get_total_buffer_size() / _ENCODED_BYTES_PER_S
        return _TABLE_S + _COLUMN_S * int(value.num_columns) + encoding_s
    if isinstance(value, bytes):
        return _VALUE_S + len(value) / _COPIED_BYTES_PER_S
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return value.nbytes / _COPIED_BYTES_PER_S
    if isinstance(value, BatchResult):
        return estimate_conversion_seconds(value.outputs)
    if isinstance(value, dict | list):
        return sum(map(estimate_conversion_seconds, value.values() if isinstance(value, dict) else value))
    return math.inf


def split_batch_result(rows: IntArray, result: BatchResult) -> Iterator[tuple[IntArray, BatchResult]]:
    """Yield parts within `MAX_STEP_S` if the jobs are about equal. An invalid `result` stays whole."""
    job_s = estimate_conversion_seconds(result) / len(rows)
    if not job_s < MAX_STEP_S < job_s * len(rows) or not _has_row_count(result, len(rows)):
        yield rows, result
        return
    job_count = max(1, int(MAX_STEP_S / job_s / 1.5))  # With a margin for larger jobs.
    for start, stop in pairwise([*range(0, len(rows), job_count), len(rows)]):
        outputs = {name: column[start:stop] for name, column in result.outputs.items()}
        errors = None if result.errors is None else result.errors[start:stop]
        yield rows[start:stop], BatchResult(outputs, errors)


def _has_row_count(result: BatchResult, row_count: int) -> bool:
    if not isinstance(result.outputs, Mapping):
        return False
    columns = [*result.outputs.values(), *([] if result.errors is None else [result.errors])]
    return all(
        (isinstance(column, list) or (isinstance(column, np.ndarray) and column.ndim))
        and len(column) == row_count
        for column in columns
    )
