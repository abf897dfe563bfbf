"""A *marker* is an empty file that an attempt has waited for, and that no attempt has read.

That attempt is discarded like any that saw two states. Its worker's later records have a `polled` fact for
the path, and a release then accepts results with either state. See journal/observed-software.md.
"""

from collections import Counter
from collections.abc import Iterable, Mapping

from skyledger.software.evaluation import IDENTITY_PREFIX, NO_LINK, is_path_aspect
from skyledger.software.records import ABSENT, MAX_FACT_COUNT, FactKey

MIN_POLL_COUNT = 3  # Of failed `stat` calls before the file appears.
_MARKER_VALUES = frozenset((("type", ABSENT), ("type", "file"), ("size", "0"), ("link", NO_LINK)))


class PollMonitor:
    """A job that tests a path again after finding it reads a flag, unless other jobs share its process."""

    def __init__(self, is_shared: bool) -> None:
        self._is_shared = is_shared
        self._miss_counts = Counter[str]()
        self._polled_paths: set[str] = set()

    def note_miss(self, path: str) -> None:
        if len(self._miss_counts) > MAX_FACT_COUNT:
            self._miss_counts.clear()
        self._miss_counts[path] += 1

    def note_hit(self, path: str) -> None:
        if self._miss_counts.pop(path, 0) >= MIN_POLL_COUNT:
            self._polled_paths.add(path)
        elif not self._is_shared:
            self._polled_paths.discard(path)

    def take_polled_paths(self, ends_job: bool) -> set[str]:
        if not (ends_job or self._is_shared):
            return set()
        if ends_job:
            self._miss_counts.clear()
        paths, self._polled_paths = self._polled_paths, set()
        return paths


def list_polled_names(facts: Mapping[FactKey, str]) -> list[str]:
    return [name for aspect, name in facts if aspect == "polled"]


def list_data_names(facts: Mapping[FactKey, str]) -> Iterable[str]:
    """Return the paths of which `facts` say more than whether an empty file exists."""
    return (
        name
        for (aspect, name), value in facts.items()
        if is_path_aspect(aspect)
        and (aspect, value) not in _MARKER_VALUES
        and not aspect.startswith(IDENTITY_PREFIX)
    )
