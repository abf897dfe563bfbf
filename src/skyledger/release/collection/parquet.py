"""Writes the derived Parquet files, whose bytes also depend on the build of pyarrow."""

import functools
import hashlib
from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import ADDED_COLUMNS
from skyledger.formats.columns import DATA_PAGE_VERSION, convert_to_arrow
from skyledger.formats.leaf_columns import remove_extension_types
from skyledger.tables.arrow import get_column_metadata

WRITER_KEY = b"skyledger.writer"

_GROUP_ROWS = 1 << 17
_CHUNK_ATTRIBUTES = (
    "file_path",
    "path_in_schema",
    "num_values",
    "has_column_index",
    "has_offset_index",
    "bloom_filter_offset",
)
_FLOAT_LIMITS = {"FLOAT": float(np.finfo("f4").max), "DOUBLE": float(np.finfo("f8").max)}


def encode_table(
    table: pa.Table,
    writer_id: str | None = None,
    *,
    statistics_columns: list[str] | None = None,
    is_plain: bool = True,
    stores_schema: bool = False,
    pins_page_version: bool = False,
) -> bytes:
    """By default, every column has statistics. See `CollectionSettings.has_plain_encoding`."""
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        table.schema,
        use_dictionary=False,
        column_encoding=None if is_plain else _choose_earlier_encodings(table.schema),
        compression="zstd",
        write_statistics=statistics_columns or True,
        store_schema=stores_schema,
        **({"data_page_version": DATA_PAGE_VERSION} if pins_page_version else {}),
    ) as writer:
        for part in _combine_chunks(table):
            writer.write_table(part, row_group_size=_GROUP_ROWS)
        writer.add_key_value_metadata({WRITER_KEY: writer_id or get_writer_id()})
    return bytes(sink.getvalue())


def _choose_earlier_encodings(schema: pa.Schema) -> dict[str, str]:
    floats = (field.name for field in schema if pa.types.is_floating(field.type))
    return dict.fromkeys(ADDED_COLUMNS, "DELTA_BINARY_PACKED") | dict.fromkeys(floats, "BYTE_STREAM_SPLIT")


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


def has_other_writer(contents: bytes) -> bool:
    """Return whether a derived file names another build of pyarrow."""
    metadata = pq.read_metadata(pa.BufferReader(contents)).metadata or {}
    return bool(metadata[WRITER_KEY] != get_writer_id().encode())


def describes_footers(contents: bytes, footers: Sequence[tuple[str, bytes]]) -> bool:
    """Return whether _metadata has exactly the schema and the row groups of `footers`."""
    actual, groups = pq.read_metadata(pa.BufferReader(contents)), list[pq.RowGroupMetaData]()
    for path, footer in footers:
        metadata = pq.read_metadata(pa.BufferReader(footer))
        if not metadata.schema.equals(actual.schema):
            return False
        metadata.set_file_path(path)
        groups += map(metadata.row_group, range(metadata.num_row_groups))
    return (
        list(actual.metadata or {}) == [WRITER_KEY]
        and (actual.num_row_groups, actual.num_rows) == (len(groups), sum(item.num_rows for item in groups))
        and all(actual.row_group(index).equals(group) for index, group in enumerate(groups))
    )


def is_other_encoding(actual: bytes, expected: bytes) -> bool:
    """Return whether `actual` names another build of pyarrow, and gives readers the same as `expected`."""
    try:
        files = [pq.ParquetFile(pa.BufferReader(file), pre_buffer=False) for file in (actual, expected)]
        footer, expected_footer = (file.metadata for file in files)
        if (footer.metadata or {})[WRITER_KEY] == (expected_footer.metadata or {})[WRITER_KEY]:
            return False
        if _describe_footer(files[0]) != _describe_footer(files[1]):
            return False
        indexes = range(footer.num_row_groups)
        if indexes and footer.row_group(0).column(0).file_path:  # _metadata has no values.
            return footer.schema.equals(expected_footer.schema) and all(
                footer.row_group(index).equals(expected_footer.row_group(index)) for index in indexes
            )
        schema = remove_extension_types(files[0].schema_arrow)
        return all(
            len({encode_table(file.read_row_group(index, use_threads=False).cast(schema)) for file in files})
            == 1
            for index in indexes
        )
    except (KeyError, OSError, ValueError, pa.ArrowException):
        return False


def _describe_footer(file: pq.ParquetFile) -> list[object]:
    """Return what readers use to count, skip or convert rows, none of which depends on the encoding."""
    footer = file.metadata
    facts = [remove_extension_types(file.schema_arrow), list(footer.metadata), footer.num_rows]
    facts += map(get_column_metadata, file.schema_arrow)
    for group in map(footer.row_group, range(footer.num_row_groups)):
        facts += [group.num_rows, group.sorting_columns]
        for index in range(group.num_columns):
            chunk = group.column(index)
            # A chunk may have no statistics, and an earlier pyarrow has fewer of these attributes.
            facts += [getattr(chunk, name, None) for name in _CHUNK_ATTRIBUTES]
            statistics = chunk.statistics
            facts += [getattr(statistics, "distinct_count", None), *_read_bounds(statistics)]
            if not footer.schema.column(
                index
            ).max_repetition_level:  # Builds count a list's nulls differently.
                facts.append(getattr(statistics, "null_count", None))
    return facts


def _read_bounds(statistics: pq.Statistics | None) -> tuple[object, object]:
    """The minimum of only `inf` is the largest finite value in pyarrow 21, and likewise for `-inf`."""
    if statistics is None:
        return None, None
    if statistics.has_min_max and (limit := _FLOAT_LIMITS.get(statistics.physical_type)):
        return min(statistics.min_raw, limit), max(statistics.max_raw, -limit)
    return statistics.min_raw, statistics.max_raw


def _combine_chunks(table: pa.Table) -> list[pa.Table]:
    """Return `table` in parts of whole row groups. Chunks would end pages."""
    try:
        return [table.combine_chunks()]
    except pa.ArrowInvalid:  # A nested column exceeds 32-bit offsets, as it would in a reader's row group.
        return [pa.Table.from_batches([batch]) for batch in table.to_batches() if batch.num_rows]
