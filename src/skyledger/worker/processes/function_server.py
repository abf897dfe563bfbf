"""The main loop of a child process that calls one stage's function for its worker.

The worker first sends a `Setup`, which the child answers with None after the import. Each later message is a
`Request` or a `Reply`.
"""

import asyncio
import contextlib
import os
import shutil
import signal
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import numpy.random

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import CallStyle, FunctionStage, load_function
from skyledger.plan.arrays import IntArray
from skyledger.specs.pipeline import StageSpec
from skyledger.system.procfs import read_resident_bytes
from skyledger.worker.calls import StageJobs
from skyledger.worker.function_calls import AsyncCall, BlockingCall
from skyledger.worker.processes.channel import BlockingChannel
from skyledger.worker.processes.memory import PeakMeter
from skyledger.worker.results import Results


class Setup(NamedTuple):
    stage_name: str
    config: StageSpec
    working_directory: str | None  # None for the scratch directory, which is then emptied after each call.


class Request(NamedTuple):
    call_id: int
    batch: ImageBatch | PatchBatch | None  # None cancels the call of an async function.


class Reply(NamedTuple):
    call_id: int
    results: Results | None
    unfinished: list[IntArray] | None  # The return value of `SlotCall.run`. None if more replies follow.
    resident_bytes: int = 0  # Of the process, before the call.


def serve_calls(descriptor: int, _arguments: list[str]) -> None:
    # A batch system sends SIGTERM to every process of a pilot, and the worker then waits for running jobs.
    signal.signal(signal.SIGTERM, lambda *_: None)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    numpy.random.seed()  # Every child inherits the same state.
    channel = BlockingChannel(descriptor)
    setup: Setup = channel.read_message()
    scratch_directory = None if setup.working_directory else os.getcwd()
    if setup.working_directory:
        os.chdir(setup.working_directory)
        os.environ["PWD"] = setup.working_directory
    server = _Server(channel, load_function(setup.stage_name, setup.config), scratch_directory)
    channel.send_message(None)
    with contextlib.suppress(EOFError, ConnectionError):
        server.run()


class _CallMeter:
    def __init__(self) -> None:
        self.resident_bytes = read_resident_bytes(os.getpid())
        self._peak = PeakMeter()
        self._started_at = time.monotonic()

    def record_usage(self, results: Results) -> None:
        results.duration_s = (time.monotonic() - self._started_at) / len(results.indexes)
        results.peak_memory_mib = self._peak.read_peak_mib()


class _Server:
    def __init__(self, channel: BlockingChannel, stage: FunctionStage, scratch_directory: str | None) -> None:
        self._channel = channel
        self._stage = stage
        self._scratch_directory = scratch_directory
        self._pid = os.getpid()
        self._temporary_directory = Path(os.environ["TMPDIR"]).resolve()
        self._tasks: dict[int, asyncio.Task[None]] = {}

    def run(self) -> None:
        if self._stage.style is not CallStyle.SYNC:
            asyncio.run(self._serve_concurrent_calls())
        while True:
            self._run_blocking_call(*self._channel.read_message())

    def _run_blocking_call(self, call_id: int, batch: ImageBatch | PatchBatch) -> None:
        meter = _CallMeter()
        results: list[Results] = []
        call = BlockingCall(StageJobs(self._stage, batch, np.arange(len(batch))), results.append)
        self._end_call(call_id, results, call.run(), meter, call)

    async def _serve_concurrent_calls(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                call_id, batch = await self._channel.read_message_when_ready()
                if batch is not None:
                    self._tasks[call_id] = tasks.create_task(self._run_async_call(call_id, batch))
                elif task := self._tasks.pop(call_id, None):
                    task.cancel()
                del batch  # It keeps the file of its inputs open.

    async def _run_async_call(self, call_id: int, batch: ImageBatch | PatchBatch) -> None:
        def send_results(item: Results) -> None:
            self._channel.send_message(Reply(call_id, item, None))

        meter = _CallMeter()
        results: list[Results] = []
        jobs = StageJobs(self._stage, batch, np.arange(len(batch)))
        call = AsyncCall(jobs, send_results if jobs.is_generator else results.append)
        self._end_call(call_id, results, await call.run(), meter, call)
        self._tasks.pop(call_id, None)

    def _end_call(
        self,
        call_id: int,
        results: list[Results],
        unfinished: list[IntArray],
        meter: _CallMeter,
        call: BlockingCall | AsyncCall,
    ) -> None:
        if os.getpid() != self._pid:  # The function forked, and returned in both processes.
            os._exit(0)
        if results and not self._stage.is_cooperative:  # Concurrent calls cannot be told apart.
            meter.record_usage(results[0])
        if isinstance(batch := call.group.batch, PatchBatch):
            batch.inputs[0].remove_copies()
        for path in call.output_paths:
            if path.parent.resolve().is_relative_to(self._temporary_directory):
                with contextlib.suppress(OSError):
                    path.unlink()
        if self._scratch_directory:
            shutil.rmtree(self._scratch_directory, ignore_errors=True)
            os.makedirs(self._scratch_directory, exist_ok=True)
            os.chdir(self._scratch_directory)
        self._channel.send_message(
            Reply(call_id, results[0] if results else None, unfinished, meter.resident_bytes)
        )
