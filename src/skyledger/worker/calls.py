"""Calls a stage's function, in each of its five forms, on a group of jobs."""

import asyncio
import logging
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from contextlib import aclosing
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import CallStyle, FunctionStage, Pipeline, Stage
from skyledger.plan.arrays import IntArray
from skyledger.system.clock import get_time
from skyledger.worker.failures import OutputError
from skyledger.worker.leases import LeaseState
from skyledger.worker.results import ResultConverter, Results, parse_batch_result

logger = logging.getLogger(__name__)

# A slot runs a `function` on consecutive jobs for this long, so that short jobs share one thread switch.
TIME_SLICE_S = 0.05
MIN_CALL_S = 0.001  # The resolution of the event loop's clock.

_MUTABLE_BUFFERS = (bytearray, memoryview, pa.Buffer)


@dataclass(frozen=True, slots=True, eq=False)
class StageJobs:
    """The jobs at `indexes` of `batch`."""

    stage: Stage
    batch: ImageBatch | PatchBatch
    indexes: IntArray

    @property
    def is_generator(self) -> bool:
        return isinstance(self.stage, FunctionStage) and self.stage.style is CallStyle.ASYNC_GENERATOR


@dataclass(frozen=True, slots=True, eq=False)
class JobGroup(StageJobs):
    """Runnable jobs of one lease. `batch` is the whole lease."""

    lease: LeaseState
    pipeline: Pipeline
    has_crashed: bool = False  # A child process crashed during these jobs' last call.

    def select_jobs(self, indexes: IntArray) -> "JobGroup":
        return JobGroup(self.stage, self.batch, indexes, self.lease, self.pipeline, self.has_crashed)


ResultsCallback = Callable[["Call", Results], None]


class Call(ABC):
    """Runs a group in one slot, or in one slot per job if the function is an async generator."""

    is_cancellable = True
    has_crashed = False  # Whether the jobs that `run` returns need a `BisectingCall`.

    def __init__(self, group: StageJobs, on_results: ResultsCallback) -> None:
        self.group = group
        self.is_generator = group.is_generator
        self.slot_count = len(group.indexes) if self.is_generator else 1  # Those that it still holds.
        self._on_results = on_results
        self._converter = ResultConverter(group.batch, group.stage.config)
        self._is_pending = np.ones(len(group.indexes), np.bool_)
        self._started_at = get_time()

    def measure_elapsed_seconds(self) -> float:
        return max(get_time() - self._started_at, MIN_CALL_S)

    @abstractmethod
    async def run(self) -> list[IntArray]:
        """Pass results to `on_results`, and return the indexes of the jobs to run again, in groups."""

    def list_pending_jobs(self) -> list[IntArray]:
        pending = self.group.indexes[self._is_pending]
        return [pending] if len(pending) else []

    def _isolate_error(self, error: BaseException) -> list[IntArray]:
        """Bisect a batch that raised. Only a job that raises in a batch of its own gets the error."""
        pending = self.group.indexes[self._is_pending]
        if not len(pending):
            logger.warning("the batch function raised after yielding all its jobs", exc_info=error)
        elif len(self.group.indexes) == 1:
            self._emit_prefix(self._converter.convert_job_results(pending, [error]))
        else:
            return np.array_split(pending, min(2, len(pending)))
        return []

    def _emit_prefix(self, results: Results) -> None:
        self._is_pending[: len(results.indexes)] = False
        self._on_results(self, results)


