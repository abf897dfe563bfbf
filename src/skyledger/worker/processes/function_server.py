"""The main loop of a child process that calls one stage's function for its worker.

The worker first sends a `Setup`, and the child answers whether the import has had a subprocess. Each later
message is a list of `Request`s or a `ReplyBatch`. Alternatively, the worker sends only an `Inspection`.
A `SharedWorkspaceError` or an `InputUnavailableError` in place of a batch voids all running calls.
"""

import asyncio
import contextlib
import importlib
import os
import pdb
import sys
import time
import traceback
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np
import numpy.random

from skyledger.pipeline import ExcludeJob
from skyledger.pipeline.columns import InputUnavailableError
from skyledger.pipeline.inputs import InputCopies
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.loader import CallStyle, FunctionStage, load_function
from skyledger.specs.pipeline import StageSpec
from skyledger.system.errors import InputError
from skyledger.system.process import restore_interpreter_defaults
from skyledger.system.procfs import read_resident_bytes
from skyledger.tables.range_indexes import install_row_digests
from skyledger.worker.calls import StageJobs
from skyledger.worker.failures import InfrastructureError
from skyledger.worker.function_calls import FunctionCall, JobHooks
from skyledger.worker.processes.channel import BlockingChannel
from skyledger.worker.processes.import_state import ImportState, read_global_generators
from skyledger.worker.processes.job_forks import JobForker
from skyledger.worker.processes.launches import Launch
from skyledger.worker.processes.memory import PeakMeter
from skyledger.worker.processes.replies import Reply, ReplyBatcher
from skyledger.worker.processes.sigterm import install_sigterm_handler
from skyledger.worker.processes.stateless import is_stateless
from skyledger.worker.processes.workspace import SharedWorkspaceError, Workspace, read_process_settings
from skyledger.worker.results import Results

CONVERSION_LIBRARY = "pandas"  # pyarrow imports it, if it is installed, when a job first builds an array.
# The interval limits the work that concurrent calls lose by sharing a directory.
WORKSPACE_CHECK_INTERVAL_S = 0.1


class Setup(NamedTuple):
    stage_name: str
    config: StageSpec
    is_shared: bool = False  # Whether the process runs calls concurrently.
    uses_debugger: bool = False
    isolates_calls: bool = False  # Whether each call starts from the state after the import.
    imports_pandas: bool = False  # Each fork would otherwise repeat the import of `CONVERSION_LIBRARY`.


class Inspection(NamedTuple):
    """The reply is the first stage's `InputError`, or a `FunctionStage` for each stage that has none."""

    configs: dict[str, StageSpec]  # By stage name. They have one module.


class Request(NamedTuple):
    call_id: int
    batch: Batch | None  # None cancels the call of an async function.
    keeps_fork: bool = False  # Whether the fork of this call also runs all later ones.


class ReplyBatch(NamedTuple):
    replies: list[Reply]
    resident_bytes: int  # The process's memory before the call, if it is not shared.
    is_reusable: bool  # Whether the process may get another call.
    import_cause: str  # Why the next job needs a new import, if a fork could not isolate it.
    has_imported_pandas: bool  # Whether a fork did.
    # Since the previous batch: whether a job had a subprocess, and whether this process got SIGTERM.
    has_subprocess: bool
    has_sigterm: bool


def serve_calls(_launch: Launch, descriptors: list[int]) -> None:
    channel, workspace = BlockingChannel(descriptors[0]), Workspace()
    restore_interpreter_defaults()
    install_sigterm_handler(workspace.record_sigterm)
    numpy.random.seed()  # Every child inherits the same state.
    InputCopies.parent_directory = os.path.dirname(os.getcwd())
    setup: Setup | Inspection = channel.read_message()
    if isinstance(setup, Inspection):
        channel.send_message(_inspect_stages(setup.configs, workspace))
        return
    if setup.config.inputs:
        install_row_digests()
    import_state = ImportState()
    stage = load_function(setup.stage_name, setup.config)
    if setup.imports_pandas:
        with contextlib.suppress(ImportError):
            importlib.import_module(CONVERSION_LIBRARY)
    workspace.start_calls()
    server = _Server(channel, stage, workspace, import_state, setup)
    workspace.reset_child_usage()  # `find_fork_problem` may have forked.
    channel.send_message(workspace.has_import_subprocess)
    with contextlib.suppress(EOFError, ConnectionError):
        server.run()


