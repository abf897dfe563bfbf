"""Finds a key with two digests among any number of entries, in bounded memory and one pass (R18.3)."""

import contextlib
import os
import sys
import tempfile
from collections.abc import Iterator
from typing import IO

import numpy as np

from skyledger.formats.file_index import ENTRY_DTYPE, FileIndex
from skyledger.plan.arrays import IntArray
from skyledger.protocol.release import MAX_KEY, FileEntries
from skyledger.system.errors import SkyledgerError

PARTITION_BITS = 10  # A partition of a survey year has 400,000 entries for each key of a job.


class TemporaryFileError(SkyledgerError):
    """The comparison gave no result, because `TMPDIR` is full or failing."""


class PartitionedFileIndex:
    """Moves its entries to a temporary file, partitioned by key, whenever they exceed `max_entry_count`."""

    def __init__(self, max_entry_count: int) -> None:
        self._max_bytes = max_entry_count * ENTRY_DTYPE.itemsize
        self._buffer = bytearray()
        self._file: IO[bytes] | None = None
        self._offsets: list[IntArray] = []  # For each write: the boundaries of its partitions in `_file`.

    def add_records(self, records: bytes) -> None:
        """Blocks. `records` has items of ENTRY_DTYPE."""
        self._buffer += records
        if len(self._buffer) > self._max_bytes:
            self._write_buffer()

    def find_conflict(self) -> tuple[int, list[int]] | None:
        """Blocks. See `FileIndex.find_conflict`."""
        for records in self._read_partitions():
            index = FileIndex(sys.maxsize)
            index.add_entries(FileEntries(records, MAX_KEY))
            if conflict := index.find_conflict():
                return conflict
        return None

    def close(self) -> None:
        if self._file:
            with _explain_file_errors():
                self._file.close()

    def _write_buffer(self) -> None:
        entries, self._buffer = np.frombuffer(self._buffer, ENTRY_DTYPE), bytearray()
        partitions = (entries["key"] >> np.uint64(64 - PARTITION_BITS)).astype(np.uint16)
        sizes = np.bincount(partitions, minlength=1 << PARTITION_BITS) * ENTRY_DTYPE.itemsize
        with _explain_file_errors():
            self._file = self._file or tempfile.TemporaryFile()  # noqa: SIM115
            self._offsets.append(self._file.tell() + np.append(0, sizes.cumsum()))
            self._file.write(entries.take(partitions.argsort(kind="stable")).data)
            self._file.flush()

    def _read_partitions(self) -> Iterator[bytes]:
        if self._file is None:
            yield bytes(self._buffer)
            return
        self._write_buffer()
        for partition in range(1 << PARTITION_BITS):
            ranges = (offsets[partition : partition + 2].tolist() for offsets in self._offsets)
            with _explain_file_errors():
                parts = [os.pread(self._file.fileno(), stop - start, start) for start, stop in ranges]
            if records := b"".join(parts):
                yield records


@contextlib.contextmanager
def _explain_file_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise TemporaryFileError(
            f"comparing external inputs needs a temporary file in TMPDIR, which failed: {error}"
        ) from error
