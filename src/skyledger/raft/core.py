"""The sans-I/O Raft node: terms, roles and promotion to voter.

The caller feeds it messages and one tick per heartbeat interval. After each input it:

- sends `take_messages()`, and the transfers of `leader`, if any;
- stores `start_write()` if `needs_write`, one at a time, and then calls `finish_write`;
- applies the log up to `state.commit_index`.

Inputs continue while a write is in progress, and whatever they append forms the next write.
"""

from random import Random

from skyledger.raft.election import Election
from skyledger.raft.errors import InvariantError
from skyledger.raft.follower import Follower
from skyledger.raft.leader import Leader
from skyledger.raft.log import Payload, StoredPayloads
from skyledger.raft.messages import (
    CandidacyNotice,
    DivergenceRejection,
    FollowerReply,
    IncarnationRejection,
    LeaderRequest,
    Message,
    Nonces,
    TermRejection,
    VoteReply,
    VoteRequest,
)
from skyledger.raft.nonces import get_incarnation
from skyledger.raft.quorum import Status
from skyledger.raft.state import HardState, NodeState, Write
from skyledger.system.errors import NodeReplacedError

MAX_WRITE_DURATION = 20  # For a leader, in units of `Timing.election_timeout_s`.
CANDIDACY_DELAY = 5  # For a node that should not lead, in the same units. Its peers need about 2.


