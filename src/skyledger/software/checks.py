"""The check before a completion, and the record of an attempt whose facts come from several observations."""

import functools
import hashlib
import os
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from typing import NamedTuple

from skyledger.software.aliases import build_alias_facts, build_staged_facts
from skyledger.software.concealment import ValueConcealer
from skyledger.software.context import Context
from skyledger.software.databases import is_empty_log
from skyledger.software.digests import ANY_LINK_COUNT, FileHasher, HashedFile
from skyledger.software.markers import list_polled_names
from skyledger.software.observations import Observation, add_facts
from skyledger.software.recent import RecentSet
from skyledger.software.records import (
    LOCATION_KEY,
    MAX_FACT_COUNT,
    PIPELINE_LABEL,
    Facts,
    Record,
    build_record,
    format_name,
    is_own_name,
)
from skyledger.system.file_versions import get_file_version
from skyledger.system.mounts import list_immutable_devices, list_network_devices

# A closed file cannot affect a job any more. Its check only notices that the process is outdated.
CLOSED_FILES_INTERVAL_NS = 1_000_000_000
CLOSED_FILES_PER_INTERVAL = 200  # More files are checked less often, which bounds the cost to about 0.1%.
MOUNT_TABLE_INTERVAL_S = 60
MAX_CACHED_RECORD_COUNT = 32
MAX_POLLED_NAME_COUNT = 4096
MAX_SEARCHED_BYTES = 1 << 20  # Of each of the pipeline's own files.


class _Layer(NamedTuple):
    """The files of an observation that has passed its first check."""

    open_files: dict[str, HashedFile]
    closed_files: dict[str, HashedFile]
    closed_files_key: bytes  # Equal for the workers of a machine that have imported the same files.


class _MergedFacts(NamedTuple):
    record: Record
    changed_names: list[str]


