"""Hashes every file of an export, and compares the digests with expected ones."""

import functools
import hashlib
import os
import re
from collections.abc import Mapping
from concurrent.futures import Executor
from pathlib import Path

from skyledger.release.layout import CHECKSUMS_PATH
from skyledger.store.concurrency import split_batches

_CHECKSUM_LINE = re.compile(rb"([0-9a-f]{64})  ([^\n]+)\n")
_READ_BYTES = 1 << 18
_TASK_COST = 16 << 20
_COST_PER_FILE = 32 << 10  # Opening a file takes about as long as hashing this many bytes.


def list_files(directory: Path, prefix: str = "") -> dict[str, int]:
    """Return each file's size by relative path. Raises `ValueError` for an entry no export has."""
    sizes = {}
    with os.scandir(directory / prefix) as entries:
        for entry in entries:
            if not entry.name.isprintable():
                raise ValueError(f"{prefix + entry.name!r} is not a valid file name")
            if entry.is_dir(follow_symlinks=False):
                sizes.update(list_files(directory, f"{prefix}{entry.name}/"))
            elif entry.is_file(follow_symlinks=False):
                sizes[prefix + entry.name] = entry.stat().st_size
            else:
                raise ValueError(f"{prefix}{entry.name} is not a regular file")
    return sizes


def hash_files(directory: Path, sizes: Mapping[str, int], executor: Executor) -> dict[str, bytes]:
    batches = split_batches(sorted(sizes), _TASK_COST, lambda path: sizes[path] + _COST_PER_FILE)
    checksums = {}
    for batch_checksums in executor.map(functools.partial(_hash_batch, directory), batches):
        checksums.update(batch_checksums)
    return checksums


def _hash_batch(directory: Path, paths: list[str]) -> dict[str, bytes]:
    checksums = {}
    for path in paths:
        file_hash = hashlib.sha256()
        with open(f"{directory}/{path}", "rb", buffering=0) as file:
            while chunk := file.read(_READ_BYTES):
                file_hash.update(chunk)
        checksums[path] = file_hash.digest()
    return checksums


def read_checksums(directory: Path) -> dict[str, bytes]:
    checksums = {}
    with open(directory / CHECKSUMS_PATH, "rb") as file:
        for number, line in enumerate(file, start=1):
            match = _CHECKSUM_LINE.fullmatch(line)
            if match is None or (path := os.fsdecode(match[2])) in checksums:
                raise ValueError(f"{CHECKSUMS_PATH}: line {number} is malformed or repeats a path")
            if not path.isprintable():
                raise ValueError(f"{CHECKSUMS_PATH}: {path!r} in line {number} is not a valid file name")
            checksums[path] = bytes.fromhex(match[1].decode())
    return checksums


def compare_checksums(actual: Mapping[str, bytes], expected: Mapping[str, bytes], source: str) -> list[str]:
    """Describe each file that is missing, added or changed. `source` names the origin of `expected`."""
    problems = [f"{path}: named by {source}, but missing" for path in expected if path not in actual]
    for path, digest in actual.items():
        if path not in expected:
            problems.append(f"{path}: not named by {source}")
        elif digest != expected[path]:
            problems.append(f"{path}: its SHA-256 differs from that in {source}")
    return problems
