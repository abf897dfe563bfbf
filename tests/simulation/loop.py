"""A deterministic asyncio event loop on virtual time, with processes that can be paused and killed."""

import asyncio
import contextvars
import heapq
import itertools
import os
import traceback
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from random import Random
from typing import Any, TypeVar
from unittest import mock

import msgspec

from skyledger.system.errors import SkyledgerError
from tests.simulation.capacity import (
    DEFAULT_THREAD_COUNT,
    RunQueue,
    ThreadPool,
    capture_outcome,
    current_run_queue,
)

ResultT = TypeVar("ResultT")

START_TIMESTAMP = 1_800_000_000.0
EXCEPTION_RETRIEVAL_TIMEOUT_S = 60.0
RETRIEVAL_POLL_INTERVAL_S = 0.1
SLOW_EXECUTOR_PROBABILITY = 0.01
MAX_INSTANT_ITERATIONS = 1_000
MAX_BUSY_ITERATIONS = 500_000
MAX_SHUTDOWN_ITERATIONS = 1_000

_current_process: contextvars.ContextVar["SimulatedProcess"] = contextvars.ContextVar("process")


class SimulationError(AssertionError):
    """The simulation deadlocked, livelocked or exceeded its virtual timeout."""


class _Handle(msgspec.Struct, eq=False):
    """Replaces `asyncio.Handle` and `asyncio.TimerHandle`, which cost more than most callbacks."""

    callback: Callable[..., object]
    arguments: tuple
    context: contextvars.Context
    is_cancelled: bool = False

    def cancel(self) -> None:
        self.is_cancelled = True

    def cancelled(self) -> bool:
        return self.is_cancelled


class _Task(asyncio.Task):
    """Hashes by creation order instead of by address, so that a set of tasks has a reproducible order."""

    def __init__(self, coroutine: Coroutine, sequence_number: int, **options: Any) -> None:
        self._sequence_number = sequence_number
        super().__init__(coroutine, **options)

    def __hash__(self) -> int:
        return self._sequence_number


class SimulatedProcess:
    """Owns the tasks that it creates, and every task, callback and executor call that those start."""

    def __init__(self, name: str = "process") -> None:
        self.name = name
        self.is_paused = False
        self.is_killed = False
        self.clock_offset_s = 0.0  # The total time for which its monotonic clock has stopped.
        self._suspended_intervals: list[tuple[float, float]] = []  # In virtual time.
        self._suspension: tuple[float, list[tuple[float, int, _Handle]]] | None = None  # Start and timers.
        self.state_listeners: list[Callable[[], None]] = []
        self.deferred_handles: list[_Handle] = []
        self.blocked_calls: list[_Handle] | None = None  # Executor calls, while its threads are blocked.
        self.context = contextvars.Context()
        self.context.run(_current_process.set, self)
        self.run_queues: list[RunQueue] = []  # The main loop's is first. Empty for infinite capacity.
        self._thread_pools: dict[ThreadPoolExecutor | None, ThreadPool] = {}

    def limit_capacity(self, get_slowdown: Callable[[], float]) -> None:
        """Make the callbacks and executor calls of later tasks take time, and queue."""
        self.run_queues.append(RunQueue(get_slowdown))
        self.context.run(current_run_queue.set, self.run_queues[0])

    def create_loop_context(self) -> contextvars.Context:
        """Return the context of another event loop, which has its own core."""
        context = self.context.copy()
        self.run_queues.append(RunQueue(self.run_queues[0].get_slowdown))
        context.run(current_run_queue.set, self.run_queues[-1])
        return context

    def get_thread_pool(self, executor: ThreadPoolExecutor | None) -> ThreadPool:
        if executor not in self._thread_pools:
            thread_count = executor._max_workers if executor else DEFAULT_THREAD_COUNT
            self._thread_pools[executor] = ThreadPool(thread_count)
        return self._thread_pools[executor]

    def create_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        return asyncio.create_task(coroutine, name=self.name, context=self.context.copy())

    def pause(self) -> None:
        self.is_paused = not self.is_killed
        self._notify_listeners()

    def suspend(self) -> None:
        """Pause the process and stop its monotonic clock, as in a suspended virtual machine."""
        if self._suspension is None and not self.is_killed:
            loop = asyncio.get_running_loop()
            self._suspension = loop.virtual_time, loop.remove_timers(self)
        self.pause()

    def resume(self) -> None:
        if self._suspension:
            loop, (started_at, timers), self._suspension = asyncio.get_running_loop(), self._suspension, None
            self.clock_offset_s += (duration_s := loop.virtual_time - started_at)
            self._suspended_intervals.append((started_at, loop.virtual_time))
            loop.restore_timers(timers, duration_s)
        self.is_paused = False
        asyncio.get_running_loop().requeue_handles(self.deferred_handles)
        self.deferred_handles.clear()
        self._notify_listeners()

    def measure_clock_advance(self, start: float, end: float) -> float:
        """Return the seconds that its monotonic clock counted between two virtual times."""
        overlaps = (min(end, last) - max(start, first) for first, last in self._suspended_intervals)
        return end - start - sum(overlap_s for overlap_s in overlaps if overlap_s > 0)

    def block_threads(self) -> None:
        """Defer all executor calls, as when every thread of the pool waits for a hung disk."""
        self.blocked_calls = self.blocked_calls or []

    def unblock_threads(self) -> None:
        handles, self.blocked_calls = self.blocked_calls, None
        if handles and not self.is_killed:
            asyncio.get_running_loop().requeue_handles(handles)

    def kill(self) -> None:
        """Drop timers and executor calls, and cancel all tasks. They unwind without disk or network."""
        self.is_killed = True
        for run_queue in self.run_queues:
            run_queue.discard_backlog()
        asyncio.get_running_loop().cancel_tasks(self)
        self.resume()

    def _notify_listeners(self) -> None:
        for listener in self.state_listeners:
            listener()


