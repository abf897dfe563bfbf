"""Runs a store's front end in a child process, so that the store's load cannot delay heartbeats (R15).

Both share the store's port: its listener passes each connection of `FRONT_END_LANE` to the child before
the handshake. Each process exits when the other has.
"""

import asyncio
import contextlib
import socket
from collections.abc import Callable
from pathlib import Path
from random import Random

import msgspec

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.frontend.server import run_front_end
from skyledger.net.listener import Listener
from skyledger.net.rpc import Identity
from skyledger.net.tls import Credentials
from skyledger.net.transport import TlsNetwork
from skyledger.net.validation import Hello, PeerValidator
from skyledger.system.concurrency import open_background_tasks
from skyledger.system.errors import SkyledgerError
from skyledger.system.forking import fork_child

MAX_HELLO_BYTES = 1024


class FrontEndProcess:
    def __init__(self, run_child: Callable[[socket.socket], None]) -> None:
        self._channel = fork_child("the front end", run_child)

    def pass_connection(self, client: socket.socket, hello: Hello) -> None:
        """If the channel is full, the worker is refused, and retries."""
        with client, contextlib.suppress(OSError):
            if hello.cluster_id is not None:
                socket.send_fds(self._channel, [msgspec.msgpack.encode(hello)], [client.fileno()])

    async def watch_child(self) -> None:
        with contextlib.suppress(ConnectionError):
            await asyncio.get_running_loop().sock_recv(self._channel, 1)
        raise SkyledgerError("the store's front end process has exited")


async def serve_passed_connections(
    name: str, cluster: ClusterConfig, directory: Path, channel: socket.socket
) -> None:
    """Run the front end of the store `name`, until that store closes `channel`."""
    identity = Identity(cluster.nodes[name].site, Role.STORE)
    validator = PeerValidator(identity.site, identity.role)
    network = TlsNetwork(cluster, Credentials(cluster, directory, identity), validator, name)
    loop, is_closed = asyncio.get_running_loop(), asyncio.Event()

    def receive_client(channel: socket.socket) -> socket.socket:
        message, descriptors, _, _ = socket.recv_fds(channel, MAX_HELLO_BYTES, 1)
        if not message:
            loop.call_soon_threadsafe(is_closed.set)
        if not descriptors:
            raise BlockingIOError
        if validator.hello.cluster_id is None:
            validator.hello = msgspec.msgpack.decode(message, type=Hello)
        return socket.socket(fileno=descriptors[0])

    async with open_background_tasks() as start_task, contextlib.AsyncExitStack() as stack:
        start_task(run_front_end(name, cluster, network, Random()))
        stack.push_async_callback((listener := network.create_listener()).close)
        listener.submit_call(Listener.watch_server, channel.dup(), receive_client)
        await is_closed.wait()
