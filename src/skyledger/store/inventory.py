"""The files that one store holds. The index changes only on the event loop, and threads do the disk work."""

import asyncio
import logging
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from random import Random

from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import BlockKey
from skyledger.protocol.store import FileRanges, FileState
from skyledger.store.concurrency import Batcher, split_batches
from skyledger.store.directory import FileFault, StoreDirectory
from skyledger.store.retention import RetentionTable
from skyledger.system.disk import Disk, is_disk_full

logger = logging.getLogger(__name__)

DELETE_BATCH_FILES = 64
FULL_DISK_RETRY_S = 2.0
_INDEXED_STATES = (FileState.HELD, FileState.UNREADABLE)


class Inventory:
    def __init__(self, tasks: asyncio.TaskGroup, disk: Disk, random: Random) -> None:
        self._directory = StoreDirectory(disk)
        self._random = random
        self.retention = RetentionTable()
        self.contents_token = random.getrandbits(63)
        self.refused_file_count = 0
        self.unswept_blocks: dict[BlockKey, None] = {}  # Accepted, and not yet compared with the manifest.
        # A file's value is the number of the commit that wrote it, or 0 if it was found at the start.
        self._blocks: dict[BlockKey, dict[FileRef, int]] = {}
        self._commit_count = 0
        self._unsynced_files: set[FileRef] = set()  # Found at the start, and possibly only in the page cache.
        self.unreadable_files: dict[FileRef, FileRanges] = {}  # With the read that failed.
        self._copies_in_flight: Counter[FileRef] = Counter()
        self._committer: Batcher[tuple[FileRef, str], FileState] = Batcher(tasks, self._commit_batch)
        self._commit_lock = asyncio.Lock()

    async def load_index(self) -> None:
        files = await self._recover_files()
        self._unsynced_files.update(files)
        self._add_files(files)

    async def _recover_files(self) -> list[FileRef]:
        """A new store cannot create its directories on a full disk, so it waits for free space."""
        while True:
            try:
                return await asyncio.to_thread(self._directory.recover_files)
            except OSError as error:
                if not is_disk_full(error):
                    raise
                logger.warning("cannot start until the disk has free space: %s", error)
            await asyncio.sleep(FULL_DISK_RETRY_S)

    def _add_files(self, files: Iterable[FileRef]) -> None:
        for file in files:
            self._blocks.setdefault((file.campaign, file.block), {})[file] = self._commit_count
            self.unreadable_files.pop(file, None)

    def _remove_file(self, file: FileRef) -> bool:
        """Return whether `file` was in the index."""
        block = file.campaign, file.block
        if self._blocks.get(block, {}).pop(file, None) is None:
            return False
        if not self._blocks[block]:
            del self._blocks[block]
        self._unsynced_files.discard(file)
        self.unreadable_files.pop(file, None)
        return True

    def list_blocks(self) -> list[BlockKey]:
        return list(self._blocks)

    def list_files(self, block: BlockKey) -> list[FileRef]:
        return list(self._blocks.get(block, ()))

    def get_state(self, file: FileRef) -> FileState:
        """Answer from the index alone."""
        if self.retention.is_refused(file):
            return FileState.REFUSED
        if file in self._blocks.get((file.campaign, file.block), ()):
            is_unreadable = self.unreadable_files and file in self.unreadable_files
            return FileState.UNREADABLE if is_unreadable else FileState.HELD
        return FileState.IN_FLIGHT if file in self._copies_in_flight else FileState.ABSENT

    @contextmanager
    def track_copies(self, files: Sequence[FileRef]) -> Iterator[None]:
        """Report `files` as IN_FLIGHT instead of ABSENT, so that nobody concludes that they are lost."""
        self._copies_in_flight.update(files)
        try:
            yield
        finally:
            for file in files:
                self._copies_in_flight[file] -= 1
                if not self._copies_in_flight[file]:
                    del self._copies_in_flight[file]

    def count_if_revoked(self, file: FileRef) -> None:
        self.refused_file_count += self.retention.is_revoked(file)

    async def commit_files(self, staged: Sequence[tuple[FileRef, str]]) -> list[FileState]:
        """Take over verified, fsynced files at the given paths. Concurrent calls share directory syncs."""
        return await self._committer.submit_items(staged)

    async def _commit_batch(self, staged: list[tuple[FileRef, str]]) -> list[FileState]:
        files = [file for file, _ in staged]
        async with self._commit_lock:
            await asyncio.to_thread(self._directory.install_files, staged)
            self._commit_count += 1
            self._add_files(files)
        # A retention update may have arrived during the write.
        self.schedule_sweeps((file.campaign, file.block) for file in files)
        await self.delete_refused(files)
        return [self.get_state(file) for file in files]

    async def check_files(self, files: Sequence[FileRef]) -> list[FileState]:
        """Answer HELD only for files that are durably on the disk now."""
        if self.unreadable_files:
            await self.retry_failed_reads(files)
        commit_count = self._commit_count
        if held := [file for file in files if self.get_state(file) == FileState.HELD]:
            unsynced = self._unsynced_files.intersection(held)
            faults = await asyncio.to_thread(self._directory.check_files, held, unsynced)
            for file, fault in faults.items():
                await self._record_fault(FileRanges(file, [0], [0]), fault, commit_count)
            self._unsynced_files -= unsynced.difference(faults)
        return [self.get_state(file) for file in files]

    async def retry_failed_reads(self, files: Iterable[FileRef]) -> None:
        """An unreadable file counts as a copy again once the read that failed succeeds."""
        for request in list(filter(None, map(self.unreadable_files.get, files))):
            if isinstance((await self.read_ranges([request]))[0], bytes):
                self.unreadable_files.pop(request.file, None)

    async def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | FileState]:
        commit_count = self._commit_count
        results: list[bytes | FileState] = [self.get_state(request.file) for request in requests]
        if indexes := [index for index, state in enumerate(results) if state in _INDEXED_STATES]:
            buffers = await asyncio.to_thread(
                self._directory.read_ranges, [requests[index] for index in indexes]
            )
            for index, data in zip(indexes, buffers, strict=True):
                if isinstance(data, FileFault):
                    await self._record_fault(requests[index], data, commit_count)
                    results[index] = (
                        FileState.UNREADABLE if data == FileFault.UNREADABLE else FileState.ABSENT
                    )
                else:
                    results[index] = data
        return results

    async def _record_fault(self, request: FileRanges, fault: FileFault, commit_count: int) -> None:
        """Stop counting the copy, unless a commit after the first `commit_count` has replaced it."""
        file = request.file
        async with self._commit_lock:
            files = self._blocks.get((file.campaign, file.block), {})
            is_known = fault == FileFault.UNREADABLE and file in self.unreadable_files
            if file not in files or files[file] > commit_count or is_known:
                return
            logger.warning("%s is %s", file, fault)
            self.contents_token = self._random.getrandbits(63)
            if fault == FileFault.UNREADABLE:
                self.unreadable_files[file] = request
            else:
                self._remove_file(file)
            if fault == FileFault.CORRUPT:
                await asyncio.to_thread(self._directory.quarantine_file, file)

    def schedule_sweeps(self, blocks: Iterable[BlockKey]) -> None:
        for block in blocks:
            if block not in self._blocks:
                self.retention.evict_if_superseded(block)
            elif self.retention.get_accepted_manifest(block):
                self.unswept_blocks[block] = None
            else:
                self.retention.request_if_evicted(block)  # The reply schedules it again.

    async def delete_refused(self, files: Iterable[FileRef]) -> None:
        """Delete those of the indexed `files` that the retention table refuses."""
        for batch in split_batches(filter(self.retention.is_refused, files), DELETE_BATCH_FILES):
            for file in batch:
                if self._remove_file(file):
                    self.count_if_revoked(file)
            await asyncio.to_thread(self._directory.remove_files, batch)
