"""The documents under index/, and the tables and file locations that they determine."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import (
    CATALOG_OUTPUT,
    INDEX_COLUMN,
    MAX_COMPACT_BYTES,
    MIN_COMPACT_ROWS,
    decode_table,
)
from skyledger.formats.columns import DATA_PAGE_VERSION, convert_to_arrow, convert_to_numpy
from skyledger.formats.flat_tables import JobKey
from skyledger.formats.rows_header import Records
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.plan.output_paths import format_key_name
from skyledger.release import hats
from skyledger.release.collection.flat import FlatTable
from skyledger.release.collection.partitions import CellList, choose_margin_cells, choose_partitions
from skyledger.specs.stages import Stage
from skyledger.specs.stored import StoredMap

INDEX_PREFIX = "index/"
SETTINGS_PATH = "index/collection.json"
LEAF_DTYPE = np.dtype([("patch", "<u4"), ("block", "<u4"), ("row_count", "<u4"), ("size", "<u4")])

_COST_PER_LEAF = 32 << 10
_MIN_BYTES_PER_VALUE = 4  # Bounds the decoded size of a partition whose leaves compress well.


class CollectionSettings(StoredMap, frozen=True):
    """The contents of index/collection.json."""

    name: str
    patch_order: int
    margin_arcsec: float = 0.0
    max_partition_bytes: int = 0
    tables: tuple[str, ...] = ()
    converted_tables: tuple[str, ...] = ()  # Their leaves have several schemas, or an earlier encoding.
    # The file name suffixes of the two-stage shorthand's other published outputs. The default is ".bin".
    output_suffixes: dict[str, str] = {}
    has_uniform_statistics: bool = False  # True from release format 4. See `Table.statistics_columns`.
    has_empty_margins: bool = False  # True from release format 4: a table without rows has a margin too.
    # True from release format 5. Spark and fastparquet cannot decode the encodings of earlier derived files.
    has_plain_encoding: bool = False
    # The next four are from release format 5, and empty for the two-stage shorthand.
    flat_tables: tuple[str, ...] = ()  # See `FlatTable`.
    table_stages: dict[str, str] = {}  # The stage that publishes each of `tables` and `flat_tables`.
    stage_outputs: dict[str, dict[str, str]] = {}  # Like `output_suffixes`, by stage.
    archived_stages: tuple[str, ...] = ()  # They have one file for each block and output, not for each job.
    # True from release format 6: the files of `flat_tables` store the Arrow schema, which has the units,
    # and derived files have `DATA_PAGE_VERSION`. Earlier releases keep their bytes.
    has_flat_schemas: bool = False
    has_compact_leaves: bool = False  # True from release format 6. See `MAX_COMPACT_BYTES`.

    def list_stage_tables(self, stage: Stage) -> list[str]:
        """Return those of `tables` and `flat_tables` that `stage` publishes."""
        if not self.table_stages:
            return list(self.tables) if stage.has_catalog else []
        return [name for name, owner in self.table_stages.items() if owner == stage.name]

    def has_published_outputs(self, stage: Stage) -> bool:
        return stage.has_catalog or stage.name in self.stage_outputs or bool(self.list_stage_tables(stage))

    def is_exported(self, stage: Stage, name: str) -> bool:
        """Whether an export has this item of the stage's `publish`. It omits one that is always empty."""
        outputs = (*self.list_stage_tables(stage), *self.stage_outputs.get(stage.name, ()))
        return not self.table_stages or name in outputs

    def list_archive_paths(self, stage: Stage, block: int) -> dict[str, str]:
        """Return the path of each output that an export concatenates in job order, by its name."""
        names = self.stage_outputs[stage.name] if stage.name in self.archived_stages else ()
        paths = {name: f"outputs/{stage.name}/{name}/block-{block:07}.bin" for name in names}
        flat_tables = (name for name in self.list_stage_tables(stage) if name in self.flat_tables)
        return paths | {name: format_archive_path(name, block) for name in flat_tables}

    def format_job_output_path(self, stage: Stage, name: str, key: JobKey) -> str:
        """Return the path of a published output that is neither a table nor in an archive."""
        if not self.table_stages:
            return self.format_output_path(name, int(key["patch"]))
        parts = [
            format_key_name(column, key[column])
            for column in stage.dimension.key_columns
            if column != "patch"
        ]
        if stage.dimension.has_patch:
            parts.append(hats.format_partition(int(key["patch"]), self.patch_order))
        return "/".join(["outputs", stage.name, name, *parts]) + self.stage_outputs[stage.name][name]

    def format_output_path(self, name: str, patch: int) -> str:
        """Return the path of a leaf that is a whole partition, or of the shorthand's other outputs."""
        partition = hats.format_partition(patch, self.patch_order)
        if name in self.tables:
            return hats.format_partition_path(hats.format_table_directory(name), partition)
        return f"outputs/{name}/{partition}{self.output_suffixes.get(name, '.bin')}"


