"""per_partition_statistics.parquet, from which lsdb samples and describes a catalog.

Leaves have statistics only for `_healpix_29`, so these come from the decoded values.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from skyledger.formats.columns import convert_to_arrow, convert_to_numpy, get_null_mask
from skyledger.release.collection.model import Table
from skyledger.release.collection.parquet import encode_table
from skyledger.release.collection.partitions import Cell

MAX_DESCRIBED_CHUNKS = 4_000_000  # Partitions times columns. lsdb reads the whole file.
MIN_DESCRIBED_COLUMNS = 2  # Sampling needs the row counts of the first column after `_healpix_29`.

_COUNTS = ("null_count", "row_count", "disk_bytes", "memory_bytes")
_OTHER_ORDERED_TYPES = (pa.bool_(), pa.float32(), pa.float64(), pa.string())


def select_described_fields(table: Table) -> list[pa.Field]:
    """Return the leading columns that have a minimum and a maximum."""
    tests = (pa.types.is_integer, pa.types.is_temporal, _OTHER_ORDERED_TYPES.__contains__)
    fields = [field for field in table.schema if any(test(field.type) for test in tests)]
    return fields[: max(MIN_DESCRIBED_COLUMNS, MAX_DESCRIBED_CHUNKS // max(len(table.partitions), 1))]


class PartitionStatistics(NamedTuple):
    cell: Cell
    bounds: list[pa.StructScalar]  # Each field's minimum and maximum.
    counts: list[tuple[int, ...]]  # Each field's `_COUNTS`.


def describe_partition(
    fields: Sequence[pa.Field], cell: Cell, rows: pa.Table, footer: pq.FileMetaData
) -> PartitionStatistics:
    groups = [footer.row_group(index) for index in range(footer.num_row_groups)]
    chunk_indexes = {footer.schema.column(index).path: index for index in range(footer.num_columns)}
    statistics = PartitionStatistics(cell, [], [])
    for field in fields:
        column, chunks = rows[field.name], [group.column(chunk_indexes[field.name]) for group in groups]
        disk_bytes = sum(chunk.total_compressed_size for chunk in chunks)
        memory_bytes = sum(chunk.total_uncompressed_size for chunk in chunks)
        statistics.bounds.append(pc.min_max(column))
        statistics.counts.append((column.null_count, len(column), disk_bytes, memory_bytes))
    return statistics


def build_statistics(fields: Sequence[pa.Field], partitions: Sequence[PartitionStatistics]) -> pa.Table:
    """Return one row per partition. `pyarrow.array` would import pandas, which takes a second."""
    keys = np.array([(*partition.cell, 0) for partition in partitions]).T
    columns = dict(zip(("Norder", "Npix", "row_group_index"), map(convert_to_arrow, keys), strict=True))
    counts = np.array([partition.counts for partition in partitions])
    for index, field in enumerate(fields):
        bounds = pa.concat_arrays([pa.repeat(partition.bounds[index], 1) for partition in partitions])
        names = (f"{field.name}::{name}" for name in ("min_value", "max_value", *_COUNTS))
        columns.update(
            zip(names, [*bounds.flatten(), *map(convert_to_arrow, counts[:, index].T)], strict=True)
        )
    return pa.Table.from_arrays(list(columns.values()), list(columns))


def swap_nan_bounds(contents: bytes) -> bytes:
    """Return a statistics file with the other bounds that `min_max` may give a column of only NaN.

    They are (inf, -inf) in pyarrow 21, and (NaN, NaN) in 27.
    """
    table = pq.ParquetFile(pa.BufferReader(contents), pre_buffer=False).read(use_threads=False)
    for index, field in enumerate(table.schema):
        if field.name.endswith("::min_value") and pa.types.is_floating(field.type):
            is_null, dtype = get_null_mask(table[index]), np.dtype(f"f{field.type.byte_width}").type
            minimum, maximum = (convert_to_numpy(table[index + offset], dtype) for offset in (0, 1))
            for offset, (values, infinity) in enumerate(((minimum, np.inf), (maximum, -np.inf))):
                swapped = np.where(np.isnan(values), infinity, np.where(minimum > maximum, np.nan, values))
                column = convert_to_arrow(swapped, is_null)
                table = table.set_column(index + offset, table.field(index + offset), column)
    return encode_table(table)
