"""Compares the external inputs that earlier results read with the files as they are now (R18.3)."""

import asyncio

import msgspec
import numpy as np
from pyroaring import BitMap

from skyledger.net.rpc import RpcError
from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.external import MissingValueError
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.reuse import LIST_RECORDED_FILES, MatchRequest, RecordedFiles
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.protocol.work import FileCheck, FileCheckState
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.concurrency import gather_results
from skyledger.worker.context import WorkerContext
from skyledger.worker.external_inputs import FileHasher
from skyledger.worker.preparation import LeasePreparer

LIST_TIMEOUT_S = 600.0  # The store may first have to load the plans.
JOBS_PER_THREAD_CALL = 64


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
        except RpcError as error:
            self.state = FileCheckState(check.check_id, is_finished=True, error=str(error))
        else:
            confirmed, unreadable = [BitMap() for _ in request.sources], BitMap()
            comparisons = await self._compare_records(request.block, records, pipeline) if records else []
            for record, is_unchanged in zip(records, comparisons, strict=True):
                if is_unchanged:
                    confirmed[record.source_index].add(record.job)
                elif is_unchanged is None:
                    unreadable.add(record.job)
            self.state = FileCheckState(
                check.check_id, True, list(map(serialize_jobs, confirmed)), serialize_jobs(unreadable)
            )
        self._context.poller.request_poll(0.0)

    async def _compare_records(
        self, block: int, records: list[RecordedFiles], pipeline: PipelineSpec
    ) -> list[bool | None]:
        async def compare_range(start: int) -> list[bool | None]:
            indexes = range(len(records))[start : start + JOBS_PER_THREAD_CALL]
            return await asyncio.get_running_loop().run_in_executor(
                self._hasher.executor,
                lambda: [self._compare_files(batch, index, records[index]) for index in indexes],
            )

        jobs = np.array([record.job for record in records])
        batch = await asyncio.to_thread(self._preparer.describe_jobs, block, jobs, pipeline)
        parts = await gather_results(map(compare_range, range(0, len(records), JOBS_PER_THREAD_CALL)))
        return [is_unchanged for part in parts for is_unchanged in part]

    def _compare_files(
        self, batch: ImageBatch | PatchBatch, index: int, record: RecordedFiles
    ) -> bool | None:
        """Return whether all files of the job are unchanged, or None if one is unreadable."""
        try:
            paths = batch[index].external_inputs
            return paths.keys() == record.files.keys() and all(
                self._hasher.has_contents(path, record.files[name]) for name, path in paths.items()
            )
        except (MissingValueError, ValueError):
            return False
        except OSError:
            return None
