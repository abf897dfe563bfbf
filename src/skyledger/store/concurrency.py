"""Batches requests to stores, and shares concurrent calls that are equal."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.store import MAX_REQUEST_FILES

ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")


def split_batches(
    items: Iterable[ItemT], max_weight: int, get_weight: Callable[[ItemT], int] = lambda _: 1
) -> Iterator[list[ItemT]]:
    """Yield batches that fit one request. Only a batch of one item can exceed `max_weight`."""
    batch: list[ItemT] = []
    batch_weight = 0
    for item in items:
        weight = get_weight(item)
        if batch and (batch_weight + weight > max_weight or len(batch) == MAX_REQUEST_FILES):
            yield batch
            batch, batch_weight = [], 0
        batch.append(item)
        batch_weight += weight
    if batch:
        yield batch


async def _resolve_future(future: asyncio.Future[ResultT], compute: Callable[[], Awaitable[ResultT]]) -> None:
    try:
        future.set_result(await compute())
    except Exception as error:
        future.set_exception(error)
        future.exception()  # Marks it as retrieved: every waiter may have been cancelled.
    finally:
        future.cancel()


class StoreTaskGroup(asyncio.TaskGroup):
    """Handlers run in the network's tasks, so they may still ask for a task while their service stops."""

    def __init__(
        self, code: ErrorCode = ErrorCode.UNREACHABLE, message: str = "the store is stopping"
    ) -> None:
        super().__init__()
        self._refusal = code, message

    def create_task(self, coro: Any, **options: Any) -> asyncio.Task[Any]:
        try:
            return super().create_task(coro, **options)
        except RuntimeError as error:
            coro.close()
            raise RpcError(*self._refusal) from error


@dataclass(slots=True)
class _Batch(Generic[ItemT, ResultT]):
    items: list[ItemT] = field(default_factory=list)
    # One for each caller, whose cancellation then affects no other. `asyncio.shield` costs two callbacks.
    results: list[asyncio.Future[list[ResultT]]] = field(default_factory=list)


class Batcher(Generic[ItemT, ResultT]):
    """Group commit: items submitted while `process` runs form its next batch."""

    def __init__(
        self, tasks: asyncio.TaskGroup, process: Callable[[list[ItemT]], Awaitable[list[ResultT]]]
    ) -> None:
        self._tasks = tasks
        self._process = process
        self._batches: deque[_Batch[ItemT, ResultT]] = deque()
        self._is_running = False

    async def submit_items(self, items: Sequence[ItemT]) -> list[ResultT]:
        """Return one result for each of at most MAX_REQUEST_FILES items."""
        if not self._is_running:
            self._tasks.create_task(self._process_batches())
            self._is_running = True
        if not self._batches or len(self._batches[-1].items) + len(items) > MAX_REQUEST_FILES:
            self._batches.append(_Batch())
        batch = self._batches[-1]
        start = len(batch.items)
        batch.items.extend(items)
        result: asyncio.Future[list[ResultT]] = asyncio.get_running_loop().create_future()
        batch.results.append(result)
        return (await result)[start : start + len(items)]

    async def _process_batches(self) -> None:
        try:
            while self._batches:
                await self._process_batch(self._batches.popleft())
        finally:
            self._is_running = False
            while self._batches:
                for result in self._batches.pop().results:
                    result.cancel()

    async def _process_batch(self, batch: _Batch[ItemT, ResultT]) -> None:
        pending = (result for result in batch.results if not result.done())
        try:
            values = await self._process(batch.items)
        except Exception as error:
            for result in pending:
                result.set_exception(error)
                result.exception()  # Marks it as retrieved: its caller may be cancelled before it resumes.
        else:
            for result in pending:
                result.set_result(values)
        finally:
            for result in pending:
                result.cancel()


class SingleFlight(Generic[ResultT]):
    """Concurrent calls with equal keys share one computation, which outlives a cancelled caller."""

    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self._results: dict[Hashable, asyncio.Future[ResultT]] = {}

    async def share_call(self, key: Hashable, compute: Callable[[], Awaitable[ResultT]]) -> ResultT:
        if key not in self._results:
            # An exception goes to `result`, so that it does not stop the task group.
            result: asyncio.Future[ResultT] = asyncio.get_running_loop().create_future()
            task = self._tasks.create_task(_resolve_future(result, compute))
            task.add_done_callback(lambda _: result.cancel())
            self._results[key] = result
            result.add_done_callback(lambda _: self._results.pop(key))
        return await asyncio.shield(self._results[key])
