"""R12.6 in virtual time: a seed is installed in a new cluster, and never after a wipe."""

import asyncio
from random import Random

import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.rpc import Identity
from skyledger.node.formation import Formation
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import SimulatedProcess, run_simulation
from tests.simulation.network import SimulatedFabric

CLUSTER = ClusterConfig({site: SiteConfig(("localhost:1",) * 3, ()) for site in "abc"})
NAMES = list(CLUSTER.nodes)
SEED = {"ledger/segment": b"ledger", "registry/segment": b"registry"}


class Machines:
    def __init__(self, seed=0):
        self.random = Random(seed)
        self.fabric = SimulatedFabric(CLUSTER, self.random)
        self.disks = {name: SimulatedDisk() for name in NAMES}
        self.processes, self.tasks, self.formations = {}, {}, {}

    async def start_nodes(self, names, seed=SEED, duration_s=20):
        for name in names:
            process = self.processes[name] = SimulatedProcess(name)
            network = self.fabric.connect(name, Identity(name[0], Role.REGISTRY), process)
            self.formations[name] = Formation(name, CLUSTER, network, self.disks[name], seed)
            self.tasks[name] = process.create_task(self.formations[name].prepare_disk())
        await asyncio.sleep(duration_s)

    def cut_power(self, names):
        for name in names:
            if process := self.processes.pop(name, None):
                process.kill()
                self.disks[name].lose_power(self.random)

    def list_started_nodes(self):
        return [name for name in NAMES if name in self.processes and self.tasks[name].done()]

    def read_files(self, name):
        return {path: self.disks[name].read_file(path) for path in self.disks[name].list_files()}


@pytest.mark.parametrize("seed", range(10))
def test_cluster_forms_in_any_order_despite_power_losses(seed):
    async def run():
        machines = Machines(seed)
        for name in machines.random.sample(NAMES, 9) + machines.random.choices(NAMES, k=15):
            machines.cut_power([name])
            await machines.start_nodes([name], duration_s=machines.random.uniform(0, 0.2))
        await asyncio.sleep(20)
        assert machines.list_started_nodes() == NAMES
        assert [machines.read_files(name) for name in NAMES] == [SEED] * 9

    run_simulation(run(), seed)


@pytest.mark.parametrize("wiped_count", [1, 3, 8])
def test_wiped_nodes_stay_blank_even_if_all_others_are_down(wiped_count):
    async def run():
        machines, wiped_names = Machines(), NAMES[:wiped_count]
        await machines.start_nodes(NAMES)
        machines.cut_power(NAMES)
        for name in wiped_names:
            machines.disks[name].wipe()
        await machines.start_nodes(wiped_names, duration_s=8)
        assert machines.list_started_nodes() == []
        await machines.start_nodes(NAMES[-1:])
        assert machines.list_started_nodes() == [*wiped_names, NAMES[-1]]
        assert [machines.read_files(name) for name in wiped_names] == [{}] * wiped_count

    run_simulation(run())


def test_new_cluster_waits_for_a_node_without_its_seed():
    async def run():
        machines = Machines()
        await machines.start_nodes(NAMES[:1], seed={}, duration_s=0)
        await machines.start_nodes(NAMES[1:], duration_s=5)
        assert machines.list_started_nodes() == []
        assert machines.formations[NAMES[1]].wait_reason == "waiting for a-registry-0 to form a new cluster"
        assert "seeds/" in machines.formations[NAMES[0]].wait_reason
        machines.cut_power(NAMES[:1])
        await machines.start_nodes(NAMES[:1])
        assert [machines.read_files(name) for name in NAMES] == [SEED] * 9

    run_simulation(run())
