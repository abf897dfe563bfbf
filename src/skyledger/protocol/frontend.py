"""Between a front end, which ends workers' connections on a store, and the registry leader (R15)."""

import enum
from collections.abc import Iterable, Iterator
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, Method, TrafficClass
from skyledger.protocol.files import Message
from skyledger.protocol.work import PollReply, PollRequest, ReportReply, ReportRequest
from skyledger.specs.pipeline import PipelineSpec

MAX_BATCH_SIZE = 128  # The leader handles one batch in about 10 ms, without yielding.
MAX_BATCH_BYTES = 4 << 20  # The last item of a batch may exceed it.
EMPTY_BATCH_HOLD_S = 1.0
MAX_DOWN_STORES = 16  # In each reply to a worker, whose own timeout detects any others.

ItemT = TypeVar("ItemT")


class WorkerStatus(enum.IntEnum):
    WAITING = 0  # The worker's poll is open.
    ANSWERED = 1  # The front end has the reply, and the next poll has not arrived.
    LATE = 2  # The worker is silent, and may still be running its jobs.
    LOST = 3  # The worker has left, or its connection has closed.


class RelayedPoll(Message, frozen=True):
    request: PollRequest
    status: WorkerStatus
    age_s: float = 0.0  # Since `request` arrived.


class PollBatch(Message, frozen=True):
    """The workers whose poll or status has changed. The leader holds an empty batch until it has replies.

    After any error, the front end starts a session, in which it sends all its workers again.
    """

    front_end: str  # Unique to one start of the store.
    session: int
    is_first: bool  # The batch is the first of its session.
    is_complete: bool  # The session has now sent every worker at least once.
    polls: list[RelayedPoll]
    worker_timeout_s: float  # The front end's workers find another front end within this time.
    queue_delay_s: float = 0.0  # The age of its oldest poll or report that waits for the leader.
    loop_delay_s: float = 0.0  # The recent peak delay of the front end's own event loop.
    certificate_problems: tuple[str, ...] = ()


class RelayedReply(Message, frozen=True):
    worker: str
    sequence: int  # The sequence number of the poll that is answered.
    reply: PollReply | str  # A string is a refusal, on which the front end forgets a silent worker.
    has_pipeline: bool = False  # `reply.pipeline` is sent as `ReplyBatch.pipeline`.


class ReplyBatch(Message, frozen=True):
    replies: list[RelayedReply]
    batch_interval_s: float  # Between batches that are not full.
    has_stores: bool = True  # Enough stores are writable for an upload.
    pipeline: PipelineSpec | None = None  # Sent once, because its parameters may have megabytes.
    down_stores: tuple[str, ...] = ()

    def iterate_replies(self) -> Iterator[RelayedReply]:
        """Yield `replies` as the workers must get them."""
        for item in self.replies:
            if item.has_pipeline and isinstance(item.reply, PollReply):
                yield RelayedReply(item.worker, item.sequence, replace(item.reply, pipeline=self.pipeline))
            else:
                yield item


class ReportResult(Message, frozen=True):
    reply: ReportReply | None
    refusal: tuple[ErrorCode, str] | None = None  # Set instead of `reply`.


def take_batch(items: Iterable[ItemT]) -> list[ItemT]:
    """Consume `items` until their encoded size reaches MAX_BATCH_BYTES."""
    batch, batch_bytes = [], 0
    for item in items:
        batch.append(item)
        if (batch_bytes := batch_bytes + len(msgspec.msgpack.encode(item))) >= MAX_BATCH_BYTES:
            break
    return batch


_STORES = (Role.STORE,)
RELAY_POLLS = Method("frontend.polls", PollBatch, ReplyBatch, _STORES)
RELAY_REPORTS = Method(
    "frontend.reports", list[ReportRequest], list[ReportResult], _STORES, traffic_class=TrafficClass.REPORT
)
