"""Builds a block's manifest and seal from its completions."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray
from pyroaring import BitMap

from skyledger.config.redaction import redact_credentials
from skyledger.formats.columns import (
    DATA_PAGE_VERSION,
    convert_to_arrow,
    convert_to_numpy,
    encode_strings,
    get_null_mask,
)
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.external import build_external_columns
from skyledger.formats.manifest import HEADER_KEY, OUTCOMES, RECORDS_KEY, ManifestHeader, format_pack_column
from skyledger.formats.merge import UNKNOWN_COUNT, MergedRows, merge_completions
from skyledger.formats.numeric_types import is_numeric
from skyledger.formats.reused_rows import REUSED_FROM, SourceRows, count_versions, insert_reused_rows
from skyledger.formats.rows_header import (
    DIGEST_BYTES,
    SharedInput,
    get_output_kinds,
    get_string_key,
    has_shared_input,
)
from skyledger.formats.software import MAX_SEALED_USES, count_uses, select_named_records
from skyledger.formats.table_summaries import build_summary_columns
from skyledger.formats.usage import summarize_usage
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.files import DroppedRows, FileKind, FileRef, Seal, hash_manifests
from skyledger.protocol.storage import SealRequest
from skyledger.protocol.work import Completion
from skyledger.specs.stages import Dimension

# Reading one job's row decodes its whole row group (journal/trace.md).
ROW_GROUP_JOBS = 16_384


def build_manifest(
    request: SealRequest,
    completions: Sequence[Completion],
    sources: Mapping[FileRef, SourceRows] | None = None,
    merged: MergedRows | None = None,
) -> tuple[Seal, bytes]:
    """Seal validated `completions`, given in commit order. Raises `ValueError` if a job has no outcome."""
    merged = merged or merge_completions(request, completions)
    kinds = get_output_kinds(request.pipeline, request.stage)
    is_excluded = np.zeros(request.job_count, np.bool_)
    is_excluded[list(merged.exclusions)] = True
    columns = {
        **_build_key_columns(merged, request.stage.dimension),
        **_build_input_columns(request, merged),
        **(_build_catalog_columns(merged, is_excluded) if request.stage.has_catalog else {}),
        **_build_table_columns(merged, is_excluded),
        **_build_outcome_columns(request, merged, is_excluded),
        **_build_output_columns(merged, is_excluded),
        **build_external_columns(merged.external_inputs),
    }
    table, packs = insert_reused_rows(pa.table(columns), merged, completions, sources or {})
    origins = {
        index: (pack.campaign, pack.block, pack.epoch)
        for index, pack in enumerate(packs)
        if pack.campaign != request.campaign
    }
    header = ManifestHeader(
        campaign=request.campaign,
        plan_digest=request.plan_digest,
        block=request.block,
        epoch=request.epoch,
        site=request.site,
        outputs=kinds,
        packs=[(pack.kind, pack.digest, pack.size, pack.ring_position) for pack in packs],
        inputs=request.inputs,
        pack_origins=origins,
    )
    records = select_named_records(table, [file for item in completions for file in item.list_records()])
    contents = _write_parquet(table, header, records, has_shared_input(request.pipeline, request.stage))
    digest = hashlib.sha256(contents).digest()
    requests = [(BitMap.deserialize(jobs), redact_credentials(reason)) for jobs, reason in request.exclusions]
    seal = Seal(
        FileRef(
            request.campaign,
            request.block,
            request.epoch,
            FileKind.MANIFEST,
            digest,
            len(contents),
            request.ring_position,
        ),
        inputs_digest=hash_manifests(request.inputs),
        input_bytes=sum(pack.size for pack in packs if pack.kind == FileKind.INPUT),
        published_bytes=sum(pack.size for pack in packs if pack.kind == FileKind.PUBLISHED),
        output_row_count=(request.job_count - len(merged.exclusions)) * len(kinds),
        catalog_row_count=(
            int(convert_to_numpy(table["catalog_row_count"], np.int64).sum())
            if request.stage.has_catalog
            else 0
        ),
        excluded_job_count=len(merged.exclusions),
        dropped_rows=_summarize_dropped_rows(table) if request.stage.has_catalog else DroppedRows(0, 0, True),
        operator_exclusions=serialize_jobs(select_operator_exclusions(merged.exclusions, requests)),
        version_counts=count_versions(table),
        reused_blocks=tuple(sorted({origin[:2] for origin in origins.values()})),
        record_count=len(records),
        usage=summarize_usage(table, kinds),
        software_uses=uses if len(uses := count_uses(table, records)) <= MAX_SEALED_USES else None,
        table_row_counts=tuple(
            int(convert_to_numpy(table[f"{name}_row_count"], np.int64).sum()) for name in merged.table_leaves
        ),
    )
    return seal, contents


def select_operator_exclusions(reasons: Mapping[int, str], requests: Iterable[tuple[BitMap, str]]) -> BitMap:
    """Return the jobs of `reasons` that one of the operators' `requests` excluded, and not the pipeline."""
    excluded_jobs = BitMap(reasons)
    # Rows truncate a long reason. A manifest of version 1 or 2 has it unredacted.
    return BitMap(
        [
            job
            for jobs, reason in requests
            for job in jobs & excluded_jobs
            if reason.startswith((reasons[job], redact_credentials(reasons[job])))
        ]
    )


