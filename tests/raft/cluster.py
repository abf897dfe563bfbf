"""Real cores and real storage on in-memory disks, with safety checked after every step.

Nodes are numbered from 0, site by site. A node's state machine is a hash chain of its entries.
"""

from collections.abc import Collection, Iterable
from random import Random

from xxhash import xxh3_128_digest

from skyledger.raft.core import RaftCore
from skyledger.raft.errors import InvariantError
from skyledger.raft.frames import read_payloads
from skyledger.raft.leader import Leader
from skyledger.raft.log import Location, Payload
from skyledger.raft.messages import Message, TermRejection
from skyledger.raft.nonces import build_nonce
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.settings import Limits, Timing
from skyledger.raft.state import NodeState, Write
from skyledger.raft.storage import LogStorage, initialize_group
from skyledger.system.errors import NodeReplacedError
from tests.raft.disk import CrashingDisk

GROUP = "group"
TOPOLOGIES = {"3": (1, 3), "5": (1, 5), "3x3": (3, 3)}  # Site count and nodes per site.
TIMING = Timing(heartbeat_s=1, election_timeout_s=8)
TINY_LIMITS = Limits(batch_bytes=200, window_bytes=500, cache_bytes=300, segment_bytes=600)
SNAPSHOT_REPEAT_COUNT = 50  # Makes a snapshot larger than the window.


class SafetyError(Exception):
    pass


class Node:
    def __init__(self, number: int, membership: Membership, random: Random, incarnation: int = 0) -> None:
        self.number = number
        self.incarnation = incarnation
        self.disk, self.runtime_disk = CrashingDisk(), CrashingDisk()
        self.is_running = False
        self._membership = membership
        self._random = random
        if incarnation == 0:
            initialize_group(self.disk, GROUP)
        self.start_process()

    @property
    def is_voter(self) -> bool:
        return self.is_running and self.state.status is Status.VOTER

    def start_process(self) -> None:
        self.storage = LogStorage(self.disk, self.runtime_disk, GROUP, TINY_LIMITS.segment_bytes)
        recovered = self.storage.recover_state(build_nonce(self.incarnation, self._random.getrandbits(63)))
        self.state = NodeState(str(self.number), self._membership, TIMING, TINY_LIMITS, recovered)
        self.core = RaftCore(self.state, self._random)
        self.write: Write | None = None
        self.applied_index, self.digest = 0, b""
        self.reads: list[tuple[Leader, int, bool]] = []  # Role, sequence, and whether the read is stale.
        self.is_running = True

    def create_replacement(self) -> "Node":
        return Node(self.number, self._membership, self._random, self.incarnation + 1)

    def lose_power(self) -> None:
        self.is_running = False
        self.disk.lose_power(self._random)
        self.runtime_disk = CrashingDisk()

    def finish_write(self) -> None:
        write, self.write = self.write, None
        self.core.finish_write(write, self.storage.store_write(write))

    def compact_log(self, index: int, digest: bytes) -> None:
        self.core.compact_log(index, digest * SNAPSHOT_REPEAT_COUNT)

    def load_payload(self, payload: Payload) -> bytes:
        content = payload.content
        return read_payloads(self.disk, [content])[0] if isinstance(content, Location) else content

    def take_messages(self) -> list[Message]:
        messages = self.core.take_messages()
        for peer in self.state.peers if self.core.leader else ():
            while transfer := self.core.leader.take_transfer(peer):
                transfer.message.payloads = [self.load_payload(payload) for payload in transfer.payloads]
                messages.append(transfer.message)
        return messages


class SafetyChecker:
    def __init__(self) -> None:
        self.digests = [b""]  # The state after each committed index.
        self.leaders: dict[int, Leader] = {}  # By term.
        self.read_count = self.restore_count = 0
        self._last_commits: dict[int, tuple[int, int]] = {}  # Index and term, by the committer's term.

    @property
    def commit_index(self) -> int:
        return len(self.digests) - 1

    def check_node(self, node: Node) -> None:
        self._check_leader(node)
        self._apply_entries(node)
        self._check_reads(node)

    def _check_leader(self, node: Node) -> None:
        role, term = node.core.leader, node.state.term
        if role is None or self.leaders.get(term) is role:
            return
        if self.leaders.setdefault(term, role) is not role:
            raise SafetyError(f"term {term} has two leaders")
        for commit_term, (index, entry_term) in self._last_commits.items():
            if commit_term < term and not node.state.log.has_entry(index, entry_term):
                raise SafetyError(f"leader {node.number} of term {term} lacks committed index {index}")

    def _apply_entries(self, node: Node) -> None:
        log = node.state.log
        if node.applied_index < log.snapshot.index:
            node.applied_index, node.digest = log.snapshot.index, self.digests[log.snapshot.index]
            self.restore_count += 1
            if b"".join(map(node.load_payload, log.snapshot.chunks)) != node.digest * SNAPSHOT_REPEAT_COUNT:
                raise SafetyError(f"node {node.number} has a wrong snapshot at index {log.snapshot.index}")
        for index in range(node.applied_index + 1, node.state.commit_index + 1):
            entry = log.get_entry(index)
            data = node.load_payload(entry.payload) + repr((entry.term, entry.nonces)).encode()
            node.applied_index, node.digest = index, xxh3_128_digest(node.digest + data)
            if index > self.commit_index:
                self.digests.append(node.digest)
                self._last_commits[node.state.term] = (index, entry.term)
            elif self.digests[index] != node.digest:
                raise SafetyError(f"node {node.number} committed a different entry at index {index}")

    def _check_reads(self, node: Node) -> None:
        for read in list(node.reads):
            role, sequence, is_stale = read
            if role is not node.core.leader:
                node.reads.remove(read)
            elif role.is_read_confirmed(sequence):
                if is_stale:
                    raise SafetyError(f"node {node.number} confirmed a stale read")
                node.reads.remove(read)
                self.read_count += 1


