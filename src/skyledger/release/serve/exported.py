"""A release in an exported directory."""

import asyncio
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.csv

from skyledger.release import hats, layout
from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.errors import InputError, SkyledgerError


class ExportedRelease:
    def __init__(self, directory: Path) -> None:
        try:
            contents = (directory / layout.SUMMARY_PATH).read_bytes()
            summary = msgspec.json.decode(contents, type=layout.ReleaseSummary)
            # The partition list tells an empty patch from a leaf that is missing from the directory.
            self._patches = pyarrow.csv.read_csv(directory / hats.PARTITIONS_PATH)["Npix"].to_numpy()
        except (OSError, KeyError, msgspec.DecodeError, pa.ArrowInvalid) as error:
            raise InputError(f"{directory} is not an exported release with a catalog: {error}") from error
        self.campaign = summary.campaign
        self.root_digest = summary.root_digest
        self._directory = directory

    async def open_document(self, path: str) -> CatalogFile:
        try:
            status = await asyncio.to_thread((self._directory / path).stat)
        except OSError as error:
            raise SkyledgerError(f"cannot open {path}: {error.strerror}") from error
        return CatalogFile(
            status.st_size, lambda offset, size: asyncio.to_thread(self._read_range, path, offset, size)
        )

    async def open_leaf(self, patch: int, order: int) -> CatalogFile | None:
        start, stop = np.searchsorted(self._patches, [patch, patch + 1])
        path = hats.format_leaf_path(hats.format_partition(patch, order))
        return await self.open_document(path) if start < stop else None

    def _read_range(self, path: str, offset: int, size: int) -> bytes:
        try:
            with open(self._directory / path, "rb") as file:
                file.seek(offset)
                return file.read(size)
        except OSError as error:
            raise SkyledgerError(f"cannot read {path}: {error.strerror}") from error
