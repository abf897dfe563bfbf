"""A slot's call of a function in a child process."""

import numpy as np

from skyledger.plan.arrays import IntArray
from skyledger.system.concurrency import gather_results
from skyledger.worker.calls import JobGroup, ResultsCallback
from skyledger.worker.failures import ProcessError
from skyledger.worker.processes.checks import IsolatedCall
from skyledger.worker.processes.functions import FunctionProcess, ProcessContext
from skyledger.worker.processes.pool import FunctionPool
from skyledger.worker.processes.replies import Reply
from skyledger.worker.processes.signals import UnknownSenderError
from skyledger.worker.processes.workspace import SharedWorkspaceError
from skyledger.worker.results import Results


class ChildCall(IsolatedCall):
    def __init__(
        self, group: JobGroup, context: ProcessContext, pool: FunctionPool, on_results: ResultsCallback
    ) -> None:
        super().__init__(group, context, on_results)
        self._pool = pool

    async def run(self) -> list[IntArray]:
        async with self._pool.get_call_limit(self.group):
            return await self._run_rows(
                np.arange(len(self.group.indexes)), self._pool.get_process(self.group)
            )

    async def _check_reply(self, reply: Reply) -> None:
        if reply.error:
            raise reply.error
        self._context.space_monitor.check_interval(self._interval_start)
        errors = reply.results.failures | reply.results.exclusions if reply.results else {}
        await self._check_failure("\n".join(dict.fromkeys(errors.values())))

    async def _run_rows(self, rows: IntArray, process: FunctionProcess) -> list[IntArray]:
        def emit_results(results: Results) -> None:
            finished_rows, results.indexes = rows[results.indexes], indexes[results.indexes]
            self._emit_results(finished_rows, results)

        indexes = self.group.indexes[rows]
        try:
            batch = self.group.batch.select_jobs(indexes)
            unfinished = await process.run_call(batch, self._check_reply, emit_results)
        except UnknownSenderError as error:
            if len(rows := rows[self._is_pending[rows]]) and await self._allow_repetition(error):
                return await self._run_rows(rows, self._pool.get_process(self.group))
            return await self._isolate_crash(rows, process, error)
        except SharedWorkspaceError:
            self._pool.stop_sharing(process.key)
            pending = indexes[self._is_pending[rows]]
            return [pending] if len(pending) else []
        except ProcessError as error:
            return await self._isolate_crash(rows[self._is_pending[rows]], process, error)
        return [indexes[item] for item in unfinished]

    async def _isolate_crash(
        self, rows: IntArray, process: FunctionProcess, error: ProcessError
    ) -> list[IntArray]:
        """Only a job that was alone in `process` gets the error. Other jobs run again in smaller groups."""

        async def run_in_successor(half: IntArray) -> list[IntArray]:
            return await self._run_rows(half, self._pool.get_successor(process))

        group = self.group
        if len(rows) == 1 and (process.job_count == 1 or not (process.key.is_shared or group.is_generator)):
            await self._check_failure(error)
            self._emit_failure(rows, error, process.layers)
            return []
        if len(rows) > 1 and not group.is_generator:
            return np.array_split(group.indexes[rows], 2 if group.stage.config.is_batch else len(rows))
        halves = await gather_results(run_in_successor(half) for half in np.array_split(rows, 2) if len(half))
        return [indexes for unfinished in halves for indexes in unfinished]
