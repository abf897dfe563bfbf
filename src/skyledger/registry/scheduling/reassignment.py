"""Decides every change of ownership: fencing, rejoining, rebalancing, draining and giving up after a stall.

The machine takes events and the time, and returns instructions. It does no I/O.
"""

import itertools
import math
from collections import ChainMap, Counter
from collections.abc import Mapping
from dataclasses import dataclass

from skyledger.ledger.mobility import find_movable_blocks
from skyledger.plan.phases import Phase
from skyledger.protocol.ledger import Move, Reassign, Rejoin
from skyledger.protocol.records import MoveReason
from skyledger.protocol.resources import NO_RESOURCES, Resources
from skyledger.protocol.sites import SiteReport
from skyledger.registry.block_states import BlockState
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import PendingReassignment
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.scheduling import draining, repeats
from skyledger.registry.scheduling.balancing import Balancer
from skyledger.registry.scheduling.link_rate import LinkRateEstimator
from skyledger.registry.scheduling.rebalancing import Rebalancer, list_reached_phases
from skyledger.registry.scheduling.scheduler import Scheduler

STALL_FENCE_RATIO = 2.0
MIN_STALL_S = 30.0
# An imbalance must last for this share of the recipient's remaining time, so a brief slowdown moves nothing.
PERSISTENCE_SHARE = 0.1
# A move resets the count of a job's returns. Up to this epoch, a block may seek a site without the fault.
MAX_RETURNED_EPOCH = 6

Reports = Mapping[str, SiteReport]


@dataclass(frozen=True, slots=True)
class SitesObserved:
    reports: Reports  # The reports of this site and of the live sites.
    silent_seconds: Mapping[str, float]  # By site that is not live: for how long no live site has heard it.
    is_ledger_fresh: bool
    scheduler: Scheduler | None  # The machine only reads it.


@dataclass(frozen=True, slots=True)
class MovesCommitted:
    """A `PendingReassignment` was applied. It had no effect if one of its blocks got a done job first."""


@dataclass(frozen=True, slots=True)
class WithholdBlocks:
    """Lease no job of `blocks`, until the next instruction of this type."""

    blocks: frozenset[int]


Event = SitesObserved | MovesCommitted
# A `PendingReassignment` is to be committed to the site's log, and a `Reassign` or `Rejoin` to the ledger.
Instruction = WithholdBlocks | PendingReassignment | Reassign | Rejoin


