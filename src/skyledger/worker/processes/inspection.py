"""Loads a pipeline's stages without running its code in this process (R19)."""

import asyncio
import contextlib
import socket
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

from skyledger.pipeline.loader import (
    FunctionStage,
    Pipeline,
    Stage,
    format_setting,
    load_command,
    load_function,
)
from skyledger.protocol.resources import Resources, convert_to_mib
from skyledger.system.errors import InfrastructureError, InputError
from skyledger.worker.processes.channel import AsyncChannel
from skyledger.worker.processes.child import ChildProcess, ForkServer, FunctionProgram
from skyledger.worker.processes.function_server import Inspection
from skyledger.worker.processes.preloading import IMPORT_TIMEOUT_S
from skyledger.worker.processes.timeouts import limit_running_time


async def load_stages(
    pipeline: Pipeline,
    names: Iterable[str],
    directory: Path | None,
    *,
    is_interactive: bool = False,
    job_server: ForkServer | None = None,
) -> Pipeline:
    """Return `pipeline` with the stages `names`. Raises `InputError`.

    The libraries stay imported in `job_server`, for the jobs.
    """
    stages: dict[str, Stage] = {}
    with contextlib.closing(ForkServer(is_interactive=is_interactive, runs_jobs=False)) as own_server:
        for name in names:
            config = pipeline.spec.stages[name]
            if config.command:
                stages[name] = await asyncio.to_thread(load_command, name, config, directory)
            elif config.is_builtin:
                stages[name] = await asyncio.to_thread(load_function, name, config)
            else:
                # `in_worker` depends on the side effects of the libraries too.
                fork_server = job_server if job_server and not config.in_worker else own_server
                stages[name] = await inspect_function(pipeline, name, fork_server)
    return replace(pipeline, stages=stages)


async def inspect_function(pipeline: Pipeline, name: str, fork_server: ForkServer) -> FunctionStage:
    """Import the stage's function in a child like a job's. Raises `InputError`."""
    if name not in pipeline.inspected_stages:
        pipeline.inspected_stages.update(await _inspect_module(pipeline, name, fork_server))
    return pipeline.inspected_stages[name]


async def _inspect_module(pipeline: Pipeline, name: str, fork_server: ForkServer) -> dict[str, FunctionStage]:
    """Also inspect the other stages that import the same module with equal `variables` and `in_worker`."""
    config = pipeline.spec.stages[name]
    configs = {name: config} | {
        other_name: other
        for other_name, other in pipeline.spec.stages.items()
        if not other.command
        and (other.module_name, other.variables, other.in_worker)
        == (config.module_name, config.variables, config.in_worker)
    }
    subject = f"{format_setting(name, config)}: the import"
    resources = Resources(config.cores or 0, convert_to_mib(config.memory_gb))
    channel, child_channel = socket.socketpair()
    with channel, child_channel:
        program = FunctionProgram(pipeline, name, child_channel)
        try:
            async with fork_server.open_child(subject, resources, program) as child:
                child_channel.close()
                # A job whose import exceeds the limit runs again with more memory.
                child.start_program([], config.max_file_bytes, limits_memory=False)
                return await _request_stages(child, AsyncChannel(channel), Inspection(configs))
        except (InfrastructureError, OSError) as error:
            raise InputError(f"{subject} has no child process under TMPDIR: {error}") from error


async def _request_stages(
    child: ChildProcess, channel: AsyncChannel, inspection: Inspection
) -> dict[str, FunctionStage]:
    try:
        async with limit_running_time(IMPORT_TIMEOUT_S):
            await channel.send_message(inspection)
            with contextlib.suppress(ConnectionError, EOFError):
                await channel.wait_for_message()
                reply: dict[str, FunctionStage] | Exception = await channel.read_message()
                if isinstance(reply, Exception):
                    raise InputError(str(reply))
                return reply
            error = child.build_exit_error(await child.wait_for_exit(), child.log.take_text())
    except TimeoutError:
        event = await child.describe_timeout(f"IMPORT_TIMEOUT_S = {IMPORT_TIMEOUT_S:g}")
        error = child.build_error(event, child.log.take_text())
    raise InputError(str(error).rstrip())
