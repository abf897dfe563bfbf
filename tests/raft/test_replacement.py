"""R12.6 under random faults: replaced machines return, paused or rebooted, with their old disks."""

import pytest

from tests.raft.cluster import TOPOLOGIES, Node
from tests.raft.simulator import Simulator


class ReplacementSimulator(Simulator):
    """One of each node's machines runs at a time. The others are paused, and keep their status."""

    def __init__(self, topology: str, seed: int) -> None:
        super().__init__(topology, seed)
        self.machines = [[node] for node in self.nodes]  # By node number and incarnation.
        self._histories_by_machine = dict(zip(self.nodes, self._disk_histories, strict=True))
        self._replacement_rate, self._switch_rate = 0.02, 0.05
        self._stop_rate /= 4  # A rebooted machine is no longer a voter.

    def run_recovery(self) -> None:
        self.nodes[:] = [machines[-1] for machines in self.machines]
        self._replacement_rate = self._switch_rate = 0
        super().run_recovery()

    def _run_tick(self) -> None:
        if self._draw_event(self._replacement_rate):
            self._replace_machine()
        if self._draw_event(self._switch_rate):
            self.nodes[:] = [self.random.choice(machines[-3:]) for machines in self.machines]
            self._change_partition()
        self._disk_histories = [self._histories_by_machine.setdefault(node, [{}]) for node in self.nodes]
        super()._run_tick()

    def _replace_machine(self) -> None:
        self._update_damaged_nodes()
        site = self.random.choice(self.sites)
        number = self.random.choice(site)
        if len(self._damaged_nodes.intersection(site) | {number}) <= len(site) // 2:
            self.nodes[number] = self.machines[number][-1].create_replacement()
            self.machines[number].append(self.nodes[number])

    def _restart_node(self, node: Node) -> None:
        self._update_damaged_nodes()
        super()._restart_node(node)

    def _update_damaged_nodes(self) -> None:
        """Only a node's latest machine completes its repair."""
        for *predecessors, latest in self.machines:
            if predecessors and not latest.is_voter:
                self._damaged_nodes.add(latest.number)


@pytest.mark.parametrize("topology", TOPOLOGIES)
@pytest.mark.parametrize("seed", range(3))
def test_replaced_machines_violate_neither_safety_nor_liveness(topology, seed):
    simulator = ReplacementSimulator(topology, seed)
    simulator.run_faults()
    simulator.run_recovery()
    assert any(node.incarnation for node in simulator.nodes)