class ReassignmentMachine:
    def __init__(self, registry: RegistryMachine, campaign: SiteCampaign) -> None:
        self._registry = registry
        self._campaign = campaign
        self._site = registry.site
        self._stalled_since: float | None = None
        self._stores_stalled_since: float | None = None  # Set only while `_stalled_since` is.
        self._no_recipient_at = -math.inf  # When no live site could work.
        self._drained_at = -math.inf  # The latest observation during a drain of this site.
        self._stall_count = (-1, 0)  # An `ownership_sequence`, and `_count_stalls` at that sequence.
        self._oversized_since: dict[Resources, float] = {}  # By the demand that no worker fits.
        self._pending_reason = MoveReason.REBALANCE  # Of the latest `PendingReassignment`, unless drained.
        self._recipients: dict[Phase, tuple[str, float]] = {}  # Each with the time since which it is that.
        self._link_rate = LinkRateEstimator()

    @property
    def tracks_own_site(self) -> bool:
        """Whether it needs `SitesObserved` events even while no other site's report arrives."""
        is_stalled = self._stalled_since is not None or bool(self._oversized_since)
        return is_stalled or self._registry.ledger.site_modes.is_disabled(self._site)

    def handle_event(self, event: Event, now: float) -> list[Instruction]:
        """The instructions must be finished, in order, or have failed before the next event."""
        campaign = self._campaign
        if isinstance(event, MovesCommitted):
            return self._propose_pending_moves(campaign)
        report = event.reports[self._site]
        self._track_stall(campaign, event.scheduler, report, now)
        self._link_rate.record_report(report, now)
        withheld = frozenset(
            self._find_withheld_blocks(event.scheduler, report, now) if event.scheduler else ()
        )
        can_propose = event.is_ledger_fresh and len(event.reports) >= campaign.ledger.spec.required_site_count
        commands = self._plan_commands(campaign, event, withheld, now) if can_propose else []
        return [WithholdBlocks(withheld), *commands]

    def _track_stall(
        self, campaign: SiteCampaign, scheduler: Scheduler | None, report: SiteReport, now: float
    ) -> None:
        # Workers may leave during a pause, which is no stall.
        is_paused = report.capacity.is_paused or campaign.ledger.is_paused
        is_over = campaign.ledger.is_cancelled or campaign.ledger.is_complete
        if is_over or is_paused or report.capacity.can_work or _waits_with_packs(campaign, report):
            self._stalled_since = None
        elif self._stalled_since is None:
            self._stalled_since = now
        if self._stalled_since is None or report.capacity.can_hand_off:
            self._stores_stalled_since = None
        elif self._stores_stalled_since is None:
            self._stores_stalled_since = now
        if self._site in self._registry.ledger.site_modes.drained:
            self._drained_at = now
        is_running = report.capacity.is_known and not (is_over or is_paused)
        oversized = scheduler.list_oversized_blocks() if scheduler and is_running else []
        self._oversized_since = {demand: self._oversized_since.get(demand, now) for demand, _ in oversized}

    def _find_withheld_blocks(self, scheduler: Scheduler, report: SiteReport, now: float) -> set[int]:
        """Return the blocks that this site must not start: it is fenced or drained, or lacks their images."""
        campaign, modes = scheduler.campaign, self._registry.ledger.site_modes
        if self._site in modes.fenced:
            return set(campaign.ledger.list_unaccepted_blocks(self._site))
        unreadable = _find_unreadable_blocks(scheduler, now)
        if self._site not in modes.drained:
            return unreadable
        is_working = report.capacity.can_work and not (report.is_quiescent or campaign.ledger.is_paused)
        return unreadable | draining.find_surplus_blocks(
            campaign, _find_started_blocks(scheduler, now), is_working=is_working
        )

    def _plan_commands(
        self, campaign: SiteCampaign, event: SitesObserved, withheld: frozenset[int], now: float
    ) -> list[Instruction]:
        site, modes, scheduler = self._site, self._registry.ledger.site_modes, event.scheduler
        if site in modes.silent:
            return [Rejoin()]
        sites = [name for name in sorted(event.reports) if name == site or not modes.is_disabled(name)]
        reports = {name: event.reports[name] for name in sites}
        if command := self._plan_fence(campaign, reports, event.silent_seconds):
            return [command]
        if readers := [block for block, item in campaign.progress.items() if item.has_replaced_input]:
            moves = [campaign.describe_move(block, site) for block in readers]
            return [Reassign(campaign.name, MoveReason.LOSS, site, moves)]
        if moves := self._plan_stall_reassignment(campaign, reports, now):
            return [Reassign(campaign.name, MoveReason.STALL, site, moves)]
        if scheduler is None or site in modes.fenced:
            return []
        if commands := self._propose_pending_moves(campaign):
            return commands
        unreadable = _find_unreadable_blocks(scheduler, now)
        started = {block for block in unreadable if scheduler.is_started(block, now)}
        moves = self._plan_oversized_moves(scheduler, reports, now, includes_started=True)
        if moves := moves or _plan_group_moves(campaign, reports, started):
            return [Reassign(campaign.name, MoveReason.STALL, site, moves)]
        self._pending_reason = MoveReason.REBALANCE
        moves = self._plan_oversized_moves(scheduler, reports, now, includes_started=False)
        if moves := moves or _plan_survey_moves(scheduler, reports, now):
            self._pending_reason = MoveReason.STALL
        elif site in modes.drained:
            moves = self._plan_drain(scheduler, reports, withheld - started, now)
        else:
            moves = _plan_group_moves(campaign, reports, unreadable - started)
            moves = moves or self._plan_rebalance(scheduler, reports, now)
        blocks = withheld.union(move.block for move in moves)
        return [WithholdBlocks(blocks), PendingReassignment(campaign.name, moves)] if moves else []

    def _plan_fence(
        self, campaign: SiteCampaign, reports: Reports, silent_seconds: Mapping[str, float]
    ) -> Reassign | None:
        modes, timeout_s = self._registry.ledger.site_modes, self._registry.ledger.fence_after_s
        silent_sites = {site for site, seconds in silent_seconds.items() if seconds > timeout_s}
        for site in sorted(silent_sites.union(modes.fenced) - {self._site}):
            moves = self._plan_takeover(campaign, reports, site)
            if moves or site not in (*modes.silent, *modes.fenced):
                return_count = self._registry.ledger.count_returns(site)
                return Reassign(campaign.name, MoveReason.FENCE, site, moves, return_count)
        return None

    def _plan_takeover(self, campaign: SiteCampaign, reports: Reports, owner: str) -> list[Move]:
        modes = self._registry.ledger.site_modes
        has_work = campaign.ledger.unaccepted_blocks[owner] and not campaign.ledger.is_cancelled
        if not has_work or modes.is_disabled(self._site):
            return []
        balancer = Balancer(campaign, reports)
        takes_all = campaign.policy.reassign == "all" or owner in modes.fenced
        return balancer.plan_takeover(owner) if takes_all else balancer.plan_demand(owner)

    def _plan_stall_reassignment(self, campaign: SiteCampaign, reports: Reports, now: float) -> list[Move]:
        """Give up what this site has long been unable to finish, since nobody will fence it."""
        if not any(item.capacity.can_work for item in reports.values()):
            self._no_recipient_at = now
        # After an outage that all sites shared, this one may only be recovering a moment later.
        if self._stalled_since is None or now - self._no_recipient_at <= MIN_STALL_S:
            return []
        timeout_s = self._compute_stall_timeout(campaign, may_recover=True)
        capacity = reports[self._site].capacity
        if (
            capacity.has_low_space
            and 0 < capacity.store_count < capacity.pack_copies
            and not capacity.has_down_store
        ):
            # Full stores free only what is accepted or revoked, so a longer wait may never end.
            # If all fail at once, their shared storage is the likelier cause, and an operator can free it.
            min_timeout_s = self._compute_stall_timeout(campaign, may_recover=False)
            timeout_s = min(timeout_s, max(min_timeout_s, _estimate_redo_seconds(campaign, reports)))
        if now - self._stalled_since <= timeout_s:
            return []
        balancer = Balancer(campaign, reports)
        if self._stores_stalled_since is not None and now - self._stores_stalled_since > timeout_s:
            return balancer.plan_takeover(self._site)
        movable = find_movable_blocks(campaign.ledger, self._site, balancer.list_recipients(self._site))
        retained_states = {BlockState.DONE, BlockState.SEALED}  # These need no worker.
        # A drain revokes no done job, and a resumed site gets the whole timeout to start its workers.
        if now - self._drained_at <= timeout_s:
            retained_states.add(BlockState.PARTIAL)
        blocks = [block for block in movable if campaign.get_block_state(block) not in retained_states]
        return balancer.divide_blocks(self._site, blocks)

    def _plan_oversized_moves(
        self, scheduler: Scheduler, reports: Reports, now: float, *, includes_started: bool
    ) -> list[Move]:
        """Give the blocks whose remaining jobs fit no worker here to the sites where they fit one.

        `includes_started` revokes done jobs, so it always waits as long as a site without workers does.
        """
        campaign, site = scheduler.campaign, self._site
        for demand, blocks in scheduler.list_oversized_blocks() if self._oversized_since else ():
            sizes = scheduler.leases.machines_by_size
            may_recover = includes_started or any(size.can_hold(demand) for size in sizes)
            if now - self._oversized_since[demand] <= self._compute_stall_timeout(campaign, may_recover):
                continue
            recipients = {
                name: report
                for name, report in reports.items()
                if name == site or (report.capacity.can_work and report.capacity.can_hold(demand))
            }
            moved = {block for block in blocks if not scheduler.leases.is_leased(block)}
            if not includes_started:
                moved = {block for block in moved if not scheduler.is_started(block, now)}
            if moves := _plan_group_moves(campaign, recipients, moved):
                return moves
        return []

    def _compute_stall_timeout(self, campaign: SiteCampaign, may_recover: bool) -> float:
        """The timeout doubles whenever a block moves because of a stall, since its jobs may be the cause."""
        if self._stall_count[0] != campaign.ledger.ownership_sequence:
            self._stall_count = campaign.ledger.ownership_sequence, _count_stalls(campaign)
        recovery_s = STALL_FENCE_RATIO * campaign.policy.fence_after_s if may_recover else 0.0
        return math.ldexp(max(MIN_STALL_S, recovery_s), self._stall_count[1])

    def _plan_drain(
        self, scheduler: Scheduler, reports: Reports, surplus: frozenset[int], now: float
    ) -> list[Move]:
        if not (surplus and reports[self._site].capacity.is_known):
            return []
        balancer, started = Balancer(scheduler.campaign, reports), _find_started_blocks(scheduler, now)
        recipients = balancer.list_recipients(self._site)
        blocks = draining.select_departing_blocks(scheduler.campaign, surplus, started, recipients)
        return balancer.divide_blocks(self._site, blocks)

    def _plan_rebalance(self, scheduler: Scheduler, reports: Reports, now: float) -> list[Move]:
        campaign = scheduler.campaign
        sequence = campaign.ledger.ownership_sequence
        if not all(item.capacity.is_known and item.ledger_sequence >= sequence for item in reports.values()):
            return []
        previous, self._recipients = self._recipients, {}
        moves: list[Move] = []
        for phase in list_reached_phases(campaign, reports[self._site]):
            rebalancer = Rebalancer(campaign, reports, phase)
            recipient = rebalancer.find_recipient()
            if recipient is None or repeats.waits_with_packs(campaign.ledger, self._site, phase):
                continue
            since = previous[phase][1] if phase in previous and previous[phase][0] == recipient else now
            self._recipients[phase] = recipient, since
            if now - since >= PERSISTENCE_SHARE * rebalancer.estimate_remaining_seconds(recipient):
                moves += self._plan_phase_moves(scheduler, rebalancer, phase, reports[recipient], now)
        return moves

    def _plan_phase_moves(
        self, scheduler: Scheduler, rebalancer: Rebalancer, phase: Phase, report: SiteReport, now: float
    ) -> list[Move]:
        """`report` is the recipient's."""
        campaign, recipient = scheduler.campaign, report.site

        def is_unstarted(block: int) -> bool:
            if campaign.get_block_state(block) is not BlockState.PENDING or scheduler.is_started(block, now):
                return False
            demand = scheduler.queue.demands.get_initial_demand(block)
            if demand != NO_RESOURCES and not report.capacity.can_hold(demand):
                return False
            # The block's reusable results may be at this site, but it matches none during its pause.
            if not self._registry.is_paused and _may_reuse_results(campaign, block):
                return False
            has_moved_often = campaign.ledger.records[block].epoch > MAX_RETURNED_EPOCH
            if has_moved_often and scheduler.attributor.has_returned_jobs(block):
                return False
            return block not in campaign.progress  # A move would reset its failed attempts.

        moves = rebalancer.plan_rebalance(
            recipient, list(scheduler.queue.ranks), is_unstarted, self._link_rate.bytes_per_s
        )
        if moves or not self._registry.is_paused:
            return moves
        # Image blocks otherwise move only with a shard, and other sites' shards would wait for these.
        movable = find_movable_blocks(campaign.ledger, self._site, [recipient])
        blocks = filter(is_unstarted, filter(campaign.list_reader_sites, movable & phase.blocks))
        return [campaign.describe_move(block, recipient) for block in blocks]

    def _propose_pending_moves(self, campaign: SiteCampaign) -> list[Instruction]:
        modes = self._registry.ledger.site_modes
        # Only a new epoch ends the MOVING state, so a block whose recipient has left service moves here.
        moves = [
            campaign.describe_move(move.block, self._site) if modes.is_disabled(move.owner) else move
            for move in campaign.list_pending_moves()
        ]
        reason = MoveReason.DRAIN if self._site in modes.drained else self._pending_reason
        return [Reassign(campaign.name, reason, self._site, moves)] if moves else []


