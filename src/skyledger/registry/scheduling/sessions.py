"""The front ends through which workers reach the leader, and the replies that wait for each."""

import math
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.frontend import PollBatch, RelayedReply, take_batch
from skyledger.protocol.work import MIN_WORKER_TIMEOUT_S
from skyledger.specs.pipeline import PipelineSpec

MAX_BATCH_REPLIES = 1024


def get_store_name(front_end: str) -> str:
    return front_end.rsplit(".", 1)[0]


@dataclass(slots=True, eq=False)
class Session:
    front_end: str
    number: int
    expires_at: float = 0.0
    queue_delay_s: float = 0.0
    loop_delay_s: float = 0.0
    certificate_problems: tuple[str, ...] = ()
    replies: list[RelayedReply] = field(default_factory=list)

    def take_replies(self) -> tuple[list[RelayedReply], PipelineSpec | None]:
        """Return a batch of replies, and the pipeline that was removed from those with `has_pipeline`."""
        pipeline = None

        def iterate_replies() -> Iterator[RelayedReply]:
            nonlocal pipeline
            for item in self.replies[:MAX_BATCH_REPLIES]:
                if isinstance(item.reply, str) or item.reply.pipeline is None:
                    yield item
                elif pipeline is None or pipeline is item.reply.pipeline:
                    pipeline = item.reply.pipeline
                    yield replace(item, reply=replace(item.reply, pipeline=None), has_pipeline=True)
                else:
                    return

        replies = take_batch(iterate_replies())
        del self.replies[: len(replies)]
        return replies, pipeline


class SessionTable:
    def __init__(self, registered_front_ends: Collection[str], now: float) -> None:
        self.sessions: dict[str, Session] = {}
        # Nothing is leased until these have said what their workers are running, or have timed out (R3).
        self.awaited_front_ends = set(registered_front_ends)
        self.lease_recovered_at = -math.inf  # When an unknown worker last arrived with leases.
        self._started_at = now
        self._first_poll_at = math.inf
        self._worker_timeout_s = MIN_WORKER_TIMEOUT_S

    @property
    def max_queue_delay_s(self) -> float:
        return max((session.queue_delay_s for session in self.sessions.values()), default=0.0)

    def record_batch(self, batch: PollBatch, now: float) -> Session:
        """Raise an error that makes the front end send all its workers, unless its session is known."""
        session = self.sessions.get(batch.front_end)
        if batch.is_first and (session is None or batch.session > session.number):
            session = self.sessions[batch.front_end] = Session(batch.front_end, batch.session)
        if session is None or session.number != batch.session:
            raise RpcError(ErrorCode.UNAVAILABLE, f"session {batch.session} of {batch.front_end} has ended")
        session.expires_at, session.queue_delay_s = now + batch.worker_timeout_s, batch.queue_delay_s
        session.loop_delay_s, session.certificate_problems = batch.loop_delay_s, batch.certificate_problems
        self._worker_timeout_s = max(self._worker_timeout_s, batch.worker_timeout_s)
        if batch.polls:
            self._first_poll_at = min(self._first_poll_at, now)
        if batch.is_complete:
            self.awaited_front_ends.discard(batch.front_end)
        return session

    def is_current(self, session: Session) -> bool:
        return self.sessions.get(session.front_end) is session

    def list_stores(self) -> set[str]:
        return set(map(get_store_name, self.sessions))

    def expire_sessions(self, now: float, grace_s: float) -> None:
        """While no poll arrives, the workers may be cut off, and they keep their leases for `grace_s`."""
        self.sessions = {name: item for name, item in self.sessions.items() if item.expires_at >= now}
        if not (missing := self.awaited_front_ends - self.sessions.keys()):
            return
        waiting_since = min(self._first_poll_at, self._started_at + grace_s)
        deadline = waiting_since + self._worker_timeout_s
        # The workers of a restarted store need no timeout to notice, so they return in one burst if at all.
        # A majority suffices, because some machines do not start again after a power loss.
        missing_stores = set(map(get_store_name, missing))
        if 2 * len(missing_stores & self.list_stores()) > len(missing_stores):
            deadline = min(deadline, max(waiting_since, self.lease_recovered_at) + MIN_WORKER_TIMEOUT_S)
        if now > deadline:
            self.awaited_front_ends -= missing
