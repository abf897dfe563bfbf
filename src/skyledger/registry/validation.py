"""Checks requests before they reach the log or the scheduler, where they could not be refused."""

import math

from pyroaring import BitMap

from skyledger.formats.rows_header import validate_completion
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.codec import check_block, decode_jobs
from skyledger.protocol.jobs import MAX_QUERY_BLOCKS, JobQuery
from skyledger.protocol.operator import SubmitRequest
from skyledger.protocol.records import MAX_CATALOG_SCHEMA_BYTES, CampaignSpec
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH, Completion, Failure, PollRequest


def validate_submission(request: SubmitRequest) -> None:
    spec, graph = request.spec, request.spec.graph
    is_consistent = (
        spec.plan.campaign == spec.name
        and graph.block_count == len(request.owners)
        and graph.stages == spec.pipeline.stage_table
        and graph.is_consistent()
    )
    if not is_consistent:
        raise RpcError(ErrorCode.INVALID, f"the block graph of campaign {spec.name!r} is inconsistent")


def validate_outcome(outcome: Completion | Failure, spec: CampaignSpec) -> None:
    graph, block = spec.graph, outcome.block
    try:
        check_block(graph, block)
        _check_seconds(outcome.slot_seconds)
        if isinstance(outcome, Completion):
            validate_completion(outcome, graph.job_counts[block], spec.pipeline, graph.get_stage(block))
            _check_candidate_schema(outcome)
        elif len(decode_jobs(graph, block, outcome.jobs)) != len(outcome.job_labels):
            raise ValueError(f"job_labels has {len(outcome.job_labels)} items; expected one for each job")
        elif outcome.attempt < 1 or len(outcome.message) > MAX_FAILURE_MESSAGE_LENGTH:
            raise ValueError(f"attempt is below 1, or message is longer than {MAX_FAILURE_MESSAGE_LENGTH}")
    except (ValueError, IndexError) as error:
        raise RpcError(ErrorCode.INVALID, f"invalid report for block {block}: {error}") from error


def validate_poll(request: PollRequest, graph: BlockGraph | None) -> None:
    """`graph` is None if the worker has not loaded the running campaign, and its blocks are ignored."""
    try:
        if request.slot_count < 0:
            raise ValueError(f"slot_count is {request.slot_count}")
        if graph is None:
            return
        for lease in request.leases:
            decode_jobs(graph, lease.block, lease.unfinished_jobs)
            decode_jobs(graph, lease.block, lease.unreported_jobs)
            if lease.queued_jobs is not None:
                decode_jobs(graph, lease.block, lease.queued_jobs)
            if not 1 <= lease.jobs_per_slot < math.inf:
                raise ValueError(f"jobs_per_slot is {lease.jobs_per_slot}")
        for sample in request.samples:
            check_block(graph, sample.block)
            _check_seconds(sample.slot_seconds)
            if sample.job_count < 1:
                raise ValueError(f"a sample's job_count is {sample.job_count}")
        for item in request.memory_requests:
            decode_jobs(graph, item.block, item.jobs)
        for block in request.unreadable_blocks:
            check_block(graph, block)
    except ValueError as error:
        raise RpcError(ErrorCode.INVALID, f"invalid poll from {request.worker}: {error}") from error


def decode_job_query(query: JobQuery, graph: BlockGraph) -> dict[int, BitMap]:
    try:
        if len(query.jobs) > MAX_QUERY_BLOCKS:
            raise ValueError(f"it names {len(query.jobs)} blocks; the limit is {MAX_QUERY_BLOCKS}")
        return {item.block: decode_jobs(graph, item.block, item.jobs) for item in query.jobs}
    except ValueError as error:
        raise RpcError(ErrorCode.INVALID, f"invalid job query: {error}") from error


def _check_candidate_schema(completion: Completion) -> None:
    if (schema := completion.candidate_schema) and (size := len(schema.columns)) > MAX_CATALOG_SCHEMA_BYTES:
        raise ValueError(f"candidate_schema has {size} bytes; the limit is {MAX_CATALOG_SCHEMA_BYTES}")


def _check_seconds(slot_seconds: float) -> None:
    if not 0 <= slot_seconds < math.inf:
        raise ValueError(f"slot_seconds is {slot_seconds}")
