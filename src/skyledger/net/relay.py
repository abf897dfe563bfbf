"""Forwards a connection between the two other sites. Its bytes are TLS records that the relay cannot read."""

import asyncio
from typing import cast

from skyledger.config.cluster import ClusterConfig
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.net.sockets import Connector, DialError
from skyledger.system.clock import get_time

TARGET_CONNECT_TIMEOUT_S = 1.5  # Below the client's silence timeout, so that the client receives the error.


class Relay:
    def __init__(self, cluster: ClusterConfig, identity: Identity, connector: Connector) -> None:
        self._cluster = cluster
        self._identity = identity
        self._connector = connector
        self.endpoints: set[TunnelEndpoint] = set()

    async def connect_target(self, name: str) -> asyncio.Transport:
        """Raise `RpcError` on failure: UNAVAILABLE if the node refuses, UNREACHABLE if the path fails."""
        target = self._cluster.nodes.get(name)
        if target is None or target.role != self._identity.role or target.site == self._identity.site:
            raise RpcError(
                ErrorCode.FORBIDDEN, f"tunnel target {name!r} is not a {self._identity.role} of another site"
            )
        try:
            return await self._connector.open_transport(target, TARGET_CONNECT_TIMEOUT_S)
        except DialError as error:
            code = ErrorCode.UNAVAILABLE if error.is_refusal else ErrorCode.UNREACHABLE
            raise RpcError(code, str(error)) from error

    def splice_transports(self, first: asyncio.Transport, second: asyncio.Transport) -> None:
        is_closing = first.is_closing() or second.is_closing()
        for source, sink in ((first, second), (second, first)):
            if is_closing:
                source.abort()
            else:
                source.set_protocol(TunnelEndpoint(source, sink, self.endpoints))


class TunnelEndpoint(asyncio.Protocol):
    """One of a tunnel's two sockets."""

    def __init__(
        self, transport: asyncio.Transport, sink: asyncio.Transport, endpoints: set["TunnelEndpoint"]
    ) -> None:
        self._transport = transport
        self._sink = sink
        self._endpoints = endpoints
        self.active_at = get_time()
        endpoints.add(self)

    def close(self) -> None:
        self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self.active_at = get_time()
        if not self._sink.is_closing():
            cast(TunnelEndpoint, self._sink.get_protocol()).active_at = self.active_at
            self._sink.write(data)

    def pause_writing(self) -> None:
        if not self._sink.is_closing():
            self._sink.pause_reading()

    def resume_writing(self) -> None:
        if not self._sink.is_closing():
            self._sink.resume_reading()

    def connection_lost(self, exc: Exception | None) -> None:
        self._endpoints.discard(self)
        self._sink.close()
