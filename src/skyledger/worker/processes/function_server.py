"""The main loop of a child process that calls one stage's function for its worker.

The worker first sends a `Setup`, which the child answers with None after the import. Each later message is a
list of `Request`s or a `ReplyBatch`. A `SharedWorkspaceError` in place of a batch voids all running calls.
"""

import asyncio
import contextlib
import os
import pdb
import signal
import time
import traceback
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np
import numpy.random
import uvloop

from skyledger.pipeline import ExcludeJob, ImageBatch, PatchBatch
from skyledger.pipeline.inputs import InputCopies
from skyledger.pipeline.loader import CallStyle, FunctionStage, load_function
from skyledger.plan.arrays import IntArray
from skyledger.specs.pipeline import StageSpec
from skyledger.system.procfs import read_resident_bytes
from skyledger.worker.calls import ResultsCallback, StageJobs
from skyledger.worker.failures import InfrastructureError
from skyledger.worker.function_calls import AsyncCall, BlockingCall, JobHooks
from skyledger.worker.processes.channel import BlockingChannel
from skyledger.worker.processes.memory import PeakMeter
from skyledger.worker.processes.replies import Reply, ReplyBatcher
from skyledger.worker.processes.workspace import SharedWorkspaceError, Workspace
from skyledger.worker.results import Results

# The interval limits the work that concurrent calls lose by sharing a directory.
WORKSPACE_CHECK_INTERVAL_S = 0.1


class Setup(NamedTuple):
    stage_name: str
    config: StageSpec
    is_shared: bool  # Whether the process runs calls concurrently.
    uses_debugger: bool


class Request(NamedTuple):
    call_id: int
    batch: ImageBatch | PatchBatch | None  # None cancels the call of an async function.


class ReplyBatch(NamedTuple):
    replies: list[Reply]
    finished_at: float  # In the machine's monotonic time.
    resident_bytes: int  # The process's memory before the call, if it is not shared.
    is_reusable: bool  # Whether the process may get another call.


def serve_calls(_arguments: list[str], descriptors: list[int]) -> None:
    # A batch system sends SIGTERM to every process of a pilot, and the worker then waits for running jobs.
    signal.signal(signal.SIGTERM, lambda *_: None)
    os.register_at_fork(after_in_child=lambda: signal.signal(signal.SIGTERM, signal.SIG_DFL))
    numpy.random.seed()  # Every child inherits the same state.
    InputCopies.parent_directory = os.path.dirname(os.getcwd())
    channel, workspace = BlockingChannel(descriptors[0]), Workspace()
    setup: Setup = channel.read_message()
    stage = load_function(setup.stage_name, setup.config)
    workspace.start_calls()
    server = _Server(channel, stage, workspace, setup)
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


class _Server(JobHooks):
    def __init__(
        self, channel: BlockingChannel, stage: FunctionStage, workspace: Workspace, setup: Setup
    ) -> None:
        self._channel = channel
        self._stage = stage
        self._workspace = workspace
        self._is_shared = setup.is_shared
        self._uses_debugger = setup.uses_debugger
        self._pid = os.getpid()
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._batcher = ReplyBatcher(self._send_replies)

    def run(self) -> None:
        if self._stage.style is not CallStyle.SYNC:
            uvloop.run(self._serve_concurrent_calls())
        while True:
            for request in self._channel.read_message():
                self._run_blocking_call(*request)

    def _run_blocking_call(self, call_id: int, batch: ImageBatch | PatchBatch) -> None:
        jobs = StageJobs(self._stage, batch, np.arange(len(batch)))
        with self._answer_call(call_id, jobs) as (on_results, unfinished):
            unfinished += BlockingCall(jobs, on_results, self).run()

    async def _serve_concurrent_calls(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_workspace())
            while True:
                self._apply_requests(await self._channel.read_message_when_ready(), tasks)

    def _apply_requests(self, requests: list[Request], tasks: asyncio.TaskGroup) -> None:
        self._batcher.record_request()
        for call_id, batch in requests:
            if batch is not None:
                self._tasks[call_id] = tasks.create_task(self._run_async_call(call_id, batch))
            elif task := self._tasks.pop(call_id, None):
                task.cancel()

    async def _run_async_call(self, call_id: int, batch: ImageBatch | PatchBatch) -> None:
        jobs = StageJobs(self._stage, batch, np.arange(len(batch)))
        with self._answer_call(call_id, jobs) as (on_results, unfinished):
            unfinished += await AsyncCall(jobs, on_results, self).run()
        self._tasks.pop(call_id, None)

    @contextlib.contextmanager
    def _answer_call(self, call_id: int, jobs: StageJobs) -> Iterator[tuple[ResultsCallback, list[IntArray]]]:
        """Yield the call's `on_results`, and a list for the jobs that it leaves unfinished."""
        meter = None if self._is_shared else _CallMeter()
        add_reply = partial(self._add_reply, call_id, time.monotonic(), meter)
        results: list[Results] = []
        unfinished: list[IntArray] = []
        try:
            yield add_reply if jobs.is_generator else results.append, unfinished
        except InfrastructureError as error:
            add_reply(None, [], error)
        else:
            self.end_job()
            add_reply(results[0] if results else None, unfinished)

    def report_error(self, error: BaseException) -> None:
        if not isinstance(error, ExcludeJob):
            traceback.print_exception(error)
            if self._uses_debugger:
                pdb.post_mortem(error.__traceback__)

    def end_job(self) -> bool:
        if os.getpid() != self._pid:  # The function forked, and returned in both processes.
            os._exit(0)
        if self._is_shared:
            return True
        if self._tasks and len(asyncio.all_tasks()) > len(self._tasks) + 1:  # The job left a task running.
            self._workspace.is_reusable = False
        return self._workspace.clean_directory()

    async def _watch_workspace(self) -> None:
        while self._is_shared:
            self._check_shared_workspace()
            await asyncio.sleep(WORKSPACE_CHECK_INTERVAL_S)

    def _check_shared_workspace(self) -> None:
        if self._is_shared and not self._workspace.is_untouched():
            self._channel.send_message(SharedWorkspaceError())

    def _add_reply(
        self,
        call_id: int,
        started_at: float,
        meter: _CallMeter | None,
        results: Results | None,
        unfinished: list[IntArray] | None = None,
        error: InfrastructureError | None = None,
    ) -> None:
        # A generator's yields have no `unfinished`, and its concurrent jobs cannot be measured separately.
        if meter and results and unfinished is not None:
            meter.record_usage(results)
        reply = Reply(call_id, results, unfinished, error)
        if meter:
            self._send_replies([reply], meter.resident_bytes)
        else:
            self._batcher.add_reply(reply, started_at)

    def _send_replies(self, replies: list[Reply], resident_bytes: int = 0) -> None:
        self._check_shared_workspace()
        self._channel.send_message(
            ReplyBatch(replies, time.monotonic(), resident_bytes, self._workspace.is_reusable)
        )
