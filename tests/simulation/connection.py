"""A simulated connection: ordered delivery, retransmission after a short outage, keepalives and resets."""

import asyncio
from collections import deque
from collections.abc import Callable
from functools import partial
from itertools import chain, pairwise, starmap
from typing import TYPE_CHECKING

from skyledger.net.disconnection import DisconnectionNotifier
from skyledger.net.dispatch import ServerCall
from skyledger.net.rpc import ErrorCode, RpcError
from tests.simulation.links import Route, Stream, get_virtual_time, schedule_callback

if TYPE_CHECKING:
    from tests.simulation.network import SimulatedFabric, SimulatedNetwork

KEEPALIVE_TIMEOUT_S = 2.0
REQUEST, REPLY = DIRECTIONS = (0, 1)


class Connection:
    def __init__(
        self, fabric: "SimulatedFabric", client: "SimulatedNetwork", target: str, is_detour: bool
    ) -> None:
        self.client = client
        self.target = target
        self.server = fabric.endpoints.get(target)
        self.is_closed = False
        self.pending_calls: dict[asyncio.Future[bytes | RpcError], None] = {}
        self.server_calls: dict[asyncio.Future, ServerCall] = {}  # By the client's future.
        self.notifier = DisconnectionNotifier()
        self._fabric = fabric
        self._names = (client.name, target)
        self._sites = (client.identity.site, fabric.cluster.nodes[target].site)
        self._relay_sites = [site for site in fabric.cluster.sites if is_detour and site not in self._sites]
        self._streams = (Stream(), Stream())
        self._backlogs: tuple[deque[tuple[int, Callable[[], None]]], ...] = (deque(), deque())
        self._drops_in_flight = False
        self._is_stalled = target in fabric.nodes_without_new_connections
        self._keepalive_timer: asyncio.TimerHandle | None = None
        self.update_state()

    @property
    def queued_bytes(self) -> int:
        return self._streams[REQUEST].queued_bytes

    @property
    def is_silent(self) -> bool:
        return self._keepalive_timer is not None

    def send_cancellation(self, future: asyncio.Future) -> None:
        def cancel_call() -> None:
            if call := self.server_calls.pop(future, None):
                call.cancel()

        self.send_frame(REQUEST, 1, cancel_call)

    def send_frame(self, direction: int, size: int, deliver: Callable[[], None]) -> None:
        if size > self._fabric.max_segment_bytes.get(self._names[direction], size):
            self._is_stalled = True
            self.update_state()
        if not self.is_closed:
            self._backlogs[direction].append((size, partial(self._deliver_frame, deliver)))
            self._flush_backlog(direction)

    def update_state(self) -> None:
        """React to a change of the topology or of either process."""
        if self.is_closed or self.client.is_dead:
            self.close("connection closed")
            return
        for direction in DIRECTIONS:
            self._flush_backlog(direction)
        if self.server is None or self.server.is_dead:
            self.send_frame(REPLY, 1, lambda: self.close("connection refused"))
        is_silent = not all(map(self._find_route, DIRECTIONS)) or (self.server and self.server.is_paused)
        if is_silent and self._keepalive_timer is None:
            deadline = get_virtual_time() + KEEPALIVE_TIMEOUT_S
            self._keepalive_timer = schedule_callback(deadline, lambda: self.close("keepalive timeout"))
        elif not is_silent and self._keepalive_timer is not None:
            self._keepalive_timer.cancel()
            self._keepalive_timer = None

    def close(self, reason: str, *, drop_in_flight: bool = False) -> None:
        if self.is_closed:
            return
        self.is_closed, self._drops_in_flight = True, drop_in_flight
        for stream in self._streams:
            stream.is_closed = True
        if self._find_route(REQUEST):  # Otherwise the server does not learn of the close.
            self.notifier.notify_handler()
            for call in self.server_calls.values():
                call.cancel()
        for future in self.pending_calls:
            if not future.done():
                future.set_result(RpcError(ErrorCode.UNREACHABLE, f"{self.target}: {reason}"))

    def _find_route(self, direction: int) -> Route | None:
        fabric, names = self._fabric, self._names
        if self._is_stalled:
            return None
        if fabric.isolated_nodes and names[0] != names[1] and not fabric.isolated_nodes.isdisjoint(names):
            return None
        if fabric.blocked_dials and names in fabric.blocked_dials:
            return None
        if fabric.cut_node_pairs and (names[direction], names[1 - direction]) in fabric.cut_node_pairs:
            return None
        source, target = self._sites[direction], self._sites[1 - direction]
        if not self._relay_sites:
            return fabric.topology.find_route(source, target)
        hops = list(starmap(fabric.topology.find_route, pairwise([source, *self._relay_sites, target])))
        return list(chain(*hops)) if all(hops) else None

    def _flush_backlog(self, direction: int) -> None:
        backlog, names = self._backlogs[direction], self._names
        while backlog and (route := self._find_route(direction)):
            self._fabric.topology.transmit_frame(self._streams[direction], route, names, *backlog.popleft())

    def _deliver_frame(self, deliver: Callable[[], None]) -> None:
        if not self._drops_in_flight:
            deliver()
