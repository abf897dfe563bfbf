"""Bounds on the memory that concurrent requests share."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable
from typing import Generic, TypeVar

from cachetools import LRUCache

from skyledger.store.concurrency import SingleFlight

ValueT = TypeVar("ValueT")


class LoadingCache(Generic[ValueT]):
    """An LRU cache in which concurrent misses of one key share one load. Failures are not cached."""

    def __init__(self, tasks: asyncio.TaskGroup, max_size: int, get_size: Callable[[ValueT], int]) -> None:
        self._values: LRUCache[Hashable, ValueT] = LRUCache(max_size, get_size)
        self._loads: SingleFlight[ValueT] = SingleFlight(tasks)

    async def get_value(self, key: Hashable, load_value: Callable[[], Awaitable[ValueT]]) -> ValueT:
        async def insert_value() -> ValueT:
            value = await load_value()
            with contextlib.suppress(ValueError):  # The value is larger than `max_size`.
                self._values[key] = value
            return value

        return self._values[key] if key in self._values else await self._loads.share_call(key, insert_value)


class ByteSemaphore:
    """Admits reservations in arrival order. One that exceeds `max_bytes` runs alone."""

    def __init__(self, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        self._reserved_bytes = 0
        self._queue = asyncio.Lock()
        self._released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, size: int) -> AsyncIterator[None]:
        async with self._queue:
            while self._reserved_bytes and self._reserved_bytes + size > self._max_bytes:
                self._released.clear()
                await self._released.wait()
            self._reserved_bytes += size
        try:
            yield
        finally:
            self._reserved_bytes -= size
            self._released.set()