def _inspect_stages(
    configs: dict[str, StageSpec], workspace: Workspace
) -> dict[str, FunctionStage] | InputError:
    settings, stages = read_process_settings(), dict[str, FunctionStage]()
    generator_states = read_global_generators()
    for name, config in configs.items():
        try:
            stages[name] = load_function(name, config)
        except InputError as error:
            if not stages:
                return error
    has_side_effects = read_process_settings() != settings
    workspace.start_calls()
    has_side_effects |= not workspace.is_reusable
    if not all(config.checks_exit_codes for config in configs.values()):
        has_side_effects |= workspace.has_import_subprocess  # A worker cannot trace its own subprocesses.
    has_seed = read_global_generators() != generator_states  # Each isolated job would draw the same numbers.
    return {
        name: replace(
            stage,
            function=None,
            has_import_side_effects=has_side_effects,
            is_stateless=not has_seed and is_stateless(stage.function),
        )
        for name, stage in stages.items()
    }


class _CallMeter:
    def __init__(self, is_fork: bool) -> None:
        self.resident_bytes = 0 if is_fork else read_resident_bytes(os.getpid())  # A fork leaks nothing.
        self._peak = PeakMeter(is_fork)
        self._started_at = time.monotonic()

    def record_usage(self, results: Results) -> None:
        results.duration_s = (time.monotonic() - self._started_at) / len(results.indexes)
        results.peak_memory_mib = self._peak.read_peak_mib()


