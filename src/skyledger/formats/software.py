"""Groups a manifest's rows by the software that produced them (R18)."""

from collections.abc import Iterable, Sequence

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import decode_optional_strings, decode_strings, get_null_mask
from skyledger.formats.reused_rows import REUSED_FROM, factorize_versions
from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.protocol.files import FileRef, SealedUse
from skyledger.protocol.software import SoftwareUse
from skyledger.specs.pipeline import UNRECORDED_ENVIRONMENT

DIGEST_COLUMN = "environment_digest"
USE_COLUMNS = (DIGEST_COLUMN, "exclusion_reason", "pipeline_version", REUSED_FROM, "worker")
NO_USE = -1
MAX_SEALED_USES = 4  # Every registry keeps each seal in memory.


def factorize_uses(
    table: pa.Table, records: Iterable[FileRef], site: str, stage: str
) -> tuple[list[SoftwareUse], IntArray]:
    """Return the distinct uses, and each row's index into them, or `NO_USE` if its job did not run.

    `table` has those of `USE_COLUMNS` that its manifest has, and `records` are that manifest's.
    """
    pairs, pair_codes = factorize_versions(table)
    digests, digest_codes = decode_optional_strings(table, DIGEST_COLUMN)
    workers, worker_codes = decode_strings(table["worker"])
    # A job that excludes itself has run. One that the leader excludes has not, and has no digest.
    rows = np.flatnonzero(get_null_mask(table["exclusion_reason"]) | (digest_codes < len(digests)))
    digests.append(UNRECORDED_ENVIRONMENT)
    codes, first_indexes, inverse = np.unique(
        (pair_codes.astype(np.int64) * len(digests) + digest_codes)[rows],
        return_index=True,
        return_inverse=True,
    )
    files, uses = {file.digest.hex(): file for file in records}, []
    for code, row in zip(codes.tolist(), rows[first_indexes].tolist(), strict=True):
        (reused_from, version), digest = pairs[code // len(digests)], digests[code % len(digests)]
        worker = [*workers, ""][worker_codes[row]]
        uses.append(SoftwareUse(site, stage, reused_from, version, digest, files.get(digest), worker))
    indexes = np.full(len(table), NO_USE, np.int64)
    indexes[rows] = inverse
    return uses, indexes


def count_uses(table: pa.Table, records: Iterable[FileRef]) -> tuple[SealedUse, ...]:
    """The arguments are those of `factorize_uses`."""
    uses, indexes = factorize_uses(table, records, "", "")
    job_counts = np.bincount(indexes[indexes != NO_USE]).tolist()
    return tuple(
        SealedUse(use.reused_from, use.version, use.digest, use.record, use.worker, job_count)
        for use, job_count in zip(uses, job_counts, strict=True)
    )


def select_named_records(table: pa.Table, records: Sequence[FileRef]) -> list[FileRef]:
    """Return one of `records` for each digest that a row of `table` has."""
    if not records:
        return []
    digests, codes = decode_strings(table[DIGEST_COLUMN])
    files = {file.digest.hex(): file for file in records}
    named_digests = (digests[code] for code in sort_unique(codes[codes < len(digests)]).tolist())
    return [files[digest] for digest in named_digests if digest in files]


def format_record_path(digest: str) -> str:
    """Return the path of a record in an exported release."""
    return f"software/{digest}.zlib"
