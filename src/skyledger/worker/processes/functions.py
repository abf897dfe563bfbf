"""The worker's side of `function_server`: one child process that calls a stage's function."""

import asyncio
import contextlib
import itertools
import logging
import socket
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import NamedTuple

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.pipeline.columns import InputUnavailableError
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.loader import CallStyle, FunctionStage, Pipeline
from skyledger.plan.arrays import IntArray
from skyledger.protocol.resources import Resources
from skyledger.software.observations import Observation, merge_observations
from skyledger.system.errors import find_first_error
from skyledger.worker.calls import ResultsCallback
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError, ProcessError
from skyledger.worker.observers import (
    Layers,
    attach_observations,
    get_signal_check,
    get_tracing_context,
    list_input_paths,
)
from skyledger.worker.processes.channel import AsyncChannel
from skyledger.worker.processes.child import ChildProcess, ForkServer, FunctionProgram
from skyledger.worker.processes.fork_reuse import ForkReuse
from skyledger.worker.processes.function_server import ReplyBatch, Request, Setup
from skyledger.worker.processes.launches import Report
from skyledger.worker.processes.output_memory import check_output_size
from skyledger.worker.processes.preloading import IMPORT_TIMEOUT_S
from skyledger.worker.processes.replies import Reply
from skyledger.worker.processes.shared_inputs import SharedInputMonitor
from skyledger.worker.processes.signals import build_sigterm_error, check_outside_signals
from skyledger.worker.processes.space import SpaceMonitor
from skyledger.worker.processes.timeouts import JobTimeout, limit_running_time
from skyledger.worker.processes.workspace import SharedWorkspaceError

logger = logging.getLogger(__name__)

# A process is replaced once its memory between calls exceeds twice that after its first call, plus this.
MAX_LEAKED_BYTES = 512 << 20
MAX_LEAKED_SHARE = 0.1  # A fraction of the process's memory limit, if there is one.
MAX_REQUESTS_PER_WRITE = 32
_NO_FACTS = Observation({})
_VOIDING_ERRORS = SharedWorkspaceError, InputUnavailableError  # The child sends these.

# Waits until outputs of the given size may be loaded, and counts them while they are.
ReserveCapacity = Callable[[int], AbstractAsyncContextManager[object]]
ReplyCheck = Callable[[Reply], Awaitable[None]]


class ProcessContext(NamedTuple):
    fork_server: ForkServer
    reserve_capacity: ReserveCapacity
    tasks: asyncio.TaskGroup
    slot_count: int
    keeps_logs: bool  # Whether the results of a successful command have its log.
    is_draining: asyncio.Event
    space_monitor: SpaceMonitor
    # By pipeline version and stage name: the stages that a fork cannot isolate, and those that use pandas.
    reimported_stages: set[tuple[str, str]]
    pandas_stages: set[tuple[str, str]]


class ProcessKey(NamedTuple):
    """Calls with equal keys can use the same process."""

    pipeline: Pipeline
    stage_name: str
    resources: Resources
    is_shared: bool  # Whether the calls are concurrent.


