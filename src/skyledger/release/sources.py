"""Reads a release's manifests and published outputs, from the stores or from an export."""

import asyncio
import hashlib
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Protocol

import pyarrow as pa

from skyledger.formats.manifest import Manifest
from skyledger.formats.row_groups import RowGroups
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.release import AcceptedBlock
from skyledger.release import layout
from skyledger.release.archives import ArchivePart, read_archive_part
from skyledger.release.collection.directory import read_file_ranges
from skyledger.release.collection.model import Collection
from skyledger.release.layout import PublishedOutput
from skyledger.release.sparse_copy import SparseCopy
from skyledger.store.client import StoreClient
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError


class ReleaseSource(Protocol):
    async def read_manifest(self, block: int) -> Buffer: ...

    async def read_columns(self, block: int, names: Sequence[str]) -> pa.Table:
        """Read part of a manifest, without checking its SHA-256. Whoever reads all of it does."""

    async def read_outputs(self, block: int, outputs: Sequence[PublishedOutput]) -> list[Buffer]: ...

    async def read_archive_part(self, block: int, part: ArchivePart) -> Buffer: ...


class StoreSource:
    """Checks the SHA-256 of every manifest and output that it returns."""

    def __init__(self, stores: StoreClient, blocks: Iterable[AcceptedBlock]) -> None:
        self._stores = stores
        self._blocks = {accepted.block: accepted for accepted in blocks}

    async def read_manifest(self, block: int) -> Buffer:
        accepted = self._blocks[block]
        return await self._stores.read_file(accepted.seal.manifest, accepted.holders)

    async def read_columns(self, block: int, names: Sequence[str]) -> pa.Table:
        accepted = self._blocks[block]
        copy = SparseCopy(self._stores, accepted.seal.manifest, accepted.holders)
        manifest = await copy.open_manifest()
        await copy.load_ranges(RowGroups(manifest).locate_columns(names))
        return await asyncio.to_thread(manifest.read_columns, names)

    async def read_outputs(self, block: int, outputs: Sequence[PublishedOutput]) -> list[Buffer]:
        return await read_outputs(self._stores, outputs, self._blocks[block].holders)

    async def read_archive_part(self, block: int, part: ArchivePart) -> Buffer:
        return await read_archive_part(self._stores, part, self._blocks[block].holders)


class DirectorySource:
    """Checks only the digests of archived outputs. It collects the others, for a caller that hashes files."""

    def __init__(self, directory: Path, graph: BlockGraph, collection: Collection) -> None:
        self.expected_checksums: dict[str, bytes] = {}
        self.archive_sizes: dict[str, int] = {}  # By path, for the result of `split_archives`.
        self._directory = directory
        self._graph = graph
        self._collection = collection

    async def read_manifest(self, block: int) -> Buffer:
        return self._get_manifest_path(block).read_bytes()

    async def read_columns(self, block: int, names: Sequence[str]) -> pa.Table:
        with pa.memory_map(str(self._get_manifest_path(block))) as file:
            return Manifest(file.read_buffer()).read_columns(names)

    def _get_manifest_path(self, block: int) -> Path:
        return self._directory / layout.format_manifest_path(block, self._graph.get_stage(block))

    async def read_outputs(self, block: int, outputs: Sequence[PublishedOutput]) -> list[Buffer]:
        ranges = [(*item.locate_file(self._collection), item.size) for item in outputs]
        values = read_file_ranges(self._directory, ranges)
        for output, (path, offset, _), value in zip(outputs, ranges, values, strict=True):
            if offset is None:
                self.expected_checksums[path] = output.digest
            else:
                _check_digests([output._replace(path=f"the leaf of patch {output.patch} in {path}")], [value])
        return values

    async def read_archive_part(self, block: int, part: ArchivePart) -> Buffer:
        self.archive_sizes[part.path] = int(part.columns.size.sum())
        (contents,) = read_file_ranges(self._directory, [(part.path, part.offset, int(part.offsets[-1]))])
        part.check_digests(contents)
        return contents


async def read_outputs(
    stores: StoreClient, outputs: Sequence[PublishedOutput], holders: Sequence[str]
) -> list[Buffer]:
    """Read `outputs` from the client's site or else from `holders`, and check their digests."""
    ranges = [output.pack_range for output in outputs if output.pack_range]
    buffers = iter(await stores.read_ranges(ranges, holders))
    values = [next(buffers) if output.size else b"" for output in outputs]
    await asyncio.to_thread(_check_digests, outputs, values)
    return values


def _check_digests(outputs: Sequence[PublishedOutput], values: Sequence[Buffer]) -> None:
    for output, value in zip(outputs, values, strict=True):
        if hashlib.sha256(value).digest() != output.digest:
            raise SkyledgerError(f"{output.path} was read with a SHA-256 other than {output.digest.hex()}")
