"""Runs one job of a `command` stage, and reads its output files."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa

from skyledger.config.pipeline import LOG_OUTPUT, StageConfig
from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.rows_header import MAX_OUTPUT_BYTES
from skyledger.pipeline import ExcludeJob, ImageBatch, PatchBatch
from skyledger.pipeline.catalog_files import read_catalog
from skyledger.pipeline.catalog_types import resolve_column_types
from skyledger.pipeline.loader import CommandStage
from skyledger.worker.failures import OutputError, ProcessError
from skyledger.worker.processes.arguments import ArgumentBuilder
from skyledger.worker.processes.child import ChildProcess, describe_exit, open_child
from skyledger.worker.results import ResultConverter, Results

DEFAULT_TIMEOUT_S = 24 * 3600.0


@asynccontextmanager
async def run_command(
    stage: CommandStage, batch: ImageBatch | PatchBatch
) -> AsyncIterator[Callable[[], Results]]:
    """Run the one job of `batch`, and yield a blocking function that reads its results.

    Raises `ProcessError` or `ExcludeJob` unless the program succeeded.
    """
    config, name = stage.config, Path(stage.program).name
    timeout_s = config.timeout_s or DEFAULT_TIMEOUT_S
    async with open_child(config.max_file_bytes) as child:
        child.start_program(await _build_arguments(ArgumentBuilder(stage, batch[0], child.scratch_directory)))
        try:
            async with asyncio.timeout(timeout_s):
                exit_code = await child.wait_for_exit()
        except TimeoutError:
            raise child.build_error(
                f"{name} exceeded timeout_s = {timeout_s:g}", child.log.take_text()
            ) from None
        log = child.log.take_text()
        if exit_code != 0:
            cause, last_line = f"{name} {describe_exit(exit_code)}", log.strip().rpartition("\n")[2].strip()
            if exit_code == config.exclude_exit_code:
                raise ExcludeJob(last_line or cause)
            raise child.build_error(f"{cause}: {last_line}" if last_line and exit_code > 0 else cause, log)
        yield partial(_read_results, config, batch, child, log)


async def _build_arguments(builder: ArgumentBuilder) -> list[str]:
    """Wait for the thread even if cancelled: it would create files while their directory is being removed."""
    thread = asyncio.create_task(asyncio.to_thread(builder.build_arguments))
    try:
        return await asyncio.shield(thread)
    except (LookupError, AttributeError) as error:
        raise ProcessError(f"a placeholder does not apply to this stage: {error}") from error
    finally:
        await asyncio.gather(thread, return_exceptions=True)


def _read_results(
    config: StageConfig, batch: ImageBatch | PatchBatch, child: ChildProcess, log: str
) -> Results:
    def read_output(name: str) -> bytes | pa.Table:
        if name == LOG_OUTPUT:
            return log.encode()
        path = child.scratch_directory / config.get_file_name(name)
        try:
            if not path.is_file():
                raise ValueError(f"the command exited with code 0, but wrote no file {path.name!r}")
            if (size := path.stat().st_size) > MAX_OUTPUT_BYTES:
                raise ValueError(f"got {size} bytes; the limit is {MAX_OUTPUT_BYTES}")
            is_catalog = name == CATALOG_OUTPUT and isinstance(batch, PatchBatch)
            return read_catalog(path, resolve_column_types(config)) if is_catalog else path.read_bytes()
        except (OSError, ValueError) as error:
            raise OutputError(f"output {name!r}: {error}") from error

    returned: object
    try:
        returned = {name: read_output(name) for name in config.outputs}
    except OutputError as error:
        returned = error
    results = ResultConverter(batch, config).convert_job_results(np.arange(1), [returned])
    results.log = log if results.failures else ""
    return results
