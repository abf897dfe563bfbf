"""An in-memory `Network` for each simulated process, and the fabric that joins them and injects faults."""

import asyncio
import contextvars
import enum
import functools
import itertools
from collections.abc import Callable
from random import Random
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.codec import decode_error, encode_body, encode_error
from skyledger.net.endpoint import Endpoint
from skyledger.net.expiry import ExpiryTracker
from skyledger.net.outbound import MAX_QUEUED_BYTES
from skyledger.net.rpc import (
    CONTROL_LANE,
    FIRST_DETOUR_LANE,
    SINGLE_USE_LANE,
    ErrorCode,
    Identity,
    Method,
    RpcError,
)
from skyledger.net.validation import Hello, PeerValidator
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline
from skyledger.system.errors import SkyledgerError
from tests.simulation.connection import REPLY, REQUEST, Connection
from tests.simulation.links import DETOUR_DELAY_S, Topology, get_virtual_time, schedule_callback
from tests.simulation.loop import SimulatedProcess, get_current_process, raise_if_killed

HEADER_BYTES = 32

_get_decoder = functools.cache(msgspec.msgpack.Decoder)


class Cut(enum.Enum):
    """What is dropped between two processes."""

    BOTH_DIRECTIONS = enum.auto()
    ONE_DIRECTION = enum.auto()  # The source's packets, on any connection.
    DIALS = enum.auto()  # The connections that the source opens, as by a stateful firewall.


class NetworkEvent(msgspec.Struct, frozen=True):
    """A request or one-way message as it reaches its handler, or a reply as it leaves it."""

    kind: Literal["request", "reply", "message"]
    source: str
    target: str
    method: Method
    request: Any
    reply: Any = None
    error: RpcError | None = None
    started_at: float = msgspec.field(default_factory=get_virtual_time)  # Of the request's handler.


