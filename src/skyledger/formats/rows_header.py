"""The layout of `Completion.rows`, and its validation. Registries import this, so it avoids pyarrow.

`rows` is `ROWS_MAGIC`, then a MessagePack `Rows`. Each job has one fixed-width record, so that a store
merges thousands of small completions with one concatenation. Offsets are not stored: a pack holds its
outputs in the stage's order, each with its values in job order. A completion may append its INTERMEDIATE
pack to its INPUT pack. A large completion has `COMPRESSED_ROWS_MAGIC` and a `CompressedRows` instead.
"""

import enum
import functools
import zlib
from typing import Annotated

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from pyroaring import BitMap

from skyledger.protocol.files import NO_BLOCK, ExternalFile, FileKind, Message
from skyledger.protocol.work import MAX_COMPLETION_JOBS, Completion
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension, Stage
from skyledger.specs.stored import AddedIn

ROWS_MAGIC = b"SLR\x05"  # The last byte is the format version.
_PLAIN_MAGICS = (b"SLR\x01", b"SLR\x02", b"SLR\x03", b"SLR\x04", ROWS_MAGIC)
COMPRESSED_ROWS_MAGIC = b"SLR\x06"
MIN_COMPRESSED_JOBS = 1024
_MAX_FIELD_BYTES = 128  # Of one job's usage and record, besides the digest and the size of each output.
DIGEST_BYTES = 32
MAX_OUTPUT_BYTES = 2**32 - 1
MAX_REASON_LENGTH = 500
MAX_SAMPLED_ROWS = 2**16 - 1  # Of one job's dropped rows, and of its rows beside its border.

Records = NDArray[np.void]
USAGE_DTYPE = np.dtype([("duration_s", "<f4"), ("peak_memory_mib", "<i4")])  # 0 means not measured.
TABLE_LEAF_DTYPE = np.dtype([("row_count", "<i8"), ("schema_id", "<i8")])

_KEY_TYPES = {"exposure_id": "<i8", "detector": "<i2", "patch": "<i8", "band": "<i2"}
_INPUT_FIELDS = (("input_count", "<u4"), ("input_digest", f"V{DIGEST_BYTES}"))
_CATALOG_FIELDS = (("catalog_row_count", "<u4"), ("catalog_schema_id", "<i8"))


class PositionFault(enum.IntEnum):
    """Above NONE, a table has no row within reach of its patch's images."""

    NONE = 0
    DISTANT = 1
    # Rows would be within reach under one of these interpretations.
    RADIANS = 2
    HOURS = 3
    SWAPPED = 4


POSITION_CAUSES = {
    PositionFault.RADIANS: "ra and dec are in radians",
    PositionFault.HOURS: "ra is in hours",
    PositionFault.SWAPPED: "ra and dec are swapped",
}


class TableSummary(Message, frozen=True):
    """What publication must know about one job's table, without reading its rows."""

    # The position fields are 0 for an empty table, and for one whose rows follow the catalog's.
    dropped_count: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)] = 0
    # Equal for equal returned positions, in any order.
    position_digest: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] = 0
    position_fault: PositionFault = PositionFault.NONE
    large_integer_columns: tuple[str, ...] = ()  # Those with a value that float64 may not hold.
    # See `formats.position_samples`. None before version 5.
    position_sample: Annotated[bytes | None, AddedIn(5)] = None


class SharedInput(Message, frozen=True):
    """The `input_count` and `input_digest` of every job, in a stage that reads only survey stages."""

    count: Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]
    digest: Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]


