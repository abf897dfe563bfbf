"""A worker's reads and writes of its site's storage, whose bytes bypass the stores (R16)."""

import asyncio
import logging
import random
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple, Protocol

from cachetools import LRUCache

from skyledger.blobs.interface import ThrottledError
from skyledger.net.rpc import ErrorCode, Method, ReplyT, RequestT, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.site_storage import (
    BEGIN_WRITE,
    CONFIRM_WRITE,
    LOCATE_STORAGE,
    MIN_WRITE_BYTES_PER_S,
    PERMIT_RENEWAL_INTERVAL_S,
)
from skyledger.protocol.store import FileRanges
from skyledger.store.concurrency import split_batches
from skyledger.store.container import encode_prefix
from skyledger.store.layout import validate_file
from skyledger.store.placement import PlacementKey
from skyledger.store.site_storage import THREAD_COUNT, SiteStorage, report_throttling
from skyledger.system.buffers import Contents, SplitBuffer
from skyledger.system.clock import get_time
from skyledger.system.concurrency import process_items
from skyledger.system.disk import Buffer
from skyledger.system.disk_monitor import CALL_TIMEOUT_S
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

MAX_RETRY_DELAY_S = 3.0  # After a throttled request. Stores retry sooner, so that their work finishes first.
PROBE_TIMEOUT_S = 20.0  # Outlasts the retries of a throttled request.
# During an overload the stores would only add requests, but they can replace one damaged object.
THROTTLED_READ_TIMEOUT_S = 30.0
MAX_WRITE_FILES = 64
MAX_PENDING_WRITES = 256

_Files = Sequence[tuple[FileRef, Contents]]


