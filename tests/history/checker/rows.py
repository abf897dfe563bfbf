"""Reduces a job's result to a fingerprint, from either encoding in docs/formats.md."""

import hashlib
import struct
from collections.abc import Sequence
from typing import Any

import msgspec

ROWS_MAGIC = b"SLR\x05"
OUTPUT_BYTES = 36
IMAGE_FIELDS = struct.Struct("<dqhH")
PATCH_FIELDS = struct.Struct("<dqI32sIqH")
IMAGE_COLUMNS = ("finished_at", "exposure_id", "detector", "attempt")
PATCH_COLUMNS = (
    "finished_at",
    "patch",
    "input_count",
    "input_digest",
    "catalog_row_count",
    "catalog_schema_id",
    "attempt",
    "dropped_row_count",
)


def fingerprint_reported_rows(rows: bytes, jobs: Sequence[int]) -> list[str]:
    """Return one fingerprint for each of the ascending `jobs` of a completion."""
    if not rows.startswith(ROWS_MAGIC):
        raise ValueError(f"rows start with {rows[:4]!r}; expected {ROWS_MAGIC!r}")
    worker, version, string_ids, exclusions, records, dropped_row_counts = msgspec.msgpack.decode(
        rows[len(ROWS_MAGIC) :]
    )[:6]
    record_size = len(records) // len(jobs)
    # The two stages' fixed fields have different sizes modulo OUTPUT_BYTES.
    layout = IMAGE_FIELDS if (record_size - IMAGE_FIELDS.size) % OUTPUT_BYTES == 0 else PATCH_FIELDS
    output_count = (record_size - layout.size) // OUTPUT_BYTES
    fingerprints = []
    for job, offset in zip(jobs, range(0, len(records), record_size), strict=True):
        digests, *sizes = struct.unpack_from(f"<{32 * output_count}s{output_count}I", records, offset)
        fields = list(layout.unpack_from(records, offset + OUTPUT_BYTES * output_count))
        if string_ids:
            fields[1] = string_ids[fields[1]]
        if layout is PATCH_FIELDS:
            fields.append(dropped_row_counts[offset // record_size])
        fingerprints.append(_hash_values(worker, version, exclusions.get(job, digests), sizes, fields))
    return fingerprints


def fingerprint_manifest_row(row: dict[str, Any], outputs: Sequence[str]) -> str:
    is_excluded = row["outcome"] == "excluded"
    return _hash_values(
        row["worker"],
        row["pipeline_version"],
        row["exclusion_reason"] if is_excluded else b"".join(row[f"{name}_sha256"] for name in outputs),
        [row[f"{name}_size"] for name in outputs],
        [row[name] for name in (PATCH_COLUMNS if "patch" in row else IMAGE_COLUMNS)],
    )


def _hash_values(*values: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()[:16]
