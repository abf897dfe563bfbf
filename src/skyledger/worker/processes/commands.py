"""Runs one job of a `command` stage, and reads its output files."""

import asyncio
import contextlib
from pathlib import Path

import numpy as np
import pyarrow as pa

from skyledger.pipeline import ExcludeJob
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.loader import CommandStage
from skyledger.plan.arrays import IntArray
from skyledger.specs.pipeline import LOG_OUTPUT, StageSpec
from skyledger.system.clock import get_time
from skyledger.worker.failures import InfrastructureError, ProcessError
from skyledger.worker.observers import (
    Layers,
    attach_observations,
    get_signal_check,
    get_tracing_context,
    list_input_paths,
)
from skyledger.worker.output_files import read_output_file
from skyledger.worker.processes.arguments import ArgumentBuilder
from skyledger.worker.processes.checks import IsolatedCall
from skyledger.worker.processes.child import ChildProcess
from skyledger.worker.processes.launches import Exit
from skyledger.worker.processes.output_memory import LEAF_COPY_COUNT, check_output_size
from skyledger.worker.processes.signals import UnknownSenderError, check_outside_signals
from skyledger.worker.processes.timeouts import limit_running_time
from skyledger.worker.results import ResultConverter, Results

DEFAULT_TIMEOUT_S = 24 * 3600.0


class CommandCall(IsolatedCall):
    _layers: Layers = ()

    async def run(self) -> list[IntArray]:
        while not await self._run_attempt():
            self._layers = ()
        return []

    async def _run_attempt(self) -> bool:
        """Return False if the job must run again."""
        stage = self.group.stage
        assert isinstance(stage, CommandStage)
        config, batch = stage.config, self.group.batch.select_jobs(self.group.indexes)
        name = Path(stage.program).name
        async with self._context.fork_server.open_child(name, self.group.lease.grant.resources) as child:
            try:
                outcome, duration_s = await self._run_program(stage, batch, child)
                _check_exit(config, child, outcome, log := child.log.take_text())
            except (ProcessError, ExcludeJob) as error:
                if isinstance(error, UnknownSenderError) and await self._allow_repetition(error):
                    return False
                await self._check_failure(error)
                self._emit_failure(np.arange(1), error, self._layers)
                return True
            self._check_space()  # A program may ignore a failed write, and leave a truncated output.
            # Outputs wait on disk, so that the worker's memory does not grow with its slots.
            async with self._context.reserve_capacity(byte_count := _measure_outputs(config, child)):
                results = await asyncio.to_thread(
                    _read_results, config, batch, child.scratch_directory, log, byte_count
                )
                if results.failures:
                    await self._check_failure(f"{results.failures[0]}\n{log}")
                results.log = log if results.failures or self._context.keeps_logs else ""
                results.indexes = self.group.indexes
                results.duration_s, results.peak_memory_mib = duration_s, outcome.peak_memory_mib
                await child.stop()  # The next job of this slot needs the directory's space.
                self._emit_prefix(attach_observations(results, self._layers))
        return True

    async def _run_program(
        self, stage: CommandStage, batch: Batch, child: ChildProcess
    ) -> tuple[Exit, float]:
        """Return the outcome and the duration, or else raise `ProcessError`."""
        config, pipeline = stage.config, self.group.pipeline
        timeout_s = config.timeout_s or DEFAULT_TIMEOUT_S
        signal_check = get_signal_check(pipeline, batch.stage_name)
        context = get_tracing_context(pipeline, batch.stage_name)
        child.start_program(
            await _build_arguments(ArgumentBuilder(stage, batch[0], child.scratch_directory)),
            config.max_file_bytes,
            output_names=[
                config.get_file_name(name) for name in config.returned_outputs if name != LOG_OUTPUT
            ],
            environment=self._context.fork_server.build_environment(pipeline, batch.stage_name),
            context=context,
            traces_signals=signal_check.needs_tracer,
            searches_path=child.name == (config.command or ())[0],
            ignored_paths=list_input_paths(config, batch),
        )
        started_at = get_time()
        try:
            async with limit_running_time(timeout_s):
                outcome = await child.wait_for_exit()
        except TimeoutError:
            event = await child.describe_timeout(f"timeout_s = {timeout_s:g}")
            await child.stop()
            raise child.build_error(event, child.log.take_text()) from None
        if outcome.has_untraced_subprocess and signal_check.subprocess_problem:
            raise InfrastructureError(signal_check.subprocess_problem)
        self._layers = (outcome.report.observation,) if context and outcome.report else ()
        return outcome, get_time() - started_at


def _check_exit(config: StageSpec, child: ChildProcess, outcome: Exit, log: str) -> None:
    """Raise `ProcessError`, `ExcludeJob` or `InfrastructureError` unless the program has succeeded."""
    if outcome.report and not outcome.has_exceeded_memory:
        check_outside_signals(outcome.report.signals.outside_names, child.name, log)
        child.check_interference(outcome.report, config, log)
        if outcome.report.signals.has_exceeded_file_limit and outcome.code in (0, config.exclude_exit_code):
            raise child.build_file_limit_error(config, log)
    if outcome.code != 0:
        last_line = log.strip().rpartition("\n")[2].strip()
        if outcome.code == config.exclude_exit_code:
            raise ExcludeJob(last_line or f"{child.name} exited with code {outcome.code}")
        raise child.build_exit_error(outcome, log, last_line)
    if outcome.was_signalled:  # The program may have ignored the end of one of its steps.
        raise InfrastructureError(f"a termination signal reached the processes of {child.name}")
    if outcome.unfinished_output:
        raise child.build_error(
            f"exited while a background process was still writing {outcome.unfinished_output!r}; "
            "wait for that process",
            log,
        )


def _measure_outputs(config: StageSpec, child: ChildProcess) -> int:
    byte_count = 0
    for name in config.returned_outputs:
        with contextlib.suppress(OSError):  # `_read_results` reports it.
            byte_count += (child.scratch_directory / config.get_file_name(name)).stat().st_size
    return byte_count


async def _build_arguments(builder: ArgumentBuilder) -> list[str]:
    """Wait for the thread even if cancelled: it would create files while their directory is being removed."""
    thread = asyncio.create_task(asyncio.to_thread(builder.build_arguments))
    try:
        return await asyncio.shield(thread)
    except (LookupError, AttributeError) as error:
        raise ProcessError(f"a placeholder does not apply to this stage: {error}") from error
    finally:
        await asyncio.gather(thread, return_exceptions=True)


def _read_results(config: StageSpec, batch: Batch, directory: Path, log: str, byte_count: int) -> Results:
    def read_output(name: str) -> bytes | memoryview | pa.Table:
        if name == LOG_OUTPUT:
            return log.encode()
        path = directory / config.get_file_name(name)
        return read_output_file(config, batch, name, path, check_table_size)

    def check_table_size(table_bytes: int) -> None:
        table_sizes.append(table_bytes)  # All of a job's tables are converted together.
        check_output_size(sum(table_sizes))

    table_sizes: list[int] = []
    converter = ResultConverter(batch, config, lambda size: check_output_size(size, LEAF_COPY_COUNT))
    try:
        check_output_size(byte_count)
        return converter.convert_job_results(
            np.arange(1), [{name: read_output(name) for name in config.returned_outputs}]
        )
    except Exception as error:  # This is the worker's process, which no contents of a file may end.
        return converter.convert_job_results(np.arange(1), [error])
    finally:
        batch.inputs.remove_copies(np.arange(1))  # An output may be a link to an input, so this comes last.