class Rows(Message, frozen=True):
    worker: str
    pipeline_version: str
    string_ids: list[str]  # If not empty, each record's `get_string_key` is an index into this list.
    exclusions: dict[int, Annotated[str, msgspec.Meta(max_length=MAX_REASON_LENGTH)]]  # Reasons by job.
    records: memoryview  # One `get_record_dtype` item for each job, in ascending job order.
    # Parallel to `records`. Empty without a catalog, and in version 1, which did not count them.
    dropped_row_counts: Annotated[list[Annotated[int, msgspec.Meta(ge=0, lt=1 << 32)]], AddedIn(2)] = []
    usage: Annotated[bytes, AddedIn(2)] = b""  # One `USAGE_DTYPE` item for each record. Empty in version 1.
    # For each record and each of the stage's `tables`, one `TABLE_LEAF_DTYPE` item. Empty means all zeros.
    table_leaves: Annotated[bytes, AddedIn(2)] = b""
    # Parallel to `records`, by name. Empty if the stage declares none.
    external_inputs: Annotated[list[dict[str, ExternalFile]], AddedIn(2)] = []
    environment_digest: Annotated[str, msgspec.Meta(max_length=64), AddedIn(3)] = ""  # Empty if no job ran.
    # Parallel to `records`: for each of `list_leaf_tables`, or for none. Empty if there is no such table.
    table_summaries: Annotated[list[tuple[TableSummary, ...]], AddedIn(4)] = []
    shared_input: Annotated[SharedInput | None, AddedIn(5)] = None  # See `has_shared_input`.


class CompressedRows(Message, frozen=True):
    """Only digests are incompressible. The other fields are a fifth of a row with five outputs."""

    rows: Rows  # Its `records` have only `sha256`, and its `usage` is empty.
    job_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_COMPLETION_JOBS)]
    # Deflated. For each further byte of a record, and then of a usage item, its value in every job.
    byte_planes: memoryview


_ROWS_DECODER = msgspec.msgpack.Decoder(Rows)
_COMPRESSED_ROWS_DECODER = msgspec.msgpack.Decoder(CompressedRows)


def has_shared_input(pipeline: PipelineSpec, stage: Stage) -> bool:
    """Return whether all jobs of `stage` read the same inputs, so that no record describes them."""
    dimensions = {pipeline.get_stage(name).dimension for name in stage.sources}
    return dimensions == {Dimension.SURVEY}


def get_string_key(dimension: Dimension) -> str | None:
    """Return the key column that may index `Rows.string_ids`. No dimension has two."""
    return next((name for name in ("exposure_id", "band") if name in dimension.key_columns), None)


def list_leaf_tables(pipeline: PipelineSpec, stage: Stage) -> tuple[str, ...]:
    """Return the outputs of which a job has a `TableSummary`."""
    return ("catalog",) * stage.has_catalog + pipeline.stages[stage.name].tables


def get_record_dtype(pipeline: PipelineSpec, stage: Stage) -> np.dtype[np.void]:
    has_inputs = bool(stage.sources) and not has_shared_input(pipeline, stage)
    output_count = len(pipeline.stages[stage.name].outputs)
    return _build_record_dtype(output_count, stage.dimension, has_inputs, stage.has_catalog)


@functools.cache
def _build_record_dtype(
    output_count: int, dimension: Dimension, has_inputs: bool, has_catalog: bool
) -> np.dtype[np.void]:
    return np.dtype(
        [
            ("sha256", f"V{DIGEST_BYTES}", (output_count,)),
            ("size", "<u4", (output_count,)),
            ("finished_at", "<f8"),
            *((name, _KEY_TYPES[name]) for name in dimension.key_columns),
            *_INPUT_FIELDS * has_inputs,
            *_CATALOG_FIELDS * has_catalog,
            ("attempt", "<u2"),
        ]
    )


def get_output_kinds(pipeline: PipelineSpec, stage: Stage) -> dict[str, FileKind]:
    """Return the kind of pack that holds each output of the stage, in the stage's order."""
    spec = pipeline.stages[stage.name]
    kinds = dict.fromkeys(pipeline.list_read_outputs(stage), FileKind.INPUT)
    kinds |= dict.fromkeys(spec.publish, FileKind.PUBLISHED)
    return {name: kinds.get(name, FileKind.INTERMEDIATE) for name in spec.outputs}


def has_joined_packs(completion: Completion) -> bool:
    """Return whether any INTERMEDIATE outputs of `completion` follow the others in its INPUT pack."""
    kinds = [pack.kind for pack in completion.packs]
    return FileKind.INPUT in kinds and FileKind.INTERMEDIATE not in kinds


def encode_rows(rows: Rows) -> memoryview:
    return memoryview(ROWS_MAGIC + msgspec.msgpack.encode(rows))


