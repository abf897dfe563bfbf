"""The server end of a connection: passes requests to the dispatcher, and proves that it is alive."""

import asyncio
import logging
import math
import resource
import ssl
from dataclasses import dataclass, field
from functools import partial

from skyledger.config.cluster import Role
from skyledger.net import liveness
from skyledger.net.codec import decode_body, encode_body, encode_error
from skyledger.net.disconnection import DisconnectionNotifier
from skyledger.net.dispatch import Dispatcher, ServerCall
from skyledger.net.frames import Frame, FrameDecoder, FrameError, FrameKind, decode_request_name
from skyledger.net.limited_log import RateLimitedLog
from skyledger.net.listener import HANDSHAKE_TIMEOUT_S
from skyledger.net.relay import Relay
from skyledger.net.rpc import MAX_MESSAGE_BYTES, ErrorCode, Identity, RpcError
from skyledger.net.stream import FrameStream
from skyledger.net.tasks import TaskSet
from skyledger.net.tls import Credentials
from skyledger.net.validation import PeerValidator
from skyledger.net.worker_inputs import WorkerInputQueue
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

CONNECTION_DESCRIPTOR_SHARE = 0.8  # The rest is for files, and for callers other than workers.
EVICTION_INTERVAL_S = 1.0
EVICTION_SHARE = 0.125
MAX_QUEUED_REPLY_BYTES = 32 << 20  # A connection with more unsent bytes reads no further request.


def _compute_connection_limit() -> int:
    return int(CONNECTION_DESCRIPTOR_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0])


