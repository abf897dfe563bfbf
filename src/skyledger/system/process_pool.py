"""Child processes that never outlive their parent."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Executor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool, ProcessPoolExecutor
from multiprocessing.connection import Connection, wait
from typing import Any, Generic, TypeVar

import uvloop

from skyledger.system.errors import SkyledgerError
from skyledger.system.process import tune_process

_TUNING_MODULE = "skyledger.system.fork_server"

StateT = TypeVar("StateT")
ArgumentT = TypeVar("ArgumentT")
ResultT = TypeVar("ResultT")


def create_executor(process_count: int, preloaded_module: str) -> Executor:
    """Several threads would lose more to the interpreter lock than they gain (journal/planning-speed.md)."""
    if process_count == 1:
        return ThreadPoolExecutor(max_workers=1)
    context = multiprocessing.get_context("forkserver")
    # BLAS chooses its thread count when numpy is imported, so the fork server is tuned before that.
    context.set_forkserver_preload([_TUNING_MODULE, preloaded_module])
    # With SIG_DFL, Ctrl-C ends each process at once and without a traceback.
    return ProcessPoolExecutor(process_count, context, _start_child, (signal.SIG_DFL, []))


class ProcessPool(Generic[StateT]):
    """Runs coroutines on copies of `state`. If `process_count` is 0, the caller's event loop does."""

    def __init__(self, state: StateT, process_count: int) -> None:
        self._state = state
        self._executor = None
        self._cleanup = contextlib.ExitStack()
        if process_count:
            context = multiprocessing.get_context("spawn")  # Forking is unsafe once there are threads.
            receiver, sender = context.Pipe(duplex=False)
            self._executor = ProcessPoolExecutor(
                process_count, context, _start_child, (signal.SIG_IGN, [receiver])
            )
            for resource in (receiver, self._executor, sender):
                self._cleanup.push(resource)
            for _ in range(process_count):  # Start them now, so that the imports overlap the caller's work.
                self._executor.submit(_import_class, type(state))

    async def run_task(
        self, function: Callable[[StateT, ArgumentT], Coroutine[Any, Any, ResultT]], argument: ArgumentT
    ) -> ResultT:
        if self._executor is None:
            return await function(self._state, argument)
        try:
            future = self._executor.submit(_run_in_child, function, self._state, argument)
            result: ResultT = await asyncio.wrap_future(future)
            return result
        except BrokenProcessPool as error:
            raise SkyledgerError("a child process exited; it may have run out of memory") from error

    def close(self) -> None:
        """End the processes, even busy ones, and wait for their exit."""
        self._cleanup.close()


def _start_child(interrupt_handler: signal.Handlers, receivers: list[Connection]) -> None:
    """Make this process exit when its parent does, or when the sender of one of `receivers` closes."""

    def exit_on_close() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        wait([parent.sentinel, *receivers])
        os._exit(0)

    signal.signal(signal.SIGINT, interrupt_handler)
    tune_process()
    threading.Thread(target=exit_on_close, daemon=True).start()


def _import_class(_state_type: type) -> None:
    """Unpickling the argument imports its module."""


def _run_in_child(function: Callable[[Any, Any], Coroutine[Any, Any, Any]], *arguments: object) -> Any:
    return uvloop.run(function(*arguments))
