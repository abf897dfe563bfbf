"""TCP on the simulated links, with the parts of the socket and transport interfaces that `net` uses."""

import asyncio
import contextvars
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

from tests.simulation.capacity import BYTE_S, SYSTEM_CALL_S, consume_cpu_time
from tests.simulation.links import Stream
from tests.simulation.loop import SimulatedProcess

if TYPE_CHECKING:
    from tests.simulation.transport import SocketFabric

SEGMENT_HEADER_BYTES = 64
WINDOW_BYTES = 4 << 20
READ_BYTES = 256 << 10


class Endpoint(NamedTuple):
    name: str
    site: str
    process: SimulatedProcess


class Socket(asyncio.Transport):
    """One end of a connection. As in a kernel, it receives bytes while its process is busy or paused."""

    peer: "Socket"

    def __init__(self, fabric: "SocketFabric", endpoint: Endpoint) -> None:
        super().__init__()
        self.endpoint = endpoint
        self.is_connected = asyncio.Event()  # A refusal sets it too.
        self.is_client = False
        self.is_reset = False
        self._fabric = fabric
        self._loop = asyncio.get_running_loop()
        self._stream = Stream()
        self._unsent_segments: deque[tuple[int, Callable[[], None]]] = deque()  # While there is no route.
        self._received = bytearray()
        self._unread_bytes = 0  # Written here, and not yet read by the peer's process.
        self._protocol: asyncio.Protocol | None = None
        self._context = contextvars.Context()
        self._is_closed = self._is_reading_paused = self._is_writing_paused = self._is_read_scheduled = False
        self._is_stalled = False
        fabric.sockets[self] = None

    def send_segment(self, size: int, deliver: Callable[[], None]) -> None:
        self._is_stalled |= size > self._fabric.max_segment_bytes.get(self.endpoint.name, size)
        if not self._is_stalled:
            self._unsent_segments.append((SEGMENT_HEADER_BYTES + size, deliver))
        self._transmit_segments()

    def update_state(self) -> None:
        """React to a change of the topology or of the process."""
        if self.endpoint.process.is_killed:
            self.abort()
        self._transmit_segments()

    def receive_reset(self) -> None:
        self.is_reset = True
        self.is_connected.set()
        self._schedule_read()

    def attach_protocol(self, protocol: asyncio.Protocol) -> tuple["Socket", asyncio.Protocol]:
        self._protocol, self._context = protocol, contextvars.copy_context()
        protocol.connection_made(self)
        self._schedule_read()
        return self, protocol

    @property
    def is_readable(self) -> bool:
        return bool(self._received) or self.is_reset

    def fileno(self) -> "Socket":
        return self

    def __gt__(self, _descriptor_limit: float) -> bool:
        """A socket is its own descriptor, and never exceeds a limit."""
        return False

    def setblocking(self, _flag: bool) -> None:
        """No call blocks."""

    def setsockopt(self, *_arguments: object) -> None:
        """`abort` always discards the unsent bytes."""

    def recv(self, size: int, _peek_flag: int = 0) -> bytes:
        if not self.is_readable:
            raise BlockingIOError
        return bytes(self._received[:size])

    def send(self, data: bytes) -> None:
        self.write(data)

    def get_extra_info(self, name: str, default: object = None) -> object:
        return {"socket": self, "peername": (self.peer.endpoint.name, 1)}.get(name, default)

    def get_protocol(self) -> asyncio.Protocol:
        return self._protocol

    def set_protocol(self, protocol: asyncio.Protocol) -> None:
        self._protocol = protocol

    def is_closing(self) -> bool:
        return self._is_closed

    def pause_reading(self) -> None:
        self._is_reading_paused = True

    def resume_reading(self) -> None:
        self._is_reading_paused = False
        self._schedule_read()

    def write(self, data: bytes) -> None:
        if self._is_closed or not data:
            return
        consume_cpu_time(SYSTEM_CALL_S + BYTE_S * len(data))
        if self._fabric.draw_loss():
            self.send_segment(0, self.peer.receive_reset)
            self.receive_reset()
            return
        self._unread_bytes += len(data)
        self.send_segment(len(data), partial(self.peer._receive_bytes, bytes(data)))
        if self._unread_bytes > WINDOW_BYTES and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def abort(self) -> None:
        if not self._is_closed:
            self._unsent_segments.clear()
            self._stream.is_closed, self._stream = True, Stream(last_arrival=self._stream.last_arrival)
            self.close()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._call_protocol(lambda: self._protocol.connection_lost(None))
            self.send_segment(0, self.peer.receive_reset)

    def _transmit_segments(self) -> None:
        fabric, segments = self._fabric, self._unsent_segments
        while segments and (
            route := fabric.find_route(self.endpoint, self.peer.endpoint, is_client=self.is_client)
        ):
            names = (self.endpoint.name, self.peer.endpoint.name)
            fabric.topology.transmit_frame(self._stream, route, names, *segments.popleft())
        if self._is_closed and not segments:
            fabric.sockets.pop(self, None)

    def _receive_bytes(self, data: bytes) -> None:
        if not (self._is_closed or self.is_reset):
            self._received += data
            self._schedule_read()

    def _schedule_read(self) -> None:
        if self._protocol is None:
            self._fabric.notify_reader(self)
        elif self.is_readable and not self._is_read_scheduled:
            self._is_read_scheduled = True
            self._call_protocol(self._read_bytes)

    def _read_bytes(self) -> None:
        self._is_read_scheduled = False
        if self._is_closed or self._is_reading_paused:
            return
        if not self._received:
            self.abort()
            return
        data = bytes(self._received[:READ_BYTES])
        del self._received[:READ_BYTES]
        consume_cpu_time(SYSTEM_CALL_S + BYTE_S * len(data))
        self.peer._open_window(len(data))
        self._protocol.data_received(data)
        self._schedule_read()

    def _open_window(self, size: int) -> None:
        self._unread_bytes -= size
        if self._is_writing_paused and self._unread_bytes <= WINDOW_BYTES and not self._is_closed:
            self._is_writing_paused = False
            self._call_protocol(lambda: self._protocol.resume_writing())

    def _call_protocol(self, callback: Callable[[], None]) -> None:
        if self._protocol and not self.endpoint.process.is_killed:
            self._loop.call_soon(callback, context=self._context)


class ListeningSocket:
    def __init__(self, endpoint: Endpoint) -> None:
        self.endpoint = endpoint
        self.clients: deque[Socket] = deque()
        self._is_closed = False

    @property
    def is_open(self) -> bool:
        return not (self._is_closed or self.endpoint.process.is_killed)

    @property
    def is_readable(self) -> bool:
        return bool(self.clients)

    def fileno(self) -> "ListeningSocket":
        return self

    def setblocking(self, _flag: bool) -> None:
        """No call blocks."""

    def accept(self) -> tuple[Socket, None]:
        consume_cpu_time(SYSTEM_CALL_S)
        if not self.clients:
            raise BlockingIOError
        return self.clients.popleft(), None

    def close(self) -> None:
        self._is_closed = True
        while self.clients:
            self.clients.pop().abort()
