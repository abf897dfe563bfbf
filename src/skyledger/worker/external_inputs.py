"""Hashes the files that a stage declares in `external_inputs`, and checks them before and after each call."""

import asyncio
import hashlib
import io
import os
import stat
import threading
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache

from skyledger.formats.external import compute_file_key, normalize_path
from skyledger.pipeline.external import MissingValueError, get_job_value, list_copy_paths
from skyledger.pipeline.jobs import Batch
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import ExternalFile
from skyledger.software.records import format_name
from skyledger.system.file_versions import FileVersion, get_file_version, is_in_image, track_mapped_writes
from skyledger.system.process import count_cores
from skyledger.worker.calls import JobGroup, ResultsCallback, SlotCall
from skyledger.worker.failures import InfrastructureError, ProcessError
from skyledger.worker.input_changes import PathSnapshot
from skyledger.worker.observers import get_observations
from skyledger.worker.results import Results

MAX_CACHED_DIGESTS = 65_536
NO_SIGNATURE = 0  # The file can change and keep its version, so it is always read again.


InputStates = dict[str, tuple[bytes, tuple[int, ...]]]  # By path: its digest, and `change_times_ns`.


class HashedFile(NamedTuple):
    record: ExternalFile
    signature: FileVersion


@dataclass(slots=True)
class _CacheEntry:
    lock: threading.Lock = field(default_factory=threading.Lock)
    digest: bytes | None = None
    is_tracked: bool = False  # Whether any change of the file changes its signature.


class _ObservedFile(io.FileIO):
    def __init__(self, path: str, on_read: Callable[[], None]) -> None:
        super().__init__(path)
        self._on_read = on_read

    def readinto(self, buffer: Any) -> int:
        self._on_read()
        return super().readinto(buffer)


class FileHasher:
    """Reads a file that many jobs share once, for as long as it is unchanged. It is thread-safe."""

    def __init__(self) -> None:
        # With a separate executor, a slow filesystem cannot delay the worker's reports.
        self.executor = ThreadPoolExecutor(count_cores(), "external-inputs")
        self._entries: LRUCache[tuple[str, FileVersion], _CacheEntry] = LRUCache(MAX_CACHED_DIGESTS)
        self._lock = threading.Lock()
        self.operation_count = 0  # It stops changing if a mount hangs.

    def hash_job_files(self, batch: Batch, index: int) -> dict[str, HashedFile] | ProcessError:
        """Blocks. Return the job's files by name, or the error that fails its attempt."""
        files = {}
        try:
            job = batch[index]
            for name, path in job.external_inputs.items():
                key = compute_file_key(list_copy_paths(batch.external_input_specs[name], job))
                files[name] = self.hash_file(path, key)
                if column := batch.external_input_specs[name].sha256_column:
                    _check_digest(files[name].record, column, get_job_value(job, f"row.{column}"))
        except MissingValueError as error:
            return ProcessError(f"external_inputs: {error}")
        except (OSError, ValueError) as error:
            return ProcessError(f"external_inputs.{name}: {error}")
        return files

    def has_contents(self, path: str, recorded: ExternalFile) -> bool:
        """Blocks. The file is read only if it has the recorded size and another signature."""
        self._count_operation()
        signature = _read_signature(path)
        return signature[0] == recorded.size and (
            (_hash_signature(signature) == recorded.signature and not is_in_image(os.stat(path)))
            or self.hash_file(path).record.sha256 == recorded.sha256
        )

    def has_conflicting_target(self, path: str, recorded: ExternalFile) -> bool:
        """Blocks. Return whether `path` no longer links to the recorded target, which has other contents.

        A reused row keeps its target, so the release would compare it with that file's readers.
        """
        if recorded.target is None or recorded.target == _find_target(path):
            return False
        try:
            return not self.has_contents(recorded.target, recorded)
        except (OSError, ValueError):  # No job can read it either.
            return False

    def find_change(self, files: Mapping[str, HashedFile]) -> ProcessError | None:
        """Blocks."""
        for name, (record, signature) in files.items():
            try:
                # `PathSnapshot` decides what another ctime means.
                if _read_signature(record.path)[:-1] != signature[:-1] or (
                    record.signature == NO_SIGNATURE and not self.has_contents(record.path, record)
                ):
                    raise ValueError(f"{record.path} changed while the job ran")
            except (OSError, ValueError) as error:
                return ProcessError(f"external_inputs.{name}: {error}")
        return None

    def _count_operation(self) -> None:
        self.operation_count += 1

    def hash_file(self, path: str, key: bytes | None = None) -> HashedFile:
        signature, target = _read_signature(path), _find_target(path)
        with self._lock:
            entry = self._entries.setdefault((path, signature), _CacheEntry())
        with entry.lock:
            if entry.digest is None or not entry.is_tracked:
                with _ObservedFile(path, self._count_operation) as file:
                    is_tracked = track_mapped_writes(file.fileno()) and not is_in_image(os.stat(path))
                    entry.digest, entry.is_tracked = hashlib.file_digest(file, "sha256").digest(), is_tracked
            signature_hash = _hash_signature(signature) if entry.is_tracked else NO_SIGNATURE
            record = ExternalFile(path, entry.digest, signature[0], signature_hash, key, target)
            return HashedFile(record, signature)


