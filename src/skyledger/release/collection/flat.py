"""Tables that are not partitioned by position: those of exposure and survey stages, and unlocated rows.

An export has one Parquet file for each block with rows. It derives from the jobs' own files.
"""

from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import decode_table
from skyledger.formats.catalog_schema import widen_table
from skyledger.formats.rows_header import Records
from skyledger.release import hats
from skyledger.release.collection import parquet
from skyledger.system.disk import Buffer


@dataclass(frozen=True, eq=False)
class FlatTable:
    name: str
    schema_file: bytes
    leaves: (
        Records  # Of `LEAF_DTYPE`, ascending by block and job. Without patches, `patch` is the job's index.
    )
    stores_schema: bool  # See `CollectionSettings.has_flat_schemas`.

    @cached_property
    def schema(self) -> pa.Schema:
        return pq.read_schema(pa.BufferReader(self.schema_file))

    @property
    def row_count(self) -> int:
        return int(self.leaves["row_count"].sum())

    @cached_property
    def blocks(self) -> list[int]:
        """The blocks that have a row."""
        return list(np.unique(self.leaves["block"]).tolist())

    def format_file_path(self, block: int) -> str:
        return f"{hats.format_table_directory(self.name)}/block-{block:07}.parquet"

    def find_block(self, path: str) -> int | None:
        """Invert `format_file_path`, for the blocks that have a row."""
        if not path.startswith(f"{hats.format_table_directory(self.name)}/"):
            return None
        return next((block for block in self.blocks if self.format_file_path(block) == path), None)

    def merge_archive(self, block: int, archive: Buffer) -> bytes:
        """Return the file of `block`, whose concatenated leaves are `archive`."""
        sizes = self.leaves["size"][slice(*self.leaves["block"].searchsorted([block, block + 1]))]
        offsets = pairwise([0, *sizes.cumsum(dtype=np.int64).tolist()])
        leaves = (decode_table(memoryview(archive)[start:stop]) for start, stop in offsets)
        tables = [widen_table(leaf, self.schema) for leaf in leaves]
        rows = pa.concat_tables(tables, promote_options="permissive")
        return parquet.encode_table(
            rows, stores_schema=self.stores_schema, pins_page_version=self.stores_schema
        )
