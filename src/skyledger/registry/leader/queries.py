"""Answers operators' queries about the whole campaign (R9)."""

import itertools
import time

from skyledger.ledger import view
from skyledger.ledger.outages import estimate_fence_cost
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.control import FenceSite, Published
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.operator import CampaignOutline, CampaignQuery, CampaignRecords, FenceCost, Status
from skyledger.protocol.sites import AgedReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import ViewFrozen
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.reporting import Reporter


class QueryHandler:
    def __init__(self, context: LeaderContext, link: LedgerLink, reporter: Reporter) -> None:
        self._context = context
        self._link = link
        self._reporter = reporter
        # The view to serve without a ledger quorum, with its ledger sequence.
        self._last_views: dict[SiteCampaign | None, tuple[int, Status]] = {}
        context.start_task(repeat_step, lambda: self.build_status(context.machine.latest_campaign))

    async def get_status(self, _caller: Identity, query: CampaignQuery) -> Status:
        context = self._context
        await context.group.confirm_leadership()
        self._reporter.refresh_report()
        return await self.build_status(
            context.get_campaign(query.campaign) if query.campaign else context.machine.latest_campaign
        )

    async def get_outline(self, _caller: Identity, query: CampaignQuery) -> CampaignOutline:
        campaign = (await self._context.read_campaign(query.campaign)).ledger
        root_digest = campaign.header.release.root_digest if campaign.header.release else None
        return CampaignOutline(
            campaign.name, campaign.spec.plan, campaign.pipeline, campaign.pipelines, root_digest
        )

    async def get_records(self, _caller: Identity, query: CampaignQuery) -> CampaignRecords:
        site_campaign = await self._context.read_campaign(query.campaign)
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
            site_pauses=site_campaign.facts.site_pauses,
        )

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
        return estimate_fence_cost(campaign.ledger, report, status.sites)

    async def build_status(self, campaign: SiteCampaign | None) -> Status:
        ledger, reports = self._context.machine.ledger, self._reporter.collect_reports()
        records = campaign.ledger if campaign else None
        status = view.build_status(ledger, records, reports, self._context.site, time.time())
        if self._link.is_fresh:
            self._last_views[campaign] = (ledger.sequence, status)
            return status
        # After an outage, a command can succeed before the link is fresh. The frozen view must include it.
        if campaign in self._last_views and self._last_views[campaign][0] < self._link.acknowledged_sequence:
            del self._last_views[campaign]
        stored = campaign.facts.frozen_view if campaign else None
        if campaign not in self._last_views and stored and stored.ledger_sequence == ledger.sequence:
            view.set_done_counts(status, stored.done_job_counts)
        sequence, last_status = self._last_views.setdefault(campaign, (ledger.sequence, status))
        view.freeze_status(status, last_status)
        counts = {name: site.done_job_count for name, site in status.sites.items()}
        if campaign and (entry := ViewFrozen(campaign.name, sequence, counts)) != stored:
            await self._context.commit_entry(entry)
        return status
