"""Starts the attempts of a worker's slots and of `jobs run` (R19)."""

import asyncio
from functools import partial

from skyledger.specs.pipeline import SYNTHETIC_MODULE
from skyledger.worker.calls import JobGroup, ResultsCallback, SlotCall
from skyledger.worker.external_inputs import CheckedCall, FileHasher
from skyledger.worker.function_calls import AsyncCall
from skyledger.worker.processes.calls import ChildCall
from skyledger.worker.processes.checks import WorkerMonitor
from skyledger.worker.processes.child import ForkServer
from skyledger.worker.processes.commands import CommandCall
from skyledger.worker.processes.functions import ProcessContext, ReserveCapacity
from skyledger.worker.processes.pool import FunctionPool

MAX_UNSHARED_SLOTS = 64  # With more slots, the calls of an async function try to share one child.
CHILD_MEMORY_MIB = 20  # About twice what a child and its supervisor use before their first job.


class AttemptRunner:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        reserve_capacity: ReserveCapacity,
        slot_count: int,
        *,
        memory_mib: int = 0,
        is_load_test: bool = False,
        is_interactive: bool = False,
        keeps_logs: bool = False,
    ) -> None:
        """If `is_interactive`, children use this process's stdin, stdout and stderr."""
        self._is_load_test = is_load_test
        self._monitor = WorkerMonitor()
        self._hasher = FileHasher()
        fork_server = ForkServer(is_interactive=is_interactive)
        self._context = ProcessContext(fork_server, reserve_capacity, tasks, keeps_logs)
        self._pool = FunctionPool(
            self._context,
            shares_processes=slot_count > MAX_UNSHARED_SLOTS,
            max_unshared_calls=max(MAX_UNSHARED_SLOTS, memory_mib // CHILD_MEMORY_MIB),
        )

    def close(self) -> None:
        """Call this after `tasks` has ended."""
        self._context.fork_server.close()

    def start_drain(self) -> None:
        """Count no further failures, because the worker's signal may have reached its jobs too."""
        self._monitor.is_draining = True
        self._pool.close_idle_processes()

    def create_call(self, group: JobGroup, on_results: ResultsCallback) -> SlotCall:
        if group.stage.config.external_inputs:
            return CheckedCall(group, self._hasher, partial(self._create_stage_call, group), on_results)
        return self._create_stage_call(group, on_results)

    def _create_stage_call(self, group: JobGroup, on_results: ResultsCallback) -> SlotCall:
        config = group.stage.config
        if config.command:
            return CommandCall(group, self._monitor, self._context, on_results)
        # The synthetic pipeline uses no file, and a load test has thousands of workers in one process.
        if group.is_cooperative and (config.module_name == SYNTHETIC_MODULE or self._is_load_test):
            return AsyncCall(group, on_results)
        return ChildCall(group, self._monitor, self._pool, on_results)
