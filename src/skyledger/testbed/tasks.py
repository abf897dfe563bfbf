"""Tasks and threads that do not outlive the code that starts them."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, TypeVarTuple

from skyledger.system.errors import find_first_error

ArgumentsT = TypeVarTuple("ArgumentsT")
TaskStarter = Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]


@contextlib.asynccontextmanager
async def open_background_tasks() -> AsyncIterator[TaskStarter]:
    """Like `asyncio.TaskGroup`, but cancel the tasks on exit, and raise the first failure unwrapped."""
    tasks: list[asyncio.Task[None]] = []

    def start_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        tasks.append(group.create_task(coroutine))
        return tasks[-1]

    try:
        async with asyncio.TaskGroup() as group:
            yield start_task
            for task in tasks:
                task.cancel()
    except ExceptionGroup as errors:
        error = find_first_error(errors)
        raise error from error.__cause__


async def run_uninterrupted(function: Callable[[*ArgumentsT], None], *arguments: *ArgumentsT) -> None:
    """Like `asyncio.to_thread`, but a cancelled call waits for the thread, so clean-up cannot race it."""
    future = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
    try:
        await asyncio.shield(future)
    finally:
        await future
