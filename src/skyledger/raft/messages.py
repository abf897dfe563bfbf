"""Messages between the nodes of a group. Any of them may be lost, duplicated or reordered."""

import msgspec

from skyledger.raft.quorum import Status

WIRE_VERSION = 1

Nonces = dict[str, int]  # By node name.


class LogSummary(msgspec.Struct, frozen=True):
    """What a directory shows of its log's history."""

    nonces: frozenset[int] = frozenset()  # Of all entries and snapshots.
    own_nonces: frozenset[int] = frozenset()  # Under which the node wrote its frames.
    snapshot_index: int = 0
    commit_index: int = 0
    committed_nonces: Nonces = {}  # The latest ones at `commit_index`.
    is_voter: bool = False  # The runtime file shows a voter, and that the disk is not older (R12.7).
    is_blank: bool = False


class Fingerprint(msgspec.Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """Identifies a log up to `index`. Logs that ran separately can have equal terms, but not equal nonces."""

    index: int = 0
    term: int = 0
    nonce_digest: int = 0
    is_marked: bool = False  # The latest entry with nonces has `HISTORY_MARK`.


class _Body(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class VoteRequest(_Body, frozen=True):
    is_pre_vote: bool
    last_term: int
    last_index: int


class VoteReply(_Body, frozen=True):
    is_pre_vote: bool
    is_granted: bool


class CandidacyNotice(_Body, frozen=True):
    """The sender won a pre-vote in this term, and will request votes once its next term is on disk."""


class Heartbeat(_Body, frozen=True):
    commit_index: int
    read_sequence: int


class Append(_Body, frozen=True):
    """The term and nonces of one entry per payload. Without entries, a probe for `previous_index`."""

    generation: int
    previous_index: int
    previous_term: int
    entries: list[tuple[int, Nonces | None]]


class SnapshotChunk(_Body, frozen=True):
    """One payload of a snapshot. Without a payload, a probe for the chunks before `chunk_index`."""

    generation: int
    index: int
    term: int
    nonces: Nonces
    chunk_index: int
    chunk_count: int
    history: list[Fingerprint] = []  # Only with the last chunk.

    @property
    def is_last(self) -> bool:
        return self.chunk_index + 1 >= self.chunk_count


class Ack(_Body, frozen=True):
    """The follower's log equals the leader's up to `received_index`, and on disk up to `durable_index`."""

    received_index: int
    durable_index: int
    read_sequence: int


class AppendRejection(_Body, frozen=True):
    generation: int
    hint_index: int  # The `previous_index` to probe next.


class ChunkReply(_Body, frozen=True):
    generation: int
    received_count: int
    has_gap: bool


class TermRejection(_Body, frozen=True):
    """The request's term is lower than this message's."""


class IncarnationRejection(_Body, frozen=True):
    """The target has been replaced by a machine with this incarnation (R12.6)."""

    incarnation: int


class DivergenceRejection(_Body, frozen=True):
    """The sender's and the target's committed entries differ (R12.9)."""


LeaderRequest = Heartbeat | Append | SnapshotChunk
FollowerReply = Ack | AppendRejection | ChunkReply
Rejection = TermRejection | IncarnationRejection | DivergenceRejection
Body = VoteRequest | VoteReply | CandidacyNotice | LeaderRequest | FollowerReply | Rejection


class Message(msgspec.Struct, array_like=True):
    sender: str
    target: str
    term: int
    nonce: int
    status: Status
    echo: int | None  # In a reply, the requester's nonce (R12.1).
    body: Body
    payloads: list[bytes] = []
    fingerprint: Fingerprint = Fingerprint()  # At the sender's commit index.
