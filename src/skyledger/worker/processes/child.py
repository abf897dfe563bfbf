"""The worker's side of `fork_server` and `supervisor`: programs, each with its directory and its log."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from skyledger.worker.failures import ProcessError
from skyledger.worker.processes import fork_server, supervisor
from skyledger.worker.processes.logs import LogCapture

CLEANUP_TIMEOUT_S = 60.0  # A process in uninterruptible I/O cannot be killed; its supervisor keeps trying.
MAX_PENDING_FORKS = 8  # Their requests fit in the socket's buffer, so sending never blocks.


@dataclass(frozen=True, slots=True)
class ChildProcess:
    directory: Path
    log: LogCapture
    _reader: asyncio.StreamReader
    _writer: asyncio.StreamWriter

    @property
    def scratch_directory(self) -> Path:
        return self.directory / supervisor.SCRATCH_NAME

    def start_program(self, arguments: Sequence[str], max_file_bytes: int) -> None:
        self._writer.write(json.dumps([arguments, max_file_bytes]).encode() + b"\n")

    async def wait_for_exit(self) -> int:
        """Return the exit code, or the negated number of the signal that killed the program."""
        # If the supervisor dies, the kernel kills the program.
        return int(await self._reader.readline() or -signal.SIGKILL)

    async def stop(self) -> None:
        """Kill the program and its descendants, and remove its directory."""
        await _stop_supervisor(self._reader, self._writer)

    def build_error(self, cause: str, log: str) -> ProcessError:
        """Failures are grouped by their message, so it omits the directory's random name."""
        return ProcessError(f"{cause}\n{log}".replace(f"{self.directory}/", ""), log)


def describe_exit(exit_code: int) -> str:
    if exit_code >= 0:
        return f"exited with code {exit_code}"
    return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"


class ForkServer:
    """The process starts with the first child, and again if it has exited."""

    def __init__(self) -> None:
        self._server: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self._fork_limit = asyncio.Semaphore(MAX_PENDING_FORKS)

    def close(self) -> None:
        if self._server is not None:
            (process, requests), self._server = self._server, None
            requests.close()
            process.kill()
            process.wait()

    @contextlib.asynccontextmanager
    async def open_child(self, channel: socket.socket | None = None) -> AsyncIterator[ChildProcess]:
        """The program is a command, or a `function_server` on `channel`. Raises `OSError`.

        On exit, the program and its descendants are dead and its directory is removed.
        """
        async with contextlib.AsyncExitStack() as stack:
            connection, supervisor_connection = map(stack.enter_context, socket.socketpair())
            reader, writer = await asyncio.open_unix_connection(
                sock=socket.socket(fileno=connection.detach())
            )
            stack.callback(writer.close)
            log_reader, log_writer = os.pipe()
            log = stack.enter_context(contextlib.closing(LogCapture(log_reader)))
            log_file = stack.enter_context(os.fdopen(log_writer, "wb"))
            removal = await stack.enter_async_context(contextlib.AsyncExitStack())
            async with self._fork_limit:
                with supervisor_connection, log_file:
                    self._request_fork(
                        [file.fileno() for file in (supervisor_connection, log_file, channel) if file]
                    )
                stack.push_async_callback(_stop_supervisor, reader, writer)
                if not (line := await reader.readline()):
                    raise OSError(
                        f"cannot create a job directory: {log.take_text() or 'the fork server exited'}"
                    )
            directory = Path(json.loads(line))
            # The directory is still there only if the supervisor was killed.
            removal.push_async_callback(asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True)
            yield ChildProcess(directory, log, reader, writer)

    def _request_fork(self, descriptors: list[int]) -> None:
        if self._server is None or self._server[0].poll() is not None:
            self.close()
            self._server = _start_fork_server()
        socket.send_fds(self._server[1], [tempfile.gettempdirb()], descriptors)


def _start_fork_server() -> tuple[subprocess.Popen[bytes], socket.socket]:
    # Children have the worker's `sys.path`, so they import the files whose digest the worker verifies.
    script = f"import sys; sys.path[:] = sys.argv[1:]; from {fork_server.__name__} import main; main()"
    command = [sys.executable, "-u", "-X", "faulthandler", "-c", script, *map(os.path.abspath, sys.path)]
    requests, server_requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with requests, server_requests:
        process = subprocess.Popen(command, stdin=server_requests.fileno(), start_new_session=True)
        return process, requests.dup()


async def _stop_supervisor(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):  # This includes TimeoutError.
        async with asyncio.timeout(CLEANUP_TIMEOUT_S):
            if not writer.is_closing():
                writer.write_eof()
            await reader.read()
