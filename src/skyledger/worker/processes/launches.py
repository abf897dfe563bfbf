"""Messages between a worker and a supervisor. Each is its size, and then a pickle."""

import pickle
import socket
import struct
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

from skyledger.software.context import Context
from skyledger.software.observations import Observation
from skyledger.software.signals import SignalFindings

if TYPE_CHECKING:  # The import would slow down the fork of every command.
    import asyncio

_SIZE = struct.Struct("Q")


class Launch(NamedTuple):
    arguments: list[str]  # Empty for a function.
    environment: dict[str, str]  # All of a command's variables, or a function's additions to its server's.
    max_file_bytes: int
    max_memory_bytes: int  # The limit for all launched processes together. 0 means unlimited.
    # Linux's autogroup scheduling gives each session an equal share of the CPU. A shared child must not
    # get one, because its many calls would then starve its worker and the machine's other nodes.
    starts_session: bool = True
    output_names: Sequence[str] = ()  # A command's output files, in its working directory.
    context: Context | None = None  # None leaves the program unobserved.
    ignored_paths: Sequence[str] = ()  # A command's own inputs, which its record omits.
    searches_path: bool = False  # Whether the worker has found the command's program on PATH.
    traces_signals: bool = False  # Whether a program without `context` gets a `SignalTracer`.


class ReportRequest(NamedTuple):
    ends_job: bool
    ignored_paths: Sequence[str] = ()  # The own inputs of the calls that follow.


class MemoryLimit(NamedTuple):
    """Replaces `Launch.max_memory_bytes`."""

    max_memory_bytes: int


class Report(NamedTuple):
    """What the tracer has seen since its previous report."""

    observation: Observation
    signals: SignalFindings
    failure_hint: str  # How tracing may have caused a failure.


class Exit(NamedTuple):
    code: int  # The exit code, or the negated number of the signal that ended the process.
    peak_memory_mib: int = 0  # The largest resident set of the program, or of a process that it waited for.
    has_exceeded_memory: bool = False
    was_signalled: bool = False  # The value of `SignalFlag`.
    unfinished_output: str = ""  # One of `output_names` whose writer was killed.
    report: Report | None = None
    has_untraced_subprocess: bool = False


def encode_frame(value: object) -> bytes:
    body = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    return _SIZE.pack(len(body)) + body


def receive_frame(connection: socket.socket) -> Any:
    """Block. Return None if the connection has closed."""

    def receive_bytes(byte_count: int) -> bytearray:
        data = bytearray()
        while len(data) < byte_count:
            if not (part := connection.recv(byte_count - len(data))):
                raise ConnectionResetError
            data += part
        return data

    try:
        return pickle.loads(receive_bytes(*_SIZE.unpack(receive_bytes(_SIZE.size))))
    except ConnectionError:
        return None


async def read_frame(reader: "asyncio.StreamReader") -> Any:
    """Return None if the connection has closed."""
    try:
        return pickle.loads(await reader.readexactly(*_SIZE.unpack(await reader.readexactly(_SIZE.size))))
    except (ConnectionError, EOFError):
        return None
