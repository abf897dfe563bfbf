"""Answers operators' queries about the whole campaign (R9)."""

import asyncio
import itertools
import time

from skyledger.ledger import view
from skyledger.ledger.outages import estimate_fence_cost
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.control import FenceSite, Published
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.operator import (
    CampaignListing,
    CampaignOutline,
    CampaignQuery,
    CampaignRecords,
    FenceCost,
    Status,
)
from skyledger.protocol.sites import AgedReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.finish_estimate import FinishEstimator
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.external_inputs import ExternalInputMonitor
from skyledger.registry.leader.freezing import ViewFreezer
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.stalls import StallDetector
from skyledger.system.clock import get_time

SAMPLE_INTERVAL_S = 0.5


class QueryHandler:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        reporter: Reporter,
        external_inputs: ExternalInputMonitor,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._reporter = reporter
        self._external_inputs = external_inputs
        self._freezer = ViewFreezer(context)
        cluster = context.cluster
        self._stalls = StallDetector({site: cluster.get_pack_copies(site) for site in cluster.sites})
        self._estimator: FinishEstimator | None = None
        self._status_lock = asyncio.Lock()  # Keeps the logged views in the order of the replies.

    def start(self) -> None:
        self._context.run_on_events(self._sample_status)

    async def _sample_status(self) -> float:
        """The frozen view and the stall detector need a recent status even if no operator asks for one."""
        await self.build_status(self._context.machine.latest_campaign)
        return SAMPLE_INTERVAL_S

    async def get_status(self, _caller: Identity, query: CampaignQuery) -> Status:
        context = self._context
        await self._external_inputs.wait_for_last_blocks()
        await context.group.confirm_leadership()
        self._reporter.refresh_report()
        return await self.build_status(
            context.get_campaign(query.campaign) if query.campaign else context.machine.latest_campaign
        )

    async def confirm_ledger(self, _caller: Identity, _request: None) -> CampaignQuery:
        if not (self._link.is_fresh and await attempt_step(self._link.confirm_copy)):
            raise RpcError(ErrorCode.UNAVAILABLE, f"site {self._context.site} has no ledger quorum")
        campaign = self._context.machine.latest_campaign
        return CampaignQuery(campaign.name if campaign else None)

    async def list_campaigns(self, _caller: Identity, _request: None) -> list[CampaignListing]:
        await self._context.group.confirm_leadership()
        if self._link.is_fresh:  # A submission is about to rely on the list.
            await attempt_step(self._link.confirm_copy)
        ledger, reports = self._context.machine.ledger, self._reporter.collect_reports()
        return [view.describe_campaign(ledger, campaign, reports) for campaign in ledger.campaigns.values()]

    async def get_outline(self, _caller: Identity, query: CampaignQuery) -> CampaignOutline:
        campaign = (await self._context.read_campaign(query.campaign)).ledger
        root_digest = campaign.header.release.root_digest if campaign.header.release else None
        campaigns = self._context.machine.ledger.campaigns.values()
        published = [each.name for each in campaigns if each.header.release]
        return CampaignOutline(
            campaign.name,
            campaign.spec.plan,
            campaign.pipeline,
            campaign.pipelines,
            root_digest,
            published,
            campaign.spec.list_origins(),
            campaign.spec.key_columns,
        )

    async def get_records(self, _caller: Identity, query: CampaignQuery) -> CampaignRecords:
        return collect_records(await self._context.read_campaign(query.campaign))

    async def get_ledger_delta(self, _caller: Identity, base_sequence: int) -> LedgerDelta:
        with self._context.network.busy_marker:
            return self._context.machine.ledger.build_delta(base_sequence)

    async def get_site_reports(self, _caller: Identity, _request: None) -> dict[str, AgedReport]:
        return self._reporter.collect_reports()

    async def preview_fence(self, _caller: Identity, fence: FenceSite) -> FenceCost:
        if fence.site not in (sites := self._context.cluster.sites):
            raise RpcError(ErrorCode.INVALID, f"site {fence.site!r} is not one of {', '.join(sites)}")
        campaign = self._context.get_campaign(None)
        status = await self.build_status(campaign)
        report = self._reporter.collect_reports()[fence.site].report
        return estimate_fence_cost(campaign.ledger, report, status.sites)

    async def build_status(self, campaign: SiteCampaign | None) -> Status:
        if campaign and (self._link.is_fresh or not campaign.state.frozen_view):
            await self._peers.wait_for_first_reports()  # A new leader would omit other sites' done jobs.
        async with self._status_lock:
            is_fresh = self._link.is_fresh
            if campaign and is_fresh:
                await self._freezer.unfreeze_view(campaign)
            ledger, reports = self._context.machine.ledger, self._reporter.collect_reports()
            records = campaign.ledger if campaign else None
            status = view.build_status(ledger, records, reports, self._context.site, time.time())
            if campaign is None:
                status.stale = not is_fresh
            elif is_fresh:
                self._freezer.record_fresh_status(campaign, status)
            else:
                await self._freezer.freeze_status(campaign, status)
            # A rejoining leader hears no worker or store, so it would report them as missing.
            if campaign is self._context.machine.latest_campaign and not self._context.is_rejoining:
                activities = {site: aged.report.activity for site, aged in reports.items()}
                status.add_problems(self._stalls.update_problems(status, activities, get_time()))
                if campaign:
                    if self._estimator is None or self._estimator.ledger is not campaign.ledger:
                        self._estimator = FinishEstimator(campaign.ledger)
                    self._estimator.add_estimate(status, reports, get_time())
            return status


def collect_records(site_campaign: SiteCampaign) -> CampaignRecords:
    campaign = site_campaign.ledger
    records = [campaign.records[block] for block in range(campaign.graph.block_count)]
    header, actions = campaign.header, campaign.actions
    earlier = list(itertools.takewhile(lambda record: not isinstance(record.action, Published), actions))
    return CampaignRecords(
        spec=campaign.spec,
        blocks=records,
        history=campaign.history,
        release=header.release,
        published_at=header.published_at,
        actions=earlier,
        later_actions=actions[len(earlier) :],
        site_pauses=site_campaign.state.site_pauses,
    )
