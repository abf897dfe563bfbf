"""The wire format inside TLS: a fixed header, a name and a body. This module does no I/O."""

import enum
import struct
from typing import NamedTuple

from skyledger.net.rpc import MAX_MESSAGE_BYTES

MAGIC = b"SL"
VERSION = 6
MAX_FRAME_BYTES = 64 << 20  # A larger body is split into PART frames.
MIN_TRANSFER_BYTES = 1 << 20  # While a body of this size moves, a call of any class outlasts its timeout.
HEADER = struct.Struct("!2sBBQBI")  # Magic, version, kind, call id, name size, body size.
_TIMEOUT = struct.Struct("!f")  # The seconds until a request's deadline, which precede its method's name.


class FrameKind(enum.IntEnum):
    REQUEST = 1
    REPLY = 2
    ERROR = 3
    MESSAGE = 4  # One-way.
    PING = 5
    PONG = 6
    TUNNEL = 7  # Asks the server to relay this connection to the named node.
    HELLO = 8  # The sender's `Hello`, which holds for its later frames.
    CANCEL = 9  # The caller no longer waits for this call id.
    CREDIT = 10  # Asks whether the server admits a large request to the named method. The body is its size.
    PART = 11  # Leading bytes of the body of the next frame of another kind, with that frame's call id.


_KINDS = {kind.value: kind for kind in FrameKind}


class Frame(NamedTuple):
    kind: FrameKind
    call_id: int
    name: bytes
    body: memoryview


class FrameError(Exception):
    """The peer violated the wire format, so the connection cannot continue."""


def encode_prefix(kind: FrameKind, call_id: int, name: bytes, body_size: int) -> bytes:
    """Return all of a frame but its body, which may be too large to copy."""
    return HEADER.pack(MAGIC, VERSION, kind, call_id, len(name), body_size) + name


def split_frame(frame: Frame) -> list[Frame]:
    """Return PART frames if the body exceeds MAX_FRAME_BYTES, and then `frame` with the rest of it."""
    *offsets, last_offset = range(0, len(frame.body) or 1, MAX_FRAME_BYTES)
    bodies = (frame.body[offset : offset + MAX_FRAME_BYTES] for offset in offsets)
    parts = [Frame(FrameKind.PART, frame.call_id, b"", body) for body in bodies]
    return [*parts, frame._replace(body=frame.body[last_offset:])]


def encode_request_name(method_name: bytes, timeout_s: float) -> bytes:
    return _TIMEOUT.pack(timeout_s) + method_name


def decode_request_name(name: bytes) -> tuple[bytes, float]:
    if len(name) < _TIMEOUT.size:
        raise FrameError(f"request name {name!r} has no timeout")
    return name[_TIMEOUT.size :], _TIMEOUT.unpack_from(name)[0]


class FrameDecoder:
    """Splits a byte stream into frames, and joins PART frames with the frame that ends them.

    Memory grows with the bytes received, not with declared sizes.
    """

    def __init__(self) -> None:
        self._chunks: list[bytes] = []
        self._missing_bytes = HEADER.size
        self._parts = bytearray()  # Views would keep whole input buffers alive.
        self.transfer_call_id: int | None = None  # Of an incomplete body of MIN_TRANSFER_BYTES or more.

    @property
    def has_partial_frame(self) -> bool:
        return bool(self._chunks or self._parts)

    @property
    def part_bytes(self) -> int:
        return len(self._parts)

    def decode_frames(self, chunks: list[bytes]) -> list[Frame]:
        """Return the frames that `chunks` complete, or raise `FrameError`."""
        self._chunks += chunks
        self._missing_bytes -= sum(map(len, chunks))
        if self._missing_bytes > 0:
            return []
        data = b"".join(self._chunks)
        view, frames, offset = memoryview(data), [], 0
        while (end := offset + HEADER.size) <= len(data):
            kind, call_id, name_size, body_size = _decode_header(data, offset)
            name_offset, body_offset = end, end + name_size
            end = body_offset + body_size
            if end > len(data):
                if body_size >= MIN_TRANSFER_BYTES:
                    self.transfer_call_id = call_id
                break
            body, offset = view[body_offset:end], end
            if kind is FrameKind.PART:
                self._add_part(body)
                self.transfer_call_id = call_id
                continue
            if self._parts:
                self._add_part(body)
                body, self._parts = memoryview(bytes(self._parts)), bytearray()
            frames.append(Frame(kind, call_id, data[name_offset:body_offset], body))
            self.transfer_call_id = None
        self._chunks = [data[offset:]] if offset < len(data) else []
        self._missing_bytes = end - len(data)
        return frames

    def _add_part(self, body: memoryview) -> None:
        self._parts += body
        if self.part_bytes > MAX_MESSAGE_BYTES:
            raise FrameError(f"message of {self.part_bytes} bytes exceeds the limit of {MAX_MESSAGE_BYTES}")


def _decode_header(data: bytes, offset: int) -> tuple[FrameKind, int, int, int]:
    magic, version, kind, call_id, name_size, body_size = HEADER.unpack_from(data, offset)
    if magic != MAGIC:
        raise FrameError(f"frame has magic {magic!r}, expected {MAGIC!r}")
    if version != VERSION:
        raise FrameError(
            f"frame has wire format version {version}, expected {VERSION}: the peer runs another release"
        )
    if kind not in _KINDS:
        raise FrameError(f"frame has unknown kind {kind}")
    if body_size > MAX_FRAME_BYTES:
        raise FrameError(f"frame body of {body_size} bytes exceeds the limit of {MAX_FRAME_BYTES}")
    return _KINDS[kind], call_id, name_size, body_size
