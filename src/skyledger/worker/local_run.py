"""Runs one job in this process, with a worker's preparation and checks. It reports and stores nothing."""

import asyncio
import contextlib
import dataclasses
import pdb
import subprocess
import sys
import tempfile
import traceback
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from skyledger.pipeline import ExcludeJob, ImageBatch, PatchBatch
from skyledger.pipeline.loader import CallStyle, CommandStage, FunctionStage, Stage
from skyledger.protocol.resources import Resources, convert_to_mib
from skyledger.system.errors import InputError
from skyledger.worker.calls import StageJobs
from skyledger.worker.external_inputs import FileHasher
from skyledger.worker.failures import ProcessError
from skyledger.worker.function_calls import AsyncCall, BlockingCall
from skyledger.worker.processes.arguments import ArgumentBuilder
from skyledger.worker.processes.child import ForkServer
from skyledger.worker.processes.commands import read_results, run_program
from skyledger.worker.results import ResultConverter, Results


def run_job(stage: Stage, batch: ImageBatch | PatchBatch, *, uses_debugger: bool = False) -> Results:
    """`batch` has one job. A command's log is in the results even if it succeeds."""
    try:
        if isinstance(files := FileHasher().hash_job_files(batch, 0), ProcessError):
            raise files
        if isinstance(stage, FunctionStage):
            return _call_function(_add_debugger(stage) if uses_debugger else stage, batch)
        return _debug_script(stage, batch) if uses_debugger else asyncio.run(_run_command(stage, batch))
    except (ProcessError, ExcludeJob) as error:
        return ResultConverter(batch, stage.config).convert_job_results(np.arange(1), [error])


def _call_function(stage: FunctionStage, batch: ImageBatch | PatchBatch) -> Results:
    emitted: list[Results] = []
    jobs = StageJobs(stage, batch, np.arange(1))
    if stage.style is CallStyle.SYNC:
        BlockingCall(jobs, emitted.append).run()
    else:
        asyncio.run(AsyncCall(jobs, emitted.append).run())
    return emitted[0]


async def _run_command(stage: CommandStage, batch: ImageBatch | PatchBatch) -> Results:
    config = stage.config
    resources = Resources(config.cores or 0, convert_to_mib(config.max_memory_gb or config.memory_gb))
    with contextlib.closing(ForkServer()) as fork_server:
        async with fork_server.open_child(Path(stage.program).name, resources) as child:
            log, _, _ = await run_program(stage, batch, child)
            results = read_results(config, batch, child.scratch_directory, log)
    results.log = log
    return results


def _debug_script(stage: CommandStage, batch: ImageBatch | PatchBatch) -> Results:
    """A supervised child has no terminal, so this one runs without a timeout or limits."""
    if stage.program != sys.executable:
        raise InputError(
            f"--pdb needs a function, or a command that starts with {{python}}; got {stage.program}"
        )
    with tempfile.TemporaryDirectory() as directory:
        scratch_directory = Path(directory, "scratch")
        scratch_directory.mkdir()
        program, *arguments = ArgumentBuilder(stage, batch[0], scratch_directory).build_arguments()
        subprocess.run(
            [program, "-m", "pdb", "-c", "continue", *arguments], cwd=scratch_directory, check=False
        )
        return read_results(stage.config, batch, scratch_directory, "")


@contextlib.contextmanager
def _debug_exception() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        traceback.print_exc()
        pdb.post_mortem(error.__traceback__)
        raise


def _add_debugger(stage: FunctionStage) -> FunctionStage:
    def call_function(job: object) -> Any:
        with _debug_exception():
            return stage.function(job)

    async def await_function(job: object) -> Any:
        with _debug_exception():
            return await stage.function(job)

    async def iterate_generator(batch: object) -> AsyncIterator[Any]:
        with _debug_exception():
            async for result in stage.function(batch):
                yield result

    wrappers = {
        CallStyle.SYNC: call_function,
        CallStyle.ASYNC: await_function,
        CallStyle.ASYNC_GENERATOR: iterate_generator,
    }
    return dataclasses.replace(stage, function=wrappers[stage.style])
