"""Starts queued jobs as slots become free."""

import asyncio
import logging
import math
from collections import deque
from contextlib import closing, nullcontext
from copy import copy
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from skyledger.pipeline.loader import FileVersionError, Pipeline
from skyledger.pipeline.versions import CodeMismatchError
from skyledger.protocol.resources import NO_RESOURCES, WorkerCapacity
from skyledger.system.clock import get_time
from skyledger.worker.calls import JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError
from skyledger.worker.faults import describe_temporary_directory
from skyledger.worker.function_calls import TIME_SLICE_S
from skyledger.worker.leases import LeaseState
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.runner import AttemptRunner
from skyledger.worker.results import Results

logger = logging.getLogger(__name__)

MIN_CALL_S = 0.001  # The resolution of the event loop's clock.
MAX_CALL_JOBS = 4096


class SlotListener(Protocol):
    def accept_results(self, lease: LeaseState, results: Results, job_seconds: float) -> None:
        """`job_seconds` is the slot time of each job."""

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        """Queue jobs that a call left unfinished, if they may still start."""

    def return_jobs(self, group: JobGroup) -> None:
        """Give jobs back to the leader."""

    def request_memory(self, group: JobGroup) -> None:
        """Give jobs back to the leader, to be leased again with more memory."""

    def record_free_slots(self, capacity: WorkerCapacity) -> None:
        """`capacity` is what remains after every queued job that fits has started."""

    def reject_pipeline(self, pipeline: Pipeline) -> None:
        """Start no more jobs of `pipeline`, whose files have changed."""


@dataclass(slots=True, eq=False)
class _Allocation:
    """The slots that one call still holds."""

    group: JobGroup
    is_generator: bool
    slot_count: int
    started_at: float


