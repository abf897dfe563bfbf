"""Starts queued jobs as slots become free."""

import asyncio
import math
from collections import deque
from contextlib import aclosing
from functools import partial
from typing import Protocol

from skyledger.pipeline.loader import Pipeline
from skyledger.pipeline.versions import CodeMismatchError
from skyledger.system.process import count_cores
from skyledger.worker.calls import TIME_SLICE_S, Call, FunctionCall, JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.leases import LeaseState
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.calls import IsolatedCall, ProcessCall
from skyledger.worker.processes.functions import FunctionPool
from skyledger.worker.results import Results

MAX_CALL_JOBS = 4096
# An async generator frees slots one by one, and each call has a fixed cost. Slots are therefore refilled
# together, at intervals of this share of a job's duration.
REFILL_INTERVAL_SHARE = 0.02
MAX_REFILL_INTERVAL_S = 0.008
# The slots of isolated leases share this many child processes, or one per core if that is more.
MIN_ISOLATED_CALL_LIMIT = 8


class SlotListener(Protocol):
    def accept_results(self, lease: LeaseState, results: Results, job_seconds: float) -> None:
        """`job_seconds` is the slot time of each job."""

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        """Queue jobs that a call left unfinished, if they may still start."""

    def return_jobs(self, group: JobGroup) -> None:
        """Give jobs back to the leader."""

    def reject_pipeline(self, pipeline: Pipeline) -> None:
        """Start no more jobs of `pipeline`, whose files have changed."""


