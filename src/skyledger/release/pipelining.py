"""Concurrent work whose results are consumed in order, in bounded memory."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

from skyledger.system.concurrency import gather_results

ResultT = TypeVar("ResultT")
OtherT = TypeVar("OtherT")

PIPELINE_DEPTH = 12


async def run_pipelined(
    coroutines: Iterator[Coroutine[Any, Any, ResultT]], handle_result: Callable[[ResultT], object]
) -> None:
    """Run up to `PIPELINE_DEPTH` coroutines at once, and handle their results in order.

    An error cancels the others, and is raised unwrapped.
    """
    tasks: deque[asyncio.Task[ResultT]] = deque()
    try:
        for coroutine in coroutines:
            tasks.append(asyncio.create_task(coroutine))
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
