"""Fetches a campaign's plan to this site, before any of its jobs starts (R1)."""

from skyledger.protocol.storage import Availability
from skyledger.registry.entries import PlanHeld
from skyledger.registry.leader.context import RETRY_INTERVAL_S, CampaignContext
from skyledger.registry.leader.replication import BlockReplicator


class DocumentFetcher:
    def __init__(self, context: CampaignContext, replicator: BlockReplicator) -> None:
        self._context = context
        self._replicator = replicator

    def start(self) -> None:
        self._context.run_on_events(self._fetch_plan)

    async def _fetch_plan(self) -> float | None:
        campaign = self._context.campaign
        if not campaign.state.has_plan:
            (availability,) = await self._replicator.replicate_documents([campaign.ledger.spec.plan])
            if availability != Availability.HELD:
                return RETRY_INTERVAL_S
            await self._context.commit_entry(PlanHeld(campaign.name))
        return None
