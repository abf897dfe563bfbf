"""The simulated machines. Each runs the real entry point of one node."""

import asyncio
import contextlib
import contextvars
import errno
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from random import Random
from typing import Any

from skyledger.config.cluster import Role
from skyledger.frontend.server import run_front_end
from skyledger.net.rpc import Identity
from skyledger.node.discovery import follow_running_cluster
from skyledger.node.formation import Formation
from skyledger.node.registry import LEDGER_GROUP, RegistryNode, initialize_registry, run_registry
from skyledger.node.stamp import build_stamp, write_stamp
from skyledger.node.store import run_store
from skyledger.protocol.resources import NO_RESOURCES
from skyledger.raft.quorum import Status
from skyledger.system.concurrency import open_background_tasks
from skyledger.system.errors import find_first_error
from skyledger.testbed.foreign import FOREIGN_TERM
from skyledger.worker.service import run_worker
from tests.simulation.capacity import LOG_ENTRY_S, consume_cpu_time
from tests.simulation.disk import SimulatedDisk
from tests.simulation.invariants.files import get_site
from tests.simulation.invariants.monitor import Monitor
from tests.simulation.invariants.violations import check_rule
from tests.simulation.loop import SimulatedProcess, get_current_process
from tests.simulation.network import SimulatedFabric, SimulatedNetwork
from tests.simulation.transport import ObservedNetwork

CLUSTER_ID = "simulated"


class Host:
    role: Role

    def __init__(self, name: str, fabric: SimulatedFabric, disk: SimulatedDisk, random: Random) -> None:
        self.name = name
        self.site = get_site(name)
        self.disk = disk
        self.runtime_disk = SimulatedDisk()
        self.process: SimulatedProcess | None = None
        self.network: SimulatedNetwork | None = None  # The latest process has this network.
        self.on_start: Callable[[str], None] = lambda site: None
        self.boot_count = 0
        self.is_destroyed = False
        self.disk_hang_count = 0
        self.is_replaced_machine = False  # The machine that a replacement has shut out is at the address.
        self.has_foreign_disk = False
        self._fabric = fabric
        self._random = random
        if name in fabric.cluster.nodes:
            write_stamp(disk, build_stamp(fabric.cluster, name, CLUSTER_ID))

    def start(self) -> None:
        if self.process is None and not self.is_destroyed:
            process = self.process = SimulatedProcess(self.name)
            self.on_start(self.site)
            if self.disk_hang_count:
                process.block_threads()
            network = self.network = self._fabric.connect(self.name, Identity(self.site, self.role), process)
            task = process.create_task(self._run_process(network, Random(self._random.getrandbits(64))))
            task.add_done_callback(lambda _: self._report_exit(process, task), context=contextvars.Context())

    def kill(self, *, reboot: bool = False) -> None:
        if self.process is not None:
            self.process.kill()
            self.process = None
        if reboot:
            self.runtime_disk.wipe()
            self.boot_count += 1

    def lose_power(self) -> None:
        self.kill(reboot=True)
        self.disk.lose_power(self._random)

    def wipe_disk(self) -> None:
        self.kill(reboot=True)
        self.disk.wipe()

    @contextlib.contextmanager
    def hang_disk(self) -> Iterator[None]:
        """Block the executor calls of this host's processes, while their event loops keep running."""
        self.disk_hang_count += 1
        if self.process:
            self.process.block_threads()
        try:
            yield
        finally:
            self.disk_hang_count -= 1
            if self.process and not self.disk_hang_count:
                self.process.unblock_threads()

    def destroy(self) -> None:
        self.wipe_disk()
        self.is_destroyed = True

    async def _run_process(self, network: SimulatedNetwork, random: Random) -> None:
        cluster = self._fabric.cluster
        if self.role == Role.WORKER:
            await follow_running_cluster(cluster, network, lambda: self._run_node(network, random))
        else:
            async with Formation(self.name, cluster, network, self.disk, {}, random).join_cluster():
                await self._run_node(network, random)

    def _run_node(self, network: SimulatedNetwork, random: Random) -> Coroutine[Any, Any, None]:
        raise NotImplementedError

    def _report_exit(self, process: SimulatedProcess, task: asyncio.Task) -> None:
        if process.is_killed:
            return
        error = None if task.cancelled() else task.exception()
        if (self.is_replaced_machine and "was replaced by incarnation" in str(find_first_error(error))) or (
            self.has_foreign_disk and "has a foreign data directory" in str(error)
        ):
            self.kill()
        else:
            task.get_loop().call_exception_handler({"message": f"{self.name} exited", "exception": error})


class StoreHost(Host):
    role = Role.STORE

    async def _run_node(self, network: SimulatedNetwork, random: Random) -> None:
        async with open_background_tasks() as start_task:
            run = partial(run_front_end, self.name, self._fabric.cluster, random=random)
            start_task(network.fork_front_end(run) if isinstance(network, ObservedNetwork) else run(network))
            await run_store(self.name, self._fabric.cluster, network, self.disk, random)


