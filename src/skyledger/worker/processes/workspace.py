"""What a job can leave behind in a function's process: files, processes and threads."""

import concurrent.futures.thread
import contextlib
import os
import resource
import signal
import socket
import sys
import threading
import time

from skyledger.worker.failures import InfrastructureError
from skyledger.worker.processes.forks import adopt_orphans, has_children
from skyledger.worker.processes.space import check_free_space
from skyledger.worker.processes.supervisor import SignalFlag

# An executor's thread sets its result shortly before it becomes idle.
THREAD_CHECK_COUNT = 20
THREAD_CHECK_INTERVAL_S = 0.0002
MAX_CTIME_RESOLUTION_S = 2.0
_EXECUTOR_LOOP = concurrent.futures.thread._worker.__code__


class SharedWorkspaceError(Exception):
    """A function used its directory or started a process, so its calls cannot share one child."""


def read_process_settings() -> list[object]:
    """Return the process-wide settings that a worker, or the children that it starts, depend on."""
    handlers = list(map(signal.getsignal, signal.valid_signals()))
    return [
        dict(os.environ),
        list(sys.path),
        os.getcwd(),
        _read_umask(),
        socket.getdefaulttimeout(),
        handlers,
        [resource.getrlimit(limit) for name, limit in vars(resource).items() if name.startswith("RLIMIT_")],
        os.getpriority(os.PRIO_PROCESS, 0),
        os.sched_getaffinity(0),
        threading.active_count(),
    ]


def _read_umask() -> int:
    os.umask(umask := os.umask(0o077))
    return umask


class Workspace:
    """Create it before the pipeline is imported, and call `start_calls` afterwards."""

    def __init__(self) -> None:
        adopt_orphans()
        self._directory = os.getcwd()
        self._mode, self._umask = os.stat(".").st_mode, 0
        self._import_threads: set[threading.Thread] = set()
        self._worker_tmpdir = os.path.dirname(os.path.dirname(self._directory))
        self._reset_at_ns = 0  # The directory's change time after `_reset_times`.
        self._settled_at = 0.0  # From then on, any change of the directory gives it another change time.
        self._is_known_empty = False  # Whether it has been listed since then.
        self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)  # Before the current job.
        self.has_sigterm = False
        self._has_own_sigterm = (
            False  # Whether SIGTERM has reached `record_sigterm` as the installed handler.
        )
        self.has_subprocess = False  # Whether a job has had one since the last reply.
        self.has_import_subprocess = False
        self.is_reusable = True

    def start_calls(self) -> None:
        """Each job needs the files and processes of the import, so these limit the child to one job."""
        os.chdir(self._directory)
        self.has_import_subprocess = self._detect_subprocess()
        self.is_reusable = not os.listdir() and not has_children()
        self._import_threads = set(threading.enumerate())
        self._umask = _read_umask()
        self._reset_times()

    def start_fork(self) -> None:
        """Call this in a job's new process. An earlier one may have used and emptied the directory."""
        adopt_orphans()
        self._import_threads = set(threading.enumerate())
        self.reset_child_usage()
        self._reset_times()

    def reset_child_usage(self) -> None:
        """The children that this process has reaped so far belong to no later job."""
        self._child_usage = resource.getrusage(resource.RUSAGE_CHILDREN)

    def _reset_times(self) -> None:
        """Creating or removing an entry changes the modification time, even within one clock tick."""
        os.utime(self._directory, (0, 0))
        self._reset_at_ns = os.stat(self._directory).st_ctime_ns
        self._settled_at, self._is_known_empty = time.monotonic() + MAX_CTIME_RESOLUTION_S, False

    def _is_directory_unused(self) -> bool:
        """A program such as `tar` can restore the modification time. A tracer makes each listing slow."""
        try:
            status = os.stat(".")
            state = os.getcwd(), status.st_mtime, status.st_ctime_ns, status.st_mode
            if state != (self._directory, 0, self._reset_at_ns, self._mode):
                return False
            if not self._is_known_empty:
                is_settled = time.monotonic() > self._settled_at
                if os.listdir():
                    return False
                self._is_known_empty = is_settled
            return True
        except OSError:
            return False

    def is_untouched(self) -> bool:
        return self.is_reusable and self._is_directory_unused() and not has_children()

    def record_sigterm(self, *_: object) -> None:
        self.has_sigterm = True
        self._has_own_sigterm = signal.getsignal(signal.SIGTERM) == self.record_sigterm

    def _detect_subprocess(self) -> bool:
        """The kernel counts no child of a process that ignores SIGCHLD, so such a one may have had any."""
        has_reaped = resource.getrusage(resource.RUSAGE_CHILDREN) != self._child_usage
        return has_reaped or has_children() or signal.getsignal(signal.SIGCHLD) is signal.SIG_IGN

    def check_faults(self) -> None:
        """Raise `InfrastructureError` if the job may have ignored a failed write, or stopped at a signal."""
        has_subprocess = self._detect_subprocess()
        self.has_subprocess |= has_subprocess
        if SignalFlag.is_set() and (has_subprocess or not self._has_own_sigterm):
            self.is_reusable = False
            raise InfrastructureError("a termination signal reached the processes of a job")
        if not self._is_directory_unused():
            check_free_space(self._worker_tmpdir)

    def clean_directory(self) -> bool:
        """Return whether another job may run in this process. If not, its supervisor cleans up.

        Libraries such as `multiprocessing` remember their directories and processes, and fail without them.
        """
        os.umask(self._umask)
        self.reset_child_usage()
        if self._has_busy_threads():
            self.is_reusable = False
        elif not self.is_untouched():
            with contextlib.suppress(OSError):  # Unlinking a subdirectory raises this too.
                os.chdir(self._directory)
                for name in os.listdir(self._directory):
                    os.unlink(f"{self._directory}/{name}")
                self._reset_times()
            self.is_reusable = self.is_untouched()
        return self.is_reusable

    def _has_busy_threads(self) -> bool:
        """The idle threads of an executor, such as that of `asyncio.to_thread`, run no code of a job."""
        if threading.active_count() == 1:
            return False
        threads = set(threading.enumerate()) - self._import_threads
        thread_ids = {thread.ident for thread in threads if not thread.daemon}
        for _ in range(THREAD_CHECK_COUNT):
            frames = sys._current_frames().items()
            if all(frame.f_code is _EXECUTOR_LOOP for thread_id, frame in frames if thread_id in thread_ids):
                return False
            time.sleep(THREAD_CHECK_INTERVAL_S)
        return True