def _plan_group_moves(campaign: SiteCampaign, reports: Reports, blocks: set[int]) -> list[Move]:
    """Give away those `blocks` that can move. A group follows its interior, or all images cross a link."""
    if not blocks:
        return []
    balancer, site = Balancer(campaign, reports), campaign.site
    movable = find_movable_blocks(campaign.ledger, site, balancer.list_recipients(site))
    phases = {block: campaign.ledger.get_phase(block) for block in blocks if block in movable}
    groups = [phase.get_sole_group(block) for block, phase in phases.items() if block in phase.image_blocks]
    moved = {*phases, *filter(movable.__contains__, itertools.chain.from_iterable(groups))}
    return balancer.divide_blocks(site, sorted(moved)) if moved else []


def _find_unreadable_blocks(scheduler: Scheduler, now: float) -> set[int]:
    """Return the blocks to give up after a `SetReadable`.

    A move revokes done jobs, so a started block stays until one of its jobs fails. Reuse reads no image.
    """
    campaign, ledger = scheduler.campaign, scheduler.campaign.ledger

    def must_leave(block: int) -> bool:
        if not scheduler.is_started(block, now):
            return not campaign.awaits_reuse(block)
        if not ((progress := campaign.progress.get(block)) and progress.failure_levels):
            return False
        return bool(campaign.remove_excluded_jobs(block, progress.failure_levels[0] - progress.done))

    blocks = ledger.unaccepted_blocks[campaign.site] & ledger.find_unrunnable_blocks(campaign.site)
    return set(filter(must_leave, blocks))


