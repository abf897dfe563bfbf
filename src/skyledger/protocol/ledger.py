"""Commands that a site's registry leader proposes to the ledger, and the changes that result."""

from typing import Annotated

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.control import AuditRecord, CommitAction, SiteChange
from skyledger.protocol.files import Message, Seal
from skyledger.protocol.records import (
    BlockRecord,
    CampaignSpec,
    CatalogSchema,
    MoveReason,
    OwnershipEvent,
    Release,
)
from skyledger.specs.stored import AddedIn


class Receipt(Message, frozen=True, tag="receipt"):
    """`site` has stored the manifest and published outputs, and the INPUT packs if `has_inputs` (R6)."""

    seal: Seal
    site: str
    has_inputs: bool
    site_incarnation: Annotated[int, AddedIn(5)] = 0  # Set when the receipt leaves `site` (R25.1).


class Succession(Message, frozen=True):
    supersedes: str | None = None  # The open campaign that the entry closes (R17.1).
    # Operators' exclusions in earlier campaigns, with the new campaign's job numbers (R17.3).
    exclusions: list[AuditRecord] = []
    exclusion_counts: dict[str, int] = {}  # By campaign: how many such actions the submitter has read.
    schema_source: str | None = None  # Only before version 3: the source that supplies the catalog schema.


class CreateCampaign(Message, frozen=True, tag="create"):
    spec: CampaignSpec
    owners: list[str]
    succession: Annotated[Succession, AddedIn(2)] = Succession()
    # The number of campaigns whose `rerun` rules the submitter has read (R18.5). 0 without sources.
    campaign_count: Annotated[int, AddedIn(3)] = 0
    request_id: Annotated[bytes, AddedIn(4)] = b""  # See `CommitAction`.
    # The superseded campaign's `Resume` actions before its `PrepareSupersession`. None without that pause.
    resume_count: Annotated[int | None, AddedIn(4)] = None
    allows_open_campaigns: Annotated[bool, AddedIn(5)] = False  # Earlier entries were refused beside one.


class CheckpointBlock(Message, frozen=True):
    seal: Seal
    receipt: Receipt
    schema_digest: bytes | None = None  # Set if leaves were done before the site knew the ledger's schema.


class Checkpoint(Message, frozen=True, tag="checkpoint"):
    campaign: str
    blocks: list[CheckpointBlock]


class FixCatalogSchema(Message, frozen=True, tag="schema"):
    """Every accepted leaf will have this schema. The first proposal wins."""

    campaign: str
    schema: CatalogSchema


class AddHolder(Message, frozen=True, tag="hold"):
    """The proposer has stored the still needed files of these accepted blocks."""

    campaign: str
    blocks: list[int]


class DropRepeatedPacks(Message, frozen=True, tag="drop_repeated"):
    """The proposer is short of space, so a stage that repeats these accepted blocks may run again (R8)."""

    campaign: str
    blocks: list[int]


class Move(Message, frozen=True):
    block: int
    expected_epoch: int
    owner: str


class Reassign(Message, frozen=True, tag="reassign"):
    campaign: str
    reason: MoveReason
    previous_owner: str
    moves: list[Move]
    # For a fence: `Ledger.count_returns(previous_owner)` in the proposer's copy. A later return voids it.
    return_count: Annotated[int | None, AddedIn(4)] = None


class Rejoin(Message, frozen=True, tag="rejoin"):
    """The proposer has caught up with the ledger, and is no longer fenced."""


class Publish(Message, frozen=True, tag="publish"):
    campaign: str
    release: Release
    operator: str = ""


class UpgradeCluster(Message, frozen=True, tag="upgrade"):
    """The first entry that is encoded in a new cluster version, which it thereby commits (R14)."""


class ChangeSite(Message, frozen=True, tag="change_site"):
    """An operator sends it to the ledger's leader, because its own site may be the one that is gone."""

    change: SiteChange
    operator: str
    reason: str
    request_id: bytes  # See `CommitAction`.


class FormSite(Message, frozen=True, tag="form_site"):
    """R25.3: the proposer's registry nodes may form. Only the first `token` of an incarnation wins."""

    token: str


Command = (
    UpgradeCluster
    | ChangeSite
    | FormSite
    | CreateCampaign
    | Checkpoint
    | AddHolder
    | DropRepeatedPacks
    | Reassign
    | Rejoin
    | Publish
    | CommitAction
    | FixCatalogSchema
)


class HistoryPosition(Message, frozen=True):
    """Identifies the ledger's log up to one command."""

    sequence: int = 0
    leader_token: int = 0


class Proposal(Message, frozen=True):
    """One entry of the ledger's log."""

    site: str
    time: float
    command: Command
    leader_token: Annotated[int, AddedIn(5)] = 0  # The ledger's leader sets it to `RaftGroup.leader_token`.
    site_incarnation: Annotated[int, AddedIn(5)] = 0
    # Of the proposer's copy. The ledger's leader checks it, and resets it before it logs the entry.
    position: Annotated[HistoryPosition, AddedIn(6)] = HistoryPosition()


