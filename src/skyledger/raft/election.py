"""The election timer, pre-votes and votes."""

from random import Random

from msgspec.structs import replace

from skyledger.raft.messages import CandidacyNotice, Message, Nonces, VoteReply, VoteRequest
from skyledger.raft.quorum import Status
from skyledger.raft.state import HardState, NodeState

# In units of `Timing.election_timeout_s`.
TIMEOUT_RANGE = (1.0, 1.5)
RETRY_RANGE = (0.2, 0.5)  # Also the first timeout after a start: a refused pre-vote disturbs nobody.
PRE_VOTE_REFUSAL = 0.7  # Below the lowest timeout, since peers hear the last heartbeat at different times.
MAX_NOTICE_DURATION = 10  # Bounds how long a candidate with a hung disk delays an election.


class Election:
    """A candidate that times out starts a pre-vote, and meanwhile still accepts the votes of its term."""

    def __init__(self, state: NodeState, random: Random) -> None:
        self._state = state
        self._random = random
        self._pre_votes: dict[str, Status] | None = None
        self._votes: dict[str, Status] | None = None
        self._electorate: Nonces = {}
        self._deadline_s = self._draw_deadline(RETRY_RANGE)
        self._refusal_deadline_s = 0.0
        self._has_deferred = False
        self._next_notice_s = self._notice_deadline_s = 0.0

    @property
    def is_due(self) -> bool:
        return self._state.clock_s >= self._deadline_s and self._state.is_hard_state_durable

    @property
    def has_won_pre_vote(self) -> bool:
        return self._has_quorum(self._pre_votes)

    @property
    def has_won_vote(self) -> bool:
        return self._has_quorum(self._votes) and self._state.is_hard_state_durable

    def reset_timer(self, extension_s: float = 0.0) -> None:
        """Neither start nor support a pre-vote for one election timeout plus `extension_s`."""
        refusal_s = PRE_VOTE_REFUSAL * self._state.timing.election_timeout_s
        self._refusal_deadline_s = self._state.clock_s + refusal_s + extension_s
        self._deadline_s = self._draw_deadline(TIMEOUT_RANGE) + extension_s
        self._pre_votes = None
        self._has_deferred = False

    def cancel_candidacy(self) -> None:
        self._pre_votes = self._votes = None

    def start_pre_vote(self) -> None:
        self._deadline_s = self._draw_deadline(RETRY_RANGE)
        self._has_deferred = False
        self._pre_votes = {}
        self._request_votes(is_pre_vote=True)

    def start_vote(self) -> None:
        """Become a candidate in the term that the caller has just raised."""
        state = self._state
        state.hard_state = HardState(state.term, (state.node, state.nonce))
        self._electorate = dict(state.known_nonces)
        self._votes = {}
        self._notice_deadline_s = state.clock_s + MAX_NOTICE_DURATION * state.timing.election_timeout_s
        self._request_votes(is_pre_vote=False)

    def take_notices(self) -> list[Message]:
        """Once per tick of a candidate's fsync, reset its peers' timers, or they would split the vote."""
        state = self._state
        if self._votes is None or not self._next_notice_s <= state.clock_s < self._notice_deadline_s:
            return []
        self._next_notice_s = state.clock_s + state.timing.heartbeat_s
        return [
            replace(state.build_message(peer, CandidacyNotice()), term=state.term - 1) for peer in state.peers
        ]

    def handle_request(self, message: Message, request: VoteRequest) -> None:
        state = self._state
        is_granted = (request.last_term, request.last_index) >= (state.log.last_term, state.log.last_index)
        if request.is_pre_vote:
            if not state.is_hard_state_durable:
                return  # A reply would supersede a vote that waits in the outbox for its fsync.
            is_granted &= state.clock_s >= self._refusal_deadline_s
            if is_granted:
                self._defer_to_candidate(message.sender, request)
        else:
            is_granted &= self._can_vote_for(message)
            if is_granted:
                state.hard_state = HardState(state.term, (message.sender, message.nonce))
                self.reset_timer()
        state.send_reply(message.sender, message.nonce, VoteReply(request.is_pre_vote, is_granted))

    def handle_reply(self, message: Message, reply: VoteReply) -> None:
        grants = self._pre_votes if reply.is_pre_vote else self._votes
        if grants is not None and reply.is_granted and (reply.is_pre_vote or self._is_in_electorate(message)):
            grants[message.sender] = message.status

    def _can_vote_for(self, message: Message) -> bool:
        """R12.2: a candidate on an old disk may campaign twice in one term, with different logs."""
        return self._state.hard_state.voted_for in (None, (message.sender, message.nonce))

    def _is_in_electorate(self, message: Message) -> bool:
        """R12.2: otherwise one candidacy could collect the votes of successive rollbacks."""
        return self._electorate.get(message.sender) == message.nonce

    def _defer_to_candidate(self, candidate: str, request: VoteRequest) -> None:
        """Avoid a split vote: of concurrent pre-votes, the one with the highest log and name continues."""
        state = self._state
        own_rank = (state.log.last_term, state.log.last_index, state.node)
        if (request.last_term, request.last_index, candidate) > own_rank:
            self._pre_votes = None
        # Only once per timeout, or a candidate that receives no replies would block all elections.
        if not self._has_deferred:
            self._has_deferred = True
            self._deadline_s = max(self._deadline_s, self._draw_deadline(RETRY_RANGE))

    def _request_votes(self, *, is_pre_vote: bool) -> None:
        log = self._state.log
        self._state.broadcast_request(VoteRequest(is_pre_vote, log.last_term, log.last_index))

    def _has_quorum(self, grants: dict[str, Status] | None) -> bool:
        state = self._state
        return grants is not None and state.membership.has_quorum(
            grants | {state.node: state.status}, needs_all_sites=state.needs_all_sites
        )

    def _draw_deadline(self, bounds: tuple[float, float]) -> float:
        return self._state.clock_s + self._random.uniform(*bounds) * self._state.timing.election_timeout_s
