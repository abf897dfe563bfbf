"""Decides the replies to workers' polls. Events arrive as calls, and instructions leave in `Instructions`.

A poll stays open until there is something to tell its worker. No step depends on the number of workers:
an event touches only the workers that it names, and a tick reviews a fixed number of them in turn (R15).
"""

import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from msgspec.structs import replace

from skyledger.net.rpc import RpcError
from skyledger.protocol.frontend import PollBatch, RelayedPoll, RelayedReply, WorkerStatus
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.resources import Resources
from skyledger.protocol.work import MIN_WORKER_TIMEOUT_S, Completion, Failure, Lease, PollReply, PollRequest
from skyledger.registry.entries import Entry, PlanHeld
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState
from skyledger.registry.scheduling.offers import CampaignDispatch
from skyledger.registry.scheduling.pacing import Pace
from skyledger.registry.scheduling.sessions import Session, SessionTable
from skyledger.registry.scheduling.shares import SlotShares, limit_quota
from skyledger.registry.scheduling.silence import SILENCE_GRACE_PERIOD_S, SilentSlots
from skyledger.registry.validation import validate_poll

REVIEWS_PER_TICK = 512
TICKS_PER_SLOW_ROUND = 4  # At a slow pace, each worker is also reviewed at its own frequent polls.
OFFERS_PER_STEP = 64  # The event loop must also send Raft's heartbeats.

