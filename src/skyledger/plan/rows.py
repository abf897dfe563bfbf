"""The rows of the exposure table that jobs can read, compressed in chunks that are decoded on demand."""

import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np

from skyledger.plan.arrays import IntArray

# Part of the plan format. Jobs run in sky order, so consecutive jobs rarely share a chunk.
_CHUNK_ROWS = 32


@dataclass(frozen=True, eq=False)
class ExposureRows:
    """Rows in (exposure, detector) order. A chunk is a deflated MessagePack array of columns."""

    names: tuple[str, ...] = ()
    rows_per_exposure: int = 1  # 1, or the camera's detector count.
    chunk_offsets: IntArray = field(default_factory=lambda: np.zeros(1, np.int64))
    data: np.ndarray[Any, np.dtype[np.uint8]] = field(default_factory=lambda: np.empty(0, np.uint8))

    def get_row(self, exposure_index: int, detector: int) -> dict[str, Any]:
        if not self.names:
            return {}
        row = exposure_index * self.rows_per_exposure + detector % self.rows_per_exposure
        chunk, index = divmod(row, _CHUNK_ROWS)
        start, stop = self.chunk_offsets[chunk : chunk + 2]
        columns = msgspec.msgpack.decode(zlib.decompress(self.data[start:stop].data))
        return {name: column[index] for name, column in zip(self.names, columns, strict=True)}


def compress_rows(columns: Mapping[str, Sequence[Any]], row_indexes: IntArray) -> ExposureRows:
    """Keep the rows at `row_indexes`, which has the shape (exposure, rows per exposure)."""
    if not columns:
        return ExposureRows()
    ordered = [np.array(values, object)[row_indexes.ravel()].tolist() for values in columns.values()]
    chunks = [
        zlib.compress(msgspec.msgpack.encode([values[start : start + _CHUNK_ROWS] for values in ordered]), 1)
        for start in range(0, row_indexes.size, _CHUNK_ROWS)
    ]
    offsets = np.cumsum([0, *map(len, chunks)])
    return ExposureRows(
        tuple(columns), row_indexes.shape[1], offsets, np.frombuffer(b"".join(chunks), np.uint8)
    )
