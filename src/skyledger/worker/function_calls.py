"""Calls a stage's function in this process, in each of its five forms."""

import asyncio
import errno
import pickle
import time
from collections.abc import Callable, Mapping
from contextlib import aclosing
from dataclasses import replace
from functools import partial
from itertools import chain, repeat
from pathlib import Path
from typing import Any

from skyledger.pipeline import BatchResult, ExcludeJob, PatchBatch
from skyledger.pipeline.loader import CallStyle, FunctionStage
from skyledger.plan.arrays import IntArray
from skyledger.worker.calls import ResultsCallback, SlotCall, StageJobs
from skyledger.worker.conversion_steps import MAX_STEP_S, estimate_conversion_seconds, split_batch_result
from skyledger.worker.failures import InfrastructureError, OutputError
from skyledger.worker.output_copies import copy_batch_result, copy_job_outputs
from skyledger.worker.output_files import read_output_file
from skyledger.worker.results import Results, parse_batch_result

# A slot runs a `function` on consecutive jobs for this long, so that short jobs share the cost of one call.
TIME_SLICE_S = 0.05


class DiscardedCallError(Exception):
    """The call's pending jobs run again without using an attempt."""


class JobHooks:
    """A child process overrides these."""

    def report_error(self, error: BaseException) -> None:
        """The function raised `error`."""

    def check_outcome(self) -> None:
        """Raise `InfrastructureError` if a fault may have caused what the function has returned or raised."""

    def is_cancelled(self) -> bool:
        """Return whether a `CancelledError` in the current task means that the worker has ended its call."""
        return (task := asyncio.current_task()) is not None and task.cancelling() > 0

    def end_job(self) -> bool:
        """Clean up after a job of a `function`, and return whether the next one may start."""
        return True


