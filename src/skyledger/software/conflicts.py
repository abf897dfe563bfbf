"""Finds the names for which two attempts observed different values. It does no I/O."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Generic, TypeVar

from skyledger.software.aliases import AliasComparison
from skyledger.software.concealment import PROBE_ASPECT
from skyledger.software.evaluation import (
    BYTECODE_DIRECTORY,
    EXISTING_TYPES,
    NO_LINK,
    decode_listing,
    is_path_aspect,
)
from skyledger.software.exclusions import NameFilter
from skyledger.software.lookups import LookupComparison
from skyledger.software.markers import list_data_names, list_polled_names
from skyledger.software.records import (
    ABSENT,
    CONCEALED_PREFIX,
    ENVIRONMENT_KEY,
    PACKAGE_LABEL,
    PIPELINE_LABEL,
    FactKey,
    Facts,
    Record,
    format_name,
    is_own_name,
    normalize_own_name,
)
from skyledger.software.variables import VariableComparison

Source = TypeVar("Source")

# This index of a machine's libraries selects files, which are compared themselves.
_LOADER_CACHE_PATH = "/etc/ld.so.cache"
# The types that `stat` also reports for a path that its directory does not list.
_UNLISTED_NAMES = ("..", BYTECODE_DIRECTORY)
_PLAIN_DIGEST = re.compile("[0-9a-f]{64}")


@dataclass(frozen=True, slots=True)
class Conflict(Generic[Source]):
    name: str  # A path, `environment`, `env.NAME`, or a role such as `program swarp`.
    first_source: Source
    second_source: Source
    is_warning: bool = False  # Such a variable does not refuse a release.


class ConflictDetector(Generic[Source]):
    """A record costs time in proportion to its facts. Each name is reported once.

    With `own_files_only`, only the pipeline's own files count, as between sites.
    """

    def __init__(self, unchecked: Iterable[str] = (), *, own_files_only: bool = False) -> None:
        self._filter = NameFilter([*unchecked, _LOADER_CACHE_PATH])
        self._own_files_only = own_files_only
        self._conflicts: dict[str, Conflict[Source]] = {}
        self._digests: set[str] = set()
        self._values: dict[FactKey, tuple[str, Source]] = {}
        # By name, then by the value and whether the result was reused.
        self._own_contents: dict[str, dict[tuple[str, bool], Source]] = defaultdict(dict)
        self._listings: dict[str, tuple[dict[str, str], Source]] = {}
        self._probes: dict[str, dict[str, tuple[bool, Source]]] = defaultdict(dict)  # By directory and entry.
        self._role_contents: dict[str, dict[tuple[frozenset[str], bool], Source]] = defaultdict(dict)
        self._aliases = AliasComparison[Source](self._filter)
        self._lookups = LookupComparison[Source](self._filter)
        self._variables = VariableComparison[Source]()
        self._marker_names: set[str] = set()
        self._data_names: set[str] = set()

    @property
    def conflicts(self) -> list[Conflict[Source]]:
        """A later record can show that a path is a marker, or that it is not."""
        marker_names = self._marker_names - self._data_names
        return [conflict for name, conflict in self._conflicts.items() if name not in marker_names] + [
            Conflict(format_name(name), first_source, second_source, is_warning)
            for (name, first_source, second_source), is_warning in self._variables.list_differences()
            if not self._filter.find_pattern(name)
        ]

    def add_record(self, record: Record, source: Source, *, is_reused: bool = False) -> None:
        """`source` identifies the record in conflicts, for example by its worker."""
        if record.digest in self._digests:
            return
        self._digests.add(record.digest)
        if not self._own_files_only:
            self._marker_names.update(list_polled_names(record.facts))
            self._data_names.update(list_data_names(record.facts))
            self._variables.add_record(record, source)
        for name, first_source in self._compare_record(record, source, is_reused):
            if name not in self._conflicts and not self._filter.find_pattern(name):
                self._conflicts[name] = Conflict(format_name(name), first_source, source)

    def _compare_record(
        self, record: Record, source: Source, is_reused: bool
    ) -> Iterator[tuple[str, Source]]:
        for key, value in (select_shared_facts(record) if self._own_files_only else record.facts).items():
            aspect, name = key
            if aspect == "content" and is_own_name(name):
                yield from self._compare_own_contents(name, value, source, is_reused)
            elif is_path_aspect(aspect) or aspect in ("staged", PROBE_ASPECT) or key == ENVIRONMENT_KEY:
                if (first := self._values.get(key)) is None:
                    self._values[key] = value, source
                    yield from self._compare_with_listing(record, aspect, name, source)
                elif first[0] != value:
                    yield name, first[1]
        if not self._own_files_only:
            yield from self._compare_roles(record, source)
            yield from self._aliases.compare_record(record, source)
            yield from self._lookups.compare_record(record, source)

    def _compare_own_contents(
        self, name: str, value: str, source: Source, is_reused: bool
    ) -> Iterator[tuple[str, Source]]:
        """A plain and a keyed digest are comparable only with the key, as `find_changed_own_file` did."""
        if name in self._conflicts or (value, is_reused) in (sources := self._own_contents[name]):
            return
        for (other_value, is_other_reused), other_source in sources.items():
            if other_value != value and not (
                (is_reused or is_other_reused) and _has_both_digest_forms(value, other_value)
            ):
                yield name, other_source
                return
        sources[value, is_reused] = source

    def _compare_with_listing(
        self, record: Record, aspect: str, name: str, source: Source
    ) -> Iterator[tuple[str, Source]]:
        """One attempt's listing can contradict another one's probe."""
        value = record.facts.get((aspect, name), "")
        if aspect == "names" and (entries := decode_listing(value)) is not None:
            self._listings[name] = entries, source
            for entry, (exists, probe_source) in self._probes.pop(name, {}).items():
                if exists != (entry in entries):
                    yield f"{name}/{entry}", probe_source
        elif aspect == "type" and value in (ABSENT, *EXISTING_TYPES):
            directory, _, entry = name.rpartition("/")
            exists = value != ABSENT or record.facts.get(("link", name), NO_LINK) != NO_LINK
            if entry in _UNLISTED_NAMES:
                return
            if (listing := self._listings.get(directory)) is None:
                self._probes[directory][entry] = exists, source
            elif exists != (entry in listing[0]):
                yield name, listing[1]

    def _compare_roles(self, record: Record, source: Source) -> Iterator[tuple[str, Source]]:
        """One attempt may run two programs of one name, and another only one of them. That is no conflict.

        Nor are two of the pipeline's own files, which `submit`'s record determines.
        """
        digests_by_role, outside_roles = defaultdict(set), set()
        for (aspect, name), role in record.facts.items():
            if aspect == "role" and not self._filter.find_pattern(name):
                digests_by_role[role].add(record.facts.get(("content", name), ABSENT))
                if not is_own_name(name):
                    outside_roles.add(role)
        for role, digests in digests_by_role.items():
            earlier, is_own = self._role_contents[role], role not in outside_roles
            if role not in self._conflicts and (key := (frozenset(digests), is_own)) not in earlier:
                for (other_digests, is_other_own), other_source in earlier.items():
                    if not (
                        (is_own and is_other_own) or digests <= other_digests or other_digests <= digests
                    ):
                        yield role, other_source
                earlier[key] = source


def _has_both_digest_forms(*values: str) -> bool:
    has_keyed_digest = any(value.startswith(CONCEALED_PREFIX) for value in values)
    return has_keyed_digest and any(map(_PLAIN_DIGEST.fullmatch, values))


def select_shared_facts(record: Record) -> Facts:
    """Return the facts that all sites must have in common. A job may only probe an own file."""
    facts = select_own_contents(record)
    for (aspect, name), value in record.facts.items():
        if is_own_name(name):
            if aspect in ("size", "searchable", "attributes", PROBE_ASPECT):
                facts[aspect, normalize_own_name(name)] = value
            elif (aspect, value) == ("type", "directory"):
                facts["content", normalize_own_name(name)] = value
    return facts


def select_own_contents(record: Record) -> Facts:
    """Return what `record` says of the pipeline's own files, wherever a site has installed their package."""
    packages = {name.split("/")[1] for _, name in record.facts if name.startswith(f"{PACKAGE_LABEL}/")}

    def has_installed_package(name: str) -> bool:
        label, _, relative_path = name.partition("/")
        return label == PIPELINE_LABEL and relative_path.partition("/")[0] in packages

    return {
        ("content", normalize_own_name(name)): value
        for (aspect, name), value in record.facts.items()
        if is_own_name(name)
        and (aspect == "content" or (aspect, value) == ("type", ABSENT))
        # An importer misses the package in the pipeline's directory before it finds the installed one.
        and not (value == ABSENT and has_installed_package(name))
    }
