"""The HTTP CONNECT proxy, which passes each connection through the link's two channels."""

import asyncio
import contextlib
import re
import socket
import struct
from typing import NamedTuple, cast

from skyledger.config.hosts import split_address
from skyledger.testbed.emulator.channel import Channel, Flow
from skyledger.testbed.emulator.messages import Conditions, LinkSpec

MAX_PREAMBLE_BYTES = 4096
# Without a limit the kernel would buffer megabytes per connection, which hides back-pressure.
RECEIVE_BUFFER_BYTES = 256 << 10

_PREAMBLE = re.compile(r"CONNECT (\S+) HTTP/1\.1\r\n(?:.+\r\n)*?From: (\S+)\r\n(?:.+\r\n)*\r\n")
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class Peer(NamedTuple):
    site: str
    name: str


class LinkProxy:
    def __init__(self, spec: LinkSpec) -> None:
        self.spec = spec
        self.delay_s = spec.round_trip_ms / 2000
        self.channels = {site: Channel(self.delay_s, spec.mbit_s) for site in spec.sites}  # By source.
        self.connections: set[Connection] = set()
        self._conditions = Conditions()
        self._conditions_changed = asyncio.Event()

    def set_conditions(self, conditions: Conditions) -> None:
        self._conditions = conditions
        for channel in self.channels.values():
            channel.set_rate(min(self.spec.mbit_s, conditions.limit_mbit_s or self.spec.mbit_s))
        for connection in self.connections:
            connection.apply_conditions()
        self._conditions_changed.set()
        self._conditions_changed.clear()

    def reset_connections(self) -> None:
        for connection in list(self.connections):
            connection.send_reset()

    def get_byte_counts(self) -> dict[str, int]:
        directions = (self.spec.sites, self.spec.sites[::-1])
        return {f"{source}>{target}": self.channels[source].byte_count for source, target in directions}

    def is_cut(self, source: Peer, target: Peer) -> bool:
        isolated = self._conditions.isolated_nodes
        # A dialer may append "-SUFFIX" to its node name.
        return source.site in self._conditions.cut_sources or any(
            f"{peer.name}-".startswith(f"{node}-") for node in isolated for peer in (source, target)
        )

    async def wait_for_path(self, first: Peer, second: Peer) -> None:
        """Wait until both directions are open, as a TCP handshake requires, and then for one delay."""
        while self.is_cut(first, second) or self.is_cut(second, first):
            await self._conditions_changed.wait()
        await asyncio.sleep(self.delay_s)

    def resolve_peers(self, dialer_name: str, address: str) -> tuple[Peer, Peer] | None:
        """Return the dialer and the target, or None unless they are at opposite ends of this link."""
        if address not in self.spec.nodes:
            return None
        target = Peer(*self.spec.nodes[address])
        dialer_site = self.spec.sites[1 - self.spec.sites.index(target.site)]
        return (Peer(dialer_site, dialer_name), target) if dialer_name.startswith(f"{dialer_site}-") else None


class Connection(asyncio.Protocol):
    """One of the two sockets of a tunnel."""

    transport: asyncio.Transport
    _flow: Flow  # Carries what this socket receives. Set together with `_partner`.
    _route: tuple[Peer, Peer]

    def __init__(self, proxy: LinkProxy) -> None:
        self._proxy = proxy
        self._partner: Connection | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._set_socket_option(socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)

    def forward_to(self, partner: "Connection", source: Peer, target: Peer) -> None:
        self._partner = partner
        self._route = (source, target)
        self._flow = Flow(self._proxy.channels[source.site], self.transport, partner.transport)
        self._proxy.connections.add(self)
        self.apply_conditions()

    def apply_conditions(self) -> None:
        self._flow.set_cut(self._proxy.is_cut(*self._route))

    def send_reset(self) -> None:
        if not self.transport.is_closing():
            self._set_socket_option(socket.SO_LINGER, _RESET_ON_CLOSE)
            self.transport.abort()

    def data_received(self, data: bytes) -> None:
        self._flow.enqueue_data(data)

    def pause_writing(self) -> None:
        if self._partner:
            self._partner._flow.set_sink_full(True)

    def resume_writing(self) -> None:
        if self._partner:
            self._partner._flow.set_sink_full(False)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._partner is None:
            return
        if self._partner.transport.is_closing():
            # Queued bytes have no receiver, so they must not use the link.
            for connection in (self, self._partner):
                connection._flow.set_cut(True)
                self._proxy.connections.discard(connection)
        else:
            self._flow.enqueue_close()
            self.resume_writing()  # The partner's sender must not block on a socket that is gone.

    def _set_socket_option(self, option: int, value: int | bytes) -> None:
        with contextlib.suppress(OSError):  # The other end may have reset the connection already.
            self.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, value)


class DialerConnection(Connection):
    """An accepted socket. It reads the preamble and opens the tunnel."""

    def __init__(self, proxy: LinkProxy) -> None:
        super().__init__(proxy)
        self._preamble = ""
        self._open_task: asyncio.Task[None] | None = None

    def data_received(self, data: bytes) -> None:
        if self._partner:
            super().data_received(data)
            return
        self._preamble += data.decode("latin-1")
        if self._open_task or len(self._preamble) > MAX_PREAMBLE_BYTES:
            self._refuse_request("400 Bad Request")
        elif "\r\n\r\n" in self._preamble:
            self._handle_preamble()

    def connection_lost(self, exc: Exception | None) -> None:
        if self._open_task and not self._partner:
            self._open_task.cancel()
        super().connection_lost(exc)

    def _handle_preamble(self) -> None:
        match = _PREAMBLE.fullmatch(self._preamble)
        if match is None:
            self._refuse_request("400 Bad Request")
        elif peers := self._proxy.resolve_peers(match[2], match[1]):
            self._open_task = asyncio.create_task(self._open_tunnel(match[1], *peers))
        else:
            self._refuse_request("403 Forbidden")

    async def _open_tunnel(self, address: str, dialer: Peer, target: Peer) -> None:
        await self._proxy.wait_for_path(dialer, target)
        try:
            await asyncio.get_running_loop().create_connection(
                lambda: TargetConnection(self._proxy, self, dialer, target), *split_address(address)
            )
        except OSError:
            await self._proxy.wait_for_path(target, dialer)
            self._refuse_request("502 Bad Gateway")

    def _refuse_request(self, status: str) -> None:
        if not self.transport.is_closing():
            self.transport.write(_format_response(status))
            self.transport.close()


class TargetConnection(Connection):
    """A socket to a node."""

    def __init__(self, proxy: LinkProxy, dialer_connection: Connection, dialer: Peer, target: Peer) -> None:
        super().__init__(proxy)
        self._dialer_connection = dialer_connection
        self._route = (target, dialer)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        if self._dialer_connection.transport.is_closing():
            # uvloop closes the socket of a cancelled `create_connection` without calling `connection_lost`.
            self.transport.abort()
            return
        target, dialer = self._route
        self.forward_to(self._dialer_connection, target, dialer)
        self._dialer_connection.forward_to(self, dialer, target)
        # The response crosses the link like data, which completes the round trip of the handshake.
        self.data_received(_format_response("200 OK"))


def _format_response(status: str) -> bytes:
    return f"HTTP/1.1 {status}\r\n\r\n".encode()
