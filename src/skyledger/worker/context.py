"""What the parts of a worker share across campaigns."""

import asyncio
from dataclasses import dataclass
from pathlib import Path

from skyledger.net.leader import LeaderClient
from skyledger.protocol.work import POLL_INTERVAL_S
from skyledger.specs.pipeline import AllowedPipeline
from skyledger.store.client import StoreClient
from skyledger.system.clock import get_time, wait_for_event
from skyledger.worker.faults import LocalFaults

MIN_POLL_INTERVAL_S = 0.1


class PollTimer:
    """Decides when the next poll is due, relative to the start of the previous one."""

    def __init__(self) -> None:
        self._started_at = 0.0
        self._interval_s = 0.0
        self._is_shortened = asyncio.Event()

    def start_interval(self) -> None:
        self._started_at, self._interval_s = get_time(), POLL_INTERVAL_S

    def request_poll(self, *, is_urgent: bool = False) -> None:
        interval_s = 0.0 if is_urgent else MIN_POLL_INTERVAL_S
        if interval_s < self._interval_s:
            self._interval_s = interval_s
            self._is_shortened.set()

    async def wait_until_due(self) -> None:
        awaited_interval_s = None
        while awaited_interval_s != self._interval_s:
            awaited_interval_s = self._interval_s
            self._is_shortened.clear()
            await wait_for_event(self._is_shortened, self._started_at + self._interval_s - get_time())


@dataclass(frozen=True, slots=True)
class WorkerContext:
    worker_id: str  # Unique to one start of the process.
    site: str
    slot_count: int
    allowed_pipelines: tuple[AllowedPipeline, ...]
    pipeline_path: Path | None
    leader: LeaderClient
    stores: StoreClient
    home: int | None  # Of the packs that it writes.
    near_store: str  # Its position in the tree that distributes the plan.
    poll_timer: PollTimer
    faults: LocalFaults
