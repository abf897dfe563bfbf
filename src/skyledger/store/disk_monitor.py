"""Takes a store out of service while it cannot load or see its own directory."""

import errno

from skyledger.store.directory import check_files_directory
from skyledger.store.layout import MONITOR_PROBE_PATH
from skyledger.system.disk import Disk
from skyledger.system.disk_monitor import DiskMonitor


class StoreDiskMonitor(DiskMonitor):
    awaits_fast_probe = True  # A store whose fsyncs outlast every upload must not count as writable.

    def __init__(self, disk: Disk) -> None:
        super().__init__(disk, MONITOR_PROBE_PATH)
        self.load_failure: str | None = None  # Of the latest attempt to load the directory.
        self.has_index = False  # The store has indexed the files of this directory.

    def _run_probe(self) -> str | None:
        try:
            if self.has_index:
                check_files_directory(self.disk)
        except OSError as error:
            if error.errno == errno.ENODEV:
                return error.strerror
        return self.load_failure or super()._run_probe()
