"""Decides whether the outcome of a command or a function in a child process counts (R19, R20)."""

import asyncio
import re
import shutil
import tempfile
import time
import weakref

from skyledger.pipeline.loader import Pipeline
from skyledger.worker.calls import JobGroup, ResultsCallback, SlotCall
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError
from skyledger.worker.processes.memory import count_oom_kills

MAX_CODE_CHECK_AGE_S = 1.0  # The check before a call only saves work, since the one after it decides.
MAX_INLINE_PATHS = 16  # This many calls of `stat` cost less than a switch to a thread.
SIGNAL_GRACE_S = 1.0  # A batch system may signal a job this long before its worker.
MIN_FREE_BYTES = 64 << 10  # With less, TMPDIR counts as full.

# A wrapper such as a shell or `subprocess.run` passes on only the text of these causes.
_NO_SPACE = re.compile("No space left on device|Disk quota exceeded")
_SIGKILL = re.compile(r"Signals\.SIGKILL|(exited with code|exit status) 137\b")
_PILOT_SIGNAL = re.compile(
    r"Signals\.SIG(HUP|INT|USR1|TERM)|by signal (1|2|10|15)\b|(with code|exit status) (129|130|138|143)\b"
)


class WorkerMonitor:
    """Holds the state that the checks of all calls share."""

    def __init__(self) -> None:
        self.is_draining = False
        self._code_check_times = weakref.WeakKeyDictionary[Pipeline, float]()
        self._lock = asyncio.Lock()

    async def verify_code(self, pipeline: Pipeline, until: float) -> None:
        """Raise `CodeMismatchError` if its files changed between its loading and the monotonic time `until`.

        One check serves every call that ended before that check began.
        """
        if self._code_check_times.get(pipeline, until) > until:
            return
        async with self._lock:
            if self._code_check_times.get(pipeline, until) <= until:
                started_at = time.monotonic()
                if not pipeline.is_unchanged(MAX_INLINE_PATHS):
                    await asyncio.to_thread(pipeline.verify_files)
                self._code_check_times[pipeline] = started_at


class IsolatedCall(SlotCall):
    """The checks raise the same errors as `SlotCall.run`."""

    group: JobGroup

    def __init__(self, group: JobGroup, monitor: WorkerMonitor, on_results: ResultsCallback) -> None:
        super().__init__(group, on_results)
        self._monitor = monitor
        self._oom_kill_count = count_oom_kills() if group.can_get_more_memory else 0

    async def _check_start(self) -> None:
        await self._monitor.verify_code(self.group.pipeline, time.monotonic() - MAX_CODE_CHECK_AGE_S)

    async def _check_end(self, finished_at: float, error: Exception | str = "") -> None:
        """`error` describes the failures and exclusions of the jobs that ended at `finished_at`."""
        await self._monitor.verify_code(self.group.pipeline, finished_at)
        if not (text := str(error)):
            return
        cause = text.partition("\n")[0]
        if _PILOT_SIGNAL.search(cause) and not self._monitor.is_draining:
            await asyncio.sleep(SIGNAL_GRACE_S)
        if self._monitor.is_draining:
            raise InfrastructureError(f"the worker was told to stop, and then a job ended: {cause}")
        check_free_space()
        if match := _NO_SPACE.search(text):
            raise InfrastructureError(f"{match[0]}, with TMPDIR = {tempfile.gettempdir()}: {cause}")
        if self.group.can_get_more_memory and (
            isinstance(error, OutOfMemoryError)
            or _SIGKILL.search(text)
            or count_oom_kills() > self._oom_kill_count
        ):
            raise OutOfMemoryError(cause)


def check_free_space() -> None:
    usage = shutil.disk_usage(directory := tempfile.gettempdir())
    if usage.total and usage.free < MIN_FREE_BYTES:  # ramfs and some FUSE filesystems report no size.
        raise InfrastructureError(f"TMPDIR = {directory} is full; set TMPDIR to a larger disk")
