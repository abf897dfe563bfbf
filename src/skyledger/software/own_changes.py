"""Compares a record with two submissions of the pipeline's own files. It does no I/O."""

import functools

from skyledger.software.conflicts import select_own_contents
from skyledger.software.records import ABSENT, Facts, Record, format_name


def find_changed_own_file(record: Record, earlier_files: bytes, current_files: bytes) -> str | None:
    """Return one of the pipeline's files that the attempt would find changed, whatever the workers have.

    The last two arguments are the `submitted_files` of the attempt's pipeline version and of a later one.
    """
    earlier, current = _decode_submission(earlier_files), _decode_submission(current_files)
    if record.unobserved_cause is None:
        observed = select_own_contents(record)
        keys = [
            key
            for key, value in observed.items()
            if current.get(key, ABSENT if key in earlier else value) != value
        ]
    else:  # It may have read any of them.
        keys = [key for key, _ in earlier.items() ^ current.items()]
    return format_name(min(keys)[1]) if keys else None


@functools.lru_cache(maxsize=16)
def _decode_submission(encoded: bytes) -> Facts:
    return select_own_contents(Record.decode(encoded)) if encoded else {}
