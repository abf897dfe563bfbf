"""The `Network` of a real process: multiplexed RPC over mutual TLS."""

import asyncio
import contextlib
import math
import re
import socket
import time
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.net.channel import Channel
from skyledger.net.codec import decode_body, encode_body
from skyledger.net.dialer import Dialer
from skyledger.net.endpoint import Endpoint
from skyledger.net.inbound import InboundConnection, ServerState
from skyledger.net.keepalive import Keepalives, KeepaliveSender, LoopProbe
from skyledger.net.listener import FRONT_END_PROTOCOL, LISTEN_BACKLOG, HandshakeQueue, Listener
from skyledger.net.loop_thread import LoopThread
from skyledger.net.relay import Relay
from skyledger.net.rpc import (
    CONTROL_LANE,
    FIRST_DETOUR_LANE,
    FRONT_END_LANE,
    SINGLE_USE_LANE,
    ErrorCode,
    Identity,
    Method,
    Network,
    ReplyT,
    RequestT,
    RpcError,
)
from skyledger.net.sockets import Connector
from skyledger.net.tasks import TaskSet
from skyledger.net.tls import Credentials
from skyledger.net.validation import Hello, PeerValidator
from skyledger.system.errors import InputError, SkyledgerError

IDLE_TIMEOUT_S = 60.0
# A worker's connections outlast a typical job. With 60 s, handshakes took half of the stores' CPU time.
WORKER_IDLE_FACTOR = 10

_PROCESS_NAME = re.compile(r"[!-~]{1,255}")  # The name is sent to proxies in an HTTP header.


@contextlib.asynccontextmanager
async def open_network(
    cluster: ClusterConfig,
    directory: Path,
    identity: Identity,
    name: str,
    credentials: Credentials | None = None,
    pass_to_front_end: Callable[[socket.socket, Hello], None] | None = None,
    copy_keepalives: Callable[[Keepalives, Hello], None] | None = None,
) -> AsyncIterator[Network]:
    """`directory` contains the cluster file. The network listens if `name` is a node of `cluster`."""
    cluster.check_site(identity.site, may_only_vote=True)
    if not _PROCESS_NAME.fullmatch(name):
        raise InputError(f"name {name!r} must be 1 to 255 printable ASCII characters without spaces")
    validator = PeerValidator(identity.site, identity.role)
    network = TlsNetwork(cluster, credentials or Credentials(cluster, directory, identity), validator, name)
    network.copy_keepalives = copy_keepalives
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(network.close)
        if name in cluster.nodes:
            validator.update_hello(node=name)
            listener = network.create_listener()
            stack.push_async_callback(listener.close)
            if pass_to_front_end:
                listener.submit_call(
                    Listener.set_front_end, lambda client: pass_to_front_end(client, validator.hello)
                )
            await bind_listener(listener, cluster.nodes[name])
        yield network


async def bind_listener(listener: LoopThread[Listener], node: Node) -> None:
    """Listen on every address of the node's host."""
    try:
        addresses = await asyncio.get_running_loop().getaddrinfo(
            node.host, node.port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
        )
        for family, address in dict.fromkeys((item[0], item[4]) for item in addresses):
            server = socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
            listener.submit_call(Listener.watch_server, server)
    except OSError as error:
        raise SkyledgerError(f"{node.name} cannot listen on {node.address}: {error}") from error


