"""Fetches the latest campaign's plan to this site, before any of its jobs starts (R1)."""

from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.storage import Availability
from skyledger.registry.entries import PlanHeld
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.replication import BlockReplicator


class DocumentFetcher:
    def __init__(self, context: LeaderContext, replicator: BlockReplicator) -> None:
        self._context = context
        self._replicator = replicator

    def start(self) -> None:
        ledger_changed = self._context.watch_entries(LedgerDelta)
        self._context.run_on_events(self._fetch_plan, ledger_changed)

    async def _fetch_plan(self) -> float | None:
        campaign = self._context.machine.latest_campaign
        if campaign and not campaign.state.has_plan:
            (availability,) = await self._replicator.replicate_documents([campaign.ledger.spec.plan])
            if availability != Availability.HELD:
                return RETRY_INTERVAL_S
            await self._context.commit_entry(PlanHeld(campaign.name))
        return None
