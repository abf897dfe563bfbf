"""Opens TCP connections to nodes, through an HTTP CONNECT proxy where the cluster file names one."""

import asyncio
import re

from skyledger.config.cluster import ClusterConfig, Node
from skyledger.config.hosts import split_address

ATTEMPT_INTERVAL_S = 0.5
MAX_CONCURRENT_ATTEMPTS = 3
MAX_PROXY_RESPONSE_BYTES = 8192

_STATUS_LINE = re.compile(rb"HTTP/1\.[01] (\d{3})\b")


class DialError(Exception):
    """`is_refusal` means that the target itself rejected the connection, so no other route can help."""

    def __init__(self, message: str, *, is_refusal: bool = False, is_overload: bool = False) -> None:
        super().__init__(message)
        self.is_overload = is_overload
        self.is_refusal = is_refusal


class TcpRefusalError(DialError):
    """Usually the target is stopped, but a firewall on the route can send the same refusal."""

    def __init__(self, message: str) -> None:
        super().__init__(message, is_refusal=True)


class Connector:
    def __init__(self, cluster: ClusterConfig, site: str, name: str) -> None:
        self._cluster = cluster
        self._site = site
        self._name = name

    async def open_transport(self, target: Node, timeout_s: float) -> asyncio.Transport:
        """Return a connected transport, on which the caller sets a protocol, or raise `DialError`.

        The kernel retransmits a lost SYN with exponential back-off, so only a new attempt detects the end
        of a partition promptly. The first attempt is kept throughout, in case the path is only slow.
        """
        attempts: list[asyncio.Task[asyncio.Transport]] = []
        try:
            for _ in range(round(timeout_s / ATTEMPT_INTERVAL_S)):
                if len(attempts) == MAX_CONCURRENT_ATTEMPTS:
                    _cancel_attempt(attempts.pop(1))
                attempts.append(asyncio.create_task(self._connect_once(target)))
                finished, _ = await asyncio.wait(
                    attempts, timeout=ATTEMPT_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
                if finished:
                    attempts.remove(attempt := finished.pop())
                    return attempt.result()
            raise DialError(f"no TCP connection within {timeout_s:g} s")
        finally:
            for attempt in attempts:
                _cancel_attempt(attempt)

    async def exchange_bytes(self, target: Node, request: bytes) -> bytes:
        """Return what `target` sends, without TLS, before it closes a new connection."""
        transport, response = await self._connect_once(target), _Response()
        try:
            if not transport.is_closing():
                transport.set_protocol(response)
                transport.write(request)
                await response.ended.wait()
            return response.data
        finally:
            transport.abort()

    async def _connect_once(self, target: Node) -> asyncio.Transport:
        target = self._cluster.nodes[target.name]  # `cluster replace-node` may have changed its address.
        if proxy := self._cluster.find_proxy(self._site, target.site):
            return await self._connect_through_proxy(target, proxy.address)
        loop = asyncio.get_running_loop()
        try:  # Both asyncio and uvloop set TCP_NODELAY.
            transport, _ = await loop.create_connection(asyncio.Protocol, target.host, target.port)
        except ConnectionError as error:
            raise TcpRefusalError(str(error)) from error
        except (OSError, UnicodeError) as error:
            raise DialError(str(error)) from error
        return transport

    async def _connect_through_proxy(self, target: Node, proxy_address: str) -> asyncio.Transport:
        loop = asyncio.get_running_loop()
        try:
            transport, response = await loop.create_connection(_Response, *split_address(proxy_address))
        except (OSError, UnicodeError) as error:
            raise DialError(f"proxy {proxy_address}: {error}") from error
        request = f"CONNECT {target.address} HTTP/1.1\r\nHost: {target.address}\r\nFrom: {self._name}\r\n\r\n"
        try:
            if not transport.is_closing():
                transport.write(request.encode())
            await response.ended.wait()
            status = match[1] if (match := _STATUS_LINE.match(response.data)) else None
            if status != b"200" or not response.data.endswith(b"\r\n\r\n"):
                message = f"proxy {proxy_address} answered {response.data[:80].strip()!r}"
                raise TcpRefusalError(message) if status == b"502" else DialError(message)
        except BaseException:
            transport.abort()
            raise
        return transport


class _Response(asyncio.Protocol):
    """Reads the response to CONNECT or to a probe. Nothing follows it, because a server never sends first."""

    def __init__(self) -> None:
        self.data = b""
        self.ended = asyncio.Event()

    def data_received(self, data: bytes) -> None:
        self.data += data
        if b"\r\n\r\n" in self.data or len(self.data) > MAX_PROXY_RESPONSE_BYTES:
            self.ended.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()


def _cancel_attempt(attempt: asyncio.Task[asyncio.Transport]) -> None:
    attempt.cancel()
    attempt.add_done_callback(_close_unused_transport)


def _close_unused_transport(attempt: asyncio.Task[asyncio.Transport]) -> None:
    if not attempt.cancelled() and attempt.exception() is None:
        attempt.result().abort()
