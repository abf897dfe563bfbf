"""Forwards a connection between the two other sites. Its bytes are TLS records that the relay cannot read."""

import asyncio
import math
from typing import cast

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.caps import Direction, LinkBudget, create_budgets
from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.net.sockets import Connector, DialError
from skyledger.system.clock import get_time

TARGET_CONNECT_TIMEOUT_S = 1.5  # Below the client's silence timeout, so that the client receives the error.
SLICE_S = 0.005  # Capped tunnels alternate after this much link time, so that none appears silent.


class Relay:
    def __init__(self, cluster: ClusterConfig, network: Network, connector: Connector) -> None:
        self._cluster = cluster
        self._identity = network.identity
        self._receive_budgets = create_budgets(network, cluster, Direction.RECEIVE)
        self._send_budgets = create_budgets(network, cluster, Direction.SEND)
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

    def splice_transports(
        self,
        client_transport: asyncio.Transport,
        client_site: str,
        target_transport: asyncio.Transport,
        target: str,
    ) -> None:
        is_closing = client_transport.is_closing() or target_transport.is_closing()
        ends = [(client_transport, client_site), (target_transport, self._cluster.nodes[target].site)]
        for (source, source_site), (sink, sink_site) in (ends, ends[::-1]):
            if is_closing:
                source.abort()
            else:
                budgets = self._list_budgets(source_site, sink_site)
                source.set_protocol(TunnelEndpoint(source, sink, budgets, self.endpoints))

    def _list_budgets(self, source_site: str, sink_site: str) -> list[LinkBudget]:
        if self._identity.role != Role.STORE:  # Registry nodes relay consensus, which no cap may delay.
            return []
        return [self._receive_budgets[source_site], self._send_budgets[sink_site]]


class TunnelEndpoint(asyncio.Protocol):
    """One of a tunnel's two sockets."""

    def __init__(
        self,
        transport: asyncio.Transport,
        sink: asyncio.Transport,
        budgets: list[LinkBudget],
        endpoints: set["TunnelEndpoint"],
    ) -> None:
        self._transport = transport
        self._sink = sink
        self._budgets = budgets
        self._endpoints = endpoints
        self._capped_write: asyncio.Task[None] | None = None  # Reading is paused while it runs.
        self._is_sink_full = False
        self.active_at = get_time()
        endpoints.add(self)

    def close(self) -> None:
        self._transport.abort()

    def data_received(self, data: bytes) -> None:
        byte_rate = min((budget.get_byte_rate() for budget in self._budgets), default=math.inf)
        if byte_rate == math.inf:
            self._write_data(data)
        else:
            self._capped_write = asyncio.create_task(self._write_slices(data, int(byte_rate * SLICE_S)))
            self._update_reading()

    def pause_writing(self) -> None:
        self._report_backpressure(is_full=True)

    def resume_writing(self) -> None:
        self._report_backpressure(is_full=False)

    def connection_lost(self, exc: Exception | None) -> None:
        self._endpoints.discard(self)
        if self._capped_write:
            self._capped_write.cancel()
        self._sink.close()

    async def _write_slices(self, data: bytes, slice_bytes: int) -> None:
        for offset in range(0, len(data), slice_bytes):
            data_slice = data[offset : offset + slice_bytes]
            for budget in self._budgets:
                await budget.acquire_credit(len(data_slice), timeout_s=math.inf)
            self._write_data(data_slice)
        self._capped_write = None
        self._update_reading()

    def _write_data(self, data: bytes) -> None:
        self.active_at = get_time()
        if not self._sink.is_closing():
            cast(TunnelEndpoint, self._sink.get_protocol()).active_at = self.active_at
            self._sink.write(data)

    def _report_backpressure(self, *, is_full: bool) -> None:
        if not self._sink.is_closing():
            other_endpoint = cast(TunnelEndpoint, self._sink.get_protocol())
            other_endpoint._is_sink_full = is_full
            other_endpoint._update_reading()

    def _update_reading(self) -> None:
        if self._transport.is_closing():
            return
        if self._is_sink_full or self._capped_write:
            self._transport.pause_reading()
        else:
            self._transport.resume_reading()
