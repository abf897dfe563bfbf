"""A published catalog, independent of where its files are."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.release import hats
from skyledger.system.disk import Buffer


class CatalogFile(NamedTuple):
    size: int
    read_range: Callable[[int, int], Awaitable[Buffer]]  # Takes offset and size. Raises `SkyledgerError`.

    async def read_contents(self) -> Buffer:
        return await self.read_range(0, self.size)


class ReleaseFiles(Protocol):
    """One release that has a catalog."""

    campaign: str
    root_digest: str

    async def open_document(self, path: str) -> CatalogFile:
        """`path` is one of `hats.METADATA_PATHS`."""

    async def open_leaf(self, patch: int, order: int) -> CatalogFile | None:
        """Return None only if the release has no rows in `patch`. An unreadable leaf is an error."""


@dataclass(frozen=True)
class Catalog:
    files: ReleaseFiles
    order: int
    row_count: int
    schema: pa.Schema

    async def open_file(self, path: str) -> CatalogFile | None:
        """Return the file that an export has at `path`, if it belongs to the catalog."""
        if path in hats.METADATA_PATHS:
            return await self.files.open_document(path)
        patch = hats.parse_leaf_path(path, self.order)
        return None if patch is None else await self.files.open_leaf(patch, self.order)


async def load_catalog(files: ReleaseFiles) -> Catalog:
    async def read_document(path: str) -> bytes:
        return bytes(await (await files.open_document(path)).read_contents())

    properties = hats.parse_properties(await read_document(hats.PROPERTIES_PATH))
    schema = pq.read_schema(pa.BufferReader(await read_document(hats.SCHEMA_PATH)))
    return Catalog(files, int(properties["hats_order"]), int(properties["hats_nrows"]), schema)
