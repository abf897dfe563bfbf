"""A release in an exported directory."""

import asyncio
import contextlib
import os
from functools import partial
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv

from skyledger.release import hats, layout
from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.errors import InputError, SkyledgerError


class ExportedRelease:
    """Holds the directory open, so that a later export at its path is never served under this root digest."""

    def __init__(self, directory: Path) -> None:
        with contextlib.ExitStack() as cleanup:
            try:
                self._descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
                cleanup.callback(self.close)
                with self._open_file(layout.SUMMARY_PATH) as file:
                    summary = msgspec.json.decode(file.read(), type=layout.ReleaseSummary)
                # The partition list tells an empty patch from a leaf that is missing from the directory.
                with self._open_file(hats.PARTITIONS_PATH) as file:
                    self._patches = pyarrow.csv.read_csv(pa.BufferReader(file.read()))["Npix"].to_numpy()
            except (OSError, KeyError, msgspec.DecodeError, pa.ArrowInvalid) as error:
                raise InputError(f"{directory} is not an exported release with a catalog: {error}") from error
            cleanup.pop_all()
        self.campaign = summary.campaign
        self.root_digest = summary.root_digest

    def close(self) -> None:
        os.close(self._descriptor)

    async def open_document(self, path: str) -> CatalogFile:
        try:
            status = await asyncio.to_thread(os.stat, path, dir_fd=self._descriptor)
        except OSError as error:
            raise SkyledgerError(f"cannot open {path}: {error.strerror}") from error
        return CatalogFile(
            status.st_size, lambda offset, size: asyncio.to_thread(self._read_range, path, offset, size)
        )

    async def open_leaf(self, patch: int, order: int) -> CatalogFile | None:
        start, stop = np.searchsorted(self._patches, [patch, patch + 1])
        path = hats.format_leaf_path(hats.format_partition(patch, order))
        return await self.open_document(path) if start < stop else None

    def _open_file(self, path: str) -> BinaryIO:
        return open(path, "rb", opener=partial(os.open, dir_fd=self._descriptor))

    def _read_range(self, path: str, offset: int, size: int) -> bytes:
        try:
            with self._open_file(path) as file:
                file.seek(offset)
                return file.read(size)
        except OSError as error:
            raise SkyledgerError(f"cannot read {path}: {error.strerror}") from error