def encode_compressed_rows(rows: Rows, dtype: np.dtype[np.void]) -> memoryview:
    """`dtype` is that of the records, each of which must have its `usage`."""
    records = np.frombuffer(rows.records, np.uint8).reshape(-1, dtype.itemsize)
    usage = np.frombuffer(rows.usage, np.uint8).reshape(len(records), USAGE_DTYPE.itemsize)
    digests, fields = np.split(records, [dtype["sha256"].itemsize], axis=1)
    planes = zlib.compress(np.hstack([fields, usage]).T.tobytes(), 1)
    rows = replace(rows, records=digests.flatten().data, usage=b"")
    body = msgspec.msgpack.encode(CompressedRows(rows, len(records), memoryview(planes)))
    return memoryview(COMPRESSED_ROWS_MAGIC + body)


def decode_rows(data: memoryview) -> Rows:
    magic, body = bytes(data[: len(ROWS_MAGIC)]), data[len(ROWS_MAGIC) :]
    if magic not in (magics := (*_PLAIN_MAGICS, COMPRESSED_ROWS_MAGIC)):
        raise ValueError(f"rows start with {magic!r}; expected one of {magics}")
    try:
        if magic == COMPRESSED_ROWS_MAGIC:
            return _decompress_rows(_COMPRESSED_ROWS_DECODER.decode(body))
        return _ROWS_DECODER.decode(body)
    except (msgspec.DecodeError, ValueError, zlib.error) as error:
        raise ValueError(f"rows are malformed: {error}") from error


def _decompress_rows(compressed: CompressedRows) -> Rows:
    rows, job_count, inflater = compressed.rows, compressed.job_count, zlib.decompressobj()
    max_bytes = len(rows.records) * 4 // DIGEST_BYTES + job_count * _MAX_FIELD_BYTES
    data = inflater.decompress(compressed.byte_planes, max_bytes)
    if not inflater.eof or len(data) < job_count * USAGE_DTYPE.itemsize:
        raise ValueError(f"byte_planes is truncated, or inflates to over {max_bytes} bytes")
    planes = np.frombuffer(data, np.uint8).reshape(-1, job_count)
    fields, usage = np.split(planes.T, [-USAGE_DTYPE.itemsize], axis=1)
    digests = np.frombuffer(rows.records, np.uint8).reshape(job_count, -1)
    records = np.empty((job_count, digests.shape[1] + fields.shape[1]), np.uint8)
    np.concatenate([digests, fields], axis=1, out=records)
    return replace(rows, records=records.ravel().data, usage=usage.tobytes())


