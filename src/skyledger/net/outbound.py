"""The client end of a connection: multiplexes calls and detects a silent server."""

import asyncio
import contextlib
import itertools
import socket
import struct
from collections.abc import Callable
from typing import Any

from skyledger.config.cluster import Node
from skyledger.net import liveness
from skyledger.net.codec import decode_error, encode_body
from skyledger.net.frames import MIN_TRANSFER_BYTES, Frame, FrameError, FrameKind, encode_request_name
from skyledger.net.limiter import LARGE_BODY_BYTES
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError, TrafficClass
from skyledger.net.sockets import DialError
from skyledger.net.stream import FrameStream
from skyledger.net.tls import Credentials
from skyledger.net.validation import PeerValidator
from skyledger.system.deadlines import get_deadline

MAX_QUEUED_BYTES = 64 << 20

_RESET_ON_CLOSE = struct.pack("ii", 1, 0)


class OutboundConnection(FrameStream):
    def __init__(
        self, credentials: Credentials, validator: PeerValidator, target: Node, health: liveness.PathHealth
    ) -> None:
        super().__init__(credentials, validator, Identity(target.site, target.role))
        self._target = target
        self._health = health
        self._call_ids = itertools.count(1)
        self._calls: dict[int, asyncio.Future[memoryview]] = {}
        self._timeouts: dict[int, asyncio.TimerHandle] = {}  # By call id.
        self._long_polls: set[int] = set()  # The ids of calls whose reply is not due yet.
        self._handshake_ended = asyncio.Event()
        self._queue_drained = asyncio.Event()
        self._tick_timer: asyncio.TimerHandle | None = None
        self._silence: liveness.SilenceCounter | None = None  # None until the first tick after any input.
        self._notice: bytes | None = b""  # The listener's last byte before TLS. None once TLS has begun.
        self._has_timed_out = False
        self._has_unconfirmed_message = False  # No byte has arrived since the last one-way message.
        self._is_opening_tunnel = False
        self._is_draining = False
        self.on_close: Callable[[OutboundConnection], None] | None = None

    @property
    def has_pending_calls(self) -> bool:
        return bool(self._calls)

    @property
    def is_queue_full(self) -> bool:
        return self.queued_bytes >= MAX_QUEUED_BYTES

    async def perform_handshake(self, transport: asyncio.Transport) -> None:
        """Take ownership of `transport` and authenticate the target, or raise `DialError`."""
        if transport.is_closing():
            raise DialError("connection closed before the TLS handshake", is_refusal=True)
        transport.set_protocol(self)
        self.connection_made(transport)
        self._advance_handshake()
        self._start_ticks()
        try:
            await self._handshake_ended.wait()
        except asyncio.CancelledError:
            self.close("dial cancelled")
            raise
        if self.close_reason is not None:
            raise DialError(
                f"TLS handshake failed: {self.close_reason}",
                is_refusal=not self._has_timed_out,
                is_overload=self._notice == liveness.REFUSED,
            )

    def data_received(self, data: bytes) -> None:
        if self._notice is not None:
            self._notice = data[-1:]
            if not (data := data.lstrip(liveness.BUSY + liveness.REFUSED)):
                return
            self._notice = None
        super().data_received(data)

    async def request_tunnel(self, node: str, timeout_s: float) -> asyncio.Transport:
        """Return the socket, spliced by the server to `node`. On failure the connection is closed."""
        self._is_opening_tunnel = True  # The server would forward a ping to `node`.
        try:
            await self._exchange_frames(FrameKind.TUNNEL, node, b"", self._loop.time() + timeout_s)
            return self.detach_transport()
        finally:
            self.close("tunnel request failed")

    async def send_request(self, method: Method[Any, Any], body: bytes, timeout_s: float) -> memoryview:
        """Return the body of the reply, or raise `RpcError`."""
        deadline = self._loop.time() + timeout_s
        if len(body) > LARGE_BODY_BYTES:
            await self._exchange_frames(FrameKind.CREDIT, method.name, encode_body(len(body)), deadline)
        return await self._exchange_frames(FrameKind.REQUEST, method.name, body, deadline, method)

    async def _exchange_frames(
        self, kind: FrameKind, name: str, body: bytes, deadline: float, method: Method[Any, Any] | None = None
    ) -> memoryview:
        if self.close_reason is not None:
            raise build_unreachable_error(self._target, self.close_reason)
        call_id, now, frame_name = next(self._call_ids), self._loop.time(), name.encode()
        reply: asyncio.Future[memoryview] = self._loop.create_future()
        self._calls[call_id] = reply
        if kind is not FrameKind.TUNNEL:  # A relay forwards bytes for any cluster.
            self._write_changed_hello()
            frame_name = encode_request_name(frame_name, min(deadline, get_deadline()) - now)
        self.write_frame(kind, call_id, frame_name, body)
        is_transfer = method is not None and method.traffic_class is not TrafficClass.CONTROL
        is_transfer |= len(body) >= MIN_TRANSFER_BYTES
        if method and method.is_long_poll:
            # Keepalives start late, but in time to tell a busy server from a silent one.
            self._long_polls.add(call_id)
            watch_at = deadline - liveness.SILENCE_TICKS * self._health.tick_s
            self._timeouts[call_id] = self._loop.call_at(
                watch_at, self._watch_call, call_id, name, now, deadline, is_transfer
            )
        else:
            self._watch_call(call_id, name, now, deadline, is_transfer)
        try:
            return await reply
        finally:
            self._timeouts.pop(call_id).cancel()
            del self._calls[call_id]
            self._long_polls.discard(call_id)
            if reply.cancelled():
                self.write_frame(FrameKind.CANCEL, call_id)

    def send_message(self, name: bytes, body: bytes) -> None:
        if not self.is_queue_full:
            self._write_changed_hello()
            self.write_frame(FrameKind.MESSAGE, 0, name, body)
            self._has_unconfirmed_message = True
            self._start_ticks()

    async def wait_for_capacity(self) -> None:
        while self.is_queue_full:
            self._queue_drained.clear()
            await self._queue_drained.wait()

    def close_when_drained(self) -> None:
        self._is_draining = True
        self._start_ticks()

    def _handle_input(self, frames: list[Frame]) -> None:
        self._silence = None
        self._has_unconfirmed_message = False
        self._health.received_at = self._loop.time()
        if self.peer is not None and not self._handshake_ended.is_set():
            self._health.record_handshake(self._loop.time())
            self._handshake_ended.set()
        for kind, call_id, _, body in frames:
            self.has_received_frame = True
            reply = self._calls.get(call_id)
            if kind is FrameKind.REPLY:
                if reply is not None and not reply.done():
                    reply.set_result(body)
            elif kind is FrameKind.ERROR:
                if call_id == 0:
                    raise FrameError(f"the server rejected the connection: {decode_error(body)}")
                self._validator.record_error(self._target.site, self.peer_hello)
                if reply is not None and not reply.done():
                    reply.set_exception(decode_error(body))
            elif kind is FrameKind.HELLO:
                self._receive_hello(body)
            elif kind is FrameKind.PONG:
                self._health.set_saturation(liveness.SATURATED in bytes(body))
                if liveness.BUSY in bytes(body):
                    self._silence = liveness.SilenceCounter(self._loop.time(), -liveness.QUEUED_TICKS)
            else:
                raise FrameError(f"unexpected {kind.name} frame from a server")

    def _handle_flush(self) -> None:
        if not self.is_queue_full:
            self._queue_drained.set()

    def _handle_close(self, reason: str) -> None:
        if self._tick_timer is not None:
            self._tick_timer.cancel()
        self._handshake_ended.set()
        self._queue_drained.set()
        for reply in self._calls.values():
            self._fail_call(reply, reason)
        if self.on_close is not None:
            self.on_close(self)

    def _watch_call(
        self, call_id: int, name: str, sent_at: float, deadline: float, is_transfer: bool
    ) -> None:
        self._long_polls.discard(call_id)
        self._timeouts[call_id] = self._loop.call_at(
            deadline, self._expire_call, call_id, name, sent_at, is_transfer
        )
        self._start_ticks()

    def _expire_call(self, call_id: int, name: str, sent_at: float, is_transfer: bool) -> None:
        reply, now = self._calls[call_id], self._loop.time()
        is_link_busy = self._decoder.has_partial_frame or self._is_writing_paused
        if (is_transfer and is_link_busy) or self._decoder.transfer_call_id == call_id:
            # A repeated call would lose its progress. `_check_liveness` still detects a silent server.
            self._watch_call(call_id, name, now, now + (now - sent_at), is_transfer)
            return
        reason = f"no reply to {name} within {now - sent_at:.3g} s"
        silent_since = max(sent_at, now - liveness.SILENCE_TICKS * self._health.tick_s)
        # Ticks cover less time if this process's own loop was busy, and has not read its socket yet.
        observed_s = ((self._silence.tick_count if self._silence else 0) + 1) * self._health.tick_s
        is_silent = max(self._health.received_at, self._health.busy_at) <= silent_since
        if is_silent and 2 * observed_s >= now - silent_since:
            self._fail_call(reply, reason)
        elif not reply.done():
            reply.set_exception(RpcError(ErrorCode.EXPIRED, f"{self._target.name} is busy: {reason}"))
        self.write_frame(FrameKind.CANCEL, call_id)
        self._has_unconfirmed_message = True
        self._start_ticks()

    def _fail_call(self, reply: asyncio.Future[memoryview], reason: str) -> None:
        if not reply.done():
            reply.set_exception(build_unreachable_error(self._target, reason))

    def _start_ticks(self) -> None:
        if self._tick_timer is None or (self._silence and self._silence.tick_count < 0):
            self._silence = None
        if self._tick_timer is None:
            self._tick_timer = self._loop.call_later(liveness.TICK_S, self._check_liveness)

    def _check_liveness(self) -> None:
        """Run once per tick, and only while input is expected, so an idle connection costs nothing."""
        self._tick_timer = None
        now, is_handshake = self._loop.time(), self.peer is None
        has_calls = len(self._calls) > len(self._long_polls)
        if not (is_handshake or has_calls or self._has_unconfirmed_message or self.queued_bytes):
            if self._is_draining:
                self.transport.close()
            return
        if self._notice == liveness.BUSY:
            self._health.busy_at = now
        self._silence = self._silence or liveness.SilenceCounter(now)
        self._tick_timer = self._loop.call_later(liveness.TICK_S, self._check_liveness)
        if self._silence.skip_tick(self._health.get_timeout_factor()):
            return
        silent_ticks = self._silence.count_tick(now, self._health.busy_at)
        if self._health.has_timed_out(now, silent_ticks, is_handshake=is_handshake):
            self._health.record_timeout(now, is_handshake=is_handshake)
            self._has_timed_out = True
            self._discard_socket_buffer()
            self.close(f"no bytes received for {silent_ticks * self._health.tick_s:.3g} s")
            return
        if silent_ticks == liveness.PING_TICKS and not is_handshake and not self._is_opening_tunnel:
            self.write_frame(FrameKind.PING)
        elif silent_ticks >= 2 * liveness.PING_TICKS and now - self._health.received_at > self._health.tick_s:
            self._health.start_probe()

    def _discard_socket_buffer(self) -> None:
        """Prevent the kernel from delivering obsolete requests after the partition ends."""
        if not self.transport.is_closing():
            with contextlib.suppress(OSError):
                tcp_socket = self.transport.get_extra_info("socket")
                tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)


def build_unreachable_error(target: Node, reason: str) -> RpcError:
    return RpcError(ErrorCode.UNREACHABLE, f"{target.name} ({target.address}) is unreachable: {reason}")
