"""The follower's side of replication from one leader."""

from skyledger.raft.errors import InvariantError
from skyledger.raft.log import Entry, Payload, Snapshot
from skyledger.raft.messages import (
    Ack,
    Append,
    AppendRejection,
    ChunkReply,
    FollowerReply,
    Heartbeat,
    LeaderRequest,
    SnapshotChunk,
)
from skyledger.raft.state import NodeState


class Follower:
    def __init__(self, state: NodeState, leader: str, leader_nonce: int) -> None:
        self.leader = leader
        self._state = state
        self._leader_nonce = leader_nonce
        self.leader_commit_index = 0
        self._received_index = 0  # The log is known to equal the leader's up to here.
        self._read_sequence = 0
        self._snapshot_index = 0  # The snapshot that `_chunks` belong to.
        self._chunks: list[Payload] = []

    def handle_request(self, request: LeaderRequest, payloads: list[bytes]) -> None:
        match request:
            case Heartbeat():
                self.leader_commit_index = max(self.leader_commit_index, request.commit_index)
                self._read_sequence = max(self._read_sequence, request.read_sequence)
                self.send_ack()
            case Append():
                self._handle_append(request, payloads)
            case SnapshotChunk():
                self._handle_chunk(request, payloads)
        commit_index = min(self.leader_commit_index, self._received_index)
        self._state.commit_index = max(self._state.commit_index, commit_index)

    def send_ack(self) -> None:
        durable_index = min(self._received_index, self._state.log.durable_index)
        self._send_reply(Ack(self._received_index, durable_index, self._read_sequence))

    def _handle_append(self, request: Append, payloads: list[bytes]) -> None:
        log = self._state.log
        index = request.previous_index
        if not log.has_entry(index, request.previous_term):
            self._send_reply(AppendRejection(request.generation, self._find_hint_index(index)))
            return
        for (term, nonces), data in zip(request.entries, payloads, strict=True):
            index += 1
            if not log.has_entry(index, term) or (
                index > log.snapshot.index and log.get_entry(index).nonces != nonces  # R12.9
            ):
                if nonces is not None:
                    self._state.record_replacements(nonces)
                if index <= log.last_index:
                    self._check_uncommitted(index)
                    log.truncate_after(index - 1)
                log.append_entry(Entry(term, Payload(data), nonces))
        self._received_index = max(self._received_index, index)
        if not request.entries or index <= log.durable_index:  # New entries are acknowledged after fsync.
            self.send_ack()

    def _find_hint_index(self, rejected_index: int) -> int:
        log = self._state.log
        if rejected_index > log.last_index:
            return log.last_index
        self._check_uncommitted(rejected_index)
        return max(log.find_term_start(log.get_term(rejected_index)) - 1, self._state.commit_index)

    def _handle_chunk(self, request: SnapshotChunk, payloads: list[bytes]) -> None:
        if not self._state.log.has_entry(request.index, request.term):
            if request.index != self._snapshot_index:
                self._snapshot_index, self._chunks = request.index, []
            has_gap = request.chunk_index > len(self._chunks)
            if request.chunk_index == len(self._chunks):
                self._chunks.extend(map(Payload, payloads))
            if len(self._chunks) < request.chunk_count:
                self._send_reply(ChunkReply(request.generation, len(self._chunks), has_gap))
                return
            self._install_snapshot(
                Snapshot(request.index, request.term, request.nonces, self._chunks, request.history)
            )
            self._chunks = []
        self._received_index = max(self._received_index, request.index)
        self.send_ack()

    def _install_snapshot(self, snapshot: Snapshot) -> None:
        state = self._state
        self._check_uncommitted(snapshot.index)
        state.record_replacements(snapshot.nonces)
        state.log.truncate_after(state.commit_index)
        state.log.set_snapshot(snapshot)
        state.commit_index = snapshot.index

    def _check_uncommitted(self, index: int) -> None:
        if index <= self._state.commit_index:
            raise InvariantError(
                self._state.node,
                f"leader {self.leader} of term {self._state.term} conflicts with committed index {index}",
            )

    def _send_reply(self, reply: FollowerReply) -> None:
        self._state.send_reply(self.leader, self._leader_nonce, reply)
