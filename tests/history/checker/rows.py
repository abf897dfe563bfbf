"""Reduces a job's result to a fingerprint, from either encoding in docs/formats.md."""

import hashlib
import struct
import zlib
from collections.abc import Sequence
from typing import Any

import msgspec

ROWS_MAGIC = b"SLR\x05"
COMPRESSED_ROWS_MAGIC = b"SLR\x06"
USAGE_BYTES = 8
RECORDS_INDEX = 4
EMPTY_DIGEST = hashlib.sha256().digest()  # An excluded job reports it for each output.
# The fields of a record after its outputs. A record has those that are columns of its stage's manifests.
FIELD_FORMATS = {
    "finished_at": "d",
    "exposure_id": "q",
    "detector": "h",
    "patch": "q",
    "input_count": "I",
    "input_digest": "32s",
    "catalog_row_count": "I",
    "catalog_schema_id": "q",
    "attempt": "H",
}
SHARED_INPUT_INDEX = 11


def fingerprint_reported_rows(rows: bytes, jobs: Sequence[int]) -> list[str]:
    """Return one fingerprint for each of the ascending `jobs` of a completion."""
    if not rows.startswith((ROWS_MAGIC, COMPRESSED_ROWS_MAGIC)):
        raise ValueError(
            f"rows start with {rows[:4]!r}; expected {ROWS_MAGIC!r} or {COMPRESSED_ROWS_MAGIC!r}"
        )
    fields = msgspec.msgpack.decode(rows[len(ROWS_MAGIC) :])
    if rows.startswith(COMPRESSED_ROWS_MAGIC):
        fields = _restore_records(*fields)
    worker, version, string_ids, exclusions, records, dropped_row_counts = fields[:6]
    if string_ids:
        raise ValueError("the checker supports neither text exposure ids nor the dimension patch_band")
    shared_input = b"".join(struct.pack("<I32s", *item) for item in fields[SHARED_INPUT_INDEX:][:1] if item)
    record_size, fingerprints = len(records) // len(jobs), []
    for index, job in enumerate(jobs):
        record = records[index * record_size : (index + 1) * record_size]
        record = record[:-2] + shared_input + record[-2:]  # `attempt` is last.
        dropped_row_count = dropped_row_counts[index] if dropped_row_counts else None
        fingerprints.append(_hash_values(worker, version, exclusions.get(job), record, dropped_row_count))
    return fingerprints


def _restore_records(fields: list[Any], job_count: int, byte_planes: bytes) -> list[Any]:
    digests, planes = fields[RECORDS_INDEX], zlib.decompress(byte_planes)
    size = len(digests) // job_count
    fields[RECORDS_INDEX] = b"".join(
        digests[index * size : (index + 1) * size] + planes[index::job_count][:-USAGE_BYTES]
        for index in range(job_count)
    )
    return fields


def fingerprint_manifest_row(row: dict[str, Any], outputs: Sequence[str]) -> str:
    names = [name for name in FIELD_FORMATS if name in row]
    record = b"".join(row[f"{name}_sha256"] or EMPTY_DIGEST for name in outputs) + struct.pack(
        f"<{len(outputs)}I{''.join(map(FIELD_FORMATS.get, names))}",
        *(row[f"{name}_size"] for name in outputs),
        *map(row.get, names),
    )
    return _hash_values(
        row["worker"], row["pipeline_version"], row["exclusion_reason"], record, row.get("dropped_row_count")
    )


def _hash_values(*values: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()[:16]
