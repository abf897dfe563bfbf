"""Chooses the child process for each call of a function."""

import asyncio
import itertools
import logging
import time
import weakref
from collections import defaultdict
from contextlib import AbstractAsyncContextManager, nullcontext

from skyledger.system.process import count_cores
from skyledger.worker.calls import JobGroup
from skyledger.worker.processes.functions import FunctionProcess, ProcessContext, ProcessKey

logger = logging.getLogger(__name__)

IDLE_TIMEOUT_S = 30.0
MAX_BISECTING_PROCESSES = 32


class FunctionPool:
    def __init__(self, context: ProcessContext, *, shares_processes: bool, max_unshared_calls: int) -> None:
        self._unshared_limit = asyncio.Semaphore(max_unshared_calls)
        self._gathering_limit = asyncio.Semaphore(count_cores())  # Its calls only compute.
        self._shares_processes = shares_processes
        self._unshared_stages: set[tuple[str, str]] = set()  # By pipeline version and stage name.
        self._announced_stages: set[tuple[str, str]] = set()
        self._context = context
        self._idle_timers: defaultdict[ProcessKey, dict[FunctionProcess, asyncio.TimerHandle]]
        self._idle_timers = defaultdict(dict)
        self._shared_processes: dict[ProcessKey, FunctionProcess] = {}
        self._successors = weakref.WeakKeyDictionary[FunctionProcess, list[FunctionProcess | None]]()
        self._start_times_ns = weakref.WeakKeyDictionary[FunctionProcess, int]()
        self._bisection_limit = asyncio.Semaphore(MAX_BISECTING_PROCESSES)

    def get_call_limit(self, group: JobGroup) -> AbstractAsyncContextManager[None]:
        """A stage that does not share may have more slots than the worker has memory for children."""
        if group.stage.config.is_gathering:
            return self._gathering_limit
        if not group.is_cooperative or self._can_share(group):
            return nullcontext()
        stage_id = group.pipeline.spec.version, group.batch.stage_name
        if self._shares_processes and not group.can_share_process and stage_id not in self._announced_stages:
            self._announced_stages.add(stage_id)
            logger.warning(
                "each concurrent call of an async function has its own process, because it can reach a "
                "variable or library that may hold state; if no job changes the result of another, "
                "%s.shares_module_state = true lets them share one",
                group.pipeline.spec.format_stage_key(group.batch.stage_name),
            )
        return self._unshared_limit

    def _can_share(self, group: JobGroup) -> bool:
        stage_id = group.pipeline.spec.version, group.batch.stage_name
        return group.can_share_process and stage_id not in self._unshared_stages

    def get_process(self, group: JobGroup) -> FunctionProcess:
        """Return a process for one call. It comes back to the pool when it is idle again."""
        pipeline, stage_name, resources = group.pipeline, group.batch.stage_name, group.lease.grant.resources
        # The jobs of one generator call already share a process, so its calls may on any number of slots.
        is_concurrent_generator = group.is_generator and self._context.slot_count > 1
        is_shared = self._can_share(group) and (self._shares_processes or is_concurrent_generator)
        key = ProcessKey(pipeline, stage_name, resources, is_shared)
        if not is_shared:
            return self._take_idle_process(key)
        if (
            (process := self._shared_processes.get(key)) is None
            or not process.is_open
            or process.has_seen_change
        ):
            self._shared_processes[key] = self._take_idle_process(key)
        return self._shared_processes[key]

    def stop_sharing(self, key: ProcessKey) -> None:
        self._unshared_stages.add((key.pipeline.spec.version, key.stage_name))

    def retire_processes(self, stage_name: str, changed_at_ns: int) -> None:
        """Give no further call to the stage's processes that had started by the Unix time `changed_at_ns`."""
        for process, started_at_ns in self._start_times_ns.items():
            if started_at_ns <= changed_at_ns and process.key.stage_name == stage_name:
                process.is_outdated = True
                if process in self._idle_timers.get(process.key, ()):
                    process.close()

    def close_idle_processes(self) -> None:
        for process in itertools.chain.from_iterable(self._idle_timers.values()):
            process.close()

    def _take_idle_process(self, key: ProcessKey) -> FunctionProcess:
        while self._idle_timers[key]:
            process, timer = self._idle_timers[key].popitem()  # The most recent, so that a surplus expires.
            timer.cancel()
            if process.is_open:
                return process
        process = FunctionProcess(self._context, key, self._release_process)
        self._start_times_ns[process] = time.time_ns()
        return process

    def get_successor(self, crashed: FunctionProcess) -> FunctionProcess:
        """Return each of two processes in turn, so that the calls that `crashed` had are bisected."""
        successors = self._successors.setdefault(crashed, [None, None])
        successors.reverse()
        if (process := successors[0]) is None or not process.is_open:
            process = FunctionProcess(
                self._context, crashed.key, FunctionProcess.close, self._bisection_limit
            )
            successors[0] = process
        return process

    def _release_process(self, process: FunctionProcess) -> None:
        if self._shared_processes.get(process.key) is process:
            del self._shared_processes[process.key]
        if not process.is_reusable or process.has_seen_change:
            process.close()
        else:
            timer = asyncio.get_running_loop().call_later(IDLE_TIMEOUT_S, self._expire_process, process)
            self._idle_timers[process.key][process] = timer

    def _expire_process(self, process: FunctionProcess) -> None:
        process.close()
        del self._idle_timers[process.key][process]
        if not self._idle_timers[process.key]:
            del self._idle_timers[process.key]