def get_current_process() -> SimulatedProcess | None:
    return _current_process.get(None)


def raise_if_killed() -> None:
    """Stop a killed process's `finally` blocks before they cause a side effect."""
    if _is_killed(get_current_process()):
        raise asyncio.CancelledError


def _get_clock_offset(process: SimulatedProcess | None) -> float:
    return process.clock_offset_s if process else 0.0


def _is_killed(process: SimulatedProcess | None) -> bool:
    return process is not None and process.is_killed


class SimulatedLoop(asyncio.BaseEventLoop):
    def __init__(self, seed: int, timeout_s: float) -> None:
        super().__init__()
        self._random = Random(f"executor-{seed}")
        self._timeout_s = timeout_s
        self.virtual_time = 0.0
        self._busy_iterations = 0
        self._timers: list[tuple[float, int, _Handle]] = []
        self._timer_sequence = itertools.count()  # Timers with equal deadlines fire in creation order.
        self._task_sequence = itertools.count()
        # Strong references, so that the garbage collector never decides when a `finally` block runs.
        self._tasks: dict[asyncio.Task, SimulatedProcess | None] = {}
        self._failed_tasks: dict[asyncio.Task, SimulatedProcess | None] = {}
        self.failures: list[BaseException] = []

    def time(self) -> float:
        return self.virtual_time - _get_clock_offset(_current_process.get(None))

    def get_monotonic_time(self) -> float:
        run_queue = current_run_queue.get(None)
        return run_queue.time() - _get_clock_offset(get_current_process()) if run_queue else self.time()

    def run_forever(self) -> None:
        # Python 3.11 looks up the running loop with a getpid system call, which is slow in a sandbox.
        with (
            mock.patch("asyncio.get_running_loop", lambda: self),
            mock.patch.multiple(
                asyncio.events, get_running_loop=lambda: self, _get_running_loop=lambda: self
            ),
        ):
            super().run_forever()

    def call_soon(self, callback, *args, context=None):
        handle = _Handle(callback, args, contextvars.copy_context() if context is None else context)
        self._ready.append(handle)
        return handle

    call_soon_threadsafe = call_soon  # The finalizer of an unfinished async generator calls it.

    def call_later(self, delay, callback, *args, context=None):
        return self.schedule_timer(self.virtual_time + delay, callback, *args, context=context)

    def call_at(self, when, callback, *args, context=None):
        process = get_current_process() if context is None else context.get(_current_process)
        return self.schedule_timer(when + _get_clock_offset(process), callback, *args, context=context)

    def schedule_timer(self, when, callback, *args, context=None):
        """Like `call_at`, but `when` is a `virtual_time`."""
        timer = _Handle(callback, args, contextvars.copy_context() if context is None else context)
        heapq.heappush(self._timers, (when, next(self._timer_sequence), timer))
        return timer

    def remove_timers(self, process: SimulatedProcess) -> list[tuple[float, int, _Handle]]:
        timers = [item for item in self._timers if item[2].context.get(_current_process) is process]
        self._timers[:] = [
            item for item in self._timers if item[2].context.get(_current_process) is not process
        ]
        heapq.heapify(self._timers)
        return timers

    def restore_timers(self, timers: list[tuple[float, int, _Handle]], delay_s: float) -> None:
        for when, sequence, timer in timers:
            heapq.heappush(self._timers, (when + delay_s, sequence, timer))

    def create_task(self, coro, *, context=None, **options):
        task = _Task(coro, next(self._task_sequence), loop=self, context=context, **options)
        process = get_current_process() if context is None else context.get(_current_process)
        self._tasks[task] = process
        task.add_done_callback(self._finish_task, context=context)
        if _is_killed(process):
            task.cancel()
        return task

    def run_in_executor(self, executor, func, *args):
        future, process, function = self.create_future(), get_current_process(), partial(func, *args)
        if process is not None and process.run_queues:
            process.get_thread_pool(executor).submit_call(future, function)
        else:
            self.start_thread(lambda: capture_outcome(future, function)())
        return future

    def start_thread(self, function: Callable[..., None], *arguments: object) -> None:
        """Call `function` after a random scheduling delay, and once the process's threads are not blocked."""

        def run_function() -> None:
            process = get_current_process()
            if process is not None and process.blocked_calls is not None:
                process.blocked_calls.append(_Handle(run_function, (), contextvars.copy_context()))
            else:
                function(*arguments)

        max_delay_s = 0.05 if self._random.random() < SLOW_EXECUTOR_PROBABILITY else 0.001
        self.call_later(self._random.uniform(0.00005, max_delay_s), run_function)

    def run_handle(self, handle: _Handle) -> bool:
        """Return whether `handle` ran in a live process."""
        if handle.is_cancelled:
            return False
        process = handle.context.get(_current_process)
        if process is not None and process.is_paused:
            process.deferred_handles.append(handle)
            return False
        try:
            handle.context.run(handle.callback, *handle.arguments)
        except (Exception, asyncio.CancelledError) as error:
            details = {"message": f"Exception in callback {handle.callback}", "exception": error}
            handle.context.run(self.call_exception_handler, details)
        return process is None or not process.is_killed

    def call_exception_handler(self, context) -> None:
        error = context.get("exception") or SimulationError(context["message"])
        # Abandoning a plain future that holds an expected error, such as a proposal's, is legitimate.
        is_abandoned = "future" in context and isinstance(error, SkyledgerError)
        if not is_abandoned and not _is_killed(get_current_process()):
            self._record_failure(error, context["message"])

    def requeue_handles(self, handles: list[_Handle]) -> None:
        self._ready.extendleft(reversed(handles))

    def cancel_tasks(self, process: SimulatedProcess | None) -> None:
        for task, owner in self._tasks.items():
            if owner is process and not task.done():
                task.cancel()

    def shut_down(self) -> None:
        """Report unretrieved exceptions, then kill all processes and cancel the remaining tasks."""
        tasks = self._failed_tasks | self._tasks
        failed_tasks = {task: process for task, process in tasks.items() if task._log_traceback}
        # A task may have failed just now, and have a waiter that is queued in an overloaded process.
        deadline = self.virtual_time + EXCEPTION_RETRIEVAL_TIMEOUT_S
        while (
            self.virtual_time < deadline and not self.failures and any(t._log_traceback for t in failed_tasks)
        ):
            self._timeout_s += RETRIEVAL_POLL_INTERVAL_S
            self.call_later(RETRIEVAL_POLL_INTERVAL_S, self.stop)
            self.run_forever()
        for task, process in failed_tasks.items():
            self._check_retrieval(task, process)
        for _ in range(MAX_SHUTDOWN_ITERATIONS):
            if not self._tasks:
                return
            for process in dict.fromkeys(self._tasks.values()):
                self.call_soon(process.kill if process else lambda: self.cancel_tasks(None))
            self.stop()
            self.run_forever()
        self.failures.append(SimulationError(f"tasks ignore cancellation: {list(self._tasks)}"))

    def _record_failure(self, error: BaseException, message: str) -> None:
        error.add_note(f"{message} (virtual time {self.virtual_time:.6f} s)")
        self.failures.append(error)
        if self.is_running():
            self.stop()

    def _finish_task(self, task: asyncio.Task) -> None:
        process = self._tasks.pop(task)
        if _is_killed(process):
            task._log_traceback = False
        elif task._log_traceback:  # True while the task holds an exception that nobody has retrieved.
            self._failed_tasks[task] = process
            self.call_later(EXCEPTION_RETRIEVAL_TIMEOUT_S, self._check_retrieval, task, process)

    def _check_retrieval(self, task: asyncio.Task, process: SimulatedProcess | None) -> None:
        self._failed_tasks.pop(task, None)
        if task._log_traceback:
            error = task.exception()
            if not (_is_killed(process) and isinstance(error, SkyledgerError)):
                self._record_failure(error, f"Unhandled exception in task {task.get_name()}")

    def _advance_time(self) -> None:
        if self._ready:
            self._busy_iterations += 1
            if self._busy_iterations > MAX_INSTANT_ITERATIONS:
                self.virtual_time += (
                    1e-6  # Code that polls for a deadline one rounding error away must progress.
                )
            if self._busy_iterations == MAX_BUSY_ITERATIONS:
                raise SimulationError(f"livelock: the loop is never idle, running {self._ready[0]}")
            return
        self._busy_iterations = 0
        while self._timers and self._timers[0][2].is_cancelled:
            heapq.heappop(self._timers)
        if not self._timers:
            raise SimulationError(f"deadlock at {self.virtual_time:.6f} s: {list(self._tasks)}")
        if self._timers[0][0] > self._timeout_s:
            raise SimulationError(f"virtual time exceeds timeout_s={self._timeout_s}")
        self.virtual_time = max(self.virtual_time, self._timers[0][0])

    def _run_once(self) -> None:
        self._advance_time()
        ready, timers = self._ready, self._timers
        while timers and timers[0][0] <= self.virtual_time:
            timer = heapq.heappop(timers)[2]
            if not _is_killed(timer.context.get(_current_process)):
                ready.append(timer)
        for _ in range(len(ready)):
            handle = ready.popleft()
            if run_queue := handle.context.get(current_run_queue):
                run_queue.submit_handle(handle)
            else:
                self.run_handle(handle)

    def _check_running(self) -> None:
        """`run_forever` has already made this the running loop."""


