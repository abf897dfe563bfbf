"""Compares what a worker's attempts read with `submit`'s record of the pipeline's own files."""

import contextlib
import importlib.util
import threading
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from cachetools import LRUCache

from skyledger.pipeline.packages import find_installed_packages
from skyledger.pipeline.submission import (
    MAX_ENTRY_COUNT,
    MAX_FILE_BYTES,
    OMITTED_ASPECT,
    OVER_LIMIT,
    PRIVATE,
    WorkerFiles,
    decode_submission,
    is_hidden,
)
from skyledger.software.digests import FileHasher, HashedFile
from skyledger.software.evaluation import decode_listing, encode_module_entries
from skyledger.software.exclusions import NameFilter
from skyledger.software.records import (
    ABSENT,
    CONCEALED_PREFIX,
    PIPELINE_LABEL,
    Record,
    conceal_digest,
    format_name,
    is_own_name,
    normalize_own_name,
)
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.file_versions import FileSnapshot, read_file_version

MAX_CACHED_RESULT_COUNT = 1024
_MISSING, _EXTRA = "is missing on this worker", "was not submitted"
_HIDDEN = "is hidden, so unobserved jobs may have it only if the pipeline's `files` names it"
_PRIVATE = (
    "was not submitted, because only its owner could read it, as for a password; otherwise run `chmod g+r`"
)


