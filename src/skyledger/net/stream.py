"""Frames over TLS over one TCP connection: the part that clients and servers share.

TLS runs here, on memory BIOs, and not in the event loop. Liveness checks can then count the bytes of an
incomplete record, and a relayed connection can end its first TLS session and keep the socket.
"""

import abc
import asyncio
import ssl
from collections import deque
from typing import cast

import msgspec

from skyledger.config.cluster import Role
from skyledger.net.expiry import Expiry, describe_certificate
from skyledger.net.frames import (
    MAX_FRAME_BYTES,
    Frame,
    FrameDecoder,
    FrameError,
    FrameKind,
    encode_prefix,
    split_frame,
)
from skyledger.net.rpc import Identity
from skyledger.net.tls import Credentials, format_dns_name
from skyledger.net.validation import INITIAL_HELLO, Hello, PeerValidator

TLS_RECORD_BYTES = 16 << 10
WRITE_BYTES = 2 << 20  # The unit of encryption. Each one must reacquire the GIL from other threads.
# A `MemoryBIO` keeps its largest size until the connection ends, and a server has thousands of workers.
WORKER_WRITE_BYTES = 64 << 10
READ_BYTES = 32 << 10  # The unit of decryption.

_decode_hello = msgspec.msgpack.Decoder(Hello).decode


