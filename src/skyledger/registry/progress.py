"""What a site has done in one unaccepted block, under the epoch that it holds."""

from typing import Annotated

import msgspec
from pyroaring import BitMap

from skyledger.protocol.files import Seal
from skyledger.protocol.work import Completion, SpooledRows
from skyledger.registry.block_states import BlockState
from skyledger.specs.stored import AddedIn, StoredArray


class RowsLocation(StoredArray, gc=False):
    """Rows stay in the log entry that brought them. Millions of these must not lengthen a collection."""

    log_index: int
    size: int


class BlockProgress(StoredArray):
    done: BitMap = msgspec.field(default_factory=BitMap)
    rows: list[RowsLocation] = []
    slot_seconds: float = 0.0
    seal: Seal | None = None
    pending_owner: str | None = None
    failed_by_attempt: dict[int, BitMap] = {}
    # Item `n` has the jobs with more than `n` failed attempts since an operator last retried them.
    failure_levels: list[BitMap] = []
    exhausted: BitMap = msgspec.field(default_factory=BitMap)  # Out of attempts, and not done.
    excluded: Annotated[BitMap, AddedIn(2)] = msgspec.field(default_factory=BitMap)  # A subset of `done`.
    spooled_rows: Annotated[list[SpooledRows], AddedIn(3)] = []  # The files that the entries in `rows` name.
    # Done jobs read a manifest that the ledger did not accept. Only a restore from a backup causes that.
    has_replaced_input: Annotated[bool, AddedIn(4)] = False
    # Of the done jobs, in `SoftwareState.uses`.
    software_indexes: Annotated[BitMap, AddedIn(5)] = msgspec.field(default_factory=BitMap)

    def get_state(self, job_count: int) -> BlockState:
        if self.pending_owner is not None:
            return BlockState.MOVING
        if self.seal is not None:
            return BlockState.SEALED
        if not self.done:
            return BlockState.PENDING
        return BlockState.DONE if len(self.done) == job_count else BlockState.PARTIAL

    def record_completion(self, completion: Completion, location: RowsLocation) -> BitMap:
        """R3: the first outcome of each job wins. Return the jobs that already had one."""
        jobs = BitMap.deserialize(completion.jobs)
        duplicates = jobs & self.done
        if len(duplicates) < len(jobs):
            self.done |= jobs
            self.exhausted -= jobs
            if completion.excluded_jobs:
                self.excluded |= BitMap(completion.excluded_jobs) - duplicates
            self.rows.append(location)
            if completion.spooled:
                self.spooled_rows.append(completion.spooled)
            self.slot_seconds += completion.slot_seconds * (1 - len(duplicates) / len(jobs))
        return duplicates

    def record_seal(self, seal: Seal) -> None:
        """The first digest wins, because a second site may already hold a receipt for it."""
        self.seal = self.seal or seal

    def record_failure(self, jobs: BitMap, attempt: int, max_attempts: int) -> BitMap:
        """Return the jobs for which the failure counts: neither done, nor already reported for `attempt`."""
        reported = self.failed_by_attempt.setdefault(attempt, BitMap())
        counted = promoted = jobs - reported - self.done
        reported |= counted
        for level in self.failure_levels:
            repeated = promoted & level
            level.update(promoted)
            promoted = repeated
        if promoted:
            self.failure_levels.append(promoted.copy())
        if len(self.failure_levels) >= max_attempts:
            self.exhausted |= counted & self.failure_levels[max_attempts - 1]
        return counted

    def reset_attempts(self, jobs: BitMap) -> None:
        """Give `jobs` all their attempts again. Their attempt numbers continue to rise."""
        self.failure_levels = [level - jobs for level in self.failure_levels]
        self.exhausted = self.exhausted - jobs

    def find_failed_jobs(self) -> BitMap:
        """Return the jobs that have a failed attempt and no outcome."""
        return BitMap.union(BitMap(), *self.failed_by_attempt.values()) - self.done

    def select_next_attempt(self, jobs: BitMap) -> tuple[int, BitMap]:
        """Return the highest next attempt number among `jobs`, and the jobs that have it."""
        for attempt in sorted(self.failed_by_attempt, reverse=True):
            if failed := jobs & self.failed_by_attempt[attempt]:
                return attempt + 1, failed
        return 1, jobs
