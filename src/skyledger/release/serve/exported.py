"""A release in an exported directory. No byte is served before its file has matched SHA256SUMS."""

import asyncio
import contextlib
import hashlib
import os
from collections.abc import AsyncGenerator, Iterator
from functools import partial
from io import BufferedReader
from pathlib import Path

import msgspec
from cachetools import LRUCache

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.release import layout
from skyledger.release.checksums import read_checksums
from skyledger.release.collection.descriptions import COLLECTION_PATH
from skyledger.release.collection.model import Collection, is_collection_document, load_collection
from skyledger.release.serve.catalog import CatalogFile, iterate_public_exclusions
from skyledger.release.serve.spooling import spool_chunks
from skyledger.specs.stages import Stage
from skyledger.system.errors import InputError, SkyledgerError

MAX_STARTUP_HASH_BYTES = 256 << 20  # Later files are hashed when they are first requested.
MAX_VERIFIED_FILES = 100_000

_PUBLIC_PREFIXES = (COLLECTION_PATH, "catalog/", "tables/", "margins/", "outputs/")
_CHUNK_BYTES = 1 << 16


class ExportedRelease:
    """Holds the directory open, so that a later export at its path is never served under this root digest."""

    def __init__(self, directory: Path) -> None:
        self._verified: LRUCache[str, tuple[int, ...]] = LRUCache(MAX_VERIFIED_FILES)
        self._hashing: dict[str, asyncio.Future[tuple[int, ...]]] = {}
        self._exclusions: CatalogFile | None = None
        self._exclusions_lock = asyncio.Lock()
        with contextlib.ExitStack() as cleanup:
            try:
                self._descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
                cleanup.callback(self.close)
                summary = msgspec.json.decode(
                    self._read_file(layout.SUMMARY_PATH), type=layout.ReleaseSummary
                )
            except (OSError, SkyledgerError, msgspec.DecodeError) as error:
                raise InputError(f"{directory} is not an exported release: {error}") from error
            self._summary, self.campaign, self.root_digest = summary, summary.public_name, summary.root_digest
            try:
                self._checksums = read_checksums(directory)
                self._check_files()
            except (OSError, ValueError, SkyledgerError) as error:
                raise SkyledgerError(f"{directory} is damaged: {error}; export the release again") from error
            paths = filter(is_collection_document, self._checksums)
            self._collection = load_collection({path: self._read_file(path) for path in paths})
            self.is_collection = self._collection.is_indexed
            if CATALOG_OUTPUT not in self._collection.tables:
                raise InputError(f"{directory} is not an exported release with a catalog")
            cleanup.pop_all()

    def close(self) -> None:
        os.close(self._descriptor)

    async def load_collection(self) -> Collection:
        return self._collection

    async def read_summary(self) -> layout.ReleaseSummary:
        return self._summary

    async def iterate_exclusions(self) -> AsyncGenerator[bytes, None]:
        file = await self.open_document(layout.EXCLUSIONS_PATH)
        for offset in range(0, file.size, _CHUNK_BYTES):
            yield bytes(await file.read_range(offset, _CHUNK_BYTES))

    async def open_exclusions(self) -> CatalogFile:
        await self.open_document(layout.EXCLUSIONS_PATH)  # Raises if the file has changed.
        async with self._exclusions_lock:
            self._exclusions = self._exclusions or await spool_chunks(iterate_public_exclusions(self))
            return self._exclusions

    async def open_document(self, path: str) -> CatalogFile:
        with self._open_file(path) as file:
            version = _get_file_version(file)
        if self._verified.get(path) != version:
            if path not in self._hashing:
                self._hashing[path] = asyncio.ensure_future(asyncio.to_thread(self._check_digest, path))
                self._hashing[path].add_done_callback(lambda _: self._hashing.pop(path))
            version = self._verified[path] = await asyncio.shield(self._hashing[path])

        async def read_range(offset: int, size: int) -> bytes:
            return await asyncio.to_thread(self._read_range, path, version, offset, size)

        return CatalogFile(version[0], read_range, self._checksums[path])

    async def open_manifest(self, block: int, stage: Stage) -> CatalogFile:
        path = layout.format_manifest_path(block, stage)
        if self._summary.is_candidate and path not in self._checksums:
            raise InputError(f"block {block} is outside this candidate")
        return await self.open_document(path)

    async def open_leaf(self, collection: Collection, patch: int) -> CatalogFile | None:
        table = collection.tables[CATALOG_OUTPUT]
        if (leaf := table.find_leaf(patch)) is None:
            return None
        path, offset = table.locate_leaf(leaf)
        file = await self.open_document(path)
        return file if offset is None else file.select_range(offset, table.leaves["size"].item(leaf))

    async def open_public_file(self, collection: Collection, path: str) -> CatalogFile | None:
        is_public = path.startswith(_PUBLIC_PREFIXES) and path in self._checksums
        return await self.open_document(path) if is_public else None

    def _check_files(self) -> None:
        if layout.compute_root_digest(self._checksums, self._summary.format).hex() != self.root_digest:
            raise ValueError(f"{layout.CHECKSUMS_PATH} does not give the root digest {self.root_digest}")
        remaining_bytes = MAX_STARTUP_HASH_BYTES
        for path in self._checksums:
            remaining_bytes -= os.stat(path, dir_fd=self._descriptor).st_size
            if remaining_bytes >= 0 or path == layout.SUMMARY_PATH or is_collection_document(path):
                self._verified[path] = self._check_digest(path)

    def _check_digest(self, path: str) -> tuple[int, ...]:
        with self._open_file(path) as file:
            version, file_hash = _get_file_version(file), hashlib.file_digest(file, "sha256")
        if file_hash.digest() != self._checksums.get(path):
            raise SkyledgerError(f"{path} does not have the SHA-256 in {layout.CHECKSUMS_PATH}")
        return version

    @contextlib.contextmanager
    def _open_file(self, path: str) -> Iterator[BufferedReader]:
        try:
            with open(path, "rb", opener=partial(os.open, dir_fd=self._descriptor)) as file:
                yield file
        except OSError as error:
            raise SkyledgerError(f"cannot read {path}: {error.strerror}") from error

    def _read_file(self, path: str) -> bytes:
        with self._open_file(path) as file:
            return file.read()

    def _read_range(self, path: str, version: tuple[int, ...], offset: int, size: int) -> bytes:
        with self._open_file(path) as file:
            file.seek(offset)
            contents = file.read(size)
            if _get_file_version(file) != version:
                raise SkyledgerError(f"{path} has changed since its SHA-256 was checked")
            return contents


def _get_file_version(file: BufferedReader) -> tuple[int, ...]:
    status = os.fstat(file.fileno())
    return status.st_size, status.st_ino, status.st_ctime_ns
