"""Reads outputs that a command wrote to files, or that a function returned as paths."""

import pickle
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.rows_header import MAX_OUTPUT_BYTES
from skyledger.pipeline.catalog_files import RowKey, read_catalog
from skyledger.pipeline.catalog_types import resolve_column_types
from skyledger.pipeline.jobs import Batch, ImageBatch, PatchBatch
from skyledger.specs.pipeline import StageSpec
from skyledger.system.procfs import maximize_oom_score
from skyledger.system.streams import buffer_standard_output
from skyledger.tables.reader import is_larger_when_decoded
from skyledger.tables.strict_warnings import monitor_filters
from skyledger.worker.buffer_pool import MIN_POOLED_BYTES, OUTPUT_BUFFERS
from skyledger.worker.failures import OutputError

MAX_IN_PROCESS_TABLE_BYTES = 16 << 20  # Parsing takes up to ten times a table's decoded size.
LOCATING_BYTES_PER_ROW = 128  # The temporary arrays of `locate_rows`.


def read_output_file(
    config: StageSpec,
    batch: Batch,
    name: str,
    path: Path,
    check_table_size: Callable[[int], None] | None = None,
) -> bytes | memoryview | pa.Table:
    """Raises `OutputError`. With `check_table_size`, a large table is parsed by a child and checked first."""
    try:
        if not path.is_file():
            subject = "the command exited with code 0" if config.command else "the function returned a path"
            raise ValueError(f"{subject}, but wrote no file {path.name!r}")
        if (size := path.stat().st_size) > MAX_OUTPUT_BYTES:
            raise ValueError(f"got {size} bytes; the limit is {MAX_OUTPUT_BYTES}")
        if size == config.max_file_bytes + 1:  # The writer has ignored the error of `RLIMIT_FSIZE`.
            raise ValueError(f"the file exceeds max_file_bytes = {config.max_file_bytes}")
        if name in config.tables or (isinstance(batch, PatchBatch) and name == CATALOG_OUTPUT):
            types, row_key = resolve_column_types(config, name), _get_row_key(batch, name)
            if check_table_size and is_larger_when_decoded(path, MAX_IN_PROCESS_TABLE_BYTES):
                return _read_in_subprocess(path, types, row_key, check_table_size)
            return _read_table(path, types, row_key)
        return _read_pooled(path, size) if config.command and size >= MIN_POOLED_BYTES else path.read_bytes()
    except (OSError, ValueError) as error:
        raise OutputError(f"output {name!r}: {error}") from error


def _get_row_key(batch: Batch, name: str) -> RowKey:
    if isinstance(batch, PatchBatch):
        return RowKey.POSITION if name == CATALOG_OUTPUT else RowKey.OBJECT
    return RowKey.POSITION if isinstance(batch, ImageBatch) else RowKey.NONE


def _read_pooled(path: Path, size: int) -> memoryview:
    with path.open("rb") as file:
        if file.readinto(buffer := OUTPUT_BUFFERS.allocate_buffer(size)) != size or file.read(1):
            raise ValueError(f"the size of {path.name!r} changed after the command had exited")
    return buffer


def _read_table(path: Path, types: dict[str, pa.DataType], row_key: RowKey) -> pa.Table:
    """A reader reports a changed value only as a warning, and any thread can replace the warning filters."""
    with monitor_filters() as monitor:
        try:
            table = read_catalog(path, types, row_key)
        except ValueError:
            if not monitor.has_changed:
                raise
    return _read_in_subprocess(path, types, row_key) if monitor.has_changed else table


def _read_in_subprocess(
    path: Path,
    types: dict[str, pa.DataType],
    row_key: RowKey,
    check_table_size: Callable[[int], None] | None = None,
) -> pa.Table:
    script = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import serve_read; serve_read()"
    command = [sys.executable, "-c", script, *map(str, sys.path)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin and process.stdout
        try:
            with process.stdin:
                pickle.dump((path, types, row_key), process.stdin)
            if isinstance(reply := pickle.load(process.stdout), str):
                raise ValueError(reply)
            if check_table_size:
                check_table_size(reply)
            return pickle.load(process.stdout)
        except (EOFError, pickle.UnpicklingError) as error:
            cause = ", as when memory runs out" if process.wait() == -signal.SIGKILL else ""
            raise ValueError(f"the table's reader ended with code {process.returncode}{cause}") from error
        finally:
            process.kill()


def serve_read() -> None:
    """Answer `_read_in_subprocess` with a table's size and the table, or with the message of an error."""
    maximize_oom_score()
    buffer_standard_output()
    try:
        table = read_catalog(*pickle.load(sys.stdin.buffer))
    except (OSError, ValueError, MemoryError) as error:
        pickle.dump(str(error) or repr(error), sys.stdout.buffer)
        return
    pa.default_memory_pool().release_unused()
    # The caller requires twice the size: the table, and a cast copy or the arrays that locate its rows.
    size = max(table.nbytes, (table.nbytes + LOCATING_BYTES_PER_ROW * table.num_rows) // 2)
    for reply in (size, table):
        pickle.dump(reply, sys.stdout.buffer, pickle.HIGHEST_PROTOCOL)
        sys.stdout.buffer.flush()
