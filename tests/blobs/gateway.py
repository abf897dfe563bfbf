"""A TCP proxy in front of an S3 server, which injects faults."""

import asyncio
import contextlib
import enum
from collections.abc import AsyncIterator, Iterator

from skyledger.config.hosts import split_address
from skyledger.testbed.ports import reserve_address

SLOW_DELAY_S = 0.3


class S3Fault(enum.StrEnum):
    DOWN = "down"
    SLOW = "slow"
    HUNG = "hung"
    FULL = "507 InsufficientStorage"  # Only for uploads.
    THROTTLED = "503 SlowDown"
    MISROUTED = "404 NoSuchBucket"


class Gateway:
    def __init__(self, address: str, server_address: str) -> None:
        self.address = address
        self.connections: set[asyncio.Task] = set()
        self._server_address = server_address
        self._faults: list[S3Fault] = []

    @contextlib.contextmanager
    def inject_fault(self, fault: S3Fault) -> Iterator[None]:
        self._faults.append(fault)
        try:
            yield
        finally:
            self._faults.remove(fault)

    async def handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.connections.add(task := asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.ExitStack() as stack:
            stack.callback(self.connections.discard, task)
            stack.callback(writer.close)
            server_reader, server_writer = await asyncio.open_connection(*split_address(self._server_address))
            stack.callback(server_writer.close)
            stack.callback(asyncio.create_task(_forward_replies(server_reader, writer)).cancel)
            while (data := await reader.read(1 << 20)) and S3Fault.DOWN not in self._faults:
                if error := self._find_error(data):
                    writer.write(_format_error(error))
                    while await reader.read(1 << 20):  # A close before the request's end would reset.
                        pass
                    return
                await self._delay_request()
                server_writer.write(data)
                await server_writer.drain()

    def _find_error(self, data: bytes) -> S3Fault | None:
        errors = [S3Fault.THROTTLED, S3Fault.MISROUTED, *([S3Fault.FULL] if data.startswith(b"PUT ") else [])]
        return next((fault for fault in self._faults if fault in errors), None)

    async def _delay_request(self) -> None:
        if S3Fault.SLOW in self._faults:
            await asyncio.sleep(SLOW_DELAY_S)
        while S3Fault.HUNG in self._faults:
            await asyncio.sleep(SLOW_DELAY_S)


async def _forward_replies(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 20):
            writer.write(data)
            await writer.drain()


def _format_error(fault: S3Fault) -> bytes:
    body = f"<Error><Code>{fault.split()[1]}</Code></Error>"
    return f"HTTP/1.1 {fault}\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


@contextlib.asynccontextmanager
async def open_gateway(server_address: str) -> AsyncIterator[Gateway]:
    with reserve_address() as address:
        gateway = Gateway(address, server_address)
        with contextlib.closing(
            await asyncio.start_server(gateway.handle_connection, *split_address(address))
        ):
            try:
                yield gateway
            finally:
                for task in gateway.connections:
                    task.cancel()
