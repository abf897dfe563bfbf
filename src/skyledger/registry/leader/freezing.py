"""Freezes the global view without a ledger quorum, and logs it so that every leader serves the same (R9)."""

from skyledger.ledger import view
from skyledger.protocol.control import Cancel, Published, Superseded
from skyledger.protocol.operator import Status
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import ViewFrozen, ViewUnfrozen
from skyledger.registry.leader.context import LeaderContext


class ViewFreezer:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._last_views: dict[SiteCampaign, ViewFrozen] = {}
        # A proposed `ViewFrozen` can commit after its caller was cancelled.
        self._proposed_campaigns: set[SiteCampaign] = set()

    async def unfreeze_view(self, campaign: SiteCampaign) -> None:
        """Call before serving a fresh status, or the next leader could serve older, lower counts."""
        if campaign.state.frozen_view or campaign in self._proposed_campaigns:
            await self._context.commit_entry(ViewUnfrozen(campaign.name))
            self._proposed_campaigns.discard(campaign)

    def record_fresh_status(self, campaign: SiteCampaign, status: Status) -> None:
        self._last_views[campaign] = self._build_entry(campaign, status)

    async def freeze_status(self, campaign: SiteCampaign, status: Status) -> None:
        entry = self._last_views.get(campaign, campaign.state.frozen_view)
        if entry is None or self._lacks_command(campaign, entry):
            entry = self._build_entry(campaign, status)
        self._last_views[campaign] = entry
        if entry != campaign.state.frozen_view:
            self._proposed_campaigns.add(campaign)
            await self._context.commit_entry(entry)
        view.freeze_status(status, entry.summary, entry.done_job_counts)

    def _lacks_command(self, campaign: SiteCampaign, entry: ViewFrozen) -> bool:
        """Whether `entry` predates a command that may have succeeded at this site.

        A repeated command that closes the campaign succeeds without a record, so another site's counts too.
        """
        return any(
            record.site == self._context.site or isinstance(record.action, Cancel | Published | Superseded)
            for record in campaign.ledger.actions[entry.action_count :]
        )

    def _build_entry(self, campaign: SiteCampaign, status: Status) -> ViewFrozen:
        return ViewFrozen(
            campaign.name,
            {name: site.done_job_count for name, site in status.sites.items()},
            view.summarize_status(status),
            len(campaign.ledger.actions),
        )
