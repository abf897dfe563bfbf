"""Which of a site's holdings are unconfirmed, and the order of their checks. This module does no I/O."""

from collections import defaultdict, deque
from collections.abc import Iterator
from typing import NamedTuple

from pyroaring import BitMap

from skyledger.protocol.storage import Availability
from skyledger.registry.campaign import SiteCampaign


class RepairResult(NamedTuple):
    availability: Availability  # Of all the block's holdings.
    replica: Availability = Availability.HELD  # Of `BlockHoldings.replica`, or the remaining documents.


class CampaignAudit:
    """A block is confirmed once a check that started after its last `invalidate_blocks` has found it HELD."""

    def __init__(self, campaign: SiteCampaign) -> None:
        self.campaign = campaign
        self.unchecked_blocks = BitMap()  # Queued or running.
        self.invalidated_blocks = BitMap()  # The `unchecked_blocks` whose last result no longer counts.
        # The `unchecked_blocks` that `status` shows: a store has changed, or their check is overdue.
        self.reported_blocks = BitMap()
        # By the fields of each block's last `RepairResult`, unless they are HELD.
        self.failed_blocks: defaultdict[Availability, BitMap] = defaultdict(BitMap)
        self.failed_replicas: defaultdict[Availability, BitMap] = defaultdict(BitMap)
        self._current_checks = BitMap()  # Running, and not invalidated since their start.
        self._aging_blocks = BitMap()  # Unchecked since the last `mark_overdue_blocks`.

    def find_failed_blocks(self) -> BitMap:
        return BitMap.union(BitMap(), *self.failed_blocks.values())

    def find_missing_replicas(self) -> BitMap:
        return BitMap.union(BitMap(), *self.failed_replicas.values())

    def find_unconfirmed_blocks(self) -> BitMap:
        return self.unchecked_blocks | self.find_failed_blocks()

    def find_unsettled_blocks(self) -> BitMap:
        """Return the blocks that are neither HELD nor LOST."""
        return self.find_unconfirmed_blocks() - self.failed_blocks[Availability.LOST]

    def invalidate_blocks(self, blocks: BitMap, *, is_reported: bool) -> BitMap:
        """Return those of `blocks` that the caller must queue."""
        new_blocks = blocks - self.unchecked_blocks
        self.unchecked_blocks |= blocks
        self.invalidated_blocks |= blocks
        self._current_checks -= blocks
        if is_reported:
            self.reported_blocks |= blocks
        return new_blocks

    def retry_blocks(self, blocks: BitMap) -> BitMap:
        """Like `invalidate_blocks`, for failed `blocks`, whose last results remain valid."""
        new_blocks = blocks - self.unchecked_blocks
        self.unchecked_blocks |= blocks
        return new_blocks

    def mark_overdue_blocks(self) -> None:
        self.reported_blocks |= self._aging_blocks
        self._aging_blocks = self.unchecked_blocks.copy()

    def start_check(self, block: int) -> None:
        self._current_checks.add(block)

    def finish_check(self, block: int, result: RepairResult | None) -> bool:
        """Return False if the caller must queue `block` again."""
        is_current = block in self._current_checks
        self._current_checks.discard(block)
        if result is None:
            return False
        for failures, availability in zip((self.failed_blocks, self.failed_replicas), result, strict=True):
            for blocks in failures.values():
                blocks.discard(block)
            if availability != Availability.HELD:
                failures[availability].add(block)
        if is_current:
            for blocks in (
                self.unchecked_blocks,
                self.invalidated_blocks,
                self.reported_blocks,
                self._aging_blocks,
            ):
                blocks.discard(block)
        return is_current


class CheckQueue:
    """First in, first out, so that neither retries nor frequent store changes starve a block."""

    def __init__(self) -> None:
        self.consumer_count = 0
        self._batches: deque[tuple[CampaignAudit, Iterator[int]]] = deque()

    def add_blocks(self, audit: CampaignAudit, blocks: BitMap) -> None:
        self._batches.append((audit, iter(blocks)))

    def take_block(self) -> tuple[CampaignAudit, int] | None:
        while self._batches:
            audit, blocks = self._batches[0]
            if (block := next(blocks, None)) is not None:
                return audit, block
            self._batches.popleft()
        return None
