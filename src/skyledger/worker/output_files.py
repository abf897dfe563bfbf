"""Reads outputs that a command wrote to files, or that a function returned as paths."""

import pickle
import subprocess
import sys
from pathlib import Path

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.rows_header import MAX_OUTPUT_BYTES
from skyledger.pipeline.catalog_files import read_catalog
from skyledger.pipeline.catalog_types import resolve_column_types
from skyledger.specs.pipeline import StageSpec
from skyledger.tables.strict_warnings import monitor_filters
from skyledger.worker.failures import OutputError


def read_output_file(config: StageSpec, stage_name: str, name: str, path: Path) -> bytes | pa.Table:
    """Raises `OutputError`."""
    try:
        if not path.is_file():
            subject = "the command exited with code 0" if config.command else "the function returned a path"
            raise ValueError(f"{subject}, but wrote no file {path.name!r}")
        if (size := path.stat().st_size) > MAX_OUTPUT_BYTES:
            raise ValueError(f"got {size} bytes; the limit is {MAX_OUTPUT_BYTES}")
        if size == config.max_file_bytes + 1:  # The writer has ignored the error of `RLIMIT_FSIZE`.
            raise ValueError(f"the file exceeds max_file_bytes = {config.max_file_bytes}")
        if stage_name == "patch" and name in (CATALOG_OUTPUT, *config.tables):
            return _read_table(path, resolve_column_types(config, name))
        return path.read_bytes()
    except (OSError, ValueError) as error:
        raise OutputError(f"output {name!r}: {error}") from error


def _read_table(path: Path, types: dict[str, pa.DataType]) -> pa.Table:
    """A reader reports a changed value only as a warning, and any thread can replace the warning filters."""
    with monitor_filters() as monitor:
        try:
            table = read_catalog(path, types)
        except ValueError:
            if not monitor.has_changed:
                raise
    return _read_in_subprocess(path, types) if monitor.has_changed else table


def _read_in_subprocess(path: Path, types: dict[str, pa.DataType]) -> pa.Table:
    script = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import serve_read; serve_read()"
    command = [sys.executable, "-c", script, *map(str, sys.path)]
    process = subprocess.run(command, input=pickle.dumps((path, types)), stdout=subprocess.PIPE, check=False)
    if process.returncode:
        raise ValueError(str(subprocess.CalledProcessError(process.returncode, "serve_read")))
    if isinstance(result := pickle.loads(process.stdout), str):
        raise ValueError(result)
    return result


def serve_read() -> None:
    """Answer `_read_in_subprocess` with a table, or with the message of an error."""
    try:
        result = read_catalog(*pickle.load(sys.stdin.buffer))
    except (OSError, ValueError) as error:
        result = str(error)
    pickle.dump(result, sys.stdout.buffer)
