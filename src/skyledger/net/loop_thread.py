"""A second event loop. Its TLS and socket calls release the GIL, so they run in parallel with the first."""

import asyncio
import threading
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar


class Closeable(Protocol):
    async def close(self) -> None: ...


ResourceT = TypeVar("ResourceT", bound=Closeable)


class LoopThread(Generic[ResourceT]):
    """Creates, uses and closes one resource, which no other thread may access."""

    _resource: ResourceT

    def __init__(self, name: str, create_resource: Callable[[], ResourceT]) -> None:
        self._loop = asyncio.SelectorEventLoop()  # uvloop would hold the GIL while it writes to a socket.
        self._loop.call_soon(self._set_resource, create_resource)
        self._thread = threading.Thread(target=self._loop.run_forever, name=name, daemon=True)
        self._thread.start()

    def submit_call(self, function: Callable[..., None], *arguments: object) -> None:
        """Call `function(resource, *arguments)` in the thread, after earlier calls. It must not block."""
        self._loop.call_soon_threadsafe(lambda: function(self._resource, *arguments))

    async def close(self) -> None:
        try:
            await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(self._close_resource(), self._loop))
        finally:
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    def _set_resource(self, create_resource: Callable[[], ResourceT]) -> None:
        self._resource = create_resource()

    async def _close_resource(self) -> None:
        await self._resource.close()
