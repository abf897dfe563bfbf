"""Calls functions that have a timeout, in child processes that are reused until they crash or time out."""

import asyncio
import pickle
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import FunctionStage
from skyledger.worker.failures import ProcessError
from skyledger.worker.processes import function_server
from skyledger.worker.processes.child import ChildProcess, describe_exit, open_server
from skyledger.worker.results import Results

IMPORT_TIMEOUT_S = 600.0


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

    def read_results(self, log: str) -> Results:
        """Blocks. Raises the function's `ExcludeJob`, or a `ProcessError` for any other exception."""
        path = self.child.directory / function_server.REPLY_NAME
        with path.open("rb") as file:
            reply: Results | Exception = pickle.load(file)
        path.unlink()
        if isinstance(reply, ProcessError) or (isinstance(reply, Results) and reply.failures):
            reply.log = log
        if isinstance(reply, Exception):
            raise reply
        return reply


class FunctionPool:
    """Holds at most one process for each slot, because a call replaces an idle process of another stage."""

    def __init__(self) -> None:
        self._idle_processes: list[_FunctionProcess] = []

    @asynccontextmanager
    async def run_function(
        self, stage: FunctionStage, batch: ImageBatch | PatchBatch
    ) -> AsyncIterator[Callable[[], Results]]:
        """Run `batch` in one call, and yield a blocking function that reads its results."""
        if (process := await self._take_idle_process(stage)) is None:
            process = await _start_process(stage)
            await process.send_request((batch.stage_name, stage.config), IMPORT_TIMEOUT_S, "IMPORT_TIMEOUT_S")
        await process.send_request(batch, stage.config.timeout_s, "timeout_s")
        log = process.child.log.take_text()
        try:
            yield lambda: process.read_results(log)
        except asyncio.CancelledError:  # A thread may still be reading the reply.
            await process.resources.aclose()
            raise
        finally:
            self._idle_processes.append(process)

    async def aclose(self) -> None:
        await asyncio.gather(*(process.resources.aclose() for process in self._idle_processes))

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
        server = open_server(function_server.__name__, stage.config.max_file_bytes)
        child, channel = await stack.enter_async_context(server)
        exit_task = asyncio.create_task(child.wait_for_exit())
        stack.push_async_callback(_cancel_task, exit_task)
        return _FunctionProcess(stage, child, channel, exit_task, stack.pop_all())


async def _cancel_task(task: asyncio.Task[object]) -> None:
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)