class Cluster:
    def __init__(self, topology: str, seed: int = 0) -> None:
        site_count, site_size = TOPOLOGIES[topology]
        self.random = Random(seed)
        self.sites = [range(site * site_size, (site + 1) * site_size) for site in range(site_count)]
        membership = Membership({str(site): list(map(str, site)) for site in self.sites})
        self.nodes = [Node(number, membership, self.random) for site in self.sites for number in site]
        self.checker = SafetyChecker()
        self.queue: list[Message] = []

    def process_output(self, node: Node) -> None:
        """Do what a driver does after each input, except for finishing the write."""
        self.checker.check_node(node)
        self.queue += node.take_messages()
        if node.write is None and node.core.needs_write:
            node.write = node.core.start_write()

    def deliver_message(self, message: Message) -> None:
        node = self.nodes[int(message.target)]
        if node.is_running:
            try:
                node.core.handle_message(message)
            except InvariantError as error:
                raise SafetyError(str(error)) from error
            except NodeReplacedError:
                node.is_running = False
            else:
                self.process_output(node)

    def start_read(self, node: Node) -> None:
        """A read is linearizable if its index covers every entry committed before it started."""
        sequence, index = node.core.leader.start_read()
        node.reads.append((node.core.leader, sequence, index < self.checker.commit_index))

    def has_converged(self, index: int) -> bool:
        """Return whether every running node is a voter that has applied `index`."""
        return all(node.is_voter and node.applied_index >= index for node in self.nodes if node.is_running)


class ScriptedCluster(Cluster):
    """Writes finish at once, and a script decides who communicates. Starts with node 0 as leader."""

    def __init__(self, topology: str) -> None:
        super().__init__(topology)
        self.numbers = range(len(self.nodes))
        self._sent: list[Message] = []
        self.run_term(0, self.numbers)
        assert self.has_converged(1)
        self._old_contents = [node.disk.copy_contents() for node in self.nodes]

    def exchange_messages(self, group: Collection[int]) -> None:
        """Run until idle, and drop the messages that leave or enter `group`."""
        while True:
            for node in self.nodes:
                if node.is_running:
                    self.process_output(node)
                    while node.write:
                        node.finish_write()
                        self.process_output(node)
            if not self.queue:
                return
            messages, self.queue = self.queue, []
            self._sent += messages
            for message in messages:
                if int(message.sender) in group and int(message.target) in group:
                    self.deliver_message(message)

    def find_messages(self, body_type: type, sender: int, target: int) -> list[Message]:
        route = (str(sender), str(target))
        return [m for m in self._sent if isinstance(m.body, body_type) and (m.sender, m.target) == route]

    def replay_messages(self, messages: Iterable[Message]) -> None:
        for message in messages:
            self.deliver_message(message)
            self.exchange_messages({int(message.sender), int(message.target)})

    def run_election(self, number: int, group: Collection[int], *, is_connected: bool = True) -> None:
        """Tell the candidate the nonces of `group`, as a pre-vote would, and make it campaign regardless."""
        state = self.nodes[number].state
        for peer in (self.nodes[other].state for other in sorted(group) if other != number):
            message = Message(peer.node, state.node, 0, peer.nonce, peer.status, state.nonce, TermRejection())
            self.deliver_message(message)
        self.nodes[number].core.start_election()
        self.exchange_messages(group if is_connected else ())

    def run_replication(self, number: int, group: Collection[int]) -> None:
        if role := self.nodes[number].core.leader:
            role.append_data(self.random.randbytes(8))
            role.handle_tick()
            self.exchange_messages(group)

    def run_term(self, number: int, group: Collection[int]) -> None:
        self.run_election(number, group)
        self.run_replication(number, group)

    def run_until_recovered(self) -> bool:
        """Heal the network. Return whether every running node becomes a voter and applies a new entry."""
        expected_index = self.checker.commit_index + 1
        for _ in range(100):
            for node in self.nodes:
                if node.is_running:
                    node.core.handle_tick()
                    if node.core.leader:
                        node.core.leader.append_data(self.random.randbytes(8))
            self.exchange_messages(self.numbers)
            if self.has_converged(expected_index):
                return True
        return False

    def reboot_node(self, number: int) -> None:
        self.nodes[number].lose_power()
        self.nodes[number].start_process()

    def roll_back_node(self, number: int) -> None:
        """Restart on the disk of term 1. The runtime file survives, and must not vouch for that disk."""
        self.nodes[number].disk = CrashingDisk(self._old_contents[number])
        self.nodes[number].start_process()

    def wipe_node(self, number: int) -> None:
        self.nodes[number].disk = CrashingDisk()
        self.nodes[number].start_process()
