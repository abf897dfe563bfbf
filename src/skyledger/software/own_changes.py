"""Compares a record with two submissions of the pipeline's own files. It does no I/O."""

import functools

from skyledger.software.conflicts import select_own_contents
from skyledger.software.records import ABSENT, Facts, Record, conceal_digest, format_name


def find_changed_own_file(
    record: Record, earlier_files: bytes, current_files: bytes, record_key: bytes
) -> str | None:
    """Return one of the pipeline's files that the attempt would find changed, whatever the workers have.

    `earlier_files` is the `submitted_files` of the attempt's pipeline version, and `current_files` of a later
    one. A file's mode and the submitting build decide whether its digest is keyed, so all are keyed here.
    """
    earlier, current = (_decode_submission(files, record_key) for files in (earlier_files, current_files))
    if record.unobserved_cause is None:
        observed = _select_keyed_contents(record, record_key)
        keys = [
            key
            for key, value in observed.items()
            if current.get(key, ABSENT if key in earlier else value) != value
        ]
    else:  # It may have read any of them.
        keys = [key for key, _ in earlier.items() ^ current.items()]
    return format_name(min(keys)[1]) if keys else None


@functools.lru_cache(maxsize=16)
def _decode_submission(encoded: bytes, record_key: bytes) -> Facts:
    return _select_keyed_contents(Record.decode(encoded), record_key) if encoded else {}


def _select_keyed_contents(record: Record, record_key: bytes) -> Facts:
    return {
        key: value if value == ABSENT else conceal_digest(value, record_key)
        for key, value in select_own_contents(record).items()
    }
