"""Lets a `.pyc` stand for its source, unless it may be stale."""

import os
import re
import struct
from collections.abc import Callable

from skyledger.software.collection import FactCollector
from skyledger.software.context import Context
from skyledger.software.digests import BYTECODE_HEADER_BYTES
from skyledger.software.evaluation import BYTECODE_DIRECTORY, CACHE_FILE_NAME, is_bytecode_directory
from skyledger.software.recent import RecentSet
from skyledger.software.records import MAX_FACT_COUNT
from skyledger.system.file_versions import FileVersion

_BYTECODE_NAME = re.compile(r"(.+?)\.[\w-]+(?:\.opt-\d)?\.pyc")
_HEADER = struct.Struct("<4xIII")  # The flags, then the source's mtime in seconds and its size.
_CHECKED_HASH_FLAGS = 3  # Python itself compares the source's hash (PEP 552).
_UINT32_MASK = 0xFFFFFFFF


class BytecodeRule:
    """Whether a cache exists depends on which job came first, so its files are otherwise no facts."""

    def __init__(self, context: Context, get_collector: Callable[[], FactCollector]) -> None:
        prefix = context.variables.get("PYTHONPYCACHEPREFIX", "")
        self._cache_prefixes = (f"{os.path.normpath(prefix)}/",) if prefix.startswith("/") else ()
        self._cache_directories = RecentSet[str](MAX_FACT_COUNT)  # Python creates the missing ones.
        self._get_collector = get_collector
        self._sources: dict[int, tuple[str, FileVersion]] = {}  # Each thread's latest `stat` of a `.py`.

    def is_in_cache(self, path: str) -> bool:
        """`__pycache__` and the directory of `PYTHONPYCACHEPREFIX` may also hold data."""
        if f"/{BYTECODE_DIRECTORY}/" in path:
            return bool(CACHE_FILE_NAME.search(path))
        return is_bytecode_directory(path) or (
            f"{path}/".startswith(self._cache_prefixes)
            and (path in self._cache_directories or bool(CACHE_FILE_NAME.search(path)))
        )

    def note_source(self, pid: int, path: str, version: FileVersion) -> None:
        self._sources[pid] = path, version

    def note_exit(self, pid: int) -> None:
        self._sources.pop(pid, None)

    def record_read(self, pid: int, path: str, descriptor_path: str | None) -> None:
        """The importer calls `stat` on a source, and then opens its bytecode. None means that this failed."""
        if not (match := _BYTECODE_NAME.fullmatch(os.path.basename(path))):
            if descriptor_path and path.endswith(".pyc"):  # No importer has chosen it.
                self._get_collector().add_bytecode(path, descriptor_path)
            return
        directory = path
        while self._cache_prefixes and (directory := directory.rpartition("/")[0]):
            self._cache_directories.add(directory)
        collector = self._get_collector()
        source_path, version = self._sources.pop(pid, ("", None))
        if version is None or os.path.basename(source_path) != f"{match[1]}.py":
            if descriptor_path:
                collector.add_bytecode(path, descriptor_path)
            return
        collector.add_role(source_path, "module")
        if not (descriptor_path and collector.get_name(source_path)):
            return
        with open(descriptor_path, "rb", buffering=0) as file:
            flags, *source_fields = _HEADER.unpack(file.read(BYTECODE_HEADER_BYTES).ljust(_HEADER.size))
            status = os.fstat(file.fileno())
        written_at_ns = min(status.st_mtime_ns, status.st_ctime_ns)  # A copy keeps only the mtime.
        size, _, modified_at_ns, changed_at_ns = version
        if not flags and source_fields != [modified_at_ns // 10**9 & _UINT32_MASK, size & _UINT32_MASK]:
            return  # Python rejects the bytecode, and opens the source.
        try:
            source = collector.add_contents([source_path, os.path.realpath(source_path)], source_path)
        except FileNotFoundError:
            source = None
        if source is None or source.version != version:
            collector.note_change(source_path)
        may_be_stale = flags != _CHECKED_HASH_FLAGS if flags else changed_at_ns >= written_at_ns
        if may_be_stale:
            collector.add_bytecode(path, descriptor_path, *([source_path] if source else []))
