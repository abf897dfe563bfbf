"""Copies the site's own pauses to the ledger, for the audit log of every site and of the release."""

from skyledger.ledger.audit_log import list_pending_pauses
from skyledger.protocol.control import CommitAction, SitePause
from skyledger.protocol.ledger import LedgerDelta
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink


def start_pause_log(context: LeaderContext, link: LedgerLink) -> None:
    has_campaign = bool(context.machine.campaigns)
    pause_added = context.watch_entries(SitePause)

    async def record_pauses() -> float | None:
        for campaign in list(context.machine.campaigns.values()):
            for record in list_pending_pauses(
                context.site, campaign.state.site_pauses, campaign.ledger.actions
            ):
                if not link.is_fresh:
                    return RETRY_INTERVAL_S
                await link.propose_command(CommitAction(campaign.name, record))
        return None

    def observe_delta() -> None:
        nonlocal has_campaign
        if context.machine.campaigns and not has_campaign:  # The first campaign gets the earlier pauses.
            has_campaign = True
            pause_added.emit()

    context.watch_entries(LedgerDelta).add_callback(observe_delta)
    context.run_on_events(record_pauses, pause_added)
