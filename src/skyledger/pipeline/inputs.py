"""A patch job's view of its inputs.

The worker fetches and verifies every input before the job starts. A read therefore never waits for the
network and cannot fail, in a child process or on the event loop. Inputs are freed when the call ends.
"""

import contextlib
import os
import secrets
import shutil
import tempfile
import threading
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, ClassVar, overload

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from skyledger.formats.columns import get_value_buffers
from skyledger.pipeline.columns import InputColumn
from skyledger.plan.arrays import IntArray

MAX_BATCH_INPUTS = 4096
MAX_BATCH_BYTES = 16 << 20


class InputCopies:
    """The input files of one job. No other job has them, so it may change them."""

    parent_directory: ClassVar[str | None] = None  # None means TMPDIR.

    def __init__(self, directory: str = "") -> None:
        self.error: OSError | None = None  # The reason why a file could not be created.
        self.failed_bytes = 0  # The size of that file.
        self._paths: dict[tuple[InputColumn, int], Path] = {}
        # It is named before its first use, so that the processes of a job's pool share it.
        # A job may write further files beside those of `get_path`.
        self._directory = (
            directory or f"{self.parent_directory or tempfile.gettempdir()}/{secrets.token_hex(8)}"
        )
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[Any, ...]:
        return InputCopies, (self._directory if self.parent_directory else "",)

    def create_file(self, column: InputColumn, image: int, path: Path) -> None:
        column.lend_copy(image, path)
        path.chmod(0o644)
        self._paths[column, image] = path

    def get_path(self, column: InputColumn, image: int) -> Path:
        try:
            with self._lock:
                if (column, image) not in self._paths:
                    Path(self._directory).mkdir(0o700, exist_ok=True)
                    descriptor, path = tempfile.mkstemp(prefix="input-", dir=self._directory)
                    os.close(descriptor)
                    self.create_file(column, image, Path(path))
        except OSError as error:
            self.error, self.failed_bytes = error, column.sizes.item(image)
            raise
        return self._paths[column, image]

    def remove_files(self) -> None:
        while self._paths:
            (column, image), path = self._paths.popitem()
            with contextlib.suppress(OSError):  # The job may have removed it.
                column.reclaim_copy(image, path)
        if os.path.lexists(self._directory):
            shutil.rmtree(self._directory, ignore_errors=True)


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
    _copies: InputCopies = field(repr=False)

    @property
    def detector_name(self) -> str:
        return self._table.detector_names.get(self.detector, "")

    def read(self, name: str) -> bytes:
        """Return the image job's output `name`."""
        return self._table.get_column(name).read_value(self._image)

    def copy_to_file(self, name: str, path: str | Path) -> None:
        """Write the image job's output `name` to `path`, without holding all of it in memory."""
        self._table.get_column(name).copy_value(self._image, path)

    link_to_file = copy_to_file

    def get_path(self, name: str) -> Path:
        """Return this job's own file with the image job's output `name`. It is valid until the job ends."""
        return self._copies.get_path(self._table.get_column(name), self._image)

    def stage_file(self, name: str, path: Path) -> None:
        """Create the file of `get_path` at `path`, which is in the job's directory."""
        self._copies.create_file(self._table.get_column(name), self._image, path)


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

    def __init__(self, table: InputTable, images: IntArray, copies: InputCopies | None = None) -> None:
        self.copies = copies or InputCopies()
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
            return PatchInputs(table, self._images[index], self.copies)
        image = self._images.item(index)
        key = table.exposure_id.item(image), table.detector.item(image), table.band.item(image)
        return PatchInput(*key, table, image, self.copies)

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
