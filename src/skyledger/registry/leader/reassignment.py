"""Proposes every change of ownership: fencing, rejoining, rebalancing and giving up."""

import logging

from skyledger.protocol.ledger import Reassign, Rejoin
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
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

STALL_FENCE_RATIO = 2.0
MIN_STALL_S = 30.0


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

    async def _donate_shards(self, campaign: SiteCampaign, reports: dict[str, SiteReport]) -> None:
        dispatcher, sequence = self._dispatcher, campaign.ledger.ownership_sequence

        def is_untouched(block: int) -> bool:
            is_started = block in campaign.progress or dispatcher.leases.is_leased(block)
            return campaign.is_assigned(block) and not is_started

        is_informed = all(
            item.capacity.is_known and item.ledger_sequence >= sequence for item in reports.values()
        )
        if dispatcher.scheduler and is_informed and not campaign.list_donations():
            queue = dispatcher.scheduler.queue
            if moves := Balancer(campaign, reports).plan_donation(list(queue.ranks), is_untouched):
                queue.withheld_blocks = {move.block for move in moves}
                try:
                    await self._context.commit_entry(Donation(campaign.name, moves))
                finally:
                    queue.withheld_blocks.clear()
        if moves := campaign.list_donations():
            await self._propose_moves(Reassign(campaign.name, MoveReason.REBALANCE, campaign.site, moves))

    async def _propose_moves(self, command: Reassign) -> None:
        decision = await self._link.propose_command(command)
        result = decision.refusal or "committed"
        logger.info(
            "%s of %d blocks of %s: %s", command.reason, len(command.moves), command.previous_owner, result
        )
