"""Runs an asynchronous HTTP server for a test whose client blocks."""

import asyncio
import contextlib
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait


@contextlib.contextmanager
def serve_in_thread(server: contextlib.AbstractAsyncContextManager):
    """Enter `server` in another thread's event loop, and yield its value."""
    started, stopped = Future(), Future()

    async def run_server():
        async with server as value:
            started.set_result(value)
            await asyncio.wrap_future(stopped)

    with ThreadPoolExecutor(1) as executor:
        finished = executor.submit(asyncio.run, run_server())
        try:
            yield wait([started, finished], return_when=FIRST_COMPLETED).done.pop().result()
        finally:
            stopped.set_result(None)
        finished.result()
