"""Validates what a pipeline returned, and converts it to columns of bytes."""

import contextlib
import struct
from array import array
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, fields
from operator import attrgetter
from pickle import PickleBuffer
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.config.redaction import redact_job_text
from skyledger.formats.catalog import CATALOG_OUTPUT, Leaf
from skyledger.formats.columns import get_value_buffers
from skyledger.formats.rows_header import MAX_OUTPUT_BYTES, TableSummary
from skyledger.pipeline import BatchResult, ExcludeJob, PatchBatch
from skyledger.pipeline.jobs import Batch, ImageBatch
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.software.records import Record
from skyledger.specs.pipeline import StageSpec
from skyledger.system.text import format_type_name
from skyledger.worker.failures import OutputError, ProcessError, check_value_size, format_failure
from skyledger.worker.tables import EncodedTable, TableEncoder, encode_image_jobs

_SIZE = struct.Struct("q")


class ByteColumn(NamedTuple):
    """Cheaper than an Arrow array to create and to concatenate, which matters for results of one job."""

    data: bytes | memoryview  # The concatenated values.
    sizes: bytes  # One native int64 per value.

    def __reduce__(self) -> tuple[Any, ...]:
        """Let a child process send `data` without a copy."""
        return ByteColumn, (PickleBuffer(self.data), self.sizes)


class LeafSummary(NamedTuple):
    """A `Leaf` without its contents. The defaults describe a job without a catalog."""

    row_count: int = 0
    schema_id: int = 0
    dropped_row_count: int = 0
    table_leaves: tuple[tuple[int, int], ...] = ()  # The row count and schema id of each of `tables`.
    table_summaries: tuple[TableSummary, ...] = ()  # Of the catalog, then of each of `tables`.
    # The id of the schema that the leaf was converted to. It may have kept numeric types of its own.
    declared_schema_id: int = 0


@dataclass(slots=True, eq=False)
class Results:
    """Finished attempts of jobs of one lease. The dictionaries of per-job values are keyed by row."""

    indexes: IntArray  # The index in the lease of each row's job.
    outputs: dict[str, ByteColumn] = field(default_factory=dict)
    failures: dict[int, str] = field(default_factory=dict)
    exclusions: dict[int, str] = field(default_factory=dict)
    leaves: dict[int, LeafSummary] = field(default_factory=dict)
    log: str = ""  # The child process's stdout and stderr, if there are `failures`.
    # Each job's duration, if a child process measured it. Otherwise the job's slot time is used.
    duration_s: float = 0.0
    peak_memory_mib: int = 0
    record: Record | None = None  # What the attempts read. None if no job ran, or the stage is synthetic.

    def __reduce__(self) -> tuple[Any, ...]:
        """The default also pickles each field's name."""
        return Results, _get_result_fields(self)

    def add_error(self, row: int, error: object) -> None:
        if isinstance(error, ExcludeJob):
            self.exclusions[row] = redact_job_text(str(error)) or "excluded by the pipeline"
        elif isinstance(error, ProcessError):
            self.failures[row], self.log = format_failure(str(error)), error.log
        else:
            self.failures[row] = format_failure(error)


_get_result_fields = attrgetter(*(item.name for item in fields(Results)))


