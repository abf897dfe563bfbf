"""Turns uploaded or fetched pieces into files of the inventory."""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileState, Piece
from skyledger.store.concurrency import Batcher
from skyledger.store.container import CorruptFileError, count_chunks, get_chunk_range
from skyledger.store.inventory import Inventory
from skyledger.store.layout import TEMPORARY_DIRECTORY, format_partial_path
from skyledger.store.staging import MAX_PROBE_BYTES, StagingArea, verify_piece
from skyledger.system.clock import get_time
from skyledger.system.disk import Disk, is_disk_full
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

SYNC_THREAD_COUNT = 8  # For one batch. Concurrent fsyncs share a commit of the file system's journal.
MAX_SMALL_WRITE_BYTES = 128 << 10  # A thread of its own would cost such a request more than its bytes.
SMALL_FILES_PER_THREAD = 4  # Fewer threads cost less CPU time, but each waits for its fsyncs in turn.
MAX_PARTIAL_FILES = 16384
PARTIAL_FILE_TIMEOUT_S = 48 * 3600.0
SHORT_PARTIAL_FILE_TIMEOUT_S = 60.0
# Writers retry sooner. After this time, a file too large for the disk no longer keeps smaller ones away.
FAILED_WRITE_EXPIRY_S = 60.0


