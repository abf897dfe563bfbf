"""Decides whether the outcome of a command or a function in a child process counts (R20)."""

import asyncio
import re
import tempfile

from skyledger.plan.arrays import IntArray
from skyledger.worker.calls import JobGroup, ResultsCallback, SlotCall
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError
from skyledger.worker.observers import Layers, attach_observations
from skyledger.worker.processes.functions import ProcessContext
from skyledger.worker.processes.memory import count_oom_kills
from skyledger.worker.processes.signals import SIGNAL_GRACE_S, UnknownSenderError
from skyledger.worker.processes.space import check_free_space

# A wrapper such as a shell or `subprocess.run` passes on only the text of these causes.
_NO_SPACE = re.compile(
    "No space left on device|Disk quota exceeded"
    "|Not enough free space to write|Not enough space on disk"  # From numpy and astropy.
)
_SIGKILL = re.compile(r"Signals\.SIGKILL|(exited with code|exit status) 137\b")
_PILOT_SIGNAL = re.compile(
    r"Signals\.SIG(HUP|INT|USR1|TERM)|by signal (1|2|10|15)\b|(with code|exit status) (129|130|138|143)\b"
)


class IsolatedCall(SlotCall):
    """The checks raise the same errors as `SlotCall.run`."""

    group: JobGroup

    def __init__(self, group: JobGroup, context: ProcessContext, on_results: ResultsCallback) -> None:
        super().__init__(group, on_results)
        self._context = context
        self._oom_kill_count = count_oom_kills() if group.can_get_more_memory else 0
        self._is_repeated = False
        self._interval_start = context.space_monitor.start_interval()

    async def _allow_repetition(self, error: UnknownSenderError) -> bool:
        """Return whether the jobs run again in this call, without using an attempt."""
        await asyncio.sleep(SIGNAL_GRACE_S)
        if self._is_repeated:
            return False
        await self._check_failure(error)
        self._is_repeated = True
        return True

    def _emit_failure(self, rows: IntArray, error: BaseException, layers: Layers) -> None:
        results = self._converter.convert_job_results(self.group.indexes[rows], [error])
        self._emit_results(rows, attach_observations(results, layers))

    def _check_space(self) -> None:
        self._context.space_monitor.check_interval(self._interval_start)
        check_free_space(tempfile.gettempdir())

    async def _check_failure(self, error: Exception | str) -> None:
        """`error` describes the failures and exclusions of the jobs that have just ended."""
        if not (text := str(error)):
            return
        cause = text.partition("\n")[0]
        if _PILOT_SIGNAL.search(cause) and not self._context.is_draining.is_set():
            await asyncio.sleep(SIGNAL_GRACE_S)
        if self._context.is_draining.is_set():
            raise InfrastructureError(f"the worker was told to stop, and then a job ended: {cause}")
        self._check_space()
        if match := _NO_SPACE.search(text):
            raise InfrastructureError(f"{match[0]}, with TMPDIR = {tempfile.gettempdir()}: {cause}")
        if self.group.can_get_more_memory and (
            isinstance(error, OutOfMemoryError)
            or _SIGKILL.search(text)
            or count_oom_kills() > self._oom_kill_count
        ):
            raise OutOfMemoryError(cause)
