"""The worker's side of `supervisor`: one program, with its directory and its log."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from skyledger.worker.failures import ProcessError
from skyledger.worker.processes import supervisor
from skyledger.worker.processes.logs import LogCapture

CLEANUP_TIMEOUT_S = 60.0  # A process in uninterruptible I/O cannot be killed; its supervisor keeps trying.


@dataclass(frozen=True, slots=True)
class ChildProcess:
    directory: Path
    log: LogCapture
    _reader: asyncio.StreamReader
    _writer: asyncio.StreamWriter

    @property
    def scratch_directory(self) -> Path:
        return self.directory / supervisor.SCRATCH_NAME

    def start_program(self, arguments: Sequence[str]) -> None:
        self._writer.write(json.dumps(arguments).encode() + b"\n")

    async def wait_for_exit(self) -> int:
        """Return the exit code, or the negated number of the signal that killed the program."""
        # If the supervisor dies, the kernel kills the program.
        return int(await self._reader.readline() or -signal.SIGKILL)

    def build_error(self, cause: str, log: str) -> ProcessError:
        """Failures are grouped by their message, so it omits the directory's random name."""
        return ProcessError(f"{cause}\n{log}".replace(f"{self.directory}/", ""), log)


def describe_exit(exit_code: int) -> str:
    if exit_code >= 0:
        return f"exited with code {exit_code}"
    return f"was killed by signal {-exit_code} ({signal.strsignal(-exit_code)})"


@contextlib.asynccontextmanager
async def open_child(max_file_bytes: int, descriptors: Sequence[int] = ()) -> AsyncIterator[ChildProcess]:
    """On exit, the program and its descendants are dead and its directory is removed. Raises `OSError`."""
    async with contextlib.AsyncExitStack() as stack:
        connection, supervisor_connection = map(stack.enter_context, socket.socketpair())
        reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=connection.detach()))
        stack.callback(writer.close)
        log_reader, log_writer = os.pipe()
        log = stack.enter_context(contextlib.closing(LogCapture(log_reader)))
        # An asyncio subprocess would be killed with its transport, before it has cleaned up.
        with supervisor_connection, open(log_writer, "wb") as log_file:
            process = subprocess.Popen(
                [sys.executable, "-I", "-S", supervisor.__file__, tempfile.gettempdir(), str(max_file_bytes)],
                stdin=supervisor_connection.fileno(),
                stdout=log_file,
                stderr=log_file,
                pass_fds=descriptors,
                start_new_session=True,
            )
        removal = await stack.enter_async_context(contextlib.AsyncExitStack())
        stack.push_async_callback(_stop_supervisor, process, reader, writer)
        if not (line := await reader.readline()):
            raise OSError(f"cannot create a job directory: {log.take_text()}")
        directory = Path(json.loads(line))
        # The directory is still there only if the supervisor was killed.
        removal.push_async_callback(asyncio.to_thread, shutil.rmtree, directory, ignore_errors=True)
        yield ChildProcess(directory, log, reader, writer)


@contextlib.asynccontextmanager
async def open_server(module: str, max_file_bytes: int) -> AsyncIterator[tuple[ChildProcess, socket.socket]]:
    """Run `main` of `module` in a child. Its `sys.argv[1]` is the other end of the yielded socket."""
    async with contextlib.AsyncExitStack() as stack:
        channel, child_channel = map(stack.enter_context, socket.socketpair())
        channel.setblocking(False)
        descriptor = child_channel.fileno()
        child = await stack.enter_async_context(open_child(max_file_bytes, [descriptor]))
        child_channel.close()
        # The child has the worker's `sys.path`, so it imports the files whose digest the worker verifies.
        script = f"import sys; sys.path[:] = sys.argv[2:]; from {module} import main; main()"
        import_paths = map(os.path.abspath, sys.path)
        child.start_program(
            [sys.executable, "-u", "-X", "faulthandler", "-c", script, str(descriptor), *import_paths]
        )
        yield child, channel


async def _stop_supervisor(
    process: subprocess.Popen[bytes], reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.suppress(OSError):  # This includes TimeoutError.
        async with asyncio.timeout(CLEANUP_TIMEOUT_S):
            if not writer.is_closing():
                writer.write_eof()
            await reader.read()
            await asyncio.to_thread(process.wait)
