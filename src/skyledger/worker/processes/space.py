"""Detects a full TMPDIR. A program may ignore a failed write, so no outcome counts from such a time (R20)."""

import os
import shutil
import tempfile
import threading

from skyledger.worker.failures import InfrastructureError
from skyledger.worker.faults import NO_SPACE_ERRNOS

# TMPDIR counts as full once its free space is within a margin. Writing the margin takes several samples.
MIN_MARGIN_BYTES, MAX_MARGIN_BYTES, MARGIN_SHARE = 64 << 10, 32 << 20, 1 / 16
MAX_MARGIN_INODES = 1024
MAX_WRITE_BYTES_PER_S = 8 << 30
MIN_SAMPLE_INTERVAL_S, MAX_SAMPLE_INTERVAL_S = 0.001, 0.1
PROBE_BYTES = 4096


class SpaceMonitor:
    """Samples TMPDIR in a thread, because any process may free space before the affected job ends."""

    def __init__(self) -> None:
        self._full_sample_count = 0
        self._thread: threading.Thread | None = None
        self._is_closed = threading.Event()

    def close(self) -> None:
        self._is_closed.set()

    def start_interval(self) -> int:
        """Return the argument of `check_interval`."""
        if self._thread is None:
            self._thread = threading.Thread(
                target=self._take_samples, args=[tempfile.gettempdir()], daemon=True
            )
            self._thread.start()
        return self._full_sample_count

    def check_interval(self, start: int) -> None:
        """Raise `InfrastructureError` if TMPDIR has been full since `start`."""
        if self._full_sample_count > start:
            raise _build_error(tempfile.gettempdir())

    def _take_samples(self, directory: str) -> None:
        interval_s = 0.0
        while not self._is_closed.wait(min(interval_s, MAX_SAMPLE_INTERVAL_S)):
            try:
                usable_bytes = _measure_usable_bytes(directory)
            except OSError:  # Creating the next job's directory reports it.
                interval_s = MAX_SAMPLE_INTERVAL_S
            else:
                self._full_sample_count += usable_bytes < 0
                interval_s = max(usable_bytes / MAX_WRITE_BYTES_PER_S, MIN_SAMPLE_INTERVAL_S)


def check_free_space(directory: str) -> None:
    """Raise `InfrastructureError` if the worker's TMPDIR, which is `directory`, is full now."""
    try:
        if _measure_usable_bytes(directory) < 0:
            raise _build_error(directory)
        with tempfile.TemporaryFile(dir=directory) as file:  # Only a write reveals an exhausted quota.
            os.write(file.fileno(), bytes(PROBE_BYTES))
    except OSError as error:
        if error.errno in NO_SPACE_ERRNOS:  # The job's own limits cause others, such as EMFILE and EFBIG.
            raise _build_error(directory) from error


def _measure_usable_bytes(directory: str) -> float:
    status = os.statvfs(directory)
    if status.f_favail < min(MARGIN_SHARE * status.f_files, MAX_MARGIN_INODES):
        return -1
    usage = shutil.disk_usage(directory)
    if not usage.total:  # ramfs and some FUSE filesystems report no size.
        return float("inf")
    return usage.free - min(max(MARGIN_SHARE * usage.total, MIN_MARGIN_BYTES), MAX_MARGIN_BYTES)


def _build_error(directory: str) -> InfrastructureError:
    return InfrastructureError(f"TMPDIR = {directory} is full; set TMPDIR to a larger disk")