@dataclass(frozen=True, slots=True)
class ResultConverter:
    """Converts results for jobs of `batch`, which is a whole lease."""

    batch: Batch
    config: StageSpec
    # Takes the bytes of a table's rows in the patch, and raises `ProcessError` if they cannot be encoded.
    check_leaf_size: Callable[[int], None] | None = None

    def convert_job_results(self, indexes: IntArray, returned: Sequence[Any]) -> Results:
        """Convert what each call of a `function` returned or raised."""
        results = Results(indexes)
        no_outputs = dict.fromkeys(self.config.returned_outputs, b"")
        rows = list(returned)
        for row, value in enumerate(rows):
            if type(value) is dict and value.keys() == no_outputs.keys():
                continue
            error = value if isinstance(value, BaseException) else self._find_name_error(value)
            if error is not None:
                results.add_error(row, error)
                rows[row] = no_outputs
        self._convert_outputs(results, {name: [value[name] for value in rows] for name in no_outputs})
        return results

    def convert_whole_batch(self, indexes: IntArray, returned: object) -> Results:
        """Convert what a `batch_function` returned for the jobs at `indexes`."""
        result, rows = parse_batch_result(returned, np.ones(len(indexes), np.bool_))
        if len(rows) != len(indexes):
            raise OutputError("the batch function returned no result for this job")
        return self.convert_batch_result(indexes[rows], result)

    def convert_batch_result(self, indexes: IntArray, returned: BatchResult) -> Results:
        """Raises `OutputError` for a fault that cannot be attributed to one job."""
        results = Results(indexes)
        if returned.errors is not None:
            _validate_column("errors", returned.errors, len(indexes))
            for row, error in enumerate(_convert_to_list(returned.errors)):
                if error is not None:
                    results.add_error(row, error)
        if len(results.failures) + len(results.exclusions) == len(indexes):
            results.outputs = dict.fromkeys(
                self.config.outputs, ByteColumn(b"", _SIZE.pack(0) * len(indexes))
            )
            return results
        if (name_error := self._find_name_error(returned.outputs)) is not None:
            raise name_error
        self._convert_outputs(results, returned.outputs)
        return results

    def _find_name_error(self, outputs: object) -> OutputError | None:
        if not isinstance(outputs, Mapping):
            actual = format_type_name(outputs)
        elif outputs.keys() != set(self.config.returned_outputs):
            actual = f"the outputs {list(outputs)}"
        else:
            return None
        expected = list(self.config.returned_outputs)
        return OutputError(f"the function returned {actual}; expected a dict of {expected}")

    def _convert_outputs(self, results: Results, columns: Mapping[str, Any]) -> None:
        tables, row_count, is_patch = {}, len(results.indexes), isinstance(self.batch, PatchBatch)
        for name in self.config.returned_outputs:
            _validate_column(name, columns[name], row_count)
            if name in self.config.tables or (is_patch and name == CATALOG_OUTPUT):
                tables[name] = _convert_to_list(columns[name])
            elif self.config.command and isinstance(view := columns[name][0], memoryview):
                results.outputs[name] = ByteColumn(view, _SIZE.pack(len(view)))  # No job can change it.
            else:
                results.outputs[name] = _convert_column(results, name, columns[name])
        if tables:
            ended_rows = results.failures.keys() | results.exclusions.keys()
            rows = [row for row in range(row_count) if row not in ended_rows]
            encoded = self._encode_jobs(results, rows, tables)
            results.leaves.update((row, self._summarize_leaves(item)) for row, item in encoded.items())
            for name in dict.fromkeys([*tables, *self.config.tables]):
                results.outputs[name] = join_values(
                    [encoded[row][name].leaf.contents if row in encoded else b"" for row in range(row_count)]
                )

    def _encode_jobs(
        self, results: Results, rows: list[int], tables: dict[str, list[Any]]
    ) -> dict[int, dict[str, EncodedTable]]:
        """Return the tables of each of `rows`, apart from those for which this adds an error."""
        returned = {
            results.indexes.item(row): {name: column[row] for name, column in tables.items()} for row in rows
        }
        if isinstance(self.batch, ImageBatch) and len(rows) > 1:
            with contextlib.suppress(OutputError):  # Each job is then encoded alone, and gets its own error.
                return dict(zip(rows, encode_image_jobs(self.batch, self.config, returned), strict=True))
        encoded = {}
        for row, (index, outputs) in zip(rows, returned.items(), strict=True):
            try:
                encoded[row] = self._encode_job(index, outputs)
            except OutputError as error:
                results.add_error(row, error)
        return encoded

    def _encode_job(self, index: int, outputs: dict[str, Any]) -> dict[str, EncodedTable]:
        if isinstance(self.batch, ImageBatch):
            return encode_image_jobs(self.batch, self.config, {index: outputs})[0]
        return TableEncoder(self.batch, index, self.config, self.check_leaf_size).encode_tables(outputs)

    def _summarize_leaves(self, encoded: dict[str, EncodedTable]) -> LeafSummary:
        catalogs = [encoded[CATALOG_OUTPUT]] if CATALOG_OUTPUT in encoded else []
        others = [encoded[name] for name in self.config.tables]
        leaf = catalogs[0].leaf if catalogs else Leaf(b"", 0, 0)
        return LeafSummary(
            leaf.row_count,
            leaf.schema_id,
            leaf.dropped_row_count,
            tuple((item.leaf.row_count, item.leaf.schema_id) for item in others),
            tuple(item.summary for item in catalogs + others),
        )


