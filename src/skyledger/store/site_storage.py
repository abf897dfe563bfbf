"""A site's files on its shared filesystem or S3 bucket, as its stores and workers access them (R16)."""

import asyncio
import errno
import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar, cast

from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.filesystem import SharedBlobStore, is_abandoned_temporary
from skyledger.blobs.interface import ExpiringDeletions, ThrottledError
from skyledger.config.storage import parse_storage_url
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import NO_BLOCK, FileRef
from skyledger.protocol.site_storage import GenerationChange, Probe, StorageAddress, format_adoption
from skyledger.protocol.storage import BlockKey
from skyledger.store.container import Container, CorruptFileError
from skyledger.store.layout import (
    FILES_DIRECTORY,
    format_path,
    format_staged_deletion,
    parse_name,
    parse_staged_deletion,
)
from skyledger.store.stored_files import StoredFiles
from skyledger.system.disk import Buffer
from skyledger.system.mounts import find_missing_mount, is_on_network_filesystem

ResultT = TypeVar("ResultT")

MARKER_NAME = "marker"
MARKER_TEXT = b"skyledger uses this directory only while this file exists.\n"
MAX_MARKER_BYTES = 256
LOCAL_FLAG_NAME = "skyledger-local"  # States that the directory is meant to be on a local filesystem.
GENERATION_FILE_COUNT = 256  # Used in rotation, so that a delayed write does not replace the latest.
PROBE_DIRECTORY = "probes"
PROBE_BYTES = 4096  # A smaller file may fit its inode, and so be written on a full filesystem.
THREAD_COUNT = 32  # For reads, and as many for writes.
THROTTLED_RETRY_S = 1.0
_PROBE_VALUE = struct.Struct("<QQ")


@contextmanager
def report_throttling(url: str) -> Iterator[None]:
    try:
        yield
    except ThrottledError as error:
        message = f"{url} is overloaded: {error.strerror}"
        raise RpcError(ErrorCode.OVERLOADED, message, retry_after_s=THROTTLED_RETRY_S) from error


def _build_generation_probes(generation: int) -> list[Probe]:
    """Either file suffices, because the next generation is written only where the recorded one is read."""
    name = f"generation-{generation % GENERATION_FILE_COUNT}"
    return [Probe(name, 0, generation), Probe(f"{name}.copy", 0, generation)]


def _check_mounted(directory: Path, *, shares_host: bool) -> None:
    if mount_point := find_missing_mount(directory):
        raise OSError(errno.ENODEV, f"{mount_point} is not mounted, although /etc/fstab lists it")
    if not shares_host or not directory.is_dir() or is_on_network_filesystem(directory):
        return
    if not (flag_path := directory / LOCAL_FLAG_NAME).exists():
        raise OSError(
            errno.ENODEV,
            f"all stores share one host, on which {directory} is a local directory, so it may be an "
            f"unmounted mount point; mount the filesystem, or create {flag_path} if the directory is correct",
        )


