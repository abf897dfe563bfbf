"""Compares the files that a variable selects, as in `sh $TOOLS/fit.sh`, where workers differ in its value.

An *alias* is a path with the variable's name in place of its value. A path's `alias` fact has one
`ALIAS:VALUE` for each of its aliases. Both parts are keyed hashes, because a password may occur in a path.
"""

import hmac
import os
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from skyledger.software.context import Context
from skyledger.software.exclusions import NameFilter
from skyledger.software.pilots import INPUT_DIRECTORIES, SCRATCH_VARIABLES, PilotPaths
from skyledger.software.records import ABSENT, Facts, Record

Source = TypeVar("Source")

COMPARED_ASPECTS = ("content", "type", "size", "names")
_HASH_BYTES = 8
_MAX_VARIABLE_SET_COUNT = 64  # Bounds a record's cost if each pilot has a variable with a name of its own.
_MOVABLE_ROOTS = ("{prefix}", "{base_prefix}", "{home}")  # Their labels already are aliases.


def build_alias_facts(facts: Facts, context: Context) -> Facts:
    """Programs, libraries and modules need one only for their whole path, since their roles are compared."""
    names = {name for aspect, name in facts if aspect in COMPARED_ASPECTS and ("role", name) not in facts}
    text, entries, selectors = "\0".join(names), defaultdict(set), defaultdict(set)
    directories = {
        name.rpartition("/")[0] for (aspect, name), value in facts.items() if is_found(aspect, value)
    }
    for variable, value in context.variables.items():
        if ("variable", f"env.{variable}") not in context.declared_facts:
            continue
        value_hash = context.declared_facts["variable", f"env.{variable}"][: 2 * _HASH_BYTES]
        for part, suffix in _split_value(value, context):
            for directory in () if suffix else directories:
                if f"{directory}/".startswith(f"{part}/"):
                    selectors[directory].add(value_hash)
            matches = [name for name in names if part in name] if part in text else []
            for name in matches + [part] * (("role", part) in facts):
                for alias in _list_aliases(name, part, variable + suffix):
                    alias_hash = hmac.digest(context.key, os.fsencode(alias), "sha256")[:_HASH_BYTES].hex()
                    entries[name].add(f"{alias_hash}:{value_hash}")
    return {
        (aspect, name): " ".join(sorted(items))
        for aspect, values in (("alias", entries), ("selected", selectors))
        for name, items in values.items()
    }


def build_staged_facts(facts: Facts, context: Context) -> Facts:
    """Repeat each data file of a pilot's own directory under a name that all pilots share."""
    pilot_paths, staged_facts = PilotPaths(context.variables, INPUT_DIRECTORIES), {}
    # The batch system's own files, such as a job's ClassAd or credentials, differ between pilots.
    system_paths = {
        value
        for name, value in context.variables.items()
        if ("variable", f"env.{name}") not in context.declared_facts
    }
    for (aspect, name), digest in facts.items():
        if (
            aspect != "content"
            or digest == ABSENT
            or ("role", name) in facts
            or not name.startswith(("/", "{home}"))
        ):
            continue
        directory, _, base_name = (path := context.expand_label(name)).rpartition("/")
        if path in system_paths or directory == context.variables.get("_CONDOR_CREDS"):
            continue
        for variable, text in pilot_paths.generalize_text(directory).items():
            staged_name = f"{text}/{base_name}"
            if not any(map(context.find_unchecked_pattern, (f"env.{variable}", staged_name))):
                staged_facts["staged", staged_name] = digest
    return staged_facts


def is_found(aspect: str, value: str) -> bool:
    """Whether the fact is the successful end of a search for a module or a program."""
    return bool(value) if aspect == "module" else aspect == "role" and value.startswith("program ")


def map_variables(record: Record, unchecked: NameFilter) -> dict[str, str]:
    """Return the names of the checked variables, by the hashes of their values in `alias` facts."""
    return {
        value[: 2 * _HASH_BYTES]: name
        for (aspect, name), value in record.facts.items()
        if aspect == "variable" and not unchecked.find_pattern(name)
    }


def _split_value(value: str, context: Context) -> set[tuple[str, str]]:
    """Return the entries of a search path, and the paths in options, as written and as the kernel has them.

    Each has a suffix for its aliases. A program in `PREFIX/bin` finds its data under the parent directory.
    """
    entries = value.split(":")
    parts = {(entry, "") for entry in entries if not entry.startswith("/")}
    for path in (item for item in (*entries, *re.split(r"[:=,\s]", value)) if item.startswith("/")):
        for variant in (os.path.normpath(path), os.path.realpath(path)):
            parts |= {(variant, ""), (os.path.dirname(variant), "/..")}
    labelled = ((context.label_path(part), suffix) for part, suffix in parts)
    return {item for item in labelled if item[0] not in (*_MOVABLE_ROOTS, "", "/", ".")}


