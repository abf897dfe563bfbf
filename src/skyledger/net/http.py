"""Runs the plain HTTP servers that browsers and astronomers' tools read."""

import contextlib
import ipaddress
import re
import socket
from collections.abc import AsyncIterator, Sequence

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware

from skyledger.system.errors import SkyledgerError

LISTEN_BACKLOG = 1024  # A connection that overflows the backlog waits a second for a retransmission.
SHUTDOWN_TIMEOUT_S = 1.0

_LOOPBACK_HOST = re.compile(r"localhost|127(\.[0-9]+){3}|\[::1\]")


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


def is_loopback(listener: socket.socket) -> bool:
    return ipaddress.ip_address(listener.getsockname()[0]).is_loopback


@contextlib.asynccontextmanager
async def open_http_server(
    application: web.Application, listener: socket.socket, allowed_hosts: Sequence[str] = ()
) -> AsyncIterator[str]:
    """Yield the server's URL. On loopback, it answers only to loopback names and `allowed_hosts`."""
    if is_loopback(listener) or allowed_hosts:
        application.middlewares.insert(0, _create_host_check(allowed_hosts))
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    try:
        site = web.SockSite(runner, listener, backlog=LISTEN_BACKLOG)
        await site.start()
        yield f"{site.name}/"
    finally:
        await runner.cleanup()


def _create_host_check(allowed_hosts: Sequence[str]) -> Middleware:
    """Prevent DNS rebinding: a page whose own name resolves to this server passes the same-origin policy."""
    allowed_names = set(map(_parse_host_name, allowed_hosts))

    @web.middleware
    async def check_host(request: web.Request, handler: Handler) -> web.StreamResponse:
        name = _parse_host_name(request.headers.get(hdrs.HOST, "localhost"))  # Browsers always send it.
        if name not in allowed_names and not _LOOPBACK_HOST.fullmatch(name):
            raise web.HTTPForbidden(text=f"Host {name!r} is not allowed; start the server with --allow-host")
        return await handler(request)

    return check_host


def _parse_host_name(host: str) -> str:
    return re.sub(":[0-9]*$", "", host).lower()
