"""Runs coroutines concurrently, without the exception groups of `asyncio.TaskGroup`."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from itertools import chain, islice
from typing import Any, TypeVar

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


async def gather_results(coroutines: Iterable[Coroutine[Any, Any, ResultT]]) -> list[ResultT]:
    """Run `coroutines` concurrently. The first exception cancels the rest and is raised unwrapped."""
    pending = list(coroutines)
    if len(pending) == 1:
        return [await pending[0]]
    tasks = [asyncio.create_task(coroutine) for coroutine in pending]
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
