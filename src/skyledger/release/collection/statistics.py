"""per_partition_statistics.parquet, from which lsdb samples and describes a catalog.

Leaves have statistics only for `_healpix_29`, so these come from the decoded values.
"""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from skyledger.release.collection.model import Table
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


def describe_partition(
    fields: Sequence[pa.Field], cell: Cell, rows: pa.Table, footer: pq.FileMetaData
) -> list[object]:
    """Return one row for `build_statistics`."""
    groups = [footer.row_group(index) for index in range(footer.num_row_groups)]
    chunk_indexes = {footer.schema.column(index).path: index for index in range(footer.num_columns)}
    values: list[object] = [*cell, 0]
    for field in fields:
        column, is_temporal = rows[field.name], pa.types.is_temporal(field.type)
        values += (bound.value if is_temporal else bound.as_py() for bound in pc.min_max(column).values())
        chunks = [group.column(chunk_indexes[field.name]) for group in groups]
        values += (column.null_count, len(column), sum(chunk.total_compressed_size for chunk in chunks))
        values.append(sum(chunk.total_uncompressed_size for chunk in chunks))
    return values


def build_statistics(fields: Sequence[pa.Field], rows: Sequence[list[object]]) -> pa.Table:
    types = dict.fromkeys(("Norder", "Npix", "row_group_index"), pa.int64())
    for field in fields:
        types |= {f"{field.name}::{bound}_value": field.type for bound in ("min", "max")}
        types |= {f"{field.name}::{count}": pa.int64() for count in _COUNTS}
    return pa.table([[row[index] for row in rows] for index in range(len(types))], pa.schema(types))
