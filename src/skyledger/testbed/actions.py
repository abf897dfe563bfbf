"""What each fault action does to processes, disks and links, and how it is undone."""

import asyncio
import itertools
import signal
from pathlib import Path
from random import Random

from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.config.scenario import Action, Fault
from skyledger.deploy.replacement import write_replacement
from skyledger.testbed import site_changes
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.disks import remove_path
from skyledger.testbed.emulator.messages import Conditions
from skyledger.testbed.links import Link
from skyledger.testbed.nodes import Effect, LocalNode
from skyledger.testbed.targets import list_candidates
from skyledger.testbed.tasks import run_uninterrupted

_NODE_EFFECTS = {
    Action.KILL_SITE: Effect.DOWN,
    Action.DESTROY_SITE: Effect.DOWN,
    Action.RETIRE_SITE: Effect.DOWN,
    Action.KILL: Effect.DOWN,
    Action.REPLACE_NODE: Effect.DOWN,
    Action.WIPE_DISK: Effect.DOWN,
    Action.FOREIGN_DISK: Effect.DOWN,
    Action.ROLLBACK_DISK: Effect.DOWN,
    Action.PAUSE: Effect.PAUSED,
    Action.FILL_DISK: Effect.DISK_FULL,
    Action.HANG_DISK: Effect.DISK_HUNG,
    Action.ISOLATE_NODE: Effect.ISOLATED,
}


class FaultAction:
    """One occurrence of a fault. `index` is unique within the testbed, and seeds the corruption."""

    def __init__(self, testbed: Testbed, fault: Fault, index: int) -> None:
        self._testbed = testbed
        self._fault = fault
        self._index = index
        self._scratch_directory = testbed.paths.disk_copies / str(index)
        self._old_disks_directory = self._scratch_directory / "replaced"
        self._nodes: list[LocalNode] = []
        self._are_disks_deleted = asyncio.Event()

    def set_fault(self, fault: Fault) -> None:
        """Call before `apply_fault`, once the site of a fault that `hits_owner` is known."""
        self._fault = fault

    async def copy_disks(self) -> None:
        """Prepare a `rollback_disk`. Nodes are copied in turn, so that the site keeps its quorum."""
        for site in self._testbed.scenario.list_target_sites(self._fault):
            for node in list_candidates(self._testbed, replace(self._fault, site=site)):
                await node.copy_disk(self._get_copy_directory(node))

    async def apply_fault(self, nodes: list[LocalNode]) -> None:
        self._nodes = nodes
        if self._fault.action == Action.ADD_SITE:
            await self._add_site()
            return
        if self._fault.action == Action.RETIRE_SITE:
            await site_changes.drain_site(self._testbed, self._fault.site)
        if effect := _NODE_EFFECTS.get(self._fault.action):
            for node in nodes:
                node.add_effect(effect)
        if conditions := self._build_conditions():
            await asyncio.gather(*(link.add_conditions(conditions) for link in self._list_links()))
        for node in nodes:
            if effect == Effect.DOWN:
                await node.process.kill()
            await self._modify_disk(node)
        if self._fault.action == Action.RETIRE_SITE:
            await site_changes.retire_site(self._testbed, self._fault.site)

    async def _add_site(self) -> None:
        await site_changes.add_site(self._testbed, self._fault.site)
        for node in self._nodes:
            if Effect.DOWN in node.effects:
                node.remove_effect(Effect.DOWN)

    async def delete_unused_disks(self) -> None:
        """Follows `apply_fault` separately, because deleting a large disk can outlast `duration_s`."""
        await run_uninterrupted(remove_path, self._scratch_directory)
        if self._fault.action == Action.DESTROY_SITE:
            await run_uninterrupted(remove_path, self._testbed.paths.get_shared_storage(self._fault.site))
        self._are_disks_deleted.set()

    async def repeat_action(self, interval_s: float) -> None:
        workers = itertools.cycle(self._testbed.list_nodes(self._fault.site, Role.WORKER))
        while True:
            if self._fault.action == Action.CHURN_WORKERS:
                for node in itertools.islice(workers, self._fault.count):
                    await self._replace_worker(node)
            else:
                for link in self._list_links():
                    await link.reset_connections()
            await asyncio.sleep(interval_s)

    async def _replace_worker(self, node: LocalNode) -> None:
        if self._testbed.scenario.testbed.workers_per_process == 1:
            node.add_effect(Effect.DOWN)
            try:
                await node.process.kill()
            finally:  # The fault may end meanwhile.
                await node.process.kill()
                node.remove_effect(Effect.DOWN)
        elif node.process.handles_signal(signal.SIGRTMIN):  # A process that is starting does not yet.
            node.process.send_signal(signal.SIGRTMIN)

    async def undo_fault(self) -> None:
        if self._fault.action == Action.DESTROY_SITE:
            await self._are_disks_deleted.wait()
            await site_changes.rebuild_site(self._testbed, self._fault.site)
        if conditions := self._build_conditions():
            await asyncio.gather(*(link.remove_conditions(conditions) for link in self._list_links()))
        if effect := _NODE_EFFECTS.get(self._fault.action):
            for node in self._nodes:
                if self._fault.action == Action.FOREIGN_DISK:
                    await node.remove_foreign_disk()
                node.remove_effect(effect)

    async def _modify_disk(self, node: LocalNode) -> None:
        action = self._fault.action
        if self._fault.reboot or action in (Action.KILL_SITE, Action.DESTROY_SITE, Action.REPLACE_NODE):
            node.delete_runtime_directory()
        if action == Action.REPLACE_NODE:
            self._raise_incarnation(node.name)
        if action in (Action.WIPE_DISK, Action.DESTROY_SITE, Action.RETIRE_SITE, Action.REPLACE_NODE):
            await node.replace_disk(None, self._old_disks_directory / node.name)
        elif action == Action.FOREIGN_DISK:
            await node.replace_disk(None, self._old_disks_directory / node.name)
            await node.start_on_foreign_disk(self._testbed.cluster)
        elif action == Action.ROLLBACK_DISK:
            await node.replace_disk(self._get_copy_directory(node), self._old_disks_directory / node.name)
        elif action == Action.CORRUPT_DISK:
            await node.corrupt_disk(Random(f"{self._index}-{node.name}"))

    def _raise_incarnation(self, name: str) -> None:
        cluster = self._testbed.cluster
        node, incarnation = cluster.nodes[name], cluster.get_incarnation(name) + 1
        cluster.incarnations[name] = incarnation
        write_replacement(self._testbed.paths.cluster_file, node, node.address, incarnation)

    def _get_copy_directory(self, node: LocalNode) -> Path:
        return self._scratch_directory / node.name

    def _list_links(self) -> list[Link]:
        fault = self._fault
        links = [link for link in self._testbed.links if fault.site in link.sites]
        if fault.action == Action.ISOLATE_NODE:
            return links
        return [link for link in links if not link.is_local and fault.peer in (None, *link.sites)]

    def _build_conditions(self) -> Conditions | None:
        match self._fault.action:
            case Action.CUT_LINK if self._fault.one_way:
                return Conditions(cut_sources=(self._fault.site,))
            case Action.CUT_LINK | Action.ISOLATE_SITE:
                return Conditions(cut_sources=tuple(self._testbed.scenario.sites))
            case Action.LIMIT_LINK:
                return Conditions(limit_mbit_s=self._fault.mbit_s)
            case Action.ISOLATE_NODE:
                return Conditions(isolated_nodes=tuple(node.name for node in self._nodes))
            case _:
                return None
