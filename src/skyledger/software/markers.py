"""A *marker* is an empty file that an attempt has waited for, and that no attempt has read.

That attempt is discarded like any that saw two states. Its worker's later records have a `polled` fact for
the path. A release then accepts the results that found it absent, if each found another empty file instead,
as jobs do that wait for either of two. See journal/bug-stop-flag-mixes-release.md.
"""

import os
from collections import Counter
from collections.abc import Iterable, Mapping

from skyledger.software.evaluation import IDENTITY_PREFIX, NO_LINK, is_path_aspect
from skyledger.software.records import ABSENT, MAX_FACT_COUNT, VERSION_KEY, FactKey

MIN_POLL_COUNT = 3  # Of failed `stat` calls before the file appears.
_MARKER_VALUES = frozenset((("type", ABSENT), ("type", "file"), ("size", "0"), ("link", NO_LINK)))


class PollMonitor:
    """A job that tests a path again after finding it reads a flag, unless other jobs share its process."""

    def __init__(self, is_shared: bool) -> None:
        self._is_shared = is_shared
        self._miss_counts = Counter[str]()
        self._polled_paths: set[str] = set()
        self._bypassed_paths: set[str] = set()
        self._missed_path = ""  # That of the previous call, if it failed.

    def note_miss(self, path: str) -> None:
        if len(self._miss_counts) > MAX_FACT_COUNT:
            self._miss_counts.clear()
        self._miss_counts[path] += 1
        self._missed_path = path
        if not self._is_shared:  # A job that has found its alternative does not wait any more.
            self._bypassed_paths.discard(path)

    def note_hit(self, path: str, size: int) -> None:
        missed_path, self._missed_path = self._missed_path, ""
        is_sibling = missed_path != path and os.path.dirname(missed_path) == os.path.dirname(path)
        is_empty = not (size or path.endswith("/__init__.py"))  # An importer tries other suffixes first.
        if is_sibling and is_empty and (self._is_shared or self._miss_counts[missed_path] == 1):
            self._bypassed_paths.add(missed_path)
        if self._miss_counts.pop(path, 0) >= MIN_POLL_COUNT:
            self._polled_paths.add(path)
        elif not self._is_shared:
            self._polled_paths.discard(path)

    def take_facts(self, ends_job: bool) -> list[FactKey]:
        """Return each aspect and its path."""
        if not (ends_job or self._is_shared):
            return []
        if ends_job:
            self._miss_counts.clear()
        facts = [("polled", path) for path in self._polled_paths]
        facts += [("bypassed", path) for path in self._bypassed_paths]
        self._polled_paths, self._bypassed_paths = set(), set()
        return facts


def list_polled_names(facts: Mapping[FactKey, str]) -> list[str]:
    return [name for aspect, name in facts if aspect == "polled"]


def list_data_names(facts: Mapping[FactKey, str]) -> Iterable[str]:
    """Return the paths that are no markers for this attempt. Version 1 has no `bypassed` facts."""
    return (
        name
        for (aspect, name), value in facts.items()
        if is_path_aspect(aspect)
        and (
            (aspect, value) not in _MARKER_VALUES
            or (value == ABSENT and VERSION_KEY in facts and ("bypassed", name) not in facts)
        )
        and not aspect.startswith(IDENTITY_PREFIX)
    )
