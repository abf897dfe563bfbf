"""The files on a site's storage, as one of its stores serves them (R16).

There is no index: workers write without telling any store, and a site's files would not fit in a few stores'
memory.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from typing import TypeVar

from cachetools import TTLCache

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import NO_BLOCK, FileRef
from skyledger.protocol.storage import BlockKey
from skyledger.protocol.store import FileRanges, FileState, StorageAddress
from skyledger.store.container import open_container
from skyledger.store.inventory import Inventory
from skyledger.store.placement import Placement, get_block_key
from skyledger.store.site_monitor import StorageMonitor
from skyledger.store.stored_files import FileFault
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

MAINTAINER_COUNT = 2  # For each block, so that deletion continues while one store is down.
MAX_MISSING_FILES = 100_000
MISSING_FILE_LIFETIME_S = 3600.0


class SiteInventory(Inventory):
    is_site_wide = True

    def __init__(
        self, name: str, placement: Placement, monitor: StorageMonitor, staging_disk: Disk, random: Random
    ) -> None:
        super().__init__(random)
        self._name = name
        self._placement = placement
        self._monitor = monitor
        self._storage = monitor.storage
        self._staging_disk = staging_disk
        self._missing_since: TTLCache[FileRef, float] = TTLCache(
            MAX_MISSING_FILES, MISSING_FILE_LIFETIME_S, get_time
        )
        self._permanent_file_counts: dict[BlockKey, int] = {}
        monitor.listeners.append(self._handle_availability_change)

    def _handle_availability_change(self) -> None:
        self._missing_since.clear()
        if not self._monitor.failure:  # The storage may have been restored from a backup.
            self.request_repair()

    async def locate_storage(self, _caller: Identity, _request: None) -> StorageAddress:
        if not self.retention.is_loaded:
            raise RpcError(
                ErrorCode.UNAVAILABLE, f"the registry has not confirmed the storage of {self._name}"
            )
        return self._storage.address

    async def _run_call(self, method: str, function: Callable[[], ResultT]) -> ResultT:
        return await self._storage.start_call(partial(self._monitor.run_call, method, function))

    async def commit_files(self, staged: Sequence[tuple[FileRef, str]]) -> list[FileState]:
        # The monitor does not time an upload, whose duration depends on its size.
        uploads = [self._storage.start_call(partial(self._upload_file, *item)) for item in staged]
        for outcome in await asyncio.gather(*uploads, return_exceptions=True):
            if outcome is not None:
                raise outcome
        files = [file for file, _ in staged]
        for file in files:
            self._missing_since.pop(file, None)
            self.unreadable_files.pop(file, None)
        await self._apply_retention(files)
        return [FileState.REFUSED if self.retention.is_refused(file) else FileState.HELD for file in files]

    def _upload_file(self, file: FileRef, path: str) -> None:
        with open_container(self._staging_disk, path, file) as source:
            self._storage.put_container(file, source.iterate_verified_parts(), source.handle.get_size())
        self._monitor.record_progress("sync")
        self._staging_disk.remove_file(path)

    async def check_files(self, files: Sequence[FileRef]) -> list[FileState]:
        await self.retry_failed_reads(files)
        results = await self._access_files(
            [FileRanges(file, [0], [0]) for file in files],
            lambda request: self._storage.check_file(request.file, needs_sync=True) or b"",
        )
        states = [result if isinstance(result, FileState) else FileState.HELD for result in results]
        return [
            FileState.UNREADABLE if file in self.unreadable_files else state
            for file, state in zip(files, states, strict=True)
        ]

    async def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | FileState]:
        return await self._access_files(requests, self._storage.read_ranges)

    async def _access_files(
        self, requests: Sequence[FileRanges], access: Callable[[FileRanges], bytes | FileFault]
    ) -> list[bytes | FileState]:
        """Raises `OSError` if a fault may be that of the whole storage."""

        def access_file(request: FileRanges) -> bytes | FileFault:
            # This is the site's only copy, and the first read may have been corrupted in transit.
            if (result := access(request)) is FileFault.CORRUPT and (
                result := access(request)
            ) is FileFault.CORRUPT:
                self._storage.quarantine_file(request.file)
            return result

        async def run_access(request: FileRanges) -> bytes | FileFault | FileState:
            if self.retention.is_refused(request.file):
                self.unreadable_files.pop(request.file, None)
                return FileState.REFUSED
            result = await self._run_call("read", partial(access_file, request))
            if result is FileFault.CORRUPT:
                logger.warning("%s is corrupt", request.file)
                self.request_repair()
            elif isinstance(result, bytes):
                self._missing_since.pop(request.file, None)
            return result

        started_at = get_time()
        results = await gather_results(map(run_access, requests))
        if any(isinstance(result, FileFault) for result in results):
            await self._run_call("read", self._storage.check_marker)
        return [
            self._record_fault(request, result, started_at) if isinstance(result, FileFault) else result
            for request, result in zip(requests, results, strict=True)
        ]

    def _record_fault(self, request: FileRanges, fault: FileFault, started_at: float) -> FileState:
        file = request.file
        if fault is FileFault.UNREADABLE:
            if file not in self.unreadable_files:
                logger.warning("%s is unreadable", file)
                self.unreadable_files[file] = request
                self.request_repair()
            return FileState.UNREADABLE
        self.unreadable_files.pop(file, None)
        missing_since = self._missing_since[file] = self._missing_since.get(file, get_time())
        is_proven = started_at - missing_since > self._storage.cache_lifetime_s  # R16.2
        state = self.get_state(file)
        return FileState.NOT_VISIBLE if state == FileState.ABSENT and not is_proven else state

    def maintains_block(self, block: BlockKey) -> bool:
        return self._name in self._placement.rank_stores(get_block_key(*block))[:MAINTAINER_COUNT]

    async def list_blocks(self) -> list[BlockKey]:
        blocks = await self._storage.start_call(self._storage.list_blocks)
        return list(filter(self.maintains_block, dict.fromkeys([*blocks, *self._permanent_file_counts])))

    async def list_files(self, block: BlockKey) -> list[FileRef]:
        files = await self._storage.start_call(partial(self._storage.scan_block, block))
        if block[1] == NO_BLOCK:
            self.record_permanent_files(block, len(files))
        return files

    def record_permanent_files(self, block: BlockKey, file_count: int) -> None:
        """Detect deletions by others, such as a purge policy, of files that nobody reads."""
        if file_count < self._permanent_file_counts.get(block, 0):
            logger.warning("files of campaign %s, block %d are missing", *block)
            self.request_repair()
        self._permanent_file_counts[block] = file_count

    async def _delete_files(self, files: list[FileRef]) -> None:
        for file in files:
            self.count_if_revoked(file)
        await gather_results(
            self._run_call("sync", partial(self._storage.remove_files, [file])) for file in files
        )
