"""Runs the production transport, `skyledger.net`, on simulated sockets."""

import asyncio
import contextlib
import contextvars
from collections import Counter
from collections.abc import Callable, Coroutine
from functools import partial
from random import Random

from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Node
from skyledger.net.busy import MAX_BUSY_S
from skyledger.net.listener import Listener
from skyledger.net.rpc import Identity, Method, Network, RpcError
from skyledger.net.sockets import Connector
from skyledger.net.transport import TlsNetwork, bind_listener
from skyledger.net.validation import PeerValidator
from skyledger.system.errors import SkyledgerError
from tests.simulation.capacity import SYSTEM_CALL_S, consume_cpu_time, current_run_queue
from tests.simulation.links import Route, get_virtual_time
from tests.simulation.loop import SimulatedLoop, SimulatedProcess, get_current_process, raise_if_killed
from tests.simulation.network import NetworkEvent, SimulatedFabric
from tests.simulation.tcp import Endpoint, ListeningSocket, Socket
from tests.simulation.tls import NamedIdentity, SimulatedCredentials

_LOOP = "tests.simulation.loop.SimulatedLoop"
_dialing_endpoint: contextvars.ContextVar[Endpoint] = contextvars.ContextVar("dialing_endpoint")


class SimulatedConnector(Connector):
    """Gives each dial the source address of the process that created the network."""

    def __init__(self, cluster: ClusterConfig, site: str, name: str) -> None:
        super().__init__(cluster, site, name)
        self._endpoint = Endpoint(name, site, get_current_process())

    async def _connect_once(self, target: Node) -> asyncio.Transport:
        _dialing_endpoint.set(self._endpoint)
        return await super()._connect_once(target)


class SimulatedLoopThread:
    """Replaces `LoopThread`. Its callbacks do not wait for those of the process's main loop."""

    def __init__(self, _name: str, create_resource: Callable[[], object]) -> None:
        self._loop = asyncio.get_running_loop()
        self._context = get_current_process().create_loop_context()
        self._resource = self._context.run(create_resource)

    def submit_call(self, function: Callable, *arguments: object) -> None:
        self._loop.call_soon(function, self._resource, *arguments, context=self._context)

    async def close(self) -> None:
        await asyncio.create_task(self._resource.close(), context=self._context.copy())


class SimulatedLoopProbe:
    """Replaces `LoopProbe`, which reads stack frames and the thread's CPU time."""

    def __init__(self) -> None:
        self._run_queue = current_run_queue.get()
        self._busy_s = self._busy_until = 0.0

    def take_sample(self) -> tuple[float, float]:
        """`busy_s` includes all of a callback from its start, so the callback's remaining time is added."""
        queue, now = self._run_queue, get_virtual_time()
        if queue.busy_s != self._busy_s:
            self._busy_s, self._busy_until = queue.busy_s, now + MAX_BUSY_S
        return queue.busy_s, max(min(queue.time(), self._busy_until) - now, 0.0)


