"""Finds and reads one output of one job."""

import hashlib
from typing import IO, NamedTuple

from skyledger.client.lookup import find_image_jobs, find_patch_job
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import load_plan
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.files import FileKind
from skyledger.protocol.trace import (
    QUERY_ROWS,
    QUERY_TIMEOUT_S,
    OutputRecord,
    RowQuery,
    RowSelection,
    RowsState,
)
from skyledger.system.errors import InputError, SkyledgerError

READ_BYTES = 64 << 20


class JobOutput(NamedTuple):
    record: OutputRecord
    site: str  # Where the job ran.
    state: RowsState


async def find_output(
    client: OperatorClient, campaign: str | None, key: int | tuple[int | str, int | str], name: str
) -> JobOutput:
    """`key` is a patch, or an exposure id and a detector."""
    await client.avoid_stale_peers()
    outline = await client.get_outline(campaign)
    expander = PlanExpander(await load_plan(client, outline))
    if isinstance(key, int):
        (block, job), stage = find_patch_job(expander, key), expander.plan.pipeline.patch
    else:
        [(block, job)], stage = find_image_jobs(expander, *key), expander.plan.pipeline.image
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
