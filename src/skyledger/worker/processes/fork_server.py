"""Forks a worker's children, which then share its imports and need no interpreter start.

The worker cannot fork them itself, because it has threads, connections and the plan. The first server forks
commands, and starts one further server for each module of functions. That is a new interpreter, so that a
tracer sees everything that it imports.

A server's stdin is a socket to the worker, and it exits when that closes. Each message is a pickle:

- The parent of a child's directory. Its descriptors are the child's stdin, stdout and stderr, the
  supervisor's socket and, for a function, its channel.
- None. Its descriptors are the socket of a new server, a file with its `ServerLaunch`, and a file for the
  `Observation` of its start.
"""

import contextlib
import fcntl
import gc
import os
import pickle
import shutil
import signal
import socket
import sys
import termios
from functools import partial
from typing import NamedTuple

from skyledger.software.context import Context
from skyledger.system.process import tune_process
from skyledger.worker.processes.forks import adopt_orphans, fork_process
from skyledger.worker.processes.launches import Launch
from skyledger.worker.processes.supervisor import IGNORED_SIGNALS, Program, supervise_program
from skyledger.worker.processes.tracing import trace_server_start

MAX_MESSAGE_BYTES = 64 << 10
_MAX_DESCRIPTORS = 5


class ServerLaunch(NamedTuple):
    arguments: list[str]  # Those of an interpreter. The id of its tracer, or 0, is appended.
    environment: dict[str, str]
    context: Context | None  # None starts the server without a tracer.
    parent_directory: str


def main() -> None:
    prepare_server()
    # Shared children stay in the worker's session, where a prompt on its terminal would stop them.
    with contextlib.suppress(OSError), open("/dev/tty", "rb") as terminal:
        fcntl.ioctl(terminal, termios.TIOCNOTTY)
    adopt_orphans()  # A function's server outlives its tracer, and must stay a descendant of the worker.
    serve_requests(_execute_command)
    os._exit(0)


def prepare_server() -> None:
    tune_process()
    for signal_number in IGNORED_SIGNALS:
        signal.signal(signal_number, lambda *_: None)


def serve_requests(program: Program) -> None:
    gc.freeze()  # A collection in a child would otherwise copy the pages of every imported object.
    signal.signal(signal.SIGCHLD, lambda *_: _reap_children(os.WNOHANG))
    requests = socket.socket(fileno=sys.stdin.fileno())
    while True:
        message, descriptors, _, _ = socket.recv_fds(requests, MAX_MESSAGE_BYTES, _MAX_DESCRIPTORS)
        if not descriptors:
            _reap_children(0)
            return
        with contextlib.suppress(OSError):  # The worker sees the descriptors close.
            if parent_directory := pickle.loads(message):
                fork_process(partial(supervise_program, program, parent_directory, descriptors))
            else:
                fork_process(partial(_start_function_server, *descriptors))
        for descriptor in descriptors:
            os.close(descriptor)


def _reap_children(options: int) -> None:
    """Waiting for them adds their jobs' CPU time to the worker's."""
    with contextlib.suppress(ChildProcessError):
        while os.waitpid(-1, options)[0]:
            pass


def _start_function_server(requests: int, launch_descriptor: int, observation_descriptor: int) -> None:
    def execute_server(tracer_pid: int) -> None:
        os.execve(launch.arguments[0], [*launch.arguments, str(tracer_pid)], launch.environment)

    os.dup2(requests, sys.stdin.fileno())
    os.close(requests)
    os.set_inheritable(observation_descriptor, False)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    with open(launch_descriptor, "rb") as file:
        launch: ServerLaunch = pickle.load(file)
    if launch.context:
        run = partial(execute_server, os.getpid())
        trace_server_start(run, launch.context, launch.parent_directory, observation_descriptor)
    execute_server(0)


def _execute_command(launch: Launch, _descriptors: list[int]) -> None:
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these, which exec preserves.
        signal.signal(signal_number, signal.SIG_DFL)
    program, *arguments = launch.arguments
    if launch.searches_path:  # The record must have the directories that lack the program too.
        program = shutil.which(os.path.basename(program)) or program
    os.execv(program, [program, *arguments])
