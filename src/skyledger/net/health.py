"""The one table of which stores answer this process. Only the transport records failures, never overload."""

import asyncio
import math
from collections.abc import Collection, Coroutine
from dataclasses import dataclass, field
from typing import Any, TypeVar

from skyledger.config.cluster import MIN_PACK_COPIES
from skyledger.system.backoff import RetryTimer
from skyledger.system.clock import get_time

ResultT = TypeVar("ResultT")

# Counted from a site's last completed read, so a congested link that still delivers is not silent.
SILENT_AFTER_S = 0.25
MIN_BACKOFF_S = 1.0
MAX_BACKOFF_S = 16.0


def create_store_timer() -> RetryTimer:
    return RetryTimer(MIN_BACKOFF_S, MAX_BACKOFF_S)


@dataclass(slots=True)
class Outage:
    """One store's failures since its last reply."""

    timer: RetryTimer = field(default_factory=create_store_timer)
    failure_count: int = 0
    failed_at: float = -math.inf
    reason: str = ""


class SiteHealth:
    def __init__(self) -> None:
        self.is_reported_down = False  # By a registry, which saves a timeout on each of the site's stores.
        self.is_unreachable = False  # Transfers from it have timed out, and it has not answered since.
        self.outages: dict[str, Outage] = {}  # By store.
        self.failing_since = math.inf  # The first failure after the last reply of any store.
        self._failed_stores: set[str] = set()  # Since the last reply of any store.
        self._reads: set[asyncio.Task[Any]] = set()
        self._silent_since = 0.0
        self._timeout_factor = 1.0
        self._down_stores: Collection[str] = ()

    def set_leader_view(self, timeout_factor: float, down_stores: Collection[str]) -> None:
        """R15.2: a worker of a large fleet leaves it to the leader to detect `down_stores` early."""
        self._timeout_factor, self._down_stores = timeout_factor, down_stores

    def get_timeout_factor(self, store: str) -> float:
        """Return the factor on the time until a silent `store` is pinged, probed and given up."""
        return 1.0 if store in self._down_stores else self._timeout_factor

    def record_failure(self, store: str, sent_at: float, reason: str) -> None:
        """Calls that were in flight together count as one failure."""
        outage, now = self.outages.setdefault(store, Outage()), get_time()
        if sent_at >= outage.failed_at:
            outage.failure_count += 1
            outage.failed_at = now
        outage.reason = reason
        outage.timer.restart_delay(now)
        self.failing_since = min(self.failing_since, now)
        self._failed_stores.add(store)

    def record_reply(self, store: str) -> None:
        self.is_unreachable, self.failing_since = False, math.inf
        self.outages.pop(store, None)
        self._failed_stores.clear()

    def count_failures(self, store: str) -> int:
        return self.outages[store].failure_count if store in self.outages else 0

    def has_failed(self, store: str) -> bool:
        """One failure may be a connection reset, which an immediate retry overcomes."""
        return self.count_failures(store) > 1

    def is_store_down(self, store: str) -> bool:
        return store in self.outages and self.outages[store].timer.is_waiting(get_time())

    def is_failing(self) -> bool:
        """Return whether enough stores have failed since the last reply to have every copy of a file."""
        return self.is_unreachable or sum(map(self.is_store_down, self._failed_stores)) >= MIN_PACK_COPIES

    def get_time_until_silent(self) -> float:
        """Return the seconds until the site counts as silent. The result is negative once it does."""
        return self._silent_since + SILENT_AFTER_S - get_time() if self._reads else SILENT_AFTER_S

    def start_read(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        """Run a small read, whose delay counts as silence."""
        if not self._reads:
            self._silent_since = get_time()
        task = asyncio.create_task(coroutine)
        self._reads.add(task)
        task.add_done_callback(self._record_completion)
        return task

    def abandon_read(self, task: asyncio.Task[Any]) -> None:
        """Cancel `task`, unless it is the last: that one detects the site's recovery or a store's timeout."""
        if len(self._reads) > 1 and task.cancel():
            self._reads.remove(task)

    def _record_completion(self, task: asyncio.Task[Any]) -> None:
        self._reads.discard(task)
        if not task.cancelled() and task.exception() is None:
            self._silent_since = get_time()
