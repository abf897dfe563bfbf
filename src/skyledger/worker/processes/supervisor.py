"""The parent and the tracer of a job's processes. It outlives a killed worker, to clean up after them.

`fork_server` starts one for each child. It has a socket to the worker, with the messages of `launches`:

1. It sends its pid and the path of a new directory, in which the worker then writes the job's inputs.
2. It receives a `Launch`, and starts the program with its own stdin, stdout and stderr.
3. It answers each `ReportRequest` with a `Report`, and applies each `MemoryLimit`.
4. When the program exits or exceeds its memory, it kills the remaining descendants and sends an `Exit`.
   After a success, it first waits for those that write an output.
5. When the socket closes, at any step, it kills all descendants, removes the directory and exits.
"""

import contextlib
import ctypes
import math
import mmap
import os
import resource
import select
import signal
import socket
import struct
import tempfile
import time
from collections.abc import Callable
from functools import partial

from skyledger.software.evaluation import JOB_DIRECTORY_PREFIX
from skyledger.software.tracer import WAIT_FLAGS
from skyledger.system.errors import InfrastructureError
from skyledger.system.file_versions import FileSnapshot
from skyledger.system.process import exit_with_parent
from skyledger.system.procfs import has_reaped_children, maximize_oom_score
from skyledger.worker.processes.forks import adopt_orphans, fork_process, has_children, kill_descendants
from skyledger.worker.processes.group_guard import GroupGuard
from skyledger.worker.processes.launches import (
    Exit,
    Launch,
    MemoryLimit,
    ReportRequest,
    encode_frame,
    receive_frame,
)
from skyledger.worker.processes.memory import do_descendants_exceed
from skyledger.worker.processes.tracing import TracedProgram
from skyledger.worker.processes.writers import find_open_output

SCRATCH_NAME = "scratch"
MEMORY_CHECK_INTERVAL_S = 0.05
WRITER_START_TIMEOUT_S = 0.2  # A background process has this long to open an output,
WRITER_TIMEOUT_S = 10.0  # and this long to close it.
WRITER_CHECK_INTERVAL_S = 0.01
MAX_STATUS_BATCH = 64  # Busy tracees must not delay the worker's messages or the memory check.
MAX_TMPDIR_BYTES = 64  # A socket's path has at most 107 bytes, and `multiprocessing` appends 32 to TMPDIR.
# A batch system signals every process of a pilot, and this one must still clean up.
IGNORED_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1)
_SIGCHLD_SET = struct.pack("Q120x", 1 << signal.SIGCHLD - 1)
_signalfd = ctypes.CDLL(None, use_errno=True).signalfd

# Runs in the new process, with the further descriptors from the worker.
Program = Callable[[Launch, list[int]], None]


class SignalFlag:
    """Whether a batch system has signalled this supervisor. Its function's process shares the value."""

    _memory: mmap.mmap

    @classmethod
    def install_handlers(cls) -> None:
        cls._memory = mmap.mmap(-1, 1)
        for signal_number in IGNORED_SIGNALS:
            signal.signal(signal_number, cls.record_signal)

    @classmethod
    def record_signal(cls, *_: object) -> None:
        cls._memory[0] = 1

    @classmethod
    def is_set(cls) -> bool:
        return bool(cls._memory[0])


def supervise_program(program: Program, parent_directory: str, descriptors: list[int]) -> None:
    def run_program(launch: Launch) -> None:
        connection.close()
        _prepare_process(launch)
        program(launch, descriptors[4:])

    for target, source in enumerate(descriptors[:3]):
        os.dup2(source, target)
        os.close(source)
    connection = socket.socket(fileno=descriptors[3])
    os.setpgrp()
    adopt_orphans()
    SignalFlag.install_handlers()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    with (
        tempfile.TemporaryDirectory(prefix=JOB_DIRECTORY_PREFIX, dir=parent_directory) as directory,
        contextlib.suppress(ConnectionError),
    ):
        os.mkdir(scratch_directory := os.path.join(directory, SCRATCH_NAME))
        os.chdir(scratch_directory)
        connection.sendall(encode_frame((os.getpid(), directory)))
        if not (launch := receive_frame(connection)):
            return
        reply: Exit | InfrastructureError
        try:
            monitor = _Monitor(partial(run_program, launch), launch, parent_directory, connection)
            for descriptor in descriptors[4:]:  # The worker then sees them close when the program exits.
                os.close(descriptor)
            reply = monitor.wait_for_exit()
        except ConnectionError:
            return
        except OSError as error:
            reply = InfrastructureError(f"cannot start or trace a job's process: {error}")
        finally:
            kill_descendants()
        connection.sendall(encode_frame(reply))
        while receive_frame(connection):
            pass


def _prepare_process(launch: Launch) -> None:
    # The program's signals to its own process group must not reach the supervisor.
    (os.setsid if launch.starts_session else os.setpgrp)()
    exit_with_parent()
    for signal_number in IGNORED_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    # A core file would be deleted with the directory. A job may raise this soft limit.
    resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))
    with contextlib.suppress(ValueError):  # The site's own limit is lower.
        # The extra byte distinguishes a file that the limit has truncated.
        resource.setrlimit(resource.RLIMIT_FSIZE, (launch.max_file_bytes + 1, launch.max_file_bytes + 1))
    maximize_oom_score()
    is_short = len(os.getcwdb()) <= MAX_TMPDIR_BYTES
    tempfile.tempdir = os.getcwd() if is_short else f"/proc/{os.getppid()}/cwd"
    if launch.arguments:
        os.environ.clear()
    os.environ.update(launch.environment, TMPDIR=tempfile.tempdir, PWD=os.getcwd())


