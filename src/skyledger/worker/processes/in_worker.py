"""Calls the async function of a stage with `in_worker` on the worker's event loop.

An operation that would need a child's isolation (R19) is refused, and the stage then runs in children.
"""

import asyncio
import contextlib
import errno
import logging
import os
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from functools import cache, partial
from typing import Any

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.pipeline.columns import InputUnavailableError
from skyledger.pipeline.loader import FunctionStage
from skyledger.plan.arrays import IntArray
from skyledger.specs.pipeline import SYNTHETIC_MODULE
from skyledger.system.process import JOB_VARIABLE_PREFIX
from skyledger.worker.calls import JobGroup, ResultsCallback
from skyledger.worker.function_calls import DiscardedCallError, FunctionCall
from skyledger.worker.results import Results

logger = logging.getLogger(__name__)

# Encoding tables shares the worker's threads with reports and inputs, which must not queue behind a burst.
MAX_CONCURRENT_ENCODINGS = 2
_READ_ONLY_DIRECTORY = "/proc"  # Not even root, or compiled code, can create a file there.
_CHILD_VARIABLE_PREFIXES = ("AWS_ACCESS_KEY", "AWS_SECRET", "AWS_SESSION_TOKEN", JOB_VARIABLE_PREFIX)
_PROCESS_EVENTS = {"subprocess.Popen", "os.exec", "os.fork", "os.forkpty", "os.posix_spawn", "os.system"}
_FILE_EVENTS = {"open", "os.chmod", "os.link", "os.mkdir", "os.rename", "os.symlink"}
_REFUSED_EVENTS = {*_PROCESS_EVENTS, *_FILE_EVENTS, "Thread.start", "os.chdir", "os.putenv", "os.unsetenv"}
_running_call: ContextVar["InWorkerCall | None"] = ContextVar("running_call", default=None)


def has_child_variables() -> bool:
    """Return whether a job's environment variables must differ from the worker's."""
    return any(name.startswith(_CHILD_VARIABLE_PREFIXES) for name in os.environ)


class LoopGuard:
    """Holds the state that a worker's `InWorkerCall`s share."""

    def __init__(self, *, is_enabled: bool) -> None:
        self._is_enabled = is_enabled and not has_child_variables()
        self._refused_stages: set[tuple[str, str]] = set()  # By pipeline version and stage name.
        self.voided_stages: set[tuple[str, str]] = set()  # No result of their running calls counts either.
        self._previous_directory: str | None = None
        self.encoding_limit = asyncio.Semaphore(MAX_CONCURRENT_ENCODINGS)

    def close(self) -> None:
        if self._previous_directory:
            with contextlib.suppress(OSError):
                os.chdir(self._previous_directory)

    def allows_stage(self, group: JobGroup) -> bool:
        stage = group.stage
        if not isinstance(stage, FunctionStage) or stage.function is None:
            return False
        is_refused = (group.pipeline.spec.version, group.batch.stage_name) in self._refused_stages
        return self._is_enabled and stage.can_run_in_worker and not is_refused

    def refuse_stage(self, group: JobGroup, reason: str) -> None:
        if self.allows_stage(group):
            self._refused_stages.add((group.pipeline.spec.version, name := group.batch.stage_name))
            logger.warning("ignoring pipeline.%s.in_worker, because a job %s", name, reason)

    def restrict_process(self) -> None:
        _install_hooks(asyncio.get_running_loop())
        if (directory := os.getcwd()) != _READ_ONLY_DIRECTORY:
            self._previous_directory = directory
            os.chdir(_READ_ONLY_DIRECTORY)


