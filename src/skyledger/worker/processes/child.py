"""The worker's side of `fork_server` and `supervisor`: programs, each with its directory and its log."""

import asyncio
import contextlib
import json
import os
import pickle
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from skyledger.pipeline.loader import Pipeline
from skyledger.protocol.resources import MIB_PER_GB, Resources
from skyledger.protocol.work import BLOCKED_PROCESS_MESSAGE, HUNG_STORAGE_MESSAGE
from skyledger.system.procfs import list_descendants, read_thread_states
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError, ProcessError
from skyledger.worker.processes import fork_server, supervisor
from skyledger.worker.processes.environment import build_job_environment
from skyledger.worker.processes.logs import LogCapture
from skyledger.worker.processes.preloading import Preload, list_own_packages
from skyledger.worker.processes.supervisor import Exit, Launch

CLEANUP_TIMEOUT_S = 60.0  # A process in uninterruptible I/O cannot be killed; its supervisor keeps trying.
SERVER_EXIT_TIMEOUT_S = 0.2
IMPORT_TIMEOUT_S = 600.0
STATE_SAMPLE_COUNT = 5
STATE_SAMPLE_INTERVAL_S = 0.02
MAX_PENDING_FORKS = 8  # This many fork requests fit in the socket's buffer, so sending never blocks.


class FunctionProgram(NamedTuple):
    """A `function_server` for one stage."""

    pipeline: Pipeline
    stage_name: str
    has_siblings: bool  # Whether the stage may have several children at once, or a new one for each call.
    channel: socket.socket


