"""The worker's side of `fork_server` and `supervisor`: programs, each with its directory and its log."""

import asyncio
import contextlib
import os
import pickle
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import weakref
from collections import deque
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import BinaryIO, NamedTuple

from skyledger.pipeline.loader import Pipeline
from skyledger.pipeline.own_files import OwnFiles
from skyledger.protocol.resources import MIB_PER_GB, Resources
from skyledger.protocol.work import BLOCKED_PROCESS_MESSAGE, HUNG_STORAGE_MESSAGE
from skyledger.software.context import Context
from skyledger.software.observations import Observation
from skyledger.specs.pipeline import StageSpec
from skyledger.system.process import create_memory_file
from skyledger.system.procfs import list_descendants, read_thread_states
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError, ProcessError
from skyledger.worker.observers import get_observer, get_signal_check, get_tracing_context
from skyledger.worker.processes import fork_server, preloading, supervisor
from skyledger.worker.processes.environment import build_job_environment
from skyledger.worker.processes.launches import (
    Exit,
    Launch,
    MemoryLimit,
    Report,
    ReportRequest,
    encode_frame,
    read_frame,
)
from skyledger.worker.processes.logs import LogCapture
from skyledger.worker.processes.preloading import IMPORT_TIMEOUT_S, Preload
from skyledger.worker.processes.timeouts import limit_running_time

CLEANUP_TIMEOUT_S = 60.0  # A process in uninterruptible I/O cannot be killed; its supervisor keeps trying.
SERVER_EXIT_TIMEOUT_S = 0.2
START_TIMEOUT_S = 2 * IMPORT_TIMEOUT_S  # A function's server imports its libraries first.
STATE_SAMPLE_COUNT = 5
STATE_SAMPLE_INTERVAL_S = 0.02
MAX_PENDING_FORKS = 8  # This many fork requests fit in the socket's buffer, so sending never blocks.


class FunctionProgram(NamedTuple):
    """A `function_server` for one stage."""

    pipeline: Pipeline
    stage_name: str
    channel: socket.socket


class _StageServer:
    """The worker's end of a function's server."""

    def __init__(self, requests: socket.socket, key: object) -> None:
        self.requests = requests
        self.key = key  # Stages with equal keys share the server.
        self.observation_descriptor = create_memory_file("observation")
        weakref.finalize(self, os.close, self.observation_descriptor)  # A child may outlive `requests`.

    @cached_property
    def observation(self) -> Observation:
        """What the server read before its first fork."""
        size = os.fstat(self.observation_descriptor).st_size
        try:
            observation: Observation = pickle.loads(os.pread(self.observation_descriptor, size, 0))
        except (EOFError, pickle.UnpicklingError) as error:
            self.requests.close()  # The next child gets a new server.
            raise InfrastructureError("a signal reached a function's fork server or its tracer") from error
        return observation


