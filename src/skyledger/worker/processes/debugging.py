"""Starts `pdb` where a function raises, for `jobs run --pdb`."""

import contextlib
import dataclasses
import traceback
from collections.abc import AsyncIterator, Iterator
from typing import Any

from skyledger.pipeline.loader import CallStyle, FunctionStage


@contextlib.contextmanager
def _debug_exception() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        import pdb

        traceback.print_exc()
        pdb.post_mortem(error.__traceback__)
        raise


def add_debugger(stage: FunctionStage) -> FunctionStage:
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