class Decision(Message, frozen=True):
    sequence: int
    refusal: str | None = None
    offending_blocks: tuple[int, ...] = ()


class CampaignHeader(Message, frozen=True):
    write_count: int = 0
    refused_checkpoint_count: int = 0
    release: Release | None = None
    published_at: float | None = None
    cancelled_job_counts: dict[str, int] = {}  # Each site's accepted jobs before they were discarded.
    # The entry that closed it. 0 if that was before version 5, when campaigns closed in creation order.
    closing_sequence: Annotated[int, AddedIn(5)] = 0


class CampaignDelta(Message, frozen=True):
    name: str
    spec: CampaignSpec | None  # Set if the receiver may not have it.
    header: CampaignHeader
    blocks: list[BlockRecord]
    history_offset: int
    history: list[OwnershipEvent]
    actions_offset: int
    actions: list[AuditRecord]
    catalog_schema: CatalogSchema | None = None  # Set if the receiver may not have it.


class SiteRecord(Message, frozen=True):
    """R25: the default describes a site that formed with the cluster."""

    incarnation: int = 0
    formation_token: str = ""  # Of the incarnation's `FormSite`.
    is_retired: bool = False  # It then stays in `SiteModes.fenced`.

    @property
    def awaits_formation(self) -> bool:
        return bool(self.incarnation) and not (self.formation_token or self.is_retired)

    def admits_incarnation(self, incarnation: int) -> bool:
        return incarnation == self.incarnation and not self.is_retired

    def has_ended_incarnation(self, incarnation: int) -> bool:
        """An earlier state of the ledger neither admits a later incarnation nor has ended it."""
        return incarnation < self.incarnation or (incarnation == self.incarnation and self.is_retired)


class SiteModes(Message, frozen=True):
    """The sites that are out of service, by cause. These facts outlast a campaign."""

    silent: tuple[str, ...] = ()  # The sites that another site has fenced, until they rejoin.
    fenced: tuple[str, ...] = ()  # The sites that an operator has fenced and not yet resumed.
    drained: tuple[str, ...] = ()
    records: Annotated[dict[str, SiteRecord], AddedIn(5)] = {}  # Of the added, rebuilt and retired sites.

    def get_record(self, site: str) -> SiteRecord:
        return self.records.get(site) or SiteRecord()

    @property
    def all_fenced(self) -> frozenset[str]:
        """The sites that a site or an operator has fenced. Their receipts count for nothing (R6)."""
        return frozenset(self.silent + self.fenced)

    def is_disabled(self, site: str) -> bool:
        """Return whether an operator has barred `site` from taking blocks."""
        return site in self.fenced or site in self.drained


class LedgerDelta(Message, frozen=True, tag="ledger"):
    """Takes any copy of the ledger at `base_sequence` or later to `sequence`."""

    base_sequence: int
    sequence: int
    site_modes: SiteModes
    campaigns: list[CampaignDelta]
    # Only in the ledger's own snapshots. By request id, oldest first: the refusal, or None after a success.
    request_refusals: Annotated[dict[bytes, str | None], AddedIn(4)] = {}
    # Only in a site's log. Random, so that stores can tell this entry from those of an undone history.
    history_token: Annotated[int, AddedIn(5)] = 0
    leader_token: Annotated[int, AddedIn(5)] = 0  # Of the entry at `sequence`.
    # The first position of each leader from `base_sequence` on. In a site's log only from version 6.
    first_positions: Annotated[list[HistoryPosition], AddedIn(5)] = []


class LedgerChanges(Message, frozen=True):
    delta: LedgerDelta | None  # None if nothing has changed for a while.
    cluster_version: int


_REGISTRY = (Role.REGISTRY,)
# R25: these three fail with REVOKED if the ledger's history lacks the position.
PROPOSE_COMMAND = Method("ledger.propose", Proposal, Decision, _REGISTRY, _REGISTRY)
CONFIRM_POSITION = Method("ledger.confirm_position", HistoryPosition, int, _REGISTRY, _REGISTRY)
READ_CHANGES = Method(
    "ledger.read_changes", HistoryPosition, LedgerChanges, _REGISTRY, _REGISTRY, is_cancellable=True
)
_OPERATORS = (Role.OPERATOR,)
_MEMBERS = (Role.REGISTRY, Role.OPERATOR)
READ_SITE_MODES = Method("ledger.read_site_modes", type(None), SiteModes, _MEMBERS, _MEMBERS)
# Both fail with INVALID if the ledger refuses the change. The first commits nothing.
CHECK_SITE_CHANGE = Method("ledger.check_site_change", ChangeSite, type(None), _OPERATORS, _OPERATORS)
COMMIT_SITE_CHANGE = Method("ledger.commit_site_change", ChangeSite, type(None), _OPERATORS, _OPERATORS)
