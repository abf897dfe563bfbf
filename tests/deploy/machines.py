"""Nodes in virtual time that run only `Formation`."""

import asyncio
from random import Random

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.rpc import Identity
from skyledger.node.formation import Formation
from skyledger.node.stamp import STAMP_FILE, read_stamp
from skyledger.system.errors import NodeRefusedError
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import SimulatedProcess
from tests.simulation.network import SimulatedFabric

CLUSTER = ClusterConfig({site: SiteConfig(("localhost:1",) * 3, ("localhost:1",)) for site in "abc"})
NAMES = [name for name, node in CLUSTER.nodes.items() if node.role == Role.REGISTRY]
SEED = {"ledger/segment": b"ledger", "registry/segment": b"registry"}


class Machines:
    def __init__(self, seed=0, fabric_cluster=CLUSTER):
        self.random = Random(seed)
        self.fabric = SimulatedFabric(fabric_cluster, self.random)
        self.disks = {name: SimulatedDisk() for name in fabric_cluster.nodes}
        self.runtime_disks = {name: SimulatedDisk() for name in fabric_cluster.nodes}
        self.processes, self.formations, self.refusals = {}, {}, {}
        self._started_names = set()

    async def start_nodes(self, names, seed=SEED, duration_s=20, cluster=CLUSTER, is_seed_used=False):
        for name in names:
            node, process = cluster.nodes[name], SimulatedProcess(name)
            network = self.fabric.connect(name, Identity(node.site, node.role), process)
            own_seed = seed if node.role == Role.REGISTRY else {}
            self.formations[name] = Formation(
                name,
                cluster,
                network,
                self.disks[name],
                own_seed,
                self.random,
                "derived",
                is_seed_used=is_seed_used,
                runtime_disk=self.runtime_disks[name],
            )
            self.processes[name] = process
            process.create_task(self._run_node(name))
        await asyncio.sleep(duration_s)

    def cut_power(self, names):
        for name in names:
            self._started_names.discard(name)
            if process := self.processes.pop(name, None):
                process.kill()
                self.disks[name].lose_power(self.random)

    def wipe_disks(self, names):
        self.cut_power(names)
        for name in names:
            self.disks[name].wipe()

    def list_started_nodes(self):
        return sorted(self._started_names)

    def read_files(self, name):
        disk = self.disks[name]
        return {path: disk.read_file(path) for path in disk.list_files() if path != STAMP_FILE}

    def read_cluster_ids(self, names):
        return {read_stamp(self.disks[name], name).cluster_id for name in names}

    async def _run_node(self, name):
        try:
            async with self.formations[name].join_cluster():
                self._started_names.add(name)
                await asyncio.Event().wait()
        except NodeRefusedError as error:
            self._started_names.discard(name)
            self.refusals[name] = str(error)
            self.fabric.disconnect(name)
