"""Starts queued jobs as slots become free."""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial

from skyledger.pipeline.loader import CallStyle
from skyledger.worker.calls import Call, JobGroup
from skyledger.worker.leases import LeaseState
from skyledger.worker.outbox import Outbox
from skyledger.worker.results import Results

MAX_CALL_JOBS = 4096
# An async generator frees slots one by one, and each call has a fixed cost. Slots are therefore refilled
# together, at intervals of this share of a job's duration.
REFILL_INTERVAL_SHARE = 0.02
MAX_REFILL_INTERVAL_S = 0.008


class SlotPool:
    """`on_results` receives the lease, the results and the slot-seconds of each of their jobs."""

    def __init__(
        self,
        slot_count: int,
        executor: Executor,
        outbox: Outbox,
        on_results: Callable[[LeaseState, Results, float], None],
    ) -> None:
        self._slot_count = slot_count
        self._free_slot_count = slot_count
        self._executor = executor
        self._outbox = outbox
        self._on_results = on_results
        self._urgent_queue: deque[JobGroup] = deque()
        self._normal_queue: deque[JobGroup] = deque()
        self._calls: dict[Call, asyncio.Task[None]] = {}
        self._has_changed = asyncio.Event()
        self._last_job_seconds = 0.0

    @property
    def queue_length(self) -> int:
        return len(self._urgent_queue) + len(self._normal_queue)

    def enqueue_jobs(self, group: JobGroup) -> None:
        self._get_queue(group.lease).append(group)
        self._has_changed.set()

    def drop_cancelled_jobs(self) -> None:
        """Free the slots of cancelled leases. A thread keeps its slot until its function returns."""
        self._urgent_queue, self._normal_queue = (
            deque(group for group in queue if not group.lease.is_cancelled)
            for queue in (self._urgent_queue, self._normal_queue)
        )
        for call, task in self._calls.items():
            is_async = call.group.stage.style is not CallStyle.SYNC
            if call.group.lease.is_cancelled and is_async and not task.cancelling():
                task.cancel()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await self._has_changed.wait()
                await self._outbox.has_capacity.wait()
                self._has_changed.clear()
                if self._start_calls(tasks):
                    interval_s = REFILL_INTERVAL_SHARE * self._last_job_seconds
                    await asyncio.sleep(min(interval_s, MAX_REFILL_INTERVAL_S))

    def _get_queue(self, lease: LeaseState) -> deque[JobGroup]:
        return self._urgent_queue if lease.grant.is_urgent else self._normal_queue

    def _start_calls(self, tasks: asyncio.TaskGroup) -> bool:
        """Fill the free slots, and return whether an async generator was started."""
        has_generator = False
        while self.queue_length and self._free_slot_count:
            call = Call(self._take_jobs(), self._executor, self._accept_results)
            self._free_slot_count -= call.slot_count
            self._calls[call] = tasks.create_task(self._run_call(call))
            # Unlike `finally`, a callback also runs if the task is cancelled before its first step.
            self._calls[call].add_done_callback(partial(self._end_call, call))
            has_generator |= call.is_generator
        return has_generator

    def _take_jobs(self) -> JobGroup:
        queue = self._urgent_queue or self._normal_queue
        group = queue.popleft()
        if group.stage.style is CallStyle.ASYNC_GENERATOR:
            job_count = self._free_slot_count
        elif group.stage.is_batch:
            job_count = len(group.lease.jobs) // self._slot_count
        else:
            job_count = len(group.indexes) // self._slot_count
        job_count = min(max(job_count, 1), MAX_CALL_JOBS)
        if job_count >= len(group.indexes):
            return group
        queue.appendleft(group.select_jobs(group.indexes[job_count:]))
        return group.select_jobs(group.indexes[:job_count])

    async def _run_call(self, call: Call) -> None:
        for indexes in reversed(await call.run()):
            if not call.group.lease.is_cancelled:
                self._get_queue(call.group.lease).appendleft(call.group.select_jobs(indexes))
                self._has_changed.set()

    def _accept_results(self, call: Call, results: Results) -> None:
        if call.group.lease.is_cancelled:
            return
        job_count = len(results.indexes)
        self._last_job_seconds = self._free_slots(call, job_count if call.is_generator else 1) / job_count
        self._on_results(call.group.lease, results, self._last_job_seconds)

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
