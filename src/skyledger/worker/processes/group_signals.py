"""Detects a SIGTERM to a function's process group, whatever handler the pipeline has installed."""

import contextlib
import ctypes
import mmap
import os
import re
import signal

from skyledger.system.procfs import read_proc_file

_PENDING_SIGNALS = re.compile(rb"ShdPnd:\s*(\w+)")


class GroupObserver:
    """An idle process in the function's group. It blocks all signals, so the kernel keeps them pending."""

    _pid: ctypes.c_int  # Shared by a supervisor and its function's process. 0 means no observer.

    @classmethod
    def allocate_pid(cls) -> None:
        """Call this in the supervisor, before it starts its program."""
        cls._pid = ctypes.c_int.from_buffer(mmap.mmap(-1, ctypes.sizeof(ctypes.c_int)))

    @classmethod
    def get_pid(cls) -> int:
        return cls._pid.value

    @classmethod
    def start_process(cls) -> None:
        """Fork twice, so that the supervisor adopts the observer and a job never waits for it."""
        if not (parent_pid := os.fork()):
            try:
                signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
                os.closerange(0, os.sysconf("SC_OPEN_MAX"))
                if not (pid := os.fork()):
                    while True:
                        signal.pause()
                cls._pid.value = pid
            finally:
                os._exit(0)
        os.waitpid(parent_pid, 0)
        if not cls.get_pid():
            raise OSError("cannot fork the process that observes signals")

    @classmethod
    def stop_process(cls) -> None:
        """Call this in the supervisor, which then usually needs no scan of /proc for other descendants."""
        with contextlib.suppress(ChildProcessError):
            if (pid := cls.get_pid()) and not os.waitpid(pid, os.WNOHANG)[0]:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)

    @classmethod
    def has_sigterm(cls) -> bool:
        match = _PENDING_SIGNALS.search(read_proc_file(f"/proc/{cls.get_pid()}/status"))
        return bool(match and int(match[1], 16) >> (signal.SIGTERM - 1) & 1)
