"""Copies the site's own pauses to the ledger, for the audit log of every site and of the release."""

from skyledger.ledger.audit_log import list_pending_pauses
from skyledger.protocol.control import CommitAction, SitePause
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink


def start_pause_log(context: LeaderContext, link: LedgerLink) -> None:
    async def record_pauses() -> float | None:
        for campaign in list(context.machine.campaigns.values()):
            for record in list_pending_pauses(
                context.site, campaign.state.site_pauses, campaign.ledger.actions
            ):
                if not link.is_fresh:
                    return RETRY_INTERVAL_S
                await link.propose_command(CommitAction(campaign.name, record))
        return None

    context.run_on_events(record_pauses, context.watch_entries(SitePause))
