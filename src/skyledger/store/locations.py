"""Extracts rows of manifests for workers, which need a few percent of each manifest's bytes."""

import asyncio
import contextlib
import hashlib
from functools import partial
from typing import NamedTuple

import numpy as np
from cachetools import LRUCache

from skyledger.formats.locations import ImageIndex, ImageKeys, encode_locations
from skyledger.formats.manifest import Manifest, OutputLocations
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import MAX_REQUEST_LOCATIONS, FileRanges, LocationsReply, LocationsRequest
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight
from skyledger.store.inventory import Inventory

MAX_CACHED_LOCATIONS = 1_000_000  # About 50 MB.
MAX_CONCURRENT_READS = 4

_Key = tuple[FileRef, tuple[str, ...], bool]


class _Columns(NamedTuple):
    locations: OutputLocations
    images: ImageIndex | None

    def count_locations(self) -> int:
        return len(self.locations.is_excluded) * len(self.locations.outputs)


class LocationServer:
    def __init__(
        self, tasks: asyncio.TaskGroup, client: StoreClient, inventory: Inventory | None = None
    ) -> None:
        self._client = client
        self._inventory = inventory
        self._reads: SingleFlight[_Columns] = SingleFlight(tasks)
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._cache: LRUCache[_Key, _Columns] = LRUCache(
            MAX_CACHED_LOCATIONS,
            lambda item: min(item.count_locations(), MAX_CACHED_LOCATIONS),
        )

    async def read_locations(self, _caller: Identity, request: LocationsRequest) -> LocationsReply:
        key = (request.manifest, request.names, bool(request.exposure_ids))
        try:
            jobs: IntArray = np.frombuffer(request.jobs, "<u4")
            if (count := len(jobs) * len(request.names)) > MAX_REQUEST_LOCATIONS:
                raise ValueError(f"{count} locations exceed a request's limit of {MAX_REQUEST_LOCATIONS}")
            locations, images = self._cache.get(key) or await self._reads.share_call(
                key, partial(self._load_manifest, *key)
            )
            if images:
                jobs = images.find_jobs(request.exposure_ids, jobs, np.frombuffer(request.detectors, "<i2"))
            return encode_locations(locations, jobs)
        except (LookupError, ValueError) as error:
            raise RpcError(
                ErrorCode.INVALID, f"cannot read locations from {request.manifest}: {error}"
            ) from error

    async def _load_manifest(self, manifest: FileRef, names: tuple[str, ...], with_keys: bool) -> _Columns:
        def read_columns(contents: bytes) -> _Columns:
            file = Manifest(contents)
            images = ImageIndex(ImageKeys(*file.read_image_keys())) if with_keys else None
            return _Columns(file.read_locations(names), images)

        async with self._read_slots:
            contents = await self._read_own_copy(manifest) or await self._client.read_file(manifest)
            columns = await asyncio.to_thread(read_columns, contents)
        self._cache[manifest, names, with_keys] = columns
        return columns

    async def _read_own_copy(self, file: FileRef) -> bytes | None:
        """Workers ask a store that should have the file, and the client would read it through TLS."""
        if self._inventory is None or self._inventory.is_site_wide:
            return None
        with contextlib.suppress(OSError):
            (contents,) = await self._inventory.read_ranges([FileRanges(file, [0], [file.size])])
            if isinstance(contents, bytes):
                digest = await asyncio.to_thread(hashlib.sha256, contents)
                return contents if digest.digest() == file.digest else None
        return None