class SimulatedNetwork(Endpoint):
    def __init__(self, fabric: "SimulatedFabric", name: str, identity: Identity) -> None:
        super().__init__(fabric.cluster, name, identity, PeerValidator(identity.site, identity.role))
        self.expiry_tracker = ExpiryTracker(name)
        self.process: SimulatedProcess | None = None
        self._fabric = fabric

    @property
    def is_dead(self) -> bool:
        is_replaced = self._fabric.endpoints.get(self.name) is not self
        return is_replaced or (self.process is not None and self.process.is_killed)

    @property
    def is_paused(self) -> bool:
        return self.process is not None and self.process.is_paused

    def bind_process(self, process: SimulatedProcess | None) -> None:
        if self.process is None and process is not None:
            self.process = process
            process.state_listeners.append(self._fabric.update_connections)

    def register_handler(self, method: Method, handler: Callable) -> None:
        self.bind_process(get_current_process())
        super().register_handler(method, handler)

    def register_receiver(self, method: Method, receiver: Callable) -> None:
        self.register_handler(method, receiver)

    def is_rerouted(self, target: str, lane: int) -> bool:
        sites = (self.identity.site, self._fabric.cluster.nodes[target].site)
        routes = (self._fabric.topology.find_route(*pair) for pair in (sites, sites[::-1]))
        return any(route and len(route) > 1 for route in routes)

    async def _send_request(self, target, method, request, timeout_s, lane):
        raise_if_killed()
        future = asyncio.get_running_loop().create_future()
        connection = self._fabric.open_connection(self, target, lane)
        if connection.is_closed:
            await asyncio.sleep(timeout_s)
            raise RpcError(ErrorCode.UNREACHABLE, f"{target}: endpoint {self.name} is disconnected")
        connection.pending_calls[future] = None
        try:
            self._transmit_request(
                connection, method, request, future, min(timeout_s, get_deadline() - get_time())
            )
            async with asyncio.timeout(timeout_s):
                outcome = await future
        except TimeoutError:
            code = ErrorCode.UNREACHABLE if connection.is_silent else ErrorCode.EXPIRED
            raise RpcError(code, f"{target}: {method.name} exceeded {timeout_s=}") from None
        finally:
            del connection.pending_calls[future]
            if future.cancelled():
                connection.send_cancellation(future)
            if lane == SINGLE_USE_LANE:
                self._fabric.close_connection(connection)
        if isinstance(outcome, RpcError):
            raise decode_error(encode_error(outcome))
        return _get_decoder(method.reply_type).decode(outcome)

    def send(self, target, method, message, *, lane=CONTROL_LANE) -> None:
        raise_if_killed()
        connection = self._fabric.open_connection(self, target, lane)
        if connection.queued_bytes < MAX_QUEUED_BYTES:
            self._transmit_request(connection, method, message, None)

    def set_keepalives(self, method, messages, delay_s, interval_s=0.0) -> None:
        """Callbacks take no time here, so no keepalive is ever due."""

    def _transmit_request(
        self,
        connection: Connection,
        method: Method,
        request: object,
        future: asyncio.Future | None,
        timeout_s: float = 0.0,
    ) -> None:
        hello, payload = self.validator.hello, encode_body(request)

        def deliver_request() -> None:
            if server := connection.server:
                context = server.process.context.copy() if server.process else contextvars.Context()
                call = (server._dispatch_request, connection, hello, method.name, payload, future, timeout_s)
                if server.is_paused:
                    asyncio.get_running_loop().call_soon(*call, context=context)
                else:
                    context.run(*call)

        if not self._fabric.draw_loss():
            connection.send_frame(REQUEST, HEADER_BYTES + len(payload), deliver_request)
        elif future is not None:
            connection.send_frame(REQUEST, HEADER_BYTES, lambda: connection.close("request lost"))

    def _dispatch_request(
        self,
        connection: Connection,
        hello: Hello,
        method_name: str,
        payload: bytes,
        future: asyncio.Future | None,
        timeout_s: float,
    ) -> None:
        if self.is_dead:
            return
        caller, dispatcher, method = connection.client.identity, self._dispatcher, None

        def respond(outcome: bytes | RpcError) -> None:
            connection.server_calls.pop(future, None)
            if future is not None and not self.is_dead:  # An observer may have killed the process.
                self._send_reply(connection, future, outcome, method)

        try:
            method, handler = dispatcher.find_entry(dispatcher.handlers, caller, hello, method_name.encode())
            request = _get_decoder(method.request_type).decode(payload)
            kind = "message" if future is None else "request"
            event = NetworkEvent(kind, connection.client.name, self.name, method, request)
            self._fabric.notify_observers(event)
            if future is None:
                handler(caller, request)
            else:
                entry = (method, functools.partial(self._run_handler, handler, event))
                call = dispatcher.start_call(entry, caller, payload, timeout_s, respond)
                connection.server_calls[future] = call
                if method.is_long_poll:
                    connection.notifier.bind_task(call.task)
        except RpcError as error:
            respond(error)

    async def _run_handler(
        self, handler: Callable, event: NetworkEvent, caller: Identity, request: object
    ) -> bytes | RpcError:
        try:
            if refusal := self._fabric.find_refusal(event):
                raise refusal
            reply = await handler(caller, request)
            outcome = encode_body(reply)
            event = replace(event, kind="reply", reply=reply)
        except RpcError as error:
            outcome, event = error, replace(event, kind="reply", error=error)
        except Exception as error:
            if self.identity.role == Role.STORE and isinstance(error, OSError | SkyledgerError):
                raise
            message = f"Unhandled exception in handler {event.method.name} of {self.name}"
            asyncio.get_running_loop().call_exception_handler({"message": message, "exception": error})
            raise
        if not self.is_dead:
            self._fabric.notify_observers(event)
        return outcome

    def _send_reply(
        self, connection: Connection, future: asyncio.Future, outcome: bytes | RpcError, method: Method | None
    ) -> None:
        hello, validator = self.validator.hello, connection.client.validator

        def deliver_reply() -> None:
            if self._fabric.draw_loss():
                connection.close("reply lost")
            elif not future.done():
                if isinstance(outcome, RpcError):
                    validator.record_error(self.identity.site, hello)
                else:
                    validator.record_reply(method, self.identity.site, self.identity.role, hello)
                future.set_result(outcome)

        size = HEADER_BYTES + (len(outcome) if isinstance(outcome, bytes) else 0)
        connection.send_frame(REPLY, size, deliver_reply)