def _estimate_redo_seconds(campaign: SiteCampaign, reports: Reports) -> float:
    """Return how long the idle sites would take to repeat its unaccepted jobs. Infinite if unknown."""
    capacities = [report.capacity for report in reports.values()]
    slot_count = sum(item.slot_count for item in capacities if item.can_work and not item.has_runnable_jobs)
    job_seconds = ChainMap(*(item.job_seconds for item in capacities))
    slot_seconds = sum(
        len(item.done) * job_seconds.get(campaign.get_stage_name(block), math.inf)
        for block, item in campaign.progress.items()
        if item.done
    )
    return slot_seconds / slot_count if slot_count else math.inf


def _waits_with_packs(campaign: SiteCampaign, report: SiteReport) -> bool:
    """Return whether the site needs no worker yet, and would lose packs by giving up its blocks."""
    ledger, blocks = campaign.ledger, campaign.ledger.unaccepted_blocks[campaign.site]
    phase = next((item for item in ledger.phases if blocks.intersect(item.blocks)), None)
    return (
        report.capacity.can_hand_off
        and phase is not None
        and repeats.waits_with_packs(ledger, campaign.site, phase)
    )


def _plan_survey_moves(scheduler: Scheduler, reports: Reports, now: float) -> list[Move]:
    """Give away a survey job that fits no worker here, before its inputs are ready and all sites wait."""
    campaign, capacity = scheduler.campaign, reports[scheduler.campaign.site].capacity
    blocks = campaign.ledger.survey_blocks & campaign.ledger.unaccepted_blocks[campaign.site]
    if not (blocks and capacity.is_known and capacity.can_work) or capacity.has_silent_workers:
        return []
    balancer, moves = Balancer(campaign, reports), []
    for block in blocks:
        is_untouched = block not in campaign.progress and not scheduler.is_started(block, now)
        is_oversized = is_untouched and not balancer.choose_survey_site(block, [campaign.site])
        if is_oversized and (site := balancer.choose_survey_site(block, reports)):
            moves.append(campaign.describe_move(block, site))
    return moves


