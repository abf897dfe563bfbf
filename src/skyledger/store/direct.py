"""A worker's reads and writes of its site's storage, which bypass the stores (R16)."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from cachetools import LRUCache

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileRanges, StorageAddress
from skyledger.store.container import encode_prefix
from skyledger.store.layout import validate_file
from skyledger.store.placement import PlacementKey
from skyledger.store.site_storage import SiteStorage
from skyledger.system.concurrency import process_items
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

THREAD_COUNT = 32  # One worker serves a whole machine.
READ_TIMEOUT_S = 120.0
SLOW_WRITE_S = 10.0
MIN_WRITE_BYTES_PER_S = 2e6
MAX_PENDING_WRITES = 256


class DirectAccess:
    def __init__(self, locate_storage: Callable[[PlacementKey], Awaitable[StorageAddress]]) -> None:
        self._locate_storage = locate_storage
        self._storage: SiteStorage | None = None
        self._open_lock = asyncio.Lock()
        self._writes: LRUCache[tuple[FileRef, ...], asyncio.Future[None]] = LRUCache(MAX_PENDING_WRITES)
        self._has_read_failure = False

    async def open_storage(self, store_key: PlacementKey = b"") -> SiteStorage:
        """A store supplies the address, because this process's cluster file may be outdated."""
        async with self._open_lock:
            if self._storage is None:
                try:
                    address = await self._locate_storage(store_key)
                    self._storage = await asyncio.to_thread(SiteStorage, address, THREAD_COUNT)
                except SkyledgerError as error:
                    raise RpcError(
                        ErrorCode.UNAVAILABLE, f"cannot open the site's storage: {error}"
                    ) from error
            return self._storage

    async def put_files(self, files: Sequence[tuple[FileRef, Buffer]]) -> None:
        """Raises UNAVAILABLE also if the write is slow. A retry then waits for that same write."""
        storage, key = await self.open_storage(), tuple(file for file, _ in files)
        for file in key:
            validate_file(file)
        if key not in self._writes:
            self._writes[key] = storage.start_call(partial(_write_files, storage, files))
        write = self._writes[key]
        await asyncio.wait(
            [write], timeout=SLOW_WRITE_S + sum(file.size for file in key) / MIN_WRITE_BYTES_PER_S
        )
        if not write.done():
            message = f"a write to {storage.address.url} has taken over {SLOW_WRITE_S:g} s"
            raise RpcError(ErrorCode.UNAVAILABLE, message)
        self._writes.pop(key, None)
        try:
            write.result()
        except OSError as error:
            message = f"cannot write to {storage.address.url}: {error.strerror}"
            raise RpcError(ErrorCode.UNAVAILABLE, message) from error

    async def read_ranges(self, ranges: Sequence[tuple[FileRef, int, int]]) -> list[Buffer] | None:
        """Return None after a failure. Only a store may quarantine a file or conclude that it is absent."""
        requests: dict[FileRef, FileRanges] = {}
        for file, offset, size in ranges:
            if file not in requests:
                validate_file(file)
                requests[file] = FileRanges(file, [], [])
            requests[file].offsets.append(offset)
            requests[file].sizes.append(size)
        storage, buffers = await self.open_storage(), {}

        async def read_file(request: FileRanges) -> None:
            async with asyncio.timeout(READ_TIMEOUT_S):
                buffers[request.file] = iter(await storage.start_call(partial(storage.read_buffers, request)))

        try:
            await process_items(read_file, requests.values(), THREAD_COUNT)
        except (OSError, SkyledgerError) as error:
            if not self._has_read_failure:
                logger.warning("cannot read %s, so the stores are asked: %r", storage.address.url, error)
            self._has_read_failure = True
            return None
        self._has_read_failure = False
        return [next(buffers[file]) for file, _, _ in ranges]


def _write_files(storage: SiteStorage, files: Sequence[tuple[FileRef, Buffer]]) -> None:
    """The digests are not checked, because this process has just computed them from the same buffers."""
    for file, contents in files:
        prefix = encode_prefix(file, contents)
        storage.put_container(file, [prefix, contents], len(prefix) + file.size)
