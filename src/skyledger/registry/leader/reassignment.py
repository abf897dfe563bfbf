"""Proposes every change of ownership: fencing, rejoining, rebalancing, draining and giving up."""

import logging

from skyledger.protocol.ledger import Move, Reassign, Rejoin
from skyledger.protocol.records import MoveReason
from skyledger.protocol.sites import SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import PendingReassignment
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import POLL_INTERVAL_S, Peers
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.scheduling import draining
from skyledger.registry.scheduling.balancing import Balancer
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

STALL_FENCE_RATIO = 2.0
MIN_STALL_S = 30.0
# An imbalance must last for this share of the recipient's remaining time, so a brief slowdown moves nothing.
PERSISTENCE_SHARE = 0.1


class Reassigner:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        dispatcher: Dispatcher,
        reporter: Reporter,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._dispatcher = dispatcher
        self._reporter = reporter
        self._could_work_at = get_time()
        self._recipient: str | None = None
        self._recipient_since = 0.0
        context.start_task(repeat_step, self._review_ownership, None, POLL_INTERVAL_S)

    async def _review_ownership(self) -> None:
        campaign, site = self._context.machine.latest_campaign, self._context.site
        modes, live_sites = self._context.machine.ledger.site_modes, self._peers.list_live_sites()
        aged_reports = self._reporter.collect_reports()
        recipients = [name for name in live_sites if not modes.is_disabled(name)]
        reports = {name: aged_reports[name].report for name in sorted([site, *recipients])}
        is_over = campaign is None or campaign.ledger.is_cancelled or campaign.ledger.is_complete
        capacity = reports[site].capacity
        is_paused = capacity.is_paused or (campaign is not None and campaign.ledger.is_paused)
        if is_over or is_paused or capacity.can_work:  # Workers may leave during a pause, which is no stall.
            self._could_work_at = get_time()
        if scheduler := self._dispatcher.scheduler:
            scheduler.queue.withhold_blocks(self._find_withheld_blocks(scheduler.campaign, reports[site]))
        if campaign is None or not self._link.is_fresh or not live_sites:
            return
        if site in modes.silent:
            logger.info("rejoining; %d results were refused", campaign.state.refused_job_count)
            await self._link.propose_command(Rejoin())
        elif command := self._plan_fence(campaign, reports) or self._plan_stall_reassignment(
            campaign, reports
        ):
            await self._propose_moves(command)
        elif scheduler and not is_over:
            await self._donate_blocks(scheduler, reports)

    def _find_withheld_blocks(self, campaign: SiteCampaign, report: SiteReport) -> set[int]:
        """Return the blocks that this site must not start, because an operator has fenced or drained it."""
        modes = self._context.machine.ledger.site_modes
        if campaign.site in modes.fenced:
            return set(campaign.ledger.list_unaccepted_blocks(campaign.site))
        if campaign.site not in modes.drained:
            return set()
        started = draining.find_started_blocks(campaign, self._dispatcher.leases)
        is_working = report.capacity.can_work and not (report.is_quiescent or campaign.ledger.is_paused)
        return draining.find_surplus_blocks(campaign, started, is_working=is_working)

    def _plan_fence(self, campaign: SiteCampaign, reports: dict[str, SiteReport]) -> Reassign | None:
        modes = self._context.machine.ledger.site_modes
        for site in self._context.other_sites:
            if site in modes.fenced or self._peers.measure_silence(site) > campaign.policy.fence_after_s:
                moves = self._plan_takeover(campaign, reports, site)
                if moves or site not in (*modes.silent, *modes.fenced):
                    return Reassign(campaign.name, MoveReason.FENCE, site, moves)
        return None

    def _plan_takeover(
        self, campaign: SiteCampaign, reports: dict[str, SiteReport], owner: str
    ) -> list[Move]:
        modes, totals = self._context.machine.ledger.site_modes, campaign.ledger.totals[owner]
        has_work = totals.accepted_job_count < totals.job_count and not campaign.ledger.is_cancelled
        if not has_work or modes.is_disabled(campaign.site):
            return []
        balancer = Balancer(campaign, reports)
        takes_all = campaign.policy.reassign == "all" or owner in modes.fenced
        return balancer.plan_takeover(owner) if takes_all else balancer.plan_demand(owner)

    def _plan_stall_reassignment(
        self, campaign: SiteCampaign, reports: dict[str, SiteReport]
    ) -> Reassign | None:
        """Give up everything if this site has long been unable to work, since nobody will fence it."""
        timeout_s = max(MIN_STALL_S, STALL_FENCE_RATIO * campaign.policy.fence_after_s)
        if get_time() - self._could_work_at <= timeout_s or not any(
            item.capacity.can_work for item in reports.values()
        ):
            return None
        moves = Balancer(campaign, reports).plan_takeover(campaign.site)
        return Reassign(campaign.name, MoveReason.STALL, campaign.site, moves) if moves else None

    def _plan_drain(self, scheduler: Scheduler, reports: dict[str, SiteReport]) -> list[Move]:
        campaign, surplus = scheduler.campaign, scheduler.queue.withheld_blocks
        if not (surplus and self._dispatcher.knows_all_leases):
            return []
        balancer = Balancer(campaign, reports)
        started = draining.find_started_blocks(campaign, self._dispatcher.leases)
        blocks = draining.select_departing_blocks(
            campaign, surplus, started, balancer.list_recipients(campaign.site)
        )
        return balancer.divide_blocks(campaign.site, blocks)

    def _plan_rebalance(self, scheduler: Scheduler, reports: dict[str, SiteReport]) -> list[Move]:
        campaign = scheduler.campaign
        sequence = campaign.ledger.ownership_sequence
        if not all(item.capacity.is_known and item.ledger_sequence >= sequence for item in reports.values()):
            return []
        balancer = Balancer(campaign, reports)
        if (recipient := balancer.find_recipient()) != self._recipient:
            self._recipient, self._recipient_since = recipient, get_time()
        if recipient is None:
            return []
        min_duration_s = PERSISTENCE_SHARE * balancer.estimate_remaining_seconds(recipient)
        if get_time() - self._recipient_since < min_duration_s:
            return []

        def is_untouched(block: int) -> bool:
            is_started = block in campaign.progress or self._dispatcher.leases.is_leased(block)
            return campaign.is_assigned(block) and not is_started

        return balancer.plan_donation(recipient, list(scheduler.queue.ranks), is_untouched)

    async def _donate_blocks(self, scheduler: Scheduler, reports: dict[str, SiteReport]) -> None:
        campaign, modes = scheduler.campaign, self._context.machine.ledger.site_modes
        if campaign.site in modes.fenced:
            return
        is_drained = campaign.site in modes.drained
        plan_moves = self._plan_drain if is_drained else self._plan_rebalance
        if not campaign.list_pending_moves() and (moves := plan_moves(scheduler, reports)):
            blocks = scheduler.queue.withheld_blocks.union(move.block for move in moves)
            scheduler.queue.withhold_blocks(blocks)  # Until the next review.
            await self._context.commit_entry(PendingReassignment(campaign.name, moves))
        # Only a new epoch ends a donation, so a block whose recipient has left service moves to this site.
        moves = [
            campaign.describe_move(move.block, campaign.site) if modes.is_disabled(move.owner) else move
            for move in campaign.list_pending_moves()
        ]
        if moves:
            reason = MoveReason.DRAIN if is_drained else MoveReason.REBALANCE
            await self._propose_moves(Reassign(campaign.name, reason, campaign.site, moves))

    async def _propose_moves(self, command: Reassign) -> None:
        decision = await self._link.propose_command(command)
        result = decision.refusal or "committed"
        fields = {
            "reason": command.reason,
            "block_count": len(command.moves),
            "previous_owner": command.previous_owner,
        }
        logger.info("%s of %d blocks of %s: %s", *fields.values(), result, extra=fields)