@dataclass(frozen=True, slots=True)
class ChildProcess:
    name: str
    resources: Resources
    supervisor_pid: int
    directory: Path
    log: LogCapture
    server: _StageServer | None  # None for a command.
    _reader: asyncio.StreamReader
    _writer: asyncio.StreamWriter
    _reports: deque[asyncio.Future[Report]] = field(default_factory=deque)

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
        environment: Mapping[str, str] | None = None,
        context: Context | None = None,
        ignored_paths: Sequence[str] = (),
        searches_path: bool = False,
        traces_signals: bool = False,
    ) -> None:
        """`environment` has a command's variables. With `context`, the program is observed."""
        memory_mib = self.resources.memory_mib
        variables = dict(environment or {}) | (
            {"SKYLEDGER_MEMORY_MIB": str(memory_mib)} if memory_mib else {}
        )
        max_memory_bytes = memory_mib << 20 if limits_memory else 0
        launch = Launch(
            arguments,
            variables,
            max_file_bytes,
            max_memory_bytes,
            not is_shared,
            output_names,
            context,
            ignored_paths,
            searches_path,
            traces_signals,
        )
        self._writer.write(encode_frame(launch))

    def scale_memory_limit(self, job_count: int) -> None:
        """Allow the program the memory of that many jobs."""
        if self.resources.memory_mib:
            self._writer.write(encode_frame(MemoryLimit(job_count * self.resources.memory_mib << 20)))

    async def request_report(self, *, ends_job: bool, ignored_paths: Sequence[str] = ()) -> Report:
        """Another task must be in `wait_for_exit`. If the program exits first, this never returns."""
        self._reports.append(report := asyncio.Future[Report]())
        self._writer.write(encode_frame(ReportRequest(ends_job, ignored_paths)))
        return await report

    async def wait_for_exit(self) -> Exit:
        while isinstance(message := await read_frame(self._reader), Report):
            if not (report := self._reports.popleft()).done():
                report.set_result(message)
        if isinstance(message, Exit):
            return message
        raise message or InfrastructureError(f"the supervisor of {self.name} was killed")

    async def stop(self) -> None:
        """Kill the program and its descendants, and remove its directory."""
        await _stop_supervisor(self._reader, self._writer)

    async def describe_timeout(self, limit: str) -> str:
        """Call before `stop`. A job that waits for a mount or a server may not be at fault (R20)."""
        is_uninterruptible, runnable_count = True, 0
        for _ in range(STATE_SAMPLE_COUNT):
            states = set[bytes]().union(*map(read_thread_states, list_descendants(self.supervisor_pid)))
            if b"t" in states:  # It waits for its tracer, which may be reading the same file.
                states |= read_thread_states(self.supervisor_pid)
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

    def check_interference(self, report: Report, config: StageSpec, log: str) -> None:
        """Raise `ProcessError` if tracing has changed what a program did, even if the job ignored that."""
        if report.failure_hint:
            raise self.build_error(f"failed: {report.failure_hint}", log)
        if report.signals.has_hidden_sender and not config.checks_exit_codes:
            raise self.build_error(
                "took signals through signalfd or sigwaitinfo, which hides their sender; if the job fails "
                "whenever a signal ends one of its steps, set checks_exit_codes = true",
                log,
            )

    def build_file_limit_error(self, config: StageSpec, log: str) -> ProcessError:
        """For a job that reports a success, although the limit has truncated one of its files."""
        return self.build_error(f"wrote a file that exceeds max_file_bytes = {config.max_file_bytes}", log)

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

    def __init__(self, *, is_interactive: bool = False, runs_jobs: bool = True) -> None:
        """Only with `runs_jobs` is a function's server observed, and imports the libraries."""
        self._runs_jobs = runs_jobs
        self._is_interactive = is_interactive
        # Copies, because a job with `in_worker` may change the originals.
        self._environment, self._search_path = dict(os.environ), list(map(os.path.abspath, sys.path))
        self._server: _ServerProcess | None = None
        self._fork_limit = asyncio.Semaphore(MAX_PENDING_FORKS)

    def close(self) -> None:
        if self._server:
            self._server.close()
            self._server = None

    def build_environment(self, pipeline: Pipeline, stage_name: str) -> dict[str, str]:
        """A worker's jobs get exactly the variables that their records have."""
        if not (observer := get_observer(pipeline, stage_name)):
            return build_job_environment(self._environment, pipeline.spec.stages[stage_name])
        return dict(observer.context.variables)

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
                    server = self._request_fork([*streams, supervisor_connection.fileno()], function)
                stack.push_async_callback(_stop_supervisor, reader, writer)
                if not (greeting := await _read_greeting(reader, server)):
                    raise OSError(f"cannot create a job directory: {log.take_text() or 'the fork failed'}")
            supervisor_pid, directory = greeting
            # The directory is still there only if the supervisor was killed.
            removal.push_async_callback(asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True)
            yield ChildProcess(name, resources, supervisor_pid, Path(directory), log, server, reader, writer)

    def _request_fork(self, descriptors: list[int], function: FunctionProgram | None) -> _StageServer | None:
        environment = self.build_environment(function.pipeline, function.stage_name) if function else {}
        if self._server:
            with contextlib.suppress(ConnectionError):
                return self._server.request_fork(descriptors, function, environment)
            self.close()
        self._server = _ServerProcess(
            build_job_environment(self._environment, None), self._search_path, self._runs_jobs
        )
        return self._server.request_fork(descriptors, function, environment)