class FunctionCall(SlotCall):
    """For a `def` function, `run` never suspends, so it needs no event loop."""

    def __init__(self, group: StageJobs, on_results: ResultsCallback, hooks: JobHooks | None = None) -> None:
        super().__init__(group, on_results)
        assert isinstance(group.stage, FunctionStage) and group.stage.function is not None
        self._stage = group.stage
        self._function = group.stage.function
        self._is_async = group.stage.style is not CallStyle.SYNC
        # Encoding many catalogs as Parquet takes too long for the event loop. Other calls run meanwhile.
        self._defers_conversion = self._is_async and (
            isinstance(group.batch, PatchBatch) or bool(group.stage.config.tables)
        )
        self._hooks = hooks or JobHooks()
        self._parameters = pickle.dumps(group.batch.parameters)

    async def run(self) -> list[IntArray]:
        try:
            if self.group.is_generator:
                await self._run_generator()
            elif self._stage.config.is_batch:
                returned = await self._call_batch() if self._is_async else self._call_batch()
                self._hooks.check_outcome()
                self._emit_prefix(
                    await self._run_conversion(self._convert_batch, self._protect_result(returned))
                )
            else:
                self._emit_prefix(await self._run_conversion(self._convert_jobs, await self._call_jobs()))
        except InfrastructureError:
            raise
        except BaseException as error:
            self._report_error(error)
            self._hooks.check_outcome()
            return self._isolate_error(error)
        finally:
            self.group.batch.inputs.remove_copies(self.group.indexes)
        return self.list_pending_jobs()

    async def _call_jobs(self) -> list[object]:
        """Return what each job of one time slice returned or raised."""
        get_time = asyncio.get_running_loop().time if self._is_async else time.monotonic
        deadline = get_time() + TIME_SLICE_S
        inputs, returned = self.group.batch.inputs, []
        for row, index in enumerate(self.group.indexes.tolist()):
            try:
                job = self.group.batch[index]
                job.parameters = pickle.loads(self._parameters)  # An earlier job may have changed its copy.
                outputs = copy_job_outputs(
                    await self._function(job) if self._is_async else self._function(job)
                )
                if _has_path(outputs):  # A later job of the time slice could reuse the file.
                    read_files = partial(self._read_job_files, outputs)
                    outputs = await asyncio.to_thread(read_files) if self._is_async else read_files()
                returned.append(outputs)
            except BaseException as error:
                self._report_error(error)
                returned.append(error)
            self._hooks.check_outcome()
            if isinstance(returned[-1], BaseException) and not isinstance(returned[-1], ExcludeJob):
                break  # The call's log then ends with this job's.
            if inputs.copies:
                inputs.remove_copies(self.group.indexes[row : row + 1])
            if not self._hooks.end_job() or get_time() >= deadline:
                break
        return returned

    async def _run_generator(self) -> None:
        """Hold the last results until the generator ends, so that an error after them belongs to a job."""
        is_expected, last_yield = self._is_pending.copy(), None
        async with aclosing(self._call_batch()) as generator:
            async for returned in generator:
                result, rows = parse_batch_result(self._protect_result(returned), is_expected)
                if not len(rows):
                    continue
                self._hooks.check_outcome()
                steps = split_batch_result(rows, result) if self._defers_conversion else [(rows, result)]
                for rows, part in steps:
                    results = await self._run_conversion(self._convert_yield, rows, part)
                    is_expected[rows] = False
                    if is_expected.any():
                        self._emit_results(rows, results)
                    else:
                        last_yield = rows, results
        if last_yield is None:
            raise OutputError("the batch function ended without yielding a result for this job")
        self._emit_results(*last_yield)

    def _protect_result(self, returned: object) -> object:
        return copy_batch_result(returned) if self._defers_conversion else returned

    async def _run_conversion(self, convert: Callable[..., Results], *arguments: object) -> Results:
        """The last of `arguments` is what the function returned."""
        if self._defers_conversion:
            if estimate_conversion_seconds(arguments[-1]) > MAX_STEP_S:
                return await asyncio.to_thread(convert, *arguments)
            await asyncio.sleep(0)
        return convert(*arguments)

    def _report_error(self, error: BaseException) -> None:
        """Raise `error` if it interrupts the call. Anything else, even `SystemExit`, only fails the job."""
        if self._is_async and _is_interruption(error, self._hooks):
            raise error
        self._hooks.report_error(error)

    def _call_batch(self) -> Any:
        batch = self.group.batch.select_jobs(self.group.indexes)
        batch.parameters = pickle.loads(self._parameters)
        return self._function(batch)

    def _emit_results(self, rows: IntArray | slice, results: Results) -> None:
        """A job that could not get an input does not count, even if it caught the error."""
        max_file_bytes = self._stage.config.max_file_bytes
        for row, copies in self.group.batch.inputs.list_copies(results.indexes):
            if (
                (error := copies.error)
                and error.errno == errno.EFBIG
                and copies.failed_bytes > max_file_bytes
            ):
                results.exclusions.pop(row, None)
                results.add_error(row, f"get_path: an input exceeds max_file_bytes = {max_file_bytes}")
            elif error:
                raise InfrastructureError(f"cannot copy an input under TMPDIR: {error.strerror}")
        super()._emit_results(rows, results)

    def _convert_jobs(self, returned: list[Any]) -> Results:
        return self._converter.convert_job_results(self.group.indexes[: len(returned)], returned)

    def _convert_batch(self, returned: object) -> Results:
        return self._converter.convert_whole_batch(self.group.indexes, self._read_batch_files(returned))

    def _convert_yield(self, rows: IntArray, result: BatchResult) -> Results:
        return self._converter.convert_batch_result(self.group.indexes[rows], self._read_batch_files(result))

    def _read_job_files(self, outputs: Any) -> object:
        return {
            name: self._read_file(name, value) if isinstance(value, Path) else value
            for name, value in outputs.items()
        }

    def _read_file(self, name: str, path: Path) -> Any:
        return read_output_file(self._stage.config, self.group.batch, name, path)

    def _read_batch_files(self, returned: Any) -> BatchResult:
        result = returned if isinstance(returned, BatchResult) else BatchResult(returned)
        if not isinstance(result.outputs, Mapping):
            return result
        errors = () if result.errors is None else result.errors
        columns = {
            name: [
                self._read_file(name, value) if isinstance(value, Path) and error is None else value
                for value, error in zip(column, chain(errors, repeat(None)), strict=False)
            ]
            for name, column in result.outputs.items()
            if isinstance(column, list | tuple)
        }
        return replace(result, outputs={**result.outputs, **columns}) if columns else result


def _has_path(outputs: object) -> bool:
    return isinstance(outputs, dict) and any(isinstance(value, Path) for value in outputs.values())


def _is_interruption(error: BaseException, hooks: JobHooks) -> bool:
    if isinstance(error, asyncio.CancelledError):
        return hooks.is_cancelled()
    return isinstance(error, KeyboardInterrupt | GeneratorExit | InfrastructureError | DiscardedCallError)
