"""Admits and confirms the writes that workers make to site storage (R15, R16.4)."""

import asyncio
from typing import NamedTuple

from cachetools import LRUCache

from skyledger.net.limiter import TARGET_DELAY_S, AdmissionQueue, Permits
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.site_storage import (
    BEGIN_WRITE,
    CONFIRM_WRITE,
    LOCATE_STORAGE,
    MIN_WRITE_BYTES_PER_S,
    PERMIT_RENEWAL_INTERVAL_S,
    Probe,
    StorageAddress,
)
from skyledger.store.retention import RetentionTable
from skyledger.store.server import validate_files
from skyledger.store.site_mount import MountVerifier
from skyledger.store.site_storage import SiteStorage, report_throttling
from skyledger.system.clock import get_time

MIN_PERMIT_COUNT = 16
# A refusal loses the order of arrival, and a block waits for its last write. So the queue is long.
MAX_QUEUED_WRITES = 2048
PERMIT_TIMEOUT_S = 3 * PERMIT_RENEWAL_INTERVAL_S
THROTTLED_CONFIRMATION_TIMEOUT_S = 30.0


class _Write(NamedTuple):
    permits: Permits
    expiry_timer: asyncio.TimerHandle


class WriteCoordinator:
    """Keeps the storage's own queue short, because seals and handoffs wait in it behind workers' writes.

    The storage's capacity is unknown, so each confirmed write adds permits for as long as a write may take.
    By Little's law, writes then take about that long when all permits are in use.
    """

    def __init__(self, storage: SiteStorage, verifier: MountVerifier, retention: RetentionTable) -> None:
        self._queue = AdmissionQueue(f"{storage.address.url} is overloaded with writes", MIN_PERMIT_COUNT)
        self._storage = storage
        self._verifier = verifier
        self._retention = retention
        self._writes: dict[tuple[FileRef, ...], _Write] = {}
        self._throttled_since: LRUCache[tuple[FileRef, ...], float] = LRUCache(MAX_QUEUED_WRITES)

    def register_handlers(self, network: Network) -> None:
        network.register_handler(LOCATE_STORAGE, self._locate_storage)
        network.register_handler(BEGIN_WRITE, self._begin_write)
        network.register_handler(CONFIRM_WRITE, self._confirm_write)

    async def _locate_storage(self, _caller: Identity, _request: None) -> StorageAddress:
        if not self._retention.is_loaded:
            raise RpcError(ErrorCode.UNAVAILABLE, "the registry has not confirmed the store's storage")
        return self._storage.address

    async def _begin_write(self, _caller: Identity, files: list[FileRef]) -> Probe | None:
        validate_files(files)
        await self._verifier.check_mount()
        self._verifier.get_probe()
        if write := self._writes.get(key := tuple(files)):
            write.expiry_timer.cancel()
        elif len(self._writes) >= MAX_QUEUED_WRITES:
            self._queue.admit_request()
        permits = write.permits if write else self._queue.reserve_permits(0, 1)
        timer = asyncio.get_running_loop().call_later(PERMIT_TIMEOUT_S, self._end_write, key)
        self._writes[key] = _Write(permits, timer)
        await asyncio.wait([permits.granted], timeout=PERMIT_RENEWAL_INTERVAL_S)
        # After an error, the worker would wait for its retry budget while its permit is unused.
        return self._verifier.get_probe() if permits.granted.done() else None

    def _end_write(self, key: tuple[FileRef, ...]) -> bool:
        """Return whether the write had a permit."""
        if write := self._writes.pop(key, None):
            write.expiry_timer.cancel()
            self._queue.release_permits(write.permits)
        return write is not None

    async def _confirm_write(self, _caller: Identity, files: list[FileRef]) -> bool:
        validate_files(files)
        had_permit = self._end_write(tuple(files))
        refused_files = list(filter(self._retention.is_refused, files))
        needed_files = [file for file in files if file not in refused_files]
        await self._verifier.check_mount()
        has_files = await self._find_files(needed_files)
        if has_files and had_permit:
            duration_s = TARGET_DELAY_S + sum(file.size for file in files) / MIN_WRITE_BYTES_PER_S
            self._queue.add_permits(1)
            asyncio.get_running_loop().call_later(duration_s, self._queue.add_permits, -1)
        if has_files and refused_files:  # Nobody has looked for them, so their jobs must not be reported.
            raise RpcError(ErrorCode.REVOKED, f"{refused_files[0]} is revoked or no longer needed")
        return has_files

    async def _find_files(self, files: list[FileRef]) -> bool:
        """Return False if `files` stay throttled and the marker is readable, which causes a new write.

        A server may throttle one damaged object until it is overwritten.
        """
        key = tuple(files)
        try:
            has_files = await self._verifier.has_files(files) and await self._verifier.confirm_files(files)
        except RpcError as error:
            if not error.is_overload:
                raise
            if (
                get_time() - self._throttled_since.setdefault(key, get_time())
                < THROTTLED_CONFIRMATION_TIMEOUT_S
            ):
                raise
            with report_throttling(self._storage.address.url):
                await self._storage.start_read(self._storage.check_marker)
            has_files = False
        self._throttled_since.pop(key, None)
        return has_files
