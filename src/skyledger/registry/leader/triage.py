"""Answers operators' requests about jobs."""

import asyncio
import itertools
from collections import defaultdict

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.cluster import Role
from skyledger.net.rpc import Identity
from skyledger.protocol import jobs as protocol
from skyledger.protocol.jobs import FailureGroup, FailureReport, JobGroup, JobQuery
from skyledger.protocol.operator import CampaignQuery
from skyledger.registry import failure_queries
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.campaign_services import CampaignSupervisor
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.peers import Peers
from skyledger.registry.validation import decode_job_query

FORWARD_TIMEOUT_S = 2.0
BLOCKS_PER_ITERATION = 32  # The number of blocks processed before yielding to the event loop.


class TriageHandler:
    def __init__(self, context: LeaderContext, peers: Peers, campaigns: CampaignSupervisor) -> None:
        self._context = context
        self._peers = peers
        self._campaigns = campaigns

    async def list_failures(self, _caller: Identity, query: CampaignQuery) -> list[FailureGroup]:
        campaign = await self._context.read_campaign(query.campaign)
        if (scheduler := self._campaigns.dispatcher.get_scheduler(campaign.name)) is None:
            return failure_queries.list_failure_groups(campaign, {})
        groups = failure_queries.list_failure_groups(campaign, scheduler.attributor.classify_all_jobs())
        return groups + scheduler.attributor.list_returned_groups()

    async def list_reports(self, _caller: Identity, query: JobQuery) -> list[FailureReport]:
        campaign = await self._context.read_campaign(query.campaign)
        return failure_queries.list_failure_reports(campaign, decode_job_query(query, campaign.graph))

    async def explain_jobs(self, caller: Identity, query: JobQuery) -> list[JobGroup]:
        campaign = await self._context.read_campaign(query.campaign)
        by_site: defaultdict[str, dict[int, BitMap]] = defaultdict(dict)
        for block, jobs in decode_job_query(query, campaign.graph).items():
            record = campaign.ledger.records[block]
            can_forward = caller.role == Role.OPERATOR and record.seal is None
            by_site[record.owner if can_forward else campaign.site][block] = jobs
        replies = await asyncio.gather(*(self._ask_site(campaign, *item) for item in by_site.items()))
        modes = self._context.machine.ledger.site_modes  # The owner's copy may lack its fence.
        return [
            replace(group, is_fenced=True)
            if group.owner in (*modes.fenced, *modes.silent) and group.state != "accepted"
            else group
            for group in itertools.chain.from_iterable(replies)
        ]

    async def _ask_site(self, campaign: SiteCampaign, site: str, jobs: dict[int, BitMap]) -> list[JobGroup]:
        if self._peers.is_live(site):
            query = JobQuery(campaign.name, protocol.encode_job_sets(jobs))
            if groups := await attempt_step(
                lambda: self._peers.call_leader(
                    site, protocol.EXPLAIN_JOBS, query, timeout_s=FORWARD_TIMEOUT_S
                )
            ):
                return groups
        groups = []
        for count, (block, selected) in enumerate(jobs.items(), 1):
            groups += self._campaigns.build_explainer(campaign).explain_jobs(campaign, block, selected)
            if count % BLOCKS_PER_ITERATION == 0:
                await asyncio.sleep(0)
        return groups