class WorkerHost(Host):
    role = Role.WORKER

    def __init__(self, name: str, fabric: SimulatedFabric, slot_count: int, random: Random) -> None:
        super().__init__(name, fabric, SimulatedDisk(), random)
        self._slot_count = slot_count
        self.resources = NO_RESOURCES
        self.drain = asyncio.Event()

    def start(self) -> None:
        if self.process is None:
            self.drain = asyncio.Event()
        super().start()

    def _report_exit(self, process: SimulatedProcess, task: asyncio.Task) -> None:
        may_exit = self.drain.is_set() or self.resources.time_limit_s
        if may_exit and process is self.process and not (task.cancelled() or task.exception()):
            self.kill()
        else:
            super()._report_exit(process, task)

    def _run_node(self, network: SimulatedNetwork, random: Random) -> Coroutine[Any, Any, None]:
        cluster = self._fabric.cluster
        home_store = random.choice(
            [None, random.choice(cluster.list_nodes(network.identity.site, Role.STORE))]
        )
        return run_worker(
            self.name,
            cluster,
            network,
            random,
            self._slot_count,
            home_store=home_store,
            drain=self.drain,
            resources=self.resources,
        )


class RegistryHost(Host):
    role = Role.REGISTRY

    def __init__(self, name: str, fabric: SimulatedFabric, monitor: Monitor, random: Random) -> None:
        super().__init__(name, fabric, monitor.registry_disks[name], random)
        self.node: RegistryNode | None = None
        self.entry_slowdown = 1.0  # The factor on the CPU time of each registry entry.
        self._monitor = monitor
        initialize_registry(self.disk, has_ledger=fabric.cluster.is_ledger_member(name))

    @property
    def is_voter(self) -> bool:
        groups = (self.node.registry_group, self.node.ledger_group) if self.node else ()
        return bool(groups) and all(group.is_voter for group in groups if group)

    def kill(self, *, reboot: bool = False) -> None:
        super().kill(reboot=reboot)
        self.node = None

    def _report_exit(self, process: SimulatedProcess, task: asyncio.Task) -> None:
        """A node of a rebuilt or added site cannot form on a full disk. Its supervisor restarts it."""
        error = None if process.is_killed or task.cancelled() else find_first_error(task.exception())
        is_new = self._fabric.cluster.all_sites[self.site].incarnation if error else False
        if is_new and self.node is None and getattr(error, "errno", None) == errno.ENOSPC:
            self.kill()
            task.get_loop().call_later(1.0, self.start, context=contextvars.Context())
        else:
            super()._report_exit(process, task)

    def create_node(self, *arguments: Any, **options: Any) -> RegistryNode:
        """Return a real node whose state machines report to the monitor."""
        node = self.node = RegistryNode(self.name, *arguments, **options)
        monitor, apply_registry, apply_ledger = self._monitor, node.registry.apply, node.ledger.apply
        monitor.machines[self.name] = node.registry

        def apply_registry_entry(index: int, data: bytes) -> object:
            verdict = apply_registry(index, data)
            if get_current_process().run_queues:
                consume_cpu_time(LOG_ENTRY_S * self.entry_slowdown)
            monitor.observe_registry_entry(self.name, index, data, verdict)
            return verdict

        def apply_ledger_entry(index: int, data: bytes) -> object:
            decision = apply_ledger(index, data)
            monitor.observe_ledger_entry(self.name, node.ledger, data, decision)
            return decision

        node.registry.apply, node.ledger.apply = apply_registry_entry, apply_ledger_entry
        for machine in (node.registry, node.ledger):
            self._count_restores(machine)
        return node

    def _count_restores(self, machine: Any) -> None:
        restore = machine.restore

        def restore_snapshot(snapshot: bytes) -> None:
            self._monitor.event_counts[f"{type(machine).__name__} restore"] += 1
            restore(snapshot)

        machine.restore = restore_snapshot

    def _run_node(self, network: SimulatedNetwork, random: Random) -> Coroutine[Any, Any, None]:
        send, monitor = network.send, self._monitor

        def send_message(target, method, message, **options) -> None:
            send(target, method, message, **options)
            group = (
                monitor.ledger_group if LEDGER_GROUP in method.name else monitor.registry_groups[self.site]
            )
            is_isolated = self.has_foreign_disk or message.term < FOREIGN_TERM
            check_rule("R13", is_isolated, "%s has adopted the term of another cluster", self.name)
            group.check_message(message, self.boot_count)
            if group is not monitor.ledger_group and message.status is Status.VOTER:
                monitor.spool.check_voter(self.name, message.nonce)

        network.send = send_message
        return run_registry(self.name, self._fabric.cluster, network, self.disk, self.runtime_disk, random)
