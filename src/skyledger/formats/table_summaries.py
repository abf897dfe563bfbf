"""Stores each patch job's `TableSummary` of each table as manifest columns, named `TABLE_FIELD`."""

from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa

from skyledger.formats.columns import build_binary_array, convert_to_arrow, encode_strings
from skyledger.formats.manifest import Manifest
from skyledger.formats.rows_header import TableSummary


def build_summary_columns(table: str, summaries: Sequence[TableSummary | None]) -> dict[str, pa.Array]:
    """A job without a summary gets nulls."""
    is_null = np.array([summary is None for summary in summaries])
    items = [summary or TableSummary() for summary in summaries]
    columns = {
        f"{table}_{name}": convert_to_arrow(
            np.array([getattr(item, name) for item in items], np.int64), is_null
        )
        for name in ("dropped_count", "position_digest", "position_fault")
    }
    columns[f"{table}_position_sample"] = _build_sample_column([item.position_sample for item in items])
    names = [msgspec.json.encode(item.large_integer_columns).decode() for item in items]
    return columns | {f"{table}_large_integer_columns": encode_strings(np.arange(len(items)), names, is_null)}


def _build_sample_column(samples: Sequence[bytes | None]) -> pa.Array:
    offsets = np.cumsum([0, *(len(sample or b"") for sample in samples)])
    # Reused rows are merged with this column, and Parquet reads theirs as `binary`.
    values = build_binary_array(b"".join(filter(None, samples)), offsets).cast(pa.binary())
    return values.take(
        convert_to_arrow(np.arange(len(samples)), np.array([item is None for item in samples]))
    )


def read_large_integer_columns(manifest: Manifest, table: str) -> list[list[str] | None]:
    """Return `TableSummary.large_integer_columns` of each job, or None if its rows precede version 4."""
    if (name := f"{table}_large_integer_columns") not in manifest.file.schema.names:
        return [None] * manifest.job_count
    return [text and msgspec.json.decode(text) for text in manifest.read_columns([name])[0].to_pylist()]
