"""Compares the external inputs that earlier results read with the files as they are now (R18.3)."""

import asyncio
import enum
from typing import Any

import msgspec
import numpy as np

from skyledger.net.rpc import RpcError
from skyledger.pipeline.external import MissingValueError
from skyledger.pipeline.jobs import Batch
from skyledger.protocol.files import ExternalFile
from skyledger.protocol.reuse import LIST_RECORDED_FILES, MatchRequest, RecordedFiles
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.protocol.work import FileCheck, FileCheckState
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.concurrency import gather_results
from skyledger.worker.context import WorkerContext
from skyledger.worker.external_inputs import FileHasher
from skyledger.worker.leases import encode_jobs
from skyledger.worker.preparation import LeasePreparer

LIST_TIMEOUT_S = 600.0  # The store may first have to load the plans.
JOBS_PER_THREAD_CALL = 64
MAX_IDLE_S = 10  # A check that reads nothing for this long fails, so that another machine repeats it.


class _Comparison(enum.IntEnum):
    UNCHANGED = 0
    CHANGED = 1
    UNREADABLE = 2


class FileChecker:
    """Runs one check at a time, beside the slots. Each poll carries `state`."""

    def __init__(self, context: WorkerContext, preparer: LeasePreparer, tasks: asyncio.TaskGroup) -> None:
        self._context = context
        self._preparer = preparer
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self._hasher = FileHasher()
        self.state: FileCheckState | None = None

    def start_check(self, check: FileCheck, pipeline: PipelineSpec) -> None:
        if self.state is None or self.state.check_id != check.check_id:
            if self._task:
                self._task.cancel()
            self.state = FileCheckState(check.check_id)
            self._task = self._tasks.create_task(self._run_check(check, pipeline))

    async def _run_check(self, check: FileCheck, pipeline: PipelineSpec) -> None:
        request = msgspec.msgpack.decode(check.request, type=MatchRequest)
        try:
            records = await self._context.front_end.call_once(
                LIST_RECORDED_FILES, request, timeout_s=LIST_TIMEOUT_S, lane=FIRST_BULK_LANE
            )
            results = np.array(await self._compare_jobs(request.block, records, pipeline) if records else [])
        except (RpcError, TimeoutError) as error:
            self.state = FileCheckState(check.check_id, is_finished=True, error=str(error))
        else:
            jobs = np.array(list(records), np.int64)
            self.state = FileCheckState(
                check.check_id,
                is_finished=True,
                confirmed_jobs=encode_jobs(jobs[results == _Comparison.UNCHANGED]),
                unreadable_jobs=encode_jobs(jobs[results == _Comparison.UNREADABLE]),
            )
        self._context.poller.request_poll(0.0)

    async def _compare_jobs(
        self, block: int, records: RecordedFiles, pipeline: PipelineSpec
    ) -> list[_Comparison]:
        async def compare_range(start: int) -> list[_Comparison]:
            indexes = range(len(files))[start : start + JOBS_PER_THREAD_CALL]
            return await asyncio.get_running_loop().run_in_executor(
                self._hasher.executor,
                lambda: [self._compare_files(batch, index, files[index]) for index in indexes],
            )

        jobs, files = np.array(list(records)), list(records.values())
        batch = await asyncio.to_thread(self._preparer.describe_jobs, block, jobs, pipeline)
        comparison = asyncio.create_task(
            gather_results(map(compare_range, range(0, len(files), JOBS_PER_THREAD_CALL)))
        )
        try:
            await self._wait_while_reading(comparison)
        finally:
            comparison.cancel()
        return [result for part in comparison.result() for result in part]

    async def _wait_while_reading(self, task: asyncio.Task[Any]) -> None:
        idle_s = 0
        while not task.done():
            if idle_s >= MAX_IDLE_S:
                raise TimeoutError(f"no read has returned for {MAX_IDLE_S} s, so a mount may hang")
            operation_count = self._hasher.operation_count
            await asyncio.wait([task], timeout=1)
            idle_s = idle_s + 1 if self._hasher.operation_count == operation_count else 0

    def _compare_files(self, batch: Batch, index: int, files: dict[str, ExternalFile]) -> _Comparison:
        try:
            paths = batch[index].external_inputs
            is_unchanged = paths.keys() == files.keys() and all(
                self._hasher.has_contents(path, files[name])
                and not self._hasher.has_conflicting_target(path, files[name])
                for name, path in paths.items()
            )
        except (MissingValueError, ValueError):
            is_unchanged = False
        except OSError:
            return _Comparison.UNREADABLE
        return _Comparison.UNCHANGED if is_unchanged else _Comparison.CHANGED
