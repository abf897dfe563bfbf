"""Calls functions in child processes that are reused until they crash or time out."""

import asyncio
import os
import pickle
import socket
import sys
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from typing import Any

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import FunctionStage
from skyledger.worker.failures import ProcessError
from skyledger.worker.processes import function_server
from skyledger.worker.processes.child import ChildProcess, describe_exit, open_child
from skyledger.worker.results import Results

IMPORT_TIMEOUT_S = 600.0
# The child has the worker's `sys.path`, so it imports the files whose digest the worker verifies.
_BOOTSTRAP = f"import sys; sys.path[:] = sys.argv[2:]; from {function_server.__name__} import main; main()"


@dataclass(frozen=True, slots=True, eq=False)
class _FunctionProcess:
    stage: FunctionStage
    child: ChildProcess
    channel: socket.socket
    exit_task: asyncio.Task[int]
    resources: AsyncExitStack

    async def send_request(self, request: object, timeout_s: float | None, timeout_name: str) -> None:
        """Wait for the reply. If the process exits or times out, close it and raise `ProcessError`."""
        try:
            await self._exchange_messages(request, timeout_s, timeout_name)
        except BaseException:
            await self.resources.aclose()
            raise

    async def _exchange_messages(self, request: object, timeout_s: float | None, timeout_name: str) -> None:
        config, child = self.stage.config, self.child
        request_path = child.directory / function_server.REQUEST_NAME
        await asyncio.to_thread(lambda: request_path.write_bytes(pickle.dumps(request)))
        self.channel.send(b"\n")
        reply_task = asyncio.create_task(asyncio.get_running_loop().sock_recv(self.channel, 1))
        try:
            async with asyncio.timeout(timeout_s):
                await asyncio.wait([reply_task, self.exit_task], return_when=asyncio.FIRST_COMPLETED)
                if reply_task.done() and not reply_task.exception() and reply_task.result():
                    return
                event = describe_exit(await self.exit_task)
        except TimeoutError:
            event = f"exceeded {timeout_name} = {timeout_s:g}"
        finally:
            await _cancel_task(reply_task)
        raise child.build_error(f"{config.function or config.batch_function} {event}", child.log.take_text())

    def read_reply(self, log: str) -> Results | function_server.SlotsReply:
        """Blocks. Raises the function's `ExcludeJob`, or a `ProcessError` for any other exception."""
        path = self.child.directory / function_server.REPLY_NAME
        with path.open("rb") as file:
            reply: Results | function_server.SlotsReply | Exception = pickle.load(file)
        path.unlink()
        if isinstance(reply, ProcessError) or (isinstance(reply, Results) and reply.failures):
            reply.log = log
        if isinstance(reply, Exception):
            raise reply
        return reply


class FunctionPool:
    """Holds at most one process per concurrent call, since a call replaces an idle one of another stage."""

    def __init__(self) -> None:
        self._idle_processes: list[_FunctionProcess] = []

    @property
    def has_idle_processes(self) -> bool:
        return bool(self._idle_processes)

    @asynccontextmanager
    async def run_function(
        self, name: str, stage: FunctionStage, request: ImageBatch | PatchBatch | function_server.SlotsRequest
    ) -> AsyncIterator[Callable[[], Any]]:
        """Yield a blocking function that reads the reply: `Results` for a batch, or a `SlotsReply`."""
        if (process := await self._take_idle_process(stage)) is None:
            process = await _start_process(stage)
            await process.send_request(
                (name, stage.config, os.getcwd()), IMPORT_TIMEOUT_S, "IMPORT_TIMEOUT_S"
            )
        await process.send_request(request, stage.config.timeout_s, "timeout_s")
        log = process.child.log.take_text()
        try:
            yield lambda: process.read_reply(log)
        except asyncio.CancelledError:  # A thread may still be reading the reply.
            await process.resources.aclose()
            raise
        finally:
            self._idle_processes.append(process)

    async def aclose(self) -> None:
        """End the idle processes. The pool remains usable."""
        processes, self._idle_processes = self._idle_processes, []
        await asyncio.gather(*(process.resources.aclose() for process in processes))

    async def _take_idle_process(self, stage: FunctionStage) -> _FunctionProcess | None:
        for process in reversed(self._idle_processes):
            if process.stage is stage and not process.exit_task.done():
                self._idle_processes.remove(process)
                return process
        if self._idle_processes:
            await self._idle_processes.pop(0).resources.aclose()
        return None


async def _start_process(stage: FunctionStage) -> _FunctionProcess:
    async with AsyncExitStack() as stack:
        channel, child_channel = map(stack.enter_context, socket.socketpair())
        channel.setblocking(False)
        descriptor = child_channel.fileno()
        child = await stack.enter_async_context(open_child(stage.config.max_file_bytes, [descriptor]))
        child_channel.close()
        import_paths = map(os.path.abspath, sys.path)
        child.start_program(
            [sys.executable, "-u", "-X", "faulthandler", "-c", _BOOTSTRAP, str(descriptor), *import_paths]
        )
        exit_task = asyncio.create_task(child.wait_for_exit())
        stack.push_async_callback(_cancel_task, exit_task)
        return _FunctionProcess(stage, child, channel, exit_task, stack.pop_all())


async def _cancel_task(task: asyncio.Task[object]) -> None:
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)
