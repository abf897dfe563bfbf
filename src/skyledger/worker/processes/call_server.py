"""The main loop of a child process that runs concurrent calls exactly as its worker would.

Messages are length-prefixed pickles on a private socket. The worker first sends the stage's name, its
configuration and a working directory, and the child answers after the import. Each later message is a call's
id and a value:

- From the worker: a batch starts the call, and None cancels it.
- From the child: any number of `Results`, then the return value of `Call.run`.
"""

import asyncio
import os
import pickle
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.loader import load_function
from skyledger.worker.calls import FunctionCall, StageJobs

_LENGTH_BYTES = 8


def encode_message(value: object) -> bytes:
    body = pickle.dumps(value)
    return len(body).to_bytes(_LENGTH_BYTES) + body


async def read_message(reader: asyncio.StreamReader) -> Any:
    return pickle.loads(await reader.readexactly(int.from_bytes(await reader.readexactly(_LENGTH_BYTES))))


def main() -> None:
    channel = socket.socket(fileno=int(sys.argv[1]))
    channel.set_inheritable(False)
    asyncio.run(_serve_calls(channel))


async def _serve_calls(channel: socket.socket) -> None:
    async def run_call(call_id: int, batch: ImageBatch | PatchBatch) -> None:
        jobs = StageJobs(stage, batch, np.arange(len(batch)))
        call = FunctionCall(jobs, executor, lambda _, item: writer.write(encode_message((call_id, item))))
        writer.write(encode_message((call_id, await call.run())))
        calls.pop(call_id, None)

    reader, writer = await asyncio.open_unix_connection(sock=channel)
    name, config, working_directory = await read_message(reader)
    os.chdir(working_directory)
    stage = await asyncio.to_thread(load_function, name, config)
    writer.write(encode_message(None))
    executor = ThreadPoolExecutor(sys.maxsize, thread_name_prefix="slot")  # The worker's slots bound it.
    calls: dict[int, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            call_id, batch = await read_message(reader)
            if batch is not None:
                calls[call_id] = tasks.create_task(run_call(call_id, batch))
            elif task := calls.pop(call_id, None):
                task.cancel()
