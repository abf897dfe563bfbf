"""Keeps large inputs as files, which a worker fetches and verifies once for all its leases.

Jobs get copies of these files. A job still counts only if the files are unchanged when it ends, because
a cleaner of TMPDIR may have removed one.
"""

import asyncio
import contextlib
import itertools
import os
import shutil
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np

from skyledger.pipeline.columns import SPARE_SUFFIX, FileColumn
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.protocol.resources import NO_RESOURCES
from skyledger.system.concurrency import process_items
from skyledger.system.file_versions import read_file_version
from skyledger.worker.cache_peers import CachePeers
from skyledger.worker.fetching import ColumnFetcher
from skyledger.worker.processes.child import ForkServer

# Files that no staged job reads are evicted while the cache exceeds any of these.
MAX_BYTES_PER_SLOT = 1 << 30
# A fraction of the worker's memory, so that the files stay in the page cache. TMPDIR may be in memory.
MAX_MEMORY_SHARE = 0.25
MAX_DISK_SHARE = 0.25  # A fraction of the space that was free under TMPDIR.
MAX_CONCURRENT_DOWNLOADS = 4  # For one lease.


@dataclass(slots=True, eq=False)
class _Entry:
    digest: bytes
    size: int
    path: Path
    user_count: int = 0
    spare_bytes: int = 0  # The size of the entry's spare copy when a job last released it.
    version: tuple[int, ...] | None = None  # Set once the file is complete and verified.
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)

    def is_unchanged(self) -> bool:
        return self.read_version() == self.version

    def read_version(self) -> tuple[int, ...] | None:
        """Omit the change time, which a peer's hard link advances."""
        return (version := read_file_version(self.path)) and version[:-1]


class InputCache:
    def __init__(self, site: str, slot_count: int, memory_mib: int) -> None:
        self._site = site
        self._max_bytes = min(MAX_BYTES_PER_SLOT * slot_count, MAX_MEMORY_SHARE * (memory_mib << 20))
        self._byte_count = 0
        self._entries: dict[bytes, _Entry] = {}
        self._unused_entries: dict[_Entry, None] = {}  # The least recently used first.
        self._file_numbers = itertools.count()
        self._directory: Path | None = None
        self._directory_lock = asyncio.Lock()
        self._resources = contextlib.AsyncExitStack()
        self.peers: CachePeers | None = None
        self.free_bytes = 0  # Under TMPDIR, when the directory was created or a file last did not fit.

    async def aclose(self) -> None:
        await self._resources.aclose()

    async def open_directory(self) -> Path:
        """A supervisor without a program owns it, and removes it even if the worker is killed."""
        async with self._directory_lock:
            if self._directory is None or not await asyncio.to_thread(self._directory.is_dir):
                await self._resources.aclose()
                server = self._resources.enter_context(contextlib.closing(ForkServer()))
                child = await self._resources.enter_async_context(server.open_child("cache", NO_RESOURCES))
                usage = await asyncio.to_thread(shutil.disk_usage, child.directory)
                self.peers = await asyncio.to_thread(CachePeers, child.directory, self._site)
                self._directory, self.free_bytes = child.directory, usage.free
                self._max_bytes = min(self._max_bytes, MAX_DISK_SHARE * usage.free)
            return self._directory

    async def update_free_bytes(self, directory: Path) -> None:
        """Other programs and campaigns may have filled TMPDIR. The cache's own files count as free."""
        with contextlib.suppress(OSError):
            usage = await asyncio.to_thread(shutil.disk_usage, directory)
            own_bytes = sum(item.size + item.spare_bytes for item in self._entries.values() if item.version)
            self.free_bytes = usage.free + own_bytes

    def acquire_entry(self, directory: Path, digest: bytes, size: int) -> _Entry:
        entry = self._entries.get(digest)
        if entry is None or entry.path.parent != directory or (entry.version and not entry.is_unchanged()):
            entry = self._entries[digest] = _Entry(digest, size, directory / str(next(self._file_numbers)))
            self._byte_count += size
        entry.user_count += 1
        self._unused_entries.pop(entry, None)
        return entry

    def release_entry(self, entry: _Entry) -> None:
        entry.user_count -= 1
        if not entry.user_count:
            self._unused_entries[entry] = None
            spare_bytes = entry.size * os.path.exists(entry.path.with_suffix(SPARE_SUFFIX))
            self._byte_count += spare_bytes - entry.spare_bytes
            entry.spare_bytes = spare_bytes

    async def evict_entries(self) -> None:
        """Call this after acquiring the next job's entries, which may have just been released."""
        paths = []
        while self._unused_entries and self._byte_count > self._max_bytes:
            del self._unused_entries[entry := next(iter(self._unused_entries))]
            if self._entries.get(entry.digest) is entry:
                del self._entries[entry.digest]
                paths += [self.peers.get_offered_path(entry.digest)] if self.peers else []
            self._byte_count -= entry.size + entry.spare_bytes
            paths += [entry.path, entry.path.with_suffix(SPARE_SUFFIX)]
        if paths:
            await asyncio.shield(asyncio.to_thread(_remove_files, paths))


class CacheWriter:
    """Holds the cache's files for `column`, which has one output of every image of a lease."""

    def __init__(self, cache: InputCache, directory: Path, fetcher: ColumnFetcher) -> None:
        self._cache = cache
        self._directory = directory
        self._fetcher = fetcher
        assert cache.peers is not None
        self._peers = cache.peers
        self._entries: dict[int, _Entry] = {}  # By image.
        self.column = FileColumn(directory, fetcher.locations.size)

    async def fetch_images(self, is_needed: BoolArray) -> None:
        locations = self._fetcher.locations
        images = [image for image in np.flatnonzero(is_needed).tolist() if image not in self._entries]
        for image in images:
            digest, size = locations.sha256[image].tobytes(), locations.size.item(image)
            entry = self._entries[image] = self._cache.acquire_entry(self._directory, digest, size)
            self.column.file_numbers[image] = int(entry.path.name)
        await self._cache.evict_entries()
        if any(self._entries[image].version is None for image in images):
            await asyncio.to_thread(self._peers.discover_peers)
        try:
            await process_items(self._fetch_image, images, MAX_CONCURRENT_DOWNLOADS)
        except OSError:  # The files that did fit must not keep TMPDIR full for other jobs.
            for image in images:
                self._cache.release_entry(self._entries.pop(image))
            await self._cache.evict_entries()
            await self._cache.update_free_bytes(self._directory)
            raise

    async def evict_images(self, is_needed: BoolArray) -> None:
        for image in [image for image in self._entries if not is_needed[image]]:
            self._cache.release_entry(self._entries.pop(image))

    def check_images(self, images: IntArray) -> bool:
        return all(self._entries[image].is_unchanged() for image in images.tolist())

    async def _fetch_image(self, image: int) -> None:
        entry = self._entries[image]
        async with entry.lock:
            if entry.version is None:
                if await self._peers.link_file(entry.digest, entry.size, entry.path):
                    self._peers.offer_file(entry.digest, entry.path)
                else:
                    await self._download_image(image, entry)
                entry.version = entry.read_version()

    async def _download_image(self, image: int, entry: _Entry) -> None:
        try:
            with open(entry.path, "xb") as file:
                self._peers.offer_file(
                    entry.digest, entry.path
                )  # Peers then wait instead of fetching it too.
                await self._fetcher.copy_value(image, lambda _, data: file.write(data))
            entry.path.chmod(0o400)
        except BaseException:
            _remove_files([entry.path, self._peers.get_offered_path(entry.digest)])
            raise


def _remove_files(paths: list[Path]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            path.unlink()
