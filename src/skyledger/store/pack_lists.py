"""Reads the lists of packs that manifests name."""

import asyncio
from functools import partial

from cachetools import LRUCache

from skyledger.formats.manifest import list_packs
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileRef
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight

FOOTER_BYTES = 32 << 10  # Enough for about 300 packs and inputs.
MAX_CACHED_PACKS = 200_000
MAX_CONCURRENT_READS = 8


class PackLists:
    def __init__(self, tasks: asyncio.TaskGroup, client: StoreClient) -> None:
        self._client = client
        self._cache: LRUCache[FileRef, list[FileRef]] = LRUCache(
            MAX_CACHED_PACKS, lambda packs: min(len(packs) + 1, MAX_CACHED_PACKS)
        )
        self._reads: SingleFlight[list[FileRef]] = SingleFlight(tasks)
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)

    async def list_packs(self, manifest: FileRef, *, at_any_site: bool = False) -> list[FileRef]:
        """Raises `RpcError` unless `manifest` can be read at this site, or else `at_any_site`."""
        if manifest in self._cache:
            return self._cache[manifest]
        sites = list(self._client.cluster.sites) if at_any_site else []
        return await self._reads.share_call(
            (manifest, at_any_site), partial(self._load_packs, manifest, sites)
        )

    async def _load_packs(self, manifest: FileRef, sites: list[str]) -> list[FileRef]:
        async with self._read_slots:
            packs = self._cache[manifest] = await self._read_footer(
                manifest, sites, min(FOOTER_BYTES, manifest.size)
            )
        return packs

    async def _read_footer(self, manifest: FileRef, sites: list[str], size: int) -> list[FileRef]:
        [suffix] = await self._client.read_ranges([(manifest, manifest.size - size, size)], sites)
        try:
            return await asyncio.to_thread(list_packs, suffix)
        except ValueError as error:
            if size == manifest.size:
                raise RpcError(ErrorCode.INVALID, f"{manifest}: {error}") from error
        return await self._read_footer(manifest, sites, min(8 * size, manifest.size))
