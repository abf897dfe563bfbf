"""Detects a table file's format from its content, and reads the requested columns.

pyarrow and astropy take long to import, so each is imported only for a file that needs it.
"""

import bz2
import csv
import gzip
import lzma
import re
import sqlite3
import tempfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from skyledger.system.errors import InputError
from skyledger.tables.columns import Request, Table, TableChoiceError, normalize_name
from skyledger.tables.delimited import read_delimited_text
from skyledger.tables.sqlite import read_sqlite

MAX_DECOMPRESSED_BYTES = 4 << 30

_SIGNATURE_BYTES = 1 << 16
_DECOMPRESSORS: dict[bytes, Callable[[Path], Any]] = {
    b"\x1f\x8b": gzip.open,
    b"BZh": bz2.open,
    b"\xfd7zXZ\0": lzma.open,
}
# The first match applies. A file that matches neither these nor the unsupported formats is delimited text.
_FORMATS = {
    "sqlite": rb"SQLite format 3\0",
    "parquet": rb"PAR1",
    "fits": rb"SIMPLE  =",
    "ecsv": rb"# %ECSV",
    "votable": rb"\s*(<\?xml|<!DOCTYPE VOTABLE|(<!--(?s:.*?)-->\s*)?<VOTABLE)",
    "sextractor": rb"#   1 ",
    "ipac": rb"\s*(\\|(\|.*\n)+[^|\n]*[^|\s][^|\n]*(\n|\Z))",
}
_UNSUPPORTED_FORMATS = {
    "a zip archive or an Excel workbook": rb"PK\x03\x04|\xd0\xcf\x11\xe0",
    "a tar archive": rb"(?s:.{257})ustar( {2})?\0",
    "Zstandard compression": rb"\x28\xb5\x2f\xfd",
    "LZ4 compression": rb"\x04\x22\x4d\x18",
    "LZW compression": rb"\x1f\x9d",
    "nested compression": b"|".join(map(re.escape, _DECOMPRESSORS)),
    "HDF5": rb"\x89HDF",
    "Arrow IPC (Feather)": rb"ARROW1",
    "NumPy's format": rb"\x93NUMPY",
    "ASDF": rb"#ASDF ",
    "JSON": rb'\s*(\[\s*)?\{\s*"',
    "HTML": rb"\s*<(?i:!doctype html|html|table)",
    "the CDS format (MRT)": rb"(?s:.*)Byte-by-byte Description",
}


def read_table(
    path: Path,
    column_names: Iterable[str],
    table_name: str | None = None,
    *,
    read_all: bool = False,
    extra_names: re.Pattern[str] | None = None,
    sample_row_count: int = 0,
) -> Table:
    """Read those of `column_names` and `extra_names` that a user's file has, or all. Raises `InputError`."""
    known_names = frozenset(map(normalize_name, column_names)) - {""}
    request = Request(
        known_names,
        table_name,
        read_all or sample_row_count > 0,
        is_output=False,
        extra_names=extra_names,
        sample_row_count=sample_row_count,
    )
    try:
        return read_requested_table(path, request)
    except TableChoiceError as error:
        raise InputError(
            f"{path}: {error}; save one table alone, or set exposures.table for exposures"
        ) from error
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def read_requested_table(path: Path, request: Request) -> Table:
    """Raises `ValueError` or `OSError`."""
    try:
        with _decompress_file(path) as plain_path:
            return replace(_read_plain_file(plain_path, request), path=path)
    except TableChoiceError:
        raise
    except UnicodeDecodeError as error:
        raise ValueError(f"expected UTF-8 text, FITS, Parquet, SQLite or VOTable: {error}") from error
    except (EOFError, gzip.BadGzipFile, lzma.LZMAError, zlib.error) as error:
        raise ValueError(f"the compressed data is truncated or corrupt: {error}") from error
    except (ValueError, NotImplementedError, csv.Error, sqlite3.Error) as error:
        raise ValueError(f"cannot read the table: {error}") from error


def is_larger_when_decoded(path: Path, byte_count: int) -> bool:
    """Return whether the table has over `byte_count` bytes without compression, or that is unknown."""
    if path.stat().st_size > byte_count:
        return True
    signature = _read_signature(path)
    try:
        if magic := next(filter(signature.startswith, _DECOMPRESSORS), None):
            with _DECOMPRESSORS[magic](path) as source:
                content = source.read(byte_count + 1)
            return len(content) > byte_count or content.startswith(_FORMATS["parquet"])
        if signature.startswith(_FORMATS["parquet"]):
            import pyarrow.parquet as pq

            metadata = pq.read_metadata(path)
            groups = map(metadata.row_group, range(metadata.num_row_groups))
            chunks = (group.column(index) for group in groups for index in range(group.num_columns))
            return sum(max(8 * item.num_values, item.total_uncompressed_size) for item in chunks) > byte_count
    except (OSError, ValueError, EOFError, lzma.LZMAError, zlib.error):
        return True  # The reader describes the damage.
    return False


def _read_signature(path: Path) -> bytes:
    with path.open("rb") as file:
        return file.read(_SIGNATURE_BYTES).removeprefix(b"\xef\xbb\xbf")


@contextmanager
def _decompress_file(path: Path) -> Iterator[Path]:
    """Yield `path`, or a temporary file with its decompressed content."""
    signature = _read_signature(path)
    magic = next(filter(signature.startswith, _DECOMPRESSORS), None)
    if magic is None:
        yield path
        return
    with _DECOMPRESSORS[magic](path) as source, tempfile.NamedTemporaryFile() as target:
        while chunk := source.read(1 << 20):
            if target.tell() + len(chunk) > MAX_DECOMPRESSED_BYTES:
                raise ValueError(f"the decompressed size exceeds {MAX_DECOMPRESSED_BYTES} bytes")
            target.write(chunk)
        target.flush()
        yield Path(target.name)


def _detect_format(signature: bytes) -> str:
    for name, pattern in _FORMATS.items():
        if re.match(pattern, signature):
            return name
    for name, pattern in _UNSUPPORTED_FORMATS.items():
        if re.match(pattern, signature):
            raise ValueError(f"{name} is not supported; save it as CSV, ECSV, FITS, Parquet or VOTable")
    return "text"


def _read_plain_file(path: Path, request: Request) -> Table:
    file_format = _detect_format(_read_signature(path))
    if request.table_name is not None and file_format not in ("sqlite", "fits", "votable"):
        raise ValueError("exposures.table is set, but this is not an SQLite, FITS or VOTable file")
    if file_format == "text":
        return read_delimited_text(path, request)
    if file_format == "sqlite":
        return read_sqlite(path, request)
    if file_format == "parquet":
        from skyledger.tables.arrow import read_parquet

        return read_parquet(path, request)
    from skyledger.tables.astropy_formats import read_columns

    columns, keywords = read_columns(path, file_format, request)
    selected = [column for column in columns if request.select_names([column.name])]
    if request.sample_row_count:
        selected = [replace(column, data=column.data[: request.sample_row_count]) for column in selected]
    return Table(path, [column.name for column in columns], selected, keywords=keywords)
