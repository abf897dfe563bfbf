"""Runs one job with a worker's preparation, staging, child process and checks. It records nothing."""

import asyncio
import contextlib
import dataclasses
import sys
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skyledger.client.lookup import JobRef
from skyledger.client.operator import OperatorClient
from skyledger.client.outputs import read_job_records
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.locations import ImageKeys
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.pipeline.loader import FunctionStage, Pipeline, Stage
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.files import FileRef
from skyledger.protocol.resources import Resources, convert_to_mib
from skyledger.protocol.store import FileRanges
from skyledger.protocol.work import Lease
from skyledger.system.concurrency import open_background_tasks
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError, SkyledgerError, unwrap_exception_groups
from skyledger.worker.calls import JobGroup
from skyledger.worker.fetching import RangeReader, UnreadableInputError
from skyledger.worker.leases import LeaseState, encode_jobs
from skyledger.worker.metering import FetchMeter
from skyledger.worker.preparation import LeasePreparer
from skyledger.worker.processes.runner import AttemptRunner
from skyledger.worker.results import Results
from skyledger.worker.shared_inputs import SharedInputs
from skyledger.worker.staging import InputStager, LocatedSource


class ClusterInputs(NamedTuple):
    """An operator's access to a job's inputs, which may be at any site and unaccepted."""

    client: OperatorClient
    campaign: str


def configure_stage(stage: Stage, *, uses_debugger: bool) -> Stage:
    """Remove the timeout if the job may stop at a breakpoint, and put a Python script under `pdb`."""
    config = replace(stage.config, timeout_s=None)
    if isinstance(stage, FunctionStage):
        return dataclasses.replace(stage, config=config)
    if not uses_debugger:
        return stage
    if stage.program != sys.executable:
        raise InputError(
            f"--pdb needs a function, or a command that starts with {{python}}; got {stage.program}"
        )
    arguments = ["-m", "pdb", "-c", "continue", *stage.arguments]
    return dataclasses.replace(stage, config=config, arguments=arguments)


async def run_job(
    expander: PlanExpander,
    pipeline: Pipeline,
    job: JobRef,
    site: str,
    source: ClusterInputs | None = None,
) -> Results:
    """`pipeline` has only the job's stage. A job with inputs needs `source`."""
    (stage,) = pipeline.stages.values()
    config = stage.config
    resources = Resources(config.cores or 0, convert_to_mib(config.max_memory_gb or config.memory_gb))
    grant = Lease(
        lease_id=0,
        block=job.block,
        epoch=1,
        jobs=encode_jobs(np.array([job.job])),
        attempt=1,
        inputs=[],
        is_urgent=False,
        resources=resources,
    )
    lease = LeaseState(grant, expander.plan.graph.get_stage(job.block), pipeline.spec, 0.0)
    read_ranges = partial(_read_ranges, source)
    shared_inputs = SharedInputs(read_ranges, FetchMeter())
    preparer = LeasePreparer(expander, site, partial(_locate_inputs, source, expander), shared_inputs)
    try:
        batch, inputs, exclusions = await preparer.prepare_batch(lease)
    except UnreadableInputError as error:
        raise SkyledgerError(str(error)) from error
    if exclusions:
        return Results(np.arange(1), exclusions=exclusions)
    results: list[Results] = []
    with unwrap_exception_groups():
        async with contextlib.AsyncExitStack() as stack:
            if inputs:
                await stack.enter_async_context(_stage_inputs(read_ranges, site, lease, inputs))
            async with asyncio.TaskGroup() as tasks:
                is_interactive = pipeline.uses_debugger or isinstance(stage, FunctionStage)
                runner = AttemptRunner(
                    tasks, contextlib.nullcontext, 1, is_interactive=is_interactive, keeps_logs=True
                )
                stack.callback(runner.close)
                group = JobGroup(stage, batch, np.arange(1), lease, pipeline, 1)
                await runner.create_call(group, results.append).run()
                runner.start_drain()
    return results[0]


async def _read_ranges(source: ClusterInputs | None, requests: list[FileRanges]) -> list[Buffer]:
    assert source is not None
    return await source.client.stores.read_concatenated(requests, sites=list(source.client.cluster.sites))


async def _locate_inputs(
    source: ClusterInputs | None,
    expander: PlanExpander,
    lease: LeaseState,
    names: tuple[str, ...],
    blocks: IntArray,
    jobs: IntArray | ImageKeys,
) -> OutputLocations:
    assert source is not None
    if isinstance(jobs, ImageKeys):  # An unsealed block has no manifest in which to look up a key.
        inputs = expander.expand_inputs(lease.grant.block, expander.plan.graph.get_stage_name(blocks.item(0)))
        jobs = inputs.job[inputs.get_rows(lease.jobs.item(0))]
    records = await read_job_records(*source, list(map(JobRef, blocks.tolist(), jobs.tolist())))
    pack_indexes: dict[FileRef, int] = {}
    outputs = {}
    for name in names:
        positions, digests = np.zeros((3, len(records)), np.int64), [bytes(32)] * len(records)
        for row, record in enumerate(records):
            if output := record.outputs.get(name):
                pack_index = pack_indexes.setdefault(output.pack, len(pack_indexes)) if output.pack else 0
                positions[:, row], digests[row] = (pack_index, output.offset, output.size), output.sha256
        sha256 = np.frombuffer(b"".join(digests), DIGEST_DTYPE)
        outputs[name] = OutputColumns(positions[0], positions[1], positions[2], sha256)
    return OutputLocations(list(pack_indexes), np.array([not record.outputs for record in records]), outputs)


@contextlib.asynccontextmanager
async def _stage_inputs(
    read_ranges: RangeReader, site: str, lease: LeaseState, inputs: list[LocatedSource]
) -> AsyncIterator[None]:
    def announce_job(ready_count: int) -> None:
        if len(lease.take_waiting_jobs(ready_count)) and not is_ready.done():
            is_ready.set_result(None)

    def report_error(error: Exception) -> None:
        if not is_ready.done():  # Otherwise a stream has failed, which the job itself reports.
            is_ready.set_exception(error)

    is_ready = asyncio.Future[None]()
    stager = InputStager(read_ranges, site, 1, lease.grant.resources, FetchMeter())
    async with contextlib.aclosing(stager), open_background_tasks() as start_task:
        start_task(stager.stage_lease(lease, inputs, announce_job, report_error))
        try:
            await is_ready
        except UnreadableInputError as error:
            hint = "an input outlasts its readers only if policy.keep_intermediates is true"
            raise SkyledgerError(f"{error}; {hint}") from error
        yield
