"""The parent of a job's processes. It outlives a killed worker, to kill them and remove their directory.

`fork_server` starts one for each child. It has a socket to the worker, with a JSON line per message:

1. It sends its pid and the path of a new directory, in which the worker then writes the job's inputs.
2. It receives a `Launch`, and starts the program with its own stdin, stdout and stderr.
3. When the program exits or exceeds its memory, it kills the remaining descendants and sends an `Exit`.
   After a success, it first waits for those that write an output.
4. When the socket closes, at any step, it kills all descendants, removes the directory and exits.
"""

import contextlib
import ctypes
import json
import math
import mmap
import os
import resource
import select
import signal
import socket
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from skyledger.system.file_versions import FileSnapshot
from skyledger.system.procfs import maximize_oom_score
from skyledger.worker.processes.group_guard import GroupGuard
from skyledger.worker.processes.group_signals import GroupObserver
from skyledger.worker.processes.memory import do_descendants_exceed
from skyledger.worker.processes.writers import find_open_output

SCRATCH_NAME = "scratch"
EXEC_FAILURE_EXIT_CODE = 127
MEMORY_CHECK_INTERVAL_S = 0.05
WRITER_START_TIMEOUT_S = 0.2  # A background process has this long to open an output,
WRITER_TIMEOUT_S = 10.0  # and this long to close it.
WRITER_CHECK_INTERVAL_S = 0.01
MAX_TMPDIR_BYTES = 64  # A socket's path has at most 107 bytes, and `multiprocessing` appends 32 to TMPDIR.
# A batch system signals every process of a pilot, and this one must still clean up.
IGNORED_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1)
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36
_prctl = ctypes.CDLL(None).prctl

# Runs in the new process, with the arguments and the further descriptors from the worker.
Program = Callable[[list[str], list[int]], None]


class Launch(NamedTuple):
    arguments: list[str]
    environment: dict[str, str]  # Added to the worker's.
    max_file_bytes: int
    max_memory_bytes: int  # The limit for all launched processes together. 0 means unlimited.
    # Linux's autogroup scheduling gives each session an equal share of the CPU. A shared child must not
    # get one, because its many calls would then starve its worker and the machine's other nodes.
    starts_session: bool = True
    output_names: Sequence[str] = ()  # A command's output files, in its working directory.


class Exit(NamedTuple):
    code: int  # The exit code, or the negated number of the signal that ended the process.
    peak_memory_mib: int = 0  # The largest resident set of the program, or of a process that it waited for.
    has_exceeded_memory: bool = False
    was_signalled: bool = False  # The value of `SignalFlag`.
    unfinished_output: str = ""  # One of `output_names` whose writer was killed.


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


