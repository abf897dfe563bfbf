"""The rows of the exposure table that jobs can read, compressed in chunks that are decoded on demand."""

import zlib
from collections.abc import Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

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
        return {name: column[index] for name, column in self._decode_chunk(chunk).items()}

    def hash_rows(self, exposure_index: IntArray, detector: IntArray) -> IntArray:
        """Return a hash of each image's row, with the columns' names and order, which a job can see."""
        if not self.names:
            return np.zeros(len(detector), np.uint64)
        return self._row_hashes[self._locate_rows(exposure_index, detector)]

    def select_rows(
        self, exposure_index: IntArray, detector: NDArray[np.int16]
    ) -> tuple["ExposureRows", IntArray]:
        """Return a table of the chunks that hold these images' rows, and their exposure indexes in it."""
        if not self.names:
            return self, exposure_index
        rows = self._locate_rows(exposure_index, detector)
        chunks, chunk_indexes = np.unique(rows // _CHUNK_ROWS, return_inverse=True)
        parts = [self.data[self.chunk_offsets[chunk] : self.chunk_offsets[chunk + 1]] for chunk in chunks]
        offsets, data = np.cumsum([0, *map(len, parts)]), np.concatenate([self.data[:0], *parts])
        return ExposureRows(self.names, 1, offsets, data), chunk_indexes * _CHUNK_ROWS + rows % _CHUNK_ROWS

    def keep_exposures(self, exposure_index: IntArray) -> "ExposureRows":
        """Return a table of only these ascending exposures."""
        if not self.names:
            return self
        rows = self._locate_rows(exposure_index[:, None], np.arange(self.rows_per_exposure))
        chunks, indexes = np.unique(rows // _CHUNK_ROWS, return_inverse=True)
        columns: dict[str, list[Any]] = {name: [] for name in self.names}
        for chunk in chunks.tolist():
            for name, values in self._decode_chunk(chunk).items():
                columns[name] += values
        return compress_rows(columns, indexes.reshape(rows.shape) * _CHUNK_ROWS + rows % _CHUNK_ROWS)

    def find_texts(self, texts: Set[str]) -> Iterator[tuple[str, int]]:
        """Yield each cell that is one of `texts`, with its exposure index. It decodes the whole table."""
        for chunk in range(len(self.chunk_offsets) - 1) if texts else ():
            for column in self._decode_chunk(chunk).values():
                for row, value in enumerate(column, chunk * _CHUNK_ROWS):
                    if isinstance(value, str) and value in texts:
                        yield value, row // self.rows_per_exposure

    def _locate_rows(self, exposure_index: IntArray, detector: IntArray) -> IntArray:
        return exposure_index.astype(np.int64) * self.rows_per_exposure + detector % self.rows_per_exposure

    def _decode_chunk(self, chunk: int) -> dict[str, list[Any]]:
        start, stop = self.chunk_offsets[chunk : chunk + 2]
        columns = msgspec.msgpack.decode(zlib.decompress(self.data[start:stop].data))
        return dict(zip(self.names, columns, strict=True))

    @cached_property
    def _row_hashes(self) -> IntArray:
        return self._hash_columns(self.names)

    def _hash_columns(self, names: tuple[str, ...]) -> IntArray:
        encode = msgspec.msgpack.encode
        seed = xxhash.xxh3_64_intdigest(encode(names))
        chunks = map(self._decode_chunk, range(len(self.chunk_offsets) - 1))
        rows = (row for columns in chunks for row in zip(*map(columns.__getitem__, names), strict=True))
        return np.fromiter((xxhash.xxh3_64_intdigest(encode(row), seed) for row in rows), np.uint64)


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
