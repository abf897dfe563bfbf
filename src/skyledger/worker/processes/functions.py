"""The worker's side of `function_server`: one child process that calls a stage's function."""

import asyncio
import contextlib
import itertools
import os
import pickle
import socket
import sys
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import Pipeline
from skyledger.pipeline.versions import CodeMismatchError
from skyledger.plan.arrays import IntArray
from skyledger.system.errors import find_first_error
from skyledger.worker.calls import ResultsCallback
from skyledger.worker.failures import ProcessError
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.child import ChildProcess, ForkServer, describe_exit
from skyledger.worker.processes.function_server import LENGTH_BYTES, Reply, Request, Setup, encode_message

IMPORT_TIMEOUT_S = 600.0
# A process is replaced once its memory between calls exceeds twice that after its first call, plus this.
MAX_LEAKED_BYTES = 512 << 20


class ProcessContext(NamedTuple):
    fork_server: ForkServer
    outbox: Outbox
    tasks: asyncio.TaskGroup


class ProcessKey(NamedTuple):
    """Calls with equal keys can use the same process."""

    pipeline: Pipeline
    stage_name: str


class _PendingCall(NamedTuple):
    on_results: ResultsCallback
    unfinished: asyncio.Future[list[IntArray]]


class FunctionProcess:
    """Calls `on_idle` whenever its last call ends. It starts once it has entered `limit`."""

    def __init__(
        self,
        context: ProcessContext,
        key: ProcessKey,
        on_idle: Callable[["FunctionProcess"], None],
        limit: AbstractAsyncContextManager[None] | None = None,
    ) -> None:
        self.key = key
        self.is_open = True
        self.is_leaking = False
        self.job_count = 0  # Of all its calls so far.
        self._context = context
        self._config = key.pipeline.stages[key.stage_name].config
        self._on_idle = on_idle
        self._call_ids = itertools.count()
        self._calls: dict[int, _PendingCall] = {}
        self._requests = asyncio.Queue[Request]()  # The slots of its calls bound it.
        self._deadline = asyncio.timeout(None)
        self._baseline_bytes = 0
        self._task = context.tasks.create_task(self._run(limit or contextlib.nullcontext()))

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            if not self._task.cancelling():  # A second cancellation would interrupt its cleanup.
                self._task.cancel()

    async def run_call(self, batch: ImageBatch | PatchBatch, on_results: ResultsCallback) -> list[IntArray]:
        """Return and raise as `SlotCall.run`. Raises `ProcessError` if the process exits or times out."""
        assert self.is_open
        call_id, unfinished = next(self._call_ids), asyncio.Future[list[IntArray]]()
        self._calls[call_id] = _PendingCall(on_results, unfinished)
        self.job_count += len(batch)
        self._requests.put_nowait(Request(call_id, batch))
        try:
            return await unfinished
        except asyncio.CancelledError:
            if self._calls.pop(call_id, None):
                self._requests.put_nowait(Request(call_id, None))
                if not self._calls:
                    self.close()  # Nothing else interrupts a function that blocks.
            raise

    async def _run(self, limit: AbstractAsyncContextManager[None]) -> None:
        async with limit, contextlib.AsyncExitStack() as stack:
            try:
                await self._run_child(stack)
            except* (ProcessError, CodeMismatchError, OSError) as errors:
                self.is_open = False
                for call in self._calls.values():
                    if not call.unfinished.done():
                        call.unfinished.set_exception(find_first_error(errors))

    async def _run_child(self, stack: contextlib.AsyncExitStack) -> None:
        channel, child_channel = map(stack.enter_context, socket.socketpair())
        child = await stack.enter_async_context(self._context.fork_server.open_child(child_channel))
        child_channel.close()
        child.start_program([], self._config.max_file_bytes)
        reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=channel.detach()))
        stack.callback(writer.close)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange_messages(child, reader, writer, tasks))
            raise self._build_error(child, describe_exit(await child.wait_for_exit()))

    def _build_error(self, child: ChildProcess, event: str) -> ProcessError:
        name = self._config.function or self._config.batch_function
        return child.build_error(f"{name} {event}", child.log.take_text())

    async def _exchange_messages(
        self,
        child: ChildProcess,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        tasks: asyncio.TaskGroup,
    ) -> None:
        config, limit = self._config, f"IMPORT_TIMEOUT_S = {IMPORT_TIMEOUT_S:g}"
        setup = Setup(self.key.stage_name, config, None if config.timeout_s else os.getcwd())
        try:
            _write_message(writer, setup)
            async with asyncio.timeout(IMPORT_TIMEOUT_S), _block_on_disconnect():
                await reader.readexactly(await _read_length(reader))
            await self._verify_code()
            tasks.create_task(self._send_requests(writer))
            limit = f"timeout_s = {config.timeout_s or 0:g}"
            async with self._deadline, _block_on_disconnect():
                while True:
                    await self._receive_reply(child, reader)
        except TimeoutError:
            raise self._build_error(child, f"exceeded {limit}") from None

    async def _send_requests(self, writer: asyncio.StreamWriter) -> None:
        while True:
            _write_message(writer, await self._requests.get())
            if self._config.timeout_s:
                self._deadline.reschedule(asyncio.get_running_loop().time() + self._config.timeout_s)

    async def _receive_reply(self, child: ChildProcess, reader: asyncio.StreamReader) -> None:
        byte_count = await _read_length(reader)
        self._deadline.reschedule(None)
        if self._config.timeout_s:
            await self._verify_code()
        async with self._context.outbox.reserve_capacity(byte_count):
            self._accept_reply(pickle.loads(await reader.readexactly(byte_count)), child.log.take_text())

    def _accept_reply(self, reply: Reply, log: str) -> None:
        if not self._config.timeout_s:
            sys.stderr.write(log)
        if (call := self._calls.get(reply.call_id)) is None or call.unfinished.done():
            return
        if reply.unfinished is not None:
            self._calls.pop(reply.call_id).unfinished.set_result(reply.unfinished)
            if reply.call_id <= 1:
                self._baseline_bytes = reply.resident_bytes
            self.is_leaking = reply.resident_bytes > 2 * self._baseline_bytes + MAX_LEAKED_BYTES
            if not self._calls:
                self._on_idle(self)
        if reply.results is not None:
            reply.results.log = log if reply.results.failures else ""
            call.on_results(reply.results)

    async def _verify_code(self) -> None:
        await asyncio.to_thread(self.key.pipeline.code.verify_digest)


@contextlib.asynccontextmanager
async def _block_on_disconnect() -> AsyncIterator[None]:
    """After a broken connection, the exit code or else a timeout gives the cause."""
    try:
        yield
    except (ConnectionError, EOFError):
        await asyncio.Future()


def _write_message(writer: asyncio.StreamWriter, value: object) -> None:
    if not writer.is_closing():
        writer.writelines(encode_message(value))


async def _read_length(reader: asyncio.StreamReader) -> int:
    return int.from_bytes(await reader.readexactly(LENGTH_BYTES))
