"""Child processes that run coroutines on a copy of one object, and that never outlive their parent."""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures.process import BrokenProcessPool, ProcessPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, Generic, TypeVar

import uvloop

from skyledger.system.errors import SkyledgerError
from skyledger.system.process import tune_process

StateT = TypeVar("StateT")
ArgumentT = TypeVar("ArgumentT")
ResultT = TypeVar("ResultT")


class ProcessPool(Generic[StateT]):
    """With a `process_count` of 0, tasks run in the caller's event loop."""

    def __init__(self, state: StateT, process_count: int) -> None:
        self._state = state
        self._executor = None
        self._cleanup = contextlib.ExitStack()
        if process_count:
            context = multiprocessing.get_context("spawn")  # Forking is unsafe once there are threads.
            receiver, sender = context.Pipe(duplex=False)
            self._executor = ProcessPoolExecutor(process_count, context, _start_child, (receiver,))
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


def _start_child(receiver: Connection) -> None:
    def exit_on_close() -> None:
        receiver.poll(None)
        os._exit(0)

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent receives it too.
    tune_process()
    threading.Thread(target=exit_on_close, daemon=True).start()


def _import_class(_state_type: type) -> None:
    """Unpickling the argument imports its module."""


def _run_in_child(function: Callable[[Any, Any], Coroutine[Any, Any, Any]], *arguments: object) -> Any:
    return uvloop.run(function(*arguments))
