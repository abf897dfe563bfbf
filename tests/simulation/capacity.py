"""Finite resources on virtual time: an event loop's core, a thread pool and a disk."""

import asyncio
import contextvars
from collections import deque
from collections.abc import Callable
from typing import Any, ClassVar

from tests.simulation.links import get_virtual_time, schedule_callback

# CPU times on a core with `slowdown` 1. journal/finite-capacity.md compares them with real processes.
CALLBACK_S = 20e-6
SYSTEM_CALL_S = 25e-6
BYTE_S = 2e-9
HANDSHAKE_S = 1.5e-3  # At each end.
EXECUTOR_CALL_S = 150e-6  # The submission, and the time for which the thread holds the interpreter lock.
LOG_ENTRY_S = 100e-6
SYNC_S = 100e-6  # The device's time for one fsync.

TIME_SLICE_S = 1e-3  # A thread may run this far ahead of the clock, which saves a timer for each callback.
DEFAULT_THREAD_COUNT = 12  # asyncio's default executor on eight cores.

current_run_queue: contextvars.ContextVar["RunQueue"] = contextvars.ContextVar("run_queue")


class RunQueue:
    """The ready callbacks of one event loop, which run in order on one core."""

    def __init__(self, get_slowdown: Callable[[], float]) -> None:
        self.get_slowdown = get_slowdown
        self.busy_s = 0.0
        self._loop: Any = asyncio.get_running_loop()
        self._busy_until = 0.0
        self._handles: deque[Any] = deque()

    def time(self) -> float:
        """Unlike the loop's clock, `time.monotonic` also advances during a callback."""
        return max(self._busy_until, self._loop.virtual_time)

    def consume_time(self, duration_s: float) -> None:
        duration_s *= self.get_slowdown()
        self.busy_s += duration_s
        self._busy_until = self.time() + duration_s

    def submit_handle(self, handle: Any) -> None:
        self._handles.append(handle)
        if len(self._handles) == 1:
            self._run_handles()

    def discard_backlog(self) -> None:
        """Let the tasks of a killed process unwind without delay."""
        self._loop.requeue_handles(self._handles)
        self._handles.clear()
        self._busy_until = 0.0
        self.get_slowdown = lambda: 0.0

    def _run_handles(self) -> None:
        handles, deadline = self._handles, self._loop.virtual_time + TIME_SLICE_S
        while handles and self._busy_until <= deadline:
            if self._loop.run_handle(handles.popleft()):
                self.consume_time(CALLBACK_S)
        if handles:
            schedule_callback(self._busy_until, self._run_handles)


def consume_cpu_time(duration_s: float) -> None:
    """Delay the current event loop's later callbacks, unless its capacity is infinite."""
    if run_queue := current_run_queue.get(None):
        run_queue.consume_time(duration_s)


class Device:
    """A disk or a file server, which completes one fsync at a time."""

    def __init__(self) -> None:
        self.slowdown = 1.0
        self._queued_s = self._busy_until = 0.0

    @property
    def busy_s(self) -> float:
        return self._queued_s - max(self._busy_until - get_virtual_time(), 0)

    def queue_sync(self) -> None:
        """Block the current thread of a `ThreadPool` until the device has served it."""
        if ThreadPool.thread_time is not None:
            self._queued_s += SYNC_S * self.slowdown
            self._busy_until = max(self._busy_until, ThreadPool.thread_time) + SYNC_S * self.slowdown
            ThreadPool.thread_time = self._busy_until


class ThreadPool:
    """A call takes effect when it gets a thread, and returns once the devices have served it."""

    thread_time: ClassVar[float | None] = None  # The virtual time that the running call has reached.

    def __init__(self, thread_count: int) -> None:
        self._loop: Any = asyncio.get_running_loop()
        self._idle_thread_count = thread_count
        self._calls: deque[tuple[asyncio.Future, Callable[[], object], contextvars.Context]] = deque()

    def submit_call(self, future: asyncio.Future, function: Callable[[], object]) -> None:
        consume_cpu_time(EXECUTOR_CALL_S)
        self._calls.append((future, function, contextvars.copy_context()))
        self._start_calls()

    def _start_calls(self) -> None:
        while self._calls and self._idle_thread_count:
            future, function, context = self._calls.popleft()
            if not future.cancelled():
                self._idle_thread_count -= 1
                context.run(self._loop.start_thread, self._run_call, future, function)

    def _run_call(self, future: asyncio.Future, function: Callable[[], object]) -> None:
        ThreadPool.thread_time = self._loop.virtual_time
        try:
            resolve_future = capture_outcome(future, function)
            self._loop.schedule_timer(ThreadPool.thread_time, self._finish_call, resolve_future)
        finally:
            ThreadPool.thread_time = None

    def _finish_call(self, resolve_future: Callable[[], None]) -> None:
        resolve_future()
        self._idle_thread_count += 1
        self._start_calls()


def capture_outcome(future: asyncio.Future, function: Callable[[], object]) -> Callable[[], None]:
    """Call `function`, and return a callback that passes its result or exception to `future`."""
    try:
        outcome, set_outcome = function(), future.set_result
    except Exception as error:
        outcome, set_outcome = error, future.set_exception
    return lambda: None if future.cancelled() else set_outcome(outcome)
