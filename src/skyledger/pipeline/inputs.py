"""A patch job's view of its inputs.

The worker fetches and verifies every input before the job starts. A read therefore never waits for the
network and cannot fail, in a child process or on the event loop. Inputs are freed when the call ends.
"""

import contextlib
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any, overload

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from skyledger.formats.columns import get_value_buffers
from skyledger.pipeline.columns import InputColumn
from skyledger.plan.arrays import IntArray

MAX_BATCH_INPUTS = 4096
MAX_BATCH_BYTES = 16 << 20
COPY_PREFIX = "skyledger-input-"


class _InputCopies:
    """Temporary files, which are deleted with this object at the latest."""

    def __init__(self) -> None:
        self._files: dict[tuple[InputColumn, int], IO[bytes]] = {}

    def __reduce__(self) -> tuple[Any, ...]:
        return _InputCopies, ()

    def remove_files(self) -> None:
        while self._files:
            with contextlib.suppress(FileNotFoundError):
                self._files.popitem()[1].close()

    def get_path(self, column: InputColumn, image: int) -> Path:
        if (column, image) not in self._files:
            file = tempfile.NamedTemporaryFile(prefix=COPY_PREFIX)  # noqa: SIM115
            column.copy_value(image, file.name)
            self._files.setdefault((column, image), file)
        return Path(self._files[column, image].name)


@dataclass(frozen=True, slots=True, eq=False)
class InputTable:
    """The distinct images that a group of patch jobs reads, one per row."""

    exposure_id: NDArray[Any]
    detector: NDArray[np.int16]
    band: NDArray[np.str_]
    columns: Mapping[str, InputColumn]
    detector_names: Mapping[int, str] = field(default_factory=dict)  # By `detector`.
    copies: _InputCopies = field(default_factory=_InputCopies)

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
        self._table.get_column(name).copy_value(self._image, path)

    def get_path(self, name: str) -> Path:
        """Return a file with the image job's output `name`. It is read-only and valid until the call ends."""
        column = self._table.get_column(name)
        return column.find_shared_file(self._image) or self._table.copies.get_path(column, self._image)

    def link_to_file(self, name: str, path: str | Path) -> None:
        """Like `copy_to_file`, but a large input becomes a symbolic link to a read-only file."""
        if target := self._table.get_column(name).find_shared_file(self._image):
            Path(path).symlink_to(target)
        else:
            self.copy_to_file(name, path)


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

    def remove_copies(self) -> None:
        """Delete the files that `get_path` created, for every job of the batch."""
        self._table.copies.remove_files()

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
