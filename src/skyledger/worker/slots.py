"""Starts queued jobs as slots become free."""

import asyncio
from collections import deque
from contextlib import aclosing
from functools import partial
from typing import Protocol

from skyledger.pipeline.loader import Pipeline
from skyledger.pipeline.versions import CodeMismatchError
from skyledger.worker.calls import TIME_SLICE_S, Call, FunctionCall, JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.leases import LeaseState
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.calls import ProcessCall
from skyledger.worker.processes.functions import FunctionPool
from skyledger.worker.results import Results

MAX_CALL_JOBS = 4096
# An async generator frees slots one by one, and each call has a fixed cost. Slots are therefore refilled
# together, at intervals of this share of a job's duration.
REFILL_INTERVAL_SHARE = 0.02
MAX_REFILL_INTERVAL_S = 0.008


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
        self._calls: dict[Call, asyncio.Task[None]] = {}
        self._has_changed = asyncio.Event()
        self._last_job_seconds = 0.0

    @property
    def queue_length(self) -> int:
        return len(self._urgent_queue) + len(self._normal_queue)

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        queue = self._urgent_queue if group.lease.grant.is_urgent else self._normal_queue
        queue.insert(0 if is_first else len(queue), group)
        self._has_changed.set()

    def take_queued_jobs(self) -> list[JobGroup]:
        groups = [*self._urgent_queue, *self._normal_queue]
        self._urgent_queue.clear()
        self._normal_queue.clear()
        return groups

    def drop_cancelled_jobs(self) -> None:
        """Free the slots of cancelled leases. A thread keeps its slot until its function returns."""
        self._urgent_queue, self._normal_queue = (
            deque(group for group in queue if not group.lease.is_cancelled)
            for queue in (self._urgent_queue, self._normal_queue)
        )
        for call, task in self._calls.items():
            if call.group.lease.is_cancelled and call.is_cancellable and not task.cancelling():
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

    def _create_call(self, group: JobGroup) -> Call:
        if group.stage.config.runs_in_child:
            return ProcessCall(group, self._functions, self._outbox, self._accept_results)
        return FunctionCall(group, self._executor, self._accept_results)

    def _start_calls(self, tasks: asyncio.TaskGroup) -> bool:
        """Fill the free slots, and return whether an async generator was started."""
        has_generator = False
        while self.queue_length and self._free_slot_count:
            call = self._create_call(self._take_jobs())
            self._free_slot_count -= call.slot_count
            self._calls[call] = tasks.create_task(self._run_call(call))
            # Unlike `finally`, a callback also runs if the task is cancelled before its first step.
            self._calls[call].add_done_callback(partial(self._end_call, call))
            has_generator |= call.is_generator
        return has_generator

    def _take_jobs(self) -> JobGroup:
        queue = self._urgent_queue or self._normal_queue
        group = queue.popleft()
        if group.is_generator:
            job_count = self._free_slot_count
        elif group.stage.config.is_batch:
            job_count = len(group.lease.jobs) // self._slot_count
        elif group.stage.config.runs_in_child or not 0 < self._last_job_seconds < TIME_SLICE_S:
            job_count = 1  # Further jobs would wait inside the call, where a drain cannot give them back.
        else:
            job_count = len(group.indexes) // self._slot_count
        job_count = min(max(job_count, 1), MAX_CALL_JOBS)
        if job_count >= len(group.indexes):
            return group
        queue.appendleft(group.select_jobs(group.indexes[job_count:]))
        return group.select_jobs(group.indexes[:job_count])

    async def _run_call(self, call: Call) -> None:
        group = call.group
        try:
            for indexes in reversed(await call.run()):
                self._listener.enqueue_jobs(group.select_jobs(indexes), is_first=True)
        except CodeMismatchError:
            self._listener.reject_pipeline(group.pipeline)
            self._listener.return_jobs(group)
        except OSError as error:
            self._faults.suspend_worker(f"cannot start a job under TMPDIR: {error}")
            self._listener.return_jobs(group)

    def _accept_results(self, call: Call, results: Results) -> None:
        if call.group.lease.is_cancelled:
            return
        job_count = len(results.indexes)
        self._last_job_seconds = self._free_slots(call, job_count if call.is_generator else 1) / job_count
        self._listener.accept_results(call.group.lease, results, self._last_job_seconds)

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
