"""A manifest's columns for external inputs: `external_NAME_path`, `_sha256`, `_size` and others."""

import hashlib
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_arrow, convert_to_numpy, encode_strings, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import ExternalFile

KEY_DTYPE = np.dtype("V16")
_PATH_COLUMN = re.compile(r"external_(\w+)_path")
_REDUNDANT_SEGMENTS = re.compile(r"/(\.?/)+")
_COMPARED_FIELDS = ("sha256", "size", "signature", "target")
_NO_FILE = ExternalFile("", bytes(32), 0)


def build_external_columns(jobs: Sequence[Mapping[str, ExternalFile]]) -> dict[str, pa.Array]:
    """A job's values are null if it did not run, or if its pipeline version does not declare the name."""
    columns = {}
    for name in sorted(set[str]().union(*jobs)):
        files = [job.get(name, _NO_FILE) for job in jobs]
        is_null = np.array([file is _NO_FILE for file in files])
        paths = [file.path for file in files]
        digests = np.frombuffer(b"".join(file.sha256 for file in files), DIGEST_DTYPE)
        columns[f"external_{name}_path"] = encode_strings(np.arange(len(paths)), paths, is_null)
        columns[f"external_{name}_sha256"] = convert_to_arrow(digests, is_null)
        columns[f"external_{name}_size"] = convert_to_arrow(np.array([file.size for file in files]), is_null)
        columns[f"external_{name}_signature"] = convert_to_arrow(
            np.array([file.signature or 0 for file in files], np.int64),
            np.array([file.signature is None for file in files]),
        )
        columns[f"external_{name}_key"] = convert_to_arrow(
            np.array([file.key or b"" for file in files], KEY_DTYPE),
            np.array([file.key is None for file in files]),
        )
        if any(targets := [file.target or "" for file in files]):
            columns[f"external_{name}_target"] = encode_strings(
                np.arange(len(targets)), targets, np.array([not target for target in targets])
            )
    return columns


def read_external_files(row: Mapping[str, Any]) -> dict[str, ExternalFile]:
    return {
        name: ExternalFile(*(row[f"external_{name}_{field}"] for field in ("path", "sha256", "size")))
        for name in _list_names(row)
        if row[f"external_{name}_path"] is not None
    }


def read_file_contents(table: pa.Table, jobs: IntArray) -> list[dict[str, ExternalFile]]:
    """Return the digest, size, signature and link target of each external input of `jobs`."""
    files: list[dict[str, ExternalFile]] = [{} for _ in jobs]
    for name in _list_names(table.column_names):
        fields = [item for item in _COMPARED_FIELDS if f"external_{name}_{item}" in table.column_names]
        rows = table.select([f"external_{name}_{item}" for item in fields]).take(convert_to_arrow(jobs))
        for job_files, *values in zip(files, *rows.to_pydict().values(), strict=True):
            if values[0] is not None:
                job_files[name] = ExternalFile("", **dict(zip(fields, values, strict=True)))
    return files


def normalize_path(path: str) -> str:
    """Remove repeated slashes and ".". The meaning of ".." depends on symbolic links, so it stays."""
    return _REDUNDANT_SEGMENTS.sub("/", path) if "//" in path or "/./" in path else path


def compute_file_key(paths: Iterable[str]) -> bytes:
    """`paths` are those of one file at all sites."""
    text = "\0".join(sorted(set(map(normalize_path, paths))))
    return hashlib.sha256(text.encode()).digest()[: KEY_DTYPE.itemsize]


def list_external_columns(columns: Sequence[str]) -> list[str]:
    fields = "path", "key", *_COMPARED_FIELDS
    names = {f"external_{name}_{field}" for name in _list_names(columns) for field in fields}
    return list(filter(names.__contains__, columns))


def list_search_columns(columns: Iterable[str], key: str) -> list[str]:
    """Return those of `columns` that can contain `key`, which is an absolute path or a hexadecimal digest."""
    return [f"external_{name}_{'path' if key.startswith('/') else 'sha256'}" for name in _list_names(columns)]


def find_file_readers(table: pa.Table, key: str) -> list[int]:
    """Return the ascending jobs that read the file. `table` has the columns of `list_search_columns`."""
    jobs: set[int] = set()
    for column in table.columns:
        if key.startswith("/"):
            jobs.update(job for job, path in enumerate(column.to_pylist()) if path == key)
        else:
            is_match = convert_to_numpy(column, DIGEST_DTYPE) == np.void(bytes.fromhex(key))
            jobs.update(np.flatnonzero(is_match & ~get_null_mask(column)).tolist())
    return sorted(jobs)


def _list_names(columns: Iterable[str]) -> list[str]:
    return [match[1] for match in map(_PATH_COLUMN.fullmatch, columns) if match]
