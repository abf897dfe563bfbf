"""Recovers a named pandas index of evenly spaced integers, which Arrow stores only in a table's metadata.

A sort keeps that metadata, so the index applies only to rows that are known to be in their original order.
"""

import contextlib
import hashlib
import io
import json
from collections.abc import Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.tables.columns import Column

_ROWS_DIGEST_KEY = b"skyledger.rows_digest"


def list_range_indexes(table: pa.Table) -> list[Column]:
    """Raises `ValueError` if the rows may have changed since `Table.from_pandas`."""
    columns, metadata = [], table.schema.metadata or {}
    for index in _list_named_ranges(metadata):
        if index["name"] in table.column_names or not table.num_columns:
            continue
        labels = range(index["start"], index["stop"], index["step"])
        if len(labels) != table.num_rows:
            raise ValueError(
                f"the pandas index {index['name']!r} has {len(labels)} values for {table.num_rows} rows; "
                "call reset_index() before converting the DataFrame"
            )
        if len(labels) > 1 and not (
            _ROWS_DIGEST_KEY in metadata and metadata[_ROWS_DIGEST_KEY] == _hash_rows(table)
        ):
            raise ValueError(
                f"the pandas index {index['name']!r} is only in the table's metadata, which a sort does not "
                "update; pass index=True to to_parquet, or preserve_index=True to Table.from_pandas"
            )
        columns.append(Column(str(index["name"]), np.arange(labels.start, labels.stop, labels.step)))
    return columns


def install_row_digests() -> None:
    """Make `Table.from_pandas` and `to_parquet` in this process add a digest of the rows to such an index."""
    from pyarrow import pandas_compat

    def convert_frame(*arguments: Any, **options: Any) -> Any:
        arrays, schema, row_count = convert_without_digest(*arguments, **options)
        if arrays and _list_named_ranges(schema.metadata):
            with contextlib.suppress(pa.ArrowException):  # Parquet lacks a type, so this is no catalog.
                digest = _hash_rows(pa.Table.from_arrays(arrays, schema=schema))
                schema = schema.with_metadata(schema.metadata | {_ROWS_DIGEST_KEY: digest})
        return arrays, schema, row_count

    convert_without_digest = pandas_compat.dataframe_to_arrays
    pandas_compat.dataframe_to_arrays = convert_frame


def _list_named_ranges(metadata: Mapping[bytes, bytes]) -> list[dict[str, Any]]:
    indexes = json.loads(metadata.get(b"pandas", "{}")).get("index_columns", ())
    return [index for index in indexes if isinstance(index, dict) and index["name"] is not None]


def _hash_rows(table: pa.Table) -> bytes:
    """Unlike Arrow's buffers, Parquet's bytes omit the values under nulls, and survive a round trip."""
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pq.write_table(table.combine_chunks(), file := io.BytesIO(), store_schema=False, **options)
    return hashlib.sha256(file.getbuffer()).hexdigest().encode()