class _ServerProcess:
    """A `fork_server`, and the further one that it has started for each module of functions."""

    def __init__(self, environment: dict[str, str], search_path: list[str], runs_jobs: bool) -> None:
        self._search_path, self._runs_jobs = search_path, runs_jobs
        requests, server_requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with requests, server_requests:
            self._process = subprocess.Popen(
                self._build_arguments(fork_server.__name__),
                stdin=server_requests.fileno(),
                cwd="/",
                env=environment,
                process_group=0,
            )
            self._requests = requests.dup()
        self._stage_servers: list[_StageServer] = []
        self._own_files: OwnFiles | None = None  # Each load of a pipeline has its own.

    def close(self) -> None:
        self._close_stage_servers()
        self._requests.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(SERVER_EXIT_TIMEOUT_S)
        self._process.kill()
        self._process.wait()

    def request_fork(
        self, descriptors: list[int], function: FunctionProgram | None, environment: dict[str, str]
    ) -> _StageServer | None:
        """Raises `ConnectionError` if a server has exited. `environment` is that of `function`."""
        server = function and self._open_stage_server(function, environment)
        if function:
            descriptors = [*descriptors, function.channel.fileno()]
        requests = server.requests if server else self._requests
        socket.send_fds(requests, [pickle.dumps(tempfile.gettempdir())], descriptors)
        return server

    def _build_arguments(self, module_name: str) -> list[str]:
        """Children have the worker's `sys.path`, which includes the pipeline's directory."""
        search_path = f"sys.argv[1 : {1 + len(self._search_path)}]"
        script = f"import sys; sys.path[:] = {search_path}; from {module_name} import main; main()"
        options = ["-uB" if sys.dont_write_bytecode else "-u", "-X", "faulthandler", "-c", script]
        return [sys.executable, *options, *self._search_path]

    def _close_stage_servers(self) -> None:
        while self._stage_servers:
            self._stage_servers.pop().requests.close()

    def _open_stage_server(self, function: FunctionProgram, environment: dict[str, str]) -> _StageServer:
        pipeline, stage_name, _ = function
        if pipeline.own_files is not self._own_files:  # A library may have changed since the previous load.
            self._close_stage_servers()
            self._own_files = pipeline.own_files
        config, parent_directory = pipeline.spec.stages[stage_name], tempfile.gettempdir()
        context = get_tracing_context(pipeline, stage_name) if self._runs_jobs else None
        module_name = config.module_name if self._runs_jobs and not config.is_builtin else ""
        allows_subprocesses = not any(get_signal_check(pipeline, stage_name))
        key = module_name, environment, context, allows_subprocesses
        self._stage_servers = [server for server in self._stage_servers if server.requests.fileno() >= 0]
        if server := next((server for server in self._stage_servers if server.key == key), None):
            return server
        arguments = self._build_arguments(preloading.__name__)
        requests, server_requests = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with (
            requests,
            server_requests,
            _open_pickle(
                fork_server.ServerLaunch(arguments, environment, context, parent_directory)
            ) as launch,
            _open_pickle(Preload(module_name, parent_directory, allows_subprocesses)) as preload,
        ):
            self._stage_servers.append(server := _StageServer(requests.dup(), key))
            descriptors = [server_requests.fileno(), launch.fileno(), server.observation_descriptor]
            socket.send_fds(self._requests, [pickle.dumps(None)], descriptors)
            socket.send_fds(requests, [b"\0"], [preload.fileno()])
        return server


@contextlib.contextmanager
def _open_pickle(value: object) -> Iterator[BinaryIO]:
    """Unlike a socket's message, the file has no size limit."""
    with open(create_memory_file("message"), "w+b") as file:
        pickle.dump(value, file)
        file.seek(0)
        yield file


async def _read_greeting(reader: asyncio.StreamReader, server: _StageServer | None) -> tuple[int, str] | None:
    """Return the supervisor's pid and directory, or None if its socket has closed."""
    try:
        async with limit_running_time(START_TIMEOUT_S):
            greeting: tuple[int, str] | None = await read_frame(reader)
    except TimeoutError:
        if server:
            server.requests.close()  # The next child gets a new server.
        raise InfrastructureError(f"a fork server has not responded for {START_TIMEOUT_S:g} s") from None
    return greeting


async def _stop_supervisor(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):  # `TimeoutError` is an `OSError` too.
        async with asyncio.timeout(CLEANUP_TIMEOUT_S):
            if not writer.is_closing():
                writer.write_eof()
            await reader.read()
