"""Builds `submit`'s record of the campaign's directory and of the functions' packages. It parses no code.

Beside a `content` fact for each file, it has an `omitted` fact for each path that it does not describe.
Workers still record such a file if a job reads it, and a release compares it between sites.
"""

import os
import re
import tempfile
import tomllib
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Collection, Iterator
from itertools import islice
from pathlib import Path

from skyledger.pipeline.packages import find_installed_packages
from skyledger.software.context import Context, build_roots
from skyledger.software.digests import FileHasher
from skyledger.software.evaluation import BYTECODE_DIRECTORY, JOB_DIRECTORY_PREFIX
from skyledger.software.privacy import is_owner_only_file, is_private_file
from skyledger.software.records import (
    PIPELINE_LABEL,
    Facts,
    Record,
    conceal_digest,
    is_own_name,
    normalize_own_name,
)
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.directories import RUNTIME_MARKER_NAME, get_cache_directory
from skyledger.system.file_versions import FileVersion, read_file_version

MAX_ENTRY_COUNT = 5_000  # The record is part of the plan, and of each worker's first poll reply.
MAX_FILE_BYTES = 64 << 20
MAX_TOTAL_BYTES = 1 << 30
OMITTED_ASPECT = "omitted"
_WIDE_CONCEALMENT_KEY = ("concealed", "files that are not world-readable")  # See `software.privacy`.
OVER_LIMIT = "over the limit"
PRIVATE = "private"  # It may hold a password, and there was no key to conceal its digest.
# A directory with one of these is a run's output, a registry's state or an environment.
_MARKER_NAMES = (".skyledger-run", RUNTIME_MARKER_NAME, "pyvenv.cfg", "conda-meta")
# Those of a node and of a release have common names, so the start of the file must match too.
_MARKER_TEXTS = {"stamp": b"skyledger-stamp", "release.json": b"skyledger.release"}
_MARKER_TEXT_BYTES = 256
# The hidden files of version control, editors, file systems and skyledger.
_TOOL_NAME = re.compile(
    r"\.(git\w*|hg\w*|svn|idea|vscode|ipynb_checkpoints|\w+_cache|DS_Store|nfs\w+|.*\.sw[a-p]|[_#].*|skyledger.*)"
    rf"|{BYTECODE_DIRECTORY}|{JOB_DIRECTORY_PREFIX}.*"
)
_LOG_SUFFIXES = (".log", ".out", ".err")
_NODE_LOG_START = re.compile(rb'\Z|\{"time": "[^"]+", "level": "\w+", "node": ')  # See `JsonFormatter`.


def record_submitted_files(
    spec: PipelineSpec, directory: Path, code_paths: Collection[Path], key: bytes
) -> bytes:
    """Blocks. Return `PipelineSpec.submitted_files`. `code_paths` are those that `code_digest` covers."""
    if all(stage.is_builtin for stage in spec.stages.values()):
        return b""
    facts = _SubmissionWalk(spec, directory, code_paths, key).collect_facts()
    return Record(facts | ({_WIDE_CONCEALMENT_KEY: ""} if key else {})).encode()


def has_narrow_concealment(submission: Record) -> bool:
    return _WIDE_CONCEALMENT_KEY not in submission.facts


def decode_submission(spec: PipelineSpec) -> Record:
    return Record.decode(spec.submitted_files) if spec.submitted_files else Record({})