class FunctionCall(Call):
    """Calls a function in the worker's own process."""

    def __init__(self, group: StageJobs, executor: Executor, on_results: ResultsCallback) -> None:
        super().__init__(group, on_results)
        assert isinstance(group.stage, FunctionStage)
        self.is_cancellable = group.stage.style is not CallStyle.SYNC
        self._stage = group.stage
        self._executor = executor
        self._is_slice_over = False

    async def run(self) -> list[IntArray]:
        stage = self._stage
        try:
            if self.is_generator:
                await self._run_generator()
            elif stage.style is CallStyle.SYNC:
                self._emit_prefix(await self._run_in_thread())
            else:
                self._emit_prefix(
                    await (self._await_batch() if stage.config.is_batch else self._await_jobs())
                )
        except BaseException as error:
            _reraise_interruption(error)
            return self._isolate_error(error)
        return self.list_pending_jobs()

    async def _run_in_thread(self) -> Results:
        loop = asyncio.get_running_loop()
        if self._stage.config.is_batch:
            outcome = await loop.run_in_executor(self._executor, self._try_batch)
            if isinstance(outcome, BaseException):
                raise outcome
            return outcome
        timer = loop.call_later(TIME_SLICE_S, self._end_slice)
        try:
            return await loop.run_in_executor(self._executor, self._call_jobs)
        finally:
            timer.cancel()

    def _end_slice(self) -> None:
        self._is_slice_over = True

    def _call_jobs(self) -> Results:
        function, batch = self._stage.function, self.group.batch
        returned = []
        for index in self.group.indexes.tolist():
            try:
                returned.append(_copy_outputs(function(batch[index])))
            except BaseException as error:
                returned.append(error)
            if self._is_slice_over:
                break
        return self._convert_jobs(returned)

    async def _await_jobs(self) -> Results:
        function, batch = self._stage.function, self.group.batch
        loop = asyncio.get_running_loop()
        deadline = loop.time() + TIME_SLICE_S
        returned = []
        for index in self.group.indexes.tolist():
            try:
                returned.append(_copy_outputs(await function(batch[index])))
            except BaseException as error:
                _reraise_interruption(error)
                returned.append(error)
            if loop.time() >= deadline:
                break
        return await self._run_conversion(self._convert_jobs, returned)

    def _call_batch(self) -> Any:
        return self._stage.function(self.group.batch.select_jobs(self.group.indexes))

    def _try_batch(self) -> Results | BaseException:
        """Return an exception as a value: a future that is given `StopIteration` never completes."""
        try:
            return self._convert_batch(self._call_batch())
        except BaseException as error:
            return error

    async def _await_batch(self) -> Results:
        return await self._run_conversion(self._convert_batch, await self._call_batch())

    async def _run_generator(self) -> None:
        async with aclosing(self._call_batch()) as generator:
            async for returned in generator:
                result, rows = parse_batch_result(returned, self._is_pending)
                if len(rows):
                    convert = self._converter.convert_batch_result
                    results = await self._run_conversion(convert, self.group.indexes[rows], result)
                    self._is_pending[rows] = False
                    self._on_results(self, results)
        if self._is_pending.any():
            raise OutputError("the batch function ended without yielding a result for this job")

    async def _run_conversion(self, convert: Callable[..., Results], *arguments: object) -> Results:
        # Encoding catalogs as Parquet takes too long for the event loop.
        if isinstance(self.group.batch, PatchBatch):
            return await asyncio.to_thread(convert, *arguments)
        return convert(*arguments)

    def _convert_jobs(self, returned: list[Any]) -> Results:
        return self._converter.convert_job_results(self.group.indexes[: len(returned)], returned)

    def _convert_batch(self, returned: object) -> Results:
        return self._converter.convert_whole_batch(self.group.indexes, returned)


def _copy_outputs(outputs: object) -> object:
    """Outputs are converted after the time slice, so a later job could overwrite a reused dict or buffer."""
    if not isinstance(outputs, Mapping):
        return outputs
    return {
        name: bytes(value) if type(value) in _MUTABLE_BUFFERS else value for name, value in outputs.items()
    }


def _reraise_interruption(error: BaseException) -> None:
    """Let the worker's own cancellation through. Anything else, even `SystemExit`, only fails the job."""
    if isinstance(error, KeyboardInterrupt | GeneratorExit):
        raise error
    task = asyncio.current_task()
    if isinstance(error, asyncio.CancelledError) and task is not None and task.cancelling():
        raise error
