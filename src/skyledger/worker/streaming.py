"""Serves a lease's large inputs to its jobs on demand, if they would not fit under TMPDIR."""

import asyncio
import contextlib
import os
import secrets
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from skyledger.pipeline.columns import ROW_REQUEST, VERIFIED_MARKER, StreamedColumn
from skyledger.worker.fetching import ColumnFetcher, UnreadableInputError

WRITE_BYTES = 1 << 20  # A transport copies what the socket does not take at once.


class StreamServer:
    """Answers the reads of `column`, which has one output of every image of a lease."""

    def __init__(
        self,
        socket_path: str,
        fetcher: ColumnFetcher,
        read_limit: asyncio.Semaphore,
        on_error: Callable[[UnreadableInputError], None],
    ) -> None:
        self._socket_path = socket_path
        self._fetcher = fetcher
        self._read_limit = read_limit
        self._on_error = on_error
        self._has_failed = False
        self._tasks: set[asyncio.Task[None]] = set()
        self.column = StreamedColumn(socket_path, fetcher.locations.size)

    def is_intact(self) -> bool:
        """After a failed read no outcome of the lease counts, because a job may have caught the error."""
        return not self._has_failed and os.path.exists(self._socket_path)

    def accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._tasks.add(task := asyncio.create_task(self._send_value(reader, writer)))
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: writer.close())

    def cancel_reads(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _send_value(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(ConnectionError, EOFError):  # The job has ended.
            (image,) = ROW_REQUEST.unpack(await reader.readexactly(ROW_REQUEST.size))
            try:
                async with self._read_limit, contextlib.aclosing(self._fetcher.read_parts(image)) as parts:
                    async for part in parts:
                        for start in range(0, len(part), WRITE_BYTES):
                            await _write_bytes(writer, part[start : start + WRITE_BYTES])
                await _write_bytes(writer, VERIFIED_MARKER)
            except UnreadableInputError as error:
                if not self._has_failed:
                    self._has_failed = True
                    self._on_error(error)


@contextlib.asynccontextmanager
async def open_stream_server(
    directory: Path,
    fetcher: ColumnFetcher,
    read_limit: asyncio.Semaphore,
    on_error: Callable[[UnreadableInputError], None],
) -> AsyncIterator[StreamServer]:
    """`directory` is private to this user. Raises `OSError`."""
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
        # A socket's path has at most 107 bytes, which TMPDIR alone may exceed.
        path = f"/proc/{os.getpid()}/fd/{descriptor}/stream-{secrets.token_hex(8)}"
        server = StreamServer(path, fetcher, read_limit, on_error)
        stack.callback(Path(path).unlink, missing_ok=True)
        stack.callback(server.cancel_reads)
        stack.callback((await asyncio.start_unix_server(server.accept_connection, path)).close)
        yield server


async def _write_bytes(writer: asyncio.StreamWriter, data: bytes | memoryview) -> None:
    if writer.is_closing():  # uvloop would raise `RuntimeError`.
        raise ConnectionResetError
    writer.write(data)
    await writer.drain()
