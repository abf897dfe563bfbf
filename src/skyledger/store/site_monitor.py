"""Detects that a store cannot use its site's storage."""

import math
import time
from contextlib import suppress

from skyledger.protocol.storage import StorageStatus
from skyledger.store.site_storage import SiteStorage
from skyledger.system.disk_monitor import CallMonitor

WRITE_PROBE_INTERVAL_S = 5.0


class StorageMonitor(CallMonitor):
    """Storage that only refuses writes has not failed: stores must still serve and delete its files."""

    def __init__(self, store: str, storage: SiteStorage, witnesses: list[str]) -> None:
        """`witnesses` are the stores whose writes, if visible here, show that the storage is shared."""
        super().__init__(storage.address.url)
        self.storage = storage
        self.may_create_marker = False
        self._store = store
        self._witnesses = witnesses
        self._has_marker = False
        self._write_failure: str | None = None
        self._written_at = -math.inf

    def get_status(self) -> StorageStatus:
        return StorageStatus(self.storage.address.url, self._has_marker, self.failure, self._write_failure)

    def _run_probe(self) -> str | None:
        try:
            self._ensure_marker()
        except OSError as error:
            self._has_marker = False
            return f"{self.storage.address.url} is unavailable: {error.strerror}"
        self._has_marker = True
        if self._write_failure or abs(time.time() - self._written_at) > WRITE_PROBE_INTERVAL_S:
            try:
                self.run_call("sync", self.storage.probe_writes, self._store)
                self._write_failure, self._written_at = None, time.time()
            except OSError as error:
                self._write_failure = f"{self.storage.address.url} is not writable: {error.strerror}"
        return None

    def _ensure_marker(self) -> None:
        if self.may_create_marker:
            with suppress(FileNotFoundError):
                return self.storage.check_marker()
            self.storage.create_marker(self._store, self._witnesses)
        return self.run_call("read", self.storage.check_marker)
