"""Accepts connections in its own thread, which tells clients that a silent event loop is only busy (R15).

Workers' handshakes, which cost 1 to 4 ms each, wait in a bounded queue. In the kernel's backlog they would
delay every caller beyond its timeout, and each would be computed for a client that has left.
"""

import asyncio
import contextlib
import contextvars
import logging
import math
import resource
import socket
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from skyledger.net.keepalive import CHECK_INTERVAL_S, LoopProbe
from skyledger.net.limited_log import RateLimitedLog
from skyledger.net.liveness import BUSY, PROBE, PROBE_TIMEOUT_S, REFUSED
from skyledger.net.tasks import TaskSet

logger = logging.getLogger(__name__)

# Workers offer this ALPN name, which is readable before any cryptography. Other callers skip the queue.
WORKER_PROTOCOL = "skyledger-worker"
FRONT_END_PROTOCOL = f"{WORKER_PROTOCOL}-front-end"  # On `FRONT_END_LANE`.
LISTEN_BACKLOG = 4096
HANDSHAKE_TIMEOUT_S = 30.0
CLIENT_HELLO_BYTES = 4096
ACCEPT_RETRY_DELAY_S = 0.1
ADMISSION_RETRY_DELAY_S = 0.01
HANDSHAKES_PER_ITERATION = 16  # Established connections are served in between.
MAX_ITERATION_S = 0.1  # After a longer one, half as many handshakes start.
MAX_QUEUE_DELAY_S = 10.0  # A worker waits for `liveness.MAX_BUSY_TICKS`, which must be longer.
MAX_QUEUED_HANDSHAKES = 512
MAX_DESCRIPTOR_SHARE = 0.9  # Above it, queued handshakes would leave no descriptor for files.
MAX_UNAUTHENTICATED_CLIENTS = 4096  # In each state: silent, probing, passed to the loop, and in a handshake.
UNAUTHENTICATED_DESCRIPTOR_SHARE = 1 / 16  # For each state, once half of the descriptors are in use.
MIN_HANDSHAKE_AGE_S = 1.0  # A queued worker evicts no younger handshake, or in a burst none would finish.


def compute_unauthenticated_limit(descriptor: int) -> int:
    """`descriptor` is that of a new client, so every lower one is in use."""
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    if descriptor > descriptor_limit / 2:
        share = math.ceil(UNAUTHENTICATED_DESCRIPTOR_SHARE * descriptor_limit)
        return min(share, MAX_UNAUTHENTICATED_CLIENTS)
    return MAX_UNAUTHENTICATED_CLIENTS