class _Server(JobHooks):
    def __init__(
        self,
        channel: BlockingChannel,
        stage: FunctionStage,
        workspace: Workspace,
        import_state: ImportState,
        setup: Setup,
    ) -> None:
        self._channel = channel
        self._stage = stage
        self._workspace = workspace
        self._import_state = import_state
        self._isolates_calls = setup.isolates_calls
        self._import_cause = ""
        if setup.isolates_calls:
            problem = import_state.find_fork_problem() if workspace.is_reusable else "a file or a process"
            self._import_cause = problem and f"the import leaves {problem}"
        self._forker = JobForker() if setup.isolates_calls and not self._import_cause else None
        self._had_pandas = CONVERSION_LIBRARY in sys.modules
        self._is_shared = setup.is_shared
        self._uses_debugger = setup.uses_debugger
        self._pid = os.getpid()
        self._tasks: dict[int, asyncio.Task[None]] = {}
        self._batcher = ReplyBatcher(self._send_replies)
        self._has_unavailable_input = False
        if not (setup.isolates_calls or setup.config.is_builtin):
            InputUnavailableError.on_error = partial(setattr, self, "_has_unavailable_input", True)

    def run(self) -> None:
        """uvloop would set up an `io_uring`, which no tracer can observe."""
        if self._stage.style is not CallStyle.SYNC and not self._forker:
            asyncio.run(self._serve_concurrent_calls())
        while True:
            self._serve_requests(self._channel.read_message())

    def _serve_requests(self, requests: list[Request]) -> None:
        for call_id, batch, keeps_fork in requests:
            if batch is None:  # The worker is about to end this process.
                continue
            if self._forker:
                self._forker.run_job(partial(self._run_forked_call, call_id, batch, keeps_fork))
            else:
                self._run_blocking_call(call_id, batch)

    def _run_blocking_call(self, call_id: int, batch: Batch) -> None:
        with contextlib.suppress(StopIteration):  # The function may start its own event loop.
            self._run_call(call_id, batch).send(None)

    def _run_forked_call(self, call_id: int, batch: Batch, keeps_fork: bool) -> None:
        async def run_async_call(forker: JobForker) -> None:
            self._tasks[call_id] = task = asyncio.create_task(self._run_call(call_id, batch))
            await task
            forker.exit_job()  # Closing the event loop would wait for the job's other tasks and threads.

        forker, self._pid = self._forker, os.getpid()
        assert forker is not None
        self._workspace.start_fork()
        self._import_state.prepare_job()
        if self._stage.style is not CallStyle.SYNC:
            asyncio.run(run_async_call(forker))
        self._run_blocking_call(call_id, batch)
        if keeps_fork:
            self._forker = None
            with contextlib.suppress(EOFError, ConnectionError):
                self.run()
        forker.exit_job()

    async def _serve_concurrent_calls(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_workspace())
            try:
                while True:
                    self._apply_requests(await self._channel.read_message_when_ready(), tasks)
            finally:
                self._tasks.clear()  # `tasks` cancels them.

    def _apply_requests(self, requests: list[Request], tasks: asyncio.TaskGroup) -> None:
        self._batcher.record_request()
        for call_id, batch, _ in requests:
            if batch is not None:
                self._tasks[call_id] = tasks.create_task(self._run_call(call_id, batch))
            elif task := self._tasks.pop(call_id, None):
                task.cancel()

    async def _run_call(self, call_id: int, batch: Batch) -> None:
        def add_reply(reply: Reply) -> None:
            if meter:
                self._send_replies([reply], meter.resident_bytes)
            else:
                self._batcher.add_reply(reply, started_at)

        def accept_results(results: Results) -> None:
            if jobs.is_generator:
                add_reply(Reply(call_id, results))
            else:
                final_results.append(results)

        jobs, started_at = StageJobs(self._stage, batch, np.arange(len(batch))), time.monotonic()
        meter = None if self._is_shared else _CallMeter(self._forker is not None)
        final_results: list[Results] = []
        try:
            unfinished = await FunctionCall(jobs, accept_results, self).run()
            reply = Reply(call_id, final_results[0] if final_results else None, unfinished)
        except InfrastructureError as error:
            reply = Reply(call_id, None, [], error)
        self._clean_process()
        if meter and reply.results:  # A generator's concurrent jobs cannot be measured separately.
            meter.record_usage(reply.results)
        add_reply(reply)
        self._tasks.pop(call_id, None)

    def report_error(self, error: BaseException) -> None:
        if not isinstance(error, ExcludeJob):
            traceback.print_exception(error)
            if self._uses_debugger:
                pdb.post_mortem(error.__traceback__)

    def is_cancelled(self) -> bool:
        """A job may cancel its own task, which then is still in `_tasks`."""
        return asyncio.current_task() not in self._tasks.values()

    def check_outcome(self) -> None:
        self._exit_if_forked()
        self._workspace.check_faults()

    def _exit_if_forked(self) -> None:
        if os.getpid() != self._pid:  # The function forked, and returned in both processes.
            os._exit(0)

    def end_job(self) -> bool:
        """An isolated call has one job, and `_run_call` cleans up after it."""
        return not self._isolates_calls and self._clean_process()

    def _clean_process(self) -> bool:
        """Return whether another job may run in it."""
        self._exit_if_forked()
        if self._is_shared:
            return True
        if self._tasks and len(asyncio.all_tasks()) > len(self._tasks) + 1:  # The job left a task running.
            self._workspace.is_reusable = False
        return self._workspace.clean_directory()

    async def _watch_workspace(self) -> None:
        while self._is_shared:
            self._check_shared_state()
            await asyncio.sleep(WORKSPACE_CHECK_INTERVAL_S)

    def _check_shared_state(self) -> None:
        if self._is_shared and not self._workspace.is_untouched():
            self._channel.send_message(SharedWorkspaceError())
        elif self._has_unavailable_input:
            self._channel.send_message(InputUnavailableError())

    def _send_replies(self, replies: list[Reply], resident_bytes: int = 0) -> None:
        self._check_shared_state()
        cause = self._import_cause
        if self._forker and self._import_state.has_used_generator(self._workspace.has_subprocess):
            cause = "a job or its subprocess may have drawn from a random generator of the import"
        has_imported_pandas = (
            bool(self._forker) and not self._had_pandas and CONVERSION_LIBRARY in sys.modules
        )
        is_reusable = self._workspace.is_reusable and not cause and not has_imported_pandas
        if self._isolates_calls or not (is_reusable or self._is_shared):
            self._import_state.flush_files()
        workspace = self._workspace
        signal_state = workspace.has_subprocess, workspace.has_sigterm
        workspace.has_subprocess = workspace.has_sigterm = False
        self._channel.send_message(
            ReplyBatch(replies, resident_bytes, is_reusable, cause, has_imported_pandas, *signal_state)
        )
