"""Forks a worker's children, which then share its imports and need no interpreter start.

The worker cannot fork them itself, because it has threads, connections and the plan. This process never
imports pipeline code, whose random generators, open files and threads would not survive a fork.

Its stdin is a socket to the worker. Each message is the parent of the child's directory, with the descriptors
of the supervisor's socket, of the log and, for a function, of its channel. It exits when the socket closes.
"""

import contextlib
import gc
import os
import signal
import socket
import sys
from collections.abc import Callable
from functools import cache, partial
from typing import NoReturn

from skyledger.system.process import tune_process
from skyledger.worker.processes.supervisor import IGNORED_SIGNALS, Program, supervise_program

_MAX_PATH_BYTES = 4096
_MAX_DESCRIPTORS = 3


def main() -> None:
    tune_process()
    for signal_number in IGNORED_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
    signal.signal(signal.SIGCHLD, lambda *_: _reap_supervisors(os.WNOHANG))
    requests = socket.socket(fileno=sys.stdin.fileno())
    while True:
        directory, descriptors, _, _ = socket.recv_fds(requests, _MAX_PATH_BYTES, _MAX_DESCRIPTORS)
        if not descriptors:
            _reap_supervisors(0)
            os._exit(0)
        connection, log, *channel = descriptors
        program = partial(_import_function_server(), channel[0]) if channel else _execute_command
        if os.fork() == 0:
            _run_supervisor(program, os.fsdecode(directory), connection, log)
        for descriptor in descriptors:
            os.close(descriptor)


def _reap_supervisors(options: int) -> None:
    """Waiting for them adds their jobs' CPU time to the worker's."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, options)[0]:
            pass


@cache
def _import_function_server() -> Callable[[int, list[str]], None]:
    """A pipeline of commands does not pay for numpy and pyarrow."""
    from skyledger.worker.processes.function_server import serve_calls

    gc.freeze()  # A collection in a child would otherwise copy the pages of every imported object.
    return serve_calls


def _execute_command(arguments: list[str]) -> None:
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these, which exec preserves.
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(arguments[0], arguments)


def _run_supervisor(program: Program, parent_directory: str, connection: int, log: int) -> NoReturn:
    try:
        for target, source in enumerate((connection, log, log)):
            os.dup2(source, target)
        os.close(connection)
        os.close(log)
        supervise_program(program, parent_directory)
    except OSError as error:
        print(error, file=sys.stderr)
    finally:
        os._exit(0)
