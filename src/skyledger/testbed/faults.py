"""Starts a scenario's faults at their triggers, and ends them."""

import asyncio
import contextlib
import logging
import time

import msgspec

from skyledger.config.scenario import Action, Fault, Trigger
from skyledger.system.clock import get_time
from skyledger.testbed.actions import FaultAction
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.monitor import StatusMonitor
from skyledger.testbed.nodes import Effect, LocalNode
from skyledger.testbed.targets import select_targets

logger = logging.getLogger(__name__)

_SITE_ACTIONS = (Action.ISOLATE_SITE, Action.KILL_SITE, Action.DESTROY_SITE)
_SITE_CHANGES = (Action.ADD_SITE, Action.RETIRE_SITE)  # These end once the ledger has committed them.


class FaultRecord(msgspec.Struct):
    action: Action
    site: str
    peer: str | None = None
    nodes: list[str] = []
    fired: bool = False
    started_at: float | None = None  # Unix seconds.
    ended_at: float | None = None

    def __str__(self) -> str:
        if self.action in (*_SITE_ACTIONS, *_SITE_CHANGES):
            return f"{self.action} {self.site}"
        return f"{self.action} {', '.join(self.nodes or filter(None, (self.site, self.peer)))}"


class _ScheduledFault:
    def __init__(self, testbed: Testbed, fault: Fault, index: int) -> None:
        self.fault = fault
        self.action = FaultAction(testbed, fault, index)
        self.record = FaultRecord(fault.action, fault.site, fault.peer)
        self.applied = asyncio.Event()

    def set_site(self, site: str) -> None:
        self.fault, self.record.site = msgspec.structs.replace(self.fault, site=site), site
        self.action.set_fault(self.fault)


class FaultInjector:
    def __init__(self, testbed: Testbed, monitor: StatusMonitor) -> None:
        self._testbed = testbed
        self._monitor = monitor
        self._schedule = [
            _ScheduledFault(testbed, fault, index) for index, fault in enumerate(testbed.scenario.faults)
        ]
        self._trigger_tasks: list[asyncio.Task[None]] = []
        self._publication_started = asyncio.Event()
        self._started_at = 0.0

    @property
    def records(self) -> list[FaultRecord]:
        return [entry.record for entry in self._schedule]

    def list_disconnected_sites(self) -> list[str]:
        active_records = (record for record in self.records if record.fired and record.ended_at is None)
        sites = [record.site for record in active_records if record.action in _SITE_ACTIONS]
        for site in self._testbed.scenario.sites:
            if all(Effect.DOWN in node.effects for node in self._testbed.list_nodes(site)):
                sites.append(site)
        return sites

    async def run(self) -> None:
        """Inject the faults. `at_s` counts from this call. Cancellation undoes nothing."""
        self._started_at = get_time()
        groups: dict[Trigger, list[_ScheduledFault]] = {}
        for entry in self._schedule:
            groups.setdefault(entry.fault.trigger, []).append(entry)
        async with asyncio.TaskGroup() as tasks:
            for trigger, group in groups.items():
                self._trigger_tasks.append(tasks.create_task(self._fire_group(trigger, group, tasks)))

    async def fire_publication_faults(self) -> None:
        """Return once every fault with `at_event = "publish"` is in effect."""
        self._publication_started.set()
        for entry in self._schedule:
            if entry.fault.at_event:
                await entry.applied.wait()

    def cancel_triggers(self) -> None:
        """Fire no more faults. Active ones still end on schedule."""
        for task in self._trigger_tasks:
            task.cancel()

    async def _fire_group(
        self, trigger: Trigger, group: list[_ScheduledFault], tasks: asyncio.TaskGroup
    ) -> None:
        for entry in group:
            if entry.fault.action == Action.ROLLBACK_DISK:
                await self._wait_for_trigger(_compute_midpoint(trigger))
                await entry.action.copy_disks()
        await self._wait_for_trigger(trigger)
        for entry in group:
            if trigger.at_stage and entry.fault.hits_owner:
                entry.set_site(self._monitor.stage_starts[trigger.at_stage].site)
        targets = await select_targets(self._testbed, [entry.fault for entry in group])
        for entry, nodes in zip(group, targets, strict=True):
            tasks.create_task(self._run_fault(entry, nodes, tasks))

    async def _wait_for_trigger(self, trigger: Trigger) -> None:
        if trigger.at_s is not None:
            await asyncio.sleep(self._started_at + trigger.at_s - get_time())
        elif (progress := trigger.at_progress) is not None:
            await self._monitor.wait_until(
                lambda: self._monitor.has_campaign and self._monitor.progress >= progress
            )
        elif (stage := trigger.at_stage) is not None:
            start = await self._monitor.wait_until(lambda: self._monitor.stage_starts.get(stage))
            await asyncio.sleep(start.time + trigger.delay_s - get_time())
        else:
            await self._publication_started.wait()

    async def _run_fault(
        self, entry: _ScheduledFault, nodes: list[LocalNode], tasks: asyncio.TaskGroup
    ) -> None:
        fault, record = entry.fault, entry.record
        deadline = None if fault.duration_s is None else get_time() + fault.duration_s
        record.fired, record.started_at, record.nodes = True, time.time(), [node.name for node in nodes]
        await entry.action.apply_fault(nodes)
        entry.applied.set()
        tasks.create_task(entry.action.delete_unused_disks())
        if fault.action in _SITE_CHANGES:
            record.ended_at = time.time()
            logger.info("committed %s", record)
            return
        logger.info("fault started: %s", record)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                if fault.until_done_jobs is not None:
                    await self._wait_for_isolated_jobs(fault.site, fault.until_done_jobs)
                elif fault.every_s is not None:
                    await entry.action.repeat_action(fault.every_s)
                else:
                    await asyncio.Future()
        record.ended_at = time.time()
        await entry.action.undo_fault()
        logger.info("fault ended: %s", record)

    async def _wait_for_isolated_jobs(self, site: str, job_count: int) -> None:
        monitor = self._monitor
        target_count = monitor.statuses[site].local_done_job_count + job_count
        await monitor.wait_until(
            lambda: monitor.is_fenced(site) and monitor.statuses[site].local_done_job_count >= target_count
        )


def _compute_midpoint(trigger: Trigger) -> Trigger:
    """Return the trigger halfway between the submission and `trigger`, or a stage's start and its delay."""
    if trigger.at_stage is not None:
        return trigger._replace(delay_s=trigger.delay_s / 2)
    if trigger.at_s is not None:
        return Trigger(at_s=trigger.at_s / 2)
    return Trigger(at_progress=0.5 if trigger.at_progress is None else trigger.at_progress / 2)
