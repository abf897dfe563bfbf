"""A job's view of its inputs.

The worker fetches and verifies every input before the job starts. A read therefore never waits for the
network and cannot fail, in a child process or on the event loop. Inputs are freed when the call ends.
Only inputs that would not fit under TMPDIR are fetched as they are read.
"""

import contextlib
import os
import secrets
import shutil
import tempfile
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, ClassVar, NamedTuple, overload

import numpy as np
import pyarrow as pa
from numpy.typing import DTypeLike, NDArray

from skyledger.formats.catalog import decode_table
from skyledger.formats.columns import get_value_buffers
from skyledger.pipeline.columns import InputColumn
from skyledger.plan.arrays import IntArray
from skyledger.tables.arrow import attach_column_metadata

MAX_BATCH_INPUTS = 4096
MAX_BATCH_BYTES = 16 << 20


class InputCopies:
    """The input files of one job. No other job has them, so it may change them."""

    parent_directory: ClassVar[str | None] = None  # None means TMPDIR.

    def __init__(self, directory: str = "") -> None:
        self.error: OSError | None = None  # The reason why a file could not be created.
        self.failed_bytes = 0  # The size of that file.
        self._paths: dict[tuple[InputColumn, int], Path] = {}
        # A child names it before its first use, so that the processes of a job's pool share it.
        # A worker cannot: `gettempdir` may create a file, which `in_worker` forbids.
        # A job may write further files beside those of `get_path`.
        self._directory = directory or (self._choose_directory() if self.parent_directory else "")
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[Any, ...]:
        return InputCopies, (self._directory if self.parent_directory else "",)

    def create_file(self, column: InputColumn, image: int, path: Path) -> None:
        column.create_copy(image, path)
        path.chmod(0o644)
        self._paths[column, image] = path

    def get_path(self, column: InputColumn, image: int) -> Path:
        try:
            with self._lock:
                known_path = self._paths.get((column, image))
                if not (known_path and known_path.exists()):  # The job may have removed or renamed it.
                    self._directory = self._directory or self._choose_directory()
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

    def _choose_directory(self) -> str:
        return f"{self.parent_directory or tempfile.gettempdir()}/{secrets.token_hex(8)}"


@dataclass(frozen=True, slots=True, eq=False)
class InputTable:
    """The distinct jobs of one source stage that a lease reads, one per row.

    A key column is None if the source's dimension lacks that key.
    """

    exposure_id: NDArray[Any] | None
    detector: NDArray[np.int16] | None
    band: NDArray[np.str_] | None
    columns: dict[str, InputColumn]  # By output name.
    detector_names: Mapping[int, str] = field(default_factory=dict)  # By `detector`.
    patch: NDArray[np.int64] | None = None
    stage: str = "image"
    empty_schemas: Mapping[str, pa.Schema] = field(default_factory=dict)  # By output name.

    @property
    def keys(self) -> tuple[NDArray[Any] | None, ...]:
        return self.exposure_id, self.detector, self.band, self.patch

    def get_column(self, name: str | None) -> InputColumn:
        if name not in self.columns:
            raise LookupError(
                f"{name!r} is not in the stage's inputs from {self.stage!r}, which are {list(self.columns)}"
            )
        return self.columns[name]

    def read_batches(self, name: str | None, rows: IntArray) -> Iterator["InputBatch"]:
        column = self.get_column(name)
        while len(rows):
            cumulative_sizes = column.sizes.take(rows[:MAX_BATCH_INPUTS]).cumsum()
            input_count = max(1, int(cumulative_sizes.searchsorted(MAX_BATCH_BYTES, "right")))
            batch_rows, rows = rows[:input_count], rows[input_count:]
            keys = (None if key is None else key.take(batch_rows) for key in self.keys)
            yield InputBatch(column.read_values(batch_rows), *keys)