class SocketFabric(SimulatedFabric):
    """Has the faults and observers of its base class. Only the transport's relays reroute traffic."""

    def __init__(self, cluster: ClusterConfig, random: Random) -> None:
        super().__init__(cluster, random)
        self.sockets: dict[Socket, None] = {}
        self.handshake_counts: Counter[str] = Counter()  # By server.
        self.slowdowns: dict[str, float] = {}  # By host: the factor on its CPU times.
        self._nodes = {node.host: node for node in cluster.nodes.values()}
        self._listeners: dict[str, ListeningSocket] = {}  # By node.
        self._readers: dict[Socket | ListeningSocket, tuple[Callable, tuple, contextvars.Context]] = {}
        self._notified_readers: set[Socket | ListeningSocket] = set()

    def list_replacements(self) -> dict[str, object]:
        """Map the dotted names of the operating system's interfaces to those of this fabric."""
        return {
            "socket.create_server": self._create_server,
            f"{_LOOP}.call_soon_threadsafe": SimulatedLoop.call_soon,
            f"{_LOOP}.getaddrinfo": self._resolve_address,
            f"{_LOOP}.add_reader": self._add_reader,
            f"{_LOOP}.remove_reader": self._remove_reader,
            f"{_LOOP}.create_connection": self._create_connection,
            f"{_LOOP}.connect_accepted_socket": self._connect_accepted_socket,
            "skyledger.net.transport.Connector": SimulatedConnector,
            "skyledger.net.transport.LoopProbe": SimulatedLoopProbe,
            "skyledger.net.transport.LoopThread": SimulatedLoopThread,
        }

    def connect(self, name: str, identity: Identity, process: SimulatedProcess | None = None) -> Network:
        """A `process` gets finite capacity. A client without one keeps infinite capacity."""
        if process:
            process.limit_capacity(lambda: self.slowdowns.get(name, 1.0))
        process = process or SimulatedProcess(name)
        process.state_listeners.append(self.update_connections)
        network = process.context.run(ObservedNetwork, self, name, identity)
        if node := self.cluster.nodes.get(name):
            # As `FrontEndProcess` does, close polling connections until the node has joined its cluster.
            network.listener.submit_call(Listener.set_front_end, Socket.close)
            process.create_task(bind_listener(network.listener, node))
        return network

    def find_route(self, source: Endpoint, target: Endpoint, *, is_client: bool) -> Route | None:
        names = (source.name, target.name)
        if names in self.cut_node_pairs or (names if is_client else names[::-1]) in self.blocked_dials:
            return None
        if source.name != target.name and not self.isolated_nodes.isdisjoint((source.name, target.name)):
            return None
        route = self.topology.find_route(source.site, target.site)
        return route if route and len(route) == 1 else None

    def update_connections(self) -> None:
        for socket in list(self.sockets):
            socket.update_state()

    def reset_connections(self, name: str | None = None) -> None:
        for socket in self.sockets:
            if name in (None, socket.endpoint.name, socket.peer.endpoint.name):
                socket.receive_reset()

    def notify_reader(self, socket: Socket | ListeningSocket) -> None:
        if socket in self._readers and socket.is_readable and socket not in self._notified_readers:
            self._notified_readers.add(socket)
            asyncio.get_running_loop().call_soon(self._run_reader, socket, context=self._readers[socket][2])

    def _run_reader(self, socket: Socket | ListeningSocket) -> None:
        self._notified_readers.remove(socket)
        if socket in self._readers and not socket.endpoint.process.is_killed:
            callback, arguments, _ = self._readers[socket]
            callback(*arguments)
            self.notify_reader(socket)

    def _add_reader(self, socket: Socket | ListeningSocket, callback: Callable, *arguments: object) -> None:
        self._readers[socket] = callback, arguments, contextvars.copy_context()
        self.notify_reader(socket)

    def _remove_reader(self, socket: Socket | ListeningSocket) -> None:
        self._readers.pop(socket, None)

    async def _resolve_address(self, host: str, port: int, **_options: object) -> list[tuple]:
        return [(None, None, None, None, (host, port))]

    def _create_server(self, address: tuple[str, int], **_options: object) -> ListeningSocket:
        node = self._nodes[address[0]]
        self._listeners[node.name] = ListeningSocket(Endpoint(node.name, node.site, get_current_process()))
        return self._listeners[node.name]

    async def _connect_accepted_socket(self, create_protocol: Callable, socket: Socket) -> tuple:
        return socket.attach_protocol(create_protocol())

    async def _create_connection(self, create_protocol: Callable, host: str, _port: int) -> tuple:
        raise_if_killed()
        consume_cpu_time(SYSTEM_CALL_S)
        node = self._nodes[host]
        client = Socket(self, _dialing_endpoint.get())
        server = client.peer = Socket(self, Endpoint(node.name, node.site, SimulatedProcess("kernel")))
        server.peer, client.is_client = client, True

        def receive_syn() -> None:
            if node.name in self.nodes_without_new_connections:
                return
            if (listener := self._listeners.get(node.name)) and listener.is_open:
                server.endpoint = listener.endpoint
                server.send_segment(0, client.is_connected.set)
                listener.clients.append(server)
                self.notify_reader(listener)
            else:
                server.abort()

        client.send_segment(0, receive_syn)
        try:
            await client.is_connected.wait()
            if client.is_reset:
                raise ConnectionRefusedError("connection refused")
        except BaseException:
            client.abort()
            raise
        return client.attach_protocol(create_protocol())


class ObservedNetwork(TlsNetwork):
    """Shows each call to the fabric's observers."""

    def __init__(self, fabric: SocketFabric, name: str, identity: Identity) -> None:
        named_identity = NamedIdentity(identity.site, identity.role, name)
        credentials = SimulatedCredentials(named_identity, fabric.handshake_counts)
        super().__init__(fabric.cluster, credentials, PeerValidator(identity.site, identity.role), name)
        self.listener = self.create_listener() if name in fabric.cluster.nodes else None
        self._fabric = fabric

    async def fork_front_end(self, run_front_end: Callable[[Network], Coroutine]) -> None:
        """As `FrontEndProcess` does, pass workers' polling connections to another event loop and network."""
        context = get_current_process().create_loop_context()
        child = context.run(ObservedNetwork, self._fabric, self.name, self.identity)
        child.validator.hello = self.validator.hello
        pass_client = partial(child.listener.submit_call, Listener.classify_client)
        self.listener.submit_call(Listener.set_front_end, pass_client)
        await asyncio.create_task(run_front_end(child), context=context.copy())

    def register_handler(self, method: Method, handler: Callable) -> None:
        async def handle_request(caller: NamedIdentity, request: object) -> object:
            if caller is self.identity:  # A store's call to itself uses no network.
                return await handler(caller, request)
            self._notify_observers(event := NetworkEvent("request", caller.name, self.name, method, request))
            try:
                if refusal := self._fabric.find_refusal(event):
                    raise refusal
                with _report_exceptions(event):
                    reply = await handler(Identity(caller.site, caller.role), request)
            except RpcError as error:
                self._notify_observers(replace(event, kind="reply", error=error))
                raise
            self._notify_observers(replace(event, kind="reply", reply=reply))
            return reply

        super().register_handler(method, handle_request)

    def register_receiver(self, method: Method, receiver: Callable) -> None:
        def receive_message(caller: NamedIdentity, message: object) -> None:
            self._notify_observers(event := NetworkEvent("message", caller.name, self.name, method, message))
            with _report_exceptions(event):
                receiver(Identity(caller.site, caller.role), message)

        super().register_receiver(method, receive_message)

    def _notify_observers(self, event: NetworkEvent) -> None:
        raise_if_killed()
        self._fabric.notify_observers(event)
        raise_if_killed()  # An observer may have killed the process.


@contextlib.contextmanager
def _report_exceptions(event: NetworkEvent):
    """Fail the simulation on an exception that the transport would only log."""
    try:
        yield
    except RpcError:
        raise
    except Exception as error:
        if "-store-" in event.target and isinstance(error, OSError | SkyledgerError):
            raise
        message = f"Unhandled exception in handler {event.method.name} of {event.target}"
        asyncio.get_running_loop().call_exception_handler({"message": message, "exception": error})
        raise
