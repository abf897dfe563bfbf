"""Keeps decoded columns on disk in batches of a few rows.

Parquet must decode a whole row group for one row, which takes 0.2 s at 1,000 columns
(journal/wide-catalogs.md).
"""

import contextlib
import hashlib
import logging
import uuid
from collections.abc import Hashable
from pathlib import Path

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_arrow
from skyledger.plan.arrays import IntArray
from skyledger.release.serve.blocks import ColumnBlock

logger = logging.getLogger(__name__)

BATCH_ROWS = 64
MIN_FILE_BYTES = 1 << 16  # Bounds the number of files.


class RowCache:
    """The processes of a server share `directory`. Each deletes the oldest of its own files."""

    def __init__(self, directory: Path, total_bytes: int, process_count: int = 1) -> None:
        self.total_bytes = total_bytes
        self._directory = directory
        self._free_bytes = total_bytes // process_count
        self._sizes: dict[Hashable, int] = {}  # Least recently used first.

    def read_rows(self, key: Hashable, rows: IntArray, columns: list[int]) -> list[ColumnBlock] | None:
        """Return these ascending rows and columns of the blocks under `key`, if they are cached."""
        batch_indexes, batch_numbers = np.unique(rows // BATCH_ROWS, return_inverse=True)
        try:
            with pa.OSFile(str(self._get_path(key))) as file:
                reader = pa.ipc.open_file(file, options=pa.ipc.IpcReadOptions(use_threads=False))
                batches = list(map(reader.get_batch, batch_indexes.tolist()))
        except OSError:
            return None
        if key in self._sizes:
            self._sizes[key] = self._sizes.pop(key)
        rows, blocks = batch_numbers * BATCH_ROWS + rows % BATCH_ROWS, []
        requested = np.array(columns)
        for index, field in enumerate(reader.schema):
            stored_columns = np.frombuffer(bytes.fromhex(field.name), np.int64)
            nearest = requested.take(requested.searchsorted(stored_columns), mode="clip")
            if len(selected := np.flatnonzero(nearest == stored_columns)):
                values = pa.concat_arrays([batch.column(index).values for batch in batches])
                indexes = convert_to_arrow((selected[:, None] + rows * len(stored_columns)).ravel())
                blocks.append(ColumnBlock(stored_columns[selected], values.take(indexes)))
        return blocks

    def write_file(self, key: Hashable, blocks: list[ColumnBlock]) -> int:
        """Return the size to pass to `record_file`. Any thread may call it."""
        schema = pa.schema(
            (block.columns.tobytes().hex(), pa.list_(block.values.type, len(block.columns)))
            for block in blocks
        )
        path, row_count = self._directory / uuid.uuid4().hex, blocks[0].row_count
        try:
            with pa.OSFile(str(path), "wb") as file, pa.ipc.new_file(file, schema) as writer:
                table = pa.table([_transpose_block(block, row_count) for block in blocks], schema)
                writer.write_table(table, BATCH_ROWS)
            return path.replace(self._get_path(key)).stat().st_size
        except OSError as error:
            logger.warning("cannot write to the row cache in %s: %s", self._directory, error)
            with contextlib.suppress(OSError):
                path.unlink()
            return 0

    def record_file(self, key: Hashable, size: int) -> None:
        size = max(size, MIN_FILE_BYTES)
        self._free_bytes += self._sizes.pop(key, 0) - size
        self._sizes[key] = size
        while self._free_bytes < 0:
            oldest = next(iter(self._sizes))
            self._free_bytes += self._sizes.pop(oldest)
            self._get_path(oldest).unlink(missing_ok=True)

    def _get_path(self, key: Hashable) -> Path:
        return self._directory / hashlib.sha256(repr(key).encode()).hexdigest()


def _transpose_block(block: ColumnBlock, row_count: int) -> pa.FixedSizeListArray:
    indexes = np.arange(len(block.values), dtype=np.int32).reshape(-1, row_count).T.ravel()
    return pa.FixedSizeListArray.from_arrays(block.values.take(convert_to_arrow(indexes)), len(block.columns))
