"""The server end of a connection: runs requests with bounded concurrency, and proves that it is alive."""

import asyncio
import logging
import math
import resource
import ssl
from collections import deque
from dataclasses import dataclass, field

from skyledger.config.cluster import Role
from skyledger.net import liveness
from skyledger.net.admission import Admission, Hello
from skyledger.net.codec import encode_error
from skyledger.net.dispatch import Dispatcher
from skyledger.net.frames import Frame, FrameError, FrameKind
from skyledger.net.limited_log import RateLimitedLog
from skyledger.net.listener import HANDSHAKE_TIMEOUT_S
from skyledger.net.relay import Relay
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.net.stream import FrameStream
from skyledger.net.tasks import TaskSet
from skyledger.net.tls import Credentials
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

CONNECTION_DESCRIPTOR_SHARE = 0.8  # The rest is for files, and for callers other than workers.
EVICTION_INTERVAL_S = 1.0
EVICTION_SHARE = 0.125
# A connection starts no further request while it is at one of these limits.
MAX_RUNNING_REQUESTS = 1024
MAX_RUNNING_REQUEST_BYTES = 128 << 20
MAX_QUEUED_REPLY_BYTES = 32 << 20


def _compute_connection_limit() -> int:
    return int(CONNECTION_DESCRIPTOR_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0])


@dataclass
class ServerState:
    """What all inbound connections of a node share."""

    credentials: Credentials
    admission: Admission
    dispatcher: Dispatcher
    relay: Relay
    tasks: TaskSet
    connections: set["InboundConnection"] = field(default_factory=set)
    evicted_at: float = -math.inf
    max_connection_count: int = field(default_factory=_compute_connection_limit)
    rejection_log: RateLimitedLog = field(default_factory=lambda: RateLimitedLog(logger))

    def close_connections(self, reason: str, *, inactive_since: float) -> None:
        for connection in list(self.connections):
            if connection.active_at <= inactive_since:
                connection.close(reason)
        for endpoint in list(self.relay.endpoints):
            if endpoint.active_at <= inactive_since:
                endpoint.close()

    def can_admit_worker(self) -> bool:
        """Return whether another worker may connect, after closing idle ones' connections if necessary."""
        if (
            len(self.connections) > self.max_connection_count
            and get_time() > self.evicted_at + EVICTION_INTERVAL_S
        ):
            self.evicted_at = get_time()
            idle = sorted(
                (item for item in self.connections if item.is_idle_worker), key=lambda item: item.active_at
            )
            for connection in idle[: math.ceil(EVICTION_SHARE * self.max_connection_count)]:
                connection.close("too many connections")
        return len(self.connections) <= self.max_connection_count