class HandshakeQueue:
    """Starts handshakes in the event loop that created it."""

    def __init__(
        self,
        tasks: TaskSet,
        create_protocol: Callable[[], asyncio.Protocol],
        can_admit_worker: Callable[[], bool],
        evict_handshakes: Callable[[int, float], bool],
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._tasks = tasks
        self._create_protocol = create_protocol
        self._can_admit_worker = can_admit_worker
        self._evict_handshakes = evict_handshakes
        self._batch_size = HANDSHAKES_PER_ITERATION
        self._starting_count = 0  # Handshakes whose protocol may not exist yet.
        self._other_arrivals: deque[socket.socket] = deque()  # Like `_arrivals`, for other callers.
        self._arrivals: deque[socket.socket] = deque()  # Workers that the event loop has not seen yet.
        self._workers: deque[tuple[float, socket.socket]] = deque()  # With their deadlines.
        self._log = RateLimitedLog(logger)
        self.submit_call = partial(self._loop.call_soon_threadsafe, context=contextvars.copy_context())

    def close(self) -> None:
        while self._workers:
            self._workers.pop()[1].close()

    def start_handshake(self, client: socket.socket) -> None:
        async def connect_socket() -> None:
            with contextlib.suppress(OSError):
                await self._loop.connect_accepted_socket(self._create_protocol, client)
            self._starting_count -= 1
            self._evict_handshakes(max_count, 0.0)

        max_count = compute_unauthenticated_limit(client.fileno())
        self._starting_count += 1
        self._tasks.start_task(connect_socket())

    def submit_other_caller(self, client: socket.socket) -> None:
        """Called in the listener's thread."""
        if len(self._other_arrivals) >= compute_unauthenticated_limit(client.fileno()):
            _send_and_close(client, REFUSED)
            return
        self._other_arrivals.append(client)
        self.submit_call(lambda: self.start_handshake(self._other_arrivals.popleft()))

    def submit_worker(self, client: socket.socket) -> None:
        """Called in the listener's thread. Every descriptor below `client.fileno()` is in use."""
        is_near_limit = client.fileno() > MAX_DESCRIPTOR_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        if is_near_limit and (self._arrivals or self._workers):
            client.close()
            return
        self._arrivals.append(client)
        self.submit_call(self._queue_worker)

    def _queue_worker(self) -> None:
        client = self._arrivals.popleft()
        if len(self._workers) >= MAX_QUEUED_HANDSHAKES:
            self._refuse_worker(client, REFUSED)
            return
        with contextlib.suppress(OSError):
            client.send(BUSY)  # Sent by the listener's thread, BUSY would keep workers at a hung event loop.
        if not self._workers:
            self._loop.call_soon(self._admit_workers, time.monotonic())
        self._workers.append((self._loop.time() + MAX_QUEUE_DELAY_S, client))

    def _admit_workers(self, due_at: float) -> None:
        is_late, size = time.monotonic() - due_at > MAX_ITERATION_S, self._batch_size
        self._batch_size = max(size // 2, 1) if is_late else min(size + 1, HANDSHAKES_PER_ITERATION)
        workers, admitted_count = self._workers, 0
        while workers and admitted_count < self._batch_size:
            deadline, client = workers.popleft()
            max_count = compute_unauthenticated_limit(client.fileno()) - 1 - self._starting_count
            if deadline < self._loop.time():
                self._refuse_worker(client, REFUSED)
            elif max_count < 0 or not self._evict_handshakes(max_count, MIN_HANDSHAKE_AGE_S):
                workers.appendleft((deadline, client))
                self._loop.call_later(ADMISSION_RETRY_DELAY_S, self._admit_workers, time.monotonic())
                return
            elif not self._can_admit_worker():
                self._refuse_worker(client, b"")  # Waiting frees no descriptor, so it must use another node.
            else:
                self.start_handshake(client)
                admitted_count += 1
        if workers:
            self._loop.call_soon(self._admit_workers, time.monotonic())

    def _refuse_worker(self, client: socket.socket, notice: bytes) -> None:
        self._log.log_warning("refusing a worker, which will retry: %d handshakes wait", len(self._workers))
        _send_and_close(client, notice)


class Listener:
    """Runs in a `LoopThread`."""

    def __init__(self, handshakes: HandshakeQueue, loop_probe: LoopProbe) -> None:
        self._loop = asyncio.get_running_loop()
        self._handshakes = handshakes
        self._loop_probe = loop_probe
        self._servers: list[socket.socket] = []
        self._silent_clients: dict[socket.socket, asyncio.TimerHandle] = {}
        self._probing_clients: deque[tuple[float, socket.socket]] = deque()  # With their deadlines.
        self._log = RateLimitedLog(logger)
        self._pass_to_front_end: Callable[[socket.socket], None] | None = None

    def set_front_end(self, pass_client: Callable[[socket.socket], None]) -> None:
        self._pass_to_front_end = pass_client

    def watch_server(
        self,
        server: socket.socket,
        accept: Callable[[socket.socket], socket.socket] = lambda server: server.accept()[0],
    ) -> None:
        """Take ownership of `server`. `accept` raises `BlockingIOError` if it has no further client."""
        server.setblocking(False)
        self._servers.append(server)
        self._loop.add_reader(server.fileno(), self._accept_clients, server, accept)

    async def close(self) -> None:
        for server in self._servers:
            self._loop.remove_reader(server.fileno())
            server.close()
        for client in list(self._silent_clients):
            self._drop_silent_client(client)
        while self._probing_clients:
            self._probing_clients.pop()[1].close()
        self._handshakes.submit_call(self._handshakes.close)

    def _accept_clients(
        self, server: socket.socket, accept: Callable[[socket.socket], socket.socket]
    ) -> None:
        for _ in range(HANDSHAKES_PER_ITERATION):
            try:
                client = accept(server)
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:  # Out of descriptors or memory. The socket stays readable.
                self._log.log_warning("cannot accept a connection: %s", error)
                self._loop.remove_reader(server.fileno())
                watch = partial(self._loop.add_reader, server.fileno(), self._accept_clients, server, accept)
                self._loop.call_later(ACCEPT_RETRY_DELAY_S, watch)
                return
            client.setblocking(False)
            self.classify_client(client)

    def classify_client(self, client: socket.socket) -> None:
        self._unwatch_client(client)
        self._evict_clients(compute_unauthenticated_limit(client.fileno()) - 1)
        try:
            first_bytes = client.recv(CLIENT_HELLO_BYTES, socket.MSG_PEEK)
        except BlockingIOError:
            self._silent_clients[client] = self._loop.call_later(
                HANDSHAKE_TIMEOUT_S, self._drop_silent_client, client
            )
            self._loop.add_reader(client.fileno(), self.classify_client, client)
            return
        except OSError:
            first_bytes = b""
        if not first_bytes:
            client.close()
        elif self._pass_to_front_end and FRONT_END_PROTOCOL.encode() in first_bytes:
            self._pass_to_front_end(client)
        elif first_bytes.startswith(PROBE):
            if not self._probing_clients:
                self._observe_loop()
            self._probing_clients.append((self._loop.time() + PROBE_TIMEOUT_S, client))
        elif WORKER_PROTOCOL.encode() in first_bytes:
            self._handshakes.submit_worker(client)
        else:
            self._handshakes.submit_other_caller(client)

    def _evict_clients(self, max_count: int) -> None:
        """Close the oldest, because a real caller sends its first bytes at once."""
        while len(self._silent_clients) > max_count:
            self._log.log_warning("closing the oldest of %d silent connections", len(self._silent_clients))
            self._drop_silent_client(next(iter(self._silent_clients)))
        while len(self._probing_clients) > max_count:
            self._probing_clients.popleft()[1].close()

    def _observe_loop(self) -> None:
        """A busy loop runs older callbacks, but not a new one. A prompt loop explains no silence."""

        def answer_probes() -> None:
            clients, is_busy = self._probing_clients, not markers and self._loop_probe.take_sample() != sample
            while clients and (is_busy or clients[0][0] < self._loop.time()):
                _send_and_close(clients.popleft()[1], BUSY if is_busy else b"")
            if clients:
                self._observe_loop()

        markers: list[None] = []
        sample = self._loop_probe.take_sample()
        self._handshakes.submit_call(markers.append, None)
        self._loop.call_later(CHECK_INTERVAL_S, answer_probes)

    def _drop_silent_client(self, client: socket.socket) -> None:
        self._unwatch_client(client)
        client.close()

    def _unwatch_client(self, client: socket.socket) -> None:
        if timer := self._silent_clients.pop(client, None):
            timer.cancel()
            self._loop.remove_reader(client.fileno())


def _send_and_close(client: socket.socket, notice: bytes) -> None:
    with contextlib.closing(client), contextlib.suppress(OSError):
        client.recv(CLIENT_HELLO_BYTES)  # Unread bytes would turn the close into a reset.
        client.send(notice)
