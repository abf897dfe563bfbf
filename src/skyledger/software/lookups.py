"""Compares what the searches for a module or a program found, where workers differ in their variables.

A role compares the contents of one name. This also covers a name that one worker lacks, as after
`except ImportError` or `command -v`, and one that is a file on one worker and a package on another.
"""

import functools
import hashlib
from collections import defaultdict
from collections.abc import Iterator
from typing import Generic, TypeVar

from skyledger.software.exclusions import NameFilter
from skyledger.software.records import ABSENT, Record

Source = TypeVar("Source")

_FOUND = "found"


class LookupComparison(Generic[Source]):
    """With equal variables, two outcomes come from different jobs' own search paths, and do not conflict."""

    def __init__(self, unchecked: NameFilter) -> None:
        self._unchecked = unchecked
        # By name, then by outcomes: the source for each of up to two sets of variables.
        self._sources: dict[str, dict[frozenset[str], dict[bytes, Source]]] = defaultdict(dict)

    def compare_record(self, record: Record, source: Source) -> Iterator[tuple[str, Source]]:
        """Yield each name, such as `module fit`, that conflicts, with the earlier source."""
        variables = sorted(
            (name, value)
            for (aspect, name), value in record.facts.items()
            if aspect == "variable" and not self._unchecked.find_pattern(name)
        )
        variables_digest = hashlib.sha256(ascii(variables).encode()).digest()
        for name, found in self._collect_outcomes(record).items():
            outcomes = frozenset(found)
            for other_outcomes, sources in self._sources[name].items():
                # An attempt may run two interpreters, and another only one of them.
                is_nested = outcomes <= other_outcomes or other_outcomes <= outcomes
                if bool(outcomes) != bool(other_outcomes) or not is_nested:
                    yield from ((name, item) for key, item in sources.items() if key != variables_digest)
            if len(sources := self._sources[name].setdefault(outcomes, {})) < 2:
                sources.setdefault(variables_digest, source)

    def _collect_outcomes(self, record: Record) -> dict[str, set[str]]:
        """An empty set means that every search failed."""

        @functools.cache
        def qualify_module(path: str) -> str:
            directory, _, name = path.rpartition("/")
            is_in_package = directory.rpartition("/")[2] in record.facts.get(("module", directory), "").split(
                "/"
            )
            return f"{qualify_module(directory)}.{name}" if directory and is_in_package else name

        outcomes: dict[str, set[str]] = {}
        for (aspect, path), value in record.facts.items():
            if aspect == "module":
                name, outcome = f"module {qualify_module(path)}", value
            elif (aspect, value) == ("type", ABSENT) or (aspect == "role" and value.startswith("program ")):
                name, outcome = f"program {path.rpartition('/')[2]}", "" if value == ABSENT else _FOUND
            else:
                continue
            if not self._unchecked.find_pattern(path):
                outcomes.setdefault(name, set()).update(filter(None, [outcome]))
        return outcomes
