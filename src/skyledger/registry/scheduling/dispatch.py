"""Decides the replies to workers' polls. Events arrive as calls, and instructions leave in `Instructions`.

A poll stays open until there is something to tell its worker. No step depends on the number of workers:
an event touches only the workers that it names, and a tick reviews a fixed number of them in turn (R15).
"""

import heapq
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from skyledger.net.rpc import RpcError
from skyledger.protocol.frontend import PollBatch, RelayedPoll, RelayedReply, WorkerStatus
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.resources import Resources
from skyledger.protocol.work import MIN_WORKER_TIMEOUT_S, Failure, Lease, PollReply, PollRequest
from skyledger.registry.entries import Entry, PlanHeld
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState
from skyledger.registry.scheduling.queue import DemandFilter, accept_any_demand
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.registry.scheduling.sessions import Session, SessionTable
from skyledger.registry.scheduling.silence import SILENCE_GRACE_PERIOD_S, SilentSlots
from skyledger.registry.validation import validate_poll

REVIEWS_PER_TICK = 512
OFFERS_PER_STEP = 64  # The event loop must also send Raft's heartbeats.


@dataclass(slots=True)
class Instructions:
    # The front ends whose sessions have new replies.
    answered_front_ends: dict[str, None] = field(default_factory=dict)
    unreadable_blocks: list[tuple[str, int]] = field(default_factory=list)  # With the campaign's name.
    # Commit the failures, and then call `release_worker`, so that a job which they exhaust is not leased.
    losses: list[tuple[WorkerState, list[Failure]]] = field(default_factory=list)


