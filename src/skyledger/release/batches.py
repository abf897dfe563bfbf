"""Bounds memory use by processing items in batches, a fixed number of them at a time."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import Any, TypeVar

ItemT = TypeVar("ItemT")

MAX_CONCURRENT_BATCHES = 12


def split_batches(
    items: Iterable[ItemT], get_size: Callable[[ItemT], int], max_size: int
) -> Iterator[list[ItemT]]:
    """Yield consecutive `items` whose sizes sum to at most `max_size`. A larger item is its own batch."""
    batch: list[ItemT] = []
    batch_size = 0
    for item in items:
        size = get_size(item)
        if batch and batch_size + size > max_size:
            yield batch
            batch, batch_size = [], 0
        batch.append(item)
        batch_size += size
    if batch:
        yield batch


async def run_pipelined(
    coroutines: Iterator[Coroutine[Any, Any, ItemT]], handle_result: Callable[[ItemT], object]
) -> None:
    """Run up to `MAX_CONCURRENT_BATCHES` coroutines at once, and handle their results in order.

    An error cancels the others, and is raised unwrapped.
    """
    tasks: deque[asyncio.Task[ItemT]] = deque()
    try:
        for coroutine in coroutines:
            tasks.append(asyncio.create_task(coroutine))
            if len(tasks) == MAX_CONCURRENT_BATCHES:
                handle_result(await tasks.popleft())
        while tasks:
            handle_result(await tasks.popleft())
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
