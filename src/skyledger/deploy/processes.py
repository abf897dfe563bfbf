"""Child processes that never outlive their parent."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import IO

from skyledger.system.errors import InputError, SkyledgerError
from skyledger.system.process import SHARED_MEMORY_DIRECTORY
from skyledger.system.procfs import list_descendants, read_cpu_seconds, read_proc_file

EXIT_POLL_INTERVAL_S = 0.005
LOG_FLUSH_TIMEOUT_S = 1.0
LOG_TAIL_BYTES = 4000
MAX_LOG_BYTES = 64 << 20  # A larger NAME.log replaces NAME.log.1.
PIPE_READ_BYTES = 64 << 10
# -P keeps modules in the working directory from shadowing installed ones.
PYTHON_MODULE_COMMAND = (sys.executable, "-P", "-m")
SKYLEDGER_COMMAND = (*PYTHON_MODULE_COMMAND, "skyledger")

# The watchdog leads the process group. Its standard input closes when the parent exits, even by SIGKILL.
# It ignores SIGHUP, which the kernel sends to an orphaned group that has a stopped member.
_WATCHDOG_SCRIPT = 'trap "" HUP INT TERM; read _; rm -rf "$1"; kill -s KILL 0'


class Process:
    """A command that can be killed and started again. Resource usage accumulates over its starts."""

    def __init__(self, name: str, command: Sequence[str], log_path: Path, group_id: int) -> None:
        self.name = name
        self.log_path = log_path
        self.cpu_s = 0.0  # The total CPU time of the runs that have ended.
        self.peak_rss_bytes = 0
        self._command = command
        self._group_id = group_id
        self._child: subprocess.Popen[bytes] | None = None
        self._log_thread: threading.Thread | None = None
        self._is_killed = False
        self._is_stopped = False

    @property
    def pid(self) -> int | None:
        """None while the process is down."""
        return self._child.pid if self._child and self._child.returncode is None else None

    def start(self, stdin: int = subprocess.DEVNULL) -> None:
        # The log passes through a pipe, for rotation and because `fill_disk` fails the child's own writes.
        self._child = subprocess.Popen(
            self._command,
            bufsize=0,
            stdin=stdin,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            env=os.environ | {"PYTHONUNBUFFERED": "1"},
            process_group=self._group_id,
        )
        self._is_killed = self._is_stopped = False
        self._log_thread = threading.Thread(target=self._copy_log, args=(self._child.stdout,), daemon=True)
        self._log_thread.start()

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.pid is None:
            return
        if signal_number == signal.SIGKILL and not self._is_killed:
            self._is_killed = True
            descendants = list_descendants(self.pid)  # `wait4` omits descendants that are still running.
            self.cpu_s += sum(map(read_cpu_seconds, descendants))
            self.peak_rss_bytes = max(self.peak_rss_bytes, *map(_read_peak_rss, [self.pid, *descendants]))
        elif signal_number == signal.SIGCONT:
            self._is_stopped = False
        os.kill(self.pid, signal_number)

    def handles_signal(self, signal_number: signal.Signals) -> bool:
        return bool(self.pid and int(_read_status_field(self.pid, "SigCgt"), 16) >> (signal_number - 1) & 1)

    async def wait_until_stopped(self) -> None:
        """Wait until SIGSTOP has stopped every thread, or the process is down."""
        while self.is_running() and not self._is_stopped:
            await asyncio.sleep(EXIT_POLL_INTERVAL_S)

    async def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        while self.is_running():
            await asyncio.sleep(EXIT_POLL_INTERVAL_S)

    def is_running(self) -> bool:
        return self.pid is not None and self.poll_exit_code() is None

    def has_crashed(self) -> bool:
        return self.poll_exit_code() is not None and not self._is_killed

    def check_exit(self) -> None:
        """Raise an error with the end of the log if the process has exited without being killed."""
        if not self.has_crashed():
            return
        exit_code = self.poll_exit_code()
        if self._log_thread:
            self._log_thread.join(LOG_FLUSH_TIMEOUT_S)
        tail = read_log_tail(self.log_path)
        error_type = InputError if exit_code == InputError.exit_code else SkyledgerError
        raise error_type(f"{self.name} exited with code {exit_code}; {self.log_path} ends with:\n{tail}")

    def poll_exit_code(self) -> int | None:
        if self._child is None:
            return None
        if self._child.returncode is None:
            pid, wait_status, usage = os.wait4(self._child.pid, os.WNOHANG | os.WUNTRACED)
            if pid and os.WIFSTOPPED(wait_status):
                self._is_stopped = True
            elif pid:
                self._child.returncode = os.waitstatus_to_exitcode(wait_status)
                self.cpu_s += usage.ru_utime + usage.ru_stime
        return self._child.returncode

    def _copy_log(self, pipe: IO[bytes]) -> None:
        with pipe:
            while data := pipe.read(PIPE_READ_BYTES):
                # A full disk loses log lines, but must not block the child or close its pipe.
                with contextlib.suppress(OSError), self.log_path.open("ab", buffering=0) as log:
                    log.write(data)
                    if log.tell() > MAX_LOG_BYTES:
                        self.log_path.replace(f"{self.log_path}.1")


class ProcessGroup:
    def __init__(self, group_id: int, log_directory: Path, runtime_directory: Path) -> None:
        self._group_id = group_id
        self._log_directory = log_directory
        self.runtime_directory = runtime_directory  # Memory-backed where possible; deleted with the group.
        self.processes: list[Process] = []

    def add_process(self, name: str, command: Sequence[str]) -> Process:
        """Return a process that is not started yet."""
        process = Process(name, command, self._log_directory / f"{name}.log", self._group_id)
        process.log_path.touch()
        self.processes.append(process)
        return process


@contextlib.asynccontextmanager
async def open_process_group(log_directory: Path) -> AsyncIterator[ProcessGroup]:
    """Yield a group that is killed, descendants included, when the context or this process exits."""
    log_directory.mkdir(parents=True, exist_ok=True)
    parent = SHARED_MEMORY_DIRECTORY if os.access(SHARED_MEMORY_DIRECTORY, os.W_OK) else None
    runtime_directory = tempfile.mkdtemp(prefix="skyledger-", dir=parent)
    with subprocess.Popen(
        ["/bin/sh", "-c", _WATCHDOG_SCRIPT, "skyledger-watchdog", runtime_directory],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        process_group=0,
    ) as watchdog:
        group = ProcessGroup(watchdog.pid, log_directory, Path(runtime_directory))
        try:
            yield group
        finally:
            await asyncio.gather(*(process.kill() for process in group.processes))


def read_log_tail(log_path: Path) -> str:
    try:
        with log_path.open("rb") as log:
            log.seek(max(0, log_path.stat().st_size - LOG_TAIL_BYTES))
            return log.read().decode(errors="replace").strip()
    except FileNotFoundError:
        return ""


def _read_peak_rss(pid: int) -> int:
    """`ru_maxrss` is unusable: it starts at the parent's value."""
    return int(_read_status_field(pid, "VmHWM")) * 1024


def _read_status_field(pid: int, name: str) -> str:
    """Return "0" where /proc is absent."""
    match = re.search(rf"{name}:\s*(\w+)", read_proc_file(f"/proc/{pid}/status").decode(errors="replace"))
    return match[1] if match else "0"
