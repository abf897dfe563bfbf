"""A timeout that disregards the time for which the worker was suspended, as by `scontrol suspend`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

# A suspension counts as at most two steps.
MAX_STEP_S = 1.0
MIN_STEP_COUNT = 50


class JobTimeout:
    """No clock stops with a process, so this counts the steps that the event loop has run on time."""

    def __init__(self, timeout: asyncio.Timeout) -> None:
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._is_closed = False

    def close(self) -> None:
        self.restart(None)
        self._is_closed = True

    def restart(self, timeout_s: float | None) -> None:
        """None stops the timeout."""
        if self._timer:
            self._timer.cancel()
        if timeout_s is not None and not self._is_closed:
            self._start_step(timeout_s, min(timeout_s / MIN_STEP_COUNT, MAX_STEP_S))

    def _start_step(self, remaining_s: float, step_s: float) -> None:
        def end_step() -> None:
            self._start_step(remaining_s - min(self._loop.time() - started_at, 2 * step_s), step_s)

        started_at = self._loop.time()
        if remaining_s > 0:
            self._timer = self._loop.call_later(min(remaining_s, step_s), end_step)
        elif not self._timeout.expired():
            self._timeout.reschedule(started_at)


@contextlib.asynccontextmanager
async def limit_running_time(timeout_s: float | None) -> AsyncIterator[JobTimeout]:
    """Raise `TimeoutError` like `asyncio.timeout`."""
    async with asyncio.timeout(None) as deadline:
        timeout = JobTimeout(deadline)
        timeout.restart(timeout_s)
        try:
            yield timeout
        finally:
            timeout.close()
