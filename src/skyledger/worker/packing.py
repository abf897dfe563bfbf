"""Runs many workers in one process, each with its own connections, to test a large fleet on few cores."""

import asyncio
import itertools
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Any


class WorkerGroupRunner:
    def __init__(self, run_worker: Callable[[int], Coroutine[Any, Any, None]]) -> None:
        """`run_worker` takes an index that is unique in this process."""
        self._run_worker = run_worker
        self._indexes = itertools.count()
        self._tasks = asyncio.TaskGroup()
        self._workers: deque[asyncio.Task[None]] = deque()

    async def run(self, worker_count: int) -> None:
        async with self._tasks:
            for _ in range(worker_count):
                self._start_worker()

    def replace_oldest_worker(self) -> None:
        """Stop it without draining, as a batch system ends a pilot, and start a new one."""
        self._workers.popleft().cancel()
        self._start_worker()

    def _start_worker(self) -> None:
        self._workers.append(self._tasks.create_task(self._run_worker(next(self._indexes))))