def _summarize_dropped_rows(table: pa.Table) -> DroppedRows:
    counts = convert_to_numpy(table["dropped_row_count"], np.int64)
    is_known = ~get_null_mask(table["dropped_row_count"])
    is_emptied = is_known & (counts > 0) & (convert_to_numpy(table["catalog_row_count"], np.int64) == 0)
    return DroppedRows(int(counts[is_known].sum()), int(is_emptied.sum()), bool(is_known.all()))


def _build_key_columns(merged: MergedRows, dimension: Dimension) -> dict[str, pa.Array]:
    columns = {name: convert_to_arrow(merged.records[name]) for name in dimension.key_columns}
    string_ids = [string_id for rows in merged.sources for string_id in rows.string_ids]
    if (key := get_string_key(dimension)) == "band" or (key and string_ids):
        id_counts = np.array([len(rows.string_ids) for rows in merged.sources])
        indexes = merged.records[key] + (id_counts.cumsum() - id_counts)[merged.source_index]
        # Completions are validated one by one, so integer and string ids can meet in one block.
        is_integer = id_counts[merged.source_index] == 0
        indexes[is_integer] = len(string_ids) + np.arange(is_integer.sum())
        string_ids.extend(map(str, merged.records[key][is_integer]))
        columns[key] = encode_strings(indexes, string_ids)
    return columns


def _build_input_columns(request: SealRequest, merged: MergedRows) -> dict[str, pa.Array]:
    if not request.stage.sources:
        return {}
    if has_shared_input(request.pipeline, request.stage):
        # A completion of reused jobs has none, and its rows are replaced.
        items = [rows.shared_input or SharedInput(0, bytes(DIGEST_BYTES)) for rows in merged.sources]
        counts = np.array([item.count for item in items])[merged.source_index]
        digests = np.frombuffer(b"".join(item.digest for item in items), DIGEST_DTYPE)[merged.source_index]
    else:
        counts, digests = merged.records["input_count"], merged.records["input_digest"]
    return {
        "input_count": convert_to_arrow(counts.astype(np.int64)),
        "input_digest": convert_to_arrow(digests),
    }


def _build_catalog_columns(merged: MergedRows, is_excluded: NDArray[np.bool_]) -> dict[str, pa.Array]:
    records, dropped_row_counts = merged.records, merged.dropped_row_counts
    return {
        "catalog_row_count": convert_to_arrow(records["catalog_row_count"].astype(np.int64) * ~is_excluded),
        "catalog_schema_id": convert_to_arrow(records["catalog_schema_id"]),
        "dropped_row_count": convert_to_arrow(dropped_row_counts, dropped_row_counts == UNKNOWN_COUNT),
    }


