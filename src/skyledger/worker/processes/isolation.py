"""Runs functions without `timeout_s` in child processes, for leases that may crash the worker.

Such calls share one process, so that a preemption costs little. Only the jobs that a crash of that process
interrupts get processes of their own, in which they are bisected.
"""

import asyncio
import contextlib
import itertools
import os
import socket
from collections.abc import Callable

import numpy as np

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import CallStyle, FunctionStage, Pipeline
from skyledger.pipeline.versions import CodeMismatchError
from skyledger.plan.arrays import IntArray
from skyledger.system.errors import find_first_error
from skyledger.worker.calls import Call, JobGroup, ResultsCallback
from skyledger.worker.failures import ProcessError
from skyledger.worker.processes import call_server
from skyledger.worker.processes.call_server import encode_message, read_message
from skyledger.worker.processes.child import ChildProcess, describe_exit, open_server
from skyledger.worker.processes.functions import IMPORT_TIMEOUT_S
from skyledger.worker.results import Results

IDLE_CHECK_INTERVAL_S = 5.0


class CallProcess:
    """The worker's side of `call_server`. It closes itself when it has no calls."""

    def __init__(self, pipeline: Pipeline, stage_name: str, tasks: asyncio.TaskGroup) -> None:
        self.is_open = True
        self._error: BaseException | None = None
        self._code = pipeline.code
        self._stage_name = stage_name
        self._config = pipeline.stages[stage_name].config
        self._call_ids = itertools.count()
        self._has_new_call = False
        # The slots of its calls bound these queues.
        self._requests = asyncio.Queue[bytes]()
        self._replies: dict[int, asyncio.Queue[Results | list[IntArray] | BaseException]] = {}
        self._task = tasks.create_task(self._run())

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            self._task.cancel()

    async def run_call(
        self, batch: ImageBatch | PatchBatch, on_results: Callable[[Results], None]
    ) -> list[IntArray]:
        """Return as `Call.run`. Raises `ProcessError` if the process exits, or as `ProcessCall.run`."""
        if self._error is not None:
            raise self._error
        if not self.is_open:
            return [np.arange(len(batch))]
        call_id, self._has_new_call = next(self._call_ids), True
        replies = self._replies[call_id] = asyncio.Queue()
        try:
            self._requests.put_nowait(await asyncio.to_thread(encode_message, (call_id, batch)))
            while isinstance(reply := await replies.get(), Results):
                on_results(reply)
        except asyncio.CancelledError:
            self._requests.put_nowait(encode_message((call_id, None)))
            raise
        finally:
            del self._replies[call_id]
        if isinstance(reply, BaseException):
            raise reply
        return reply

    async def _run(self) -> None:
        try:
            async with (
                open_server(call_server.__name__, self._config.max_file_bytes) as (child, channel),
                asyncio.TaskGroup() as tasks,
            ):
                tasks.create_task(self._exchange_messages(child, channel, tasks))
                tasks.create_task(self._close_when_idle())
                raise self._build_error(child, describe_exit(await child.wait_for_exit()))
        except* (ProcessError, CodeMismatchError, OSError) as errors:
            self.is_open, self._error = False, find_first_error(errors)
            for replies in self._replies.values():
                replies.put_nowait(self._error)

    def _build_error(self, child: ChildProcess, event: str) -> ProcessError:
        name = self._config.function or self._config.batch_function
        return child.build_error(f"{name} {event}", child.log.take_text())

    async def _exchange_messages(
        self, child: ChildProcess, channel: socket.socket, tasks: asyncio.TaskGroup
    ) -> None:
        reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=channel.detach()))
        # After a broken connection, the exit code gives the cause.
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, EOFError):
            writer.write(encode_message((self._stage_name, self._config, os.getcwd())))
            try:
                async with asyncio.timeout(IMPORT_TIMEOUT_S):  # `wait_for` can swallow a cancellation.
                    await read_message(reader)
            except TimeoutError:
                raise self._build_error(child, f"exceeded IMPORT_TIMEOUT_S = {IMPORT_TIMEOUT_S:g}") from None
            await asyncio.to_thread(self._code.verify_digest)
            tasks.create_task(self._send_requests(writer))
            while True:
                call_id, reply = await read_message(reader)
                if call_id in self._replies:
                    self._replies[call_id].put_nowait(reply)

    async def _send_requests(self, writer: asyncio.StreamWriter) -> None:
        while (request := await self._requests.get()) and not writer.is_closing():
            writer.write(request)

    async def _close_when_idle(self) -> None:
        while self._replies or self._has_new_call:
            self._has_new_call = False
            await asyncio.sleep(IDLE_CHECK_INTERVAL_S)
        self.close()


class SharedCall(Call):
    """Takes the place of a `FunctionCall`. A crash fails no job, since another call may have caused it."""

    def __init__(self, group: JobGroup, process: CallProcess, on_results: ResultsCallback) -> None:
        super().__init__(group, on_results)
        assert isinstance(group.stage, FunctionStage)
        self.is_cancellable = group.stage.style is not CallStyle.SYNC
        self._code = group.pipeline.code
        self._process = process

    async def run(self) -> list[IntArray]:
        try:
            return await self._run_rows(np.arange(len(self.group.indexes)))
        except ProcessError:
            self.has_crashed = True
            return self.list_pending_jobs()

    async def _run_rows(self, rows: IntArray) -> list[IntArray]:
        def emit_results(results: Results) -> None:
            self._is_pending[rows[results.indexes]] = False
            results.indexes = indexes[results.indexes]
            self._on_results(self, results)

        indexes = self.group.indexes[rows]
        unfinished = await self._process.run_call(self.group.batch.select_jobs(indexes), emit_results)
        return [indexes[item] for item in unfinished]


class BisectingCall(SharedCall):
    """Has `process` to itself, and makes the concurrent calls of `slot_count` slots in it."""

    def __init__(
        self, group: JobGroup, slot_count: int, process: CallProcess, on_results: ResultsCallback
    ) -> None:
        super().__init__(group, process, on_results)
        self.slot_count, self.is_cancellable = slot_count, True

    async def run(self) -> list[IntArray]:
        rows = np.arange(len(self.group.indexes))
        parts = np.array_split(rows, 1 if self.is_generator else self.slot_count)
        try:
            return list(itertools.chain(*await asyncio.gather(*map(self._run_rows, parts))))
        except ProcessError as error:
            await asyncio.to_thread(self._code.verify_digest)  # Changed code may have failed to import.
            self.has_crashed = True
            return self._isolate_error(error)
        finally:
            self._process.close()
