"""The leader's pipelined stream of entries and snapshot chunks to one follower.

No payload is resent on a timeout, which would add load to a follower that is merely slow. Instead an
empty probe follows the payloads on their connection each tick, and a follower that missed any rejects it.
"""

from dataclasses import dataclass

from msgspec.structs import replace

from skyledger.raft.log import Entry, Payload
from skyledger.raft.messages import (
    Ack,
    Append,
    AppendRejection,
    ChunkReply,
    FollowerReply,
    Message,
    SnapshotChunk,
)
from skyledger.raft.state import NodeState


@dataclass(frozen=True, slots=True)
class Transfer:
    """A message to send once the caller has loaded `payloads` into it."""

    message: Message
    payloads: list[Payload]
    snapshot_index: int  # A compaction beyond this index may remove the files of `payloads`.


class ReplicationStream:
    def __init__(self, state: NodeState, peer: str, previous_index: int) -> None:
        self.match_index = 0
        self._state = state
        self._peer = peer
        self._sent_index = previous_index
        self._generation = 0  # Counts rewinds, so that a burst of rejections causes only one.
        self._is_confirmed = False  # Whether the follower has accepted the position of the last rewind.
        self._is_probe_due = True
        self._snapshot_index = 0  # The snapshot that the chunk counts refer to.
        self._sent_chunk_count = 0
        self._received_chunk_count = 0

    def schedule_probe(self) -> None:
        self._is_probe_due = self.match_index < self._state.log.last_index

    def handle_reply(self, reply: FollowerReply) -> None:
        match reply:
            case Ack():
                self.match_index = max(self.match_index, reply.durable_index)
                if reply.received_index >= self._sent_index:
                    self._sent_index = reply.received_index
                    self._is_confirmed = True
                # After a warm restart, only a probe tells the follower that it may commit its entries.
                self._is_probe_due |= reply.received_index < self.match_index
            case AppendRejection() if reply.generation == self._generation:
                self._generation += 1
                self._sent_index = min(self._sent_index, reply.hint_index)
                self._is_confirmed = False
                self._is_probe_due = True
            case ChunkReply() if reply.generation == self._generation:
                self._received_chunk_count = reply.received_count
                if reply.has_gap:
                    self._generation += 1
                    self._sent_chunk_count = reply.received_count

    def take_transfer(self) -> Transfer | None:
        log = self._state.log
        request: Append | SnapshotChunk
        if self._sent_index < log.snapshot.index:
            request, payloads = self._take_chunk()
        elif self._sent_index < log.last_index or self._is_probe_due:
            request, payloads = self._take_entries()
        else:
            return None
        if not payloads and not self._is_probe_due:
            return None
        self._is_probe_due = False
        return Transfer(self._state.build_message(self._peer, request), payloads, log.snapshot.index)

    def _take_entries(self) -> tuple[Append, list[Payload]]:
        log, limits = self._state.log, self._state.limits
        previous_index = self._sent_index
        entries: list[Entry] = []
        if self._is_confirmed and log.count_bytes(self.match_index, previous_index) < limits.window_bytes:
            entries = log.list_entries(previous_index, log.last_index, limits.batch_bytes)
        self._sent_index += len(entries)
        headers = [(entry.term, entry.nonces) for entry in entries]
        request = Append(self._generation, previous_index, log.get_term(previous_index), headers)
        return request, [entry.payload for entry in entries]

    def _take_chunk(self) -> tuple[SnapshotChunk, list[Payload]]:
        snapshot, limits = self._state.log.snapshot, self._state.limits
        if self._snapshot_index != snapshot.index:
            self._snapshot_index = snapshot.index
            self._generation += 1
            self._sent_chunk_count = self._received_chunk_count = 0
        chunk_index = self._sent_chunk_count
        chunks: list[Payload] = []
        if (chunk_index - self._received_chunk_count) * limits.batch_bytes < limits.window_bytes:
            chunks = snapshot.chunks[chunk_index : chunk_index + 1]
        self._sent_chunk_count += len(chunks)
        request = SnapshotChunk(
            self._generation,
            snapshot.index,
            snapshot.term,
            snapshot.nonces,
            chunk_index,
            len(snapshot.chunks),
        )
        return replace(request, history=snapshot.history) if request.is_last else request, chunks
