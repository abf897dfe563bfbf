"""A function's process survives SIGTERM, but the processes that the function forks do not."""

import os
import signal
import threading
from collections.abc import Callable

from skyledger.worker.processes.job_forks import JobForker


def install_sigterm_handler(handler: Callable[..., None]) -> None:
    """A batch system sends SIGTERM to every process of a pilot, and the worker then waits for running jobs.

    The signal is blocked across a fork, because Python discards one that arrives before the child runs.
    """
    state = threading.local()

    def block_signal() -> None:
        state.is_blocked = (
            not JobForker.is_forking
            and signal.getsignal(signal.SIGTERM) == handler
            and signal.SIGTERM not in signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        )

    def unblock_signal() -> None:
        if state.is_blocked:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    def reset_handler() -> None:
        if not JobForker.is_forking and signal.getsignal(signal.SIGTERM) == handler:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        unblock_signal()

    signal.signal(signal.SIGTERM, handler)
    os.register_at_fork(before=block_signal, after_in_parent=unblock_signal, after_in_child=reset_handler)
