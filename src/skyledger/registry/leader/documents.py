"""Fetches each campaign's plan and release documents to this site."""

from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.storage import Availability
from skyledger.registry.entries import PlanHeld
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.replication import BlockReplicator


class DocumentFetcher:
    def __init__(self, context: LeaderContext, replicator: BlockReplicator) -> None:
        self._context = context
        self._replicator = replicator
        self._held_campaigns: set[str] = set()

    def start(self) -> None:
        ledger_changed = self._context.watch_entries(LedgerDelta)
        self._context.run_on_events(self._fetch_plan, ledger_changed)
        self._context.run_on_events(self._fetch_closed_campaigns, ledger_changed)

    async def _fetch_plan(self) -> float | None:
        campaign = self._context.machine.latest_campaign
        if campaign and not campaign.state.has_plan:
            (availability,) = await self._replicator.replicate_documents([campaign.ledger.spec.plan])
            if availability != Availability.HELD:
                return RETRY_INTERVAL_S
            await self._context.commit_entry(PlanHeld(campaign.name))
        return None

    async def _fetch_closed_campaigns(self) -> float | None:
        """The ledger lists no holders of documents, so every site holds them all."""
        retry_delay_s = None
        for campaign in list(self._context.machine.ledger.campaigns.values()):
            if campaign.is_closed and campaign.name not in self._held_campaigns:
                results = await self._replicator.replicate_documents(campaign.list_documents())
                if max(results) == Availability.HELD:
                    self._held_campaigns.add(campaign.name)
                else:
                    retry_delay_s = RETRY_INTERVAL_S
        return retry_delay_s