class AttemptChecker:
    """It is thread-safe. Pass the same `Observation` objects for what several attempts share."""

    def __init__(self, context: Context, is_submitted: Callable[[str], bool] = lambda _: False) -> None:
        self._context = context
        self._concealer = ValueConcealer(context, is_submitted)
        self._hasher = FileHasher()
        self._has_pipeline_path = functools.lru_cache(MAX_FACT_COUNT)(self._search_own_file)
        self._lock = threading.Lock()
        self._layers = weakref.WeakKeyDictionary[Observation, _Layer]()
        self._merged_facts: dict[tuple[bytes, ...], _MergedFacts] = {}
        self._polled_names = RecentSet[str](MAX_POLLED_NAME_COUNT)  # Of discarded attempts. See `markers`.

    def find_changed_path(self, layers: Sequence[Observation]) -> str | None:
        """Blocks. No program can set a ctime, so an overwrite that was reverted shows too."""
        names = [
            *self._merge_facts(layers).changed_names,
            *(n for item in layers for n in item.changed_names),
        ]
        if names:
            return format_name(self._context.expand_label(min(names)))
        path = next(filter(None, map(self._check_observation, layers)), None)
        return path and format_name(path)

    def build_record(self, layers: Sequence[Observation]) -> Record:
        return self._merge_facts(layers).record

    def _merge_facts(self, layers: Sequence[Observation]) -> _MergedFacts:
        key = tuple(item.facts_digest for item in layers if item.facts)
        with self._lock:
            merged = self._merged_facts.pop(key, None)
            if merged is None:
                facts: Facts = dict(self._context.declared_facts)
                changed_names = [name for item in layers for name in add_facts(facts, item.facts)]
                for name in list_polled_names(facts):
                    self._polled_names.add(name)
                    self._merged_facts.clear()
                facts |= {
                    ("polled", name): "" for name in self._polled_names if facts.get(("size", name)) == "0"
                }
                facts |= build_alias_facts(facts, self._context) | self._build_location_facts(facts)
                facts |= build_staged_facts(facts, self._context)
                merged = _MergedFacts(build_record(self._concealer.conceal_values(facts)), changed_names)
            self._merged_facts[key] = merged
            if len(self._merged_facts) > MAX_CACHED_RECORD_COUNT:
                del self._merged_facts[next(iter(self._merged_facts))]
        return merged

    def _build_location_facts(self, facts: Facts) -> Facts:
        """A job whose script has the pipeline's absolute path reads that directory even after a move."""
        files = [(name, value) for (aspect, name), value in facts.items() if aspect == "content"]
        is_fixed = any(self._has_pipeline_path(*file) for file in files if is_own_name(file[0]))
        return {LOCATION_KEY: self._context.hash_pipeline_path()} if is_fixed else {}

    def _search_own_file(self, name: str, _digest: str) -> bool:
        try:
            with open(self._context.expand_label(name), "rb") as file:
                text = os.fsdecode(file.read(MAX_SEARCHED_BYTES))
        except OSError:
            return False
        root = self._context.roots.get(PIPELINE_LABEL)
        return root is not None and any(path in text for path in (root, os.path.realpath(root)))

    def _check_observation(self, observation: Observation) -> str | None:
        if path := next((item for item in observation.empty_log_paths if not is_empty_log(item)), None):
            return path
        if not observation.read_files:
            return None
        if (layer := self._layers.get(observation)) is None:
            layer = self._split_files(observation)
            if path := self._check_files(layer.open_files) or self._check_files(layer.closed_files):
                return path
            self._layers[observation] = layer
            return None
        return self._check_files(layer.open_files) or self._check_closed_files(layer)

    def _split_files(self, observation: Observation) -> _Layer:
        immutable_devices, _ = _read_devices(time.monotonic() // MOUNT_TABLE_INTERVAL_S)
        open_paths, open_files, closed_files = observation.open_paths, {}, {}
        for path, file in observation.read_files.items():
            is_open = open_paths is None or path in open_paths
            if (is_open and file.device not in immutable_devices) or is_own_name(
                self._context.label_path(path)
            ):
                open_files[path] = file
            elif file.device not in immutable_devices:
                closed_files[path] = file
        versions = sorted((path, file.version) for path, file in closed_files.items())
        return _Layer(open_files, closed_files, hashlib.sha256(ascii(versions).encode()).digest())

    def _check_closed_files(self, layer: _Layer) -> str | None:
        table, now_ns = self._hasher.table, time.monotonic_ns()
        checked_at_ns = int.from_bytes(table.read_value(layer.closed_files_key) or b"")
        interval_ns = CLOSED_FILES_INTERVAL_NS * max(1, len(layer.closed_files) // CLOSED_FILES_PER_INTERVAL)
        if not layer.closed_files or 0 <= now_ns - checked_at_ns < interval_ns:
            return None
        if not (path := self._check_files(layer.closed_files)):
            table.write_value(layer.closed_files_key, now_ns.to_bytes(32))
        return path

    def _check_files(self, files: dict[str, HashedFile]) -> str | None:
        _, network_devices = _read_devices(time.monotonic() // MOUNT_TABLE_INTERVAL_S)
        for path, file in files.items():
            try:
                if file.is_settled:
                    version = get_file_version(_read_status(path, file.device in network_devices))
                    if version == file.version:
                        continue
                    if version[:3] != file.version[:3]:  # More than its ctime has changed.
                        return path
                if not _is_unchanged(file, current_file := self._hasher.hash_file(path)):
                    return path
                is_linked = file.link_count == ANY_LINK_COUNT
                files[path] = current_file._replace(link_count=ANY_LINK_COUNT) if is_linked else current_file
            except OSError:
                return path
        return None


def _is_unchanged(file: HashedFile, current_file: HashedFile) -> bool:
    """A new or removed hard link explains another ctime, as when conda builds an environment."""
    has_other_links = (
        current_file.link_count != file.link_count and current_file.version[:3] == file.version[:3]
    )
    return current_file.digest == file.digest and (current_file.version == file.version or has_other_links)


def _read_status(path: str, is_remote: bool) -> os.stat_result:
    """Only opening a file makes an NFS client revalidate its cached attributes."""
    if not is_remote:
        return os.stat(path)
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        return os.fstat(descriptor)
    finally:
        os.close(descriptor)


@functools.lru_cache(1)
def _read_devices(_period: float) -> tuple[set[int], set[int]]:
    return list_immutable_devices(), list_network_devices()
