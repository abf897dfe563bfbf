"""Captures a child process's stdout and stderr in bounded memory and CPU time."""

import asyncio
import contextlib
import os

HEAD_BYTES = 256 << 10
TAIL_BYTES = 768 << 10
MAX_PIPE_BYTES = 1 << 20  # One read of this size empties the pipe.
READ_INTERVAL_S = 0.002  # A program that writes more than the pipe holds in this time has to wait.


class LogCapture:
    """Owns `descriptor`, the read end of a pipe."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._data = bytearray()
        self._omitted_bytes = 0
        self._loop = asyncio.get_running_loop()
        os.set_blocking(descriptor, False)
        self._timer = self._schedule_read()

    def take_text(self) -> str:
        """Return the start and the end of everything written since the last call."""
        self._read_pipe()
        data, self._data = self._data, bytearray()
        if self._omitted_bytes:
            data[HEAD_BYTES:HEAD_BYTES] = f"\n[{self._omitted_bytes} bytes omitted]\n".encode()
            self._omitted_bytes = 0
        return data.decode(errors="replace")

    def close(self) -> None:
        self._timer.cancel()
        self._loop.remove_reader(self._descriptor)
        os.close(self._descriptor)

    def _schedule_read(self) -> asyncio.TimerHandle:
        return self._loop.call_later(
            READ_INTERVAL_S, self._loop.add_reader, self._descriptor, self._on_readable
        )

    def _on_readable(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._read_pipe()
        self._timer = self._schedule_read()

    def _read_pipe(self) -> None:
        with contextlib.suppress(BlockingIOError):
            self._data += os.read(self._descriptor, MAX_PIPE_BYTES)
        if (excess_bytes := len(self._data) - HEAD_BYTES - TAIL_BYTES) > 0:
            del self._data[HEAD_BYTES : HEAD_BYTES + excess_bytes]
            self._omitted_bytes += excess_bytes
