"""Accepts connections, with admission control for workers, whose handshakes cost 1 to 4 ms each (R15).

The event loop's own server accepts one connection per iteration. Under load, the kernel's backlog then
delays every caller beyond its timeout, and each handshake is computed for a client that has left.
"""

import asyncio
import contextlib
import logging
import socket
from collections import deque
from collections.abc import Callable

from skyledger.net.limited_log import RateLimitedLog
from skyledger.net.tasks import TaskSet

logger = logging.getLogger(__name__)

# Workers offer this ALPN name, which is readable before any cryptography. Other callers skip the queue.
WORKER_PROTOCOL = "skyledger-worker"
FRONT_END_PROTOCOL = f"{WORKER_PROTOCOL}-front-end"  # On `FRONT_END_LANE`.
LISTEN_BACKLOG = 4096
HANDSHAKE_TIMEOUT_S = 30.0
CLIENT_HELLO_BYTES = 4096
ACCEPT_RETRY_DELAY_S = 0.1
# Limits for one iteration of the event loop, so that established connections are served in between.
ACCEPTS_PER_ITERATION = 512
HANDSHAKES_PER_ITERATION = 16
MAX_QUEUE_DELAY_S = 10.0  # Below `liveness.WORKER_DIAL_TICKS`.
MAX_QUEUED_HANDSHAKES = 2048


class Listener:
    def __init__(
        self,
        tasks: TaskSet,
        create_protocol: Callable[[], asyncio.Protocol],
        can_admit_worker: Callable[[], bool],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._tasks = tasks
        self._create_protocol = create_protocol
        self._can_admit_worker = can_admit_worker
        self._servers: list[socket.socket] = []
        self._silent_clients: dict[socket.socket, asyncio.TimerHandle] = {}
        self._workers: deque[tuple[float, socket.socket]] = deque()  # With their deadlines.
        self._log = RateLimitedLog(logger)
        self.pass_to_front_end: Callable[[socket.socket], None] | None = None

    async def listen(self, host: str, port: int) -> None:
        """Listen on every address of `host`, or raise `OSError`."""
        addresses = await self._loop.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
        for family, address in dict.fromkeys((item[0], item[4]) for item in addresses):
            self._servers.append(
                server := socket.create_server(address, family=family, backlog=LISTEN_BACKLOG)
            )
            server.setblocking(False)
            self._watch_server(server)

    def admit_client(self, client: socket.socket) -> None:
        client.setblocking(False)
        self._classify_client(client)

    def close(self) -> None:
        while self._servers:
            self._loop.remove_reader(self._servers[-1].fileno())
            self._servers.pop().close()
        for client in list(self._silent_clients):
            self._drop_silent_client(client)
        while self._workers:
            self._workers.pop()[1].close()

    def _watch_server(self, server: socket.socket) -> None:
        if server in self._servers:
            self._loop.add_reader(server.fileno(), self._accept_clients, server)

    def _accept_clients(self, server: socket.socket) -> None:
        for _ in range(ACCEPTS_PER_ITERATION):
            try:
                client, _ = server.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:  # Out of descriptors or memory. The socket stays readable.
                self._log.log_warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(server.fileno())
                self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._watch_server, server)
                return
            self.admit_client(client)

    def _classify_client(self, client: socket.socket) -> None:
        self._unwatch_client(client)
        try:
            client_hello = client.recv(CLIENT_HELLO_BYTES, socket.MSG_PEEK)
        except BlockingIOError:
            self._silent_clients[client] = self._loop.call_later(
                HANDSHAKE_TIMEOUT_S, self._drop_silent_client, client
            )
            self._loop.add_reader(client.fileno(), self._classify_client, client)
            return
        except OSError:
            client_hello = b""
        if not client_hello:
            client.close()
        elif WORKER_PROTOCOL.encode() not in client_hello:
            self._tasks.start_task(self._start_handshake(client))
        elif self.pass_to_front_end and FRONT_END_PROTOCOL.encode() in client_hello:
            self.pass_to_front_end(client)
        elif len(self._workers) >= MAX_QUEUED_HANDSHAKES:
            self._refuse_worker(client)
        else:
            if not self._workers:
                self._loop.call_soon(self._admit_workers)
            self._workers.append((self._loop.time() + MAX_QUEUE_DELAY_S, client))

    def _admit_workers(self) -> None:
        workers, admitted_count = self._workers, 0
        while workers and admitted_count < HANDSHAKES_PER_ITERATION:
            deadline, client = workers.popleft()
            if deadline < self._loop.time() or not self._can_admit_worker():
                self._refuse_worker(client)
            else:
                self._tasks.start_task(self._start_handshake(client))
                admitted_count += 1
        if workers:
            self._loop.call_soon(self._admit_workers)

    async def _start_handshake(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(self._create_protocol, client)

    def _refuse_worker(self, client: socket.socket) -> None:
        self._log.log_warning("refusing a worker, which will retry: %d handshakes wait", len(self._workers))
        client.close()

    def _drop_silent_client(self, client: socket.socket) -> None:
        self._unwatch_client(client)
        client.close()

    def _unwatch_client(self, client: socket.socket) -> None:
        if timer := self._silent_clients.pop(client, None):
            timer.cancel()
            self._loop.remove_reader(client.fileno())
