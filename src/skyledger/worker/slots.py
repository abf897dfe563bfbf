"""Starts queued jobs as slots become free, and accepts their results if no file has changed (R19)."""

import asyncio
import logging
import math
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager, closing, nullcontext
from copy import copy
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple, Protocol

from skyledger.pipeline.columns import InputUnavailableError
from skyledger.pipeline.gathering import count_call_jobs
from skyledger.pipeline.loader import Pipeline
from skyledger.protocol.resources import NO_RESOURCES, Resources, WorkerCapacity, count_job_slots
from skyledger.software.records import Record
from skyledger.system.clock import get_time
from skyledger.worker.calls import JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.failures import InfrastructureError, OutOfMemoryError
from skyledger.worker.faults import describe_temporary_directory
from skyledger.worker.function_calls import TIME_SLICE_S
from skyledger.worker.leases import LeaseState
from skyledger.worker.observers import Layers, StageObserver, Verdict, get_observer, take_observations
from skyledger.worker.outbox import Outbox
from skyledger.worker.processes.child import ForkServer
from skyledger.worker.processes.runner import AttemptRunner
from skyledger.worker.results import Results
from skyledger.worker.shared_slots import SlotUser

logger = logging.getLogger(__name__)

MIN_CALL_S = 0.001  # The resolution of the event loop's clock.
MAX_CALL_JOBS = 4096
# With `in_worker`, jobs that end within this share of their duration share one check, and the next call.
CHECK_INTERVAL_SHARE = 0.02
MAX_CHECK_INTERVAL_S = 0.008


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

    def record_contradiction(self, pipeline: Pipeline, stage_name: str, record: Record) -> None:
        """An attempt has read another version of one of the pipeline's own files than `submit`."""


@dataclass(slots=True, eq=False)
class _Allocation:
    """The slots that one call still holds."""

    group: JobGroup
    is_generator: bool
    slot_count: int
    started_at: float

    def release_slots(self, slot_count: int) -> float:
        """Return the slot-seconds for which the call held them."""
        self.slot_count -= slot_count
        return slot_count * max(get_time() - self.started_at, MIN_CALL_S)


class _UncheckedResults(NamedTuple):
    group: JobGroup
    results: Results
    slot_count: int  # The slots stay occupied until the check, which bounds the unchecked results.
    job_seconds: float