States = list[tuple[CampaignDispatch, WorkerState]]  # Each running campaign, with its record of one worker.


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
        self.workers = LeaseTable()  # Their connections. Each campaign has its own table, with the leases.
        self.campaigns: dict[str, CampaignDispatch] = {}  # The running ones, oldest first.
        self.silent_slots = SilentSlots()
        self._shares = SlotShares()
        self._instructions = Instructions()
        self._unreviewed_workers: list[WorkerState] = []
        self._occupied_front_ends: set[str] = set()  # Had workers when the review round started.
        self._due_workers: deque[WorkerState] = deque()  # `offer_work` continues with their reviews.

    @property
    def knows_all_leases(self) -> bool:
        return not self.sessions.awaited_front_ends

    @property
    def pace(self) -> Pace:
        """The fastest that any campaign needs."""
        return min((item.scheduler.pace for item in self.campaigns.values()), default=Pace())

    @property
    def has_offers(self) -> bool:
        """Whether `offer_work` has something to do."""
        return bool(self._due_workers or self._find_rebuilding_campaign() or self._find_idle_size())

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
        if isinstance(entry, Completion):
            if campaign := self.campaigns.get(entry.campaign):
                campaign.scheduler.observe_entry(entry, now)
            return
        if isinstance(entry, PlanHeld | LedgerDelta):
            self.follow_campaigns()
        for campaign in self.campaigns.values():
            campaign.scheduler.observe_entry(entry, now)

    def handle_tick(self, now: float, *, can_checkpoint: bool, free_bytes: float = math.inf) -> None:
        schedulers = [campaign.scheduler for campaign in self.campaigns.values()]
        grace_s = max((item.compute_failover_grace_period() for item in schedulers), default=0.0)
        self.sessions.expire_sessions(now, grace_s and grace_s + SILENCE_GRACE_PERIOD_S)
        reserves = [item.queue.space.estimate_reserved_bytes() for item in schedulers]
        for scheduler, own_reserve in zip(schedulers, reserves, strict=True):
            own_bytes = max(0.0, free_bytes - (sum(reserves) - own_reserve))
            scheduler.queue.space.handle_tick(now, own_bytes, can_checkpoint=can_checkpoint)
        if len(self.campaigns) > 1:
            active = list(filter(self._allows_leases, self.campaigns.values()))
            self._shares.update_targets(self.campaigns.values(), active, now)
        if self._due_workers or not self.knows_all_leases:
            return
        if not self._unreviewed_workers:
            self._start_review_round()
        review_count = REVIEWS_PER_TICK
        if self.pace.poll_delay_s:
            review_count = min(review_count, len(self.workers.workers) // TICKS_PER_SLOW_ROUND + 1)
        workers = list(filter(self._is_known, self._unreviewed_workers[-review_count:]))
        del self._unreviewed_workers[-review_count:]
        # Late workers come last, so that `offer_work` gives their jobs to the best of all idle workers.
        workers.sort(key=lambda worker: (worker.late_since is not None, worker.offer_rank))
        for scheduler in schedulers:
            scheduler.handle_tick(now, can_checkpoint=can_checkpoint)
            scheduler.attributor.handle_tick(now)
            states = filter(None, (scheduler.leases.workers.get(worker.name) for worker in workers))
            # A job is not late while the news of its end may wait at a front end.
            scheduler.detect_stragglers(states, now - self.sessions.max_queue_delay_s)
        self._due_workers.extend(workers)
        self._review_due_workers(now)

    def offer_work(self, now: float) -> None:
        if self._due_workers:
            self._review_due_workers(now)
            return
        if rebuilding := self._find_rebuilding_campaign():
            rebuilding.scheduler.queue.advance_rebuild()
            return
        offer_count = 0
        while offer_count < OFFERS_PER_STEP and (found := self._find_idle_size()):
            campaign, size = found
            worker = self.workers.workers.get(campaign.pop_idle_worker(size).name)
            reply = worker and self._answer_poll(worker, now)
            offer_count += max(1, len(reply.leases) if reply else 0)

    def withhold_blocks(self, name: str, blocks: frozenset[int]) -> None:
        """`blocks` must follow from the site's current copy of the ledger."""
        if campaign := self.campaigns.get(name):
            campaign.withholds_surplus = self._registry.site in self._registry.ledger.site_modes.drained
            campaign.scheduler.queue.withhold_blocks(blocks)

    def answer_worker(self, name: str, now: float) -> None:
        self._answer_poll(self.workers.workers[name], now)

    def release_worker(self, worker: WorkerState, now: float) -> None:
        """Lease a silent worker's jobs to others, unless it has polled meanwhile."""
        if self._is_known(worker) and worker.late_since is not None:
            for campaign, state in self._list_states(worker):
                campaign.scheduler.remove_worker(state, now)
                campaign.leases.remove_worker(state)
            self.workers.remove_worker(worker)
            self._send_reply(worker.session, worker.name, worker.sequence, "the worker has timed out")

    def follow_campaigns(self) -> None:
        previous, self.campaigns = self.campaigns, {}
        for item in self._registry.current_campaigns:
            if item.state.has_plan and not (item.ledger.is_complete or item.ledger.is_abandoned):
                self.campaigns[item.name] = previous.get(item.name) or CampaignDispatch(item, self._lease_ids)
        has_news = previous.keys() != self.campaigns.keys()
        for campaign in self.campaigns.values():
            has_news |= campaign.announced_version != campaign.ledger.pipeline.version
            campaign.announced_version = campaign.ledger.pipeline.version
            if len(self.campaigns) == 1:
                campaign.leases.slot_limit = None
        if has_news:  # A review announces it.
            self._due_workers = deque(reversed(self.workers.workers.values()))

    def _list_states(self, worker: WorkerState) -> States:
        """Return each campaign's record of `worker`. A new campaign gets it here, at the next review."""
        states = []
        for campaign in self.campaigns.values():
            if (state := campaign.leases.workers.get(worker.name)) is None:
                assert worker.last_poll is not None
                state = campaign.leases.update_worker(campaign.select_part(worker.last_poll), math.inf)
                state.deadline, state.join_index = worker.deadline, worker.join_index
                state.cohort_index = worker.cohort_index
                if worker.late_since is not None:
                    campaign.leases.mark_late(state, worker.late_since)
            states.append((campaign, state))
        return states

    def _review_due_workers(self, now: float) -> None:
        workers = [self._due_workers.popleft() for _ in range(min(OFFERS_PER_STEP, len(self._due_workers)))]
        for worker in filter(self._is_known, workers):
            if worker.session and worker.session.front_end not in self.sessions.sessions:
                self._record_silence(worker, now)
            self._review_worker(worker, now)

    def _start_review_round(self) -> None:
        self._unreviewed_workers = list(self.workers.workers.values())
        sessions = {worker.session for worker in self._unreviewed_workers}
        self._occupied_front_ends = {session.front_end for session in sessions if session}
        for campaign in self.campaigns.values():
            campaign.drop_departed_workers()

    def _record_poll(self, session: Session, poll: RelayedPoll, now: float) -> WorkerState | None:
        request, sent_at = poll.request, now - poll.age_s
        previous = self.workers.workers.get(request.worker)
        if refusal := self._find_refusal(request, previous):
            self._send_reply(session, request.worker, request.sequence, refusal)
            if previous is None or request.sequence < previous.sequence:
                return None
            # The front end's timeout notice would carry the same invalid poll.
            self._record_silence(previous, now)
            return previous
        if previous is None and any(part.leases for part in (request, *request.others)):
            self.sessions.lease_recovered_at = now
        if previous and previous.session is not session and request.sequence > previous.sequence:
            self._send_reply(previous.session, previous.name, previous.sequence, "the worker has moved")
        is_silent = poll.status in (WorkerStatus.LATE, WorkerStatus.LOST)
        if not is_silent and (previous is None or previous.late_since is not None):
            self.silent_slots.record_arrival(request.slot_count)
        is_new = previous is None or request.sequence > previous.sequence
        continues_grace_period = previous is not None and is_silent and not is_new
        worker = (
            previous if previous and continues_grace_period else self.workers.update_worker(request, sent_at)
        )
        if worker.session is not session and poll.status is not WorkerStatus.ANSWERED:
            worker.answered_sequence, is_new = -1, True  # Any reply of an earlier session is lost.
        # Otherwise a reply is on its way, whose leases the poll cannot list. The worker will poll again.
        is_current = request.first_sequence > worker.answered_sequence
        worker.session, worker.last_poll = session, request
        worker.open_poll = request if is_current and poll.status is WorkerStatus.WAITING else None
        for campaign, state in self._list_states(worker):
            part = campaign.select_part(request)
            if not continues_grace_period:
                campaign.leases.update_worker(part, sent_at)
            if part.campaign == campaign.name:
                self._record_events(campaign, state, part)
                if is_new and is_current:
                    campaign.scheduler.update_leases(state, part.leases, sent_at)
                    if len(self.campaigns) > 1:
                        limit_quota(campaign, state, part.slot_quota)
        if is_silent:
            self._record_silence(worker, now)
        if poll.status is WorkerStatus.LOST and worker.release_at is None:
            worker.release_at = now + (0.0 if request.is_final else max(MIN_WORKER_TIMEOUT_S, request.hold_s))
        return worker

    def _record_events(self, campaign: CampaignDispatch, worker: WorkerState, request: PollRequest) -> None:
        if request.has_events or request.excluded_probe_ids:
            scheduler = campaign.scheduler
            self._instructions.unreadable_blocks += [
                (campaign.name, block) for block in request.unreadable_blocks
            ]
            scheduler.record_samples(worker, request.samples)
            scheduler.record_memory_requests(request.memory_requests)
            scheduler.attributor.record_excluded_probes(worker, request.excluded_probe_ids)
            scheduler.attributor.record_unreadable_inputs(worker, request.unreadable_blocks)

    def _find_refusal(self, request: PollRequest, worker: WorkerState | None) -> str | None:
        if worker and request.sequence < worker.sequence:
            return f"poll {request.sequence} is outdated"
        try:
            for part in (request, *request.others):
                campaign = self.campaigns.get(part.campaign or "")
                validate_poll(part, campaign.ledger.graph if campaign else None)
        except RpcError as error:
            return str(error)
        return None

    def _record_silence(self, worker: WorkerState, now: float) -> None:
        if worker.late_since is None:
            for campaign, state in self._list_states(worker):
                campaign.leases.mark_late(state, now)
            self.workers.mark_late(worker, now)
            self.silent_slots.record_timeout(worker.slot_count, now)

    def _review_worker(self, worker: WorkerState, now: float) -> None:
        """Answer a live worker if necessary, and release a late one after its grace period."""
        if (late_since := worker.late_since) is None:
            self._answer_poll(worker, now)
            return
        states, release_at = self._list_states(worker), worker.release_at
        if release_at is None:
            release_at = late_since
            if states and not self.workers.has_restarted(worker):
                release_at += max(item.scheduler.compute_grace_period(state) for item, state in states)
        if now < release_at or not self.knows_all_leases:
            return
        worker.release_at = math.inf
        if failures := [
            failure for item, state in states for failure in item.scheduler.losses.record_loss(state, now)
        ]:
            self._instructions.losses.append((worker, failures))
        else:
            self.release_worker(worker, now)

    def _answer_poll(self, worker: WorkerState, now: float) -> PollReply | None:
        """Reply if there is something to tell."""
        states = self._list_states(worker)
        if (request := worker.open_poll) is None:
            return None
        if reply := self._build_reply(worker, request, states, now):
            worker.open_poll, worker.answered_sequence = None, request.sequence
            self._send_reply(worker.session, worker.name, request.sequence, reply)
            return reply
        for campaign, state in states:
            if not (
                state.is_idle
                or (self._allows_leases(campaign) and campaign.scheduler.can_lease(state.resources.can_hold))
            ):
                campaign.add_idle_worker(state)
        return None

    def _build_reply(
        self, worker: WorkerState, request: PollRequest, states: States, now: float
    ) -> PollReply | None:
        record_check = self.workers.evidence.get_unsent_record_check(request)
        parts, outdated, active = [], None, []
        for campaign, state in states:
            part = campaign.select_part(request)
            parts.append((campaign, state, part))
            record_check = record_check or campaign.leases.evidence.get_unsent_record_check(request)
            if part.announced != campaign.ledger.pipeline_digest:
                if outdated:  # A reply has one pipeline, which may be large.
                    continue
                outdated = campaign
            if part.campaign == campaign.name and not part.backlog and self._allows_leases(campaign):
                active.append(campaign)
        leases = self._grant_leases(states, active, now)
        has_news = bool(outdated or record_check)
        replies: list[PollReply] = []
        for campaign, state, part in parts:
            reply = campaign.build_reply(request.sequence, state, part, leases.get(campaign.name, []), now)
            if reply.leases:
                has_news, worker.last_lease_id = True, max(worker.last_lease_id, state.last_lease_id)
            has_news = has_news or _has_instructions(reply, part)
            if campaign is outdated:
                replies.insert(0, replace(reply, pipeline=campaign.ledger.pipeline))
            else:
                replies.append(reply)
        if not (has_news or self._has_ended_campaign(request)):
            return None
        first = replies[0] if replies else PollReply(request.sequence, None, [], [])
        if record_check or len(replies) > 1:
            return replace(first, record_check=record_check, others=tuple(replies[1:]))
        return first

    def _has_ended_campaign(self, request: PollRequest) -> bool:
        return any(
            part.announced and part.subject not in self.campaigns for part in (request, *request.others)
        )

    def _grant_leases(
        self, states: States, active: list[CampaignDispatch], now: float
    ) -> dict[str, list[Lease]]:
        if len(states) == 1:
            ((campaign, state),) = states
            if state.slot_quota is not None:
                campaign.leases.set_quota(state, None)
            return {campaign.name: campaign.scheduler.grant_leases(state, now)} if active else {}
        for campaign, state in states:
            if state.slot_quota is None:
                limit_quota(campaign, state, None)
        return self._shares.grant_leases(dict(states), active, now) if active else {}

    def _send_reply(
        self, session: Session | None, worker: str, sequence: int, reply: PollReply | str
    ) -> None:
        if session and self.sessions.is_current(session):
            session.replies.append(RelayedReply(worker, sequence, reply))
            self._instructions.answered_front_ends[session.front_end] = None

    def _is_known(self, worker: WorkerState) -> bool:
        return self.workers.workers.get(worker.name) is worker

    def _find_rebuilding_campaign(self) -> CampaignDispatch | None:
        return next((item for item in self.campaigns.values() if item.scheduler.queue.is_rebuilding), None)

    def _find_idle_size(self) -> tuple[CampaignDispatch, Resources] | None:
        for campaign in self.campaigns.values():
            if self._allows_leases(campaign) and (size := campaign.find_idle_size()):
                return campaign, size
        return None

    def _allows_leases(self, campaign: CampaignDispatch) -> bool:
        """A fence or drain holds from its entry on, which is when its command returns."""
        site, modes = self._registry.site, self._registry.ledger.site_modes
        if site in modes.fenced or (site in modes.drained and not campaign.withholds_surplus):
            return False
        return self.knows_all_leases and not (self._registry.is_paused or campaign.ledger.is_paused)


def _has_instructions(reply: PollReply, request: PollRequest) -> bool:
    """A lower quota comes with another campaign's leases, so only its end needs a reply of its own."""
    ends_quota = reply.slot_quota is None and request.slot_quota is not None
    return bool(reply.cancelled_lease_ids or reply.recalled_lease_ids or reply.file_check or ends_quota)
