"""Replaces child processes for functions that are not in a file, or that run on virtual time."""

import sys

from skyledger.pipeline.loader import load_function
from skyledger.worker.function_calls import FunctionCall


def create_inline_call(group, *arguments):
    return FunctionCall(group, on_results=arguments[-1])


async def import_inline_function(pipeline, name, _fork_server):
    config = pipeline.spec.stages[name]
    if config.module_name in pipeline.code.files:  # A child would read the file again.
        sys.modules.pop(config.module_name, None)
    return load_function(name, config)
