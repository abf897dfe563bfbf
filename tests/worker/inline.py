"""Replaces child processes for functions that are not in a file, or that run on virtual time."""

import ast
import importlib.util
import sys
from pathlib import Path

from skyledger.pipeline.loader import CallStyle, FunctionStage, load_function
from skyledger.worker.function_calls import FunctionCall


def create_inline_call(group, *arguments):
    return FunctionCall(group, on_results=arguments[-1])


async def import_inline_function(pipeline, name, _fork_server):
    config = pipeline.spec.stages[name]
    if pipeline.spec.code_digest and not config.is_synthetic:  # A child would read the file again.
        sys.modules.pop(config.module_name, None)
    return load_function(name, config)


async def parse_function(inspect_function, pipeline, name, fork_server):
    """Save the interpreter start of `inspect_function`, where the source shows the call style."""
    config = pipeline.spec.stages[name]
    function_name = (config.function or config.batch_function).partition(":")[2]
    is_parsed = pipeline.spec.code_digest and not config.in_worker and "." not in config.module_name
    path = is_parsed and Path(importlib.util.find_spec(config.module_name).origin)
    for node in reversed(ast.parse(path.read_bytes()).body if path else []):
        is_sample_import = isinstance(node, ast.ImportFrom) and node.module == "tests.worker.pipelines"
        if is_sample_import and function_name in [alias.asname for alias in node.names]:
            return FunctionStage(config, None, CallStyle.SYNC)
        if getattr(node, "name", None) == function_name:
            is_generator = any(isinstance(child, ast.Yield) for child in ast.walk(node))
            async_style = CallStyle.ASYNC_GENERATOR if is_generator else CallStyle.ASYNC
            style = CallStyle.SYNC if isinstance(node, ast.FunctionDef) else async_style
            return FunctionStage(config, None, style)
    return await inspect_function(pipeline, name, fork_server)
