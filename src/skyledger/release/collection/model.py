"""The documents under index/, and the tables and file locations that they determine."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_COLUMN, decode_table
from skyledger.formats.columns import convert_to_arrow, convert_to_numpy
from skyledger.formats.rows_header import Records
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.release import hats
from skyledger.release.collection.partitions import CellList, choose_margin_cells, choose_partitions
from skyledger.specs.pipeline import StageSpec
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
    # The file name suffixes of the other published outputs. The default is ".bin".
    output_suffixes: dict[str, str] = {}
    has_uniform_statistics: bool = False  # True from release format 4. See `Table.statistics_columns`.
    has_empty_margins: bool = False  # True from release format 4: a table without rows has a margin too.
    # True from release format 5. Spark and fastparquet cannot decode the encodings of earlier derived files.
    has_plain_encoding: bool = False

    def format_output_path(self, name: str, patch: int) -> str:
        """Return the path of a published output, unless it is a leaf in an archive."""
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
        return np.repeat((leaf_counts == 1) & (not is_converted), leaf_counts)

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
        return [field.name for field in self.schema if pa.types.is_primitive(field.type)]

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
        return f"leaves/{self.name}/block-{block:07}.bin"


@dataclass(frozen=True)
class Collection:
    settings: CollectionSettings
    tables: dict[str, Table]
    is_indexed: bool = True  # False in a release of version 1, which has no derived files.

    def is_output_file(self, name: str, patch: int, path: str) -> bool:
        """Return whether `path` would hold exactly this published output."""
        if table := self.tables.get(name):
            leaf = table.find_leaf(patch)
            return leaf is not None and table.locate_leaf(leaf) == (path, None)
        return path == self.settings.format_output_path(name, patch)

    def locate_output(self, name: str, patch: int) -> tuple[str, int | None]:
        """Like `Table.locate_leaf`, for any published output."""
        if name not in self.tables:
            return self.settings.format_output_path(name, patch), None
        if (leaf := self.tables[name].find_leaf(patch)) is None:
            raise LookupError(f"the index of table {name!r} lacks the leaf of patch {patch}")
        return self.tables[name].locate_leaf(leaf)


def list_table_names(stage: StageSpec) -> tuple[str, ...]:
    return tuple(name for name in (CATALOG_OUTPUT, *stage.tables) if name in stage.publish)


def format_index_paths(table: str) -> tuple[str, str]:
    return f"{INDEX_PREFIX}{table}.schema.parquet", f"{INDEX_PREFIX}{table}.leaves.parquet"


def is_collection_document(path: str) -> bool:
    return path.startswith(INDEX_PREFIX) or path in hats.METADATA_PATHS


def encode_leaf_index(leaves: Records) -> bytes:
    sink = pa.BufferOutputStream()
    table = pa.table({name: convert_to_arrow(leaves[name]) for name in LEAF_DTYPE.names or ()})
    pq.write_table(table, sink, use_dictionary=False, compression="zstd")
    return bytes(sink.getvalue())


def load_collection(documents: Mapping[str, bytes], patch_order: int = 0) -> Collection:
    """`patch_order` matters only for a release of version 1 without a catalog: no document states it."""
    if SETTINGS_PATH not in documents:
        return _load_version_1(documents, patch_order)
    settings = msgspec.json.decode(documents[SETTINGS_PATH], type=CollectionSettings)
    tables = {}
    for name in settings.tables:
        schema_file, index_file = (documents[path] for path in format_index_paths(name))
        index = decode_table(index_file)
        leaves = np.empty(index.num_rows, LEAF_DTYPE)
        for column in (LEAF_DTYPE.names or ()) if len(leaves) else ():
            leaves[column] = convert_to_numpy(index[column], np.uint32)
        tables[name] = Table(name, settings, schema_file, leaves)
    return Collection(settings, tables)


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