def fork_process(run: Callable[[], object]) -> int:
    """Return the id of a new process, which exits when `run` ends."""
    if pid := os.fork():
        return pid
    try:
        run()
    except (OSError, ValueError) as error:
        print(f"cannot start the program: {error}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(EXEC_FAILURE_EXIT_CODE)


def adopt_orphans() -> None:
    """Make orphaned descendants children of this process."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def supervise_program(program: Program, parent_directory: str, descriptors: list[int]) -> None:
    def send_message(value: object) -> None:
        connection.sendall(json.dumps(value).encode() + b"\n")

    def run_program(launch: Launch) -> None:
        connection.close()
        _prepare_process(launch)
        program(launch.arguments, descriptors[4:])

    for target, source in enumerate(descriptors[:3]):
        os.dup2(source, target)
        os.close(source)
    connection = socket.socket(fileno=descriptors[3])
    os.setpgrp()
    adopt_orphans()
    SignalFlag.install_handlers()
    GroupObserver.allocate_pid()
    signal.signal(signal.SIGCHLD, lambda *_: None)
    with tempfile.TemporaryDirectory(prefix="skyledger-job-", dir=parent_directory) as directory:
        os.mkdir(scratch_directory := os.path.join(directory, SCRATCH_NAME))
        os.chdir(scratch_directory)
        send_message((os.getpid(), directory))
        with connection.makefile("rb") as reader:
            if not (line := reader.readline()):
                return
        launch = Launch(*json.loads(line))
        pid = fork_process(partial(run_program, launch))
        guard = GroupGuard(pid)
        for descriptor in descriptors[4:]:  # The worker then sees them close when the program exits.
            os.close(descriptor)
        try:
            outcome = _wait_for_exit(pid, launch.max_memory_bytes, connection, guard)
            if outcome and outcome.code == 0 and launch.output_names:
                outcome = outcome._replace(unfinished_output=_finish_writers(launch.output_names, connection))
        finally:
            GroupObserver.stop_process()
            _kill_descendants()
        send_message(outcome and outcome._replace(was_signalled=SignalFlag.is_set()))
        connection.recv(1)


def _prepare_process(launch: Launch) -> None:
    # The program's signals to its own process group must not reach the supervisor.
    (os.setsid if launch.starts_session else os.setpgrp)()
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    for signal_number in (signal.SIGCHLD, *IGNORED_SIGNALS):
        signal.signal(signal_number, signal.SIG_DFL)
    # A core file would be deleted with the directory. A job may raise this soft limit.
    resource.setrlimit(resource.RLIMIT_CORE, (0, resource.getrlimit(resource.RLIMIT_CORE)[1]))
    with contextlib.suppress(ValueError):  # The site's own limit is lower.
        # The extra byte distinguishes a file that the limit has truncated.
        resource.setrlimit(resource.RLIMIT_FSIZE, (launch.max_file_bytes + 1, launch.max_file_bytes + 1))
    maximize_oom_score()
    is_short = len(os.getcwdb()) <= MAX_TMPDIR_BYTES
    tempfile.tempdir = os.getcwd() if is_short else f"/proc/{os.getppid()}/cwd"
    os.environ.update(launch.environment, TMPDIR=tempfile.tempdir, PWD=os.getcwd())


def _wait_for_exit(
    pid: int, max_memory_bytes: int, connection: socket.socket, guard: GroupGuard
) -> Exit | None:
    """Return None if the socket closes first."""
    signal_reader, signal_writer = os.pipe2(os.O_NONBLOCK)
    signal.set_wakeup_fd(signal_writer, warn_on_full_buffer=False)
    while True:
        exited_pid, status, usage = os.wait4(-1, os.WNOHANG)
        if exited_pid == pid:
            return Exit(os.waitstatus_to_exitcode(status), usage.ru_maxrss >> 10)
        if max_memory_bytes and do_descendants_exceed(os.getpid(), max_memory_bytes, GroupObserver.get_pid()):
            return Exit(-signal.SIGKILL, has_exceeded_memory=True)
        interval_s = min(guard.update_groups(), MEMORY_CHECK_INTERVAL_S if max_memory_bytes else math.inf)
        readable, _, _ = select.select(
            [connection.fileno(), signal_reader], [], [], 0 if exited_pid else interval_s
        )
        if connection.fileno() in readable:
            os.kill(pid, signal.SIGKILL)  # Usually the only descendant, which saves a scan of /proc.
            os.waitpid(pid, 0)
            return None
        with contextlib.suppress(BlockingIOError):
            os.read(signal_reader, select.PIPE_BUF)


def _finish_writers(output_names: Sequence[str], connection: socket.socket) -> str:
    """Kill all descendants once they have closed the outputs. Return an output that may be truncated."""
    started_at = time.monotonic()
    while _reap_child():
        snapshot, open_name = FileSnapshot(output_names), find_open_output(output_names)
        is_overdue = time.monotonic() - started_at > (
            WRITER_TIMEOUT_S if open_name else WRITER_START_TIMEOUT_S
        )
        if is_overdue and not open_name and snapshot.find_changed_path():  # A writer has just finished.
            is_overdue = time.monotonic() - started_at > WRITER_TIMEOUT_S
        if is_overdue or select.select([connection], [], [], WRITER_CHECK_INTERVAL_S)[0]:
            _kill_descendants()
            return open_name or snapshot.find_changed_path() or ""
    return ""


def _reap_child() -> bool:
    """Return whether another child remains."""
    with contextlib.suppress(ChildProcessError):
        os.waitpid(-1, os.WNOHANG)
    return has_children()


def _kill_descendants() -> None:
    """Kill one generation at a time. Killing whole groups also stops processes that fork continuously."""
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                for group in _list_child_groups():
                    with contextlib.suppress(ProcessLookupError):
                        os.killpg(group, signal.SIGKILL)
                select.select([], [], [], 0.005)


def _list_child_groups() -> set[int]:
    groups = set()
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError), open(f"/proc/{name}/stat", "rb") as file:
            parent, group = map(int, file.read().rpartition(b")")[2].split()[1:3])
            if parent == os.getpid():
                groups.add(group)
    return groups - {os.getpgrp()}  # A new child is in this group until `_prepare_process`.
