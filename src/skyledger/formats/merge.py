"""Merges a block's completions into one outcome per job. The first completion with a job wins (R3)."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from skyledger.config.redaction import redact_credentials
from skyledger.formats.rows_header import (
    TABLE_LEAF_DTYPE,
    USAGE_DTYPE,
    Records,
    Rows,
    TableSummary,
    decode_rows,
    get_output_kinds,
    get_record_dtype,
    has_joined_packs,
    list_leaf_tables,
)
from skyledger.protocol.files import ExternalFile, FileKind, FileRef, hash_manifests
from skyledger.protocol.storage import SealRequest
from skyledger.protocol.work import Completion

NO_PACK = -1
UNKNOWN_COUNT = -1


@dataclass(frozen=True, slots=True)
class MergedRows:
    """Every array has one item per job of the block, in job order."""

    sources: list[Rows]
    source_index: NDArray[np.int32]  # The index in `sources` of each job's winning completion.
    records: Records
    exclusions: dict[int, str]
    packs: list[FileRef]  # The packs that hold at least one byte of a winning outcome.
    pack_index: dict[FileKind, NDArray[np.int32]]  # NO_PACK if the job has no bytes of that kind.
    offsets: dict[str, NDArray[np.int64]]  # In the pack, by output name.
    dropped_row_counts: NDArray[np.int64]  # UNKNOWN_COUNT for rows of version 1. Empty without a catalog.
    usage: Records
    table_leaves: dict[str, Records]  # For each of the stage's `tables`.
    external_inputs: list[dict[str, ExternalFile]]  # Empty if no job has any.
    table_summaries: dict[str, list[TableSummary | None]]  # For each of `list_leaf_tables`.


def merge_completions(request: SealRequest, completions: Sequence[Completion]) -> MergedRows:
    inputs_digest = hash_manifests(request.inputs)
    if any(completion.inputs_digest != inputs_digest for completion in completions):
        raise ValueError(f"a completion's inputs_digest is not that of the inputs of block {request.block}")
    kinds = get_output_kinds(request.pipeline, request.stage)
    sources = [decode_rows(completion.rows) for completion in completions]
    job_arrays = [BitMap.deserialize(completion.jobs).to_array() for completion in completions]
    winners = _select_winners(np.frombuffer(b"".join(job_arrays), np.uint32), request)
    job_counts = [len(jobs) for jobs in job_arrays]
    source_index = np.repeat(np.arange(len(sources), dtype=np.int32), job_counts)[winners]

    dtype = get_record_dtype(request.pipeline, request.stage)
    # Reused jobs get placeholders, which `reused_rows` replaces.
    record_buffers = [
        rows.records or bytes(job_count * dtype.itemsize)
        for rows, job_count in zip(sources, job_counts, strict=True)
    ]
    all_records = np.frombuffer(b"".join(record_buffers), dtype)
    records = all_records.take(winners)

    boundaries = np.cumsum([0, *job_counts])
    pack_sizes = {kind: np.zeros(len(sources), np.int64) for kind in kinds.values()}
    has_bytes = {kind: np.zeros(len(records), np.bool_) for kind in kinds.values()}
    totals = np.zeros(len(all_records) + 1, np.int64)
    offsets = {}
    for index, (name, kind) in enumerate(kinds.items()):
        sizes = all_records["size"][:, index].astype(np.int64)
        np.cumsum(sizes, out=totals[1:])
        offsets[name] = totals[winners] + (pack_sizes[kind] - totals[boundaries[:-1]])[source_index]
        pack_sizes[kind] += np.diff(totals[boundaries])
        has_bytes[kind] |= sizes[winners] > 0

    if FileKind.INPUT in pack_sizes:
        shifts = (pack_sizes[FileKind.INPUT] * list(map(has_joined_packs, completions)))[source_index]
        for name in (name for name, kind in kinds.items() if kind == FileKind.INTERMEDIATE):
            offsets[name] += shifts

    packs, pack_index = _index_packs(completions, source_index, has_bytes)
    exclusions = {
        job: redact_credentials(reason)  # Workers of 1ef9322 and earlier did not.
        for index, rows in enumerate(sources)
        for job, reason in rows.exclusions.items()
        if source_index[job] == index
    }
    dropped_row_counts = np.empty(0, np.int64)
    if request.stage.has_catalog:
        counts = [
            rows.dropped_row_counts or [UNKNOWN_COUNT] * job_count
            for rows, job_count in zip(sources, job_counts, strict=True)
        ]
        dropped_row_counts = np.concatenate(counts)[winners]
        dropped_row_counts[list(exclusions)] = 0
    usages = [
        rows.usage or bytes(job_count * USAGE_DTYPE.itemsize)
        for rows, job_count in zip(sources, job_counts, strict=True)
    ]
    usage = np.frombuffer(b"".join(usages), USAGE_DTYPE).take(winners)
    table_leaves = {}
    if tables := request.pipeline.stages[request.stage.name].tables:
        parts = [
            rows.table_leaves or bytes(job_count * len(tables) * TABLE_LEAF_DTYPE.itemsize)
            for rows, job_count in zip(sources, job_counts, strict=True)
        ]
        leaves = np.frombuffer(b"".join(parts), TABLE_LEAF_DTYPE).reshape(-1, len(tables))[winners]
        table_leaves = dict(zip(tables, leaves.T, strict=True))
    external_inputs = []
    if any(rows.external_inputs for rows in sources):
        files = [
            item
            for rows, job_count in zip(sources, job_counts, strict=True)
            for item in rows.external_inputs or [{}] * job_count
        ]
        external_inputs = [files[index] for index in winners.tolist()]
    table_summaries = {}
    if leaf_tables := list_leaf_tables(request.pipeline, request.stage):
        summaries = [
            item
            for rows, job_count in zip(sources, job_counts, strict=True)
            for item in rows.table_summaries or [()] * job_count
        ]
        for index, name in enumerate(leaf_tables):
            table_summaries[name] = [
                summaries[winner][index] if summaries[winner] and job not in exclusions else None
                for job, winner in enumerate(winners.tolist())
            ]
    return MergedRows(
        sources,
        source_index,
        records,
        exclusions,
        packs,
        pack_index,
        offsets,
        dropped_row_counts,
        usage,
        table_leaves,
        external_inputs,
        table_summaries,
    )


def _select_winners(jobs: NDArray[np.uint32], request: SealRequest) -> NDArray[np.intp]:
    """Return the index of each job's first occurrence in `jobs`."""
    winners = np.full(request.job_count, len(jobs), np.intp)
    np.minimum.at(winners, jobs, np.arange(len(jobs)))
    missing_jobs = np.flatnonzero(winners == len(jobs))
    if len(missing_jobs):
        raise ValueError(
            f"block {request.block} has no outcome for {len(missing_jobs)} jobs, first job {missing_jobs[0]}"
        )
    return winners


def _index_packs(
    completions: Sequence[Completion],
    source_index: NDArray[np.int32],
    has_bytes: dict[FileKind, NDArray[np.bool_]],
) -> tuple[list[FileRef], dict[FileKind, NDArray[np.int32]]]:
    packs: dict[FileRef, int] = {}  # Two completions with equal bytes name the same pack.
    pack_index = {}
    for kind, is_used in has_bytes.items():
        index_by_source = np.full(len(completions), NO_PACK, np.int32)
        for source in np.flatnonzero(np.bincount(source_index[is_used])).tolist():
            is_joined = kind == FileKind.INTERMEDIATE and has_joined_packs(completions[source])
            for pack in completions[source].packs:
                if pack.kind == (FileKind.INPUT if is_joined else kind):
                    index_by_source[source] = packs.setdefault(pack, len(packs))
        pack_index[kind] = np.where(is_used, index_by_source[source_index], np.int32(NO_PACK))
    return list(packs), pack_index