def validate_completion(
    completion: Completion, job_count: int, pipeline: PipelineSpec, stage: Stage
) -> BitMap:
    """Return the jobs of `completion`, or raise `ValueError` if it could not be sealed into a manifest.

    `job_count` is that of the whole block.
    """
    if completion.reused is not None:
        raise ValueError("reused is set, but only a store may reuse results")
    jobs = _decode_jobs(completion.jobs, job_count)
    _validate_software(completion)
    if completion.spooled is not None:  # The holders have validated the rows.
        if not all(0 <= job < job_count and job in jobs for job in completion.excluded_jobs):
            raise ValueError("excluded_jobs names a job that is not in the completion")
        return jobs
    rows = decode_rows(completion.rows)
    kinds = get_output_kinds(pipeline, stage)
    dtype = get_record_dtype(pipeline, stage)
    if len(rows.records) != len(jobs) * dtype.itemsize:
        raise ValueError(f"records have {len(rows.records)} bytes; expected {len(jobs)} x {dtype.itemsize}")
    if not all(0 <= job < job_count and job in jobs for job in rows.exclusions):
        raise ValueError("exclusions name a job that is not in the completion")
    if rows.exclusions and stage.dimension is Dimension.SURVEY:
        raise ValueError(f"stage {stage.name} has the dimension survey, so its job cannot be excluded")
    if (rows.shared_input is not None) != has_shared_input(pipeline, stage):
        raise ValueError("shared_input must be set if and only if the stage reads only survey stages")
    if not rows.exclusions.keys() >= set(completion.excluded_jobs):
        raise ValueError("excluded_jobs names a job that the rows do not exclude")
    if len(rows.dropped_row_counts) not in (0, len(jobs)):
        raise ValueError(f"dropped_row_counts has {len(rows.dropped_row_counts)} items; expected {len(jobs)}")
    if len(rows.usage) not in (0, len(jobs) * USAGE_DTYPE.itemsize):
        raise ValueError(f"usage has {len(rows.usage)} bytes; expected {len(jobs)} x {USAGE_DTYPE.itemsize}")
    table_count = len(pipeline.stages[stage.name].tables)
    table_leaf_bytes = len(jobs) * table_count * TABLE_LEAF_DTYPE.itemsize
    if len(rows.table_leaves) not in (0, table_leaf_bytes):
        raise ValueError(f"table_leaves has {len(rows.table_leaves)} bytes; expected {table_leaf_bytes}")
    leaf_count = len(list_leaf_tables(pipeline, stage))
    summary_counts = set(map(len, rows.table_summaries)) - {0, leaf_count}
    if summary_counts or len(rows.table_summaries) not in (0, len(jobs) if leaf_count else 0):
        raise ValueError("table_summaries does not have one item for each job and table")
    if len(rows.external_inputs) not in (0, len(jobs)):
        raise ValueError(f"external_inputs has {len(rows.external_inputs)} items; expected {len(jobs)}")
    records = np.frombuffer(rows.records, dtype)
    _validate_string_ids(records, rows.string_ids, stage.dimension)

    pack_sizes: dict[FileKind, int] = {}
    sizes_by_output = records["size"].T.astype(np.uint64, order="C")  # Contiguous rows sum four times faster.
    for kind, size in zip(kinds.values(), sizes_by_output.sum(axis=1).tolist(), strict=True):
        if size:
            pack_sizes[kind] = pack_sizes.get(kind, 0) + size
    if has_joined_packs(completion) and FileKind.INPUT in pack_sizes:
        pack_sizes[FileKind.INPUT] += pack_sizes.pop(FileKind.INTERMEDIATE, 0)
    _validate_packs(completion, pack_sizes)
    return jobs


def _decode_jobs(data: bytes, job_count: int) -> BitMap:
    try:
        jobs = BitMap.deserialize(data)
    except (ValueError, IndexError) as error:
        raise ValueError(f"jobs is not a serialized bitmap: {error}") from error
    if not 1 <= len(jobs) <= MAX_COMPLETION_JOBS:
        raise ValueError(f"the completion has {len(jobs)} jobs; expected 1 to {MAX_COMPLETION_JOBS}")
    if jobs.max() >= job_count:
        raise ValueError(f"job {jobs.max()} is outside a block of {job_count} jobs")
    return jobs


def _validate_string_ids(records: Records, string_ids: list[str], dimension: Dimension) -> None:
    key = get_string_key(dimension)
    if not string_ids and key != "band":
        return
    if key is None or records[key].min() < 0 or records[key].max() >= len(string_ids):
        raise ValueError(f"records do not index the {len(string_ids)} string_ids")


def _validate_software(completion: Completion) -> None:
    if len(completion.software) > 1:
        raise ValueError(f"software has {len(completion.software)} items; expected at most 1")
    for use in completion.software:
        file, expected = use.record, (completion.campaign, NO_BLOCK, FileKind.DOCUMENT, use.digest)
        if file is None or (file.campaign, file.block, file.kind, file.digest.hex()) != expected:
            raise ValueError(f"the record {file} is not the campaign's document with digest {use.digest}")


def _validate_packs(completion: Completion, expected_sizes: dict[FileKind, int]) -> None:
    sizes = {pack.kind: pack.size for pack in completion.packs}
    if sizes != expected_sizes or len(sizes) != len(completion.packs):
        raise ValueError(f"packs have sizes {sizes}; the rows require one pack each of {expected_sizes}")
    for pack in completion.packs:
        if (pack.campaign, pack.block, pack.epoch) != (
            completion.campaign,
            completion.block,
            completion.epoch,
        ):
            raise ValueError(f"{pack} is not of the completion's campaign, block and epoch")
        if len(pack.digest) != DIGEST_BYTES:
            raise ValueError(f"{pack} has a digest of {len(pack.digest)} bytes; expected {DIGEST_BYTES}")
