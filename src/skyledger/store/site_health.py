"""What one process knows about whether a site's stores answer."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

from skyledger.protocol.storage import SHARED_FILE_COPIES
from skyledger.system.clock import get_time

ResultT = TypeVar("ResultT")

# Counted from a site's last completed read, so a congested link that still delivers is not silent.
SILENT_AFTER_S = 0.25


class SiteHealth:
    def __init__(self) -> None:
        self.is_reported_down = False  # By a registry, which saves a timeout on each of the site's stores.
        self._failed_stores: dict[str, float] = {}  # Since the last reply, with the ends of their backoffs.
        self._reads: set[asyncio.Task[Any]] = set()
        self._silent_since = 0.0

    def record_failure(self, store: str, retry_at: float) -> None:
        self._failed_stores[store] = retry_at

    def record_reply(self) -> None:
        self._failed_stores.clear()

    def is_failing(self) -> bool:
        """Return whether enough stores have failed since the last reply to have every copy of a file."""
        return sum(get_time() < retry_at for retry_at in self._failed_stores.values()) >= SHARED_FILE_COPIES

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