class TlsNetwork(Endpoint):
    def __init__(
        self, cluster: ClusterConfig, credentials: Credentials, validator: PeerValidator, name: str
    ) -> None:
        super().__init__(cluster, name, credentials.identity, validator)
        self.expiry_tracker = credentials.expiry_tracker
        self._loop = asyncio.get_running_loop()
        self._tasks = TaskSet()
        connector = Connector(cluster, self.identity.site, name)
        self._dialer = Dialer(
            cluster, credentials, validator, connector, self._tasks, self._get_timeout_factor
        )
        self._front_end_dialer = Dialer(
            cluster,
            credentials.for_front_ends,
            validator,
            connector,
            self._tasks,
            # A worker must reach another front end within three heartbeats.
            lambda target: max(self._get_timeout_factor(target) / 2, 1.0),
            FRONT_END_PROTOCOL,
        )
        relay = Relay(cluster, self, connector)
        self._server = ServerState(credentials, validator, self._dispatcher, relay, self._tasks)
        self._channels: dict[tuple[str, int], Channel] = {}
        self._create_sender = partial(TlsNetwork, cluster, credentials, validator, name)
        self._sender_threads: dict[str, LoopThread[TlsNetwork]] = {}  # By target.
        self._keepalives: dict[str, Keepalives] = {}  # By method name.
        self.copy_keepalives: Callable[[Keepalives, Hello], None] | None = None  # To a `KeepaliveProcess`.
        self._keepalive_thread: LoopThread[KeepaliveSender] | None = None
        self._is_closed = False
        self._tasks.start_task(self._close_idle_connections())

    def _get_timeout_factor(self, target: Node) -> float:
        return self.health[target.site].get_timeout_factor(target.name) if target.role is Role.STORE else 1.0

    async def _send_request(
        self, target: str, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float, lane: int
    ) -> ReplyT:
        if self._is_closed:
            raise RpcError(ErrorCode.UNREACHABLE, f"cannot call {target}: the network is closed")
        if lane != SINGLE_USE_LANE:
            return await self._call_on_channel(
                self._use_channel(target, lane), target, method, request, timeout_s
            )
        channel = Channel(self._dialer, self._tasks, self._get_node(target), is_detour=False)
        try:
            return await self._call_on_channel(channel, target, method, request, timeout_s)
        finally:
            channel.close("the call has ended")

    async def _call_on_channel(
        self,
        channel: Channel,
        target: str,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        timeout_s: float,
    ) -> ReplyT:
        connection = channel.connection
        if connection is None or connection.is_queue_full:
            deadline = self._loop.time() + timeout_s
            connection = await channel.acquire_connection(timeout_s)
            timeout_s = deadline - self._loop.time()
        reply = await connection.send_request(method, encode_body(request), timeout_s)
        server = self._cluster.nodes[target]
        if (node := connection.peer_hello.node) not in (None, target) and not method.is_diagnostic:
            # With two spellings of one address, one store would otherwise confirm two copies.
            raise RpcError(ErrorCode.UNREACHABLE, f"{node} answers at {server.address}; expected {target}")
        self.validator.record_reply(method, server.site, server.role, connection.peer_hello)
        return decode_body(reply, method.reply_type)

    def measure_input_delay(self) -> float:
        return self._server.worker_inputs.measure_delay()

    def is_rerouted(self, target: str, lane: int) -> bool:
        channel = self._channels.get((target, lane))
        return channel is not None and channel.is_rerouted

    def send(
        self, target: str, method: Method[RequestT, None], message: RequestT, *, lane: int = CONTROL_LANE
    ) -> None:
        def send_message(network: TlsNetwork) -> None:
            network._use_channel(target, lane).send_message(method.name.encode(), encode_body(message))

        if self._is_closed:
            return
        if lane == CONTROL_LANE or self._get_node(target).site != self.identity.site:
            send_message(self)
        else:  # A registry leader's rows, of which it sends one copy to each follower.
            self._use_sender_thread(target).submit_call(send_message)

    def set_keepalives(
        self,
        method: Method[RequestT, None],
        messages: Mapping[str, RequestT],
        delay_s: float,
        interval_s: float = 0.0,
    ) -> None:
        self._keepalives[method.name] = Keepalives(time.monotonic() + delay_s, method, messages, interval_s)
        if self.copy_keepalives:
            self.copy_keepalives(self._keepalives[method.name], self.validator.hello)
        if not (self._keepalive_thread or self._is_closed):
            create_sender = partial(KeepaliveSender, self._create_sender, LoopProbe(), self._keepalives)
            self._keepalive_thread = LoopThread("keepalive", create_sender)

    def create_listener(self) -> LoopThread[Listener]:
        create_protocol = partial(InboundConnection, self._server)
        handshakes = HandshakeQueue(
            self._tasks, create_protocol, self._server.can_admit_worker, self._server.evict_handshakes
        )
        return LoopThread("listener", partial(Listener, handshakes, LoopProbe()))

    async def close(self) -> None:
        self._is_closed = True
        for channel in self._channels.values():
            channel.close("the network is closed")
        self._server.close_connections("the network is closed", inactive_since=math.inf)
        threads: list[LoopThread[Any] | None] = [*self._sender_threads.values(), self._keepalive_thread]
        self._sender_threads, self._keepalive_thread = {}, None
        await asyncio.gather(
            self._tasks.cancel_tasks(),
            self._dispatcher.cancel_calls(),
            *(thread.close() for thread in threads if thread),
        )
        # The loop reports a connection a few iterations after accepting it.
        self._server.close_connections("the network is closed", inactive_since=math.inf)

    def _use_channel(self, target: str, lane: int) -> Channel:
        channel = self._channels.get((target, lane))
        if channel is None:
            dialer = self._front_end_dialer if lane == FRONT_END_LANE else self._dialer
            channel = self._channels[target, lane] = Channel(
                dialer, self._tasks, self._get_node(target), is_detour=lane >= FIRST_DETOUR_LANE
            )
        channel.used_at = self._loop.time()
        return channel

    def _use_sender_thread(self, target: str) -> LoopThread["TlsNetwork"]:
        if target not in self._sender_threads:
            self._sender_threads[target] = LoopThread(f"sender-{target}", self._create_sender)
        return self._sender_threads[target]

    async def _close_idle_connections(self) -> None:
        timeout_s = IDLE_TIMEOUT_S * (WORKER_IDLE_FACTOR if self.identity.role == Role.WORKER else 1)
        while True:
            await asyncio.sleep(timeout_s / 4)
            now = self._loop.time()
            for key, channel in list(self._channels.items()):
                if now - channel.used_at > timeout_s and not channel.has_pending_calls:
                    self._channels.pop(key).close("idle timeout")
            # Live clients close first, so the server's close never races with a new request.
            self._server.close_connections(
                "idle timeout", inactive_since=now - 2 * WORKER_IDLE_FACTOR * IDLE_TIMEOUT_S
            )
