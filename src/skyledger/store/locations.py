"""Extracts rows of manifests for workers, which need a few percent of each manifest's bytes."""

import asyncio
from functools import partial

import numpy as np
from cachetools import LRUCache

from skyledger.formats.locations import encode_locations
from skyledger.formats.manifest import OutputLocations, read_output_locations
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import MAX_REQUEST_LOCATIONS, LocationsReply, LocationsRequest
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight

MAX_CACHED_LOCATIONS = 1_000_000  # About 50 MB.
MAX_CONCURRENT_READS = 4

_Key = tuple[FileRef, tuple[str, ...]]


class LocationServer:
    def __init__(self, tasks: asyncio.TaskGroup, client: StoreClient) -> None:
        self._client = client
        self._reads: SingleFlight[OutputLocations] = SingleFlight(tasks)
        self._read_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)
        self._cache: LRUCache[_Key, OutputLocations] = LRUCache(
            MAX_CACHED_LOCATIONS,
            lambda item: min(len(item.is_excluded) * len(item.outputs), MAX_CACHED_LOCATIONS),
        )

    async def read_locations(self, _caller: Identity, request: LocationsRequest) -> LocationsReply:
        key = (request.manifest, request.names)
        try:
            jobs = np.frombuffer(request.jobs, "<u4")
            if (count := len(jobs) * len(request.names)) > MAX_REQUEST_LOCATIONS:
                raise ValueError(f"{count} locations exceed a request's limit of {MAX_REQUEST_LOCATIONS}")
            locations = self._cache.get(key) or await self._reads.share_call(
                key, partial(self._load_manifest, *key)
            )
            return encode_locations(locations, jobs)
        except (LookupError, ValueError) as error:
            raise RpcError(
                ErrorCode.INVALID, f"cannot read locations from {request.manifest}: {error}"
            ) from error

    async def _load_manifest(self, manifest: FileRef, names: tuple[str, ...]) -> OutputLocations:
        async with self._read_slots:
            contents = await self._client.read_file(manifest)
            locations = await asyncio.to_thread(read_output_locations, contents, names)
        self._cache[manifest, names] = locations
        return locations
