"""How `cluster up` and `cluster down` find the supervisor of a cluster file on this machine.

The supervisor listens on an abstract Unix socket. Binding it excludes a second supervisor, and the kernel
releases it on exit, so there is no pid file that could name an unrelated process.
"""

import errno
import hashlib
import os
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from skyledger.deploy.processes import SKYLEDGER_COMMAND, read_log_tail
from skyledger.system.errors import SkyledgerError

REPLY_TIMEOUT_S = 60.0
MAX_STOP_TIMEOUT_S = 1_000_000  # A socket's timeout overflows at 2**31 ms.
START_POLL_INTERVAL_S = 0.05
STOP_POLL_INTERVAL_S = 0.25

_PEER_CREDENTIALS = struct.Struct("iII")  # pid, uid, gid


class ControlRequest(msgspec.Struct, frozen=True):
    stop_timeout_s: float | None = None  # None asks only for the status.


class ProcessStatus(msgspec.Struct, frozen=True):
    name: str
    pid: int | None  # None while the process waits for its restart.
    exit_count: int
    log_path: str
    arguments: list[str]
    is_refused: bool = False  # The process exited with `NodeRefusedError`, and is not restarted.


class SupervisorStatus(msgspec.Struct, frozen=True):
    pid: int
    processes: list[ProcessStatus]
    is_stopping: bool = False


def bind_control_socket(cluster_path: Path) -> socket.socket:
    listener = socket.socket(socket.AF_UNIX)
    try:
        listener.bind(_format_address(cluster_path))
        listener.listen()
    except OSError as error:
        listener.close()
        if error.errno == errno.EADDRINUSE:
            raise SkyledgerError(f"{cluster_path} is already up on this machine") from error
        raise
    return listener


def is_same_user(connection: socket.socket) -> bool:
    """Abstract sockets have no file permissions, so both ends check their peer."""
    credentials = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER_CREDENTIALS.size)
    return bool(_PEER_CREDENTIALS.unpack(credentials)[1] == os.geteuid())


def call_supervisor(cluster_path: Path, request: ControlRequest) -> SupervisorStatus | None:
    """Return None if no supervisor runs. A stop request returns after all processes have exited."""
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(REPLY_TIMEOUT_S + (request.stop_timeout_s or 0))
        try:
            connection.connect(_format_address(cluster_path))
            if not is_same_user(connection):
                raise SkyledgerError(f"the control socket of {cluster_path} belongs to another user")
            connection.sendall(msgspec.json.encode(request) + b"\n")
            with connection.makefile("rb") as stream:
                reply = stream.read()
        except ConnectionError:
            return None
        except TimeoutError as error:
            raise SkyledgerError(f"the supervisor of {cluster_path} does not answer") from error
    return msgspec.json.decode(reply, type=SupervisorStatus) if reply else None


def find_supervisor(
    cluster_path: Path, report_wait: Callable[[], None] = lambda: None
) -> SupervisorStatus | None:
    """Return the status of a supervisor that keeps running. Wait for the exit of one that is stopping."""
    status = call_supervisor(cluster_path, ControlRequest())
    if status and status.is_stopping:
        report_wait()
    while status and status.is_stopping:
        time.sleep(STOP_POLL_INTERVAL_S)
        status = call_supervisor(cluster_path, ControlRequest())
    return status


def start_supervisor(cluster_path: Path, options: Sequence[str], log_path: Path) -> SupervisorStatus:
    """Run `cluster up --foreground` with `options` in a new session, and wait until it answers."""
    with log_path.open("ab") as log:
        child = subprocess.Popen(
            [*SKYLEDGER_COMMAND, "cluster", "up", "--foreground", f"--cluster={cluster_path}", *options],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    deadline = time.monotonic() + REPLY_TIMEOUT_S
    while True:
        has_failed = child.poll() is not None or time.monotonic() > deadline
        # A concurrent command may have started the supervisor that answers.
        if status := find_supervisor(cluster_path):
            return status
        if has_failed:
            child.kill()
            tail = read_log_tail(log_path)
            raise SkyledgerError(f"the supervisor did not start; {log_path} ends with:\n{tail}")
        time.sleep(START_POLL_INTERVAL_S)


def _format_address(cluster_path: Path) -> str:
    digest = hashlib.sha256(os.fsencode(cluster_path.parent.resolve() / cluster_path.name)).hexdigest()
    return f"\0skyledger-{os.geteuid()}-{digest[:32]}"
