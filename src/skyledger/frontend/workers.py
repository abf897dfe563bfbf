"""A front end's record of its workers: each one's latest poll, its reply, and whether it is alive."""

import itertools
from dataclasses import dataclass

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.net.limiter import SMOOTHING_FACTOR
from skyledger.protocol.frontend import MAX_BATCH_SIZE, RelayedPoll, RelayedReply, WorkerStatus, take_batch
from skyledger.protocol.work import MIN_HOLD_S, HeldLease, PollReply, PollRequest, compute_worker_timeout

HEARTBEATS_PER_S = 250  # All workers together then cost the front end about 3% of a core.
MAX_HOLD_S = 20.0
SLOW_LOOP_DELAY_S = 0.005  # The rate of heartbeats falls in proportion to any higher mean delay of timers.
MAX_COUNTED_DELAY_S = 0.5  # One pause of the process does not show that it lacks CPU time.


@dataclass(slots=True)
class WorkerRecord:
    request: PollRequest
    received_at: float
    deadline: float = 0.0  # The worker's next poll or heartbeat is due at this time.
    poll_count: int = 0  # Includes heartbeats.
    is_connected: bool = True
    is_silent: bool = False
    reply: PollReply | None = None
    down_stores: tuple[str, ...] = ()  # As in the latest response.

    @property
    def status(self) -> WorkerStatus:
        if self.is_silent:
            return WorkerStatus.LATE if self.is_connected else WorkerStatus.LOST
        return WorkerStatus.ANSWERED if self.reply else WorkerStatus.WAITING

    def build_poll(self) -> PollRequest:
        """Add the leases of `reply`. A new leader must know them before the worker's next poll lists them."""
        if self.reply is None:
            return self.request
        replies = {reply.plan.campaign: reply for reply in (self.reply, *self.reply.others) if reply.plan}
        first, *others = (
            _add_leases(part, replies[part.campaign]) if part.campaign in replies else part
            for part in (self.request, *self.request.others)
        )
        return replace(first, others=tuple(others)) if others else first


def _add_leases(request: PollRequest, reply: PollReply) -> PollRequest:
    granted = (
        HeldLease(
            lease.lease_id, lease.block, lease.epoch, lease.jobs, BitMap().serialize(), 0.0, lease.resources
        )
        for lease in reply.leases
    )
    return replace(request, leases=(*request.leases, *granted), slot_quota=reply.slot_quota)


class WorkerTable:
    def __init__(self) -> None:
        self.records: dict[str, WorkerRecord] = {}
        self.changed_at: dict[str, float] = {}  # The workers to send to the leader, oldest first.
        # The workers that were known when the session started, and have not been sent in it yet.
        self.unsent_workers: set[str] = set()
        self._mean_loop_delay_s = 0.0

    @property
    def hold_s(self) -> float:
        """The time between a worker's heartbeats."""
        heartbeats_per_s = HEARTBEATS_PER_S / max(1.0, self._mean_loop_delay_s / SLOW_LOOP_DELAY_S)
        return min(max(len(self.records) / heartbeats_per_s, MIN_HOLD_S), MAX_HOLD_S)

    def record_loop_delay(self, delay_s: float) -> None:
        change_s = min(max(delay_s, 0.0), MAX_COUNTED_DELAY_S) - self._mean_loop_delay_s
        self._mean_loop_delay_s += SMOOTHING_FACTOR * change_s

    def record_poll(self, request: PollRequest, now: float) -> WorkerRecord | None:
        """Return None if a later poll has arrived. A repeated poll is a heartbeat, and changes nothing."""
        name, record = request.worker, self.records.get(request.worker)
        if record is None:
            record = self.records[name] = WorkerRecord(request, now)
            self.changed_at.setdefault(name, now)
        elif request.sequence < record.request.sequence:
            return None
        elif request.sequence > record.request.sequence:
            record.request = request.merge_events(record.request)
            record.received_at = now
            if record.reply and record.reply.sequence < request.first_sequence:
                record.reply = None
            self.changed_at.setdefault(name, now)
        elif record.is_silent:
            self.changed_at.setdefault(name, now)
        record.poll_count += 1
        record.is_connected, record.is_silent = not request.is_final, request.is_final
        record.deadline = now + compute_worker_timeout(min(max(request.hold_s, self.hold_s), MAX_HOLD_S))
        return record

    def record_disconnection(self, record: WorkerRecord, now: float) -> None:
        """Tell the leader at once, so that the news survives this front end."""
        record.is_connected, record.is_silent = False, True
        self.changed_at.setdefault(record.request.worker, now)

    def record_reply(self, relayed: RelayedReply) -> bool:
        """Return whether the reply concerns the worker's open poll."""
        if (record := self.records.get(relayed.worker)) is None:
            return False
        if isinstance(relayed.reply, str):
            is_current = relayed.sequence == record.request.sequence
            # The leader may have received a later heartbeat, and must then also receive the next timeout.
            if is_current and record.is_silent and relayed.worker not in self.changed_at:
                del self.records[relayed.worker]
        elif is_current := relayed.sequence >= record.request.first_sequence:
            record.reply = relayed.reply
        return is_current

    def expire_workers(self, now: float) -> None:
        for name, record in self.records.items():
            if record.deadline <= now and not record.is_silent:
                record.is_silent = True
                self.changed_at.setdefault(name, now)

    def start_session(self, now: float) -> None:
        self.changed_at = dict.fromkeys(self.records, now)
        self.unsent_workers = set(self.records)

    def take_changes(self, now: float) -> list[RelayedPoll]:
        records = map(self.records.__getitem__, itertools.islice(self.changed_at, MAX_BATCH_SIZE))
        polls = take_batch(
            RelayedPoll(record.build_poll(), record.status, now - record.received_at) for record in records
        )
        for name in (poll.request.worker for poll in polls):
            record = self.records[name]
            record.request = record.request.remove_events()
            del self.changed_at[name]
            self.unsent_workers.discard(name)
        return polls
