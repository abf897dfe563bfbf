"""Chooses the child process for each call of a function."""

import asyncio
import weakref
from collections import defaultdict

from skyledger.worker.processes.functions import FunctionProcess, ProcessContext, ProcessKey

IDLE_TIMEOUT_S = 30.0
MAX_BISECTING_PROCESSES = 32


class FunctionPool:
    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._idle_timers: defaultdict[ProcessKey, dict[FunctionProcess, asyncio.TimerHandle]]
        self._idle_timers = defaultdict(dict)
        self._shared_processes: dict[ProcessKey, FunctionProcess] = {}
        self._successors = weakref.WeakKeyDictionary[FunctionProcess, list[FunctionProcess | None]]()
        self._bisection_limit = asyncio.Semaphore(MAX_BISECTING_PROCESSES)

    def take_process(self, key: ProcessKey) -> FunctionProcess:
        """Return a process without calls. It comes back to the pool when it is idle again."""
        while self._idle_timers[key]:
            process, timer = self._idle_timers[key].popitem()  # The most recent, so that a surplus expires.
            timer.cancel()
            if process.is_open:
                return process
        return FunctionProcess(self._context, key, self._release_process)

    def get_shared_process(self, key: ProcessKey) -> FunctionProcess:
        """Return the process for concurrent calls of an async function."""
        if key not in self._shared_processes or not self._shared_processes[key].is_open:
            self._shared_processes[key] = self.take_process(key)
        return self._shared_processes[key]

    def get_successor(self, crashed: FunctionProcess) -> FunctionProcess:
        """Return each of two processes in turn, so that the calls that `crashed` had are bisected."""
        successors = self._successors.setdefault(crashed, [None, None])
        successors.reverse()
        if (process := successors[0]) is None or not process.is_open:
            process = FunctionProcess(
                self._context, crashed.key, FunctionProcess.close, self._bisection_limit
            )
            successors[0] = process
        return process

    def _release_process(self, process: FunctionProcess) -> None:
        if self._shared_processes.get(process.key) is process:
            del self._shared_processes[process.key]
        if process.is_leaking:
            process.close()
        else:
            timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self._expire_process, process)
            self._idle_timers[process.key][process] = timer

    def _expire_process(self, process: FunctionProcess) -> None:
        process.close()
        del self._idle_timers[process.key][process]
        if not self._idle_timers[process.key]:
            del self._idle_timers[process.key]