class _PendingCall(NamedTuple):
    check_reply: ReplyCheck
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
        self.is_reusable = True
        self.is_outdated = False  # Whether an external input has changed since one of its jobs got it.
        self.job_count = 0  # The total over the process's calls so far.
        # What its server, its import and its jobs have read. The last starts anew with each isolated call.
        self.layers: Layers = ()
        self._context = context
        self._tracing_context = get_tracing_context(key.pipeline, key.stage_name)
        self._signal_check = get_signal_check(key.pipeline, key.stage_name)
        self._is_traced = bool(self._tracing_context) or self._signal_check.needs_tracer
        stage = key.pipeline.stages[key.stage_name]
        assert isinstance(stage, FunctionStage)
        self._isolates_calls = not (
            stage.config.shares_module_state
            or key.is_shared
            or stage.can_run_in_worker
            or stage.config.is_builtin
        )
        can_keep_fork = self._isolates_calls and stage.is_stateless and stage.style is CallStyle.SYNC
        self._fork_reuse = ForkReuse() if can_keep_fork else None
        self._signal_names: list[str] = []  # Those from outside since the last reply.
        self._has_only_own_handler = True  # Whether they only ran `Workspace.record_sigterm`.
        self._has_exceeded_file_limit = False
        self._config = key.pipeline.stages[key.stage_name].config
        self._stage_id = key.pipeline.spec.version, key.stage_name
        self._shared_inputs: SharedInputMonitor | None = None
        self._on_idle = on_idle
        self._call_ids = itertools.count()
        self._calls: dict[int, _PendingCall] = {}
        self._requests = asyncio.Queue[Request]()  # The calls' slots bound the queue's length.
        self._baseline_bytes = 0
        self._is_generator = stage.style is CallStyle.ASYNC_GENERATOR
        self._reservation_count = 0  # One for each running call, or for each job of a generator's.
        self._peak_reservation_count = 1  # The limit never falls, since freed memory may stay resident.
        self._task = context.tasks.create_task(self._run(limit or contextlib.nullcontext()))

    @property
    def has_seen_change(self) -> bool:
        """Whether it has seen two states of a path, which discards its further attempts too."""
        return self.is_outdated or any(layer.changed_names for layer in self.layers)

    def close(self) -> None:
        if self.is_open:
            self.is_open = False
            if not self._task.cancelling():  # A second cancellation would interrupt its cleanup.
                self._task.cancel()

    async def run_call(
        self, batch: Batch, check_reply: ReplyCheck, on_results: ResultsCallback
    ) -> list[IntArray]:
        """Return and raise as `SlotCall.run`, and raise what `check_reply` raises.

        Raises `ProcessError` if the process exits or times out, and one of `_VOIDING_ERRORS`.
        """
        assert self.is_open
        call_id, unfinished = next(self._call_ids), asyncio.Future[list[IntArray]]()
        self._calls[call_id] = _PendingCall(check_reply, on_results, unfinished)
        self.job_count += len(batch)
        self._reservation_count += (reservation_count := len(batch) if self._is_generator else 1)
        common_observation = self._fork_reuse.common_observation if self._fork_reuse else None
        if self._isolates_calls and self.layers:
            self.layers = (*self.layers[:-1], common_observation or _NO_FACTS)
        if self._tracing_context and self._config.external_inputs:
            if self._isolates_calls or not self._shared_inputs:
                self._shared_inputs = SharedInputMonitor(self._tracing_context)
            self._shared_inputs.add_batch(batch)
        self._requests.put_nowait(Request(call_id, batch, keeps_fork=common_observation is not None))
        try:
            return await unfinished
        finally:
            self._reservation_count -= reservation_count
            if self._calls.pop(call_id, None):
                self._requests.put_nowait(Request(call_id, None))
                if not self._calls:
                    self.close()  # Nothing else interrupts a function that blocks.

    async def _run(self, limit: AbstractAsyncContextManager[None]) -> None:
        async with limit, contextlib.AsyncExitStack() as stack:
            try:
                await self._run_child(stack)
            except* (ProcessError, InfrastructureError, OSError, *_VOIDING_ERRORS) as errors:
                self.is_open = False
                for call in self._calls.values():
                    if not call.unfinished.done():
                        call.unfinished.set_exception(find_first_error(errors))
                self._calls.clear()

    async def _run_child(self, stack: contextlib.AsyncExitStack) -> None:
        channel, child_channel = map(stack.enter_context, socket.socketpair())
        resources, name = self.key.resources, str(self._config.function or self._config.batch_function)
        program = FunctionProgram(self.key.pipeline, self.key.stage_name, child_channel)
        child = await stack.enter_async_context(
            self._context.fork_server.open_child(name, resources, program)
        )
        child_channel.close()
        child.start_program(
            [],
            self._config.max_file_bytes,
            is_shared=self.key.is_shared,
            context=self._tracing_context,
            traces_signals=self._signal_check.needs_tracer,
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange_messages(child, AsyncChannel(channel), tasks))
            outcome, log = await child.wait_for_exit(), child.log.take_text()
            if outcome.report and not outcome.has_exceeded_memory:
                self._add_report(child, outcome.report, log)
                check_outside_signals(self._signal_names, child.name, log)
            raise child.build_exit_error(outcome, log)

    def _add_report(self, child: ChildProcess, report: Report, log: str) -> None:
        assert child.server is not None
        if self.layers:
            self.layers = (*self.layers[:-1], merge_observations(self.layers[-1], report.observation))
        elif self._tracing_context:
            self.layers = (child.server.observation, report.observation, _NO_FACTS)
        self._signal_names += report.signals.outside_names
        self._has_only_own_handler &= report.signals.has_only_first_handler
        self._has_exceeded_file_limit |= report.signals.has_exceeded_file_limit
        child.check_interference(report, self._config, log)

    async def _request_report(
        self, child: ChildProcess, *, ends_job: bool, paths: Sequence[str] = (), log: str = ""
    ) -> None:
        if self._is_traced:
            self._add_report(child, await child.request_report(ends_job=ends_job, ignored_paths=paths), log)

    async def _exchange_messages(
        self, child: ChildProcess, channel: AsyncChannel, tasks: asyncio.TaskGroup
    ) -> None:
        config, limit = self._config, f"IMPORT_TIMEOUT_S = {IMPORT_TIMEOUT_S:g}"
        try:
            async with limit_running_time(IMPORT_TIMEOUT_S), _block_on_disconnect():
                pipeline, name, _, is_shared = self.key
                has_tables = config.tables or CATALOG_OUTPUT in config.outputs
                uses_pandas = bool(has_tables) or self._stage_id in self._context.pandas_stages
                await channel.send_message(
                    Setup(
                        name,
                        config,
                        is_shared,
                        pipeline.uses_debugger,
                        isolates_calls=self._isolates_calls,
                        imports_pandas=self._isolates_calls and uses_pandas,
                    )
                )
                await channel.wait_for_message()
                if await channel.read_message():
                    self._check_subprocess()
                await self._request_report(child, ends_job=False)
                # Every job would inherit the partial result of an import's subprocess.
                check_outside_signals(self._signal_names, child.name, "")
            limit = f"timeout_s = {config.timeout_s or 0:g}"
            async with limit_running_time(None) as timeout, _block_on_disconnect():
                tasks.create_task(self._send_requests(child, channel, timeout))
                while True:
                    await self._receive_replies(child, channel, timeout)
        except TimeoutError:
            raise child.build_error(await child.describe_timeout(limit), child.log.take_text()) from None

    async def _send_requests(self, child: ChildProcess, channel: AsyncChannel, timeout: JobTimeout) -> None:
        while True:
            requests = [await self._requests.get()]
            while not self._requests.empty() and len(requests) < MAX_REQUESTS_PER_WRITE:
                requests.append(self._requests.get_nowait())
            timeout.restart(self._config.timeout_s)
            if self._reservation_count > self._peak_reservation_count:
                self._peak_reservation_count = self._reservation_count
                child.scale_memory_limit(self._reservation_count)
            if self._tracing_context and (paths := self._list_input_paths(requests)):
                await self._request_report(child, ends_job=False, paths=paths)
            await channel.send_message(requests)
            del requests  # A request keeps the file of its inputs open.

    def _list_input_paths(self, requests: list[Request]) -> list[str]:
        return [path for _, batch, _ in requests if batch for path in list_input_paths(self._config, batch)]

    async def _receive_replies(self, child: ChildProcess, channel: AsyncChannel, timeout: JobTimeout) -> None:
        byte_count = await channel.wait_for_message()
        timeout.restart(None)
        async with self._context.reserve_capacity(byte_count):
            check_output_size(byte_count)
            if isinstance(batch := await channel.read_message(), _VOIDING_ERRORS):
                raise batch
            sys.stderr.write(log := child.log.take_text())
            is_last_reply = not self.key.is_shared and batch.replies[-1].unfinished is not None
            await self._request_report(child, ends_job=is_last_reply, log=log)
            self._check_signals(child, batch, log)
            if batch.import_cause:
                self._record_import_cause(batch.import_cause)
            if batch.has_imported_pandas:
                self._context.pandas_stages.add(self._stage_id)
            for reply in batch.replies:
                if call := self._calls.get(reply.call_id):
                    await self._accept_reply(call, reply, batch, log)

    def _check_subprocess(self) -> None:
        if self._signal_check.subprocess_problem:
            raise InfrastructureError(self._signal_check.subprocess_problem)

    def _check_signals(self, child: ChildProcess, batch: ReplyBatch, log: str) -> None:
        """A success counts during a drain if the job had no subprocess and cannot have noticed SIGTERM."""
        names, self._signal_names = self._signal_names, []
        has_error = any(
            item.results and item.results.failures | item.results.exclusions for item in batch.replies
        )
        if batch.has_subprocess or has_error or not self._has_only_own_handler:
            check_outside_signals(names, child.name, log)
        has_exceeded_limit, self._has_exceeded_file_limit = self._has_exceeded_file_limit, False
        results = [item.results for item in batch.replies if item.results]
        if has_exceeded_limit and any(len(item.failures) < len(item.indexes) for item in results):
            raise child.build_file_limit_error(self._config, log)
        if batch.has_subprocess:
            self._check_subprocess()
            if batch.has_sigterm and not self._is_traced:
                raise build_sigterm_error(child.name, log)

    async def _accept_reply(self, call: _PendingCall, reply: Reply, batch: ReplyBatch, log: str) -> None:
        try:
            await call.check_reply(reply)
        except (InfrastructureError, OutOfMemoryError, OSError) as error:
            if not call.unfinished.done():
                call.unfinished.set_exception(error)
        if call.unfinished.done():
            return
        if reply.unfinished is not None:
            self._calls.pop(reply.call_id).unfinished.set_result(reply.unfinished)
            self.is_reusable = batch.is_reusable and not self._detect_leak(
                reply.call_id, batch.resident_bytes
            )
            if self._fork_reuse:
                duration_s = reply.results.duration_s * len(reply.results.indexes) if reply.results else 0.0
                observation = self.layers[-1] if self.layers else _NO_FACTS
                self.is_reusable &= self._fork_reuse.record_call(observation, duration_s)
            if not self._calls:
                self._on_idle(self)
        if reply.results is not None:
            reply.results.log = log if reply.results.failures else ""
            layers = self.layers + (self._shared_inputs.observations if self._shared_inputs else ())
            call.on_results(attach_observations(reply.results, layers))

    def _record_import_cause(self, cause: str) -> None:
        if self._stage_id not in self._context.reimported_stages:
            self._context.reimported_stages.add(self._stage_id)
            logger.warning(
                "the next job imports the pipeline again, because %s; "
                "if no job changes the result of a later one, "
                "pipeline.%s.shares_module_state = true saves that time",
                cause,
                self.key.stage_name,
            )

    def _detect_leak(self, call_id: int, resident_bytes: int) -> bool:
        if call_id <= 1 or not self._baseline_bytes:  # A new fork reports 0.
            self._baseline_bytes = resident_bytes
        allowed_bytes = self._baseline_bytes + MAX_LEAKED_BYTES
        if limit_bytes := self._peak_reservation_count * self.key.resources.memory_mib << 20:
            allowed_bytes = min(allowed_bytes, int(MAX_LEAKED_SHARE * limit_bytes))
        return resident_bytes > self._baseline_bytes + allowed_bytes


@contextlib.asynccontextmanager
async def _block_on_disconnect() -> AsyncIterator[None]:
    """After a broken connection, the exit code or else a timeout gives the cause."""
    try:
        yield
    except (ConnectionError, EOFError):
        await asyncio.Future()
