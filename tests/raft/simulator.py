"""Seeded random faults against the real Raft core and storage.

Usage: python -m tests.raft.simulator [--first-seed N] [--seed-count N] [--process-count N]
"""

import argparse
import logging
import multiprocessing
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from itertools import product

from skyledger.raft.messages import Message
from tests.raft.cluster import TOPOLOGIES, Cluster, Node
from tests.raft.disk import CrashError, CrashingDisk

FAULT_TICK_COUNT = 300
RECOVERY_TICK_COUNT = 300


class LivenessError(Exception):
    pass


class Simulator(Cluster):
    """Each seed draws its own fault rates, so that some runs are calm and others barely progress."""

    def __init__(self, topology: str, seed: int) -> None:
        super().__init__(topology, seed)
        choose = self.random.choice
        self.counts: Counter[str] = Counter()
        self._loss_rate = choose((0, 0.02, 0.2))
        self._delay_rate = choose((0, 0.05, 0.3))
        self._replay_rate = choose((0, 0.05, 0.3))
        self._partition_rate = choose((0, 0.02, 0.06))
        self._stop_rate = choose((0.01, 0.04, 0.12))
        self._crash_rate = choose((0, 0.002, 0.01))
        self._slow_write_rate = choose((0, 0.3, 0.8))
        self._compaction_rate = choose((0, 0.02, 0.1))
        self._election_rate = choose((0, 0.003, 0.02))
        # With three sites, one may lose any number of disks, provided that they come back empty.
        self._expendable_site = choose((None, self.sites[0])) if len(self.sites) > 1 else None
        self._tick = 0
        self._delayed: dict[int, list[Message]] = defaultdict(list)
        self._cut_links: set[tuple[int, int]] = set()
        self._damaged_nodes: set[int] = set()  # Lost fsynced data, and have not been voters since.
        self._message_histories = [deque[Message](maxlen=200) for _ in self.nodes]
        self._disk_histories = [[node.disk.copy_contents()] for node in self.nodes]

    def run_faults(self) -> None:
        for _ in range(FAULT_TICK_COUNT):
            if self._draw_event(self._partition_rate):
                self._change_partition()
            if self._draw_event(self._stop_rate):
                self._stop_nodes()
            for node in self.nodes:
                if node.is_voter:
                    self._damaged_nodes.discard(node.number)
                if self._draw_event(0.1):
                    self._disk_histories[node.number].append(node.disk.copy_contents())
                if not node.is_running and self._draw_event(0.3):
                    self._restart_node(node)
                if (history := self._message_histories[node.number]) and self._draw_event(self._replay_rate):
                    self.deliver_message(self.random.choice(history))
            self._run_tick()

    def run_recovery(self) -> None:
        """Stop the faults. Every node must become a voter and apply a new entry, and a read must finish."""
        self._loss_rate = self._delay_rate = self._crash_rate = self._election_rate = 0
        self._cut_links.clear()
        for node in self.nodes:
            if not node.is_running:
                node.start_process()
        expected_index, read_count = self.checker.commit_index + 1, self.checker.read_count
        for _ in range(RECOVERY_TICK_COUNT):
            self._run_tick()
            if self.has_converged(expected_index) and self.checker.read_count > read_count:
                return
        raise LivenessError(f"no convergence within {RECOVERY_TICK_COUNT} ticks after the last fault")

    def _draw_event(self, probability: float) -> bool:
        return self.random.random() < probability

    def _run_tick(self) -> None:
        self._tick += 1
        for message in self._delayed.pop(self._tick, ()):
            self.deliver_message(message)
        for node in self.nodes:
            if node.is_running:
                node.core.handle_tick()
                if self._draw_event(self._election_rate):
                    node.core.start_election()  # Pre-votes alone make competing candidates too rare.
                self._run_application(node)
                self.process_output(node)
        for _ in range(3):
            self._route_messages()
            for node in self.nodes:
                if node.is_running and node.write and not self._draw_event(self._slow_write_rate):
                    self._call_storage(node, node.finish_write, self._crash_rate)

    def _run_application(self, node: Node) -> None:
        if node.core.leader:
            for _ in range(self.random.choice((0, 0, 1, 3))):
                node.core.leader.append_data(self.random.randbytes(self.random.choice((0, 8, 8, 250))))
            if self._draw_event(0.3):
                self.start_read(node)
        if self._draw_event(self._compaction_rate):
            index = max(node.applied_index - self.random.choice((0, 0, 3, 20)), 0)
            node.compact_log(index, self.checker.digests[index])

    def _route_messages(self) -> None:
        messages, self.queue = self.queue, []
        if self._draw_event(self._delay_rate):
            self.random.shuffle(messages)
        for message in messages:
            self._message_histories[int(message.target)].append(message)
            is_cut = (int(message.sender), int(message.target)) in self._cut_links
            if is_cut or self._draw_event(self._loss_rate):
                continue
            if self._draw_event(self._delay_rate):
                self._delayed[self._tick + self.random.choice((1, 1, 2, 5, 30))].append(message)
            else:
                self.deliver_message(message)

    def _call_storage(self, node: Node, function: Callable[[], None], crash_rate: float) -> None:
        if self._draw_event(crash_rate):
            self.random.choice(
                (node.disk, node.disk, node.runtime_disk)
            ).crash_countdown = self.random.choice((1, 2, 2, self.random.randint(3, 10)))
        try:
            function()
        except CrashError:
            self.counts["crashes in storage calls"] += 1
            node.is_running = False
        else:
            self.process_output(node)
        node.disk.crash_countdown = node.runtime_disk.crash_countdown = 0

    def _list_leaders(self) -> list[int]:
        return [node.number for node in self.nodes if node.is_running and node.core.leader]

    def _change_partition(self) -> None:
        numbers = range(len(self.nodes))
        subset = [number for number in numbers if self._draw_event(0.35)]
        side = self.random.choice(((), subset, subset, self._list_leaders(), self.random.choice(self.sites)))
        outbound = {(inside, outside) for inside in side for outside in numbers if outside not in side}
        inbound = {(outside, inside) for inside, outside in outbound}
        self._cut_links = self.random.choice((outbound, inbound, outbound | inbound, outbound | inbound))

    def _stop_nodes(self) -> None:
        numbers = range(len(self.nodes))
        scopes = (
            [self.random.choice(numbers)],
            self._list_leaders(),
            self.random.choice(self.sites),
            numbers,
        )
        for number in self.random.choices(scopes, weights=(6, 2, 1, 1))[0]:
            self.nodes[number].is_running = False

    def _restart_node(self, node: Node) -> None:
        self.counts["restarts"] += 1
        if self._draw_event(0.5):
            node.lose_power()
        site = next(site for site in self.sites if node.number in site)
        if self._draw_event(0.6):
            if site is self._expendable_site:
                self._damage_disk(node, "empty disks")
            elif len(self._damaged_nodes.intersection(site) | {node.number}) <= len(site) // 2:
                kinds = ("old disks", "old disks", "empty disks", "corrupt disks")
                self._damage_disk(node, self.random.choice(kinds))
        nonce = node.state.nonce
        self._call_storage(node, node.start_process, 10 * self._crash_rate)
        self.counts["warm restarts"] += node.is_running and node.state.nonce == nonce

    def _damage_disk(self, node: Node, kind: str) -> None:
        self.counts[kind] += 1
        self._damaged_nodes.add(node.number)
        contents = node.disk.copy_contents()
        if kind == "old disks":
            history = self._disk_histories[node.number]
            node.disk = CrashingDisk(self.random.choice(history[-self.random.choice((2, 5, 100)) :]))
        elif kind == "empty disks" or not contents:
            node.disk = CrashingDisk()
        else:
            path = self.random.choice(sorted(contents))
            if contents[path] and self._draw_event(0.7):
                node.disk.flip_bit(path, self.random.randrange(len(contents[path])))
            else:
                node.disk.remove_file(path)


def run_seed(topology: str, seed: int) -> Counter[str]:
    """Return what the run exercised, or raise on a safety or liveness failure."""
    simulator = Simulator(topology, seed)
    try:
        simulator.run_faults()
        simulator.run_recovery()
    except Exception as error:
        error.add_note(f"topology {topology}, seed {seed}")
        raise
    checker = simulator.checker
    return simulator.counts + Counter(
        {
            "commits": checker.commit_index,
            "leaders": len(checker.leaders),
            "reads": checker.read_count,
            "snapshot restores": checker.restore_count,
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=1000, help="per topology")
    parser.add_argument("--process-count", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with multiprocessing.Pool(options.process_count, initializer=logging.disable) as pool:
        for topology in TOPOLOGIES:
            counts = sum(pool.starmap(run_seed, product([topology], seeds)), Counter())
            print(f"topology {topology}: {len(seeds)} seeds passed: {dict(counts.most_common())}", flush=True)


if __name__ == "__main__":
    main()
