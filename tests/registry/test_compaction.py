import asyncio
from types import SimpleNamespace

from skyledger.registry import compaction
from skyledger.registry.progress import RowsLocation
from skyledger.system.clock import get_time
from tests.simulation.loop import run_simulation

ROW_SPAN = 3 * compaction.MAX_PENDING_SNAPSHOTS


class GrowingLog:
    """Gains one entry between checks, which is large enough to cause a snapshot."""

    compacted_index = 0

    @property
    def applied_index(self):
        return int(get_time() / compaction.CHECK_INTERVAL_S)

    @property
    def log_bytes(self):
        return (self.applied_index - self.compacted_index) * compaction.MIN_BYTES_PER_SNAPSHOT

    async def compact(self, index, _snapshot):
        self.compacted_index = index


def test_log_stays_bounded_while_unaccepted_rows_span_many_snapshots():
    log = GrowingLog()
    machine = SimpleNamespace(
        take_snapshot=lambda: b"", iterate_rows=lambda: [RowsLocation(log.applied_index - ROW_SPAN, 1)]
    )

    async def measure_log_length():
        task = asyncio.create_task(compaction.run_compaction(log, machine))
        await asyncio.sleep(20 * ROW_SPAN * compaction.CHECK_INTERVAL_S)
        task.cancel()
        return log.applied_index - log.compacted_index

    assert ROW_SPAN < run_simulation(measure_log_length()) < 2 * ROW_SPAN