class OwnFiles:
    """It is thread-safe. A version from before cluster version 5 has no record, only `code_files`."""

    def __init__(
        self, spec: PipelineSpec, directory: Path | None, code_files: FileSnapshot | None = None
    ) -> None:
        """`code_files` is the result of `verify_code`."""
        self._spec = spec
        self._code_files = code_files
        self._worker_files: WorkerFiles | None = None
        self._version = spec.version
        self._directory = directory
        self._packages = {path.name: path for path in find_installed_packages(spec, directory)}
        self._has_record = bool(spec.submitted_files)
        # An installed package sorts first, and is the copy that jobs import.
        items = sorted(decode_submission(spec).facts.items(), reverse=True)
        self._digests = {
            normalize_own_name(name): value for (aspect, name), value in items if aspect == "content"
        }
        self._omissions = {
            normalize_own_name(name): value for (aspect, name), value in items if aspect == OMITTED_ASPECT
        }
        self._entries: dict[str, set[str]] = defaultdict(set)  # Of each directory with a submitted file.
        for name in self._digests:
            while "/" in name:
                name, _, entry = name.rpartition("/")
                self._entries[name].add(entry)
        self._unchecked = NameFilter(
            name for stage in spec.stages.values() for name in stage.unchecked_inputs
        )
        self._lock = threading.Lock()
        self._results: LRUCache[str, str | None] = LRUCache(MAX_CACHED_RESULT_COUNT)  # By a record's digest.
        self._verified_files: dict[str, HashedFile] = {}

    def find_contradiction(self, record: Record, record_key: bytes = b"") -> str | None:
        """Blocks. Return a message. An unobserved attempt may have read any file, so all must match."""
        if self._code_files and (path := self._code_files.find_changed_path()):
            return f"the pipeline's file {format_name(path)} was rewritten, removed or hard-linked"
        if not self._has_record:
            return None
        with self._lock:
            if record.unobserved_cause is not None:
                return self._format_problem(self._compare_all_files(record_key))
            if record.digest not in self._results:
                self._results[record.digest] = self._format_problem(self._compare_facts(record))
            return self._results[record.digest]

    def is_submitted(self, recorded_name: str) -> bool:
        """Whether `submit`'s record has this file, or a file in this directory."""
        name = self._find_submitted_name(recorded_name) if is_own_name(recorded_name) else ""
        return name in self._digests or name in self._entries

    def remove_stale_bytecode(self) -> None:
        """Python compares whole seconds, so it would use old bytecode after a quick edit of equal size."""
        for name in self._digests:
            if name.endswith(".py") and (source := self._locate_file(name)):
                bytecode = Path(importlib.util.cache_from_source(str(source)))
                with contextlib.suppress(OSError):
                    if bytecode.stat().st_mtime_ns <= source.stat().st_ctime_ns:
                        bytecode.unlink()

    def _compare_facts(self, record: Record) -> Iterator[tuple[str, str]]:
        for (aspect, recorded_name), value in record.facts.items():
            if not is_own_name(recorded_name):
                continue
            name = self._find_submitted_name(recorded_name)
            if aspect in ("content", "type") and value == ABSENT:
                # An importer may miss a package in the directory, and then find the installed one.
                if (name in self._digests or name in self._entries) and not self._is_shadowed(recorded_name):
                    yield name, _MISSING
            elif aspect == "content" and name in self._digests:
                if value != self._digests[name]:
                    yield name, _describe_difference(value, self._digests[name])
            elif aspect == "content" and self._omissions.get(name) == PRIVATE:
                yield name, _PRIVATE
            elif aspect == "content" or (aspect == "type" and value in ("file", "executable")):
                is_output = ("written", recorded_name) in record.facts
                is_marker = ("polled", recorded_name) in record.facts
                if not (name in self._digests or is_output or is_marker or self._is_omitted(name)):
                    yield name, _EXTRA
            elif aspect == "names" and not self._is_shadowed(recorded_name):
                if (entries := decode_listing(value)) is not None:
                    yield from self._compare_listing(name, entries)
            elif aspect == "module" and not self._is_shadowed(recorded_name):
                directory, _, module_name = name.rpartition("/")
                expected = encode_module_entries(module_name, self._entries.get(directory, ()))
                yield from self._find_missing_entries(
                    directory, set(expected.split("/")) - {"", *value.split("/")}
                )

    def _find_submitted_name(self, recorded_name: str) -> str:
        """A worker's pipeline directory may be inside a package, under whose name `submit` saw its files."""
        name = normalize_own_name(recorded_name)
        if name not in self._digests and (path := self._locate_file(name)):
            for root in filter(path.is_relative_to, self._packages.values()):
                if (other_name := f"{PIPELINE_LABEL}/{path.relative_to(root.parent)}") in self._digests:
                    return other_name
        return name

    def _compare_listing(self, directory: str, entries: dict[str, str]) -> Iterator[tuple[str, str]]:
        """A site may keep its own files at the top level. One that a job uses has a fact of its own."""
        yield from self._find_missing_entries(directory, self._entries.get(directory, set()) - entries.keys())
        for entry, entry_type in entries.items() if directory != PIPELINE_LABEL else ():
            name = f"{directory}/{entry}"
            if (
                entry_type == "f"
                and is_own_name(name)
                and not (name in self._digests or self._is_omitted(name))
            ):
                yield name, _EXTRA

    def _find_missing_entries(self, directory: str, entries: set[str]) -> Iterator[tuple[str, str]]:
        for entry in sorted(entries):
            if not (directory == PIPELINE_LABEL and entry in self._packages):
                yield f"{directory}/{entry}", _MISSING

    def _compare_all_files(self, record_key: bytes) -> Iterator[tuple[str, str]]:
        for name, reason in self._omissions.items():
            if reason == OVER_LIMIT and self._locate_file(name):
                limits = f"{MAX_ENTRY_COUNT:,} files, or {MAX_FILE_BYTES >> 20} MiB without observe = false"
                yield name, f"must match for unobserved jobs, but exceeds submit's limit of {limits}"
            elif reason == PRIVATE and (path := self._locate_file(name)) and path.exists():
                yield name, _PRIVATE
        hasher = None
        for name, digest in self._digests.items():
            if not (path := self._locate_file(name)):
                continue
            if file := self._verified_files.get(name):
                if read_file_version(path) != file.version:
                    yield name, "was rewritten, removed or hard-linked while unobserved jobs ran"
                    continue
                if file.is_settled:
                    continue
            try:
                file = (hasher := hasher or FileHasher()).hash_file(str(path))
            except OSError as error:
                yield (
                    name,
                    _MISSING if isinstance(error, FileNotFoundError) else f"is unreadable ({error.strerror})",
                )
                continue
            if digest in (file.digest, conceal_digest(file.digest, record_key)):
                self._verified_files[name] = file
            else:
                yield name, _describe_difference(file.digest, digest)
        if not (self._worker_files and self._worker_files.is_current()):
            self._worker_files = WorkerFiles(self._spec, self._directory)
        for name in sorted(self._worker_files.names - self._digests.keys()):
            is_unchecked = any(map(self._unchecked.find_pattern, (name, str(self._locate_file(name)))))
            if not (is_unchecked or self._has_omitted_ancestor(name) or self._is_declared(name)):
                yield name, _HIDDEN if is_hidden(name) else _EXTRA

    def _is_declared(self, name: str) -> bool:
        """Whether `code_digest` covers this hidden file. It omits those below a declared directory."""
        lock_files = (stage.environment for stage in self._spec.stages.values() if stage.environment)
        prefixes = (f"{Path(PIPELINE_LABEL, item)}/" for item in (*self._spec.list_files(), *lock_files))
        return is_hidden(name) and any(
            f"{name}/".startswith(prefix) and not is_hidden(name[len(prefix) - 1 :]) for prefix in prefixes
        )

    def _format_problem(self, problems: Iterator[tuple[str, str]]) -> str | None:
        for name, problem in problems:
            return format_name(
                f"the pipeline's file {self._locate_file(name) or name} {problem}; install the files of "
                f"pipeline version {self._version!r}, or submit another version. If results do not depend "
                f"on it, list {name} in unchecked_inputs"
            )
        return None

    def _locate_file(self, name: str) -> Path | None:
        """A worker needs no pipeline directory if its functions are installed."""
        top_name, *other_names = name.removeprefix(PIPELINE_LABEL).lstrip("/").split("/")
        root = self._packages.get(top_name) or (self._directory and self._directory / top_name)
        return root and root.joinpath(*other_names)

    def _is_shadowed(self, recorded_name: str) -> bool:
        label, _, relative_path = recorded_name.partition("/")
        return label == PIPELINE_LABEL and relative_path.partition("/")[0] in self._packages

    def _is_omitted(self, name: str) -> bool:
        return is_hidden(name) or self._has_omitted_ancestor(name)

    def _has_omitted_ancestor(self, name: str) -> bool:
        return any(str(item) in self._omissions for item in (name, *Path(name).parents))


def _describe_difference(digest: str, submitted_digest: str) -> str:
    """The digests let an operator find the submitted copy with `sha256sum`."""
    if submitted_digest.startswith(CONCEALED_PREFIX):  # `digest` may be that of a password.
        return "has other contents (the file is private, so no digest is shown)"
    return f"has other contents (SHA-256 digest {digest[:12]}, submitted {submitted_digest[:12]})"
