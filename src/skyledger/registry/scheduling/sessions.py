"""The front ends through which workers reach the leader, and the replies that wait for each."""

import math
from collections.abc import Collection
from dataclasses import dataclass, field

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.frontend import PollBatch, RelayedReply
from skyledger.protocol.work import MIN_HOLD_S, compute_worker_timeout

MAX_BATCH_REPLIES = 1024


@dataclass(slots=True, eq=False)
class Session:
    front_end: str
    number: int
    expires_at: float = 0.0
    is_expired: bool = False
    queue_delay_s: float = 0.0
    loop_delay_s: float = 0.0
    replies: list[RelayedReply] = field(default_factory=list)

    def take_replies(self, number: int) -> list[RelayedReply]:
        """A batch that was held beyond the end of its session gets none."""
        if number != self.number:
            return []
        replies, self.replies = self.replies[:MAX_BATCH_REPLIES], self.replies[MAX_BATCH_REPLIES:]
        return replies


class SessionTable:
    def __init__(self, registered_front_ends: Collection[str], now: float) -> None:
        self.sessions: dict[str, Session] = {}
        # Nothing is leased until these have said what their workers are running, or have timed out (R3).
        self.awaited_front_ends = set(registered_front_ends)
        self._started_at = now
        self._first_batch_at = math.inf
        self._await_timeout_s = compute_worker_timeout(MIN_HOLD_S)

    @property
    def max_queue_delay_s(self) -> float:
        return max((session.queue_delay_s for session in self.sessions.values()), default=0.0)

    def record_batch(self, batch: PollBatch, now: float) -> Session:
        """Raise an error that makes the front end send all its workers, unless its session is known."""
        session = self.sessions.get(batch.front_end)
        if batch.is_first and session is None:
            session = self.sessions[batch.front_end] = Session(batch.front_end, batch.session)
        elif batch.is_first and session and batch.session > session.number:
            session.number, session.replies = batch.session, []
        if session is None or session.number != batch.session:
            raise RpcError(ErrorCode.UNAVAILABLE, f"session {batch.session} of {batch.front_end} has ended")
        session.expires_at, session.queue_delay_s = now + batch.worker_timeout_s, batch.queue_delay_s
        session.loop_delay_s = batch.loop_delay_s
        self._await_timeout_s = max(self._await_timeout_s, batch.worker_timeout_s)
        self._first_batch_at = min(self._first_batch_at, now)
        if batch.is_complete:
            self.awaited_front_ends.discard(batch.front_end)
        return session

    def expire_sessions(self, now: float, grace_s: float) -> None:
        """While every front end is silent, no worker can list its leases, which it keeps for `grace_s`."""
        for session in [item for item in self.sessions.values() if item.expires_at < now]:
            session.is_expired = True
            del self.sessions[session.front_end]
        if now - min(self._first_batch_at, self._started_at + grace_s) > self._await_timeout_s:
            self.awaited_front_ends &= self.sessions.keys()
