"""Starts queued jobs as slots become free."""

import asyncio
import math
from collections import deque
from contextlib import aclosing
from dataclasses import replace
from functools import partial
from typing import Protocol

import numpy as np

from skyledger.pipeline.loader import Pipeline
from skyledger.pipeline.versions import CodeMismatchError
from skyledger.worker.calls import TIME_SLICE_S, Call, FunctionCall, JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.leases import LeaseState
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.calls import ProcessCall
from skyledger.worker.processes.functions import FunctionPool
from skyledger.worker.processes.isolation import BisectingCall, CallProcess, SharedCall
from skyledger.worker.results import Results

MAX_CALL_JOBS = 4096
# An async generator frees slots one by one, and each call has a fixed cost. Slots are therefore refilled
# together, at intervals of this share of a job's duration.
REFILL_INTERVAL_SHARE = 0.02
MAX_REFILL_INTERVAL_S = 0.008
MAX_BISECTING_CALLS = 8  # Each has a process of its own.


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
        self._crashed_queue: deque[JobGroup] = deque()
        self._interrupted_groups: dict[LeaseState, list[JobGroup]] = {}
        self._bisecting_call_count = 0
        self._shared_processes: dict[tuple[Pipeline, str], CallProcess] = {}  # By version and stage name.
        self._calls: dict[Call, tuple[LeaseState, asyncio.Task[None]]] = {}
        self._has_changed = asyncio.Event()
        self._last_job_seconds = 0.0

    @property
    def queue_length(self) -> int:
        return len(self._crashed_queue) + len(self._urgent_queue) + len(self._normal_queue)

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        queue = self._urgent_queue if group.lease.grant.is_urgent else self._normal_queue
        if group.has_crashed:
            queue = self._crashed_queue
        queue.insert(0 if is_first else len(queue), group)
        self._has_changed.set()

    def take_queued_jobs(self) -> list[JobGroup]:
        groups = [*self._crashed_queue, *self._urgent_queue, *self._normal_queue]
        self._crashed_queue.clear()
        self._urgent_queue.clear()
        self._normal_queue.clear()
        return groups

    def drop_cancelled_jobs(self) -> None:
        """Free the slots of cancelled leases. A thread keeps its slot until its function returns."""
        self._crashed_queue, self._urgent_queue, self._normal_queue = (
            deque(group for group in queue if not group.lease.is_cancelled)
            for queue in (self._crashed_queue, self._urgent_queue, self._normal_queue)
        )
        self._has_changed.set()  # Free slots may have been reserved for a bisecting call.
        for call, (lease, task) in self._calls.items():
            if lease.is_cancelled and call.is_cancellable and not task.cancelling():
                task.cancel()

    async def run(self) -> None:
        async with aclosing(self._functions), asyncio.TaskGroup() as tasks:
            while True:
                await self._has_changed.wait()
                await self._outbox.has_capacity.wait()
                self._has_changed.clear()
                if self._start_calls(tasks):
                    interval_s = REFILL_INTERVAL_SHARE * self._last_job_seconds
                    await asyncio.sleep(min(interval_s, MAX_REFILL_INTERVAL_S))

    def _start_calls(self, tasks: asyncio.TaskGroup) -> bool:
        """Fill the free slots, and return whether an async generator was started."""
        has_generator = False
        while self._free_slot_count:
            if self._crashed_queue and self._bisecting_call_count < MAX_BISECTING_CALLS:
                if not self._start_bisecting_call(tasks):
                    break
            elif queue := self._urgent_queue or self._normal_queue:
                is_generator = queue[0].is_generator
                job_count = self._free_slot_count if is_generator else self._count_slot_jobs(queue[0])
                group = _take_jobs(queue, min(job_count, MAX_CALL_JOBS))
                self._start_call(tasks, self._create_call(group, tasks), group)
                has_generator |= is_generator
            else:
                break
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

    def _create_call(self, group: JobGroup, tasks: asyncio.TaskGroup) -> Call:
        on_results = partial(self._accept_results, group.lease)
        if group.stage.config.runs_in_child:
            return ProcessCall(group, self._functions, self._outbox, on_results)
        if not group.lease.is_isolated:
            return FunctionCall(group, self._executor, on_results)
        self._shared_processes = {key: item for key, item in self._shared_processes.items() if item.is_open}
        if (key := (group.pipeline, group.batch.stage_name)) not in self._shared_processes:
            self._shared_processes[key] = CallProcess(*key, tasks)
        return SharedCall(group, self._shared_processes[key], on_results)

    def _start_bisecting_call(self, tasks: asyncio.TaskGroup) -> bool:
        """Return False until enough slots are free, since each call starts a process."""
        group = self._crashed_queue[0]
        jobs_per_slot = self._count_slot_jobs(group)
        max_slot_count = math.ceil(self._slot_count / MAX_BISECTING_CALLS)
        job_count = min(max_slot_count * jobs_per_slot, len(group.indexes), MAX_CALL_JOBS)
        if (slot_count := math.ceil(job_count / jobs_per_slot)) > self._free_slot_count:
            return False
        group = _take_jobs(self._crashed_queue, job_count)
        process = CallProcess(group.pipeline, group.batch.stage_name, tasks)
        call = BisectingCall(group, slot_count, process, partial(self._accept_results, group.lease))
        self._bisecting_call_count += 1
        self._start_call(tasks, call, group).add_done_callback(self._end_bisecting_call)
        return True

    def _end_bisecting_call(self, _task: asyncio.Task[None]) -> None:
        self._bisecting_call_count -= 1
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
                unfinished = replace(group, indexes=indexes, has_crashed=call.has_crashed)
                if call.has_crashed and not group.has_crashed:
                    self._collect_interrupted_jobs(unfinished)
                else:
                    self._listener.enqueue_jobs(unfinished, is_first=True)
        except CodeMismatchError:
            self._listener.reject_pipeline(group.pipeline)
            self._return_pending_jobs(call, group)
        except OSError as error:
            self._faults.suspend_worker(f"cannot start a job under TMPDIR: {error}")
            self._return_pending_jobs(call, group)

    def _return_pending_jobs(self, call: Call, group: JobGroup) -> None:
        for indexes in call.list_pending_jobs():
            self._listener.return_jobs(group.select_jobs(indexes))

    def _collect_interrupted_jobs(self, group: JobGroup) -> None:
        """Merge a lease's calls that one crash ends together, or each would start its own process."""

        def enqueue_merged_jobs() -> None:
            indexes = np.concatenate([item.indexes for item in self._interrupted_groups.pop(group.lease)])
            self._listener.enqueue_jobs(group.select_jobs(indexes), is_first=True)

        if group.lease not in self._interrupted_groups:
            asyncio.get_running_loop().call_soon(enqueue_merged_jobs)
        self._interrupted_groups.setdefault(group.lease, []).append(group)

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
