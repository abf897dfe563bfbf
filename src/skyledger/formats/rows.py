"""Turns a worker's outcomes into packs and a `Completion`. `rows_header` defines the bytes."""

import hashlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, fields
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray
from pyroaring import BitMap

from skyledger.formats.columns import convert_to_arrow, get_value_buffers
from skyledger.formats.digests import Digests, hash_ranges
from skyledger.formats.rows_header import (
    MAX_OUTPUT_BYTES,
    MAX_REASON_LENGTH,
    MIN_COMPRESSED_JOBS,
    USAGE_DTYPE,
    Records,
    Rows,
    SharedInput,
    encode_compressed_rows,
    encode_rows,
    get_output_kinds,
    get_record_dtype,
    get_string_key,
    has_shared_input,
)
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.work import MAX_COMPLETION_JOBS, Completion
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Stage
from skyledger.system.buffers import Contents, SplitBuffer
from skyledger.system.text import truncate_text

# Joined outputs cross links with their INPUT pack, so they must cost less than the file that they save.
MAX_JOINED_BYTES = 64 << 10
MAX_JOINED_JOBS = 16
MIN_SPLIT_PACK_BYTES = 4 << 20


@dataclass(frozen=True, slots=True)
class Provenance:
    """A stage uses the key columns of its dimension, and the fields for inputs and tables that it has."""

    patch: ArrayLike | None = None
    input_count: ArrayLike = 0  # With `input_digest`, from `formats.digests`.
    input_digest: Digests | Sequence[bytes] | None = None
    catalog_row_count: ArrayLike = 0  # `Leaf.row_count`; 0 for a job without a catalog.
    catalog_schema_id: ArrayLike = 0  # `Leaf.schema_id`; 0 for a job without a catalog.
    dropped_row_count: ArrayLike = 0  # `Leaf.dropped_row_count`
    table_leaves: NDArray[np.int64] | None = None  # See `Rows.table_leaves`.
    table_summaries: NDArray[np.object_] | None = None  # See `Rows.table_summaries`.
    exposure_id: NDArray[Any] | None = None  # Integers, or strings of any numpy string or object dtype.
    detector: ArrayLike | None = None
    band: NDArray[Any] | None = None  # Strings.


_PROVENANCE_FIELDS = frozenset(item.name for item in fields(Provenance))


@dataclass(frozen=True, slots=True)
class Outcomes:
    """Parallel columns for distinct jobs of one block, in any order. A scalar applies to every job."""

    jobs: ArrayLike
    provenance: Provenance
    outputs: Mapping[str, pa.LargeBinaryArray]  # An excluded job's values are ignored.
    attempt: ArrayLike
    finished_at: ArrayLike  # Unix seconds.
    exclusions: Mapping[int, str] = field(default_factory=dict)  # Reasons by job number, not by index.
    duration_s: ArrayLike = 0.0  # `duration_s` and `peak_memory_mib` are 0 if not measured.
    peak_memory_mib: ArrayLike = 0
    external_inputs: NDArray[np.object_] | None = None  # See `Rows.external_inputs`.