class SiteStorage(StoredFiles):
    """The constructor and every method but the `start_*` ones block."""

    def __init__(self, address: StorageAddress, max_retry_delay_s: float) -> None:
        super().__init__(
            open_blob_store(address.url, 2 * THREAD_COUNT, max_retry_delay_s),
            lambda file: format_path(file, self._format_directory((file.campaign, file.block))),
        )
        self.address = address
        self.can_stage_deletions = isinstance(self._blobs, SharedBlobStore)  # S3 has no rename.
        self.cache_lifetime_s = self._blobs.cache_lifetime_s
        self.marker_key = f"{address.prefix}/{MARKER_NAME}"
        self._files_directory = f"{address.prefix}/{FILES_DIRECTORY}"
        self._probe_directory = f"{address.prefix}/{PROBE_DIRECTORY}"
        # Hung storage must not exhaust the process's default executor, and slow writes must not delay reads.
        self._read_executor = ThreadPoolExecutor(THREAD_COUNT, "storage-read")
        self._write_executor = ThreadPoolExecutor(THREAD_COUNT, "storage-write")
        self._deletion_executor = ThreadPoolExecutor(THREAD_COUNT, "storage-deletion")

    def start_read(self, function: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
        return asyncio.get_running_loop().run_in_executor(self._read_executor, function)

    def start_write(self, function: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
        return asyncio.get_running_loop().run_in_executor(self._write_executor, function)

    def start_deletion(self, function: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
        """A deletion that waited for slow uploads would expire."""
        return asyncio.get_running_loop().run_in_executor(self._deletion_executor, function)

    def _format_directory(self, block: BlockKey) -> str:
        return f"{self._files_directory}/{block[0]}/{block[1]}"

    def get_free_bytes(self) -> int | None:
        return self._blobs.get_free_bytes()

    def check_marker(self) -> None:
        """Without the marker, this may be an empty mount point, where every file would seem lost."""
        try:
            self._blobs.open_blob(self.marker_key).close()
        except FileNotFoundError:
            raise FileNotFoundError(errno.ENOENT, f"{self.marker_key} is missing") from None

    def create_marker(self, store: str, witnesses: Iterable[str], *, shares_host: bool = False) -> None:
        """Refuse until a probe of one of `witnesses` is visible: the path may be local to this host.

        With `shares_host`, the witnesses run on this host, and would see an unmounted mount point too.
        """
        location = parse_storage_url(self.address.url)
        if not location.bucket:
            _check_mounted(Path("/", location.path), shares_host=shares_host)
        self.write_probe(Probe(store, 0, 0))
        if set(self._blobs.list_names(self._probe_directory)).isdisjoint(witnesses):
            raise OSError(errno.ENODEV, "no other store has written to it yet, so it may not be shared")
        self._blobs.put_blob(self.marker_key, [MARKER_TEXT], len(MARKER_TEXT))

    def write_probe(self, probe: Probe) -> None:
        contents = _PROBE_VALUE.pack(probe.nonce, probe.sequence).ljust(PROBE_BYTES)
        self._blobs.put_blob(f"{self._probe_directory}/{probe.store}", [contents], PROBE_BYTES)

    def delete_old_probes(self, store: str) -> None:
        self._blobs.delete_old_versions(f"{self._probe_directory}/{store}")

    def has_probe(self, probe: Probe) -> bool:
        """Return whether this host reads `probe`, or a later one of the same process."""
        try:
            with closing(self._blobs.open_blob(f"{self._probe_directory}/{probe.store}")) as blob:
                contents = blob.read(0, _PROBE_VALUE.size)
        except FileNotFoundError:
            self.check_marker()
            return False
        nonce, sequence = _PROBE_VALUE.unpack(contents.ljust(_PROBE_VALUE.size))
        return bool(nonce == probe.nonce and sequence >= probe.sequence)

    def find_generation_failure(self, generation: int) -> str | None:
        """R16.5: return why this may be another copy, unless an operator has adopted it in the marker.

        The adoption names the generation, so that a copy of that marker is invalid after the next one.
        """
        if not generation:  # Otherwise the first generation could be written to a bare mount point.
            self.check_marker()
            return None
        if self._has_generation(generation):
            return None
        adoption = format_adoption(generation)
        with closing(self._blobs.open_blob(self.marker_key)) as blob:
            if blob.read(0, MAX_MARKER_BYTES).decode("utf-8-sig", "replace").split() == adoption.split():
                return None
        return (
            f"{self.address.url} lacks the latest generation, which the registry has recorded, so it may be "
            "an old copy"
        )

    def _has_generation(self, generation: int) -> bool:
        first, second = _build_generation_probes(generation)
        try:
            if self.has_probe(first):
                return True
        except OSError:
            if not self.has_probe(second):
                raise
            return True
        return self.has_probe(second)

    def write_generation(self, change: GenerationChange) -> None:
        probes = _build_generation_probes(change.following)
        if probes[0].store == _build_generation_probes(change.previous)[0].store and change.previous:
            raise OSError(errno.EEXIST, f"{probes[0].store} holds the recorded generation")
        for probe in probes:
            # A delayed write may replace one file of a later generation, so the other must remain.
            try:
                if self.has_probe(Probe(probe.store, probe.nonce, probe.sequence + 1)):
                    continue
            except OSError:  # R22: it may hold a later generation. The other file, or the next, suffices.
                continue
            self.write_probe(probe)
            with suppress(OSError):  # The stores' own probes report a missing permission.
                self.delete_old_probes(probe.store)

    def has_files(self, files: Iterable[FileRef]) -> bool:
        if all(map(self._has_file, files)):
            return True
        self.check_marker()
        return False

    def _has_file(self, file: FileRef) -> bool:
        try:
            with closing(self._blobs.open_blob(self._format_key(file))) as blob:
                Container(blob, file).verify_size()
        except FileNotFoundError:  # A search before the write may have cached this result (R16.2).
            self.check_marker()
            return self._blobs.has_blob(self._format_key(file))
        except CorruptFileError:
            return False
        return True

    def put_container(self, file: FileRef, parts: Iterable[Buffer], size: int) -> None:
        self._blobs.put_blob(self._format_key(file), parts, size)

    def sync_files(self, files: Sequence[FileRef]) -> None:
        self._blobs.sync_blobs(map(self._format_key, files))

    def list_blocks(self) -> list[BlockKey]:
        return [
            (campaign, int(name))
            for campaign in self._blobs.list_names(self._files_directory)
            for name in self._blobs.list_names(f"{self._files_directory}/{campaign}")
            if name.isdecimal() or name == str(NO_BLOCK)
        ]

    def scan_block(self, block: BlockKey) -> list[FileRef]:
        """Return the files of `block`. Delete what crashed writers have left, and undo staged deletions."""
        directory = self._format_directory(block)
        files: dict[FileRef | None, None] = {}
        for name in self._blobs.list_names(directory):
            if is_abandoned_temporary(name):
                self._blobs.delete_blob(f"{directory}/{name}")
            elif file := parse_staged_deletion(name):  # Its store may have crashed, or have undone facts.
                self._rename_blob(f"{directory}/{name}", format_path(file, directory))
                files[file] = None
            else:
                files[parse_name(name)] = None
        return [file for file in files if file and (file.campaign, file.block) == block]

    def fetch_deletion_deadline(self) -> float:
        """This and `delete_file` replace the staged deletion unless `can_stage_deletions`."""
        return cast(ExpiringDeletions, self._blobs).fetch_deadline(self.marker_key)

    def delete_file(self, deadline: float, file: FileRef) -> None:
        cast(ExpiringDeletions, self._blobs).delete_blob(self._format_key(file), deadline)

    def stage_deletion(self, nonce: int, file: FileRef) -> None:
        """Give `file` a name that no other batch of deletions has, and to which nothing else writes."""
        self._rename_blob(key := self._format_key(file), format_staged_deletion(key, nonce))

    def commit_deletion(self, nonce: int, file: FileRef) -> None:
        self._blobs.delete_blob(format_staged_deletion(self._format_key(file), nonce))

    def abort_deletion(self, nonce: int, file: FileRef) -> None:
        self._rename_blob(format_staged_deletion(key := self._format_key(file), nonce), key)

    def _rename_blob(self, source: str, target: str) -> None:
        if isinstance(self._blobs, SharedBlobStore):
            self._blobs.rename_blob(source, target)
