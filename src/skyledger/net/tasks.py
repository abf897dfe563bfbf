"""Background tasks that protocol callbacks start, and that end with the network."""

import asyncio
from collections.abc import Collection, Coroutine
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
        await cancel_tasks(self._tasks)


async def cancel_tasks(tasks: Collection[asyncio.Task[None]]) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
