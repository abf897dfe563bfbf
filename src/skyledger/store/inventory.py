"""What one store knows about the files that it serves. State changes only on the event loop."""

import abc
import math
from collections import Counter, OrderedDict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from random import Random

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import BlockKey
from skyledger.protocol.store import FileRanges, FileState
from skyledger.store.retention import RetentionTable
from skyledger.system.clock import get_time

# Returns whether the current leader confirms that the ledger still has the store's facts (R22).
HistoryCheck = Callable[[], Awaitable[bool]]


class Inventory(abc.ABC):
    is_site_wide: bool  # Every store of the site has the same files, and other processes add to them.
    deletion_batch_size: int  # The number of files that one confirmation of the history covers.

    def __init__(self, random: Random) -> None:
        self._random = random
        self.retention = RetentionTable()
        self.contents_token = random.getrandbits(63)
        self.refused_file_count = 0
        self.colocated_file_count = 0
        self.admitted_until = -math.inf
        self.unswept_blocks: dict[BlockKey, None] = {}  # Accepted, and not yet compared with the manifest.
        self.unreadable_files: dict[FileRef, FileRanges] = {}  # With the read that failed.
        self.unverified_files: list[FileRef] = []  # Found on the store's own disk, and not yet reread.
        self.cleanup_failures: dict[BlockKey, str] = {}  # Why a listing or a deletion failed.
        self.pending_deletions = OrderedDict[FileRef, None]()
        self._copies_in_flight: Counter[FileRef] = Counter()

    @property
    def is_admitted(self) -> bool:
        """Whether this store's copies count. A leader cannot notice the loss of an expired store."""
        return self.is_site_wide or get_time() < self.admitted_until

    def check_admission(self) -> None:
        if not self.is_admitted:
            raise RpcError(
                ErrorCode.UNAVAILABLE, "no registry leader has accepted this store's recent heartbeats"
            )

    @abc.abstractmethod
    async def commit_files(self, staged: Sequence[tuple[FileRef, str]]) -> list[FileState]:
        """Take over the verified files at the given paths of the store's own disk."""

    @abc.abstractmethod
    async def check_files(self, files: Sequence[FileRef]) -> list[FileState]:
        """Answer HELD only for files that are durable now."""

    async def look_up_files(self, files: Sequence[FileRef]) -> list[FileState]:
        """Like `check_files`, but never answer ABSENT from memory (R22)."""
        return await self.check_files(files)

    @abc.abstractmethod
    async def read_ranges(self, requests: Sequence[FileRanges]) -> list[bytes | FileState]:
        """Return verified bytes, and quarantine the files that fail their checksums."""

    @abc.abstractmethod
    def maintains_block(self, block: BlockKey) -> bool:
        """Return whether this store sweeps and scrubs files of `block`."""

    @abc.abstractmethod
    async def list_blocks(self) -> list[BlockKey]:
        """Return the blocks that this store maintains."""

    @abc.abstractmethod
    async def list_files(self, block: BlockKey) -> list[FileRef]: ...

    @abc.abstractmethod
    async def _delete_files(self, files: list[FileRef], confirm: HistoryCheck) -> dict[FileRef, OSError]:
        """Return the error of each file that remains. `list_files` still lists those."""

    def get_state(self, file: FileRef) -> FileState:
        """Answer from memory alone. If `is_site_wide`, an ABSENT file may exist."""
        if self.retention.is_refused(file):
            return FileState.REFUSED
        return FileState.IN_FLIGHT if file in self._copies_in_flight else FileState.ABSENT

    def request_repair(self) -> None:
        """Make the registry check everything that the site holds."""
        self.contents_token = self._random.getrandbits(63)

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

    async def retry_failed_reads(self, files: Iterable[FileRef]) -> None:
        """An unreadable file counts as a copy again once the read that failed succeeds."""
        for request in list(filter(None, map(self.unreadable_files.get, files))):
            if isinstance((await self.read_ranges([request]))[0], bytes):
                self.unreadable_files.pop(request.file, None)

    def schedule_sweeps(self, blocks: Iterable[BlockKey]) -> None:
        for block in blocks:
            if not self.maintains_block(block):
                self.retention.evict_if_superseded(block)
            elif self.retention.get_retained_files(block) is not None:
                self.unswept_blocks[block] = None
            else:
                self.retention.request_if_evicted(block)  # The reply schedules it again.

    def schedule_deletions(self, files: Iterable[FileRef]) -> None:
        """Queue those of the stored `files` that the retention table refuses."""
        self.pending_deletions.update(dict.fromkeys(filter(self.retention.is_refused, files)))

    async def delete_files(self, files: list[FileRef], confirm: HistoryCheck) -> None:
        """Delete `files`, which are in `pending_deletions`, after a first call of `confirm`."""
        for file in files:
            del self.pending_deletions[file]
        for file, error in (await self._delete_files(files, confirm)).items():
            self.cleanup_failures[file.campaign, file.block] = str(error)

    def _apply_retention(self, new_files: Sequence[FileRef]) -> None:
        """A retention update may have arrived while `new_files` were being written."""
        self.schedule_sweeps((file.campaign, file.block) for file in new_files)
        self.schedule_deletions(new_files)
