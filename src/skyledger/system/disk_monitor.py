"""Detects that a node's own disk hangs or fails. Its peers cannot, because it still answers pings."""

import asyncio
import itertools
import logging
import posixpath
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from skyledger.system.disk import Disk, is_disk_full

logger = logging.getLogger(__name__)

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


class _TrackingProxy:
    """Forwards the methods of a `Disk` or a `File` through `run_call`."""

    def __init__(self, target: object, run_call: Callable[..., Any]) -> None:
        self._target = target
        self._run_call = run_call

    def __getattr__(self, method: str) -> Callable[..., Any]:
        return partial(self._run_call, self._target, method)


class DiskMonitor:
    """Make all calls through `disk`. A disk that is full, or busy but progressing, has not failed."""

    def __init__(self, disk: Disk, probe_path: str) -> None:
        self.disk = cast(Disk, _TrackingProxy(disk, self._run_call))
        self.failure: str | None = None  # The cause, for as long as the disk is unusable.
        self.listeners: list[Callable[[], None]] = []  # Called after each change of `failure`.
        self._probe_path = probe_path
        self._probe_error: str | None = None
        self._calls: dict[int, _Call] = {}
        self._call_ids = itertools.count()
        self._return_counts: Counter[str] = Counter()

    async def run(self) -> None:
        """Keep one probe in flight, so that an idle disk's failure and recovery are detected too."""
        executor = ThreadPoolExecutor(1, "disk-probe")  # The default executor may have a long queue.
        try:
            while True:
                # The whole probe counts as an fsync, so it is also timed while it waits for its thread.
                call_id = self._start_call("sync")
                probe = asyncio.get_running_loop().run_in_executor(executor, self._probe_disk)
                while not (await asyncio.wait([probe], timeout=CHECK_INTERVAL_S))[0]:
                    self._check_calls(CHECK_INTERVAL_S)
                del self._calls[call_id]
                self._probe_error = probe.result()
                self._check_calls(0.0)
                await asyncio.sleep(CHECK_INTERVAL_S)
                self._check_calls(CHECK_INTERVAL_S)
        finally:
            executor.shutdown(wait=False)

    def _probe_disk(self) -> str | None:
        """Return the cause if a write, an fsync or a read fails."""
        try:
            self.disk.make_directory(posixpath.dirname(self._probe_path))
            with closing(self.disk.open_file(self._probe_path, create=True)) as file:
                file.write(0, b"\0")
                file.sync()
                file.read(0, 1)
            self.disk.remove_file(self._probe_path)
        except OSError as error:
            if not is_disk_full(error):
                return f"the disk fails: {error}"
        return None

    def _start_call(self, method: str) -> int:
        call_id = next(self._call_ids)
        self._calls[call_id] = _Call(method, self._get_progress(method))
        return call_id

    def _get_progress(self, method: str) -> int:
        """Most calls can return from a cache, so only an fsync shows progress, or a read for other reads."""
        return self._return_counts["read" if method == "read" else "sync"]

    def _run_call(self, target: object, method: str, *arguments: Any, **options: Any) -> Any:
        call_id = self._start_call(method)
        try:
            result = getattr(target, method)(*arguments, **options)
        finally:
            del self._calls[call_id]
            self._return_counts[method] += 1
        return _TrackingProxy(result, self._run_call) if method == "open_file" else result

    def _check_calls(self, elapsed_s: float) -> None:
        failure = self._probe_error
        for call in self._calls.copy().values():  # Threads modify the original.
            progress = self._get_progress(call.method)
            call.stalled_s = call.stalled_s + elapsed_s if progress == call.progress else 0.0
            call.progress = progress
            call.age_s += elapsed_s
            if failure is None and (call.stalled_s > STALL_TIMEOUT_S or call.age_s > CALL_TIMEOUT_S):
                failure = f"the disk hangs: a {call.method} call has waited for over {STALL_TIMEOUT_S:g} s"
        if failure != self.failure:
            logger.warning("%s", failure or "the disk works again")
            self.failure = failure
            for listener in self.listeners:
                listener()