def _build_table_columns(merged: MergedRows, is_excluded: NDArray[np.bool_]) -> dict[str, pa.Array]:
    columns = {}
    for name, leaves in merged.table_leaves.items():
        columns[f"{name}_row_count"] = convert_to_arrow(leaves["row_count"] * ~is_excluded)
        columns[f"{name}_schema_id"] = convert_to_arrow(leaves["schema_id"])
    for name, summaries in merged.table_summaries.items():
        columns |= build_summary_columns(name, summaries)
    return columns


def _build_outcome_columns(
    request: SealRequest, merged: MergedRows, is_excluded: NDArray[np.bool_]
) -> dict[str, pa.Array]:
    reason_index = np.zeros(request.job_count, np.int32)
    reason_index[list(merged.exclusions)] = np.arange(len(merged.exclusions))
    versions = [rows.pipeline_version for rows in merged.sources]
    environments = [rows.environment_digest for rows in merged.sources]
    is_unrecorded = np.array([not digest for digest in environments])[merged.source_index]
    return {
        "outcome": encode_strings(is_excluded.view(np.int8), OUTCOMES),
        "exclusion_reason": encode_strings(reason_index, [*merged.exclusions.values(), ""], ~is_excluded),
        "site": encode_strings(np.zeros(request.job_count, np.int32), [request.site]),
        "epoch": convert_to_arrow(np.full(request.job_count, request.epoch, np.int32)),
        "worker": encode_strings(merged.source_index, [rows.worker for rows in merged.sources]),
        "attempt": convert_to_arrow(merged.records["attempt"].astype(np.int32)),
        "finished_at": convert_to_arrow(merged.records["finished_at"]),
        "pipeline_version": encode_strings(merged.source_index, versions),
        "environment_digest": encode_strings(merged.source_index, environments, is_unrecorded),
        REUSED_FROM: pa.nulls(request.job_count, pa.dictionary(pa.int32(), pa.string())),
        **{
            name: convert_to_arrow(merged.usage[name], merged.usage[name] == 0)
            for name in ("duration_s", "peak_memory_mib")
        },
    }


def _build_output_columns(merged: MergedRows, is_excluded: NDArray[np.bool_]) -> dict[str, pa.Array]:
    columns = {}
    for index, (name, offsets) in enumerate(merged.offsets.items()):
        columns[f"{name}_sha256"] = convert_to_arrow(merged.records["sha256"][:, index], is_excluded)
        columns[f"{name}_size"] = convert_to_arrow(merged.records["size"][:, index].astype(np.int64))
        columns[f"{name}_offset"] = convert_to_arrow(offsets)
    for kind, pack_index in merged.pack_index.items():
        columns[format_pack_column(kind)] = convert_to_arrow(pack_index)
    return columns


def _write_parquet(
    table: pa.Table, header: ManifestHeader, records: Sequence[FileRef], is_input_shared: bool
) -> bytes:
    strings = [field.name for field in table.schema if pa.types.is_dictionary(field.type)]
    if is_input_shared:
        strings.append("input_digest")  # One dictionary item replaces 32 bytes for each job.
    # Only plain numbers are readable everywhere (journal/parquet-encodings.md). Digests do not compress.
    numbers = [field.name for field in table.schema if is_numeric(field.type)]
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(
        sink,
        table.schema,
        use_dictionary=strings,
        compression=dict.fromkeys(numbers + strings, "zstd"),  # fastparquet fails on a page of 0 bytes.
        write_statistics=False,
        data_page_version=DATA_PAGE_VERSION,
        store_schema=False,
    ) as writer:
        writer.write_table(table, row_group_size=ROW_GROUP_JOBS)
        writer.add_key_value_metadata({HEADER_KEY: msgspec.json.encode(header)})
        if records:
            writer.add_key_value_metadata({RECORDS_KEY: msgspec.json.encode(records)})
    return bytes(sink.getvalue())
