"""Forks a worker's children, which then share its imports and need no interpreter start.

The worker cannot fork them itself, because it has threads, connections and the plan. The first server forks
commands, and one further server for each function, which imports that function's libraries.

A server's stdin is a socket to the worker, and it exits when that closes. Each message is a pickle:

- The parent of a child's directory. Its descriptors are the child's stdin, stdout and stderr, the
  supervisor's socket and, for a function, its channel.
- A `Preload`. Its one descriptor is the socket of the new server.
"""

import contextlib
import fcntl
import os
import pickle
import signal
import socket
import sys
import termios
from functools import partial

from skyledger.system.process import tune_process
from skyledger.worker.processes.supervisor import IGNORED_SIGNALS, Program, fork_process, supervise_program

MAX_MESSAGE_BYTES = 64 << 10
_MAX_DESCRIPTORS = 5


def main() -> None:
    tune_process()
    # Shared children stay in the worker's session, where a prompt on its terminal would stop them.
    with contextlib.suppress(OSError), open("/dev/tty", "rb") as terminal:
        fcntl.ioctl(terminal, termios.TIOCNOTTY)
    for signal_number in IGNORED_SIGNALS:
        signal.signal(signal_number, lambda *_: None)
    _serve_requests(_execute_command)
    os._exit(0)


def _serve_requests(program: Program) -> None:
    signal.signal(signal.SIGCHLD, lambda *_: _reap_children(os.WNOHANG))
    requests = socket.socket(fileno=sys.stdin.fileno())
    while True:
        message, descriptors, _, _ = socket.recv_fds(requests, MAX_MESSAGE_BYTES, _MAX_DESCRIPTORS)
        if not descriptors:
            _reap_children(0)
            return
        # Unpickling a `Preload` imports numpy and pyarrow, so a pipeline of commands does not pay for them.
        request = pickle.loads(message)
        with contextlib.suppress(OSError):  # The worker sees the descriptors close.
            if isinstance(request, str):
                fork_process(partial(supervise_program, program, request, descriptors))
            else:
                fork_process(partial(request.run_server, descriptors[0], _serve_requests))
        for descriptor in descriptors:
            os.close(descriptor)


def _reap_children(options: int) -> None:
    """Waiting for them adds their jobs' CPU time to the worker's."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, options)[0]:
            pass


def _execute_command(arguments: list[str], _descriptors: list[int]) -> None:
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these, which exec preserves.
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(arguments[0], arguments)
