"""Runs the plain HTTP servers that browsers and astronomers' tools read."""

import contextlib
from collections.abc import AsyncIterator

from aiohttp import web

from skyledger.system.errors import SkyledgerError

LISTEN_BACKLOG = 1024  # A connection that overflows the backlog waits a second for a retransmission.
SHUTDOWN_TIMEOUT_S = 1.0


@contextlib.asynccontextmanager
async def open_http_server(application: web.Application, host: str, port: int) -> AsyncIterator[str]:
    """Yield the server's URL. `port` 0 selects a free port."""
    runner = web.AppRunner(
        application, access_log=None, handler_cancellation=True, shutdown_timeout=SHUTDOWN_TIMEOUT_S
    )
    await runner.setup()
    try:
        try:
            await web.TCPSite(runner, host, port, backlog=LISTEN_BACKLOG).start()
        except OSError as error:
            raise SkyledgerError(f"cannot listen on host {host!r}, port {port}: {error}") from error
        yield f"http://{f'[{host}]' if ':' in host else host}:{runner.addresses[0][1]}/"
    finally:
        await runner.cleanup()