def _format_frame(_stack: traceback.StackSummary, frame: traceback.FrameSummary, **_options: object) -> str:
    """Omit paths and line numbers: the size of a message with a traceback determines virtual times."""
    return f'  File "{os.path.basename(frame.filename)}", in {frame.name}\n'


def run_simulation(
    coroutine: Coroutine[Any, Any, ResultT], seed: int = 0, *, timeout_s: float = 7 * 86_400
) -> ResultT:
    """Return the result of `coroutine`, or raise the first unhandled exception of any task or callback."""
    loop, draw_bytes = SimulatedLoop(seed, timeout_s), Random(f"urandom-{seed}").randbytes
    with (
        mock.patch("time.time", lambda: START_TIMESTAMP + loop.virtual_time),
        mock.patch("time.monotonic", loop.get_monotonic_time),
        mock.patch("os.urandom", draw_bytes),
        mock.patch("random._urandom", draw_bytes),  # The source of `secrets`.
        mock.patch("traceback.StackSummary.format_frame_summary", _format_frame),
    ):
        try:
            return loop.run_until_complete(coroutine)
        except RuntimeError:
            if not loop.failures:  # Otherwise a failure stopped the loop, and is raised below.
                raise
        finally:
            loop.shut_down()
            loop.close()
            if loop.failures:
                raise loop.failures[0]