def _may_reuse_results(campaign: SiteCampaign, block: int) -> bool:
    """A patch block that waits for its inputs is assumed to, unless one of them has reused nothing."""

    def is_recomputed(input_block: int) -> bool:
        if seal := campaign.ledger.records[input_block].seal:
            return not seal.reused_job_count
        return not campaign.awaits_reuse(input_block) and input_block not in campaign.progress

    if campaign.graph.get_stage(block).repeats and not campaign.has_reusable_stage(block):
        return False
    return campaign.can_match(block) or (
        campaign.awaits_reuse(block) and not any(map(is_recomputed, campaign.graph.inputs[block]))
    )


def _find_started_blocks(scheduler: Scheduler, now: float) -> set[int]:
    blocks = scheduler.campaign.ledger.unaccepted_blocks[scheduler.campaign.site]
    return {block for block in blocks if scheduler.is_started(block, now)}


def _count_stalls(campaign: SiteCampaign) -> int:
    """Return the most times that one of the site's unaccepted blocks has moved because of a stall."""
    events = (event for event in campaign.ledger.history if event.reason == MoveReason.STALL)
    counts = Counter(  # An event also has the readers that stay (R7).
        record.block for event in events for record in event.blocks if record.owner != event.previous_owner
    )
    return max((counts[block] for block in campaign.ledger.unaccepted_blocks[campaign.site]), default=0)
