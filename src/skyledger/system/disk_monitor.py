"""Detects that a node's storage hangs or fails. Its peers cannot, because it still answers pings."""

import abc
import asyncio
import itertools
import logging
import posixpath
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar, cast

from skyledger.system.disk import Disk, File, is_disk_full, is_out_of_descriptors

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

CHECK_INTERVAL_S = 1.0
STALL_TIMEOUT_S = 10.0  # A call waits for this long, and the disk makes no progress.
CALL_TIMEOUT_S = 120.0  # One call waits for this long, although the disk makes progress.


@dataclass(slots=True)
class _Call:
    """Durations advance only at checks, so the time for which the process was stopped does not count."""

    method: str
    progress: int  # At the last check.
    age_s: float = 0.0
    stalled_s: float = 0.0


class _TrackedDisk:
    """Forwards the methods of a `Disk` through `run_call`."""

    def __init__(self, disk: Disk, run_call: Callable[..., Any]) -> None:
        self._disk = disk
        self._run_call = run_call

    def open_file(self, path: str, *, create: bool = False) -> "_TrackedFile":
        file = self._run_call("open_file", lambda: self._disk.open_file(path, create=create))
        return _TrackedFile(file, self._run_call)

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return partial(self._run_call, method, getattr(self._disk, method))


class _TrackedFile:
    def __init__(self, file: File, run_call: Callable[..., Any]) -> None:
        self.read = partial(run_call, "read", file.read)
        self.write = partial(run_call, "write", file.write)
        self.truncate = partial(run_call, "truncate", file.truncate)
        self.get_size = partial(run_call, "get_size", file.get_size)
        self.sync = partial(run_call, "sync", file.sync)
        self.evict_cache = partial(run_call, "evict_cache", file.evict_cache)
        self.close = partial(run_call, "close", file.close)


class CallMonitor(abc.ABC):
    """Times the blocking calls to one device. One that is full, or busy but progressing, has not failed."""

    awaits_fast_probe = False  # After a hang, `failure` lasts until a probe takes at most STALL_TIMEOUT_S.

    def __init__(self, device: str) -> None:
        self.failure: str | None = None  # The cause, for as long as the disk is unusable.
        self.is_hung = False
        self.free_bytes: int | None = None  # At the latest probe. None if the device has no known limit.
        self.listeners: list[Callable[[], None]] = []  # Called after each change of `failure`.
        self._device = device
        self._probe_error: str | None = None
        self._last_hang: str | None = None  # While it awaits that probe.
        self._running_methods: dict[int, str] = {}  # By call id.
        self._timed_calls: dict[int, _Call] = {}  # The calls that were running at the last check.
        self._call_ids = itertools.count()
        self._return_counts: defaultdict[str, int] = defaultdict(int)

    async def run(self) -> None:
        """Keep one probe in flight, so that an idle disk's failure and recovery are detected too."""
        executor = ThreadPoolExecutor(1, "disk-probe")  # The default executor may have a long queue.
        try:
            while True:
                # The whole probe counts as an fsync, so it is also timed while it waits for its thread.
                call_id = next(self._call_ids)
                self._running_methods[call_id] = "sync"
                probe = asyncio.get_running_loop().run_in_executor(executor, self._run_probe)
                probe_s = 0.0
                while not (await asyncio.wait([probe], timeout=CHECK_INTERVAL_S))[0]:
                    probe_s += CHECK_INTERVAL_S
                    self._check_calls(CHECK_INTERVAL_S)
                del self._running_methods[call_id]
                self._probe_error = probe.result()
                if probe_s <= STALL_TIMEOUT_S:
                    self._last_hang = None
                self._check_calls(0.0)
                await asyncio.sleep(CHECK_INTERVAL_S)
                self._check_calls(CHECK_INTERVAL_S)
        finally:
            executor.shutdown(wait=False)

    @abc.abstractmethod
    def _run_probe(self) -> str | None:
        """Return the cause if the device is unusable. It blocks."""

    def _get_progress(self, method: str) -> int:
        """Most calls can return from a cache, so only an fsync shows progress, or a read for other reads."""
        return self._return_counts["read" if method == "read" else "sync"]

    def run_call(self, method: str, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        call_id = next(self._call_ids)
        self._running_methods[call_id] = method
        try:
            return function(*arguments)
        finally:
            del self._running_methods[call_id]
            self._return_counts[method] += 1

    def _check_calls(self, elapsed_s: float) -> None:
        failure, self.is_hung = self._probe_error, False
        self._timed_calls = {
            call_id: self._timed_calls.get(call_id) or _Call(method, self._get_progress(method))
            for call_id, method in self._running_methods.copy().items()  # Threads modify the original.
        }
        for call in self._timed_calls.values():
            progress = self._get_progress(call.method)
            call.stalled_s = call.stalled_s + elapsed_s if progress == call.progress else 0.0
            call.progress = progress
            call.age_s += elapsed_s
            self.is_hung |= call.stalled_s > STALL_TIMEOUT_S or call.age_s > CALL_TIMEOUT_S
            if self.is_hung and failure is None:
                failure = (
                    f"{self._device} hangs: a {call.method} call has waited for over {STALL_TIMEOUT_S:g} s"
                )
        if self.is_hung and self.awaits_fast_probe and self._probe_error is None:
            self._last_hang = failure
        failure = failure or self._last_hang
        if failure != self.failure:
            logger.warning("%s", failure or f"{self._device} works again")
            self.failure = failure
            for listener in self.listeners:
                listener()


class DiskMonitor(CallMonitor):
    """Make all calls through `disk`."""

    def __init__(self, disk: Disk, probe_path: str) -> None:
        super().__init__("the disk")
        self.disk = cast(Disk, _TrackedDisk(disk, self.run_call))
        self.device_id = 0
        self._probe_path = probe_path

    def _run_probe(self) -> str | None:
        """Return the cause if a write, an fsync or a read fails."""
        try:
            self.disk.make_directory(posixpath.dirname(self._probe_path))
            self.free_bytes, self.device_id = self.disk.get_free_bytes(), self.disk.get_device_id()
            with closing(self.disk.open_file(self._probe_path, create=True)) as file:
                file.write(0, b"\0")
                file.sync()
                file.read(0, 1)
            self.disk.remove_file(self._probe_path)
        except OSError as error:
            if not (is_disk_full(error) or is_out_of_descriptors(error)):
                return f"the disk fails: {error}"
        return None


class MonitorGroup:
    """The devices that a node cannot work without."""

    def __init__(self, monitors: list[CallMonitor]) -> None:
        self._monitors = monitors

    @property
    def failure(self) -> str | None:
        return next((monitor.failure for monitor in self._monitors if monitor.failure), None)

    def add_listener(self, listener: Callable[[], None]) -> None:
        for monitor in self._monitors:
            monitor.listeners.append(listener)
