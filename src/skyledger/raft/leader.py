"""One term of leadership: which peers count for commits, reads and check-quorum."""

from collections.abc import Callable
from dataclasses import dataclass

from skyledger.raft.log import HISTORY_MARK, Entry, Payload
from skyledger.raft.messages import Ack, FollowerReply, Heartbeat, Message, Nonces
from skyledger.raft.quorum import Status
from skyledger.raft.replication import ReplicationStream, Transfer
from skyledger.raft.state import NodeState

CHECK_QUORUM_TIMEOUTS = 3  # Generous, because stepping down for slow followers gains nothing.


@dataclass(slots=True)
class Peer:
    """What the leader knows about one nonce of a follower."""

    stream: ReplicationStream
    join_index: int  # The entry that holds the nonce.
    join_read_sequence: int  # The last read that arrived before the nonce.
    reply_time_s: float
    status: Status = Status.BLANK
    read_sequence: int = 0

    @property
    def has_joined(self) -> bool:
        return self.join_index <= self.stream.match_index

    def has_acknowledged_index(self, index: int) -> bool:
        """R12.3: without the lower bound, a deposed leader could collect acks from successive rollbacks."""
        return self.join_index <= index <= self.stream.match_index

    def has_acknowledged_read(self, sequence: int) -> bool:
        return self.has_joined and self.join_read_sequence < sequence <= self.read_sequence


class Leader:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._start_time_s = state.clock_s
        self._read_sequence = 0
        self._is_heartbeat_due = True
        self.first_index = self._append_nonces(dict(state.known_nonces))
        self._peers = {name: self._create_peer(name, self.first_index) for name in state.peers}

    def append_data(self, data: bytes) -> int:
        return self._state.log.append_entry(Entry(self._state.term, Payload(data)))

    def append_empty_entry(self) -> None:
        self._append_nonces({})

    def start_read(self) -> tuple[int, int]:
        """Return a sequence for `is_read_confirmed`, and the index to apply before serving the read."""
        self._read_sequence += 1
        self._is_heartbeat_due = True
        return self._read_sequence, max(self._state.commit_index, self.first_index)

    def is_read_confirmed(self, sequence: int) -> bool:
        return self._has_quorum(lambda peer: peer.has_acknowledged_read(sequence))

    def has_recent_quorum(self) -> bool:
        cutoff_s = self._state.clock_s - CHECK_QUORUM_TIMEOUTS * self._state.timing.election_timeout_s
        return self._start_time_s > cutoff_s or self._has_quorum(lambda peer: peer.reply_time_s > cutoff_s)

    def is_current_nonce(self, node: str, nonce: int) -> bool:
        """A new leader may know an outdated nonce, but that nonce acknowledges no entry of its term."""
        if node == self._state.node:
            return nonce == self._state.nonce
        return self._state.known_nonces.get(node) == nonce and self._peers[node].has_joined

    def has_whole_log(self, peer: str) -> bool:
        return self._peers[peer].stream.match_index >= self._state.log.last_index

    def compute_follower_lags(self) -> dict[str, int]:
        commit_index = self._state.commit_index
        return {name: max(0, commit_index - peer.stream.match_index) for name, peer in self._peers.items()}

    def handle_tick(self) -> None:
        self._is_heartbeat_due = True
        for peer in self._peers.values():
            peer.stream.schedule_probe()

    def handle_new_nonce(self, name: str, nonce: int) -> None:
        """R12.3: what the peer acknowledged under another nonce may be gone."""
        self._peers[name] = self._create_peer(name, self._append_nonces({name: nonce}))

    def handle_reply(self, message: Message, reply: FollowerReply) -> None:
        peer = self._peers[message.sender]
        peer.reply_time_s = self._state.clock_s
        peer.status = Status.LEARNER if message.status is Status.LEARNER else max(peer.status, message.status)
        peer.stream.handle_reply(reply)
        if isinstance(reply, Ack):
            peer.read_sequence = max(peer.read_sequence, reply.read_sequence)
            if reply.durable_index > self._state.commit_index:
                self.advance_commit_index()

    def advance_commit_index(self) -> None:
        state = self._state
        match_indexes = {state.log.durable_index, *(peer.stream.match_index for peer in self._peers.values())}
        for index in sorted(match_indexes, reverse=True):
            # A quorum proves nothing about an entry of an earlier term (Raft paper, figure 8).
            if index <= state.commit_index or index < self.first_index:
                return
            if self._is_replicated(index):
                state.commit_index = index
                self._is_heartbeat_due = True

    def send_due_heartbeat(self) -> None:
        if self._is_heartbeat_due:
            self._is_heartbeat_due = False
            self._state.broadcast_request(Heartbeat(self._state.commit_index, self._read_sequence))

    def take_transfer(self, peer: str) -> Transfer | None:
        """Return the next bulk message to `peer`, if its window has room."""
        return self._peers[peer].stream.take_transfer()

    def _is_replicated(self, index: int) -> bool:
        is_durable = index <= self._state.log.durable_index
        return self._has_quorum(lambda peer: peer.has_acknowledged_index(index), include_self=is_durable)

    def _has_quorum(self, predicate: Callable[[Peer], bool], *, include_self: bool = True) -> bool:
        replies = {name: peer.status for name, peer in self._peers.items() if predicate(peer)}
        if include_self:
            replies[self._state.node] = self._state.status
        return self._state.membership.has_quorum(replies)

    def _append_nonces(self, nonces: Nonces) -> int:
        return self._state.log.append_entry(Entry(self._state.term, Payload(HISTORY_MARK), nonces))

    def _create_peer(self, name: str, join_index: int) -> Peer:
        stream = ReplicationStream(self._state, name, join_index - 1)
        return Peer(stream, join_index, self._read_sequence, self._state.clock_s)
