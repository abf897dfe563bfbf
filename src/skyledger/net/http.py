"""Runs the plain HTTP servers that browsers and astronomers' tools read."""

import contextlib
import socket
from collections.abc import AsyncIterator

from aiohttp import web

from skyledger.system.errors import SkyledgerError

LISTEN_BACKLOG = 1024  # A connection that overflows the backlog waits a second for a retransmission.
SHUTDOWN_TIMEOUT_S = 1.0


def create_listeners(host: str, port: int, count: int) -> list[socket.socket]:
    """Return sockets among which the kernel divides one port's connections. `port` 0 selects a free port."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        # SO_REUSEPORT alone would silently share the port with another server of the same user.
        with socket.create_server((host, port), family=family) as probe:
            address = probe.getsockname()
        return [socket.create_server(address, family=family, reuse_port=True) for _ in range(count)]
    except OSError as error:
        raise SkyledgerError(f"cannot listen on host {host!r}, port {port}: {error}") from error


@contextlib.asynccontextmanager
async def open_http_server(application: web.Application, listener: socket.socket) -> AsyncIterator[str]:
    """Yield the server's URL."""
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    try:
        site = web.SockSite(runner, listener, backlog=LISTEN_BACKLOG)
        await site.start()
        yield f"{site.name}/"
    finally:
        await runner.cleanup()
