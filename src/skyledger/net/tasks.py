"""Background tasks that protocol callbacks start, and that end with the network."""

import asyncio
from collections.abc import Coroutine
from typing import Any


class TaskSet:
    """Unlike `asyncio.TaskGroup`, it does not wrap its owner's exceptions in an `ExceptionGroup`."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[None]] = set()

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def cancel_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
