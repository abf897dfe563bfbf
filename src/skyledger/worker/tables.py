"""Encodes the catalog and the `tables` that one job returned, for a stage of any dimension (R24)."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import (
    CATALOG_OUTPUT,
    INDEX_COLUMN,
    INDEX_ORDER,
    Leaf,
    compute_row_cells,
    encode_leaf_with_cells,
    validate_column_names,
)
from skyledger.formats.flat_tables import JobKey, encode_flat_leaf
from skyledger.formats.rows_header import TableSummary
from skyledger.formats.table_leaves import (
    OBJECT_POSITION_COLUMNS,
    ROW_ID_COLUMN,
    Objects,
    count_leaf_rows,
    encode_table_leaves,
    index_leaf_objects,
    index_returned_objects,
    split_unlocated_objects,
    split_unlocated_rows,
)
from skyledger.pipeline.catalog_types import cast_catalog, resolve_column_types
from skyledger.pipeline.jobs import Batch, ImageBatch, PatchBatch
from skyledger.plan.arrays import IntArray
from skyledger.specs.pipeline import REFERENCE_COLUMN, UNLOCATED_SUFFIX, StageSpec
from skyledger.system.text import format_type_name
from skyledger.worker.failures import OutputError, check_value_size
from skyledger.worker.positions import summarize_table
from skyledger.worker.processes.output_memory import MIN_CHECKED_BYTES


class EncodedTable(NamedTuple):
    leaf: Leaf
    summary: TableSummary


_EMPTY_TABLE = EncodedTable(Leaf(b"", 0, 0), TableSummary(position_sample=b""))


@dataclass(frozen=True, slots=True)
class TableEncoder:
    """Encodes the tables of the job at `index` of `batch`."""

    batch: Batch
    index: int
    config: StageSpec
    # Takes the bytes of a table's rows in the patch, and raises `ProcessError` if they cannot be encoded.
    check_leaf_size: Callable[[int], None] | None = None

    def encode_tables(self, returned: Mapping[str, Any]) -> dict[str, EncodedTable]:
        """Return each of `returned`, and the tables of their unlocated rows. Raises `OutputError`."""
        encoded, catalog = {}, None
        for name in sorted(returned, key=lambda name: name != CATALOG_OUTPUT):
            try:
                if not isinstance(returned[name], pa.Table):
                    raise ValueError(f"got {format_type_name(returned[name])}; expected a pyarrow.Table")
                table = cast_catalog(returned[name], resolve_column_types(self.config, name))
                catalog = table if name == CATALOG_OUTPUT else catalog
                encoded[name], unlocated_rows = self._encode_table(name, table, catalog)
                check_value_size(len(encoded[name].leaf.contents))
                if self._allows_unlocated(name):
                    encoded[name + UNLOCATED_SUFFIX] = self._encode_flat_table(unlocated_rows)
                    check_value_size(len(encoded[name + UNLOCATED_SUFFIX].leaf.contents))
            except (ValueError, pa.ArrowException) as error:
                raise OutputError(f"output {name!r}: {error}") from error
        return encoded

    def _allows_unlocated(self, name: str) -> bool:
        return name + UNLOCATED_SUFFIX in self.config.tables

    def _encode_table(
        self, name: str, table: pa.Table, catalog: pa.Table | None
    ) -> tuple[EncodedTable, pa.Table]:
        """Also return the rows without a position."""
        batch = self.batch
        if isinstance(batch, ImageBatch):
            return self._encode_image_table(batch, table)
        if not isinstance(batch, PatchBatch):
            return self._encode_flat_table(table), table[:0]
        patch, order = batch.patch.item(self.index), batch.order
        objects = None if name == CATALOG_OUTPUT else self._find_objects(batch, table, catalog)
        if self.check_leaf_size and table.nbytes >= MIN_CHECKED_BYTES:
            self.check_leaf_size(table.nbytes * count_leaf_rows(table, objects, patch, order) // len(table))
        if batch.band is not None:  # A fault must fail this job, and not the one that gathers the bands.
            encode_table_leaves(table, objects, patch, order, allows_unlocated=True)
            return self._encode_flat_table(table), table[:0]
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

    def _encode_image_table(self, batch: ImageBatch, table: pa.Table) -> tuple[EncodedTable, pa.Table]:
        """The leaf has every row, and counts those with a position, which the patches must publish."""
        located, unlocated_rows = split_unlocated_rows(table)
        if located.num_rows:
            reserved_names = (INDEX_COLUMN, ROW_ID_COLUMN, "patch", *OBJECT_POSITION_COLUMNS)
            validate_column_names(table.schema.names, reserved_names)
            self._check_image_positions(batch, located)
        leaf, summary = self._encode_flat_table(table)
        return EncodedTable(leaf._replace(row_count=located.num_rows), summary), unlocated_rows

    def _check_image_positions(self, batch: ImageBatch, table: pa.Table) -> None:
        assert batch.reading_patches is not None
        patches = compute_row_cells(table)[1] >> 2 * (INDEX_ORDER - batch.patch_order)
        allowed = np.array(batch.reading_patches[self.index])  # Ascending, so faster than with `np.isin`.
        if len(rows := np.flatnonzero(allowed.take(allowed.searchsorted(patches), mode="clip") != patches)):
            ra, dec = (table[name][int(rows[0])].as_py() for name in ("ra", "dec"))
            raise ValueError(
                f"{len(rows):,} of {len(table):,} rows lie in patches that do not read this image, such as "
                f"ra = {ra}, dec = {dec}; the image's centre is at ra = {batch.ra[self.index]:.5f}, dec = "
                f"{batch.dec[self.index]:.5f}; return ICRS degrees, correct the pointing or the camera, or "
                "raise sky.input_margin_arcsec above their error"
            )

    def _encode_flat_table(self, table: pa.Table) -> EncodedTable:
        if not table.num_rows:
            return _EMPTY_TABLE
        leaf = encode_flat_leaf(table, self._get_key())
        return EncodedTable(leaf, summarize_table(table, leaf, 0, 0, None))

    def _get_key(self) -> JobKey:
        """The stage that gathers a patch's bands adds `patch` itself."""
        columns = {name: getattr(self.batch, name, None) for name in ("exposure_id", "detector", "band")}
        if isinstance(self.batch, PatchBatch) and self.batch.band is None:
            columns = {"patch": self.batch.patch}
        return {name: column.item(self.index) for name, column in columns.items() if column is not None}
