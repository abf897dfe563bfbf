"""A site's files on its shared filesystem or S3 bucket, as its stores and workers access them (R16)."""

import asyncio
import errno
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.filesystem import is_abandoned_temporary
from skyledger.protocol.files import NO_BLOCK, FileRef
from skyledger.protocol.storage import BlockKey
from skyledger.protocol.store import StorageAddress
from skyledger.store.layout import FILES_DIRECTORY, QUARANTINE_DIRECTORY, format_path, parse_name
from skyledger.store.stored_files import StoredFiles
from skyledger.system.disk import Buffer

ResultT = TypeVar("ResultT")

MARKER_NAME = "marker"
MARKER_TEXT = b"skyledger uses this directory only while this file exists.\n"  # Nothing reads it.
PROBE_DIRECTORY = "probes"
PROBE_BYTES = 4096


class SiteStorage(StoredFiles):
    """The constructor and every method but `start_call` block."""

    def __init__(self, address: StorageAddress, thread_count: int) -> None:
        super().__init__(
            open_blob_store(address.url, thread_count),
            lambda file: format_path(file, self._format_directory((file.campaign, file.block))),
            f"{address.prefix}/{QUARANTINE_DIRECTORY}",
        )
        self.address = address
        self.cache_lifetime_s = self._blobs.cache_lifetime_s
        self._marker_key = f"{address.prefix}/{MARKER_NAME}"
        self._files_directory = f"{address.prefix}/{FILES_DIRECTORY}"
        self._executor = ThreadPoolExecutor(thread_count, "site-storage")

    def start_call(self, function: Callable[[], ResultT]) -> asyncio.Future[ResultT]:
        """Use separate threads, so that hung storage cannot exhaust the process's default executor."""
        return asyncio.get_running_loop().run_in_executor(self._executor, function)

    def _format_directory(self, block: BlockKey) -> str:
        return f"{self._files_directory}/{block[0]}/{block[1]}"

    def check_marker(self) -> None:
        """Without the marker, this may be an empty mount point, where every file would seem lost."""
        try:
            self._blobs.open_blob(self._marker_key).close()
        except FileNotFoundError:
            raise FileNotFoundError(errno.ENOENT, f"{self._marker_key} is missing") from None

    def create_marker(self, store: str, witnesses: Iterable[str]) -> None:
        """Refuse until a probe of one of `witnesses` is visible: the path may be local to this host."""
        self.probe_writes(store)
        if set(self._blobs.list_names(f"{self.address.prefix}/{PROBE_DIRECTORY}")).isdisjoint(witnesses):
            raise OSError(errno.ENODEV, "no other store has written to it yet, so it may not be shared")
        self._blobs.put_blob(self._marker_key, [MARKER_TEXT], len(MARKER_TEXT))

    def probe_writes(self, store: str) -> None:
        key = f"{self.address.prefix}/{PROBE_DIRECTORY}/{store}"
        self._blobs.put_blob(key, [bytes(PROBE_BYTES)], PROBE_BYTES)

    def put_container(self, file: FileRef, parts: Iterable[Buffer], size: int) -> None:
        self.check_marker()
        self._blobs.put_blob(self._format_key(file), parts, size)
        self.check_marker()  # The filesystem may have been unmounted since the first check.

    def list_blocks(self) -> list[BlockKey]:
        return [
            (campaign, int(name))
            for campaign in self._blobs.list_names(self._files_directory)
            for name in self._blobs.list_names(f"{self._files_directory}/{campaign}")
            if name.isdecimal() or name == str(NO_BLOCK)
        ]

    def scan_block(self, block: BlockKey) -> list[FileRef]:
        """Return the files of `block`, and delete what crashed writers have left."""
        directory = self._format_directory(block)
        names = self._blobs.list_names(directory)
        for name in filter(is_abandoned_temporary, names):
            self._blobs.delete_blob(f"{directory}/{name}")
        return [file for file in map(parse_name, names) if file and (file.campaign, file.block) == block]