@dataclass(slots=True, eq=False)
class JobInput:
    """One job of a source stage. A key is None if that stage's dimension lacks it.

    The default of `name` is the OUTPUT of `job.inputs["STAGE.OUTPUT"]`. Any other input from STAGE is valid.
    """

    exposure_id: Any  # An int or a str.
    detector: Any
    band: Any
    patch: Any
    _inputs: "InputSequence" = field(repr=False)
    _row: int = field(repr=False)

    @property
    def detector_name(self) -> str:
        return self._inputs.table.detector_names.get(self.detector, "")

    def read(self, name: str | None = None) -> bytes:
        return self._inputs.get_column(name).read_value(self._row)

    def read_table(self, name: str | None = None) -> pa.Table:
        """Decode an output that was returned as a table.

        A catalog without rows has the added and declared columns. Any other such table has none.
        """
        if contents := self.read(name):
            return attach_column_metadata(decode_table(contents))
        schema = self._inputs.table.empty_schemas.get(name or self._inputs.output or "")
        return pa.table({}) if schema is None else schema.empty_table()

    def copy_to_file(self, name: str, path: str | Path) -> None:
        """Write the output to `path`, without holding all of it in memory."""
        self._inputs.get_column(name).copy_value(self._row, path)

    link_to_file = copy_to_file

    def get_path(self, name: str | None = None) -> Path:
        """Return this job's own file with the output. It is valid until the job ends."""
        return self._inputs.copies.get_path(self._inputs.get_column(name), self._row)

    def stage_file(self, name: str, path: Path) -> None:
        """Create the file of `get_path` at `path`, which is in the job's directory."""
        self._inputs.copies.create_file(self._inputs.get_column(name), self._row, path)


@dataclass(frozen=True, slots=True, eq=False)
class InputBatch:
    """Consecutive inputs of a job, as columns. A key is None if the source's dimension lacks it."""

    data: pa.LargeBinaryArray
    exposure_id: Any = None
    detector: Any = None
    band: Any = None
    patch: Any = None

    def __len__(self) -> int:
        return len(self.data)

    def view_data(self, dtype: DTypeLike) -> NDArray[Any]:
        """Return the concatenated values of `data` as a one-dimensional array, without a copy."""
        return np.frombuffer(get_value_buffers(self.data)[0], dtype)


@dataclass(slots=True, eq=False, repr=False)
class InputSequence(Sequence[JobInput]):
    """The `rows` of `table`. Items are created on access."""

    table: InputTable
    rows: IntArray
    copies: InputCopies
    output: str | None = None  # The default name for reads.

    def __len__(self) -> int:
        return len(self.rows)

    @overload
    def __getitem__(self, index: int) -> JobInput: ...

    @overload
    def __getitem__(self, index: slice | str) -> "InputSequence": ...

    def __getitem__(self, index: int | slice | str) -> "JobInput | InputSequence":
        """In the two-stage shorthand, `job.inputs` is this sequence, so it accepts "STAGE.OUTPUT" too."""
        if isinstance(index, str):
            return JobInputs([(self.table, self.rows)], self.copies)[index]
        if isinstance(index, slice):
            return InputSequence(self.table, self.rows[index], self.copies, self.output)
        row = self.rows.item(index)
        exposure_id, detector, band, patch = self.table.keys
        return JobInput(
            None if exposure_id is None else exposure_id.item(row),
            None if detector is None else detector.item(row),
            None if band is None else band.item(row),
            None if patch is None else patch.item(row),
            self,
            row,
        )

    def get_column(self, name: str | None) -> InputColumn:
        return self.table.get_column(name or self.output)

    def read_batches(self, name: str | None = None) -> Iterator[InputBatch]:
        """Stream an output of all items, in order and in batches of bounded size."""
        return self.table.read_batches(name or self.output, self.rows)


