"""Holds a lease's small inputs in sparse files, where only the values that jobs currently need take space."""

import asyncio
import ctypes
import os
import tempfile

import numpy as np

from skyledger.pipeline.columns import FETCH_NUMBER, PackedColumn, Spool, locate_fetch_numbers
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.system.process import create_memory_file
from skyledger.worker.fetching import ColumnFetcher

SPOOL_PREFIX = "skyledger-inputs-"
_PUNCH_HOLE_MODE = 0x03  # FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE
_LIBC = ctypes.CDLL(None)


class SpoolWriter:
    """Fills the file of `column`, which has one output of every image. The constructor blocks."""

    def __init__(self, fetcher: ColumnFetcher, *, is_in_memory: bool, stays_mapped: bool) -> None:
        self._fetcher = fetcher
        packs, locations = fetcher.packs, fetcher.locations
        # Values are in storage order, so that a range of a pack is one write.
        pack_starts = np.cumsum([0, *(pack.size for pack in packs)])
        self._images = (pack_starts[locations.pack_index] + locations.offset).argsort()
        self._offsets = np.append(0, locations.size[self._images].cumsum())
        self._value_indexes = np.empty_like(self._images)
        self._value_indexes[self._images] = np.arange(len(self._images))
        self._is_present = np.zeros(len(self._images), np.bool_)  # By value index.
        self._fetch_count = 0
        self._fetch_numbers = np.zeros(len(self._images), FETCH_NUMBER)  # See `PackedColumn`.
        self._number_offset = locate_fetch_numbers(self._offsets)
        with (
            open(create_memory_file(SPOOL_PREFIX), "r+b")
            if is_in_memory
            else tempfile.TemporaryFile(prefix=SPOOL_PREFIX)
        ) as file:
            file.truncate(max(1, self._number_offset + self._fetch_numbers.nbytes))  # `mmap` refuses size 0.
            self._spool = Spool(file.fileno(), stays_mapped)
        self.column = PackedColumn(self._spool, self._offsets, self._value_indexes)

    async def fetch_images(self, is_needed: BoolArray) -> None:
        """Raises `UnreadableInputError`, or `OSError` if the temporary directory is full."""
        is_missing = is_needed[self._images] & ~self._is_present
        self._is_present |= is_missing  # After an error, these values take space too.
        await self._fetcher.copy_values(self._images[is_missing], self._write_values)
        if len(indexes := np.flatnonzero(is_missing)):
            self._fetch_count += 1
            self._fetch_numbers[indexes] = self._fetch_count
            start, stop = indexes.item(0), indexes.item(-1) + 1
            data = self._fetch_numbers[start:stop].data.cast("B")
            self._write_bytes(data, self._number_offset + start * FETCH_NUMBER.itemsize)

    async def evict_images(self, is_needed: BoolArray) -> None:
        await asyncio.to_thread(self._punch_holes, is_needed)

    def _punch_holes(self, is_needed: BoolArray) -> None:
        """A filesystem without hole punching frees the space only when the file is closed."""
        is_unused = ~is_needed[self._images]
        for start, stop in np.flatnonzero(np.diff(is_unused, prepend=False, append=False)).reshape(-1, 2):
            if self._is_present[start:stop].any():
                self._is_present[start:stop] = False
                self._fetch_numbers[start:stop] = 0
                if self._punch_hole(*(self._number_offset + FETCH_NUMBER.itemsize * np.array([start, stop]))):
                    self._punch_hole(self._offsets[start], self._offsets[stop])

    def _punch_hole(self, offset: int, end: int) -> bool:
        """Return whether the range now reads as zeros."""
        arguments = ctypes.c_int64(offset), ctypes.c_int64(end - offset)
        return not _LIBC.fallocate(self._spool.descriptor, _PUNCH_HOLE_MODE, *arguments)

    def _write_values(self, images: IntArray, skipped_bytes: int, data: memoryview) -> None:
        indexes = self._value_indexes[images]
        is_adjacent = self._offsets[indexes[1:]] == self._offsets[indexes[:-1] + 1]
        starts = self._offsets[indexes[np.append(True, ~is_adjacent)]] + skipped_bytes
        stops = self._offsets[indexes[np.append(~is_adjacent, True)] + 1]
        for offset, stop in zip(starts.tolist(), stops.tolist(), strict=True):
            self._write_bytes(data[: stop - offset], offset)
            data = data[stop - offset :]

    def _write_bytes(self, data: memoryview, offset: int) -> None:
        while data:
            byte_count = os.pwrite(self._spool.descriptor, data, offset)
            offset, data = offset + byte_count, data[byte_count:]