class StoreCaller(Protocol):
    async def __call__(
        self, key: PlacementKey, method: Method[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        """Call the first working store for `key`."""


class StorageMismatchError(RpcError):
    """A store in service has answered, and this machine does not see its probe. No outage explains that."""


class _Write(NamedTuple):
    future: asyncio.Future[None]
    deadline: float


class DirectAccess:
    def __init__(self, call_store: StoreCaller) -> None:
        self.store_key: PlacementKey = b""  # Selects the store that admits and confirms writes.
        self._call_store = call_store
        self._storage: SiteStorage | None = None
        self._open_lock = asyncio.Lock()
        self._writes: LRUCache[tuple[FileRef, ...], _Write] = LRUCache(MAX_PENDING_WRITES)  # Unconfirmed.
        self._has_read_failure = False
        self._was_throttled = False  # The latest read was given up for that reason.

    async def _open_storage(self) -> SiteStorage:
        """A store supplies the address, because this process's cluster file may be outdated."""
        async with self._open_lock:
            if self._storage is None:
                try:
                    address = await self._call_store(self.store_key, LOCATE_STORAGE, None)
                    self._storage = await asyncio.to_thread(SiteStorage, address, MAX_RETRY_DELAY_S)
                except SkyledgerError as error:
                    raise RpcError(
                        ErrorCode.UNAVAILABLE, f"cannot open the site's storage: {error}"
                    ) from error
            return self._storage

    async def put_files(self, files: _Files) -> None:
        """Return once stores see `files` (R16.4).

        A retry repeats no write that is running, and an unconfirmed one only after its deadline.
        """
        storage = await self._open_storage()
        url, refusal = storage.address.url, None
        try:
            with report_throttling(url):
                for batch in split_batches(files, MAX_WRITE_FILES):
                    try:
                        await self._put_batch(storage, batch)
                    except RpcError as error:
                        if error.code is not ErrorCode.REVOKED:
                            raise
                        refusal = error  # The other batches are still stored.
        except OSError as error:  # `TimeoutError` is a subclass, without `strerror`.
            message = f"cannot write to {url}: {error.strerror or 'it hangs'}"
            raise RpcError(ErrorCode.UNAVAILABLE, message) from error
        if refusal:
            raise refusal

    async def _put_batch(self, storage: SiteStorage, batch: _Files) -> None:
        files = [file for file, _ in batch]
        key = tuple(files)
        try:
            if (write := self._writes.get(key)) is None:
                while not await self._request_permit(storage, files):
                    pass
                timeout_s = CALL_TIMEOUT_S + sum(file.size for file in files) / MIN_WRITE_BYTES_PER_S
                future = storage.start_write(partial(_write_files, storage, batch))
                write = self._writes[key] = _Write(future, get_time() + timeout_s)
            while not (await asyncio.wait([write.future], timeout=PERMIT_RENEWAL_INTERVAL_S))[0]:
                if get_time() > write.deadline:
                    raise TimeoutError
                with suppress(RpcError, ThrottledError):
                    await self._request_permit(storage, files)
            if error := write.future.exception():
                self._writes.pop(key, None)
                raise error
        except (OSError, StorageMismatchError):
            with suppress(RpcError):  # Workers without the storage must not hold other workers' permits.
                await self._call_store(self.store_key, CONFIRM_WRITE, files)
            raise
        try:
            is_visible = await self._call_store(self.store_key, CONFIRM_WRITE, files)
        except RpcError:
            if get_time() > write.deadline:  # The object may stay unreadable until it is overwritten.
                self._writes.pop(key, None)
            raise
        self._writes.pop(key, None)
        if not is_visible:
            message = self._record_mismatch(storage, "a store does not see the files that this machine wrote")
            raise RpcError(ErrorCode.UNAVAILABLE, message)

    async def _request_permit(self, storage: SiteStorage, files: list[FileRef]) -> bool:
        """Return False if the write is still queued after `PERMIT_RENEWAL_INTERVAL_S`."""
        if (probe := await self._call_store(self.store_key, BEGIN_WRITE, files)) is None:
            return False
        async with asyncio.timeout(PROBE_TIMEOUT_S):
            if not await storage.start_read(partial(storage.has_probe, probe)):
                message = self._record_mismatch(storage, "this machine does not see what a store just wrote")
                raise StorageMismatchError(ErrorCode.UNAVAILABLE, message)
        return True

    def _record_mismatch(self, storage: SiteStorage, cause: str) -> str:
        """Return the error message."""
        self.store_key = random.randbytes(8)  # The store's view may be the wrong one.
        remedy = "check its mount or S3 endpoint"
        return f"cannot write to {storage.address.url}: {cause}, so it may use an old copy; {remedy}"

    async def read_ranges(self, ranges: Sequence[tuple[FileRef, int, int]]) -> list[Buffer] | None:
        """Return None after a failure, about which only stores may draw conclusions."""
        requests: dict[FileRef, FileRanges] = {}
        for file, offset, size in ranges:
            if file not in requests:
                validate_file(file)
                requests[file] = FileRanges(file, [], [])
            requests[file].offsets.append(offset)
            requests[file].sizes.append(size)
        storage, buffers = await self._open_storage(), {}

        async def read_file(request: FileRanges) -> None:
            deadline = get_time() + (0.0 if self._was_throttled else THROTTLED_READ_TIMEOUT_S)
            while request.file not in buffers:
                try:
                    async with asyncio.timeout(CALL_TIMEOUT_S):
                        parts = await storage.start_read(partial(storage.read_buffers, request))
                    buffers[request.file] = iter(parts)
                except ThrottledError:
                    if get_time() >= deadline:
                        raise

        try:
            await process_items(read_file, requests.values(), THREAD_COUNT)
        except (OSError, SkyledgerError) as error:
            if not self._has_read_failure:
                logger.warning("cannot read %s, so the stores are asked: %r", storage.address.url, error)
            self._has_read_failure, self._was_throttled = True, isinstance(error, ThrottledError)
            return None
        self._has_read_failure = self._was_throttled = False
        return [next(buffers[file]) for file, _, _ in ranges]


def _write_files(storage: SiteStorage, files: _Files) -> None:
    """The digests are not checked, because this process has just computed them from the same buffers."""
    for file, contents in files:
        prefix = encode_prefix(file, contents)
        parts = contents.parts if isinstance(contents, SplitBuffer) else [contents]
        storage.put_container(file, [prefix, *parts], len(prefix) + file.size)
