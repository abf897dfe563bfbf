"""Starts the attempts of a worker's slots and of `jobs run` (R19)."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, nullcontext
from functools import partial

from skyledger.worker.calls import JobGroup, ResultsCallback, SlotCall
from skyledger.worker.external_inputs import CheckedCall, FileHasher, InputStates
from skyledger.worker.input_changes import InputHistory
from skyledger.worker.observers import get_tracing_context
from skyledger.worker.processes.calls import ChildCall
from skyledger.worker.processes.child import ForkServer
from skyledger.worker.processes.commands import CommandCall
from skyledger.worker.processes.functions import ProcessContext, ReserveCapacity
from skyledger.worker.processes.in_worker import InWorkerCall, LoopGuard
from skyledger.worker.processes.pool import FunctionPool
from skyledger.worker.processes.space import SpaceMonitor

MAX_UNSHARED_SLOTS = 64  # With more slots, async calls with `can_share_process` try to share one child.
CHILD_MEMORY_MIB = 20  # About twice what a child and its supervisor use before their first job.


class AttemptRunner:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        reserve_capacity: ReserveCapacity,
        slot_count: int,
        *,
        memory_mib: int = 0,
        allows_in_worker: bool = False,
        is_interactive: bool = False,
        keeps_logs: bool = False,
        fork_server: ForkServer | None = None,
    ) -> None:
        """With `is_interactive`, children use this process's standard streams. It closes `fork_server`."""
        self._guard = LoopGuard(is_enabled=allows_in_worker)
        self._hasher = FileHasher()
        self._input_histories = defaultdict[str, InputHistory](InputHistory)  # By stage name.
        self.fork_server = fork_server or ForkServer(is_interactive=is_interactive)
        self._context = ProcessContext(
            self.fork_server,
            reserve_capacity,
            tasks,
            slot_count,
            keeps_logs,
            asyncio.Event(),
            SpaceMonitor(),
            set(),
            set(),
        )
        self._pool = FunctionPool(
            self._context,
            shares_processes=slot_count > MAX_UNSHARED_SLOTS,
            max_unshared_calls=max(MAX_UNSHARED_SLOTS, memory_mib // CHILD_MEMORY_MIB),
        )

    def close(self) -> None:
        """Call this after `tasks` has ended."""
        self._context.fork_server.close()
        self._context.space_monitor.close()
        self._guard.close()

    def start_drain(self) -> None:
        """Count no further failures, because the worker's signal may have reached its jobs too."""
        self._context.is_draining.set()
        self._pool.close_idle_processes()

    def refuse_in_worker(self, group: JobGroup, reason: str) -> None:
        self._guard.refuse_stage(group, reason)

    def create_call(self, group: JobGroup, on_results: ResultsCallback) -> SlotCall:
        if group.stage.config.external_inputs:
            return CheckedCall(group, self._hasher, partial(self._create_checked_call, group), on_results)
        return self._create_stage_call(group, on_results)

    def _create_checked_call(
        self, group: JobGroup, states: InputStates, on_results: ResultsCallback
    ) -> SlotCall:
        """A result must not get a file's new digest from modules that have cached its earlier contents."""
        config, name = group.stage.config, group.batch.stage_name
        # A tracer checks what the import has read, except for `unchecked_inputs`.
        is_import_checked = get_tracing_context(group.pipeline, name) and not config.unchecked_inputs
        shares_state = config.shares_module_state or config.in_worker or group.is_cooperative
        if not config.command and (shares_state or not is_import_checked):
            if self._input_histories[name].add_states(states.items()):
                self._guard.refuse_stage(group, "may have cached an external input that has changed")
                self._pool.retire_processes(name, time.time_ns())
            elif not is_import_checked:  # An import may precede a path's first job.
                self._pool.retire_processes(
                    name, max((max(times) for _, times in states.values()), default=0)
                )
        return self._create_stage_call(group, on_results)

    def _create_stage_call(self, group: JobGroup, on_results: ResultsCallback) -> SlotCall:
        if group.stage.config.command:
            return CommandCall(group, self._context, on_results)
        if self._guard.allows_stage(group):
            return InWorkerCall(group, self._guard, on_results)
        return ChildCall(group, self._context, self._pool, on_results)


@asynccontextmanager
async def open_shared_runner(
    slot_count: int, memory_mib: int, *, allows_in_worker: bool = False
) -> AsyncIterator[AttemptRunner]:
    """Run the jobs of all workers of this process, which have `slot_count` slots in total.

    A reply reserves no outbox capacity, because one full outbox would then block every worker's replies.
    """
    async with AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        runner = AttemptRunner(
            tasks, nullcontext, slot_count, memory_mib=memory_mib, allows_in_worker=allows_in_worker
        )
        stack.callback(runner.close)
        yield runner
        runner.start_drain()  # Idle children would keep `tasks` open.
