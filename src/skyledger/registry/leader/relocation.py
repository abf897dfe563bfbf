"""Moves the rows of slow blocks to the end of the log, so that the log before them can be compacted."""

from functools import partial
from typing import get_args

from skyledger.registry.entries import Entry, Relocation, decode_completion
from skyledger.registry.leader.context import LeaderContext

INTERVAL_S = 5.0
MAX_BYTES_PER_ROUND = 64 << 20
MIN_GARBAGE_BYTES = 1 << 30
MAX_LOG_TO_ROWS_RATIO = 2


def start_relocation(context: LeaderContext) -> None:
    log_grew = context.watch_entries(*get_args(Entry))
    context.run_on_events(partial(relocate_old_rows, context), log_grew, min_interval_s=INTERVAL_S)


async def relocate_old_rows(context: LeaderContext) -> None:
    if context.group.log_bytes < MIN_GARBAGE_BYTES:  # One-slot workers leave a location for every job.
        return
    group, rows = context.group, list(context.machine.iterate_rows())
    max_log_bytes = MIN_GARBAGE_BYTES + MAX_LOG_TO_ROWS_RATIO * sum(item.size for item in rows)
    if not rows or group.log_bytes < max_log_bytes:
        return
    log_indexes = sorted(item.log_index for item in rows)
    old_indexes = [index for index in log_indexes if index <= (log_indexes[0] + group.applied_index) // 2]
    entries = await group.read_entries(old_indexes, MAX_BYTES_PER_ROUND)
    for index, data in zip(old_indexes, entries, strict=False):
        await context.commit_entry(Relocation(index, decode_completion(data)))
