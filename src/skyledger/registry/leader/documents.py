"""Fetches each campaign's plan and release documents to this site."""

from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.storage import Availability
from skyledger.registry.entries import PlanHeld
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.replication import BlockReplicator


class DocumentFetcher:
    def __init__(self, context: LeaderContext, replicator: BlockReplicator) -> None:
        self._context = context
        self._replicator = replicator
        self._held_campaigns: set[str] = set()
        context.start_task(repeat_step, self._fetch_plan, context.watch_entries(LedgerDelta))
        context.start_task(repeat_step, self._fetch_closed_campaigns)

    async def _fetch_plan(self) -> None:
        campaign = self._context.machine.latest_campaign
        if campaign and not campaign.state.has_plan:
            (availability,) = await self._replicator.replicate_documents([campaign.ledger.spec.plan])
            if availability == Availability.HELD:
                await self._context.commit_entry(PlanHeld(campaign.name))

    async def _fetch_closed_campaigns(self) -> None:
        """The ledger lists no holders of documents, so every site holds them all."""
        for campaign in list(self._context.machine.ledger.campaigns.values()):
            if campaign.is_closed and campaign.name not in self._held_campaigns:
                results = await self._replicator.replicate_documents(campaign.list_documents())
                if max(results) == Availability.HELD:
                    self._held_campaigns.add(campaign.name)