class DispatchMachine:
    def __init__(self, registry: RegistryMachine, lease_ids: Iterator[int], now: float) -> None:
        self._registry = registry
        self._lease_ids = lease_ids
        self.sessions = SessionTable(registry.workers, now)
        self.leases = LeaseTable()
        self.silent_slots = SilentSlots()
        self.scheduler: Scheduler | None = None
        self._instructions = Instructions()
        # The workers whose open polls found nothing to lease: for each size, a heap by `offer_rank`.
        self._idle_workers: dict[Resources, list[tuple[tuple[float, int, int], WorkerState]]] = {}
        self._unreviewed_workers: list[WorkerState] = []
        self._occupied_front_ends: set[str] = set()  # Had workers when the review round started.
        self._due_workers: deque[WorkerState] = deque()  # `offer_work` continues with their reviews.
        self._pipeline_version: str | None = None
        self._draining_scheduler: Scheduler | None = None  # It withholds the surplus blocks of a drain.

    @property
    def knows_all_leases(self) -> bool:
        return not self.sessions.awaited_front_ends

    @property
    def is_paused(self) -> bool:
        return self._registry.is_paused or bool(self.scheduler and self.scheduler.campaign.ledger.is_paused)

    @property
    def has_offers(self) -> bool:
        """Whether `offer_work` has something to do."""
        is_rebuilding = self.scheduler is not None and self.scheduler.queue.is_rebuilding
        return is_rebuilding or bool(self._due_workers or self._find_idle_size())

    def list_departed_front_ends(self) -> list[str]:
        """A silent front end stays registered while its workers keep their leases."""
        present = self.sessions.sessions.keys() | self.sessions.awaited_front_ends | self._occupied_front_ends
        return sorted(self._registry.workers - present)

    def take_instructions(self) -> Instructions:
        instructions, self._instructions = self._instructions, Instructions()
        return instructions

    def handle_batch(self, batch: PollBatch, now: float) -> Session:
        session = self.sessions.record_batch(batch, now)
        # Record every poll first: this batch may be the last one for which a new leader has waited.
        workers = [self._record_poll(session, poll, now) for poll in batch.polls]
        for worker in filter(None, workers):
            self._review_worker(worker, now)
        return session

    def handle_entry(self, entry: Entry, now: float) -> None:
        if isinstance(entry, PlanHeld | LedgerDelta):
            self.follow_campaign()
        if self.scheduler:
            self.scheduler.observe_entry(entry, now)

    def handle_tick(self, now: float, *, can_checkpoint: bool, free_bytes: float = math.inf) -> None:
        grace_s = self.scheduler.compute_failover_grace_period() if self.scheduler else 0.0
        self.sessions.expire_sessions(now, grace_s and grace_s + SILENCE_GRACE_PERIOD_S)
        if self.scheduler:
            self.scheduler.queue.space.handle_tick(now, free_bytes, can_checkpoint=can_checkpoint)
        if self._due_workers or not self.knows_all_leases:
            return
        if not self._unreviewed_workers:
            self._start_review_round()
        workers = list(filter(self._is_known, self._unreviewed_workers[-REVIEWS_PER_TICK:]))
        del self._unreviewed_workers[-REVIEWS_PER_TICK:]
        # Late workers come last, so that `offer_work` gives their jobs to the best of all idle workers.
        workers.sort(key=lambda worker: (worker.late_since is not None, worker.offer_rank))
        if self.scheduler:
            self.scheduler.handle_tick(now, can_checkpoint=can_checkpoint)
            self.scheduler.attributor.handle_tick(now)
            # A job is not late while the news of its end may wait at a front end.
            self.scheduler.detect_stragglers(workers, now - self.sessions.max_queue_delay_s)
        self._due_workers.extend(workers)
        self._review_due_workers(now)

    def offer_work(self, now: float) -> None:
        if self._due_workers:
            self._review_due_workers(now)
            return
        if self.scheduler and self.scheduler.queue.is_rebuilding:
            self.scheduler.queue.advance_rebuild()
            return
        offer_count = 0
        while offer_count < OFFERS_PER_STEP and (size := self._find_idle_size()):
            workers = self._idle_workers.pop(size)
            _, worker = heapq.heappop(workers)
            worker.is_idle = False
            if workers:
                self._idle_workers[size] = workers  # Last, so that the sizes take turns.
            offer_count += max(1, len(self._answer_poll(worker, now)))

    def withhold_blocks(self, blocks: frozenset[int]) -> None:
        """`blocks` must follow from the site's current copy of the ledger."""
        is_drained = self._registry.site in self._registry.ledger.site_modes.drained
        self._draining_scheduler = self.scheduler if is_drained else None
        if self.scheduler:
            self.scheduler.queue.withhold_blocks(blocks)

    def answer_worker(self, name: str, now: float) -> None:
        self._answer_poll(self.leases.workers[name], now)

    def release_worker(self, worker: WorkerState, now: float) -> None:
        """Lease a silent worker's jobs to others, unless it has polled meanwhile."""
        if self._is_known(worker) and worker.late_since is not None:
            if self.scheduler:
                self.scheduler.remove_worker(worker, now)
            self.leases.remove_worker(worker)
            self._send_reply(worker.session, worker.name, worker.sequence, "the worker has timed out")

    def _review_due_workers(self, now: float) -> None:
        workers = [self._due_workers.popleft() for _ in range(min(OFFERS_PER_STEP, len(self._due_workers)))]
        for worker in filter(self._is_known, workers):
            if worker.session and worker.session.front_end not in self.sessions.sessions:
                self._record_silence(worker, now)
            self._review_worker(worker, now)

    def _start_review_round(self) -> None:
        self._unreviewed_workers = list(self.leases.workers.values())
        sessions = {worker.session for worker in self._unreviewed_workers}
        self._occupied_front_ends = {session.front_end for session in sessions if session}
        for size, heap in list(self._idle_workers.items()):
            if len(heap) > 2 * len(self.leases.workers):  # Old workers rank last, and leave without an offer.
                heap[:] = sorted(item for item in heap if self._is_known(item[1]))
                if not heap:
                    del self._idle_workers[size]

    def _record_poll(self, session: Session, poll: RelayedPoll, now: float) -> WorkerState | None:
        request, scheduler = poll.request, self._get_scheduler(poll.request)
        previous = self.leases.workers.get(request.worker)
        if refusal := self._find_refusal(request, previous, scheduler):
            self._send_reply(session, request.worker, request.sequence, refusal)
            if previous is None or request.sequence < previous.sequence:
                return None
            # The front end's timeout notice would carry the same invalid poll.
            self._record_silence(previous, now)
            return previous
        if previous is None and request.leases:
            self.sessions.lease_recovered_at = now
        if previous and previous.session is not session and request.sequence > previous.sequence:
            self._send_reply(previous.session, previous.name, previous.sequence, "the worker has moved")
        is_silent = poll.status in (WorkerStatus.LATE, WorkerStatus.LOST)
        if not is_silent and (previous is None or previous.late_since is not None):
            self.silent_slots.record_arrival(request.slot_count)
        is_new = previous is None or request.sequence > previous.sequence
        if previous and is_silent and not is_new:
            worker = previous  # Its grace period continues.
        else:
            worker = self.leases.update_worker(request, now - poll.age_s)
        if worker.session is not session and poll.status is not WorkerStatus.ANSWERED:
            worker.answered_sequence, is_new = -1, True  # Any reply of an earlier session is lost.
        # Otherwise a reply is on its way, whose leases the poll cannot list. The worker will poll again.
        is_current = request.first_sequence > worker.answered_sequence
        worker.session = session
        worker.open_poll = request if is_current and poll.status is WorkerStatus.WAITING else None
        if scheduler:
            self._record_events(scheduler, worker, request)
            if is_new and is_current:
                scheduler.update_leases(worker, request.leases, now - poll.age_s)
        if is_silent:
            self._record_silence(worker, now)
        if poll.status is WorkerStatus.LOST and worker.release_at is None:
            worker.release_at = now + (0.0 if request.is_final else max(MIN_WORKER_TIMEOUT_S, request.hold_s))
        return worker

    def _record_events(self, scheduler: Scheduler, worker: WorkerState, request: PollRequest) -> None:
        if request.has_events or request.excluded_probe_ids:
            self._instructions.unreadable_blocks += [
                (scheduler.campaign.name, block) for block in request.unreadable_blocks
            ]
            scheduler.record_samples(worker, request.samples)
            scheduler.record_memory_requests(request.memory_requests)
            scheduler.attributor.record_excluded_probes(worker, request.excluded_probe_ids)
            scheduler.attributor.record_unreadable_inputs(worker, request.unreadable_blocks)

    def _find_refusal(
        self, request: PollRequest, worker: WorkerState | None, scheduler: Scheduler | None
    ) -> str | None:
        if worker and request.sequence < worker.sequence:
            return f"poll {request.sequence} is outdated"
        try:
            validate_poll(request, scheduler.campaign.graph if scheduler else None)
        except RpcError as error:
            return str(error)
        return None

    def _record_silence(self, worker: WorkerState, now: float) -> None:
        if worker.late_since is None:
            self.leases.mark_late(worker, now)
            self.silent_slots.record_timeout(worker.slot_count, now)

    def _review_worker(self, worker: WorkerState, now: float) -> None:
        """Answer a live worker if necessary, and release a late one after its grace period."""
        if (late_since := worker.late_since) is None:
            self._answer_poll(worker, now)
            return
        scheduler, release_at = self.scheduler, worker.release_at
        if release_at is None:
            release_at = late_since
            if scheduler and not self.leases.has_restarted(worker):
                release_at += scheduler.compute_grace_period(worker)
        if now < release_at or not self.knows_all_leases:
            return
        worker.release_at = math.inf
        if scheduler and (failures := scheduler.losses.record_loss(worker, now)):
            self._instructions.losses.append((worker, failures))
        else:
            self.release_worker(worker, now)

    def _answer_poll(self, worker: WorkerState, now: float) -> list[Lease]:
        """Reply if there is something to tell. Return the new leases."""
        if (request := worker.open_poll) is None or (
            reply := self._build_reply(worker, request, now)
        ) is None:
            return []
        worker.open_poll, worker.answered_sequence = None, request.sequence
        self._send_reply(worker.session, worker.name, request.sequence, reply)
        return reply.leases

    def _build_reply(self, worker: WorkerState, request: PollRequest, now: float) -> PollReply | None:
        record_check = self.leases.evidence.get_unsent_record_check(request)
        if (scheduler := self.scheduler) is None:
            has_news = request.announced or record_check
            return PollReply(request.sequence, None, [], [], record_check=record_check) if has_news else None
        ledger, leases = scheduler.campaign.ledger, []
        pipeline = None if request.announced == ledger.pipeline_digest else ledger.pipeline
        if request.campaign != ledger.name:
            reply = PollReply(request.sequence, ledger.spec.plan, [], [], pipeline, record_check=record_check)
            return reply if pipeline or record_check else None
        if self._allows_leases() and not request.backlog:
            leases = scheduler.grant_leases(worker, now)
        cancelled_ids = scheduler.cancel_leases(worker, now)
        recalled_ids = scheduler.list_recalled_leases(worker, now)
        check = self.leases.evidence.get_unsent_check(request)
        if leases or cancelled_ids or pipeline or recalled_ids or check or record_check:
            return PollReply(
                request.sequence,
                ledger.spec.plan,
                leases,
                cancelled_ids,
                pipeline,
                recalled_ids,
                file_check=check,
                record_check=record_check,
            )
        if not worker.is_idle and not self._can_lease(worker.resources.can_hold):
            worker.is_idle = True
            heapq.heappush(self._idle_workers.setdefault(worker.resources, []), (worker.offer_rank, worker))
        return None

    def _send_reply(
        self, session: Session | None, worker: str, sequence: int, reply: PollReply | str
    ) -> None:
        if session and self.sessions.is_current(session):
            session.replies.append(RelayedReply(worker, sequence, reply))
            self._instructions.answered_front_ends[session.front_end] = None

    def _is_known(self, worker: WorkerState) -> bool:
        return self.leases.workers.get(worker.name) is worker

    def _get_scheduler(self, request: PollRequest) -> Scheduler | None:
        return self.scheduler if self.scheduler and self.scheduler.campaign.name == request.campaign else None

    def _find_idle_size(self) -> Resources | None:
        """Return the resources of idle workers for which there is a job."""
        if not (self._idle_workers and self._can_lease(accept_any_demand)):
            return None
        return next((size for size in self._idle_workers if self._can_lease(size.can_hold)), None)

    def _can_lease(self, accept: DemandFilter) -> bool:
        return bool(self.scheduler and self._allows_leases() and self.scheduler.can_lease(accept))

    def _allows_leases(self) -> bool:
        """A fence or drain holds from its entry on, which is when its command returns."""
        site, modes = self._registry.site, self._registry.ledger.site_modes
        if site in modes.fenced or (site in modes.drained and self._draining_scheduler is not self.scheduler):
            return False
        return self.knows_all_leases and not self.is_paused

    def follow_campaign(self) -> None:
        campaign = self._registry.latest_campaign
        if campaign and (
            not campaign.state.has_plan or campaign.ledger.is_complete or campaign.ledger.is_abandoned
        ):
            campaign = None
        version = campaign.ledger.pipeline.version if campaign else None
        if campaign is not (self.scheduler.campaign if self.scheduler else None):
            for lease in list(self.leases):
                self.leases.remove_lease(lease)
            self.scheduler = Scheduler(campaign, self.leases, self._lease_ids) if campaign else None
        elif version == self._pipeline_version:
            return
        self._pipeline_version = version
        self._due_workers = deque(reversed(self.leases.workers.values()))  # A review announces `version`.