class CheckedCall(SlotCall):
    """Runs the call that `create_call` returns, for jobs whose external inputs are as declared."""

    group: JobGroup

    def __init__(
        self,
        group: JobGroup,
        hasher: FileHasher,
        create_call: Callable[[InputStates, ResultsCallback], SlotCall],
        on_results: ResultsCallback,
    ) -> None:
        super().__init__(group, on_results)
        self._hasher = hasher
        self._create_call = create_call
        self._files: dict[int, dict[str, HashedFile]] = {}  # By a job's index in the lease.
        self._snapshots: dict[str, PathSnapshot] = {}  # By path.

    async def run(self) -> list[IntArray]:
        loop, executor = asyncio.get_running_loop(), self._hasher.executor
        if errors := await loop.run_in_executor(executor, self._hash_files):
            rows = np.array(list(errors))
            failures = self._converter.convert_job_results(self.group.indexes[rows], list(errors.values()))
            self._emit_results(rows, failures)
            return self.list_pending_jobs()
        unchecked: asyncio.Queue[Results | None] = asyncio.Queue()  # At most one item for each job.
        states = {
            record.path: (record.sha256, self._snapshots[record.path].change_times_ns)
            for files in self._files.values()
            for record, _ in files.values()
        }
        call = asyncio.create_task(self._create_call(states, unchecked.put_nowait).run())
        call.add_done_callback(lambda _: unchecked.put_nowait(None))
        try:
            while results := await unchecked.get():
                await loop.run_in_executor(executor, self._record_files, results)
                self._emit_results(np.flatnonzero(np.isin(self.group.indexes, results.indexes)), results)
        finally:
            call.cancel()
            await asyncio.wait([call])
        return call.result()

    def _hash_files(self) -> dict[int, ProcessError]:
        """Return the errors by row."""
        errors = {}
        for row, index in enumerate(self.group.indexes.tolist()):
            if isinstance(files := self._hasher.hash_job_files(self.group.batch, index), ProcessError):
                errors[row] = files
                continue
            self._files[index] = files
            for name, (record, _) in files.items():
                try:
                    self._snapshots[record.path] = self._snapshots.get(record.path) or PathSnapshot(
                        record.path
                    )
                except OSError as error:
                    errors[row] = ProcessError(f"external_inputs.{name}: {error}")
        return errors

    def _record_files(self, results: Results) -> None:
        records, layers = self.group.lease.provenance["external_inputs"], get_observations(results)
        has_hard_link = any(layer.has_hard_link for layer in layers) if layers else None
        for row, index in enumerate(results.indexes.tolist()):
            records[index] = {name: file.record for name, file in self._files[index].items()}
            if not (error := self._hasher.find_change(self._files[index])):
                self._check_snapshots(self._files[index], has_hard_link)
            elif row not in results.failures:
                results.exclusions.pop(row, None)
                results.leaves.pop(row, None)
                results.add_error(row, error)

    def _check_snapshots(self, files: Mapping[str, HashedFile], has_hard_link: bool | None) -> None:
        """Raises `InfrastructureError`, since the next attempt will find the files as they were."""
        for name, (record, _) in files.items():
            if path := self._snapshots[record.path].find_restored_path(has_hard_link):
                raise InfrastructureError(
                    f"attempts were discarded, because {format_name(path)} was renamed, restored, "
                    f"hard-linked or given another mode while they used external_inputs.{name}"
                )


def _read_signature(path: str) -> FileVersion:
    if not os.path.isabs(path):
        raise ValueError(f"{path!r} is not an absolute path")
    status = os.stat(path)
    if not stat.S_ISREG(status.st_mode):
        raise ValueError(f"{path} is not a regular file")
    return get_file_version(status)


def _find_target(path: str) -> str | None:
    target = os.fsencode(os.path.realpath(path)).decode(errors="backslashreplace")  # Rows store UTF-8.
    return None if target == normalize_path(path) else target


def _hash_signature(signature: FileVersion) -> int:
    return int.from_bytes(hashlib.sha256(repr(signature).encode()).digest()[:7])


def _check_digest(file: ExternalFile, column: str, value: object) -> None:
    expected = value.hex() if isinstance(value, bytes) else str(value).strip().lower().removeprefix("sha256:")
    if file.sha256.hex() != expected:
        raise ValueError(
            f"{file.path} has SHA-256 {file.sha256.hex()}, "
            f"but column {column!r} of the exposure table has {expected}"
        )