@dataclass(frozen=True, slots=True)
class ChildProcess:
    name: str
    resources: Resources
    supervisor_pid: int
    directory: Path
    log: LogCapture
    _reader: asyncio.StreamReader
    _writer: asyncio.StreamWriter

    @property
    def scratch_directory(self) -> Path:
        return self.directory / supervisor.SCRATCH_NAME

    def start_program(
        self,
        arguments: list[str],
        max_file_bytes: int,
        *,
        is_shared: bool = False,
        limits_memory: bool = True,
        output_names: Sequence[str] = (),
    ) -> None:
        memory_mib = self.resources.memory_mib
        environment = {"SKYLEDGER_MEMORY_MIB": str(memory_mib)} if memory_mib else {}
        max_memory_bytes = memory_mib << 20 if limits_memory else 0
        launch = Launch(arguments, environment, max_file_bytes, max_memory_bytes, not is_shared, output_names)
        self._writer.write(json.dumps(launch).encode() + b"\n")

    async def wait_for_exit(self) -> Exit:
        with contextlib.suppress(ConnectionError):
            if line := await self._reader.readline():
                return Exit(*json.loads(line))
        raise InfrastructureError(f"the supervisor of {self.name} was killed, or could not fork")

    async def stop(self) -> None:
        """Kill the program and its descendants, and remove its directory."""
        await _stop_supervisor(self._reader, self._writer)

    async def describe_timeout(self, limit: str) -> str:
        """Call before `stop`. A job that waits for a mount or a server may not be at fault (R20)."""
        is_uninterruptible, runnable_count = True, 0
        for _ in range(STATE_SAMPLE_COUNT):
            states = set[bytes]().union(*map(read_thread_states, list_descendants(self.supervisor_pid)))
            is_uninterruptible &= b"D" in states
            runnable_count += b"R" in states
            await asyncio.sleep(STATE_SAMPLE_INTERVAL_S)
        if is_uninterruptible:
            return f"exceeded {limit} {HUNG_STORAGE_MESSAGE}"
        is_computing = runnable_count == STATE_SAMPLE_COUNT
        return f"exceeded {limit}" if is_computing else f"exceeded {limit} {BLOCKED_PROCESS_MESSAGE}"

    def build_error(
        self, event: str, log: str, error_type: type[ProcessError] = ProcessError
    ) -> ProcessError:
        """Failures are grouped by their message, so it omits the directory's random name."""
        message = f"{self.name} {event}\n{log}".replace(f"{self.directory}/", "")
        return error_type(re.sub(r"/proc/\d+/cwd", supervisor.SCRATCH_NAME, message), log)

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

    def __init__(self, *, is_interactive: bool = False) -> None:
        self._is_interactive = is_interactive
        # Copies, because a job with `in_worker` may change the originals.
        self._environment, self._search_path = dict(os.environ), list(map(os.path.abspath, sys.path))
        # By a job's cores, because numpy fixes its thread count when it is imported.
        self._servers: dict[int, _ServerProcess] = {}
        self._fork_limit = asyncio.Semaphore(MAX_PENDING_FORKS)

    def close(self) -> None:
        while self._servers:
            self._servers.popitem()[1].close()

    @contextlib.asynccontextmanager
    async def open_child(
        self, name: str, resources: Resources, function: FunctionProgram | None = None
    ) -> AsyncIterator[ChildProcess]:
        """The program is `function`, or else a command. Raises `OSError`.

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
                with supervisor_connection, log_file, open(os.devnull, "rb") as null_file:
                    streams = (
                        [0, 1, 2] if self._is_interactive else [null_file.fileno(), log_writer, log_writer]
                    )
                    self._request_fork(resources.cores, [*streams, supervisor_connection.fileno()], function)
                stack.push_async_callback(_stop_supervisor, reader, writer)
                if not (line := await reader.readline()):
                    raise OSError(f"cannot create a job directory: {log.take_text() or 'the fork failed'}")
            supervisor_pid, directory = json.loads(line)
            # The directory is still there only if the supervisor was killed.
            removal.push_async_callback(asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True)
            yield ChildProcess(name, resources, supervisor_pid, Path(directory), log, reader, writer)

    def _request_fork(
        self, core_count: int, descriptors: list[int], function: FunctionProgram | None
    ) -> None:
        if server := self._servers.get(core_count):
            # A newly loaded pipeline gets a new interpreter, because a library may have changed too.
            if not function or server.pipeline in (None, function.pipeline):
                with contextlib.suppress(ConnectionError):
                    return server.request_fork(descriptors, function)
            self._servers.pop(core_count).close()
        self._servers[core_count] = _ServerProcess(
            build_job_environment(self._environment, core_count), self._search_path
        )
        return self._servers[core_count].request_fork(descriptors, function)


class _ServerProcess:
    """A `fork_server`, and the further one that it has forked for each stage's function."""

    def __init__(self, environment: dict[str, str], search_path: list[str]) -> None:
        # Children have the worker's `sys.path`, so they import the files whose digest the worker verifies.
        script = f"import sys; sys.path[:] = sys.argv[1:]; from {fork_server.__name__} import main; main()"
        options = ["-uB" if sys.dont_write_bytecode else "-u", "-X", "faulthandler", "-c", script]
        requests, server_requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with requests, server_requests:
            self._process = subprocess.Popen(
                [sys.executable, *options, *search_path],
                stdin=server_requests.fileno(),
                cwd="/",
                env=environment,
                process_group=0,
            )
            self._requests = requests.dup()
        self._stage_servers: dict[tuple[str, bool], socket.socket] = {}
        self.pipeline: Pipeline | None = None

    def close(self) -> None:
        for requests in (self._requests, *self._stage_servers.values()):
            requests.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(SERVER_EXIT_TIMEOUT_S)
        self._process.kill()
        self._process.wait()

    def request_fork(self, descriptors: list[int], function: FunctionProgram | None) -> None:
        """Raises `ConnectionError` if a server has exited."""
        requests = self._requests
        if function:
            requests = self._open_stage_server(function)
            descriptors = [*descriptors, function.channel.fileno()]
        socket.send_fds(requests, [pickle.dumps(tempfile.gettempdir())], descriptors)

    def _open_stage_server(self, function: FunctionProgram) -> socket.socket:
        pipeline, stage_name, has_siblings, _ = function
        self.pipeline = pipeline
        if (key := (stage_name, has_siblings)) not in self._stage_servers:
            module_name = pipeline.spec.stages[stage_name].module_name
            packages = list_own_packages(pipeline.spec, stage_name)
            preload = Preload(module_name, packages, tempfile.gettempdir(), IMPORT_TIMEOUT_S, has_siblings)
            requests, server_requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
            with requests, server_requests:
                socket.send_fds(self._requests, [pickle.dumps(preload)], [server_requests.fileno()])
                self._stage_servers[key] = requests.dup()
        return self._stage_servers[key]


async def _stop_supervisor(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):  # `TimeoutError` is an `OSError` too.
        async with asyncio.timeout(CLEANUP_TIMEOUT_S):
            if not writer.is_closing():
                writer.write_eof()
            await reader.read()
