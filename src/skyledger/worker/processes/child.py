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
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

from skyledger.protocol.resources import MIB_PER_GB, Resources
from skyledger.system.process import THREAD_COUNT_VARIABLES
from skyledger.worker.failures import OutOfMemoryError, ProcessError
from skyledger.worker.processes import fork_server, supervisor
from skyledger.worker.processes.logs import LogCapture
from skyledger.worker.processes.supervisor import Exit, Launch

CLEANUP_TIMEOUT_S = 60.0  # A process in uninterruptible I/O cannot be killed; its supervisor keeps trying.
SERVER_EXIT_TIMEOUT_S = 0.2
MAX_PENDING_FORKS = 8  # Their requests fit in the socket's buffer, so sending never blocks.


@dataclass(frozen=True, slots=True)
class ChildProcess:
    name: str
    resources: Resources
    directory: Path
    log: LogCapture
    _reader: asyncio.StreamReader
    _writer: asyncio.StreamWriter

    @property
    def scratch_directory(self) -> Path:
        return self.directory / supervisor.SCRATCH_NAME

    def start_program(self, arguments: list[str], max_file_bytes: int) -> None:
        memory_mib = self.resources.memory_mib
        environment = {"SKYLEDGER_CORES": str(self.resources.cores or 1)}
        if memory_mib:
            environment["SKYLEDGER_MEMORY_MIB"] = str(memory_mib)
        launch = Launch(arguments, environment, max_file_bytes, memory_mib << 20)
        self._writer.write(json.dumps(launch).encode() + b"\n")

    async def wait_for_exit(self) -> Exit:
        line = await self._reader.readline()
        # If the supervisor dies, the kernel kills the program.
        return Exit(*json.loads(line)) if line else Exit(-signal.SIGKILL)

    async def stop(self) -> None:
        """Kill the program and its descendants, and remove its directory."""
        await _stop_supervisor(self._reader, self._writer)

    def build_error(
        self, event: str, log: str, error_type: type[ProcessError] = ProcessError
    ) -> ProcessError:
        """Failures are grouped by their message, so it omits the directory's random name."""
        return error_type(f"{self.name} {event}\n{log}".replace(f"{self.directory}/", ""), log)

    def build_exit_error(self, outcome: Exit, log: str, detail: str = "") -> ProcessError:
        if outcome.code >= 0:
            return self.build_error(f"exited with code {outcome.code}{detail and ': '}{detail}", log)
        event = f"was killed by signal {-outcome.code} ({signal.strsignal(-outcome.code)})"
        if outcome.has_exceeded_memory:
            limit_gb = self.resources.memory_mib / MIB_PER_GB
            event = f"exceeded its memory limit of {round(limit_gb, 2):g} GB; raise the stage's max_memory_gb"
        return self.build_error(
            event, log, OutOfMemoryError if outcome.code == -signal.SIGKILL else ProcessError
        )


class ForkServer:
    """A server process starts with its first child, and again if it has exited."""

    def __init__(self) -> None:
        # By a job's cores, because numpy fixes its thread count when it is imported.
        self._servers: dict[int, tuple[subprocess.Popen[bytes], socket.socket]] = {}
        self._fork_limit = asyncio.Semaphore(MAX_PENDING_FORKS)

    def close(self) -> None:
        for core_count in list(self._servers):
            self._stop_server(core_count)

    @contextlib.asynccontextmanager
    async def open_child(
        self, name: str, resources: Resources, channel: socket.socket | None = None
    ) -> AsyncIterator[ChildProcess]:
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
                        resources.cores,
                        [file.fileno() for file in (supervisor_connection, log_file, channel) if file],
                    )
                stack.push_async_callback(_stop_supervisor, reader, writer)
                if not (line := await reader.readline()):
                    raise OSError(
                        f"cannot create a job directory: {log.take_text() or 'the fork server exited'}"
                    )
            directory = Path(json.loads(line))
            # The directory is still there only if the supervisor was killed.
            removal.push_async_callback(asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True)
            yield ChildProcess(name, resources, directory, log, reader, writer)

    def _request_fork(self, core_count: int, descriptors: list[int]) -> None:
        if core_count in self._servers and self._servers[core_count][0].poll() is not None:
            self._stop_server(core_count)
        if core_count not in self._servers:
            self._servers[core_count] = _start_server(core_count)
        socket.send_fds(self._servers[core_count][1], [tempfile.gettempdirb()], descriptors)

    def _stop_server(self, core_count: int) -> None:
        process, requests = self._servers.pop(core_count)
        requests.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(SERVER_EXIT_TIMEOUT_S)
        process.kill()
        process.wait()


def _start_server(core_count: int) -> tuple[subprocess.Popen[bytes], socket.socket]:
    environment = os.environ | dict.fromkeys(THREAD_COUNT_VARIABLES if core_count else (), str(core_count))
    # Children have the worker's `sys.path`, so they import the files whose digest the worker verifies.
    script = f"import sys; sys.path[:] = sys.argv[1:]; from {fork_server.__name__} import main; main()"
    command = [sys.executable, "-u", "-X", "faulthandler", "-c", script, *map(os.path.abspath, sys.path)]
    requests, server_requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
    with requests, server_requests:
        process = subprocess.Popen(
            command, stdin=server_requests.fileno(), env=environment, start_new_session=True
        )
        return process, requests.dup()


async def _stop_supervisor(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):  # This includes TimeoutError.
        async with asyncio.timeout(CLEANUP_TIMEOUT_S):
            if not writer.is_closing():
                writer.write_eof()
            await reader.read()