@dataclass(slots=True)
class _PartialFile:
    missing_chunks: BitMap | None  # None until a file that was found at the start has been scanned.
    written_at: float = field(default_factory=get_time)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class FileReceiver:
    def __init__(self, tasks: asyncio.TaskGroup, disk: Disk, inventory: Inventory) -> None:
        self._staging = StagingArea(disk, syncs_files=not inventory.is_site_wide)
        self._inventory = inventory
        self._small_writes: Batcher[tuple[Piece, str], None] = Batcher(tasks, self._write_small_files)
        self._partial_files: dict[FileRef, _PartialFile] = {}
        self._path_numbers = itertools.count()
        self.is_writable = True
        self.is_full = False  # Lack of space is why it is not writable.
        self._failed_write = (0, 0.0)  # The size and time of the largest file since the disk was writable.

    async def recover_directory(self) -> None:
        await asyncio.to_thread(self._staging.prepare_directories)
        for file in await asyncio.to_thread(self._staging.list_partial_files):
            self._partial_files[file] = _PartialFile(None)

    async def find_missing_chunks(self, file: FileRef) -> BitMap:
        """Return the chunks to fetch. There is at least one, because only a write completes a file."""
        if partial := self._partial_files.get(file):
            async with partial.lock:
                return (await self._scan_partial_file(file, partial)).copy() or BitMap([0])
        return BitMap(range(count_chunks(file.size) or 1))

    async def _scan_partial_file(self, file: FileRef, partial: _PartialFile) -> BitMap:
        if partial.missing_chunks is None:
            partial.missing_chunks = await asyncio.to_thread(self._staging.find_missing_chunks, file)
        return partial.missing_chunks

    async def write_pieces(self, pieces: Sequence[Piece]) -> list[FileState]:
        """Return the state of each valid piece's file: IN_FLIGHT while it lacks chunks.

        Raises INVALID if a file does not match its digest, and UNAVAILABLE if the disk fails.
        """
        allowed = [piece for piece in pieces if not self._inventory.retention.is_refused(piece.file)]
        whole_files = [piece for piece in allowed if len(piece.data) == piece.file.size]
        try:
            with self._inventory.track_copies([piece.file for piece in allowed]):
                states = await self._write_whole_files(whole_files) if whole_files else {}
                for piece in allowed:
                    if len(piece.data) < piece.file.size:
                        states[piece.file] = await self._write_partial_file(piece)
        except (OSError, CorruptFileError) as error:
            if self.is_writable:
                logger.warning("cannot store files: %s", error)
            self.is_writable, self.is_full = False, isinstance(error, OSError) and is_disk_full(error)
            size = max(piece.file.size for piece in allowed)
            if size >= self._failed_write[0] or self._is_failed_write_expired():
                self._failed_write = size, get_time()
            raise RpcError(ErrorCode.UNAVAILABLE, f"cannot store the file: {error}") from error
        return [states.get(piece.file, FileState.REFUSED) for piece in pieces]

    async def _write_whole_files(self, pieces: list[Piece]) -> dict[FileRef, FileState]:
        files = [piece.file for piece in pieces]
        paths = [f"{TEMPORARY_DIRECTORY}/{next(self._path_numbers)}" for _ in pieces]
        staged = list(zip(pieces, paths, strict=True))
        try:
            if sum(file.size for file in files) <= MAX_SMALL_WRITE_BYTES:
                for piece in pieces:
                    verify_piece(piece)  # In the batch, it would fail other callers' files too.
                await self._small_writes.submit_items(staged)
            else:
                await _write_in_threads(self._staging.write_files, staged, 1)
            states = await self._inventory.commit_files(list(zip(files, paths, strict=True)))
        except (OSError, SkyledgerError):
            await asyncio.to_thread(self._staging.remove_paths, paths)
            raise
        return dict(zip(files, states, strict=True))

    async def _write_small_files(self, items: list[tuple[Piece, str]]) -> list[None]:
        await _write_in_threads(self._staging.write_small_files, items, SMALL_FILES_PER_THREAD)
        return [None] * len(items)

    async def _write_partial_file(self, piece: Piece) -> FileState:
        file = piece.file
        while True:
            state = self._inventory.get_state(file)
            if state != FileState.IN_FLIGHT or file not in self._partial_files:  # Not for every piece.
                [state] = await self._inventory.check_files([file])
            if state in (FileState.HELD, FileState.REFUSED):
                return state
            if file not in self._partial_files:
                if len(self._partial_files) >= MAX_PARTIAL_FILES:
                    raise RpcError(ErrorCode.UNAVAILABLE, f"{MAX_PARTIAL_FILES} files are already incomplete")
                self._partial_files[file] = _PartialFile(BitMap(range(count_chunks(file.size))))
            partial = self._partial_files[file]
            async with partial.lock:
                # The previous holder of the lock may have completed or discarded the file.
                if self._partial_files.get(file) is partial:
                    return await self._add_piece(piece, partial)

    async def _add_piece(self, piece: Piece, partial: _PartialFile) -> FileState:
        file = piece.file
        missing_chunks = await self._scan_partial_file(file, partial)
        await asyncio.to_thread(self._staging.write_piece, piece)
        chunks = get_chunk_range(piece.offset, len(piece.data))
        missing_chunks.remove_range(chunks.start, chunks.stop)
        partial.written_at = get_time()
        if missing_chunks:
            return FileState.IN_FLIGHT
        try:
            await asyncio.to_thread(self._staging.finish_partial_file, file)
            [state] = await self._inventory.commit_files([(file, format_partial_path(file))])
        except (OSError, SkyledgerError):
            await self._discard_partial_file(file)
            raise
        del self._partial_files[file]
        return state

    async def _discard_partial_file(self, file: FileRef) -> None:
        await asyncio.to_thread(self._staging.remove_paths, [format_partial_path(file)])
        del self._partial_files[file]

    async def discard_stale_files(self) -> None:
        """Remove partial files that are refused, held or abandoned. The timeout is short near the limit."""
        is_near_limit = len(self._partial_files) > MAX_PARTIAL_FILES // 2 or not self.is_writable
        expired_before = get_time() - (
            SHORT_PARTIAL_FILE_TIMEOUT_S if is_near_limit else PARTIAL_FILE_TIMEOUT_S
        )
        for file, partial in list(self._partial_files.items()):
            is_settled = self._inventory.get_state(file) in (FileState.HELD, FileState.REFUSED)
            if (is_settled or partial.written_at < expired_before) and not partial.lock.locked():
                async with partial.lock:
                    if self._partial_files.get(file) is partial:
                        await self._discard_partial_file(file)

    def _is_failed_write_expired(self) -> bool:
        return get_time() - self._failed_write[1] > FAILED_WRITE_EXPIRY_S

    async def probe_disk(self) -> None:
        """The disk is writable again once it has room for the file that failed."""
        size = self._failed_write[0]
        if self._is_failed_write_expired():
            size = min(size, MAX_PROBE_BYTES)
        if not self.is_writable and await asyncio.to_thread(self._staging.probe_disk, size):
            logger.info("the store's own disk is writable")
            self.is_writable, self.is_full, self._failed_write = True, False, (0, 0.0)


async def _write_in_threads(
    write: Callable[[list[tuple[Piece, str]]], None], items: list[tuple[Piece, str]], files_per_thread: int
) -> None:
    """Return or raise only once every thread has ended, so that the caller can remove the files."""
    step = min(SYNC_THREAD_COUNT, math.ceil(len(items) / files_per_thread))
    if step == 1:  # `gather` would cost a task and three loop iterations.
        await asyncio.to_thread(write, items)
        return
    writes = [asyncio.to_thread(write, items[start::step]) for start in range(step)]
    for outcome in await asyncio.gather(*writes, return_exceptions=True):
        if outcome is not None:
            raise outcome
