"""The state that a node keeps in every role, and the values it exchanges with its storage."""

import msgspec

from skyledger.raft.log import Entry, Log, LogUpdate, Snapshot, contradicts_history
from skyledger.raft.messages import Body, Message, Nonces, SnapshotChunk
from skyledger.raft.nonces import get_incarnation
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.settings import Limits, Timing
from skyledger.system.errors import NodeRefusedError, NodeReplacedError


class HardState(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    term: int = 0
    voted_for: tuple[str, int] | None = None  # The candidate's name and nonce (R12.2).


class RecoveredState(msgspec.Struct, frozen=True):
    nonce: int
    status: Status = Status.BLANK
    hard_state: HardState = HardState()
    commit_index: int = 0
    snapshot: Snapshot = Snapshot()
    entries: list[Entry] = []


class Write(msgspec.Struct, frozen=True):
    """One group commit: one frame and one fsync."""

    nonce: int
    status: Status
    hard_state: HardState
    commit_index: int
    update: LogUpdate


class NodeState:
    def __init__(
        self, node: str, membership: Membership, timing: Timing, limits: Limits, recovered: RecoveredState
    ) -> None:
        self.node = node
        self.peers = [peer for peer in membership.site_by_node if peer != node]
        self.membership = membership
        self.timing = timing
        self.limits = limits
        self.nonce = recovered.nonce
        self.status = recovered.status
        self.is_rolled_back_everywhere = False  # Every site's log is a backup, each from its own time.
        self.hard_state = recovered.hard_state
        self.durable_hard_state: HardState | None = None  # None until the nonce is recorded (R12.7).
        self.commit_index = recovered.commit_index
        self.log = Log(recovered.snapshot, recovered.entries, limits.cache_bytes)
        self.known_nonces: Nonces = {node: self.nonce}
        logged_nonces = self.log.collect_nonces(self.log.last_index)
        if added_nodes := sorted(logged_nonces.keys() - membership.site_by_node.keys()):  # R12.11
            raise NodeRefusedError(
                f"the Raft group of {node} has gained {', '.join(added_nodes)}, and cannot shrink; "
                "install the cluster file that `skyledger cluster resize-registry` wrote"
            )
        self.record_replacements(logged_nonces)
        self.clock_s = 0.0  # Advances by ticks, so a stall of this process is not counted as peers' silence.
        # A message supersedes an unsent one of its type to the same target, which bounds the outbox.
        self.outbox: dict[tuple[str, type], Message] = {}

    @property
    def term(self) -> int:
        return self.hard_state.term

    @property
    def is_hard_state_durable(self) -> bool:
        return self.hard_state == self.durable_hard_state

    @property
    def needs_all_sites(self) -> bool:
        """Whether an election needs every site. Two older logs could otherwise outvote the newest."""
        return self.is_rolled_back_everywhere and self.status is not Status.VOTER

    def get_known_incarnation(self, node: str) -> int:
        return get_incarnation(self.known_nonces.get(node, 0))

    def record_replacements(self, nonces: Nonces) -> None:
        """R12.6: call before `nonces` enter the log. The replacement itself may never reach this node."""
        for node, nonce in nonces.items():
            if (incarnation := get_incarnation(nonce)) > self.get_known_incarnation(node):
                if node == self.node:
                    raise NodeReplacedError(node, incarnation)
                self.known_nonces[node] = nonce

    def contradicts_message(self, message: Message) -> bool:
        """R12.9: of two nodes, the one with the higher commit index can compare their committed entries.

        So can the receiver of a snapshot, which may replace its log before the leader has heard from it.
        """
        if message.fingerprint.index <= self.commit_index:
            return contradicts_history(self.log.history, message.fingerprint)
        body = message.body
        if isinstance(body, SnapshotChunk) and body.is_last and self.commit_index <= body.index:
            history = Snapshot(body.index, body.term, body.nonces, history=body.history).list_fingerprints()
            return contradicts_history(history, self.log.compute_fingerprint(self.commit_index))
        return False

    def build_message(self, target: str, body: Body, echo: int | None = None) -> Message:
        fingerprint = self.log.compute_fingerprint(self.commit_index)
        return Message(self.node, target, self.term, self.nonce, self.status, echo, body, [], fingerprint)

    def broadcast_request(self, body: Body) -> None:
        for peer in self.peers:
            self.outbox[peer, type(body)] = self.build_message(peer, body)

    def send_reply(self, target: str, echo: int, body: Body) -> None:
        self.outbox[target, type(body)] = self.build_message(target, body, echo)