class SlotPool:
    def __init__(
        self, context: WorkerContext, outbox: Outbox, listener: SlotListener, fork_server: ForkServer
    ) -> None:
        self._context = context
        self._capacity = WorkerCapacity(context.slot_count, context.resources)
        self._outbox = outbox
        self._listener = listener
        self._tasks = asyncio.TaskGroup()
        self.runner = context.shared_runner or AttemptRunner(
            self._tasks,
            self._reserve_capacity,
            context.slot_count,
            memory_mib=context.resources.memory_mib,
            allows_in_worker=context.allows_in_worker,
            fork_server=fork_server,
        )
        self._urgent_queue: deque[JobGroup] = deque()
        self._normal_queue: deque[JobGroup] = deque()
        self._calls: dict[_Allocation, asyncio.Task[None]] = {}
        self._has_changed = asyncio.Event()
        self._unchecked: list[_UncheckedResults] = []
        self._has_results = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._reservations = AsyncExitStack()  # The outbox capacity for the outputs in `_unchecked`.
        self._last_job_seconds = defaultdict[str, float](float)  # By stage.
        self.slot_quota: int | None = None  # None unless the site runs several campaigns.
        self._user = SlotUser(self._has_changed.set, self._get_next_demand)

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
        self._context.shared_slots.wake_others(self._user)
        return groups

    def drop_cancelled_jobs(self) -> None:
        for group in self.take_queued_jobs():
            if not group.lease.is_cancelled:
                self.enqueue_jobs(group, is_first=False)
        for allocation, task in self._calls.items():
            if allocation.group.lease.is_cancelled and not task.cancelling():
                task.cancel()

    async def run(self) -> None:
        self._task = asyncio.current_task()
        self._context.shared_slots.add_user(self._user)
        with nullcontext() if self._context.shared_runner else closing(self.runner):
            async with self._reservations, self._tasks:
                self._tasks.create_task(self._check_results())
                while True:
                    await self._has_changed.wait()
                    await self._outbox.has_capacity.wait()
                    self._has_changed.clear()
                    self._start_calls()
                    self._listener.record_free_slots(self._capacity)

    def release_slots(self) -> None:
        """Call when `run` is cancelled: other campaigns must not wait for a job that cannot be ended."""
        self._context.shared_slots.remove_user(self._user)

    @asynccontextmanager
    async def _reserve_capacity(self, byte_count: int) -> AsyncIterator[None]:
        """The reservation lasts until the outbox itself counts the outputs."""
        async with AsyncExitStack() as stack:
            await stack.enter_async_context(self._outbox.reserve_capacity(byte_count))
            yield
            if self._unchecked:
                self._reservations.push_async_exit(stack.pop_all())

    async def _check_results(self) -> None:
        while True:
            await self._has_results.wait()
            self._has_results.clear()
            async with self._reservations.pop_all():
                delay_s = await self._accept_unchecked_results()
            if delay_s:
                await asyncio.sleep(delay_s)

    async def _accept_unchecked_results(self) -> float:
        """Check the files once for all jobs that have read the same. Return the next check's delay."""
        items, self._unchecked = self._unchecked, []
        attempts = [
            (get_observer(item.group.pipeline, item.group.batch.stage_name), take_observations(item.results))
            for item in items
        ]
        observed = {
            (observer, layers) for observer, layers in attempts if observer and observer.has_evidence(layers)
        }
        verdicts = await asyncio.to_thread(_check_attempts, observed) if observed else {}
        for (group, results, slot_count, job_seconds), (observer, layers) in zip(
            items, attempts, strict=True
        ):
            self._free_slots(group.lease, slot_count)
            verdict = (observer and verdicts.get((observer, layers))) or Verdict(None)
            results.record = verdict.record
            if verdict.is_repeatable and group.lease.repeated_indexes.isdisjoint(results.indexes.tolist()):
                self._repeat_jobs(group.select_jobs(results.indexes), job_seconds, verdict.problem)
                continue
            if verdict.problem:
                self._reject_pipeline(group, verdict)
            if not verdict.problem and not group.lease.is_cancelled:
                self._listener.accept_results(group.lease, results, job_seconds)
            else:
                self._outbox.add_cancelled_seconds(job_seconds * len(results.indexes))
                self._listener.return_jobs(group.select_jobs(results.indexes))
        return group.stage.config.in_worker * min(CHECK_INTERVAL_SHARE * job_seconds, MAX_CHECK_INTERVAL_S)

    def _repeat_jobs(self, group: JobGroup, job_seconds: float, problem: str) -> None:
        """One file that a job has waited for must not suspend the worker and its other jobs."""
        if not group.lease.repeated_indexes:
            logger.warning("jobs run again: %s", problem)
        group.lease.repeated_indexes.update(group.indexes.tolist())
        group.lease.start_times[group.indexes] = math.inf
        self._outbox.add_cancelled_seconds(job_seconds * len(group.indexes))
        self._listener.enqueue_jobs(group, is_first=True)

    def _reject_pipeline(self, group: JobGroup, verdict: Verdict) -> None:
        """The next load starts new fork servers, in case that they have imported the changed file."""
        if verdict.is_contradiction and verdict.record:
            self._listener.record_contradiction(group.pipeline, group.batch.stage_name, verdict.record)
        self._listener.reject_pipeline(group.pipeline)
        self._context.faults.suspend_worker(verdict.problem)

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
        capacity = self._context.shared_slots.subtract_others(self._user, self._capacity)
        for queue in (self._urgent_queue, self._normal_queue):
            for index, group in enumerate(queue):
                if not (allowed_count := self._count_allowed_jobs(group.lease.grant.resources)):
                    return None
                if (free_count := int(capacity.count_fitting_jobs(group.lease.grant.resources))) > 0:
                    return queue, index, min(free_count, allowed_count)
                if capacity.count_fitting_jobs(NO_RESOURCES) < 1:
                    return None
                capacity = copy(capacity)
                capacity.add_jobs(group.lease.grant.resources, 1)
        return None

    def _count_allowed_jobs(self, demand: Resources) -> int:
        """Return how many more such jobs the quota allows. One may always run, whatever its size."""
        if self.slot_quota is None:
            return self._context.slot_count
        count_slots = partial(count_job_slots, self._context.slot_count, self._context.resources)
        used_count = sum(count_slots(item) * count for item, count in self._user.job_counts.items())
        return max((self.slot_quota - used_count) // count_slots(demand), int(not used_count))

    def _get_next_demand(self) -> Resources | None:
        if (queue := self._urgent_queue or self._normal_queue) and self._outbox.has_capacity.is_set():
            demand = queue[0].lease.grant.resources
            return demand if self._count_allowed_jobs(demand) else None
        return None

    def _count_slot_jobs(self, group: JobGroup) -> int:
        """Return the number of jobs of `group` that one slot takes at once."""
        config, job_seconds = group.stage.config, self._last_job_seconds[group.batch.stage_name]
        slot_count = self._context.count_concurrent_jobs(group.lease.grant.resources)
        slot_count = min(slot_count, self.slot_quota or slot_count)
        if config.is_gathering:
            return count_call_jobs(group.batch.inputs.sources, group.indexes)
        if config.is_batch:
            return max(1, group.initial_job_count // slot_count)
        shares_process = config.shares_module_state or config.in_worker or group.can_share_process
        if config.command or config.timeout_s or not job_seconds or not shares_process:
            return 1
        # Further jobs would wait inside the call, where a drain cannot give them back.
        return max(1, min(len(group.indexes) // slot_count, int(TIME_SLICE_S / job_seconds)))

    def _start_call(self, allocation: _Allocation) -> None:
        lease = allocation.group.lease
        self._capacity.add_jobs(lease.grant.resources, allocation.slot_count)
        self._user.job_counts[lease.grant.resources] += allocation.slot_count
        self._context.shared_slots.record_start(self._user)
        lease.slot_count += allocation.slot_count
        lease.start_times[allocation.group.indexes] = lease.last_started_at = allocation.started_at
        if allocation.is_generator:
            lease.open_batches[allocation] = allocation.group.indexes
        task = self._calls[allocation] = self._tasks.create_task(self._run_call(allocation))
        # Unlike `finally`, a callback also runs if the task is cancelled before its first step.
        task.add_done_callback(partial(self._end_call, allocation))

    async def _run_call(self, allocation: _Allocation) -> None:
        group = allocation.group
        call = self.runner.create_call(group, partial(self._hold_results, allocation))
        return_jobs: Callable[[JobGroup], None] = self._listener.return_jobs
        try:
            for indexes in reversed(await call.run()):
                group.lease.start_times[indexes] = math.inf
                self._listener.enqueue_jobs(group.select_jobs(indexes), is_first=True)
            return
        except asyncio.CancelledError:
            if group.lease.is_cancelled or self._task is None or self._task.cancelling():
                raise
            self.runner.refuse_in_worker(group, "cancelled its own task")
            return_jobs = partial(self._listener.enqueue_jobs, is_first=True)
        except InputUnavailableError:
            logger.warning("giving back jobs: their process has read an input that was freed or unavailable")
        except OutOfMemoryError:
            return_jobs = self._listener.request_memory
        except InfrastructureError as error:
            self._context.faults.suspend_worker(str(error))
        except OSError as error:
            self._context.faults.suspend_worker(
                f"cannot start a job under {describe_temporary_directory(error)}"
            )
        for indexes in call.list_pending_jobs():
            return_jobs(group.select_jobs(indexes))

    def _hold_results(self, allocation: _Allocation, results: Results) -> None:
        group, job_count = allocation.group, len(results.indexes)
        slot_count = job_count if allocation.is_generator else 1
        job_seconds = allocation.release_slots(slot_count) / job_count
        self._last_job_seconds[group.batch.stage_name] = job_seconds
        self._unchecked.append(_UncheckedResults(group, results, slot_count, job_seconds))
        self._has_results.set()

    def _end_call(self, allocation: _Allocation, _task: asyncio.Task[None]) -> None:
        del self._calls[allocation]
        if allocation.is_generator:
            del allocation.group.lease.open_batches[allocation]
            allocation.group.lease.has_changed.set()
        if allocation.slot_count:  # The call was cancelled, or it raised and its jobs run again.
            self._free_slots(allocation.group.lease, allocation.slot_count)
            self._outbox.add_cancelled_seconds(allocation.release_slots(allocation.slot_count))

    def _free_slots(self, lease: LeaseState, slot_count: int) -> None:
        lease.slot_count -= slot_count
        self._capacity.add_jobs(lease.grant.resources, -slot_count)
        self._user.job_counts[lease.grant.resources] -= slot_count
        self._has_changed.set()
        self._context.shared_slots.wake_others(self._user)


def _check_attempts(
    attempts: set[tuple[StageObserver, Layers]],
) -> dict[tuple[StageObserver, Layers], Verdict]:
    return {(observer, layers): observer.check_attempt(layers) for observer, layers in attempts}


def _take_jobs(queue: deque[JobGroup], index: int, job_count: int) -> JobGroup:
    """Remove up to `job_count` jobs from the group at `index`."""
    group = queue[index]
    if job_count >= len(group.indexes):
        del queue[index]
        return group
    queue[index] = group.select_jobs(group.indexes[job_count:])
    return group.select_jobs(group.indexes[:job_count])
