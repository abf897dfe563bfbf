"""Messages between a worker and a function's process, on a private socket.

A message is a header of two sizes, a pickle, and then the pickle's out-of-band buffers. Outputs travel as
such buffers, which only the kernel copies.
"""

import asyncio
import contextlib
import io
import itertools
import pickle
import socket
import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.system.disk import Buffer
from skyledger.worker.buffer_pool import OUTPUT_BUFFERS

MIN_BUFFER_BYTES = 64 << 10
SOCKET_BUFFER_BYTES = 2 << 20  # The sender of a message that fits does not wait for the receiver.
_HEADER = struct.Struct("QQ")  # The bytes that follow, and the number of parts. Each part's size comes first.


def _reduce_array(array: NDArray[Any]) -> Any:
    """numpy's own method pickles a `dtype` object, which is most of a small array's cost."""
    if array.dtype.kind not in "biufU":
        return array.__reduce__()
    return np.ndarray, (array.shape, array.dtype.str, bytearray(array.tobytes()))


class _Pickler(pickle.Pickler):
    dispatch_table = {np.ndarray: _reduce_array}


def encode_message(value: object) -> list[Buffer]:
    def collect_buffer(buffer: pickle.PickleBuffer) -> bool:
        view = buffer.raw()
        is_in_band = len(view) < MIN_BUFFER_BYTES
        if not is_in_band:
            views.append(view)
        return is_in_band

    views: list[memoryview] = []
    _Pickler(file := io.BytesIO(), pickle.HIGHEST_PROTOCOL, buffer_callback=collect_buffer).dump(value)
    body = file.getvalue()
    sizes = [len(body), *map(len, views)]
    table = struct.pack(f"{len(sizes)}Q", *sizes)
    return [_HEADER.pack(len(table) + sum(sizes), len(sizes)) + table + body, *views]


def _decode_message(contents: memoryview, part_count: int) -> Any:
    offsets = itertools.accumulate(struct.unpack_from(f"{part_count}Q", contents), initial=8 * part_count)
    body, *buffers = (contents[start:stop] for start, stop in itertools.pairwise(offsets))
    return pickle.loads(body, buffers=buffers)


class BlockingChannel:
    """The child's end. Sending blocks while the worker's outbox is full, so outputs wait in the child."""

    def __init__(self, descriptor: int) -> None:
        self._socket = socket.socket(fileno=descriptor)
        self._socket.set_inheritable(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)

    def send_message(self, value: object) -> None:
        for part in encode_message(value):
            self._socket.sendall(part)

    def read_message(self) -> Any:
        """Raises `EOFError` if the worker has closed its end."""
        byte_count, part_count = _HEADER.unpack(self._read_bytes(_HEADER.size))
        return _decode_message(self._read_bytes(byte_count), part_count)

    async def read_message_when_ready(self) -> Any:
        """Let the event loop run until a message starts. Those that have arrived are read without a pause."""
        try:
            self._socket.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        except BlockingIOError:
            loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
            loop.add_reader(self._socket, is_readable.set)
            self._socket.setblocking(True)  # If the pipeline has installed uvloop, that made it non-blocking.
            try:
                await is_readable.wait()
            finally:
                loop.remove_reader(self._socket)
        return self.read_message()

    def _read_bytes(self, byte_count: int) -> memoryview:
        remaining = contents = np.empty(byte_count, np.uint8).data
        while remaining:
            remaining = _skip_received(remaining, self._socket.recv_into(remaining))
        return contents


class AsyncChannel:
    """The worker's end. It learns the size of a message before it spends memory on it."""

    def __init__(self, connection: socket.socket) -> None:
        self._socket = connection
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)
        self._loop = asyncio.get_running_loop()
        self._header = (0, 0)
        self._received = memoryview(b"")

    async def send_message(self, value: object) -> None:
        """A closed connection is reported by reads."""
        with contextlib.suppress(ConnectionError):
            await self._loop.sock_sendall(self._socket, b"".join(encode_message(value)))

    async def wait_for_message(self) -> int:
        """Return the size of the message that `read_message` returns next. Both raise `EOFError`."""
        self._header = _HEADER.unpack(await self._read_bytes(_HEADER.size))
        return self._header[0]

    async def read_message(self) -> Any:
        byte_count, part_count = self._header
        return _decode_message(await self._read_bytes(byte_count), part_count)

    async def _read_bytes(self, byte_count: int) -> memoryview:
        if not self._received:  # Each read takes an iteration of the event loop, so small messages share one.
            self._received = memoryview(await self._loop.sock_recv(self._socket, MIN_BUFFER_BYTES))
        prefix, self._received = self._received[:byte_count], self._received[byte_count:]
        contents = OUTPUT_BUFFERS.allocate_buffer(byte_count)
        contents[: len(prefix)] = prefix
        remaining = contents[len(prefix) :]
        while remaining:
            try:
                received_bytes = self._socket.recv_into(remaining)
            except BlockingIOError:  # uvloop's method waits for an iteration even if data has arrived.
                received_bytes = await self._loop.sock_recv_into(self._socket, remaining)
            remaining = _skip_received(remaining, received_bytes)
        return contents


def _skip_received(buffer: memoryview, byte_count: int) -> memoryview:
    if not byte_count:
        raise EOFError
    return buffer[byte_count:]
