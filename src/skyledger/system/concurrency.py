"""Runs coroutines concurrently, without the exception groups of `asyncio.TaskGroup`."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Iterator
from itertools import chain, islice
from typing import Any, TypeVar

from skyledger.system.deadlines import start_child_task
from skyledger.system.errors import unwrap_exception_groups

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")
OtherT = TypeVar("OtherT")
TaskStarter = Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]

PIPELINE_DEPTH = 12


@contextlib.asynccontextmanager
async def open_background_tasks() -> AsyncIterator[TaskStarter]:
    """Like `asyncio.TaskGroup`, but cancel the tasks on exit, and raise the first failure unwrapped."""
    tasks: list[asyncio.Task[None]] = []

    def start_task(coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        tasks.append(group.create_task(coroutine))
        return tasks[-1]

    with unwrap_exception_groups():
        async with asyncio.TaskGroup() as group:
            yield start_task
            for task in tasks:
                task.cancel()


async def preserve_cancellation(coroutine: Coroutine[Any, Any, None]) -> None:
    """Raise the caller's cancellation even if a failing `TaskGroup` in `coroutine` discards it."""
    (error,) = await asyncio.gather(coroutine, return_exceptions=True)
    if error is not None:
        raise error


def raise_lost_cancellation() -> None:
    """Before Python 3.12, `asyncio.wait_for` discards a cancellation that arrives with its result."""
    if (task := asyncio.current_task()) and task.cancelling():
        raise asyncio.CancelledError


async def gather_results(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> list[ResultT]:
    """Run `coroutines` concurrently. The first exception cancels the rest and is raised unwrapped."""
    pending = list(coroutines)
    if len(pending) == 1:
        return [await pending[0]]
    tasks = [start_child_task(coroutine) for coroutine in pending]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def process_items(
    process: Callable[[ItemT], Awaitable[None]], items: Iterable[ItemT], limit: int
) -> None:
    """Call `process` on every item, with at most `limit` calls at once."""
    remaining = iter(items)

    async def process_from(first: ItemT) -> None:
        for item in chain([first], remaining):
            await process(item)

    await gather_results(map(process_from, islice(remaining, limit)))


async def run_pipelined(
    coroutines: Iterator[Coroutine[Any, Any, ResultT]], handle_result: Callable[[ResultT], object]
) -> None:
    """Run up to `PIPELINE_DEPTH` coroutines at once, and handle their results in order.

    An error cancels the others, and is raised unwrapped.
    """
    tasks: deque[asyncio.Task[ResultT]] = deque()
    try:
        for coroutine in coroutines:
            tasks.append(start_child_task(coroutine))
            if len(tasks) == PIPELINE_DEPTH:
                handle_result(await tasks.popleft())
        while tasks:
            handle_result(await tasks.popleft())
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def gather_pair(
    first: Coroutine[Any, Any, ResultT], second: Coroutine[Any, Any, OtherT]
) -> tuple[ResultT, OtherT]:
    """`gather_results` for two results of different types."""
    results: list[Any] = await gather_results([first, second])
    return results[0], results[1]
