"""A slot's call of a stage that runs in a child process."""

import asyncio

from skyledger.pipeline import ExcludeJob
from skyledger.pipeline.loader import CommandStage
from skyledger.plan.arrays import IntArray
from skyledger.worker.calls import Call, JobGroup, ResultsCallback
from skyledger.worker.failures import ProcessError
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.commands import run_command
from skyledger.worker.processes.functions import FunctionPool


class ProcessCall(Call):
    """A child process reads its code from disk, so an outcome counts only if that code still matches."""

    def __init__(
        self, group: JobGroup, functions: FunctionPool, outbox: Outbox, on_results: ResultsCallback
    ) -> None:
        super().__init__(group, on_results)
        self._code = group.pipeline.code
        self._functions = functions
        self._outbox = outbox

    async def run(self) -> list[IntArray]:
        """Raises `CodeMismatchError` or `OSError` for a fault of this worker, which uses no attempt."""
        await self._verify_code()
        try:
            await self._run_process()
        except (ProcessError, ExcludeJob) as error:
            await self._verify_code()
            return self._isolate_error(error)
        return []

    async def _run_process(self) -> None:
        stage, batch = self.group.stage, self.group.batch.select_jobs(self.group.indexes)
        async with (
            run_command(stage, batch)
            if isinstance(stage, CommandStage)
            else self._functions.run_function(stage, batch)
        ) as read_results:
            await self._verify_code()
            # Outputs wait on disk, so that the worker's memory does not grow with its slots.
            async with self._outbox.reserve_capacity():
                results = await asyncio.to_thread(read_results)
                results.indexes = self.group.indexes[results.indexes]
                self._emit_prefix(results)

    async def _verify_code(self) -> None:
        await asyncio.to_thread(self._code.verify_digest)
