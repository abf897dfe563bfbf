"""Looks a file up in a record, for `trace --file`."""

import re
from typing import NamedTuple

from skyledger.software.exclusions import FIXED_EXCLUSIONS, KERNEL_PATH
from skyledger.software.records import OTHER_INPUTS_NAME, Record


class RecordSearch(NamedTuple):
    files: dict[str, str]  # The SHA-256 of each match, by its name in the record.
    is_complete: bool  # False if the attempt may have read the file although `files` is empty.


def search_record(record: Record, key: str) -> RecordSearch:
    """`key` is a path or a SHA-256. A record does not locate its roots, so any directory matches one."""
    files = {
        name: digest
        for name, digest in record.list_files().items()
        if key in (name, digest) or (name.startswith("{") and key.endswith(name.partition("}")[2]))
    }
    has_omissions = any(
        aspect in ("environment", "unobserved", "opaque")
        or (aspect == "unchecked" and not name.startswith(("env.", "network.")))
        for aspect, name in record.facts
        if name != OTHER_INPUTS_NAME
    )
    if record.concealed_digests and re.fullmatch("[0-9a-f]{64}", key):  # A keyed digest may be that of `key`.
        has_omissions = True
    return RecordSearch(
        files, not (has_omissions or KERNEL_PATH.match(key) or FIXED_EXCLUSIONS.find_pattern(key))
    )
