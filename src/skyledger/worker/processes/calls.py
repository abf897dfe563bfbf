"""A slot's call of a function in a child process."""

import asyncio

import numpy as np

from skyledger.plan.arrays import IntArray
from skyledger.protocol.resources import Resources
from skyledger.system.concurrency import gather_results
from skyledger.worker.calls import JobGroup, ResultsCallback, SlotCall
from skyledger.worker.failures import ProcessError
from skyledger.worker.processes.functions import FunctionProcess, ProcessKey
from skyledger.worker.processes.pool import FunctionPool
from skyledger.worker.results import Results


class ChildCall(SlotCall):
    """Has a process to itself, unless its function could run on the worker's event loop.

    A worker may have thousands of such calls, so they share a process until it crashes.
    """

    group: JobGroup

    def __init__(self, group: JobGroup, pool: FunctionPool, on_results: ResultsCallback) -> None:
        super().__init__(group, on_results)
        self._pool = pool
        resources = group.lease.grant.resources
        if group.is_cooperative:  # One job's memory limit does not apply to a shared process.
            resources = Resources(resources.cores)
        self._key = ProcessKey(group.pipeline, group.batch.stage_name, resources)

    async def run(self) -> list[IntArray]:
        if self.group.stage.config.timeout_s:
            await asyncio.to_thread(self._key.pipeline.code.verify_digest)
        get_process = self._pool.get_shared_process if self.group.is_cooperative else self._pool.take_process
        return await self._run_rows(np.arange(len(self.group.indexes)), get_process(self._key))

    async def _run_rows(self, rows: IntArray, process: FunctionProcess) -> list[IntArray]:
        def emit_results(results: Results) -> None:
            finished_rows, results.indexes = rows[results.indexes], indexes[results.indexes]
            self._emit_results(finished_rows, results)

        indexes = self.group.indexes[rows]
        try:
            unfinished = await process.run_call(self.group.batch.select_jobs(indexes), emit_results)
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
        if len(rows) == 1 and (process.job_count == 1 or not group.is_cooperative):
            # Changed code may have failed to import.
            await asyncio.to_thread(self._key.pipeline.code.verify_digest)
            if group.can_retry_with_more_memory(error):
                raise error
            self._emit_error(rows, error)
            return []
        if len(rows) > 1 and not group.is_generator:
            return np.array_split(group.indexes[rows], 2 if group.stage.config.is_batch else len(rows))
        halves = await gather_results(run_in_successor(half) for half in np.array_split(rows, 2) if len(half))
        return [indexes for unfinished in halves for indexes in unfinished]