class InWorkerCall(FunctionCall):
    group: JobGroup

    def __init__(self, group: JobGroup, guard: LoopGuard, on_results: ResultsCallback) -> None:
        super().__init__(group, on_results)
        self._guard = guard
        self._is_refused = False
        self._stage_id = group.pipeline.spec.version, group.batch.stage_name

    async def run(self) -> list[IntArray]:
        self._guard.restrict_process()
        token = _running_call.set(self)
        try:
            return await super().run()
        except DiscardedCallError:
            return self.list_pending_jobs()
        finally:
            _running_call.reset(token)

    def refuse_call(self, reason: str) -> None:
        self._is_refused = True
        self._guard.refuse_stage(self.group, reason)

    def void_stage(self) -> None:
        if not self.group.stage.config.is_builtin:
            self._guard.voided_stages.add(self._stage_id)
            self.refuse_call("read an input that was freed")

    async def _run_conversion(self, convert: Callable[..., Results], *arguments: object) -> Results:
        config = self.group.stage.config
        has_tables = config.tables or CATALOG_OUTPUT in config.outputs
        async with self._guard.encoding_limit if has_tables else contextlib.nullcontext():
            return await super()._run_conversion(convert, *arguments)

    def _report_error(self, error: BaseException) -> None:
        """The read-only directory may have caused `error`, so only its repetition in a child counts."""
        super()._report_error(error)
        self.refuse_call(f"raised {type(error).__name__}")
        raise DiscardedCallError from error

    def _emit_results(self, rows: IntArray | slice, results: Results) -> None:
        if results.exclusions:  # The read-only directory may have caused these too.
            self.refuse_call("excluded itself")
        if results.failures and self.group.stage.config.module_name != SYNTHETIC_MODULE:
            self.refuse_call("failed")
        if self._is_refused or self._stage_id in self._guard.voided_stages:  # A job may catch the error.
            raise DiscardedCallError
        super()._emit_results(rows, results)


@cache
def _install_process_hooks() -> None:
    def submit_task(
        executor: ThreadPoolExecutor, task: Callable[..., Any], /, *arguments: Any, **options: Any
    ) -> Any:
        """The task belongs to the running call, but the executor's thread does not."""
        if (call := _running_call.get()) is None:
            return submit(executor, task, *arguments, **options)
        return _run_as_call(
            None, partial(submit, executor, _run_as_call, call, partial(task, *arguments, **options))
        )

    def start_thread(thread: threading.Thread) -> None:
        """A thread does not inherit `_running_call`, so its operations could not be refused."""
        _check_event("Thread.start", ())  # Python 3.11 raises no audit event for it.
        start(thread)

    def void_running_stage() -> None:
        if call := _running_call.get():
            call.void_stage()

    InputUnavailableError.on_error = void_running_stage
    start = threading.Thread.start
    submit: Callable[..., Any] = ThreadPoolExecutor.submit
    threading.Thread.start = start_thread  # type: ignore[assignment]
    ThreadPoolExecutor.submit = submit_task  # type: ignore[assignment]
    sys.addaudithook(_check_event)


def _run_as_call(call: InWorkerCall | None, function: Callable[[], Any]) -> Any:
    token = _running_call.set(call)
    try:
        return function()
    finally:
        _running_call.reset(token)


@cache
def _install_hooks(loop: asyncio.AbstractEventLoop) -> None:
    def start_process(method: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        _check_event("subprocess.Popen", ())
        return method(*arguments, **options)

    _install_process_hooks()
    for name in ("subprocess_exec", "subprocess_shell"):  # uvloop raises no audit event for these.
        setattr(loop, name, partial(start_process, getattr(loop, name)))


def _check_event(event: str, arguments: tuple[Any, ...]) -> None:
    if event in _REFUSED_EVENTS and (call := _running_call.get()):
        is_read = event == "open" and not arguments[2] & (os.O_WRONLY | os.O_RDWR | os.O_CREAT)
        is_descriptor = event == "open" and isinstance(arguments[0], int)
        if not (is_read or is_descriptor or "__pycache__" in str(arguments[:1])):
            call.refuse_call(f"called {event}")
            raise PermissionError(errno.EPERM, f"{event} is not allowed with in_worker = true")
