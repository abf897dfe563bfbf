"""Finds and reads one output of one job."""

import hashlib
import itertools
from dataclasses import replace
from typing import IO, NamedTuple

from skyledger.client.lookup import JobKey, JobRef, find_job, get_job_name, list_named_stages
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import load_plan
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.files import FileKind
from skyledger.protocol.trace import (
    MAX_QUERY_RECORDS,
    QUERY_ROWS,
    QUERY_TIMEOUT_S,
    JobRecord,
    OutputRecord,
    RowQuery,
    RowSelection,
    RowsState,
)
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import process_items
from skyledger.system.errors import InputError, SkyledgerError

READ_BYTES = 64 << 20
MAX_CONCURRENT_QUERIES = 8  # A survey job's inputs span hundreds of blocks, most of them at other sites.


class JobOutput(NamedTuple):
    record: OutputRecord
    site: str  # Where the job ran.
    state: RowsState


async def find_output(client: OperatorClient, campaign: str | None, key: JobKey, name: str) -> JobOutput:
    await client.avoid_stale_peers()
    outline = await client.get_outline(await client.resolve_campaign(campaign))
    expander = PlanExpander(await load_plan(client, outline))
    job_name = get_job_name(key)
    stages = [
        stage.name
        for stage in list_named_stages(expander.plan.graph, job_name)
        if name in outline.pipeline.stages[stage.name].outputs
    ]
    block, job = find_job(expander, replace(job_name, stage=stages[0]) if len(stages) == 1 else job_name)
    stage = outline.pipeline.stages[expander.plan.graph.get_stage_name(block)]
    if name not in stage.outputs:
        raise InputError(f"the job has no output {name!r}; its outputs are {', '.join(stage.outputs)}")
    query = RowQuery(outline.name, [RowSelection(block, [job])], includes_provisional=True)
    (rows,) = await client.call_leader(QUERY_ROWS, query, timeout_s=QUERY_TIMEOUT_S)
    if rows.state == "unreachable":
        raise SkyledgerError(f"no reachable site has the rows of the job's block {block}")
    if not rows.records:
        raise SkyledgerError("the job is not done; `skyledger jobs why` shows its state")
    (record,) = rows.records
    if record.exclusion_reason is not None:
        raise SkyledgerError(f"the job has no outputs, because it is excluded: {record.exclusion_reason!r}")
    return JobOutput(record.outputs[name], record.site, rows.state)


async def read_job_records(client: OperatorClient, campaign: str, jobs: list[JobRef]) -> list[JobRecord]:
    """Return the result of each of a job's input `jobs`, accepted or not. Raises `SkyledgerError`."""

    async def query_rows(selections: list[RowSelection]) -> list[JobRecord]:
        query = RowQuery(campaign, selections, includes_provisional=True)
        replies = await client.call_leader(QUERY_ROWS, query, timeout_s=QUERY_TIMEOUT_S)
        if any(rows.state == "unreachable" for rows in replies):
            raise SkyledgerError(f"no reachable site has the rows of the input block {selections[0].block}")
        if not all(rows.records for rows in replies):
            raise SkyledgerError("an input of the job is not done; `skyledger jobs why` names it")
        return [record for rows in replies for record in rows.records]

    async def read_batch(batch: list[JobRef]) -> None:
        block = batch[0].block
        found = await query_rows([RowSelection(block, [item.job for item in batch])])
        if remaining := batch[len(found) :]:
            found += await query_rows([RowSelection(block, [item.job]) for item in remaining])
        records.update(zip(batch, found, strict=True))

    records: dict[JobRef, JobRecord] = {}
    groups = (list(group) for _, group in itertools.groupby(sorted(jobs), lambda item: item.block))
    batches = (batch for group in groups for batch in split_batches(group, MAX_QUERY_RECORDS))
    await process_items(read_batch, batches, MAX_CONCURRENT_QUERIES)
    return [records[job] for job in jobs]


async def copy_output(client: OperatorClient, output: JobOutput, file: IO[bytes]) -> None:
    """Write the output to `file`, and then raise `SkyledgerError` if its digest is not the recorded one."""
    record, sites, output_hash = output.record, [output.site, *client.cluster.sites], hashlib.sha256()
    for start in range(0, record.size, READ_BYTES):
        assert record.pack
        pack_range = (record.pack, record.offset + start, min(READ_BYTES, record.size - start))
        try:
            (data,) = await client.stores.read_ranges([pack_range], sites)
        except RpcError as error:
            if error.code != ErrorCode.NOT_FOUND or record.pack.kind == FileKind.PUBLISHED:
                raise
            hint = "an unpublished output outlasts its readers only if policy.keep_intermediates is true"
            raise SkyledgerError(f"{error}; {hint}") from error
        output_hash.update(data)
        file.write(data)
    if output_hash.digest() != record.sha256:
        raise SkyledgerError(
            f"the output has SHA-256 {output_hash.hexdigest()}; expected {record.sha256.hex()}"
        )