class SlotPool:
    def __init__(self, context: WorkerContext, outbox: Outbox, listener: SlotListener) -> None:
        self._slot_count = context.slot_count
        self._free_slot_count = context.slot_count
        self._executor = context.executor
        self._faults = context.faults
        self._outbox = outbox
        self._listener = listener
        self._functions = FunctionPool()
        self._urgent_queue: deque[JobGroup] = deque()
        self._normal_queue: deque[JobGroup] = deque()
        self._isolated_queue: deque[JobGroup] = deque()  # Their turn has come, and they await a process.
        self._isolated_functions = FunctionPool()
        self._isolated_call_count = 0
        self._isolated_call_limit = max(MIN_ISOLATED_CALL_LIMIT, count_cores())
        self._calls: dict[Call, tuple[LeaseState, asyncio.Task[None]]] = {}
        self._has_changed = asyncio.Event()
        self._last_job_seconds = 0.0

    @property
    def queue_length(self) -> int:
        return len(self._isolated_queue) + len(self._urgent_queue) + len(self._normal_queue)

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        queue = self._urgent_queue if group.lease.grant.is_urgent else self._normal_queue
        queue.insert(0 if is_first else len(queue), group)
        self._has_changed.set()

    def take_queued_jobs(self) -> list[JobGroup]:
        groups = [*self._isolated_queue, *self._urgent_queue, *self._normal_queue]
        self._isolated_queue.clear()
        self._urgent_queue.clear()
        self._normal_queue.clear()
        return groups

    def drop_cancelled_jobs(self) -> None:
        """Free the slots of cancelled leases. A thread keeps its slot until its function returns."""
        self._isolated_queue, self._urgent_queue, self._normal_queue = (
            deque(group for group in queue if not group.lease.is_cancelled)
            for queue in (self._isolated_queue, self._urgent_queue, self._normal_queue)
        )
        self._has_changed.set()  # Free slots may have been reserved for an isolated call.
        for call, (lease, task) in self._calls.items():
            if lease.is_cancelled and call.is_cancellable and not task.cancelling():
                task.cancel()

    async def run(self) -> None:
        async with (
            aclosing(self._functions),
            aclosing(self._isolated_functions),
            asyncio.TaskGroup() as tasks,
        ):
            while True:
                await self._has_changed.wait()
                await self._outbox.has_capacity.wait()
                self._has_changed.clear()
                if self._start_calls(tasks):
                    interval_s = REFILL_INTERVAL_SHARE * self._last_job_seconds
                    await asyncio.sleep(min(interval_s, MAX_REFILL_INTERVAL_S))
                if self._isolated_functions.has_idle_processes and not self._has_isolated_jobs():
                    tasks.create_task(self._isolated_functions.aclose())

    def _has_isolated_jobs(self) -> bool:
        queues = (self._isolated_queue, self._urgent_queue, self._normal_queue)
        return self._isolated_call_count > 0 or any(queue[0].lease.is_isolated for queue in queues if queue)

    def _start_calls(self, tasks: asyncio.TaskGroup) -> bool:
        """Fill the free slots, and return whether an async generator was started."""
        has_generator = False
        while self._free_slot_count:
            queue = self._urgent_queue or self._normal_queue
            if self._isolated_queue and self._isolated_call_count < self._isolated_call_limit:
                if not self._start_isolated_call(tasks):
                    break
            elif not queue:
                break
            elif queue[0].lease.is_isolated and not queue[0].stage.config.runs_in_child:
                self._isolated_queue.append(queue.popleft())
            else:
                job_count = (
                    self._free_slot_count if queue[0].is_generator else self._count_slot_jobs(queue[0])
                )
                group = _take_jobs(queue, min(job_count, MAX_CALL_JOBS))
                self._start_call(tasks, self._create_call(group), group)
                has_generator |= group.is_generator
        return has_generator

    def _count_slot_jobs(self, group: JobGroup) -> int:
        """Return the number of jobs of `group` that one slot takes at once."""
        if group.is_generator:
            return 1
        if group.stage.config.is_batch:
            return max(1, len(group.lease.jobs) // self._slot_count)
        if group.stage.config.runs_in_child or not 0 < self._last_job_seconds < TIME_SLICE_S:
            return 1  # Further jobs would wait inside the call, where a drain cannot give them back.
        return max(1, len(group.indexes) // self._slot_count)

    def _create_call(self, group: JobGroup) -> Call:
        on_results = partial(self._accept_results, group.lease)
        if group.stage.config.runs_in_child:
            return ProcessCall(group, self._functions, self._outbox, on_results)
        return FunctionCall(group, self._executor, on_results)

    def _start_isolated_call(self, tasks: asyncio.TaskGroup) -> bool:
        """Return False until enough slots are free: a few processes with small calls would be slow."""
        group = self._isolated_queue[0]
        jobs_per_slot = self._count_slot_jobs(group)
        max_slot_count = math.ceil(self._slot_count / self._isolated_call_limit)
        job_count = min(max_slot_count * jobs_per_slot, len(group.indexes), MAX_CALL_JOBS)
        if (slot_count := math.ceil(job_count / jobs_per_slot)) > self._free_slot_count:
            return False
        group = _take_jobs(self._isolated_queue, job_count)
        on_results = partial(self._accept_results, group.lease)
        call = IsolatedCall(group, slot_count, self._isolated_functions, self._outbox, on_results)
        self._isolated_call_count += 1
        self._start_call(tasks, call, group).add_done_callback(self._end_isolated_call)
        return True

    def _end_isolated_call(self, _task: asyncio.Task[None]) -> None:
        self._isolated_call_count -= 1
        self._has_changed.set()

    def _start_call(self, tasks: asyncio.TaskGroup, call: Call, group: JobGroup) -> asyncio.Task[None]:
        self._free_slot_count -= call.slot_count
        task = tasks.create_task(self._run_call(call, group))
        self._calls[call] = (group.lease, task)
        # Unlike `finally`, a callback also runs if the task is cancelled before its first step.
        task.add_done_callback(partial(self._end_call, call))
        return task

    async def _run_call(self, call: Call, group: JobGroup) -> None:
        try:
            for indexes in reversed(await call.run()):
                self._listener.enqueue_jobs(group.select_jobs(indexes), is_first=True)
        except CodeMismatchError:
            self._listener.reject_pipeline(group.pipeline)
            self._listener.return_jobs(group)
        except OSError as error:
            self._faults.suspend_worker(f"cannot start a job under TMPDIR: {error}")
            self._listener.return_jobs(group)

    def _accept_results(self, lease: LeaseState, call: Call, results: Results) -> None:
        if lease.is_cancelled:
            return
        job_count = len(results.indexes)
        self._last_job_seconds = self._free_slots(call, job_count if call.is_generator else 1) / job_count
        self._listener.accept_results(lease, results, self._last_job_seconds)

    def _end_call(self, call: Call, _task: asyncio.Task[None]) -> None:
        del self._calls[call]
        if call.slot_count:  # It was cancelled, or it raised and its jobs run again.
            self._outbox.add_cancelled_seconds(self._free_slots(call, call.slot_count))

    def _free_slots(self, call: Call, slot_count: int) -> float:
        """Return the slot-seconds for which `call` held them."""
        call.slot_count -= slot_count
        self._free_slot_count += slot_count
        self._has_changed.set()
        return slot_count * call.measure_elapsed_seconds()


def _take_jobs(queue: deque[JobGroup], job_count: int) -> JobGroup:
    """Remove up to `job_count` jobs from the first group of `queue`."""
    group = queue.popleft()
    if job_count >= len(group.indexes):
        return group
    queue.appendleft(group.select_jobs(group.indexes[job_count:]))
    return group.select_jobs(group.indexes[:job_count])