class _Monitor:
    """Starts the program, and handles the events of its processes and the worker's requests."""

    def __init__(
        self, run: Callable[[], None], launch: Launch, parent_directory: str, connection: socket.socket
    ) -> None:
        self._launch, self._connection = launch, connection
        is_traced = launch.context or launch.traces_signals
        self._traced = (
            TracedProgram(run, launch.context, parent_directory, is_shared=not launch.starts_session)
            if is_traced
            else None
        )
        self._pid = self._traced.pid if self._traced else fork_process(run)
        if self._traced:
            self._traced.recorder.ignore_paths(launch.ignored_paths)
        # When a tracer ends, the kernel kills all its tracees.
        self._guard = None if self._traced else GroupGuard(self._pid)
        self._outcome: Exit | None = None
        self._has_untraced_subprocess = False
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
        if (descriptor := _signalfd(-1, _SIGCHLD_SET, os.O_CLOEXEC)) < 0:
            raise OSError(ctypes.get_errno(), "signalfd failed")
        self._signal_descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLIN)
        self._poller.register(connection, select.POLLIN)

    def wait_for_exit(self) -> Exit:
        """Raises `ConnectionError` if the socket closes first."""
        try:
            while not self._outcome:
                limit_bytes = self._launch.max_memory_bytes
                if limit_bytes and do_descendants_exceed(os.getpid(), limit_bytes):
                    self._outcome = Exit(-signal.SIGKILL, has_exceeded_memory=True)
                else:
                    scan_s = self._guard.update_groups() if self._guard else math.inf
                    self._handle_events(min(scan_s, MEMORY_CHECK_INTERVAL_S if limit_bytes else math.inf))
        except ConnectionError:
            if not self._outcome:
                os.kill(
                    self._pid, signal.SIGKILL
                )  # Usually the only descendant, which saves a scan of /proc.
                while os.waitpid(-1, WAIT_FLAGS)[0] != self._pid:
                    pass
            raise
        self._has_untraced_subprocess |= not self._traced and has_children()
        is_success = self._outcome.code == 0
        unfinished_output = self._finish_writers() if is_success and self._launch.output_names else ""
        if self._traced and self._launch.context and is_success:
            for name in self._launch.output_names:
                self._traced.recorder.record_output(os.path.abspath(name))
        report = self._traced.take_report(ends_job=True) if self._traced else None
        return self._outcome._replace(
            unfinished_output=unfinished_output,
            report=report,
            was_signalled=SignalFlag.is_set(),
            has_untraced_subprocess=self._has_untraced_subprocess,
        )

    def _handle_events(self, duration_s: float) -> None:
        """Return after `duration_s`, or earlier if the program or the last descendant exits."""
        deadline, outcome = time.monotonic() + duration_s, self._outcome
        while True:
            try:
                is_busy = self._handle_statuses()
            except ChildProcessError:
                return
            if self._outcome is not outcome:
                return
            remaining_s = max(deadline - time.monotonic(), 0)
            timeout_ms = 0 if is_busy else None if math.isinf(remaining_s) else 1000 * remaining_s
            for descriptor, _ in self._poller.poll(timeout_ms):
                if descriptor == self._signal_descriptor:
                    os.read(descriptor, select.PIPE_BUF)
                else:
                    self._answer_request(receive_frame(self._connection))
            if not remaining_s:
                return

    def _handle_statuses(self) -> bool:
        """Return whether further ones may be waiting. Raises `ChildProcessError` if no process is left."""
        for _ in range(MAX_STATUS_BATCH):
            pid = -1
            if not self._traced:  # Only a process that has not been reaped still has its statistics.
                if not (exited := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT | WAIT_FLAGS)):
                    return False
                pid = exited.si_pid
                self._has_untraced_subprocess |= pid != self._pid or has_reaped_children(pid)
            pid, status, usage = os.wait4(pid, os.WNOHANG | WAIT_FLAGS)
            if not pid:
                return False
            if self._traced:
                self._traced.tracer.handle_status(pid, status)
            if pid == self._pid and not os.WIFSTOPPED(status) and not self._outcome:
                self._outcome = Exit(os.waitstatus_to_exitcode(status), usage.ru_maxrss >> 10)
        return True

    def _answer_request(self, request: ReportRequest | MemoryLimit | None) -> None:
        if request is None:
            raise ConnectionResetError
        if isinstance(request, MemoryLimit):
            self._launch = self._launch._replace(max_memory_bytes=request.max_memory_bytes)
            return
        assert self._traced is not None
        report = self._traced.take_report(ends_job=request.ends_job)
        self._traced.recorder.ignore_paths(request.ignored_paths)
        self._connection.sendall(encode_frame(report))

    def _finish_writers(self) -> str:
        """Kill all descendants once they have closed the outputs. Return an output that may be truncated."""
        started_at, output_names = time.monotonic(), self._launch.output_names
        while has_children():
            snapshot, open_name = FileSnapshot(output_names), find_open_output(output_names)
            is_overdue = time.monotonic() - started_at > (
                WRITER_TIMEOUT_S if open_name else WRITER_START_TIMEOUT_S
            )
            if is_overdue and not open_name and snapshot.find_changed_path():  # A writer has just finished.
                is_overdue = time.monotonic() - started_at > WRITER_TIMEOUT_S
            if is_overdue:
                kill_descendants()
                return open_name or snapshot.find_changed_path() or ""
            self._handle_events(WRITER_CHECK_INTERVAL_S)
        return ""
