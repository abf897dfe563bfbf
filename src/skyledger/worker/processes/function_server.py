"""The main loop of a child process that calls one stage's function for its worker.

Requests and replies are pickled into the process's private directory. One byte on a socket announces each.
The first request is the stage's name, its configuration and the worker's working directory. Each later one is
a batch if the stage has `timeout_s`, and otherwise a `SlotsRequest`.
"""

import asyncio
import os
import pickle
import shutil
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from skyledger.pipeline import ExcludeJob, ImageBatch, PatchBatch
from skyledger.pipeline.loader import CallStyle, FunctionStage, load_function
from skyledger.plan.arrays import IntArray
from skyledger.worker.calls import FunctionCall, StageJobs
from skyledger.worker.failures import ProcessError, format_failure
from skyledger.worker.results import ResultConverter, Results

REQUEST_NAME = "request.pickle"
REPLY_NAME = "reply.pickle"


class SlotsRequest(NamedTuple):
    batch: ImageBatch | PatchBatch
    slot_count: int


class SlotsReply(NamedTuple):
    results: list[Results]
    unfinished: list[IntArray]  # Indexes in the batch, in the groups in which to run them again.


def main() -> None:
    channel, scratch_directory, pid = int(sys.argv[1]), Path.cwd(), os.getpid()
    os.set_inheritable(channel, False)
    request_path = scratch_directory.with_name(REQUEST_NAME)
    os.read(channel, 1)
    name, config, worker_directory = pickle.loads(request_path.read_bytes())
    if not config.runs_in_child:
        os.chdir(worker_directory)  # Relative paths mean the same as in the worker's own process.
    stage = load_function(name, config)
    os.write(channel, b"\n")
    with asyncio.Runner() as runner:
        while os.read(channel, 1):
            request = pickle.loads(request_path.read_bytes())
            reply = (
                _call_function(stage, request, runner)
                if config.runs_in_child
                else runner.run(_run_slots(stage, *request))
            )
            if os.getpid() != pid:  # The function forked, and returned in both processes.
                os._exit(0)
            with scratch_directory.with_name(REPLY_NAME).open("wb") as file:
                pickle.dump(reply, file)
            del request, reply
            if config.runs_in_child:
                shutil.rmtree(scratch_directory, ignore_errors=True)
                scratch_directory.mkdir(exist_ok=True)
                os.chdir(scratch_directory)
            os.write(channel, b"\n")


async def _run_slots(stage: FunctionStage, batch: ImageBatch | PatchBatch, slot_count: int) -> SlotsReply:
    """Make the concurrent calls that `slot_count` slots would make in the worker's own process."""
    jobs = StageJobs(stage, batch, np.arange(len(batch)))
    results: list[Results] = []
    with ThreadPoolExecutor(slot_count, thread_name_prefix="slot") as executor:
        calls = [
            FunctionCall(StageJobs(stage, batch, indexes), executor, lambda _, item: results.append(item))
            for indexes in np.array_split(jobs.indexes, 1 if jobs.is_generator else slot_count)
        ]
        remainders = await asyncio.gather(*(call.run() for call in calls))
    unfinished = [indexes for groups in remainders for indexes in groups]
    if unfinished and not stage.config.is_batch:  # Only the halves of a batch that raised must stay apart.
        unfinished = [np.concatenate(unfinished)]
    return SlotsReply(results, unfinished)


def _call_function(
    stage: FunctionStage, batch: ImageBatch | PatchBatch, runner: asyncio.Runner
) -> Results | Exception:
    """Return only skyledger's own types, since a pipeline's exceptions may not be picklable."""
    converter, indexes = ResultConverter(batch, stage.config), np.arange(len(batch))
    try:
        returned = stage.function(batch.select_jobs(indexes) if stage.config.is_batch else batch[0])
        if stage.style is CallStyle.ASYNC:
            returned = runner.run(returned)
        if stage.config.is_batch:
            return converter.convert_whole_batch(indexes, returned)
        return converter.convert_job_results(indexes, [returned])
    except ExcludeJob as exclusion:
        return ExcludeJob(str(exclusion))
    except BaseException as error:
        traceback.print_exc()
        return ProcessError(format_failure(error))