@dataclass(frozen=True, eq=False)
class Table:
    name: str
    settings: CollectionSettings
    schema_file: bytes  # The contents of _common_metadata.
    # `leaves` has `LEAF_DTYPE` and ascends by patch. In a release of version 1, only `patch` is set.
    leaves: Records

    @cached_property
    def schema(self) -> pa.Schema:
        return pq.read_schema(pa.BufferReader(self.schema_file))

    @cached_property
    def patches(self) -> IntArray:
        return self.leaves["patch"].astype(np.int64)

    @property
    def row_count(self) -> int:
        return int(self.leaves["row_count"].sum())

    @property
    def scan_cost(self) -> int:
        """The bytes that take as long to decode as all leaves."""
        return int(self.leaves["size"].sum()) + _COST_PER_LEAF * len(self.leaves)

    @cached_property
    def partitions(self) -> CellList:
        row_bytes = np.int64(len(self.schema) * _MIN_BYTES_PER_VALUE)
        sizes = np.maximum(self.leaves["size"], self.leaves["row_count"].clip(1) * row_bytes)
        settings = self.settings
        return choose_partitions(self.patches, sizes, settings.patch_order, settings.max_partition_bytes)

    @property
    def has_margin(self) -> bool:
        return bool(self.settings.margin_arcsec and (len(self.leaves) or self.settings.has_empty_margins))

    @cached_property
    def margin_cells(self) -> CellList:
        return choose_margin_cells(self.partitions, self.patches if self.has_margin else self.patches[:0])

    @cached_property
    def is_partition_file(self) -> BoolArray:
        """For each leaf, whether its bytes are those of a whole partition. Archives hold the others."""
        leaf_counts = np.diff(self.patches.searchsorted(self.partitions.stops), prepend=0)
        is_converted = self.name in self.settings.converted_tables
        is_file: BoolArray = np.repeat((leaf_counts == 1) & (not is_converted), leaf_counts)
        if self.settings.has_compact_leaves:
            is_file &= (self.leaves["row_count"] < MIN_COMPACT_ROWS) | (
                self.leaves["size"] > MAX_COMPACT_BYTES
            )
        return is_file

    @cached_property
    def statistics_columns(self) -> list[str] | None:
        """The columns that have statistics in a merged partition, or None for all.

        Readers aggregate whichever statistics _metadata has, so a column has them in all row groups or none.
        """
        if not self.settings.has_uniform_statistics:
            return None
        if self.is_partition_file.any():
            return [INDEX_COLUMN]
        # Parquet omits the bounds of long text.
        return [column.name for column in self.schema if pa.types.is_primitive(column.type)]

    @cached_property
    def _archived_totals(self) -> IntArray:
        return np.append(0, (self.leaves["size"] * ~self.is_partition_file).cumsum(dtype=np.int64))

    @cached_property
    def _blocks(self) -> IntArray:
        return self.leaves["block"].astype(np.int64)

    def list_partition_leaves(self, partition: int) -> range:
        cells = self.partitions
        return range(*self.patches.searchsorted([cells.starts[partition], cells.stops[partition]]))

    def find_leaf(self, patch: int) -> int | None:
        index = int(self.patches.searchsorted(patch))
        return index if index < len(self.patches) and self.patches[index] == patch else None

    def locate_leaf(self, leaf: int) -> tuple[str, int | None]:
        """Return the file of an export that holds a leaf, and its offset if that is an archive."""
        if self.is_partition_file[leaf]:
            return self.settings.format_output_path(self.name, self.patches.item(leaf)), None
        block, totals = self._blocks.item(leaf), self._archived_totals
        return self._format_archive_path(block), int(totals[leaf] - totals[self._blocks.searchsorted(block)])

    def list_archive_sizes(self) -> dict[str, int]:
        blocks, starts = np.unique(self._blocks, return_index=True)
        sizes = np.diff(self._archived_totals[np.append(starts, len(self.leaves))]).tolist()
        paths = map(self._format_archive_path, blocks.tolist())
        return {path: size for path, size in zip(paths, sizes, strict=True) if size}

    def _format_archive_path(self, block: int) -> str:
        return format_archive_path(self.name, block)