class FrameStream(asyncio.Protocol, abc.ABC):
    transport: asyncio.Transport

    def __init__(
        self, credentials: Credentials, validator: PeerValidator, server_identity: Identity | None = None
    ) -> None:
        """A client passes the `server_identity` that it requires; a server passes none."""
        self._loop = asyncio.get_running_loop()
        self._credentials = credentials
        self._validator = validator
        self._server_identity = server_identity
        self._tracked_expiry: Expiry | None = None
        self._sent_hello = self.peer_hello = INITIAL_HELLO
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        if server_identity is None:
            self._session = credentials.server_context.wrap_bio(
                self._incoming, self._outgoing, server_side=True
            )
        else:
            self._session = credentials.client_context.wrap_bio(
                self._incoming, self._outgoing, server_hostname=format_dns_name(server_identity)
            )
        self._decoder = FrameDecoder()
        self._write_queue: deque[bytes | memoryview] = deque()
        self._write_bytes = WRITE_BYTES
        self._is_writing_paused = False
        self.queued_bytes = 0
        self.peer: Identity | None = None  # Set by the handshake.
        self.has_received_frame = False
        self.close_reason: str | None = None

    @abc.abstractmethod
    def _handle_input(self, frames: list[Frame]) -> None:
        """Called after every read from the socket, even one that completes no frame."""

    @abc.abstractmethod
    def _handle_flush(self) -> None:
        """Called when `queued_bytes` may have decreased."""

    @abc.abstractmethod
    def _handle_close(self, reason: str) -> None:
        """Called once, when the stream ends."""

    def write_frame(
        self, kind: FrameKind, call_id: int = 0, name: bytes = b"", body: bytes | memoryview = b""
    ) -> None:
        """Queue a frame. The frames of one loop iteration share TLS records and a system call."""
        if self.close_reason is not None:
            return
        if len(body) > MAX_FRAME_BYTES:
            for frame in split_frame(Frame(kind, call_id, name, memoryview(body))):
                self.write_frame(*frame)
            return
        if not self._write_queue:
            self._loop.call_soon(self._flush_queue)
        prefix = encode_prefix(kind, call_id, name, len(body))
        self.queued_bytes += len(prefix) + len(body)
        if len(body) <= (first_size := self._write_bytes - len(prefix)):
            self._write_queue += (prefix, body)
            return
        view = memoryview(body)
        self._write_queue += (prefix, view[:first_size])
        for offset in range(first_size, len(body), self._write_bytes):
            self._write_queue.append(view[offset : offset + self._write_bytes])

    def _write_changed_hello(self) -> None:
        """Call before a request, a message or a response. The hello shares that frame's TLS record."""
        if (hello := self._validator.hello) != self._sent_hello:
            self._sent_hello = hello
            self.write_frame(FrameKind.HELLO, body=msgspec.msgpack.encode(hello))

    def _receive_hello(self, body: memoryview) -> None:
        try:
            self.peer_hello = _decode_hello(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise FrameError(f"malformed HELLO frame: {error}") from error

    def close(self, reason: str) -> None:
        """Close the socket and discard queued frames."""
        if self.close_reason is None:
            self.transport.abort()
            self._end_stream(reason)

    def detach_transport(self) -> asyncio.Transport:
        """End the stream and return its open socket. The caller must set a new protocol on it."""
        self._flush_queue()
        if self.close_reason is None:
            self._end_stream("converted to a tunnel")
        return self.transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(f"connection lost: {exc}" if exc else "connection closed by the peer")

    def eof_received(self) -> None:
        self.connection_lost(None)  # The transport would first wait until its write buffer is sent.

    def data_received(self, data: bytes) -> None:
        if self.close_reason is not None:
            return
        view = memoryview(data)
        records: list[bytes] = []
        try:
            for offset in range(0, len(data), READ_BYTES):
                self._incoming.write(view[offset : offset + READ_BYTES])
                if self.peer is None:
                    self._advance_handshake()
                if self.peer is not None:
                    records += self._decrypt_records()
            self._handle_input(self._decoder.decode_frames(records) if self.peer else [])
        except (ssl.SSLError, FrameError) as error:
            self._reject_peer(error)

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._loop.call_soon(self._flush_queue)

    def _end_stream(self, reason: str) -> None:
        self.close_reason = reason
        if self._tracked_expiry:
            self._credentials.expiry_tracker.remove_use(self._tracked_expiry)
        self._write_queue.clear()
        self.queued_bytes = 0
        self._handle_close(reason)

    def _reject_peer(self, error: ssl.SSLError | FrameError) -> None:
        if isinstance(error, ssl.SSLError):
            self._credentials.expiry_tracker.record_tls_error(error, self._describe_peer_certificate())
        self.transport.write(self._outgoing.read())  # The TLS alert, if there is one.
        self.close(str(error))

    def _describe_peer_certificate(self) -> str:
        """OpenSSL does not reveal a certificate that it has rejected."""
        if server := self._server_identity:
            return describe_certificate(server.site, server.role)
        host, *_ = self.transport.get_extra_info("peername") or ["an unknown host"]
        own = self._credentials.identity
        return f"the certificate of a process that calls {own.site}'s {own.role} from {host}"

    def _advance_handshake(self) -> None:
        try:
            self._session.do_handshake()
        except ssl.SSLWantReadError:
            pass
        else:
            self.peer, expiry = self._credentials.identify_peer(self._session)
            if self.peer.role is Role.WORKER:
                self._write_bytes = WORKER_WRITE_BYTES
            if self._server_identity is None and self.peer.site == self._credentials.identity.site:
                self._tracked_expiry = expiry
                self._credentials.expiry_tracker.add_use(expiry)
        self.transport.write(self._outgoing.read())

    def _decrypt_records(self) -> list[bytes]:
        records, incoming, read_record = [], self._incoming, self._session.read
        try:
            while incoming.pending:
                if not (record := read_record(TLS_RECORD_BYTES)):
                    raise ssl.SSLError(ssl.SSL_ERROR_ZERO_RETURN, "TLS session closed by the peer")
                records.append(record)
        except ssl.SSLWantReadError:
            pass
        return records

    def _flush_queue(self) -> None:
        queue = self._write_queue
        while queue and not self._is_writing_paused and not self.transport.is_closing():
            parts, size = [], 0
            while queue and size + len(queue[0]) <= self._write_bytes:
                parts.append(part := queue.popleft())
                size += len(part)
            self.queued_bytes -= size
            self._session.write(parts[0] if len(parts) == 1 else b"".join(parts))
            self.transport.write(self._outgoing.read())
        if self.close_reason is None:
            self._handle_flush()