@dataclass
class ServerState:
    """What all inbound connections of a node share."""

    credentials: Credentials
    validator: PeerValidator
    dispatcher: Dispatcher
    relay: Relay
    tasks: TaskSet
    connections: set["InboundConnection"] = field(default_factory=set)
    handshakes: dict["InboundConnection", float] = field(default_factory=dict)  # Start times, ascending.
    # The bytes of the PART frames that await their last frame. The least recently active connection is first.
    part_bytes: dict["InboundConnection", int] = field(default_factory=dict)
    worker_inputs: WorkerInputQueue = field(default_factory=WorkerInputQueue)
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

    def evict_handshakes(self, max_count: int, min_age_s: float) -> bool:
        """Close the oldest handshakes beyond `max_count`. Return False if one is below `min_age_s`."""
        while len(self.handshakes) > max_count:
            connection, started_at = next(iter(self.handshakes.items()))
            if get_time() - started_at < min_age_s:
                return False
            self.rejection_log.log_warning("closing the oldest of %d TLS handshakes", len(self.handshakes))
            connection.close("too many TLS handshakes")
        return True

    def record_parts(self, connection: "InboundConnection", size: int) -> None:
        """Bound the incomplete messages of all connections together.

        Credit normally lets one arrive at a time, but it expires, and a dead client's parts stay buffered.
        """
        self.part_bytes.pop(connection, None)
        if size:
            self.part_bytes[connection] = size
            while sum(self.part_bytes.values()) > MAX_MESSAGE_BYTES:
                next(iter(self.part_bytes)).close(f"incomplete messages exceed {MAX_MESSAGE_BYTES} bytes")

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
        super().__init__(server.credentials, server.validator)
        self._server = server
        self._calls: dict[int, ServerCall] = {}  # By call id, until the response.
        self._notifier = DisconnectionNotifier()
        self._is_reading_paused = False
        self._deferred_input = b""
        self._responded_at = self.active_at = self._loop.time()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)
        self._server.handshakes[self] = get_time()
        self._handshake_timer = self._loop.call_later(
            HANDSHAKE_TIMEOUT_S, self.close, f"no TLS handshake within {HANDSHAKE_TIMEOUT_S:g} s"
        )

    def data_received(self, data: bytes) -> None:
        is_worker = self.peer is not None and self.peer.role is Role.WORKER
        queue = self._server.worker_inputs
        if self._deferred_input or (is_worker and queue.defer_input(self._process_deferred_input)):
            self._deferred_input += data
            self._handle_flush()
        else:
            super().data_received(data)

    def _process_deferred_input(self) -> None:
        data, self._deferred_input = self._deferred_input, b""
        super().data_received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        if (
            self.close_reason is None
        ):  # A close by this server, such as an eviction, says nothing of the peer.
            self._notifier.notify_handler()
        super().connection_lost(exc)

    @property
    def is_idle_worker(self) -> bool:
        is_worker = self.peer is not None and self.peer.role == Role.WORKER
        return is_worker and not (self._calls or self.queued_bytes or self._deferred_input)

    def resume_writing(self) -> None:
        super().resume_writing()
        self.active_at = self._loop.time()  # A client sends nothing during a long download.

    def _handle_input(self, frames: list[Frame]) -> None:
        self.active_at = self._loop.time()
        if self.peer is None:
            return
        if self._server.handshakes.pop(self, None) is not None:
            self._handshake_timer.cancel()
        self._server.record_parts(self, self._decoder.part_bytes)
        for frame in frames:
            if frame.kind is FrameKind.REQUEST or frame.kind is FrameKind.CREDIT:
                self._receive_request(self.peer, frame)
            elif frame.kind is FrameKind.CANCEL:
                if call := self._calls.pop(frame.call_id, None):
                    call.cancel()
            elif frame.kind is FrameKind.MESSAGE:
                self._server.dispatcher.deliver_message(self.peer, self.peer_hello, frame.name, frame.body)
            elif frame.kind is FrameKind.HELLO:
                self._receive_hello(frame.body)
            elif frame.kind is FrameKind.PING:
                self._send_pong()
            elif frame.kind is FrameKind.TUNNEL and not self.has_received_frame:
                self._server.tasks.start_task(self._open_tunnel(frame))
            else:
                raise FrameError(f"unexpected {frame.kind.name} frame from a client")
            self.has_received_frame = True
        last_call = self._calls.get(frames[-1].call_id) if frames else None
        if not (last_call and last_call.method.is_long_poll and len(self._calls) == 1):
            self._send_keepalive()
        self._handle_flush()

    def _handle_flush(self) -> None:
        if self._is_reading_paused != (
            bool(self._deferred_input) or self.queued_bytes >= MAX_QUEUED_REPLY_BYTES
        ):
            self._is_reading_paused = not self._is_reading_paused
            (self.transport.pause_reading if self._is_reading_paused else self.transport.resume_reading)()

    def _handle_close(self, reason: str) -> None:
        self._server.connections.discard(self)
        self._server.handshakes.pop(self, None)
        self._server.record_parts(self, 0)
        self._decoder = FrameDecoder()  # Reference cycles would keep its buffers alive.
        self._handshake_timer.cancel()
        while self._calls:
            self._calls.popitem()[1].cancel()

    def _reject_peer(self, error: ssl.SSLError | FrameError) -> None:
        address = self.transport.get_extra_info("peername")
        self._server.rejection_log.log_warning("closing the connection from %s: %s", address, error)
        if isinstance(error, FrameError):  # The response lets a client of another version report ours.
            self.write_frame(FrameKind.ERROR, body=encode_error(RpcError(ErrorCode.INVALID, str(error))))
            self._flush_queue()
        super()._reject_peer(error)

    def _receive_request(self, caller: Identity, frame: Frame) -> None:
        dispatcher, respond = self._server.dispatcher, partial(self._send_response, frame.call_id)
        name, timeout_s = decode_request_name(frame.name)
        try:
            entry = dispatcher.find_entry(dispatcher.handlers, caller, self.peer_hello, name)
            if frame.kind is FrameKind.CREDIT:
                dispatcher.grant_credit(entry[0], caller, decode_body(frame.body, int))
                respond(None)
            else:
                call = dispatcher.start_call(entry, caller, frame.body, timeout_s, respond)
                self._calls[frame.call_id] = call
                if call.method.is_long_poll:
                    self._notifier.bind_task(call.task)
        except RpcError as error:
            respond(error)

    def _send_response(self, call_id: int, outcome: object) -> None:
        self._calls.pop(call_id, None)
        self._responded_at = self._loop.time()
        self._write_changed_hello()
        if isinstance(outcome, RpcError):
            self.write_frame(FrameKind.ERROR, call_id, body=encode_error(outcome))
        else:
            self.write_frame(FrameKind.REPLY, call_id, body=encode_body(outcome))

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

    def _send_keepalive(self) -> None:
        """Send an unsolicited pong, because the client's ping may be queued behind megabytes of requests."""
        if self._loop.time() - self._responded_at >= liveness.PING_TICKS * liveness.TICK_S:
            self._send_pong()

    def _send_pong(self) -> None:
        self._responded_at = self._loop.time()
        if not self.queued_bytes:  # Any queued frame serves the same purpose.
            is_queued = self._calls and not any(call.permits.granted.done() for call in self._calls.values())
            is_store = self._credentials.identity.role is Role.STORE
            flags = liveness.BUSY if is_queued else b""
            if is_store and self._server.worker_inputs.is_saturated:
                flags += liveness.SATURATED
            self.write_frame(FrameKind.PONG, body=flags)
