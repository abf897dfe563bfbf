"""Detects that a store cannot read its site's storage."""

import asyncio
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any, TypeVar

from skyledger.blobs.interface import ThrottledError
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.store.site_storage import SiteStorage
from skyledger.system.deadlines import start_child_task
from skyledger.system.disk_monitor import CHECK_INTERVAL_S, STALL_TIMEOUT_S, CallMonitor

ResultT = TypeVar("ResultT")

MAX_FAILED_CHECKS = 3  # Consecutive ones. S3 answers a small share of all requests with an error.
MAX_THROTTLED_CHECKS = 30
WITNESS_TIMEOUT_S = 4.5 * STALL_TIMEOUT_S  # For four reads in sequence from storage that is slow but works.
MAX_WITNESSES = 4  # With the store itself, these outvote two hosts with an old copy.


class StorageMonitor(CallMonitor):
    """Storage that only refuses writes has not failed: stores must still serve and delete its files."""

    def __init__(
        self, store: str, storage: SiteStorage, list_witnesses: Callable[[], list[str]], *, shares_host: bool
    ) -> None:
        """The witnesses are the stores whose writes, if visible here, show that the storage is shared."""
        super().__init__(storage.address.url)
        self.store = store
        self.storage = storage
        self.list_witnesses = list_witnesses
        self.may_create_marker = False
        self.has_marker = False
        self.outage_count = 0  # How often the marker became unreadable.
        self.mount_failure: str | None = None  # Set while the witnesses use another copy of the storage.
        self.is_rejected = False  # See `MountReport`.
        self.generation_failure: str | None = None  # Set while the storage lacks the recorded generation.
        self._shares_host = shares_host  # See `SiteStorage.create_marker`.
        self._failed_check_count = 0

    @property
    def view_failure(self) -> str | None:
        """Why this host may see another copy of the storage than the site's."""
        return "; ".join(filter(None, (self.mount_failure, self.generation_failure))) or None

    async def run_unless_hung(self, reads: Coroutine[Any, Any, ResultT]) -> ResultT:
        """Answer as a witness. The caller cannot tell slow storage from hung storage, but this store can."""
        task, timeout_s = start_child_task(reads), STALL_TIMEOUT_S
        try:
            while not (await asyncio.wait([task], timeout=timeout_s))[0]:
                if self.is_hung:
                    raise RpcError(ErrorCode.EXPIRED, f"{self.store}: {self.failure}")
                timeout_s = CHECK_INTERVAL_S
            return task.result()
        finally:
            task.cancel()

    def _get_progress(self, method: str) -> int:
        """Other machines' writes can delay an fsync for long, so storage that answers reads is only busy."""
        return super()._get_progress("read") + super()._get_progress("sync")

    def _run_probe(self) -> str | None:
        try:
            self._ensure_marker()
            self.has_marker, self._failed_check_count = True, 0
            self.free_bytes = self.storage.get_free_bytes()
        except OSError as error:
            self._failed_check_count += 1
            limit = MAX_THROTTLED_CHECKS if isinstance(error, ThrottledError) else MAX_FAILED_CHECKS
            if isinstance(error, FileNotFoundError) or self._failed_check_count >= limit:
                self.outage_count += self.has_marker
                self.has_marker = False
            if not self.has_marker:
                return f"{self.storage.address.url} is unavailable: {error.strerror}"
        return self.view_failure

    def _ensure_marker(self) -> None:
        if self.may_create_marker:
            with suppress(FileNotFoundError):
                return self.storage.check_marker()
            self.storage.create_marker(self.store, self.list_witnesses(), shares_host=self._shares_host)
        return self.run_call("read", self.storage.check_marker)