class InboundConnection(FrameStream):
    _handshake_timer: asyncio.TimerHandle

    def __init__(self, server: ServerState) -> None:
        super().__init__(server.credentials, server.admission)
        self._server = server
        self._waiting_requests: deque[tuple[Hello, Frame]] = deque()
        self._held_calls: set[asyncio.Task[None]] = set()
        self._running_count = 0
        self._running_bytes = 0
        self._pause_timer: asyncio.TimerHandle | None = None  # Set while reading is paused.
        self._responded_at = self.active_at = self._loop.time()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)
        self._handshake_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_S, self._check_handshake)

    @property
    def is_idle_worker(self) -> bool:
        is_worker = self.peer is not None and self.peer.role == Role.WORKER
        return is_worker and not (self._running_count or self.queued_bytes)

    def resume_writing(self) -> None:
        super().resume_writing()
        self.active_at = self._loop.time()  # A client sends nothing during a long download.

    def _handle_input(self, frames: list[Frame]) -> None:
        self.active_at = self._loop.time()
        if self.peer is None:
            return
        for frame in frames:
            if frame.kind is FrameKind.REQUEST:
                self._waiting_requests.append((self.peer_hello, frame))
            elif frame.kind is FrameKind.MESSAGE:
                self._server.dispatcher.deliver_message(self.peer, self.peer_hello, frame)
            elif frame.kind is FrameKind.HELLO:
                self._receive_hello(frame.body)
            elif frame.kind is FrameKind.PING:
                self._send_pong()
            elif frame.kind is FrameKind.TUNNEL and not self.has_received_frame:
                self._server.tasks.start_task(self._open_tunnel(frame))
            else:
                raise FrameError(f"unexpected {frame.kind.name} frame from a client")
            self.has_received_frame = True
        self._start_requests()
        has_only_held_calls = frames and 0 < self._running_count == len(self._held_calls)
        if not has_only_held_calls:
            self._send_keepalive()

    def _handle_flush(self) -> None:
        if self._waiting_requests:
            self._start_requests()

    def _handle_close(self, reason: str) -> None:
        self._server.connections.discard(self)
        self._waiting_requests.clear()
        self._handshake_timer.cancel()
        for call in self._held_calls:
            call.cancel()
        if self._pause_timer is not None:
            self._pause_timer.cancel()

    def _reject_peer(self, error: ssl.SSLError | FrameError) -> None:
        address = self.transport.get_extra_info("peername")
        self._server.rejection_log.log_warning("closing the connection from %s: %s", address, error)
        if isinstance(error, FrameError):  # The response lets a client of another version report ours.
            self.write_frame(FrameKind.ERROR, body=encode_error(RpcError(ErrorCode.INVALID, str(error))))
            self._flush_queue()
        super()._reject_peer(error)

    def _check_handshake(self) -> None:
        if self.peer is None:
            self.close(f"no TLS handshake within {HANDSHAKE_TIMEOUT_S:g} s")

    def _start_requests(self) -> None:
        """Start requests up to the limits, and read from the socket only while none is waiting."""
        assert self.peer is not None
        while (
            self._waiting_requests
            and self._running_count < MAX_RUNNING_REQUESTS
            and self._running_bytes < MAX_RUNNING_REQUEST_BYTES
            and self.queued_bytes < MAX_QUEUED_REPLY_BYTES
        ):
            hello, frame = self._waiting_requests.popleft()
            self._running_count += 1
            self._running_bytes += len(frame.body)
            call = self._server.tasks.start_task(self._serve_request(self.peer, hello, frame))
            if (entry := self._server.dispatcher.handlers.get(frame.name)) and entry[0].is_held:
                self._held_calls.add(call)
                call.add_done_callback(self._held_calls.discard)
        if self._waiting_requests and self._pause_timer is None:
            self.transport.pause_reading()
            self._repeat_keepalive()
        elif not self._waiting_requests and self._pause_timer is not None:
            self._pause_timer.cancel()
            self._pause_timer = None
            self.transport.resume_reading()

    async def _serve_request(self, caller: Identity, hello: Hello, frame: Frame) -> None:
        kind, body = await self._server.dispatcher.answer_request(caller, hello, frame)
        self._running_count -= 1
        self._running_bytes -= len(frame.body)
        self._responded_at = self._loop.time()
        self._write_changed_hello()
        self.write_frame(kind, frame.call_id, b"", body)

    async def _open_tunnel(self, frame: Frame) -> None:
        assert self.peer is not None
        target = frame.name.decode(errors="replace")
        try:
            target_transport = await self._server.relay.connect_target(target)
        except RpcError as error:
            self.write_frame(FrameKind.ERROR, frame.call_id, body=encode_error(error))
        else:
            self.write_frame(FrameKind.REPLY, frame.call_id)
            self._server.relay.splice_transports(
                self.detach_transport(), self.peer.site, target_transport, target
            )

    def _repeat_keepalive(self) -> None:
        if not self._is_writing_paused:  # The client is waiting for this node, so it is not idle.
            self.active_at = self._loop.time()
        self._send_keepalive()
        self._pause_timer = self._loop.call_later(liveness.TICK_S, self._repeat_keepalive)

    def _send_keepalive(self) -> None:
        """Send an unsolicited pong, because the client's ping may be queued behind megabytes of requests."""
        if self._loop.time() - self._responded_at >= liveness.PING_TICKS * liveness.TICK_S:
            self._send_pong()

    def _send_pong(self) -> None:
        self._responded_at = self._loop.time()
        if not self.queued_bytes:  # Any queued frame serves the same purpose.
            self.write_frame(FrameKind.PONG)
