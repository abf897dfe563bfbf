"""The main loop of a child process that calls one stage's function for its worker.

Requests and replies are pickled into the process's private directory. One byte on a socket announces each.
The first request is the stage's name and configuration, and each later one is a batch.
"""

import asyncio
import os
import pickle
import shutil
import sys
import traceback
from pathlib import Path

import numpy as np

from skyledger.pipeline import ExcludeJob, ImageBatch, PatchBatch
from skyledger.pipeline.loader import CallStyle, FunctionStage, load_function
from skyledger.worker.failures import ProcessError, format_failure
from skyledger.worker.results import ResultConverter, Results

REQUEST_NAME = "request.pickle"
REPLY_NAME = "reply.pickle"


def main() -> None:
    channel, scratch_directory, pid = int(sys.argv[1]), Path.cwd(), os.getpid()
    os.set_inheritable(channel, False)
    request_path = scratch_directory.with_name(REQUEST_NAME)
    os.read(channel, 1)
    stage = load_function(*pickle.loads(request_path.read_bytes()))
    os.write(channel, b"\n")
    with asyncio.Runner() as runner:
        while os.read(channel, 1):
            batch = pickle.loads(request_path.read_bytes())
            reply = _call_function(stage, batch, runner)
            if os.getpid() != pid:  # The function forked, and returned in both processes.
                os._exit(0)
            with scratch_directory.with_name(REPLY_NAME).open("wb") as file:
                pickle.dump(reply, file)
            del batch, reply
            shutil.rmtree(scratch_directory, ignore_errors=True)
            scratch_directory.mkdir(exist_ok=True)
            os.chdir(scratch_directory)
            os.write(channel, b"\n")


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
