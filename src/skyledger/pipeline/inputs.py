"""A patch job's view of its inputs.

The worker fetches and verifies every input before the job starts. A read therefore never waits for the
network and cannot fail, in a child process or on the event loop. Inputs are freed when the call ends.
"""

import mmap
import os
import weakref
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, BinaryIO, overload

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from skyledger.formats.columns import build_binary_array, convert_to_arrow, get_value_buffers
from skyledger.plan.arrays import IntArray

MAX_BATCH_INPUTS = 4096
MAX_BATCH_BYTES = 16 << 20


class Spool:
    """A read-only mapping of a temporary file. A child process that unpickles it maps the same file."""

    def __init__(self, descriptor: int, stays_mapped: bool) -> None:
        self._stays_mapped = stays_mapped
        self.descriptor = os.dup(descriptor)
        weakref.finalize(self, os.close, self.descriptor)
        self.mapping = mmap.mmap(self.descriptor, 0, access=mmap.ACCESS_READ)

    def __reduce__(self) -> tuple[Any, ...]:
        return _open_spool, (f"/proc/{os.getpid()}/fd/{self.descriptor}", self._stays_mapped)

    def release_pages(self) -> None:
        """Keep a large file out of the resident set, which batch systems limit."""
        if not self._stays_mapped:
            self.mapping.madvise(mmap.MADV_DONTNEED)


def _open_spool(path: str, stays_mapped: bool) -> Spool:
    with open(path, "rb") as file:
        return Spool(file.fileno(), stays_mapped)


class InputColumn:
    """One output of many images. Image `i` has value `value_indexes[i]` of those that `offsets` delimit."""

    def __init__(self, data: bytearray | Spool, offsets: IntArray, value_indexes: IntArray) -> None:
        self._data = data
        self._offsets = offsets
        self._value_indexes = value_indexes
        self._buffer = data.mapping if isinstance(data, Spool) else data
        self._values = build_binary_array(self._buffer, offsets)
        self.sizes = np.diff(offsets)[value_indexes]

    def __reduce__(self) -> tuple[Any, ...]:
        return InputColumn, (self._data, self._offsets, self._value_indexes)

    def read_value(self, image: int) -> bytes:
        value = bytes(self._view_value(image))
        self._release_pages()
        return value

    def write_value(self, image: int, file: BinaryIO) -> None:
        view = self._view_value(image)
        for start in range(0, len(view), MAX_BATCH_BYTES):
            file.write(view[start : start + MAX_BATCH_BYTES])
            self._release_pages()

    def read_values(self, images: IntArray) -> pa.LargeBinaryArray:
        values = self._values.take(convert_to_arrow(self._value_indexes.take(images)))
        self._release_pages()
        return values

    def _view_value(self, image: int) -> memoryview:
        index = self._value_indexes.item(image)
        return memoryview(self._buffer)[self._offsets.item(index) : self._offsets.item(index + 1)]

    def _release_pages(self) -> None:
        if isinstance(self._data, Spool):
            self._data.release_pages()


@dataclass(frozen=True, slots=True, eq=False)
class InputTable:
    """The distinct images that a group of patch jobs reads, one per row."""

    exposure_id: NDArray[Any]
    detector: NDArray[np.int16]
    band: NDArray[np.str_]
    columns: Mapping[str, InputColumn]
    detector_names: Mapping[int, str] = field(default_factory=dict)  # By `detector`.

    def get_column(self, name: str) -> InputColumn:
        if name not in self.columns:
            raise LookupError(f"{name!r} is not in pipeline.patch.inputs = {list(self.columns)}")
        return self.columns[name]


@dataclass(slots=True, eq=False)
class PatchInput:
    """One detector image that overlaps the patch."""

    exposure_id: int | str
    detector: int
    band: str
    _table: InputTable = field(repr=False)
    _image: int = field(repr=False)

    @property
    def detector_name(self) -> str:
        return self._table.detector_names.get(self.detector, "")

    def read(self, name: str) -> bytes:
        """Return the image job's output `name`."""
        return self._table.get_column(name).read_value(self._image)

    def copy_to_file(self, name: str, path: str | Path) -> None:
        """Write the image job's output `name` to `path`, without holding all of it in memory."""
        with open(path, "wb") as file:
            self._table.get_column(name).write_value(self._image, file)


@dataclass(frozen=True, slots=True, eq=False)
class InputBatch:
    """Consecutive inputs of a patch job, as columns."""

    exposure_id: NDArray[Any]
    detector: NDArray[np.int16]
    band: NDArray[np.str_]
    data: pa.LargeBinaryArray

    def __len__(self) -> int:
        return len(self.detector)

    def view_data(self, dtype: DTypeLike) -> NDArray[Any]:
        """Return the concatenated values of `data` as a one-dimensional array, without a copy."""
        return np.frombuffer(get_value_buffers(self.data)[0], dtype)


class PatchInputs(Sequence[PatchInput]):
    """The rows `images` of `table`. Items are created on access."""

    def __init__(self, table: InputTable, images: IntArray) -> None:
        self._table = table
        self._images = images

    def __len__(self) -> int:
        return len(self._images)

    @overload
    def __getitem__(self, index: int) -> PatchInput: ...

    @overload
    def __getitem__(self, index: slice) -> "PatchInputs": ...

    def __getitem__(self, index: int | slice) -> "PatchInput | PatchInputs":
        table = self._table
        if isinstance(index, slice):
            return PatchInputs(table, self._images[index])
        image = self._images.item(index)
        return PatchInput(
            table.exposure_id.item(image), table.detector.item(image), table.band.item(image), table, image
        )

    def read_batches(self, name: str) -> Iterator[InputBatch]:
        table, remaining = self._table, self._images
        column = table.get_column(name)
        while len(remaining):
            cumulative_sizes = column.sizes.take(remaining[:MAX_BATCH_INPUTS]).cumsum()
            input_count = max(1, int(cumulative_sizes.searchsorted(MAX_BATCH_BYTES, "right")))
            images, remaining = remaining[:input_count], remaining[input_count:]
            yield InputBatch(
                table.exposure_id.take(images),
                table.detector.take(images),
                table.band.take(images),
                column.read_values(images),
            )
