"""Decides whether a recorded attempt would observe the same facts on this worker."""

import os
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

from skyledger.software.concealment import PROBE_ASPECT
from skyledger.software.context import Context
from skyledger.software.digests import FileHasher
from skyledger.software.evaluation import (
    IDENTITY_PREFIX,
    LISTING_SUFFIXES,
    evaluate_fact,
    is_path_aspect,
    is_same_contents,
)
from skyledger.software.exclusions import FIXED_EXCLUSIONS
from skyledger.software.records import ABSENT, LOCATION_KEY, RECORD_VERSION, VERSION_KEY, Record, format_name

_DESCRIPTIVE_ASPECTS = (
    "role",
    "alias",
    "selected",
    "pilot",
    "polled",
    "bypassed",
    "version",
    PROBE_ASPECT,
    "written",
    "environment",
    "unobserved",
)


class StaleFact(NamedTuple):
    name: str
    reason: str  # Completes a sentence that starts with `name`.

    def __str__(self) -> str:
        return f"{self.name} {self.reason}"


def find_stale_fact(record: Record, context: Context, hasher: FileHasher | None = None) -> StaleFact | None:
    """Blocks. Return the first fact that prevents reuse."""
    return next(find_stale_facts(record, context, hasher), None)


def find_stale_facts(
    record: Record, context: Context, hasher: FileHasher | None = None
) -> Iterator[StaleFact]:
    """Blocks. Yield the facts that prevent reuse, those that need no I/O first. A name may repeat."""
    if context.concealed_digests != record.concealed_digests:
        context = replace(context, concealed_digests=record.concealed_digests)
    for name, reason in _compare_facts(record, context, hasher or FileHasher()):
        yield StaleFact(format_name(name), reason)


def _compare_facts(record: Record, context: Context, hasher: FileHasher) -> Iterator[tuple[str, str]]:
    if record.environment not in (None, context.environment):
        yield "environment", "differs from the one that was declared"
    elif record.is_unobserved:
        yield "environment", f"was not declared, and the jobs ran unobserved: {record.unobserved_cause}"
    if record.facts.get(VERSION_KEY) != RECORD_VERSION:
        yield "record", "is from a release that missed some reads; reuse_environments can accept it"
    paths = []
    for (aspect, name), value in record.facts.items():
        if aspect == "unchecked":
            if not context.find_unchecked_pattern(name):
                yield name, "is no longer in unchecked_inputs"
        elif aspect in _DESCRIPTIVE_ASPECTS or _is_excluded(name, context):
            continue
        elif (aspect, name) == LOCATION_KEY:
            if value != context.hash_pipeline_path():
                yield name, "has moved, and one of the pipeline's files contains its earlier path"
        elif aspect == "staged":  # The earlier pilot's copy may still exist, and is a fact too.
            if os.path.lexists(context.expand_label(name)):
                paths.append((name, "content", value))
        elif is_path_aspect(aspect):
            other_name = aspect.partition(IDENTITY_PREFIX)[2]
            if not (other_name and _is_excluded(other_name, context)):
                paths.append((name, aspect, value))
        elif aspect != "variable":
            yield name, f"could not be recorded: {value}"
        elif (current_value := context.declared_facts.get((aspect, name))) != value:
            yield name, "is no longer set" if current_value is None else "has another value"
    for aspect, name in sorted(context.declared_facts.keys() - record.facts.keys()):
        if aspect == "variable":
            yield name, "is new"
    for name, aspect, value in sorted(paths):
        path = context.expand_label(name)
        current_value = evaluate_fact(aspect, path, context, hasher) if path.startswith("/") else ABSENT
        is_digest = aspect in ("content", "bytecode")
        if current_value != value and not (is_digest and is_same_contents(value, current_value, context)):
            yield name, _describe_change(aspect, value, current_value)


def _is_excluded(name: str, context: Context) -> bool:
    is_fixed = FIXED_EXCLUSIONS.find_pattern(name) and not name.startswith("env.")  # See `declared_facts`.
    return bool(is_fixed or context.find_unchecked_pattern(name))


def _describe_change(aspect: str, recorded_value: str, current_value: str) -> str:
    if ABSENT in (recorded_value, current_value):
        return "no longer exists" if current_value == ABSENT else "is new"
    if aspect in ("content", "bytecode", "size"):
        return "has other contents"
    if aspect == "empty":
        return "has new files" if recorded_value == "True" else "has no files any more"
    if aspect == "attributes":
        return "has other extended attributes"
    if other_name := aspect.partition(IDENTITY_PREFIX)[2]:
        change = "now" if current_value == "True" else "no longer"
        return f"is {change} the same file as {format_name(other_name)}"
    if aspect == "module":
        return f"now matches {current_value.replace('/', ' and ') or 'no module'}"
    if aspect in LISTING_SUFFIXES:
        return "has other entries"
    return "has another target" if aspect in ("link", "target") else "has another type or other permissions"