class RaftCore:
    def __init__(self, state: NodeState, random: Random) -> None:
        self.state = state
        self.leader: Leader | None = None  # Set while this node leads.
        self.follower: Follower | None = None  # Set while this node hears from a leader.
        self.may_promote = True  # False while the application restores its data outside the log.
        self._election = Election(state, random)
        self._last_contacts: dict[str, tuple[float, Status]] = {}
        self._diverged_nonces: Nonces = {}  # A peer that is emptied or restored draws another.
        self._nonces_at_divergence: dict[str, int | None] = {}  # What the log then had for each such peer.
        self._write_start_s = 0.0
        self._is_writing = False
        self._earliest_candidacy_s = 0.0

    @property
    def needs_write(self) -> bool:
        return not (self.state.is_hard_state_durable and self.state.log.is_durable) or self._can_promote()

    @property
    def is_leader_with_hung_write(self) -> bool:
        """Requires commits that bypass this disk: if all disks are slow, no other leader is faster."""
        state = self.state
        return (
            self.leader is not None
            and state.commit_index > state.log.durable_index
            and state.clock_s - self._write_start_s > MAX_WRITE_DURATION * state.timing.election_timeout_s
        )

    def handle_tick(self) -> None:
        self.state.clock_s += self.state.timing.heartbeat_s
        if self.leader is None:
            if self._election.is_due:
                self.follower = None
                # A candidacy would make the peers wait for a slow write.
                is_fit = self.state.status is not Status.LEARNER and not self._has_slow_write()
                if is_fit and self.state.clock_s >= self._earliest_candidacy_s:
                    self.start_pre_vote()
        elif self.leader.has_recent_quorum():
            self._election.reset_timer()
            self.leader.handle_tick()
        else:
            self.step_down()

    def handle_message(self, message: Message) -> None:
        state = self.state
        if not self._has_valid_echo(message):
            return
        if isinstance(message.body, IncarnationRejection):
            raise NodeReplacedError(state.node, message.body.incarnation)
        if self._is_sender_replaced(message):
            rejection = IncarnationRejection(state.get_known_incarnation(message.sender))
            state.send_reply(message.sender, message.nonce, rejection)
            return
        if self._has_sender_diverged(message):
            self._reject_diverged_sender(message)
            return
        self._diverged_nonces.pop(message.sender, None)
        if message.term > state.term:
            self._enter_term(message.term)
        self._record_sender(message)
        if message.term == state.term:
            self._dispatch_message(message)
        elif message.echo is None:
            state.send_reply(message.sender, message.nonce, TermRejection())

    def take_messages(self) -> list[Message]:
        """Return the control messages to send. They wait for the fsync of a term or vote, not of entries."""
        if not self.state.is_hard_state_durable:
            return self._election.take_notices()
        if self.leader is not None:
            self.leader.send_due_heartbeat()
        messages = list(self.state.outbox.values())
        self.state.outbox.clear()
        return messages

    def start_write(self) -> Write:
        state = self.state
        self._write_start_s, self._is_writing = state.clock_s, True
        status = Status.VOTER if self._can_promote() else state.status
        return Write(state.nonce, status, state.hard_state, state.commit_index, state.log.start_update())

    def finish_write(self, write: Write, stored: StoredPayloads) -> None:
        state = self.state
        is_new_vote = write.hard_state.voted_for and state.durable_hard_state not in (None, write.hard_state)
        if is_new_vote:
            # Each other voter may have to finish one write as slow as this one, and then write its vote.
            self._election.reset_timer(extension_s=2 * (state.clock_s - self._write_start_s))
        self._is_writing = False
        state.status = write.status
        state.durable_hard_state = write.hard_state
        state.log.finish_update(write.update, stored)
        if self.leader is not None:
            self.leader.advance_commit_index()
        elif self.follower is not None:
            self.follower.send_ack()
        else:
            self._advance_election()

    def postpone_candidacy(self) -> None:
        """Let the peers campaign first. It is only a delay, because this node's log may be the longest."""
        delay_s = CANDIDACY_DELAY * self.state.timing.election_timeout_s
        self._earliest_candidacy_s = self.state.clock_s + delay_s

    def start_pre_vote(self) -> None:
        self._election.start_pre_vote()
        self._advance_election()

    def start_election(self) -> None:
        """Campaign in the next term, without a further pre-vote."""
        self._enter_term(self.state.term + 1)
        self._election.start_vote()

    def step_down(self) -> None:
        self.leader = self.follower = None
        self._election.cancel_candidacy()

    def compact_log(self, index: int, data: bytes) -> None:
        """Replace the entries up to `index` with the state machine's snapshot `data`."""
        log, chunk_bytes = self.state.log, self.state.limits.batch_bytes
        if index > self.state.commit_index:
            raise ValueError(f"snapshot index {index} exceeds commit index {self.state.commit_index}")
        if index > log.snapshot.index:
            offsets = range(0, len(data), chunk_bytes)
            chunks = [Payload(data[offset : offset + chunk_bytes]) for offset in offsets]
            log.set_snapshot(log.build_snapshot(index, chunks))

    def list_awaited_nodes(self) -> list[str]:
        """Return the silent nodes whose absence prevents an election."""
        state = self.state
        if self.leader is not None or self.follower is not None:
            return []
        cutoff_s = state.clock_s - 2 * state.timing.election_timeout_s
        replies = {
            peer: status for peer, (time_s, status) in self._last_contacts.items() if time_s > cutoff_s
        }
        return state.membership.list_awaited_nodes(
            replies | {state.node: state.status}, needs_all_sites=state.needs_all_sites
        )

    def list_diverged_nodes(self) -> list[str]:
        """A follower may never hear a peer that rejoins, but it gets the entry with that peer's new nonce."""
        if not self._diverged_nonces:
            return []
        nonces = self.state.log.collect_nonces(self.state.commit_index)
        return [
            peer
            for peer, nonce in self._diverged_nonces.items()
            if nonces.get(peer) in (nonce, self._nonces_at_divergence[peer])
        ]

    def has_own_nonce(self, committed_index: int) -> bool:
        """R12.4: an entry with this nonce was committed after the start, so it follows all earlier ones."""
        state = self.state
        if committed_index < state.log.snapshot.index:
            return False
        return state.log.collect_nonces(committed_index).get(state.node) == state.nonce

    def _has_slow_write(self) -> bool:
        duration_s = self.state.clock_s - self._write_start_s
        return self._is_writing and duration_s > self.state.timing.election_timeout_s

    def _has_valid_echo(self, message: Message) -> bool:
        """R12.1: a reply to an earlier nonce answers a request that this node may have forgotten."""
        return message.echo in (None, self.state.nonce)

    def _is_sender_replaced(self, message: Message) -> bool:
        """R12.6: two machines with one name could complete two disjoint quorums."""
        known_nonce = self.state.known_nonces.get(message.sender, 0)
        return message.nonce != known_nonce and get_incarnation(message.nonce) < get_incarnation(known_nonce)

    def _has_sender_diverged(self, message: Message) -> bool:
        """R12.9: terms order only the logs of one history, so such a sender could win with a foreign log."""
        return (
            isinstance(message.body, DivergenceRejection)
            or self._diverged_nonces.get(message.sender) == message.nonce
            or self.state.contradicts_message(message)
        )

    def _reject_diverged_sender(self, message: Message) -> None:
        state = self.state
        self._diverged_nonces[message.sender] = message.nonce
        nonces = state.log.collect_nonces(state.commit_index)
        self._nonces_at_divergence[message.sender] = nonces.get(message.sender)
        if state.membership.has_quorum(dict.fromkeys(self._diverged_nonces, Status.VOTER)):
            peers = ", ".join(sorted(self._diverged_nonces))
            raise InvariantError(state.node, f"{peers} have committed other entries")
        if not isinstance(message.body, DivergenceRejection):
            state.send_reply(message.sender, message.nonce, DivergenceRejection())

    def _can_promote(self) -> bool:
        is_eligible = self.may_promote and self.state.status is not Status.VOTER
        return is_eligible and self.has_own_nonce(min(self.state.commit_index, self.state.log.durable_index))

    def _enter_term(self, term: int) -> None:
        self.state.hard_state = HardState(term)
        self.state.outbox.clear()  # The outbox may hold a vote that will now never reach the disk.
        self.step_down()

    def _record_sender(self, message: Message) -> None:
        self._last_contacts[message.sender] = (self.state.clock_s, message.status)
        if self.state.known_nonces.get(message.sender) != message.nonce:
            self.state.known_nonces[message.sender] = message.nonce
            if self.leader is not None:
                self.leader.handle_new_nonce(message.sender, message.nonce)

    def _dispatch_message(self, message: Message) -> None:
        body = message.body
        if isinstance(body, LeaderRequest):
            if self.follower is None:
                self.step_down()
                self.follower = Follower(self.state, message.sender, message.nonce)
            self._election.reset_timer()
            if not self.may_promote:  # As a leader, it would serve nothing until its data is restored.
                self.postpone_candidacy()
            self.follower.handle_request(body, message.payloads)
        elif isinstance(body, FollowerReply):
            if self.leader is not None:
                self.leader.handle_reply(message, body)
        elif isinstance(body, VoteRequest):
            self._election.handle_request(message, body)
        elif isinstance(body, VoteReply):
            self._election.handle_reply(message, body)
            self._advance_election()
        elif isinstance(body, CandidacyNotice):
            self._election.reset_timer()

    def _advance_election(self) -> None:
        if self._election.has_won_vote:
            self._election.cancel_candidacy()
            self._election.reset_timer()
            self.leader = Leader(self.state)
        elif self._election.has_won_pre_vote:
            self.start_election()
