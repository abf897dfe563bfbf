"""The files on a site's storage, as one of its stores serves them (R16).

There is no index: a site's files would not fit in a few stores' memory. A store never moves a file that it
cannot read, because its own host may be at fault. It only stops counting the file, until the same read works.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from random import Random

from cachetools import LRUCache, TTLCache

from skyledger.blobs.interface import ThrottledError
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import MAX_MISSED_FILES, BlockKey
from skyledger.protocol.store import FileRanges, FileState
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.store.container import open_container
from skyledger.store.inventory import HistoryCheck, Inventory
from skyledger.store.placement import Placement, get_block_key
from skyledger.store.site_monitor import StorageMonitor
from skyledger.store.site_mount import MountVerifier
from skyledger.store.site_storage import THREAD_COUNT, THROTTLED_RETRY_S, report_throttling
from skyledger.store.stored_files import FileFault
from skyledger.system.clock import get_time
from skyledger.system.concurrency import process_items
from skyledger.system.disk import Disk
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

MAINTAINER_COUNT = 2  # For each block, so that deletion continues while one store is down.
CHECK_BATCH_FILES = 16  # The files of a batch share the fsyncs of their directories.
MAX_FAULTY_FILES = 100_000
MISSING_FILE_LIFETIME_S = 3600.0
CROSS_CHECK_INTERVAL_S = 1.0
CROSS_CHECK_LIFETIME_S = 300.0  # A later fault of the same file is cross-checked again, for restarted stores.
# A file counts as unreadable once it is throttled this often in a row while the marker is not.
MAX_THROTTLED_ROUNDS = 6
THROTTLING_TIMEOUT_S = 10.0  # Without progress, after which a request's partial results are discarded.

_PERMANENT_KINDS = (FileKind.DOCUMENT, FileKind.MANIFEST, FileKind.PUBLISHED)
_Results = list[bytes | FileFault]
_Access = Callable[[list[FileRanges]], Awaitable[_Results]]


class SiteInventory(Inventory):
    is_site_wide = True
    deletion_batch_size = 2 * THREAD_COUNT

    def __init__(
        self,
        placement: Placement,
        monitor: StorageMonitor,
        verifier: MountVerifier,
        staging_disk: Disk,
        random: Random,
    ) -> None:
        super().__init__(random)
        self._placement = placement
        self._monitor = monitor
        self._verifier = verifier
        self._storage = monitor.storage
        self._staging_disk = staging_disk
        self._missing_since: TTLCache[FileRef, float] = TTLCache(
            MAX_FAULTY_FILES, MISSING_FILE_LIFETIME_S, get_time
        )
        # This store has written these files, possibly to a copy of the storage that no other host uses.
        self._unconfirmed_files: LRUCache[FileRef, None] = LRUCache(MAX_FAULTY_FILES)
        self._quarantined_reads: LRUCache[FileRef, FileRanges] = LRUCache(MAX_FAULTY_FILES)
        self._pending_cross_checks: dict[FileRef, bool] = {}  # True if the file's fault is new.
        self._recent_cross_checks: TTLCache[FileRef, None] = TTLCache(
            MAX_FAULTY_FILES, CROSS_CHECK_LIFETIME_S, get_time
        )
        self._missed_files: dict[FileRef, None] = {}
        self._audited_outage_count = 0
        monitor.listeners.append(self._handle_availability_change)

    def _handle_availability_change(self) -> None:
        self._missing_since.clear()
        if self._monitor.has_marker and self._monitor.outage_count > self._audited_outage_count:
            self._audited_outage_count = self._monitor.outage_count
            self.request_repair()  # The outage may have destroyed files.

    async def commit_files(self, staged: Sequence[tuple[FileRef, str]]) -> list[FileState]:
        await self._verifier.check_mount()
        await self._verifier.generations.verify_storage()  # A repair must not fill an old copy.
        files = [file for file, _ in staged]
        self._unconfirmed_files.update(dict.fromkeys(files))
        # The monitor does not time an upload, whose duration depends on its size.
        uploads = [self._storage.start_write(partial(self._upload_file, *item)) for item in staged]
        with report_throttling(self._storage.address.url):
            for outcome in await asyncio.gather(*uploads, return_exceptions=True):
                if outcome is not None:
                    raise outcome
        await self._confirm_files(files)
        for file in files:
            self._missing_since.pop(file, None)
            self._end_quarantine(file)
        self._apply_retention(files)
        return [FileState.REFUSED if self.retention.is_refused(file) else FileState.HELD for file in files]

    async def _confirm_files(self, files: list[FileRef]) -> None:
        if not await self._verifier.confirm_files(files):
            message = f"a store does not see what {self._monitor.store} wrote to {self._storage.address.url}"
            raise RpcError(ErrorCode.UNAVAILABLE, message)
        for file in files:
            self._unconfirmed_files.pop(file, None)

    def _upload_file(self, file: FileRef, path: str) -> None:
        self._storage.check_marker()
        with open_container(self._staging_disk, path, file) as source:
            self._storage.put_container(file, source.iterate_verified_parts(), source.handle.get_size())
        self._storage.check_marker()  # The filesystem may have been unmounted since the first check.
        self._staging_disk.remove_file(path)

    async def check_files(self, files: Sequence[FileRef]) -> list[FileState]:
        await self._verifier.check_mount()
        run_call = partial(self._monitor.run_call, "sync", self._check_batch)
        results = await self._access_files(
            [self._quarantined_reads.get(file) or FileRanges(file, [0], [0]) for file in files],
            lambda batch: self._storage.start_write(partial(run_call, batch)),
            CHECK_BATCH_FILES,
        )
        held_files = (file for file, result in zip(files, results, strict=True) if isinstance(result, bytes))
        if unconfirmed_files := [file for file in held_files if file in self._unconfirmed_files]:
            await self._confirm_files(unconfirmed_files)
        return [result if isinstance(result, FileState) else FileState.HELD for result in results]

    def _check_batch(self, requests: list[FileRanges]) -> _Results:
        storage = self._storage
        results = [
            storage.check_file(request.file) or (storage.read_ranges(request) if any(request.sizes) else b"")
            for request in requests
        ]
        pairs = zip(requests, results, strict=True)
        storage.sync_files([request.file for request, result in pairs if isinstance(result, bytes)])
        return [result if isinstance(result, FileFault) else b"" for result in results]

    async def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | FileState]:
        read = partial(self._monitor.run_call, "read", self._storage.read_ranges)
        results = await self._access_files(
            requests, lambda batch: self._storage.start_read(lambda: list(map(read, batch))), 1
        )
        for request, result in zip(requests, results, strict=True):
            is_missed = result in (FileState.ABSENT, FileState.NOT_VISIBLE)
            if (
                is_missed
                and request.file.kind in _PERMANENT_KINDS
                and len(self._missed_files) < MAX_MISSED_FILES
            ):
                self._missed_files[request.file] = None
        return results

    def take_missed_files(self) -> tuple[FileRef, ...]:
        """Only the registry knows whether the site should have them."""
        files, self._missed_files = tuple(self._missed_files), {}
        return files

    async def _access_files(
        self, requests: Sequence[FileRanges], access: _Access, batch_size: int
    ) -> list[bytes | FileState]:
        """Raises OVERLOADED, or `OSError` if a fault may be that of the whole storage."""
        started_at = get_time()
        with report_throttling(self._storage.address.url):
            results = await self._collect_results(requests, access, batch_size)
            if any(isinstance(result, FileFault) for result in results.values()):
                await self._storage.start_read(self._storage.check_marker)
        states = [
            self._record_result(request, results.get(index), started_at)
            for index, request in enumerate(requests)
        ]
        if FileState.ABSENT in states and self.retention.is_loaded:  # Such an answer can prove a loss.
            missing_files = {
                index: requests[index].file
                for index, state in enumerate(states)
                if state == FileState.ABSENT and results[index] == FileFault.MISSING
            }
            for index in await self._find_listed_files(missing_files):
                states[index] = FileState.NOT_VISIBLE
            await self._verifier.generations.verify_storage()
        return states

    async def _find_listed_files(self, files: dict[int, FileRef]) -> list[int]:
        """Return the indexes of the `files` that exist once a listing has undone the staged deletions."""
        listed_files: set[FileRef] = set()
        if self._storage.can_stage_deletions:
            for block in dict.fromkeys((file.campaign, file.block) for file in files.values()):
                listed_files.update(await self.list_files(block))
        return [index for index, file in files.items() if file in listed_files]

    async def _collect_results(
        self, requests: Sequence[FileRanges], access: _Access, batch_size: int
    ) -> dict[int, bytes | FileFault]:
        """Return the results by index, without refused files. Repeat only the throttled accesses.

        A server may throttle one damaged object for ever, as MinIO does without a read quorum.
        """
        results: dict[int, bytes | FileFault] = {}

        async def access_batch(indexes: list[int]) -> None:
            with suppress(ThrottledError):
                results.update(
                    zip(indexes, await access([requests[index] for index in indexes]), strict=True)
                )

        pending = [index for index, item in enumerate(requests) if not self.retention.is_refused(item.file)]
        round_count, deadline = 0, get_time()
        while True:
            await process_items(access_batch, split_batches(pending, batch_size), THREAD_COUNT)
            if not (throttled := [index for index in pending if index not in results]):
                return results
            if len(throttled) < len(pending):
                round_count, deadline = 0, get_time() + THROTTLING_TIMEOUT_S
            try:
                await self._storage.start_read(self._storage.check_marker)
                round_count += 1
            except ThrottledError:
                if get_time() >= deadline:
                    raise
                round_count = 0
                await asyncio.sleep(THROTTLED_RETRY_S)
            for index in throttled:
                is_quarantined = requests[index].file in self._quarantined_reads
                if batch_size == 1 and round_count >= (1 if is_quarantined else MAX_THROTTLED_ROUNDS):
                    results[index] = FileFault.UNREADABLE
            pending, batch_size = [index for index in throttled if index not in results], 1

    def _record_result(
        self, request: FileRanges, result: bytes | FileFault | None, started_at: float
    ) -> bytes | FileState:
        """`result` is None if the file is refused."""
        file = request.file
        if isinstance(result, bytes):
            if self._quarantined_reads.get(file, request) == request:
                self._missing_since.pop(file, None)
                self._end_quarantine(file)
            return result
        if result in (FileFault.CORRUPT, FileFault.UNREADABLE):
            self._quarantine_file(request, result)
        else:
            self._end_quarantine(file)
        if result in (None, FileFault.UNREADABLE):
            return FileState.UNREADABLE if result else FileState.REFUSED
        missing_since = self._missing_since[file] = self._missing_since.get(file, get_time())
        is_proven = started_at - missing_since > self._storage.cache_lifetime_s  # R16.2
        state = self.get_state(file)
        return FileState.NOT_VISIBLE if state == FileState.ABSENT and not is_proven else state

    def _quarantine_file(self, request: FileRanges, fault: FileFault) -> None:
        file = request.file
        if is_new := file not in self._quarantined_reads:
            logger.warning("%s is %s on this host", file, fault)
        if is_new or fault is FileFault.CORRUPT:  # A transient error must not replace a corrupt range.
            self._quarantined_reads[file] = request
        if is_new or file not in self._recent_cross_checks:
            self._pending_cross_checks[file] = is_new or self._pending_cross_checks.get(file, False)
            self._recent_cross_checks[file] = None

    def _end_quarantine(self, file: FileRef) -> None:
        self._quarantined_reads.pop(file, None)
        self.unreadable_files.pop(file, None)

    async def retry_failed_reads(self, files: Iterable[FileRef]) -> None:
        await self.check_files(list(files))

    async def run_cross_checks(self, client: StoreClient) -> None:
        while True:
            await asyncio.sleep(CROSS_CHECK_INTERVAL_S)
            for file, is_new in list(self._pending_cross_checks.items()):
                with suppress(OSError, SkyledgerError):  # The file stays pending.
                    if not self._monitor.failure:
                        await self._cross_check_file(client, file, is_new=is_new)
                        del self._pending_cross_checks[file]

    async def _cross_check_file(self, client: StoreClient, file: FileRef, *, is_new: bool) -> None:
        """R16.4: repeat the failed read through other stores, and start a repair only if they fail too."""
        await self.check_files([file])
        if (request := self._quarantined_reads.get(file)) is None:
            return
        # Reading the last byte reveals a truncation, which a check finds from the size.
        extents = {
            *zip(request.offsets, request.sizes, strict=True),
            (max(file.size - 1, 0), min(file.size, 1)),
        }
        try:
            await client.read_ranges([(file, *extent) for extent in sorted(extents)])
        except RpcError as error:
            if error.is_overload:
                raise
            if is_new:
                self.request_repair()
            if error.code == ErrorCode.NOT_FOUND:  # The file is corrupt, and this host is not at fault.
                self.unreadable_files.pop(file, None)
                return
        if file in self._quarantined_reads:
            self.unreadable_files[file] = request

    def maintains_block(self, block: BlockKey) -> bool:
        return self._monitor.store in self._placement.rank_stores(get_block_key(*block))[:MAINTAINER_COUNT]

    async def list_blocks(self) -> list[BlockKey]:
        blocks = await self._storage.start_read(self._storage.list_blocks)
        return list(filter(self.maintains_block, blocks))

    async def list_files(self, block: BlockKey) -> list[FileRef]:
        return await self._storage.start_read(partial(self._storage.scan_block, block))

    async def _delete_files(self, files: list[FileRef], confirm: HistoryCheck) -> dict[FileRef, OSError]:
        """The storage may be restored while this process is suspended, so a confirmation separates two steps.

        It proves that the renames took no file of a later history, or that the deadline precedes any restore.
        """
        storage, nonce = self._storage, self._random.getrandbits(64)
        errors: dict[FileRef, OSError] = {}

        async def run_step(step: Callable[[FileRef], None]) -> None:
            def run_call(file: FileRef) -> None:
                try:
                    self._monitor.run_call("sync", step, file)
                except OSError as error:
                    errors[file] = error

            await asyncio.gather(
                *[storage.start_deletion(partial(run_call, file)) for file in files if file not in errors]
            )

        if storage.can_stage_deletions:
            await run_step(partial(storage.stage_deletion, nonce))
            if not await confirm():
                await run_step(partial(storage.abort_deletion, nonce))
                self.schedule_deletions(files)
                return errors
            await run_step(partial(storage.commit_deletion, nonce))
        else:
            try:
                deadline = await storage.start_deletion(storage.fetch_deletion_deadline)
            except OSError as error:
                return dict.fromkeys(files, error)
            if not await confirm():
                self.schedule_deletions(files)
                return errors
            await run_step(partial(storage.delete_file, deadline))
        for file in files:
            if file not in errors:
                self.count_if_revoked(file)
        return errors
