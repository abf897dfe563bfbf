"""Runs each call in a fork of the process that has imported the pipeline, so no job sees another's state."""

import contextlib
import ctypes
import gc
import mmap
import os
import signal
import traceback
from collections.abc import Callable
from typing import NoReturn

from skyledger.system.process import exit_with_parent


class JobForker:
    """After it is created, its process must run none of the pipeline's code."""

    is_forking = False  # Lets an at-fork handler tell a job's process from one that the job starts.

    def __init__(self) -> None:
        # The pipeline's signal handlers run only in a job. A fork inherits no pending signal.
        self._signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        self._has_replied = ctypes.c_bool.from_buffer(mmap.mmap(-1, 1))
        gc.freeze()  # A collection in a fork would otherwise copy the pages of every imported object.

    def run_job(self, run: Callable[[], object]) -> None:
        """`run` must call `exit_job`. If its process ends otherwise, this one ends in the same way."""
        self._has_replied.value, JobForker.is_forking = False, True
        pid = os.fork()
        JobForker.is_forking = False
        if not pid:
            try:
                exit_with_parent()
                signal.pthread_sigmask(signal.SIG_SETMASK, self._signal_mask)
                run()
            except BaseException:
                traceback.print_exc()
            finally:
                os._exit(1)
        exit_code = 1
        with contextlib.suppress(ChildProcessError):  # The import ignores SIGCHLD.
            exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        if not self._has_replied.value:
            _exit_process(exit_code)

    def exit_job(self) -> NoReturn:
        self._has_replied.value = True
        os._exit(0)


def _exit_process(exit_code: int) -> NoReturn:
    """A negative `exit_code` is the number of a signal."""
    if exit_code < 0:
        if -exit_code != signal.SIGKILL:
            signal.signal(-exit_code, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [-exit_code])
        os.kill(os.getpid(), -exit_code)
    os._exit(exit_code)
