"""Answers operators' queries about the whole campaign (R9)."""

import asyncio
import itertools
import math
import time
from dataclasses import dataclass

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
    OpenCampaign,
    Status,
)
from skyledger.protocol.sites import AgedReport, select_reports
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.finish_estimate import FinishEstimator
from skyledger.registry.leader.campaign_services import CampaignSupervisor
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.freezing import ViewFreezer
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.stalls import StallDetector
from skyledger.system.clock import get_time

SAMPLE_INTERVAL_S = 0.5


@dataclass
class _Trackers:
    stalls: StallDetector
    estimator: FinishEstimator | None  # None before the first campaign.
    summary: OpenCampaign | None = None  # From the latest status.
    action_count: int = 0  # The actions that `summary` reflects.


class QueryHandler:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        reporter: Reporter,
        campaigns: CampaignSupervisor,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._reporter = reporter
        self._campaigns = campaigns
        self._freezer = ViewFreezer(context)
        self._trackers: dict[str | None, _Trackers] = {}  # By current campaign.
        self._status_lock = asyncio.Lock()  # Keeps the logged views in the order of the replies.

    def start(self) -> None:
        self._context.run_on_events(self._sample_status)

    async def _sample_status(self) -> float:
        """The frozen view and the stall detector need a recent status even if no operator asks for one."""
        campaigns = self._context.machine.current_campaigns
        names = {None, *(campaign.name for campaign in campaigns)}
        self._trackers = {name: item for name, item in self._trackers.items() if name in names}
        for campaign in campaigns:
            await self.build_status(campaign)
        if not campaigns:
            await self.build_status(None)
        interval_s = SAMPLE_INTERVAL_S + self._campaigns.dispatcher.pace.scan_delay_s
        return interval_s * math.sqrt(len(campaigns) or 1)  # Each status visits every campaign.

    async def get_status(self, _caller: Identity, query: CampaignQuery) -> Status:
        context = self._context
        latest = context.machine.latest_campaign
        if services := self._campaigns.services.get(query.campaign or (latest.name if latest else "")):
            await services.external_inputs.wait_for_last_blocks()
        await context.group.confirm_leadership()
        queried = context.get_campaign(query.campaign) if query.campaign else context.machine.latest_campaign
        self._reporter.refresh_report(queried.name if queried else None)
        status = await self.build_status(queried)
        for campaign in context.machine.ledger.list_open_campaigns():
            if (trackers := self._get_trackers(campaign.name)).action_count < len(campaign.actions):
                await self.build_status(context.get_campaign(campaign.name))
            if trackers.summary:
                status.open_campaigns.append(trackers.summary)
        return status

    async def confirm_ledger(self, _caller: Identity, _request: None) -> list[str]:
        if not (self._link.is_fresh and await attempt_step(self._link.confirm_copy)):
            raise RpcError(ErrorCode.UNAVAILABLE, f"site {self._context.site} has no ledger quorum")
        return [campaign.name for campaign in self._context.machine.current_campaigns]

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
        return self._context.machine.ledger.build_delta(base_sequence)

    async def get_site_reports(self, _caller: Identity, _request: None) -> dict[str, AgedReport]:
        return self._reporter.collect_reports()

    async def preview_fence(self, _caller: Identity, fence: FenceSite) -> FenceCost:
        if fence.site not in (sites := self._context.cluster.sites):
            raise RpcError(ErrorCode.INVALID, f"site {fence.site!r} is not one of {', '.join(sites)}")
        campaign = self._context.get_campaign(None)
        status = await self.build_status(campaign)
        report = self._reporter.collect_reports()[fence.site].report
        return estimate_fence_cost(self._context.machine.ledger, report, status.sites)

    async def build_status(self, campaign: SiteCampaign | None) -> Status:
        if campaign and (self._link.is_fresh or not campaign.state.frozen_view):
            await self._peers.wait_for_first_reports()  # A new leader would omit other sites' done jobs.
        async with self._status_lock:
            is_fresh = self._link.is_fresh
            if campaign and is_fresh:
                await self._freezer.unfreeze_view(campaign)
            ledger, reports = self._context.machine.ledger, self._reporter.collect_reports()
            records = campaign.ledger if campaign else None
            action_count = len(records.actions) if records else 0
            status = view.build_status(ledger, records, reports, self._context.site, time.time())
            if campaign is None:
                status.stale = not is_fresh
            elif is_fresh:
                self._freezer.record_fresh_status(campaign, status)
            else:
                await self._freezer.freeze_status(campaign, status)
            if campaign and campaign not in self._context.machine.current_campaigns:
                own, state = status.sites[campaign.site], campaign.state  # No report has these any more.
                own.slot_seconds, own.store_bytes = state.slot_seconds, state.store_bytes
                own.refused_job_count = state.refused_job_count
                return status
            trackers, reports = self._get_trackers(status.campaign), select_reports(reports, status.campaign)
            # A rejoining leader hears no worker or store, so it would report them as missing.
            if not self._context.is_rejoining:
                activities = {site: aged.report.activity for site, aged in reports.items()}
                status.add_problems(trackers.stalls.update_problems(status, activities, get_time()))
                if trackers.estimator:
                    trackers.estimator.add_estimate(status, reports, get_time())
            if records:
                trackers.summary = view.describe_open_campaign(records, status, reports)
                trackers.action_count = action_count
            return status

    def _get_trackers(self, name: str | None) -> _Trackers:
        if name not in self._trackers:
            cluster = self._context.cluster
            stalls = StallDetector({site: cluster.get_pack_copies(site) for site in cluster.sites})
            estimator = FinishEstimator(self._context.get_campaign(name).ledger) if name else None
            self._trackers[name] = _Trackers(stalls, estimator)
        return self._trackers[name]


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
