"""The files on one store's own disk, with an index in memory."""

import asyncio
import logging
from collections.abc import Iterable, Sequence
from random import Random

from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import BlockKey
from skyledger.protocol.store import FileRanges, FileState
from skyledger.store.concurrency import Batcher
from skyledger.store.directory import StoreDirectory
from skyledger.store.inventory import HistoryCheck, Inventory
from skyledger.store.stored_files import FileFault
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

_INDEXED_STATES = (FileState.HELD, FileState.UNREADABLE)


class LocalInventory(Inventory):
    is_site_wide = False
    deletion_batch_size = 1024

    def __init__(self, tasks: asyncio.TaskGroup, disk: Disk, random: Random) -> None:
        super().__init__(random)
        self._files = StoreDirectory(disk)
        # A file's value is the number of the commit that wrote it, or 0 if it was found at the start.
        self._blocks: dict[BlockKey, dict[FileRef, int]] = {}
        self._commit_count = 0
        self._committer: Batcher[tuple[FileRef, str], FileState] = Batcher(tasks, self._commit_batch)
        self._commit_lock = asyncio.Lock()

    async def load_index(self) -> None:
        files = await asyncio.to_thread(self._files.load_files)
        await asyncio.to_thread(self._files.sync_files, files)
        self._add_files(files)
        self.unverified_files = list(files)

    def _add_files(self, files: Iterable[FileRef]) -> None:
        for file in files:
            self._blocks.setdefault((file.campaign, file.block), {})[file] = self._commit_count
            self.unreadable_files.pop(file, None)

    def _is_indexed(self, file: FileRef) -> bool:
        return file in self._blocks.get((file.campaign, file.block), ())

    def _remove_file(self, file: FileRef) -> bool:
        """Return whether `file` was in the index."""
        block = file.campaign, file.block
        if self._blocks.get(block, {}).pop(file, None) is None:
            return False
        if not self._blocks[block]:
            del self._blocks[block]
        self.unreadable_files.pop(file, None)
        self._files.forget_file(file)
        return True

    def maintains_block(self, block: BlockKey) -> bool:
        return block in self._blocks

    async def list_blocks(self) -> list[BlockKey]:
        return list(self._blocks)

    async def list_files(self, block: BlockKey) -> list[FileRef]:
        return list(self._blocks.get(block, ()))

    def get_state(self, file: FileRef) -> FileState:
        state = super().get_state(file)
        if state != FileState.REFUSED and self._is_indexed(file):
            is_unreadable = self.unreadable_files and file in self.unreadable_files
            return FileState.UNREADABLE if is_unreadable else FileState.HELD
        return state

    async def commit_files(self, staged: Sequence[tuple[FileRef, str]]) -> list[FileState]:
        """The files are fsynced already. Concurrent calls share directory syncs."""
        return await self._committer.submit_items(staged)

    async def _commit_batch(self, staged: list[tuple[FileRef, str]]) -> list[FileState]:
        files = [file for file, _ in staged]
        async with self._commit_lock:
            indexed_files = set(filter(self._is_indexed, files))
            unreadable_files = [file for file in dict.fromkeys(files) if file in self.unreadable_files]
            await asyncio.to_thread(self._files.install_files, staged, indexed_files, unreadable_files)
            self._commit_count += 1
            self._add_files(files)
        self._apply_retention(files)
        return [self.get_state(file) for file in files]

    async def check_files(self, files: Sequence[FileRef]) -> list[FileState]:
        if self.unreadable_files:
            await self.retry_failed_reads(files)
        commit_count = self._commit_count
        if held := [file for file in files if self.get_state(file) == FileState.HELD]:
            faults = await asyncio.to_thread(self._find_faults, held)
            for file, fault in faults.items():
                await self._record_fault(FileRanges(file, [0], [0]), fault, commit_count)
        return [self.get_state(file) for file in files]

    async def look_up_files(self, files: Sequence[FileRef]) -> list[FileState]:
        """A listing can omit names without an error, so the index alone proves no absence."""
        await self.check_files(files)
        uncertain_files = await self._adopt_files(files)
        return [FileState.UNREADABLE if file in uncertain_files else self.get_state(file) for file in files]

    async def _adopt_files(self, files: Sequence[FileRef]) -> set[FileRef]:
        """Index the whole `files` that are on the disk. Return those that prove neither a copy nor a loss."""
        async with self._commit_lock:
            files = [file for file in files if self.get_state(file) == FileState.ABSENT]
            try:
                faults = await asyncio.to_thread(self._files.adopt_files, files)
            except OSError:
                return set(files)
            self._commit_count += 1
            self._add_files(whole_files := [file for file, fault in faults.items() if fault is None])
        self._apply_retention(whole_files)
        # A corrupt file stays where it is, because an operator may still be copying it.
        return {file for file, fault in faults.items() if fault == FileFault.UNREADABLE}

    def _find_faults(self, files: list[FileRef]) -> dict[FileRef, FileFault]:
        return {file: fault for file in files if (fault := self._files.check_file(file))}

    async def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | FileState]:
        commit_count = self._commit_count
        results: list[bytes | FileState] = [self.get_state(request.file) for request in requests]
        if indexes := [index for index, state in enumerate(results) if state in _INDEXED_STATES]:
            buffers = await asyncio.to_thread(
                lambda: [self._files.read_ranges(requests[index]) for index in indexes]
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
            self.request_repair()
            if fault == FileFault.UNREADABLE:
                self.unreadable_files[file] = request
                return
            if fault == FileFault.CORRUPT:
                await asyncio.to_thread(self._files.quarantine_file, file)
            self._remove_file(file)

    async def _delete_files(self, files: list[FileRef], confirm: HistoryCheck) -> dict[FileRef, OSError]:
        """One confirmation suffices: no other process writes here, and a restore needs this one's lock."""
        errors = await asyncio.to_thread(self._files.remove_files, files)
        for file in files:
            if file not in errors and self._remove_file(file):
                self.count_if_revoked(file)
        return errors
