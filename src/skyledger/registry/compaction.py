"""Keeps a site's log proportional to its work in progress.

Rows stay in the log until their block is accepted. So each replica takes snapshots as it goes, and
compacts to one only when no unaccepted block has rows before it.
"""

import asyncio
from itertools import takewhile

from skyledger.protocol.work import CompletionResult
from skyledger.raft.group import RaftGroup
from skyledger.registry.machine import RegistryMachine

CHECK_INTERVAL_S = 1.0
MIN_BYTES_PER_SNAPSHOT = 32 << 20
LOG_TO_SNAPSHOT_RATIO = 32
MAX_PENDING_SNAPSHOTS = 8


async def run_compaction(group: RaftGroup[CompletionResult | None], machine: RegistryMachine) -> None:
    snapshots: list[tuple[int, bytes]] = []
    previous_log_bytes, bytes_until_snapshot = 0, MIN_BYTES_PER_SNAPSHOT
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        bytes_until_snapshot -= max(0, group.log_bytes - previous_log_bytes)
        if bytes_until_snapshot <= 0:
            if len(snapshots) >= MAX_PENDING_SNAPSHOTS:
                del snapshots[_find_redundant_snapshot([index for index, _ in snapshots])]
            snapshot = machine.take_snapshot()
            snapshots.append((group.applied_index, snapshot))
            bytes_until_snapshot = max(MIN_BYTES_PER_SNAPSHOT, LOG_TO_SNAPSHOT_RATIO * len(snapshot))
        if usable := list(takewhile(lambda candidate: not _has_rows_up_to(machine, candidate[0]), snapshots)):
            del snapshots[: len(usable)]
            await group.compact(*usable[-1])
        previous_log_bytes = group.log_bytes


def _has_rows_up_to(machine: RegistryMachine, index: int) -> bool:
    """The oldest block comes first, so this returns early while a site accepts nothing and its log grows."""
    return any(rows.log_index <= index for rows in machine.iterate_rows())


def _find_redundant_snapshot(log_indexes: list[int]) -> int:
    """Return the position of the one with the closest neighbours. The oldest stays: it is usable first."""
    return min(range(1, len(log_indexes) - 1), key=lambda each: log_indexes[each + 1] - log_indexes[each - 1])
