"""Settings for a long-running process that moves megabyte buffers. Apply them before importing numpy."""

import ctypes
import gc
import os
import platform
import resource
import signal
import sys
from collections.abc import Mapping
from pathlib import Path

from skyledger.system.errors import InputError

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")

_libc = ctypes.CDLL(None, use_errno=True)
_PR_SET_PDEATHSIG = 1
_MFD_CLOEXEC = 1
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
# By default glibc returns each large buffer to the kernel, and the next one pays a page fault per 4 KiB.
_MALLOC_OPTIONS = {_M_MMAP_THRESHOLD: 32 << 20, _M_TRIM_THRESHOLD: 256 << 20, _M_ARENA_MAX: 1}
# The event loop must regain the interpreter lock from a job's thread for every TLS record.
_SWITCH_INTERVAL_S = 0.0002
_GC_THRESHOLD = 50_000  # The default of 700 costs a worker with thousands of slots 4% more CPU time.
_DEFAULT_SWITCH_INTERVAL_S, _DEFAULT_GC_THRESHOLDS = sys.getswitchinterval(), gc.get_threshold()
JOB_VARIABLE_PREFIX = "SKYLEDGER_JOB_"
THREAD_COUNT_VARIABLES = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")
ENVIRONMENT_DEFAULTS = {
    # Parallelism comes from processes and slots; a library's own threads would only compete with them.
    **dict.fromkeys(THREAD_COUNT_VARIABLES, "1"),
    "ARROW_IO_THREADS": "1",
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}


def tune_process() -> None:
    for name, value in ENVIRONMENT_DEFAULTS.items():
        os.environ.setdefault(name, value)
    raise_descriptor_limit()
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    gc.set_threshold(_GC_THRESHOLD)
    if platform.libc_ver()[0] == "glibc":
        for option, limit in _MALLOC_OPTIONS.items():
            _libc.mallopt(option, limit)


def restore_interpreter_defaults() -> None:
    """A pipeline's function expects the settings of a plain interpreter, not those of `tune_process`."""
    sys.setswitchinterval(_DEFAULT_SWITCH_INTERVAL_S)
    gc.set_threshold(*_DEFAULT_GC_THRESHOLDS)
    signal.signal(signal.SIGINT, signal.default_int_handler)


def raise_descriptor_limit() -> None:
    """The usual soft limit of 1,024 is too low for a connection to every node of a large cluster."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def exit_with_parent() -> None:
    """Have the kernel kill this process when its parent exits, even while this process is stopped."""
    _libc.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def create_memory_file(name: str) -> int:
    """Like `os.memfd_create`, which conda-forge's Python lacks. Raises `OSError`."""
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def count_cores() -> int:
    """Commands that need no cluster also run on systems without `sched_getaffinity`."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def pin_process(core: int) -> None:
    """Keep this thread and later ones on `core`, where passing the interpreter lock wakes no other core."""
    if core not in (allowed_cores := os.sched_getaffinity(0)):
        raise InputError(f"--core: {core} is not one of this process's cores {sorted(allowed_cores)}")
    os.sched_setaffinity(0, {core})


def select_job_overrides(worker_variables: Mapping[str, str]) -> dict[str, str]:
    """A job gets its worker's variables that start with `JOB_VARIABLE_PREFIX`, without that prefix."""
    return {
        name.removeprefix(JOB_VARIABLE_PREFIX): value
        for name, value in worker_variables.items()
        if name.startswith(JOB_VARIABLE_PREFIX)
    }