class JobInputs(Mapping[str, InputSequence]):
    """One job's inputs, by "STAGE.OUTPUT"."""

    def __init__(self, sources: Iterable[tuple[InputTable, IntArray]], copies: InputCopies) -> None:
        self._inputs = {
            f"{table.stage}.{name}": InputSequence(table, rows, copies, name)
            for table, rows in sources
            for name in table.columns
        }

    def __len__(self) -> int:
        return len(self._inputs)

    def __iter__(self) -> Iterator[str]:
        return iter(self._inputs)

    def __getitem__(self, name: str) -> InputSequence:
        if name not in self._inputs:
            raise KeyError(f"{name!r} is not in the stage's inputs = {list(self._inputs)}")
        return self._inputs[name]

    def read_batches(self, name: str) -> Iterator[InputBatch]:
        return self[name].read_batches()


class SourceInputs(NamedTuple):
    """What the jobs of a batch read from one source stage."""

    table: InputTable
    job_rows: Sequence[IntArray] | None  # None for a survey stage, whose only row every job reads.
    shared_digest: bytes = b""  # The input digest of that row.

    def get_rows(self, index: int) -> IntArray:
        return np.zeros(1, np.int64) if self.job_rows is None else self.job_rows[index]

    def select_jobs(self, indexes: IntArray) -> "SourceInputs":
        if (job_rows := self.job_rows) is None:
            return self
        return SourceInputs(self.table, [job_rows[index] for index in indexes.tolist()])


@dataclass(slots=True, eq=False, repr=False)
class BatchInputs(Sequence[Any]):
    """Item `i` is the `inputs` of the batch's job `i`, and is created on access."""

    sources: Sequence[SourceInputs]
    job_numbers: IntArray  # Identify the jobs in `copies`, which all selections of a batch share.
    is_shorthand: bool = False  # Whether an item is the only source's `InputSequence`, and not `JobInputs`.
    copies: dict[int, InputCopies] = field(default_factory=dict)

    def __post_init__(self) -> None:
        """In a child, a pool may fork before any access. Only shared inputs are not worth a name per job."""
        if InputCopies.parent_directory and any(source.job_rows for source in self.sources):
            for number in self.job_numbers.tolist():
                self._open_copies(number)

    def __reduce__(self) -> tuple[Any, ...]:
        """The processes of a job's pool share its directories of copies. A worker's child has its own."""
        numbers = self.job_numbers.tolist() if InputCopies.parent_directory else ()
        copies = {number: self._open_copies(number) for number in numbers}
        return BatchInputs, (self.sources, self.job_numbers, self.is_shorthand, copies)

    def __len__(self) -> int:
        return len(self.job_numbers)

    def __getitem__(self, index: int | slice | str) -> Any:
        """The index "STAGE.OUTPUT" selects that input of every job."""
        if isinstance(index, str):
            return [inputs[index] for inputs in self]
        if isinstance(index, slice):
            return self.select_jobs(np.arange(len(self))[index])
        copies = self._open_copies(self.job_numbers.item(index))
        sources = [(source.table, source.get_rows(index)) for source in self.sources]
        return InputSequence(*sources[0], copies) if self.is_shorthand else JobInputs(sources, copies)

    def select_jobs(self, indexes: IntArray) -> "BatchInputs":
        if not self.sources:
            return self
        sources = [source.select_jobs(indexes) for source in self.sources]
        return BatchInputs(sources, self.job_numbers[indexes], self.is_shorthand, self.copies)

    def list_copies(self, indexes: IntArray) -> list[tuple[int, InputCopies]]:
        """Return the position in `indexes` and the copies of each job whose inputs have been accessed."""
        numbers = self.job_numbers[indexes].tolist() if self.copies else ()
        return [(row, self.copies[number]) for row, number in enumerate(numbers) if number in self.copies]

    def remove_copies(self, indexes: IntArray) -> None:
        for _, copies in self.list_copies(indexes):
            copies.remove_files()

    def _open_copies(self, job_number: int) -> InputCopies:
        return self.copies.get(job_number) or self.copies.setdefault(job_number, InputCopies())


NO_INPUTS = BatchInputs((), np.arange(0))
