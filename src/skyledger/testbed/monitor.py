"""Polls the status of every site, each through its own operator."""

import asyncio
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import BinaryIO, NamedTuple, TypeVar

import msgspec

from skyledger.client.operator import OperatorClient
from skyledger.net.rpc import RpcError
from skyledger.protocol.operator import Status
from skyledger.system.clock import get_time

ResultT = TypeVar("ResultT")

POLL_INTERVAL_S = 0.2
# The wait for the next poll counts towards the makespan, so polls are more frequent near the end.
FINAL_POLL_INTERVAL_S = 0.025
FINAL_PROGRESS = 0.999
STATUS_TIMEOUT_S = 3.0
LOG_INTERVAL_S = 1.0


class StageStart(NamedTuple):
    site: str
    time: float  # By `get_time`.


class StatusMonitor:
    def __init__(self, operators: Mapping[str, OperatorClient], log_path: Path) -> None:
        self.statuses: dict[str, Status] = {}  # The last answer of each site.
        self.errors: dict[str, RpcError] = {}  # For the sites whose last poll failed.
        self.campaign: str | None = None  # Set to follow that one if later campaigns are submitted.
        self.peak_unaccepted_job_count = 0
        self.stage_starts: dict[str, StageStart] = {}  # By stage: the first one that a poll has shown.
        self._operators = operators
        self._log_path = log_path
        self._updated = asyncio.Event()

    @property
    def has_campaign(self) -> bool:
        return any(status.campaign for status in self.statuses.values())

    @property
    def progress(self) -> float:
        """The share of jobs done, including those of a site that the global view shows as stale."""
        total_job_count = max((status.total_job_count for status in self.statuses.values()), default=0)
        return sum(status.local_done_job_count for status in self.statuses.values()) / max(total_job_count, 1)

    def list_live_sites(self) -> list[str]:
        """Return the sites that answer and have a ledger quorum."""
        return [
            site for site, status in self.statuses.items() if site not in self.errors and not status.stale
        ]

    def get_latest_status(self) -> Status | None:
        """Return the status of the site that has read the most of the ledger."""
        return max(
            self.statuses.values(),
            key=lambda status: (status.ledger_write_count, not status.stale, status.time),
            default=None,
        )

    def is_fenced(self, site: str) -> bool:
        status = self.get_latest_status()
        return status is not None and status.sites[site].fenced

    async def wait_until(self, condition: Callable[[], ResultT | None]) -> ResultT:
        """Evaluate `condition` after every poll, and return its first true result."""
        while not (result := condition()):
            await self._updated.wait()
        return result

    async def run(self) -> None:
        with self._log_path.open("wb", buffering=0) as log:
            async with asyncio.TaskGroup() as tasks:
                for site in self._operators:
                    tasks.create_task(self._poll_site(site, log))

    async def _poll_site(self, site: str, log: BinaryIO) -> None:
        logged_state, logged_at = "none", get_time()
        name = None  # Until the site knows the campaign, a query with its name would fail.
        while True:
            try:
                status = await self._operators[site].get_status(name, timeout_s=STATUS_TIMEOUT_S)
                if self.campaign and status.campaign not in (None, self.campaign):
                    name = self.campaign
                    continue
            except RpcError as error:
                self.errors[site] = error
            else:
                self.statuses[site] = status
                self.errors.pop(site, None)
                for stage in status.sites[site].started_stages:
                    self.stage_starts.setdefault(stage, StageStart(site, get_time()))
                unaccepted_count = status.done_job_count - status.accepted_job_count
                self.peak_unaccepted_job_count = max(self.peak_unaccepted_job_count, unaccepted_count)
                if status.campaign and (
                    status.state != logged_state or get_time() >= logged_at + LOG_INTERVAL_S
                ):
                    log.write(msgspec.json.encode(status) + b"\n")
                    logged_state, logged_at = status.state, get_time()
            self._updated.set()
            self._updated.clear()
            await asyncio.sleep(FINAL_POLL_INTERVAL_S if self.progress >= FINAL_PROGRESS else POLL_INTERVAL_S)