class SlotPool:
    def __init__(self, context: WorkerContext, outbox: Outbox, listener: SlotListener) -> None:
        self._context = context
        self._capacity = WorkerCapacity(context.slot_count, context.resources)
        self._outbox = outbox
        self._listener = listener
        self._tasks = asyncio.TaskGroup()
        self.runner = context.shared_runner or AttemptRunner(
            self._tasks,
            outbox.reserve_capacity,
            context.slot_count,
            memory_mib=context.resources.memory_mib,
            allows_in_worker=context.allows_in_worker,
        )
        self._urgent_queue: deque[JobGroup] = deque()
        self._normal_queue: deque[JobGroup] = deque()
        self._calls: dict[_Allocation, asyncio.Task[None]] = {}
        self._has_changed = asyncio.Event()
        self._last_job_seconds = {"image": 0.0, "patch": 0.0}

    @property
    def queue_length(self) -> int:
        return len(self._urgent_queue) + len(self._normal_queue)

    @property
    def is_full(self) -> bool:
        return self.queue_length > 0 or self._capacity.count_fitting_jobs(NO_RESOURCES) < 1

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        queue = self._urgent_queue if group.lease.grant.is_urgent else self._normal_queue
        queue.insert(0 if is_first else len(queue), group)
        self._has_changed.set()

    def review_queue(self) -> None:
        self._has_changed.set()

    def take_queued_jobs(self) -> list[JobGroup]:
        groups = [*self._urgent_queue, *self._normal_queue]
        self._urgent_queue.clear()
        self._normal_queue.clear()
        return groups

    def drop_cancelled_jobs(self) -> None:
        for group in self.take_queued_jobs():
            if not group.lease.is_cancelled:
                self.enqueue_jobs(group, is_first=False)
        for allocation, task in self._calls.items():
            if allocation.group.lease.is_cancelled and not task.cancelling():
                task.cancel()

    async def run(self) -> None:
        with nullcontext() if self._context.shared_runner else closing(self.runner):
            async with self._tasks:
                while True:
                    await self._has_changed.wait()
                    await self._outbox.has_capacity.wait()
                    self._has_changed.clear()
                    self._start_calls()
                    self._listener.record_free_slots(self._capacity)

    def _start_calls(self) -> None:
        while found := self._find_startable_group():
            queue, index, free_count = found
            is_generator = queue[index].is_generator
            job_count = free_count if is_generator else self._count_slot_jobs(queue[index])
            group = _take_jobs(queue, index, min(job_count, MAX_CALL_JOBS))
            self._start_call(
                _Allocation(group, is_generator, len(group.indexes) if is_generator else 1, get_time())
            )

    def _find_startable_group(self) -> tuple[deque[JobGroup], int, int] | None:
        """Return its queue, its index there, and the number of its jobs that fit.

        Each earlier group keeps room for one job, so that small jobs cannot delay a large one.
        """
        capacity = self._capacity
        for queue in (self._urgent_queue, self._normal_queue):
            for index, group in enumerate(queue):
                if (free_count := int(capacity.count_fitting_jobs(group.lease.grant.resources))) > 0:
                    return queue, index, free_count
                if capacity.count_fitting_jobs(NO_RESOURCES) < 1:
                    return None
                capacity = copy(capacity)
                capacity.add_jobs(group.lease.grant.resources, 1)
        return None

    def _count_slot_jobs(self, group: JobGroup) -> int:
        """Return the number of jobs of `group` that one slot takes at once."""
        config, job_seconds = group.stage.config, self._last_job_seconds[group.batch.stage_name]
        slot_count = self._context.count_concurrent_jobs(group.lease.grant.resources)
        if config.is_batch:
            return max(1, group.initial_job_count // slot_count)
        if config.command or config.timeout_s or not job_seconds:
            return 1
        # Further jobs would wait inside the call, where a drain cannot give them back.
        return max(1, min(len(group.indexes) // slot_count, int(TIME_SLICE_S / job_seconds)))

    def _start_call(self, allocation: _Allocation) -> None:
        lease = allocation.group.lease
        self._capacity.add_jobs(lease.grant.resources, allocation.slot_count)
        lease.slot_count += allocation.slot_count
        lease.start_times[allocation.group.indexes] = lease.last_started_at = allocation.started_at
        if allocation.is_generator:
            lease.open_batches[allocation] = allocation.group.indexes
        task = self._calls[allocation] = self._tasks.create_task(self._run_call(allocation))
        # Unlike `finally`, a callback also runs if the task is cancelled before its first step.
        task.add_done_callback(partial(self._end_call, allocation))

    async def _run_call(self, allocation: _Allocation) -> None:
        group = allocation.group
        call = self.runner.create_call(group, partial(self._accept_results, allocation))
        return_jobs = self._listener.return_jobs
        try:
            for indexes in reversed(await call.run()):
                group.lease.start_times[indexes] = math.inf
                self._listener.enqueue_jobs(group.select_jobs(indexes), is_first=True)
            return
        except OutOfMemoryError:
            return_jobs = self._listener.request_memory
        except CodeMismatchError as error:
            logger.warning("discarding an attempt: %s", error)
            self._listener.reject_pipeline(group.pipeline)
            if isinstance(error, FileVersionError):  # The reload succeeds, so it reports no problem.
                self._context.faults.suspend_worker(str(error))
        except InfrastructureError as error:
            self._context.faults.suspend_worker(str(error))
        except OSError as error:
            self._context.faults.suspend_worker(
                f"cannot start a job under {describe_temporary_directory(error)}"
            )
        for indexes in call.list_pending_jobs():
            return_jobs(group.select_jobs(indexes))

    def _accept_results(self, allocation: _Allocation, results: Results) -> None:
        group, job_count = allocation.group, len(results.indexes)
        if not group.lease.is_cancelled:
            job_seconds = (
                self._free_slots(allocation, job_count if allocation.is_generator else 1) / job_count
            )
            self._last_job_seconds[group.batch.stage_name] = job_seconds
            self._listener.accept_results(group.lease, results, job_seconds)

    def _end_call(self, allocation: _Allocation, _task: asyncio.Task[None]) -> None:
        del self._calls[allocation]
        if allocation.is_generator:
            del allocation.group.lease.open_batches[allocation]
            allocation.group.lease.has_changed.set()
        if allocation.slot_count:  # The call was cancelled, or it raised and its jobs run again.
            self._outbox.add_cancelled_seconds(self._free_slots(allocation, allocation.slot_count))

    def _free_slots(self, allocation: _Allocation, slot_count: int) -> float:
        """Return the slot-seconds for which the call held them."""
        allocation.slot_count -= slot_count
        allocation.group.lease.slot_count -= slot_count
        self._capacity.add_jobs(allocation.group.lease.grant.resources, -slot_count)
        self._has_changed.set()
        return slot_count * max(get_time() - allocation.started_at, MIN_CALL_S)


def _take_jobs(queue: deque[JobGroup], index: int, job_count: int) -> JobGroup:
    """Remove up to `job_count` jobs from the group at `index`."""
    group = queue[index]
    if job_count >= len(group.indexes):
        del queue[index]
        return group
    queue[index] = group.select_jobs(group.indexes[job_count:])
    return group.select_jobs(group.indexes[:job_count])
