"""What a tracer reports to its worker: facts, and the versions of the files that they came from."""

import hashlib
from collections.abc import Mapping

from skyledger.software.digests import HashedFile
from skyledger.software.records import FactKey


class Observation:
    """Immutable and picklable."""

    def __init__(
        self,
        facts: Mapping[FactKey, str],
        read_files: Mapping[str, HashedFile] | None = None,
        changed_names: frozenset[str] = frozenset(),
        open_paths: frozenset[str] | None = None,
        empty_log_paths: frozenset[str] = frozenset(),
        has_hard_link: bool = False,
    ) -> None:
        self.facts = facts
        self.read_files = read_files or {}  # By path.
        self.changed_names = changed_names  # These had two values. Any discards the attempt.
        self.open_paths = open_paths  # The files that a process could still read. None means all.
        self.empty_log_paths = empty_log_paths  # Of SQLite databases. An open one shows its log's new rows.
        self.has_hard_link = has_hard_link  # Whether the attempt has linked a shared file.
        self.facts_digest = hashlib.sha256(ascii(sorted(facts.items())).encode()).digest()

    @property
    def is_empty(self) -> bool:
        return not (self.facts or self.read_files or self.changed_names or self.has_hard_link)


def merge_observations(first: Observation, *others: Observation) -> Observation:
    """Join the reports of one running function. Return `first` itself if `others` add nothing to it."""
    if all(other.is_empty for other in others):
        return first
    facts, read_files, changed_names = dict(first.facts), dict(first.read_files), set(first.changed_names)
    for other in others:
        changed_names |= other.changed_names.union(add_facts(facts, other.facts))
        for path, file in other.read_files.items():
            read_files.setdefault(path, file)  # If the versions differ, the check rejects the earlier one.
    log_paths = first.empty_log_paths.union(*(other.empty_log_paths for other in others))
    has_hard_link = any(item.has_hard_link for item in (first, *others))
    sizes = (len(facts), len(read_files), len(changed_names), has_hard_link)
    if sizes == (len(first.facts), len(first.read_files), len(first.changed_names), first.has_hard_link):
        return first
    return Observation(facts, read_files, frozenset(changed_names), None, log_paths, has_hard_link)


def add_facts(facts: dict[FactKey, str], new_facts: Mapping[FactKey, str]) -> list[str]:
    """Return the names that would have two values. An opaque file may grow, since the job writes it."""
    return [
        name
        for (aspect, name), value in new_facts.items()
        if facts.setdefault((aspect, name), value) != value
        and aspect not in ("opaque", "role")
        and not (aspect == "size" and ("opaque", name) in facts)
    ]
