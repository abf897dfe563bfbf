"""Proposes every change of ownership: fencing, rejoining, rebalancing and giving up."""

import logging

from skyledger.protocol.ledger import Move, Reassign, Rejoin
from skyledger.protocol.records import MoveReason
from skyledger.protocol.sites import SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import Donation
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import POLL_INTERVAL_S, Peers
from skyledger.registry.leader.reporting import Reporter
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
        aged_reports = self._reporter.collect_reports()
        reports = {name: aged_reports[name].report for name in sorted([site, *self._peers.list_live_sites()])}
        if campaign is None or campaign.ledger.is_complete or reports[site].capacity.can_work:
            self._could_work_at = get_time()
        if campaign is None or not self._link.is_fresh or len(reports) == 1:
            return
        if site in self._context.machine.ledger.fenced_sites:
            logger.info("rejoining; %d results were refused", campaign.facts.refused_job_count)
            await self._link.propose_command(Rejoin())
        elif command := self._plan_fence(campaign, reports) or self._plan_surrender(campaign, reports):
            await self._propose_moves(command)
        else:
            await self._donate_shards(campaign, reports)

    def _plan_fence(self, campaign: SiteCampaign, reports: dict[str, SiteReport]) -> Reassign | None:
        for site in self._context.other_sites:
            if self._peers.measure_silence(site) > campaign.policy.fence_after_s:
                balancer, totals = Balancer(campaign, reports), campaign.ledger.totals[site]
                plan_moves = (
                    balancer.plan_takeover if campaign.policy.reassign == "all" else balancer.plan_demand
                )
                moves = plan_moves(site) if totals.accepted_job_count < totals.job_count else []
                if moves or site not in self._context.machine.ledger.fenced_sites:
                    return Reassign(campaign.name, MoveReason.FENCE, site, moves)
        return None

    def _plan_surrender(self, campaign: SiteCampaign, reports: dict[str, SiteReport]) -> Reassign | None:
        """Give up everything if this site has long been unable to work, since nobody will fence it."""
        timeout_s = max(MIN_STALL_S, STALL_FENCE_RATIO * campaign.policy.fence_after_s)
        if get_time() - self._could_work_at <= timeout_s or not any(
            item.capacity.can_work for item in reports.values()
        ):
            return None
        moves = Balancer(campaign, reports).plan_takeover(campaign.site)
        return Reassign(campaign.name, MoveReason.STALL, campaign.site, moves) if moves else None

    def _plan_donation(self, scheduler: Scheduler, reports: dict[str, SiteReport]) -> list[Move]:
        campaign = scheduler.campaign
        sequence = campaign.ledger.ownership_sequence
        if not all(item.capacity.is_known and item.ledger_sequence >= sequence for item in reports.values()):
            return []
        balancer = Balancer(campaign, reports)
        if (recipient := balancer.find_recipient()) != self._recipient:
            self._recipient, self._recipient_since = recipient, get_time()
        if recipient is None:
            return []
        if get_time() - self._recipient_since < PERSISTENCE_SHARE * balancer.estimate_remaining_seconds(
            recipient
        ):
            return []

        def is_untouched(block: int) -> bool:
            is_started = block in campaign.progress or self._dispatcher.leases.is_leased(block)
            return campaign.is_assigned(block) and not is_started

        return balancer.plan_donation(recipient, list(scheduler.queue.ranks), is_untouched)

    async def _donate_shards(self, campaign: SiteCampaign, reports: dict[str, SiteReport]) -> None:
        scheduler = self._dispatcher.scheduler
        if scheduler and not campaign.list_donations() and (moves := self._plan_donation(scheduler, reports)):
            scheduler.queue.withheld_blocks = {move.block for move in moves}
            try:
                await self._context.commit_entry(Donation(campaign.name, moves))
            finally:
                scheduler.queue.withheld_blocks.clear()
        if moves := campaign.list_donations():
            await self._propose_moves(Reassign(campaign.name, MoveReason.REBALANCE, campaign.site, moves))

    async def _propose_moves(self, command: Reassign) -> None:
        decision = await self._link.propose_command(command)
        result = decision.refusal or "committed"
        logger.info(
            "%s of %d blocks of %s: %s", command.reason, len(command.moves), command.previous_owner, result
        )