def _list_aliases(name: str, part: str, variable: str) -> set[str]:
    """A path must be a prefix of `name`. Any other `part` must be a whole word or number in it."""
    placeholder = f"\0{variable}\0"
    if part.startswith(("/", "{")):
        return {placeholder + name[len(part) :]} if f"{name}/".startswith(f"{part}/") else set()
    before, after = (r"\d" if character.isdigit() else r"[^\W_]" for character in (part[0], part[-1]))
    pieces = re.split(f"(?<!{before}){re.escape(part)}(?!{after})", name)
    # Some occurrences may be coincidences, as the first in /data1/flat-1.fits.
    aliases = {
        part.join(pieces[:index]) + placeholder + part.join(pieces[index:]) for index in range(1, len(pieces))
    }
    return aliases and aliases | {placeholder.join(pieces)}


@dataclass(slots=True)
class _Reader(Generic[Source]):
    source: Source
    path: str
    digests: set[str] = field(default_factory=set)
    variables: set[str] = field(default_factory=set)  # Those whose values occur in the files' paths.


class AliasComparison(Generic[Source]):
    """A search path can give one alias several states in one attempt, so sets of states are compared."""

    def __init__(self, unchecked: NameFilter) -> None:
        self._unchecked = unchecked
        # By aspect and alias, then by states: the source for each of up to two values of the variable.
        self._sources: dict[tuple[str, str], dict[frozenset[str], dict[str, Source]]] = defaultdict(dict)
        self._conflicting_keys: set[tuple[str, str]] = set()
        # By base name, then by the names of a worker's variables: the first attempt that read such files.
        self._readers: dict[str, dict[frozenset[str], _Reader[Source]]] = defaultdict(dict)

    def compare_record(self, record: Record, source: Source) -> Iterator[tuple[str, Source]]:
        """Yield each path of `record` that conflicts, with the earlier source."""
        variables = map_variables(record, self._unchecked)
        yield from self._compare_with_defaults(record, variables, source)
        for (aspect, alias_hash, value_hash), states_by_name in self._group_states(record, variables).items():
            if (key := (aspect, alias_hash)) in self._conflicting_keys:
                continue
            states = frozenset(states_by_name.values())
            for other_states, sources in self._sources[key].items():
                other_sources = [item for value, item in sources.items() if value != value_hash]
                if other_sources and not (states <= other_states or other_states <= states):
                    self._conflicting_keys.add(key)
                    names = (name for name, state in states_by_name.items() if state not in other_states)
                    yield f"{min(names)} (selected by a variable)", other_sources[0]
                    break
            if len(sources := self._sources[key].setdefault(states, {})) < 2:
                sources.setdefault(value_hash, source)

    def _compare_with_defaults(
        self, record: Record, variables: dict[str, str], source: Source
    ) -> Iterator[tuple[str, Source]]:
        """A worker that lacks the variable has no alias, as in `${TOOLS:-/opt/tools}/fit.sh`."""
        readers: dict[str, _Reader[Source]] = {}
        for (aspect, name), digest in record.facts.items():
            if (
                aspect == "content"
                and ("role", name) not in record.facts
                and not self._unchecked.find_pattern(name)
            ):
                reader = readers.setdefault(name.rpartition("/")[2], _Reader(source, name))
                reader.digests.add(digest)
                hashes = (entry.partition(":")[2] for entry in record.facts.get(("alias", name), "").split())
                reader.variables.update(variables[item] for item in hashes if item in variables)
        for aspect, name in record.facts:
            if aspect == "staged" and (staged_reader := readers.get(name.rpartition("/")[2])):
                staged_reader.variables.update(
                    f"env.{item}" for item in SCRATCH_VARIABLES if name.startswith(f"/{{env.{item}}}/")
                )
        names = frozenset(
            [*variables.values(), *(name for aspect, name in record.facts if aspect == "pilot")]
        )
        for base_name, reader in readers.items():
            for other_names, other in self._readers[base_name].items():
                is_selected = reader.variables - other_names or other.variables - names
                if is_selected and reader.digests.isdisjoint(other.digests):
                    yield f"{reader.path} (selected by a variable)", other.source
            if len(self._readers[base_name]) < _MAX_VARIABLE_SET_COUNT:
                self._readers[base_name].setdefault(names, reader)

    def _group_states(
        self, record: Record, variables: dict[str, str]
    ) -> dict[tuple[str, str, str], dict[str, str]]:
        groups: dict[tuple[str, str, str], dict[str, str]] = defaultdict(dict)
        for (fact_aspect, name), entries in record.facts.items():
            if fact_aspect != "alias" or self._unchecked.find_pattern(name):
                continue
            for alias_hash, _, value_hash in (entry.partition(":") for entry in entries.split()):
                if value_hash in variables:
                    for aspect in COMPARED_ASPECTS:
                        if (state := record.facts.get((aspect, name))) is not None:
                            groups[aspect, alias_hash, value_hash][name] = state
        return groups
