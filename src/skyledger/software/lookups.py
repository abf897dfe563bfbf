"""Compares what the searches for a module or a program found, where workers differ in their variables.

A role compares the contents of one name. This also covers a name that one worker lacks, as after
`except ImportError` or `command -v`, and one that is a file on one worker and a package on another.
"""

import functools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from skyledger.software.aliases import is_found, map_variables
from skyledger.software.exclusions import NameFilter
from skyledger.software.records import ABSENT, Record

Source = TypeVar("Source")


@dataclass(slots=True)
class _Lookup(Generic[Source]):
    source: Source
    variables: frozenset[str]  # The hashes of all of the worker's.
    outcomes: set[str] = field(default_factory=set)  # Empty if every search failed.
    selectors: set[str] = field(default_factory=set)  # Those of `variables` under whose paths it succeeded.


class LookupComparison(Generic[Source]):
    """Jobs may have search paths of their own, so a directory counts only if a differing variable has it."""

    def __init__(self, unchecked: NameFilter) -> None:
        self._unchecked = unchecked
        # By name, then by outcomes, then by up to two sets of variables.
        self._lookups: dict[str, dict[frozenset[str], dict[frozenset[str], _Lookup[Source]]]]
        self._lookups = defaultdict(dict)

    def compare_record(self, record: Record, source: Source) -> Iterator[tuple[str, Source]]:
        """Yield each name, such as `module fit`, that conflicts, with the earlier source."""
        for name, lookup in self._collect_lookups(record, source).items():
            outcomes = frozenset(lookup.outcomes)
            for other_outcomes, others in self._lookups[name].items():
                # An attempt may run two interpreters, and another only one of them.
                is_nested = outcomes <= other_outcomes or other_outcomes <= outcomes
                if bool(outcomes) != bool(other_outcomes) or not is_nested:
                    for other in others.values():
                        if lookup.selectors - other.variables or other.selectors - lookup.variables:
                            yield name, other.source
            if len(equals := self._lookups[name].setdefault(outcomes, {})) < 2:
                equals.setdefault(lookup.variables, lookup)

    def _collect_lookups(self, record: Record, source: Source) -> dict[str, _Lookup[Source]]:
        @functools.cache
        def qualify_module(path: str) -> str:
            directory, _, name = path.rpartition("/")
            is_in_package = directory.rpartition("/")[2] in record.facts.get(("module", directory), "").split(
                "/"
            )
            return f"{qualify_module(directory)}.{name}" if directory and is_in_package else name

        variables = frozenset(map_variables(record, self._unchecked))
        lookups = defaultdict[str, _Lookup[Source]](lambda: _Lookup(source, variables))
        for (aspect, path), value in record.facts.items():
            is_search = aspect == "module" or (aspect, value) == ("type", ABSENT) or is_found(aspect, value)
            if not is_search or self._unchecked.find_pattern(path):
                continue
            directory, _, name = path.rpartition("/")
            lookup = lookups[f"module {qualify_module(path)}" if aspect == "module" else f"program {name}"]
            if is_found(aspect, value):
                lookup.outcomes.add(value)
                lookup.selectors |= variables.intersection(
                    record.facts.get(("selected", directory), "").split()
                )
        return lookups