def _convert_column(results: Results, name: str, column: Any) -> ByteColumn:
    row_count = len(results.indexes)
    if isinstance(column, np.ndarray) and not column.dtype.hasobject:
        if column.dtype.kind in "SU":
            raise OutputError(
                f"column {name!r} has dtype {column.dtype}, which pads each value to the longest; "
                "return a list of bytes, or rows of uint8 for values of a fixed width"
            )
        if column.nbytes <= MAX_OUTPUT_BYTES * row_count:
            return ByteColumn(column.tobytes(), _SIZE.pack(column.nbytes // row_count) * row_count)
    elif isinstance(column, pa.BinaryArray | pa.LargeBinaryArray | pa.FixedSizeBinaryArray):
        data, offsets = get_value_buffers(column.cast(pa.large_binary()))
        if len(data) <= MAX_OUTPUT_BYTES and not column.null_count:
            return ByteColumn(bytes(data), np.diff(offsets).tobytes())
    values = _convert_to_list(column)
    for row, value in enumerate(values):
        if type(value) is bytes and len(value) <= MAX_OUTPUT_BYTES:
            continue
        values[row] = b""
        if row not in results.failures and row not in results.exclusions:
            try:
                values[row] = _encode_value(value)
            except (ValueError, pa.ArrowException) as error:
                results.add_error(row, OutputError(f"output {name!r}: {error}"))
    return join_values(values)


def join_values(values: Sequence[bytes]) -> ByteColumn:
    return ByteColumn(b"".join(values), array("q", map(len, values)).tobytes())


def parse_batch_result(returned: Any, is_pending: BoolArray) -> tuple[BatchResult, IntArray]:
    """Return a batch function's result, and its distinct indexes, which `is_pending` must all allow."""
    result = returned if isinstance(returned, BatchResult) else BatchResult(returned)
    job_count = len(is_pending)
    indexes = np.arange(job_count) if result.indexes is None else np.array(result.indexes)
    if indexes.shape == (0,):
        return result, indexes.astype(np.int64)
    if indexes.ndim != 1 or indexes.dtype.kind not in "iu":
        raise OutputError(
            f"indexes has dtype {indexes.dtype} and shape {indexes.shape}; expected 1-D integers"
        )
    if result.indexes is not None:
        distinct = set(indexes.tolist())
        if min(distinct) < 0 or max(distinct) >= job_count or len(distinct) < len(indexes):
            raise OutputError("indexes must be distinct, at least 0 and less than len(batch)")
    if np.count_nonzero(is_pending[indexes]) < len(indexes):
        raise OutputError("indexes names a job that was already yielded")
    return result, indexes


def _validate_column(name: str, column: Any, row_count: int) -> None:
    is_array = isinstance(column, np.ndarray) and column.ndim > 0
    if not is_array and not isinstance(column, list | tuple | pa.Array | pa.ChunkedArray):
        raise OutputError(f"column {name!r} is {format_type_name(column)}; expected a list or an array")
    if len(column) != row_count:
        raise OutputError(f"column {name!r} has {len(column)} rows; expected {row_count}, one for each job")


def _convert_to_list(column: Any) -> list[Any]:
    return list(column.to_pylist() if isinstance(column, pa.Array | pa.ChunkedArray) else column)


def _encode_value(value: Any) -> bytes:
    if isinstance(value, pa.Table):
        sink = pa.BufferOutputStream()
        pq.write_table(value, sink, compression="zstd")
        value = sink.getvalue()
    if not isinstance(value, bytes | bytearray | memoryview | pa.Buffer):
        raise ValueError(f"got {format_type_name(value)}; expected bytes or a pyarrow.Table")
    check_value_size(memoryview(value).nbytes)
    return bytes(value)
