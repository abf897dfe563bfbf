"""Encodes the catalog and the `tables` that jobs returned, for a stage of any dimension (R24)."""

from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, NamedTuple

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT, Leaf, encode_leaf_with_cells
from skyledger.formats.flat_tables import JobKey, encode_flat_leaf
from skyledger.formats.rows_header import TableSummary
from skyledger.formats.table_leaves import (
    Objects,
    count_leaf_rows,
    encode_table_leaves,
    index_leaf_objects,
    index_returned_objects,
    split_unlocated_objects,
)
from skyledger.pipeline.catalog_types import cast_catalog, resolve_column_types
from skyledger.pipeline.jobs import Batch, ImageBatch, PatchBatch
from skyledger.plan.arrays import IntArray
from skyledger.specs.pipeline import REFERENCE_COLUMN, UNLOCATED_SUFFIX, StageSpec
from skyledger.system.text import format_type_name
from skyledger.worker.failures import OutputError, check_value_size
from skyledger.worker.image_tables import encode_image_tables
from skyledger.worker.positions import summarize_table
from skyledger.worker.processes.output_memory import MIN_CHECKED_BYTES


class EncodedTable(NamedTuple):
    leaf: Leaf
    summary: TableSummary


_EMPTY_TABLE = EncodedTable(Leaf(b"", 0, 0), TableSummary(position_sample=b""))


def encode_image_jobs(
    batch: ImageBatch, config: StageSpec, returned: Mapping[int, Mapping[str, Any]]
) -> list[dict[str, EncodedTable]]:
    """Like `TableEncoder.encode_tables` for jobs by index. An `OutputError` does not name its job."""
    encoded: dict[int, dict[str, EncodedTable]] = {index: {} for index in returned}
    for name in next(iter(returned.values()), ()):
        with _report_output_errors(name):
            types = resolve_column_types(config, name)
            tables = {index: _cast_table(outputs[name], types) for index, outputs in returned.items()}
            for index, (leaf, large_columns, unlocated_rows) in encode_image_tables(batch, tables).items():
                check_value_size(len(leaf.contents))
                summary = TableSummary(large_integer_columns=large_columns, position_sample=b"")
                encoded[index][name] = EncodedTable(leaf, summary)
                if name + UNLOCATED_SUFFIX in config.tables:
                    unlocated = _encode_flat_table(batch, index, unlocated_rows)
                    check_value_size(len(unlocated.leaf.contents))
                    encoded[index][name + UNLOCATED_SUFFIX] = unlocated
    return list(encoded.values())


@dataclass(frozen=True, slots=True)
class TableEncoder:
    """Encodes the tables of the job at `index` of `batch`, which is not of a detector stage."""

    batch: Batch
    index: int
    config: StageSpec
    # Takes the bytes of a table's rows in the patch, and raises `ProcessError` if they cannot be encoded.
    check_leaf_size: Callable[[int], None] | None = None

    def encode_tables(self, returned: Mapping[str, Any]) -> dict[str, EncodedTable]:
        """Return each of `returned`, and the tables of their unlocated rows. Raises `OutputError`."""
        encoded, catalog = {}, None
        for name in sorted(returned, key=lambda name: name != CATALOG_OUTPUT):
            with _report_output_errors(name):
                table = _cast_table(returned[name], resolve_column_types(self.config, name))
                catalog = table if name == CATALOG_OUTPUT else catalog
                encoded[name], unlocated_rows = self._encode_table(name, table, catalog)
                check_value_size(len(encoded[name].leaf.contents))
                if self._allows_unlocated(name):
                    unlocated = _encode_flat_table(self.batch, self.index, unlocated_rows)
                    check_value_size(len(unlocated.leaf.contents))
                    encoded[name + UNLOCATED_SUFFIX] = unlocated
        return encoded

    def _allows_unlocated(self, name: str) -> bool:
        return name + UNLOCATED_SUFFIX in self.config.tables

    def _encode_table(
        self, name: str, table: pa.Table, catalog: pa.Table | None
    ) -> tuple[EncodedTable, pa.Table]:
        """Also return the rows without a position."""
        batch = self.batch
        if not isinstance(batch, PatchBatch):
            return _encode_flat_table(self.batch, self.index, table), table[:0]
        patch, order = batch.patch.item(self.index), batch.order
        objects = None if name == CATALOG_OUTPUT else self._find_objects(batch, table, catalog)
        if self.check_leaf_size and table.nbytes >= MIN_CHECKED_BYTES:
            self.check_leaf_size(table.nbytes * count_leaf_rows(table, objects, patch, order) // len(table))
        if batch.band is not None:  # A fault must fail this job, and not the one that gathers the bands.
            encode_table_leaves(table, objects, patch, order, allows_unlocated=True)
            return _encode_flat_table(self.batch, self.index, table), table[:0]
        allows_unlocated = self._allows_unlocated(name)
        allows_compact = name not in batch.read_outputs  # A command may use any Parquet reader.
        own_cells: IntArray | None
        if name == CATALOG_OUTPUT:
            table, unlocated_rows = split_unlocated_objects(table) if allows_unlocated else (table, table[:0])
            leaf, own_cells = encode_leaf_with_cells(table, patch, order, allows_compact=allows_compact)
        else:
            leaf, table, unlocated_rows, own_cells = encode_table_leaves(
                table, objects, patch, order, allows_unlocated=allows_unlocated, allows_compact=allows_compact
            )
        cone = None if objects else (batch.ra[self.index], batch.dec[self.index], batch.input_radius_deg)
        return EncodedTable(leaf, summarize_table(table, leaf, patch, order, cone, own_cells)), unlocated_rows

    def _find_objects(self, batch: PatchBatch, table: pa.Table, catalog: pa.Table | None) -> Objects | None:
        """Return the objects that the rows of `table` name, or None if it is independent."""
        patch, names = batch.patch.item(self.index), table.schema.names
        if catalog is not None:
            return index_returned_objects(catalog, patch, batch.order) if REFERENCE_COLUMN in names else None
        key = next((name for name in self.config.inputs if name.endswith(f".{CATALOG_OUTPUT}")), None)
        if key is None or not {"object_id", REFERENCE_COLUMN}.intersection(names):
            return None
        objects = index_leaf_objects(batch.inputs[self.index][key][0].read(), patch)
        if "object_id" in names:
            return objects
        return objects._replace(reference_column=REFERENCE_COLUMN, first_reference=0)


@contextmanager
def _report_output_errors(name: str) -> Iterator[None]:
    try:
        yield
    except (ValueError, pa.ArrowException) as error:
        raise OutputError(f"output {name!r}: {error}") from error


def _cast_table(returned: object, types: Mapping[str, pa.DataType]) -> pa.Table:
    if not isinstance(returned, pa.Table):
        raise ValueError(f"got {format_type_name(returned)}; expected a pyarrow.Table")
    return cast_catalog(returned, types)


def _encode_flat_table(batch: Batch, index: int, table: pa.Table | None) -> EncodedTable:
    if table is None or not table.num_rows:
        return _EMPTY_TABLE
    leaf = encode_flat_leaf(table, _get_key(batch, index))
    return EncodedTable(leaf, summarize_table(table, leaf, 0, 0, None))


def _get_key(batch: Batch, index: int) -> JobKey:
    """The stage that gathers a patch's bands adds `patch` itself."""
    columns = {name: getattr(batch, name, None) for name in ("exposure_id", "detector", "band")}
    if isinstance(batch, PatchBatch) and batch.band is None:
        columns = {"patch": batch.patch}
    return {name: column.item(index) for name, column in columns.items() if column is not None}
