"""A published release, independent of where its files are."""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import msgspec
import pyarrow as pa

from skyledger.config.redaction import redact_credentials
from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.plan.plan import decode_plan
from skyledger.release import hats
from skyledger.release.collection.model import Collection
from skyledger.release.exclusions import name_detector
from skyledger.release.layout import PLAN_PATH, ReleaseSummary
from skyledger.specs.stages import Stage
from skyledger.system.disk import Buffer


class CatalogFile(NamedTuple):
    size: int
    # Takes an offset and a size. Raises `SkyledgerError`.
    read_range: Callable[[int, int], Coroutine[Any, Any, Buffer]]
    digest: bytes = b""  # SHA-256.

    async def read_contents(self) -> bytes:
        return bytes(await self.read_range(0, self.size)) if self.size else b""

    def select_range(self, start: int, size: int, digest: bytes = b"") -> "CatalogFile":
        return CatalogFile(size, lambda offset, count: self.read_range(start + offset, count), digest)


def wrap_contents(contents: bytes) -> CatalogFile:
    async def read_range(offset: int, size: int) -> bytes:
        return contents[offset : offset + size]

    return CatalogFile(len(contents), read_range)


class ReleaseFiles(Protocol):
    """One release that has a catalog. None means that it has no such file; an unreadable one is an error."""

    campaign: str  # As in `ReleaseSummary.public_name`.
    root_digest: str
    is_collection: bool  # False for release format 1, which has only catalog/.

    async def load_collection(self) -> Collection: ...

    async def read_summary(self) -> ReleaseSummary: ...

    def iterate_exclusions(self) -> AsyncGenerator[bytes, None]:
        """Yield exclusions.jsonl in chunks."""

    async def open_exclusions(self) -> CatalogFile:
        """Open the whole result of `iterate_public_exclusions`."""

    async def open_document(self, path: str) -> CatalogFile:
        """Open the plan or another document that the root digest covers."""

    async def open_manifest(self, block: int, stage: Stage) -> CatalogFile: ...

    async def open_leaf(self, collection: Collection, patch: int) -> CatalogFile | None: ...

    async def open_public_file(self, collection: Collection, path: str) -> CatalogFile | None:
        """Open the file that an export has at `path`, if it is part of the collection or an output."""


@dataclass(frozen=True, eq=False)
class Catalog:
    files: ReleaseFiles
    collection: Collection

    @property
    def order(self) -> int:
        return self.collection.settings.patch_order

    @property
    def schema(self) -> pa.Schema:
        return self.collection.tables[CATALOG_OUTPUT].schema

    async def count_rows(self) -> int:
        if self.collection.is_indexed:
            return self.collection.tables[CATALOG_OUTPUT].row_count
        properties = await self.files.open_document(hats.PROPERTIES_PATH)
        return int(hats.parse_properties(await properties.read_contents())["hats_nrows"])


async def iterate_public_exclusions(files: ReleaseFiles) -> AsyncGenerator[bytes, None]:
    """Yield exclusions.jsonl with detector labels and without credentials, also for an earlier release."""
    remainder, labels = b"", dict[int, int | str]()
    async with contextlib.aclosing(files.iterate_exclusions()) as chunks:
        async for chunk in chunks:
            lines, _, remainder = (remainder + chunk).rpartition(b"\n")
            if not labels and b'"detector"' in lines:
                contents = await (await files.open_document(PLAN_PATH)).read_contents()
                labels = (await asyncio.to_thread(decode_plan, contents)).camera.labels_by_number
            if lines:
                yield await asyncio.to_thread(_convert_lines, lines, labels)


def _convert_lines(lines: bytes, labels: dict[int, int | str]) -> bytes:
    rows = msgspec.json.Decoder().decode_lines(lines)
    for row in rows:
        row["reason"] = redact_credentials(row["reason"])
        name_detector(row, labels)
    return msgspec.json.Encoder().encode_lines(rows)


async def load_catalog(files: ReleaseFiles) -> Catalog:
    return Catalog(files, await files.load_collection())