def list_visible_files(path: Path, ancestors: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Yield `path`, or a directory's files except hidden ones and bytecode, which vary by machine."""
    if not path.is_dir():
        yield path
    elif (resolved := path.resolve()) not in ancestors:  # A cycle of links repeats files that are listed.
        for child in path.glob("[!.]*"):
            if child.is_file() or (child.is_dir() and child.name != "__pycache__"):
                yield from list_visible_files(child, (*ancestors, resolved))


def is_hidden(name: str) -> bool:
    """Hidden files and bytecode vary by machine."""
    return "/." in name or f"/{BYTECODE_DIRECTORY}/" in f"{name}/"


class _DirectoryWalk(ABC):
    """It is breadth-first, so that a large tree of data does not displace the code beside it."""

    def __init__(self, spec: PipelineSpec, directory: Path | None) -> None:
        all_roots = build_roots(directory, {}, find_installed_packages(spec, directory))
        roots = {label: root for label, root in all_roots.items() if is_own_name(label)}
        stages = [stage for stage in spec.stages.values() if not stage.is_builtin]
        # Nothing else identifies the files of an unobserved stage, so only the operator can exempt one.
        unobserved_stages = [stage for stage in stages if not stage.is_observable]
        self._is_exhaustive = bool(unobserved_stages)
        self._contexts = [
            Context(roots, {}, unchecked=item.unchecked_inputs) for item in unobserved_stages or stages
        ]
        self._pending = deque((label, Path(root), frozenset[Path]()) for label, root in sorted(roots.items()))
        self._facts: Facts = {}
        self._campaign_paths: set[Path] = set()
        self._scratch_directories = {get_cache_directory().resolve(), Path(tempfile.gettempdir()).resolve()}
        self._entry_count = 0

    @abstractmethod
    def _is_skipped(self, entry_name: str) -> bool: ...

    @abstractmethod
    def _add_file(self, name: str, path: Path, status: os.stat_result) -> str | None:
        """Return why `path` is omitted."""

    def collect_facts(self) -> Facts:
        while self._pending:
            name, path, ancestors = self._pending.popleft()
            try:
                reason = self._visit_path(name, path, ancestors)
            except OSError:
                reason = "unreadable"
            if reason:
                self._facts[OMITTED_ASPECT, name] = reason
        return self._facts

    def _visit_path(self, name: str, path: Path, ancestors: frozenset[Path]) -> str | None:
        """Return why `path` is omitted."""
        if all(context.find_unchecked_pattern(name) for context in self._contexts):
            return "unchecked"
        if path.is_dir():
            return self._add_directory(name, path, ancestors)
        if path.resolve() in self._campaign_paths or _is_own_output(status := path.stat()):
            return "not part of the pipeline"
        if not path.is_file():
            return "not a regular file"
        return self._add_file(name, path, status)

    def _add_directory(self, name: str, path: Path, ancestors: frozenset[Path]) -> str | None:
        if (real_path := path.resolve()) in ancestors:
            return "a cycle of links"
        if ancestors and (real_path in self._scratch_directories or self._is_other_directory(path)):
            return "not part of the pipeline"
        remaining_count = MAX_ENTRY_COUNT - self._entry_count
        with os.scandir(path) as entries:
            visible_names = (entry.name for entry in entries if not self._is_skipped(entry.name))
            entry_names = sorted(islice(visible_names, remaining_count + 1))
        if len(entry_names) > remaining_count:
            return OVER_LIMIT
        self._entry_count += len(entry_names)
        for entry_name in entry_names:
            if entry_name.endswith(".toml") and name.startswith(PIPELINE_LABEL):
                self._campaign_paths.update(_list_campaign_paths(path / entry_name))
            if is_own_name(child_name := f"{name}/{entry_name}"):
                self._pending.append((child_name, path / entry_name, ancestors | {real_path}))
        return None

    def _is_other_directory(self, path: Path) -> bool:
        """A pipeline's settings may be beside a cluster file, and only a tracer would record them."""
        names = _MARKER_NAMES if self._is_exhaustive else (*_MARKER_NAMES, "cluster.toml")
        for name, text in _MARKER_TEXTS.items():
            if (path / name).is_file():
                with (path / name).open("rb") as file:
                    if text in file.read(_MARKER_TEXT_BYTES):
                        return True
        return any(os.path.lexists(path / name) for name in names)


class _SubmissionWalk(_DirectoryWalk):
    def __init__(self, spec: PipelineSpec, directory: Path, code_paths: Collection[Path], key: bytes) -> None:
        super().__init__(spec, directory)
        self._key = key
        self._private_digests: set[str] = set()
        self._code_paths = code_paths
        self._hasher = FileHasher()
        self._byte_count = 0

    def collect_facts(self) -> Facts:
        """Workers recognize a concealed file by its contents, so every copy of it is concealed."""
        return {
            key: conceal_digest(value, self._key) if value in self._private_digests else value
            for key, value in super().collect_facts().items()
        }

    def _is_skipped(self, entry_name: str) -> bool:
        return is_hidden(f"/{entry_name}")

    def _add_file(self, name: str, path: Path, status: os.stat_result) -> str | None:
        if name.endswith(_LOG_SUFFIXES) and (not self._is_exhaustive or _is_node_log(path)):
            return "a log"
        if not self._key and is_owner_only_file(status) and path not in self._code_paths:
            return PRIVATE
        max_size = min(MAX_FILE_BYTES, MAX_TOTAL_BYTES - self._byte_count)
        if not self._is_exhaustive and status.st_size > max_size:
            return OVER_LIMIT
        self._byte_count += status.st_size
        self._facts["content", name] = digest = self._hasher.hash_file(str(path)).digest
        if self._key and is_private_file(status, str(path)):
            self._private_digests.add(digest)
        return None


class WorkerFiles(_DirectoryWalk):
    """The files, hidden ones included, that an unobserved job could read among a worker's pipeline files."""

    def __init__(self, spec: PipelineSpec, directory: Path | None) -> None:
        """Blocks."""
        super().__init__(spec, directory)
        self._directory_versions: dict[Path, FileVersion | None] = {}
        self.names = {
            normalize_own_name(name)
            for (aspect, name), value in self.collect_facts().items()
            if aspect == "content" or value == OVER_LIMIT
        }

    def is_current(self) -> bool:
        return all(read_file_version(path) == version for path, version in self._directory_versions.items())

    def _is_skipped(self, entry_name: str) -> bool:
        return bool(_TOOL_NAME.fullmatch(entry_name))

    def _add_directory(self, name: str, path: Path, ancestors: frozenset[Path]) -> str | None:
        version = read_file_version(path)
        if (reason := super()._add_directory(name, path, ancestors)) in (None, OVER_LIMIT):
            self._directory_versions[path] = version
        return reason

    def _add_file(self, name: str, path: Path, status: os.stat_result) -> str | None:
        if name.endswith(_LOG_SUFFIXES):  # A batch system writes one for each pilot.
            return "a log"
        self._facts["content", name] = ""
        return None


def _list_campaign_paths(path: Path) -> list[Path]:
    """Return `path` if it is a cluster file, or a campaign file with its tables, which the plan has."""
    try:
        document = tomllib.loads(path.read_text("utf-8-sig")) if path.is_file() else {}
    except (OSError, ValueError):
        return []
    if not (path.name == "cluster.toml" or {"pipeline", "exposures"} <= document.keys()):
        return []
    sections = (document.get(key) for key in ("exposures", "camera"))
    names = [section.get("path") for section in sections if isinstance(section, dict)]
    return [path.resolve(), *((path.parent / name).resolve() for name in names if isinstance(name, str))]


def _is_node_log(path: Path) -> bool:
    """A node that has just started has an empty log."""
    with path.open("rb") as file:
        return bool(_NODE_LOG_START.match(file.read(_MARKER_TEXT_BYTES)))


def _is_own_output(status: os.stat_result) -> bool:
    """Whether this process's stdout or stderr is redirected to the file."""
    return any(
        os.path.exists(path) and os.path.samestat(status, os.stat(path))
        for path in ("/dev/fd/1", "/dev/fd/2")
    )
