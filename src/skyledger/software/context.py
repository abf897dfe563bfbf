"""What a worker knows of one stage: the names that its paths get in records, and which of them count."""

import hmac
import os
import re
import sys
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from skyledger.software.exclusions import NameFilter, is_system_variable
from skyledger.software.pilots import SCRATCH_VARIABLES, SETTING_DIRECTORIES, PilotPaths
from skyledger.software.records import (
    ENVIRONMENT_KEY,
    PACKAGE_LABEL,
    PIPELINE_LABEL,
    RECORD_VERSION,
    UNOBSERVED_KEY,
    VERSION_KEY,
    Facts,
    Record,
    conceal_digest,
)

_PILOT_VARIABLE = re.compile("TE?MP|SCRATCH|JOB_?ID")
_VARIABLE_PLACEHOLDER = re.compile(r"\{env\.([^/{}#]+)(?:#(\d+))?\}")  # See `concealment`.


@dataclass(frozen=True)
class Context:
    roots: Mapping[str, str]  # Absolute paths by their labels, from `build_roots`.
    variables: Mapping[str, str]  # A job's environment variables.
    key: bytes = b""  # Keeps a reader of a release from guessing the values of variables.
    unchecked: tuple[str, ...] = ()  # The stage's `unchecked_inputs`.
    environment: str | None = None  # Identifies the stage's declared `environment`.
    declared_variables: tuple[str, ...] = ()  # The stage's `variables`, which no fixed exclusion covers.
    concealed_digests: frozenset[str] = frozenset()  # Those in `submit`'s record.
    has_narrow_concealment: bool = False  # See `is_owner_only_file`.

    def label_path(self, path: str) -> str:
        """Return the name of `path` in records, which does not change when its root moves."""
        match = self._root_expression.match(path)
        return self._labels[match[0]] + path[match.end() :] if match else path

    def expand_label(self, name: str) -> str:
        """Return this worker's path for `name`, which is relative if the worker lacks its root."""
        if name.startswith("{"):
            for label, root in self.roots.items():
                if name.startswith(label) and name[len(label) : len(label) + 1] in ("", "/"):
                    name = root + name[len(label) :]
                    break
        return _VARIABLE_PLACEHOLDER.sub(self._expand_placeholder, name)

    def _expand_placeholder(self, match: re.Match[str]) -> str:
        forms, index = list_value_forms(self.variables.get(match[1], "")), int(match[2] or 0)
        return forms[index] if index < len(forms) else match[0]

    def encode_own_digest(self, digest: str) -> str:
        """Return the value that `submit` gave one of the pipeline's own files with these contents."""
        if self.concealed_digests and (value := conceal_digest(digest, self.key)) in self.concealed_digests:
            return value
        return digest

    def find_unchecked_pattern(self, name: str) -> str | None:
        """Return the entry of `unchecked` that covers `name`, with or without its label."""
        if not self.unchecked:
            return None
        return self._filter.find_pattern(name) or self._filter.find_pattern(self.expand_label(name))

    @cached_property
    def declared_facts(self) -> Facts:
        """The facts that need no observation: the version, the variables and the declared environment."""
        facts = {} if self.environment is None else {ENVIRONMENT_KEY: self.environment}
        facts[VERSION_KEY] = RECORD_VERSION
        facts |= {("pilot", f"env.{name}"): "" for name in SCRATCH_VARIABLES if name in self.variables}
        pilot_paths = PilotPaths(self.variables, SETTING_DIRECTORIES)
        for variable, value in self.variables.items():
            name = f"env.{variable}"
            is_fact = variable in self.declared_variables or not is_system_variable(variable, self.variables)
            if is_fact and not self.find_unchecked_pattern(name):
                text = f"{variable}={':'.join(map(self.label_path, value.split(':')))}"
                facts["variable", name] = self._hash_text(text)
                # With its name, a value such as that of PILOT_ID shows that it is the job id.
                texts = pilot_paths.generalize_text(value) | pilot_paths.generalize_text(
                    f"{variable}={value}"
                )
                if hashes := sorted(self._hash_text(f"{variable}={item}") for item in texts.values()):
                    facts["pilot", name] = " ".join(hashes)
        return facts

    def _hash_text(self, text: str) -> str:
        return hmac.digest(self.key, os.fsencode(text), "sha256")[:16].hex()

    def is_pilot_path(self, path: str) -> bool:
        """Whether `path` contains a value that differs between pilots, so that a later one will lack it."""
        return any(value in path for value in self._pilot_values)

    def hash_pipeline_path(self) -> str:
        return self._hash_text(self.roots.get(PIPELINE_LABEL, ""))

    @cached_property
    def _pilot_values(self) -> list[str]:
        return [
            normalize_value(value)
            for variable, value in self.variables.items()
            if ("variable", f"env.{variable}") not in self.declared_facts
            and (_PILOT_VARIABLE.search(variable) or self.find_unchecked_pattern(f"env.{variable}"))
            and normalize_value(value) not in ("", "tmp")
        ]

    def build_unobserved_record(self, cause: str) -> Record:
        return Record({**self.declared_facts, UNOBSERVED_KEY: cause})

    @cached_property
    def _filter(self) -> NameFilter:
        return NameFilter(self.unchecked)

    @cached_property
    def _labels(self) -> dict[str, str]:
        """The kernel reports a root without its symbolic links. Of two equal roots, the first one counts."""
        labels: dict[str, str] = {}
        for label, root in self.roots.items():
            for path in (root, os.path.realpath(root)):
                labels.setdefault(path, label)
        return labels

    @cached_property
    def _root_expression(self) -> re.Pattern[str]:
        roots = "|".join(map(re.escape, sorted(self._labels, key=len, reverse=True)))
        return re.compile(rf"(?:{roots or '(?!)'})(?=/|\Z)")


def build_roots(
    pipeline_directory: str | Path | None,
    variables: Mapping[str, str],
    packages: Collection[Path] = (),
) -> dict[str, str]:
    """`packages` has the directory, or the one file, of each function's installed package."""
    roots = {
        PIPELINE_LABEL: pipeline_directory,
        **{f"{PACKAGE_LABEL}/{os.path.basename(path)}": path for path in packages},
        "{prefix}": sys.prefix,
        "{base_prefix}": sys.base_prefix,
        "{home}": variables.get("HOME"),
    }
    paths = {label: os.path.normpath(root) for label, root in roots.items() if root and os.path.isabs(root)}
    # The system's own Python does not move, and its prefix holds all other programs too.
    return {label: path for label, path in paths.items() if path not in ("/", "/usr")}


def normalize_value(value: str) -> str:
    """Return a variable's value as it appears in a normalized path."""
    return "/".join(part for part in value.split("/") if part not in ("", "."))


def list_value_forms(value: str) -> list[str]:
    """Return how a variable's value can appear in a normalized path, starting with the whole value.

    A job may strip or split it, and resolving a path visits each of its parents.
    """
    forms = []
    for text in (value, value.strip(), *value.split()):
        parts = normalize_value(text).split("/")
        forms += ["/".join(parts[:count]) for count in range(len(parts), 0, -1)]
    return list(dict.fromkeys(filter(None, forms)))


def select_variables(variables: Mapping[str, str], declared_names: Collection[str] | None) -> dict[str, str]:
    """Apply the key `variables`. None selects all."""
    return {
        name: value
        for name, value in variables.items()
        if declared_names is None or name in declared_names or name == "PATH"
    }
