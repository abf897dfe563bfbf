"""Reads outputs that a command wrote to files, or that a function returned as paths."""

from pathlib import Path

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.rows_header import MAX_OUTPUT_BYTES
from skyledger.pipeline.catalog_files import read_catalog
from skyledger.pipeline.catalog_types import resolve_column_types
from skyledger.specs.pipeline import StageSpec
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
            return read_catalog(path, resolve_column_types(config, name))
        return path.read_bytes()
    except (OSError, ValueError) as error:
        raise OutputError(f"output {name!r}: {error}") from error