class SimulatedFabric:
    def __init__(self, cluster: ClusterConfig, random: Random) -> None:
        self.cluster = cluster
        self.topology = Topology(list(cluster.all_sites), random)
        self.byte_counts = self.topology.byte_counts  # By (source site, target site), per hop.
        self.observers: list[Callable[[NetworkEvent], None]] = []
        self.loss_probability = 0.0  # A lost request or reply also resets its connection.
        self.refusals: list[tuple[Callable[[NetworkEvent], object], ErrorCode]] = []  # Replace the handler.
        self.endpoints: dict[str, SimulatedNetwork] = {}
        self.isolated_nodes: set[str] = set()
        self.cut_node_pairs: set[tuple[str, str]] = set()  # The sender and the receiver of packets.
        self.blocked_dials: set[tuple[str, str]] = set()  # The client and the server of connections.
        self.nodes_without_new_connections: set[str] = set()  # Their established connections continue.
        self.max_segment_bytes: dict[str, int] = {}  # By sender. A larger segment stalls its connection.
        self._random = random
        self._single_use_counter = itertools.count()
        self._connections: dict[tuple[SimulatedNetwork, str, int], Connection] = {}

    def connect(
        self, name: str, identity: Identity, process: SimulatedProcess | None = None
    ) -> SimulatedNetwork:
        """Create or replace the endpoint `name`.

        `process` defaults to the current one, or else to the first one that registers a handler.
        """
        endpoint = self.endpoints[name] = SimulatedNetwork(self, name, identity)
        endpoint.bind_process(process or get_current_process())
        self.update_connections()
        return endpoint

    def disconnect(self, name: str) -> None:
        """Close the endpoint `name`, as killing its process does."""
        self.endpoints.pop(name, None)
        self.update_connections()

    def set_bandwidth(self, first_site: str, second_site: str, bytes_per_s: float) -> None:
        """Cap each direction between the two sites. Infinity removes the cap."""
        for pair in ((first_site, second_site), (second_site, first_site)):
            self.topology.links[pair].bytes_per_s = bytes_per_s

    def isolate_site(self, site: str) -> None:
        self.topology.isolated_sites.add(site)
        self.update_connections()

    def heal_site(self, site: str) -> None:
        self.topology.isolated_sites.discard(site)
        self.update_connections()

    def isolate_node(self, name: str) -> None:
        self.isolated_nodes.add(name)
        self.update_connections()

    def heal_node(self, name: str) -> None:
        self.isolated_nodes.discard(name)
        self.update_connections()

    def cut_node_link(self, source: str, target: str, cut: Cut = Cut.BOTH_DIRECTIONS) -> None:
        (self.blocked_dials if cut is Cut.DIALS else self.cut_node_pairs).add((source, target))
        if cut is Cut.BOTH_DIRECTIONS:
            self.cut_node_pairs.add((target, source))
        self.update_connections()

    def heal_node_link(self, first: str, second: str) -> None:
        for pairs in (self.cut_node_pairs, self.blocked_dials):
            pairs.difference_update({(first, second), (second, first)})
        self.update_connections()

    def cut_link(self, source_site: str, target_site: str, *, one_way: bool = False) -> None:
        self.topology.cut_times.setdefault((source_site, target_site), get_time())
        if not one_way:
            self.topology.cut_times.setdefault((target_site, source_site), get_time())
        self.update_connections()
        schedule_callback(get_time() + DETOUR_DELAY_S, self.update_connections)

    def heal_link(self, first_site: str, second_site: str) -> None:
        self.topology.cut_times.pop((first_site, second_site), None)
        self.topology.cut_times.pop((second_site, first_site), None)
        self.update_connections()

    def heal_all(self) -> None:
        """End every isolation, link cut and message loss. Bandwidth caps stay."""
        self.topology.cut_times.clear()
        self.topology.isolated_sites.clear()
        self.isolated_nodes.clear()
        self.cut_node_pairs.clear()
        self.blocked_dials.clear()
        self.nodes_without_new_connections.clear()
        self.max_segment_bytes.clear()
        self.loss_probability = 0.0
        self.update_connections()

    def reset_connections(self, name: str | None = None) -> None:
        """Reset the connections from and to `name`, or all. Requests in flight may still arrive."""
        for connection in self._connections.values():
            if name in (None, connection.client.name, connection.target):
                connection.close("connection reset", drop_in_flight=self._random.random() < 0.5)

    def open_connection(self, client: SimulatedNetwork, target: str, lane: int) -> Connection:
        if lane == SINGLE_USE_LANE:
            lane -= next(self._single_use_counter)
        key = (client, target, lane)
        if key not in self._connections or self._connections[key].is_closed:
            self._connections[key] = Connection(self, client, target, lane >= FIRST_DETOUR_LANE)
        return self._connections[key]

    def close_connection(self, connection: Connection) -> None:
        connection.close("the call has ended")
        self._connections = {key: item for key, item in self._connections.items() if item is not connection}

    def update_connections(self) -> None:
        for key, connection in list(self._connections.items()):
            if self.endpoints.get(connection.target) not in (None, connection.server):
                connection.close("target restarted")
            connection.update_state()
            if connection.is_closed:
                del self._connections[key]

    def find_refusal(self, event: NetworkEvent) -> RpcError | None:
        codes = (code for predicate, code in self.refusals if predicate(event))
        return next((RpcError(code, "injected refusal") for code in codes), None)

    def draw_loss(self) -> bool:
        return self.loss_probability > 0 and self._random.random() < self.loss_probability

    def notify_observers(self, event: NetworkEvent) -> None:
        for observer in self.observers:
            contextvars.Context().run(observer, event)  # Outside the server's process, which it may kill.
