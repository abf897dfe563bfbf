"""The ledger's facts. The ledger's replicas and each site's copy are all instances of `Ledger`."""

import math

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.history import LedgerHistory
from skyledger.protocol.control import Rejoined, ResumeSite
from skyledger.protocol.ledger import HistoryPosition, LedgerDelta, SiteModes


class Ledger:
    """The facts as of `sequence`, an index in the ledger's log."""

    def __init__(self) -> None:
        self.sequence = 0
        self.leader_token = 0  # Of the entry at `sequence`.
        self.history = LedgerHistory()  # A site's copy lacks the leaders before its first delta of version 6.
        self.site_modes = SiteModes()
        self.campaigns: dict[str, Campaign] = {}

    @property
    def position(self) -> HistoryPosition:
        return HistoryPosition(self.sequence, self.leader_token)

    @property
    def out_of_service_sites(self) -> tuple[str, ...]:
        """The sites whose copies do not count towards R6, so that the others restore them."""
        modes = self.site_modes
        return tuple(sorted({*modes.silent, *modes.fenced, *modes.drained}))

    @property
    def latest_campaign(self) -> Campaign | None:
        """The default of a query: the newest open campaign, or else the one that closed last."""
        return next(reversed(self.list_current_campaigns()), None)

    @property
    def fence_after_s(self) -> float:
        """R26: the cluster has one timeout. It is the largest campaign's, so that no trial changes it."""
        largest = max(self.list_current_campaigns(), key=lambda item: item.job_count, default=None)
        return largest.spec.policy.fence_after_s if largest else math.inf

    def list_open_campaigns(self) -> list[Campaign]:
        """Return them oldest first."""
        return [campaign for campaign in self.campaigns.values() if not campaign.is_closed]

    def list_current_campaigns(self) -> list[Campaign]:
        """Return the open campaigns, or else the one that closed last. They record the sites' events."""
        return (
            self.list_open_campaigns()
            or sorted(self.campaigns.values(), key=lambda campaign: campaign.header.closing_sequence)[-1:]
        )

    def list_known_sites(self) -> set[str]:
        """Return the sites that own a block of any campaign, or are drained."""
        totals = (item for campaign in self.campaigns.values() for item in campaign.totals.items())
        return {site for site, each in totals if each.job_count}.union(self.site_modes.drained)

    def count_returns(self, site: str) -> int:
        """Return a number that rises whenever `site` rejoins, or an operator resumes it."""
        resumed, rejoined = ResumeSite(site), Rejoined()
        return sum(
            record.action == resumed or (record.action == rejoined and record.site == site)
            for campaign in self.campaigns.values()
            for record in campaign.actions
        )

    def build_delta(self, base_sequence: int) -> LedgerDelta:
        campaigns = [campaign.build_delta(base_sequence) for campaign in self.campaigns.values()]
        return LedgerDelta(
            base_sequence,
            self.sequence,
            self.site_modes,
            campaigns,
            leader_token=self.leader_token,
            first_positions=self.history.list_positions(base_sequence),
        )

    def contains_position(self, position: HistoryPosition) -> bool:
        return self.history.contains_position(position, self.sequence)

    def is_prefix_of(self, delta: LedgerDelta) -> bool:
        """Return whether this copy is known to be in the history of the one that built `delta`."""
        if self.sequence <= delta.sequence and self.leader_token == delta.leader_token:
            return True
        return LedgerHistory(delta.first_positions).contains_position(self.position, delta.sequence)

    def can_apply(self, delta: LedgerDelta) -> bool:
        return delta.base_sequence <= self.sequence < delta.sequence

    def apply_delta(self, delta: LedgerDelta) -> None:
        self.sequence, self.leader_token = delta.sequence, delta.leader_token
        for position in delta.first_positions:
            self.history.record_entry(position)
        self.site_modes = delta.site_modes
        for change in delta.campaigns:
            if change.spec is not None and change.name not in self.campaigns:
                self.campaigns[change.name] = Campaign(change.spec, delta.sequence)
            self.campaigns[change.name].apply_delta(change, delta.sequence)