def build_completion(
    outcomes: Outcomes,
    *,
    campaign: str,
    block: int,
    epoch: int,
    inputs_digest: bytes,
    slot_seconds: float,
    worker: str,
    pipeline: PipelineSpec,
    stage: Stage,
    ring_position: int | None = None,
    environment_digest: str = "",
) -> tuple[Completion, list[tuple[FileRef, Contents]]]:
    """Return the completion and the packs to store before reporting it. Empty packs are omitted."""
    kinds = get_output_kinds(pipeline, stage)
    jobs = np.asarray(outcomes.jobs, np.uint32)
    encoded_jobs = encode_completion_jobs(jobs)

    records = np.empty(len(jobs), get_record_dtype(pipeline, stage))
    string_ids = _fill_provenance(records, outcomes, stage)
    order, selection = jobs.argsort(kind="stable"), None
    if outcomes.exclusions or (jobs[1:] < jobs[:-1]).any():
        records = records.take(order)
        # A null index selects a null, which has no bytes.
        selection = convert_to_arrow(order, np.isin(jobs[order], list(outcomes.exclusions)))

    segments: dict[FileKind, list[memoryview]] = {}
    value_digests: dict[tuple[FileKind, int], bytes] = {}  # By size. A pack of one value is not hashed again.
    for index, (name, kind) in enumerate(kinds.items()):
        values = outcomes.outputs[name]
        if not isinstance(values, pa.LargeBinaryArray) or len(values) != len(jobs):
            raise ValueError(f"output {name!r} must be a large_binary array of {len(jobs)} values")
        data, offsets = get_value_buffers(values if selection is None else values.take(selection))
        sizes = offsets[1:] - offsets[:-1]
        if len(data) > MAX_OUTPUT_BYTES and sizes.max() > MAX_OUTPUT_BYTES:
            raise ValueError(f"output {name!r} has {sizes.max()} bytes; the limit is {MAX_OUTPUT_BYTES}")
        records["size"][:, index] = sizes
        records["sha256"][:, index] = hash_ranges(data, offsets)
        if data:
            segments.setdefault(kind, []).append(data)
            value_digests[kind, sizes.item(0)] = records["sha256"][0, index].tobytes()

    is_small = sum(map(len, segments.get(FileKind.INTERMEDIATE, ()))) <= MAX_JOINED_BYTES
    if is_small and len(jobs) <= MAX_JOINED_JOBS and FileKind.INPUT in segments:
        segments[FileKind.INPUT] += segments.pop(FileKind.INTERMEDIATE, ())

    packs: list[tuple[FileRef, Contents]] = []
    for kind, pack_segments in segments.items():
        contents = _join_segments(pack_segments)
        digest = value_digests.get((kind, len(contents))) or _hash_segments(pack_segments)
        packs.append((FileRef(campaign, block, epoch, kind, digest, len(contents), ring_position), contents))
    exclusions = {
        int(job): truncate_text(reason, MAX_REASON_LENGTH) for job, reason in outcomes.exclusions.items()
    }
    provenance, dropped_row_counts, table_leaves, table_summaries = outcomes.provenance, [], b"", []
    if stage.has_catalog:
        dropped_row_counts = np.broadcast_to(provenance.dropped_row_count, len(jobs))[order].tolist()
    if provenance.table_leaves is not None:
        table_leaves = provenance.table_leaves[order].astype("<i8").tobytes()
    if provenance.table_summaries is not None:
        table_summaries = list(provenance.table_summaries[order])
    usage = np.empty(len(jobs), USAGE_DTYPE)
    usage["duration_s"], usage["peak_memory_mib"] = outcomes.duration_s, outcomes.peak_memory_mib
    rows = Rows(
        worker,
        pipeline.version,
        string_ids,
        exclusions,
        records.view(np.uint8).data,
        dropped_row_counts,
        usage.take(order).tobytes(),
        table_leaves,
        external_inputs=[] if outcomes.external_inputs is None else list(outcomes.external_inputs[order]),
        environment_digest=environment_digest,
        table_summaries=table_summaries,
        shared_input=_get_shared_input(provenance) if has_shared_input(pipeline, stage) else None,
    )
    files = [file for file, _ in packs]
    completion = Completion(
        campaign,
        block,
        epoch,
        encoded_jobs,
        inputs_digest,
        slot_seconds,
        files,
        encode_rows(rows) if len(jobs) < MIN_COMPRESSED_JOBS else encode_compressed_rows(rows, records.dtype),
        excluded_jobs=tuple(exclusions),
    )
    return completion, packs


def _join_segments(segments: list[memoryview]) -> Contents:
    if len(segments) == 1:
        return segments[0].cast("B")
    return SplitBuffer(segments) if sum(map(len, segments)) >= MIN_SPLIT_PACK_BYTES else b"".join(segments)


def _hash_segments(segments: list[memoryview]) -> bytes:
    digest = hashlib.sha256()
    for segment in segments:
        digest.update(segment)
    return digest.digest()


def encode_completion_jobs(jobs: NDArray[np.uint32]) -> bytes:
    bitmap = BitMap(jobs.tolist())
    if not 1 <= len(bitmap) == len(jobs) <= MAX_COMPLETION_JOBS:
        raise ValueError(
            f"jobs has {len(jobs)} items, {len(bitmap)} distinct; "
            f"expected 1 to {MAX_COMPLETION_JOBS}, all distinct"
        )
    return bitmap.serialize()


def _fill_provenance(records: Records, outcomes: Outcomes, stage: Stage) -> list[str]:
    """Set every field of `records` that does not describe an output, and return `Rows.string_ids`."""
    records["attempt"] = outcomes.attempt
    records["finished_at"] = outcomes.finished_at
    string_ids: list[str] = []
    string_key = get_string_key(stage.dimension)
    for name in _PROVENANCE_FIELDS.intersection(records.dtype.names or ()):
        if (values := getattr(outcomes.provenance, name)) is None:
            raise ValueError(f"the provenance of stage {stage.name} lacks {name}")
        if name == string_key and np.asarray(values).dtype.kind not in "iu":
            strings, values = np.unique(values, return_inverse=True)
            string_ids = list(map(str, strings))
        records[name] = values
    return string_ids


def _get_shared_input(provenance: Provenance) -> SharedInput:
    if provenance.input_digest is None:
        raise ValueError("the provenance lacks input_digest")
    return SharedInput(np.asarray(provenance.input_count).item(0), bytes(provenance.input_digest[0]))