@dataclass(frozen=True)
class Collection:
    settings: CollectionSettings
    tables: dict[str, Table]
    is_indexed: bool = True  # False in a release of version 1, which has no derived files.
    flat_tables: dict[str, FlatTable] = field(default_factory=dict)

    def locate_leaf(self, name: str, patch: int) -> tuple[str, int | None]:
        """Like `Table.locate_leaf`, by the table's name and the patch."""
        if (leaf := self.tables[name].find_leaf(patch)) is None:
            raise LookupError(f"the index of table {name!r} lacks the leaf of patch {patch}")
        return self.tables[name].locate_leaf(leaf)


def format_archive_path(table: str, block: int) -> str:
    return f"leaves/{table}/block-{block:07}.bin"


def format_index_paths(table: str) -> tuple[str, str]:
    return f"{INDEX_PREFIX}{table}.schema.parquet", f"{INDEX_PREFIX}{table}.leaves.parquet"


def is_collection_document(path: str) -> bool:
    return path.startswith(INDEX_PREFIX) or path in hats.METADATA_PATHS


def encode_leaf_index(leaves: Records) -> bytes:
    sink = pa.BufferOutputStream()
    table = pa.table({name: convert_to_arrow(leaves[name]) for name in LEAF_DTYPE.names or ()})
    pq.write_table(table, sink, use_dictionary=False, compression="zstd", data_page_version=DATA_PAGE_VERSION)
    return bytes(sink.getvalue())


def load_collection(documents: Mapping[str, bytes], patch_order: int = 0) -> Collection:
    """`patch_order` matters only for a release of version 1 without a catalog: no document states it."""
    if SETTINGS_PATH not in documents:
        return _load_version_1(documents, patch_order)
    settings = msgspec.json.decode(documents[SETTINGS_PATH], type=CollectionSettings)
    tables = {name: Table(name, settings, *_load_index(documents, name)) for name in settings.tables}
    flat_tables = {
        name: FlatTable(name, *_load_index(documents, name), settings.has_flat_schemas)
        for name in settings.flat_tables
    }
    return Collection(settings, tables, flat_tables=flat_tables)


def _load_index(documents: Mapping[str, bytes], table: str) -> tuple[bytes, Records]:
    schema_file, index_file = (documents[path] for path in format_index_paths(table))
    index = decode_table(index_file)
    leaves = np.empty(index.num_rows, LEAF_DTYPE)
    for column in (LEAF_DTYPE.names or ()) if len(leaves) else ():
        leaves[column] = convert_to_numpy(index[column], np.uint32)
    return schema_file, leaves


def _load_version_1(documents: Mapping[str, bytes], patch_order: int) -> Collection:
    if hats.PROPERTIES_PATH not in documents:
        return Collection(CollectionSettings("", patch_order), {}, is_indexed=False)
    properties = hats.parse_properties(documents[hats.PROPERTIES_PATH])
    settings = CollectionSettings(
        properties["obs_collection"], int(properties["hats_order"]), tables=(CATALOG_OUTPUT,)
    )
    lines = documents[hats.PARTITIONS_PATH].splitlines()[1:]
    leaves = np.zeros(len(lines), LEAF_DTYPE)
    leaves["patch"] = [int(line.partition(b",")[2]) for line in lines]
    catalog = Table(CATALOG_OUTPUT, settings, documents[hats.SCHEMA_PATH], leaves)
    return Collection(settings, {CATALOG_OUTPUT: catalog}, is_indexed=False)
