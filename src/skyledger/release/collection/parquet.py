"""Writes the derived Parquet files, whose bytes also depend on the build of pyarrow."""

import functools
import hashlib
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import choose_encodings, decode_table
from skyledger.formats.columns import convert_to_arrow

WRITER_KEY = b"skyledger.writer"

_GROUP_ROWS = 1 << 17


def encode_table(table: pa.Table, writer_id: str | None = None) -> bytes:
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        table.schema,
        use_dictionary=False,
        column_encoding=choose_encodings(table.schema),
        compression="zstd",
        store_schema=False,
    ) as writer:
        writer.write_table(table.combine_chunks(), row_group_size=_GROUP_ROWS)  # Chunks would end pages.
        writer.add_key_value_metadata({WRITER_KEY: writer_id or get_writer_id()})
    return bytes(sink.getvalue())


@functools.cache
def get_writer_id() -> str:
    """Identify the writer by its output, which has its version and depends on its compression library."""
    sample = pa.table({"value": convert_to_arrow(np.arange(10_000) ** 2 % 1009)})
    return hashlib.sha256(encode_table(sample, "sample")).hexdigest()[:16]


def merge_footers(schema: pa.Schema, footers: Sequence[tuple[str, bytes]]) -> bytes | None:
    """Return _metadata for these relative paths and footers, or None if their physical schemas differ."""
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(sink, schema, store_schema=False) as writer:
        writer.add_key_value_metadata({WRITER_KEY: get_writer_id()})
    merged = pq.read_metadata(pa.BufferReader(sink.getvalue()))
    for path, footer in footers:
        metadata = pq.read_metadata(pa.BufferReader(footer))
        if not metadata.schema.equals(merged.schema):
            return None
        metadata.set_file_path(path)
        merged.append_row_groups(metadata)
    sink = pa.BufferOutputStream()
    merged.write_metadata_file(sink)
    return bytes(sink.getvalue())


def is_other_encoding(actual: bytes, expected: bytes) -> bool:
    """Return whether another build of pyarrow wrote `actual` from the same values as `expected`."""
    try:
        footer, expected_footer = (pq.read_metadata(pa.BufferReader(file)) for file in (actual, expected))
        if (footer.metadata or {})[WRITER_KEY] == (expected_footer.metadata or {})[WRITER_KEY]:
            return False
        chunks = list(zip(_iterate_chunks(footer), _iterate_chunks(expected_footer), strict=True))
        if all(expected_chunk.file_path for _, expected_chunk in chunks):  # _metadata has no values.
            return footer.schema.equals(expected_footer.schema) and all(a.equals(b) for a, b in chunks)
        # Readers skip row groups by their statistics.
        has_equal_bounds = all(_has_equal_bounds(a.statistics, b.statistics) for a, b in chunks)
        return has_equal_bounds and encode_table(decode_table(actual)) == expected
    except (KeyError, OSError, ValueError, pa.ArrowException):
        return False


def _iterate_chunks(footer: pq.FileMetaData) -> Iterator[pq.ColumnChunkMetaData]:
    for group in map(footer.row_group, range(footer.num_row_groups)):
        yield from map(group.column, range(group.num_columns))


def _has_equal_bounds(*statistics: pq.Statistics | None) -> bool:
    return len({(item.min_raw, item.max_raw) for item in statistics if item and item.has_min_max}) <= 1
