"""Groups of jobs, and the state of one call that runs a group."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.loader import CallStyle, FunctionStage, Pipeline, Stage
from skyledger.plan.arrays import IntArray
from skyledger.protocol.resources import convert_to_mib
from skyledger.worker.leases import LeaseState
from skyledger.worker.results import ResultConverter, Results

ResultsCallback = Callable[[Results], None]


@dataclass(frozen=True, slots=True, eq=False)
class StageJobs:
    """The jobs at `indexes` of `batch`."""

    stage: Stage
    batch: Batch
    indexes: IntArray

    @property
    def is_generator(self) -> bool:
        return isinstance(self.stage, FunctionStage) and self.stage.style is CallStyle.ASYNC_GENERATOR

    @property
    def is_cooperative(self) -> bool:
        return isinstance(self.stage, FunctionStage) and self.stage.is_cooperative

    @property
    def can_share_process(self) -> bool:
        return isinstance(self.stage, FunctionStage) and self.stage.can_share_process


@dataclass(frozen=True, slots=True, eq=False)
class JobGroup(StageJobs):
    """Runnable jobs of one lease. `batch` is the whole lease."""

    lease: LeaseState
    pipeline: Pipeline
    initial_job_count: int  # The size of the group when it was first queued.

    @property
    def can_get_more_memory(self) -> bool:
        return 0 < self.lease.grant.resources.memory_mib < convert_to_mib(self.stage.config.max_memory_gb)

    def select_jobs(self, indexes: IntArray) -> "JobGroup":
        return JobGroup(self.stage, self.batch, indexes, self.lease, self.pipeline, self.initial_job_count)


class SlotCall(ABC):
    """Runs in one slot and emits results once. An async generator has a slot per job and emits each yield.

    A job's *row* is its index in `group.indexes`.
    """

    def __init__(self, group: StageJobs, on_results: ResultsCallback) -> None:
        self.group = group
        self._on_results = on_results
        self._converter = ResultConverter(group.batch, group.stage.config)
        self._is_pending = np.ones(len(group.indexes), np.bool_)

    @abstractmethod
    async def run(self) -> list[IntArray]:
        """Pass results to `on_results`, and return the indexes of the jobs to run again, in groups.

        Raises `InfrastructureError` or `OSError` for a fault of this worker, `InputUnavailableError`,
        and `OutOfMemoryError` if its pending jobs should get more memory. None of these uses an attempt.
        """

    def list_pending_jobs(self) -> list[IntArray]:
        pending = self.group.indexes[self._is_pending]
        return [pending] if len(pending) else []

    def _isolate_error(self, error: BaseException) -> list[IntArray]:
        """Bisect a batch that raised. Only a job that raises in a batch of its own gets the error."""
        pending = self.group.indexes[self._is_pending]
        if len(self.group.indexes) > 1:
            return np.array_split(pending, min(2, len(pending)))
        self._emit_error(np.arange(1), error)
        return []

    def _emit_error(self, rows: IntArray, error: BaseException) -> None:
        self._emit_results(rows, self._converter.convert_job_results(self.group.indexes[rows], [error]))

    def _emit_prefix(self, results: Results) -> None:
        self._emit_results(slice(len(results.indexes)), results)

    def _emit_results(self, rows: IntArray | slice, results: Results) -> None:
        self._is_pending[rows] = False
        self._on_results(results)
