"""The ledger's replicated state machine. Every command is safe to repeat."""

from collections.abc import Callable, Iterable, Sequence

from msgspec.structs import replace

from skyledger.ledger import actions, membership, repeats, rules, succession
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.state import Ledger
from skyledger.protocol import control
from skyledger.protocol.codec import Codec, read_version
from skyledger.protocol.control import AuditRecord, CommitAction
from skyledger.protocol.ledger import (
    AddHolder,
    ChangeSite,
    Checkpoint,
    CreateCampaign,
    Decision,
    DropRepeatedPacks,
    FixCatalogSchema,
    FormSite,
    LedgerDelta,
    Proposal,
    Publish,
    Reassign,
    Rejoin,
    UpgradeCluster,
)
from skyledger.protocol.operator import describe_ambiguity
from skyledger.protocol.records import BlockRecord, MoveReason, OwnershipEvent
from skyledger.system.version import INITIAL_CLUSTER_VERSION

PROPOSAL_CODEC = Codec[Proposal]("ledger entry", Proposal)
SNAPSHOT_CODEC = Codec[LedgerDelta]("ledger snapshot", LedgerDelta)
FIRST_EPOCH = 1
MAX_REMEMBERED_REQUESTS = 10_000


class _RefusalError(Exception):
    def __init__(self, reason: str, blocks: Sequence[int] = ()) -> None:
        super().__init__(reason)
        self.blocks = tuple(blocks)


def _raise_refusal(refusal: str | None) -> None:
    if refusal:
        raise _RefusalError(refusal)


def _refuse_if_abandoned(campaign: Campaign) -> None:
    if campaign.is_abandoned:
        raise _RefusalError(f"campaign {campaign.name!r} is {campaign.closed_state}")


class LedgerMachine:
    def __init__(self) -> None:
        self.ledger = Ledger()
        self.cluster_version = INITIAL_CLUSTER_VERSION  # The latest version of any entry.
        self._entry_version = 0  # Of the entry that is being applied.
        self._request_refusals: dict[bytes, str | None] = {}
        self.on_change: Callable[[], None] = lambda: None
        self.on_upgrade: Callable[[int], None] = lambda _: None

    def apply(self, index: int, data: bytes) -> Decision:
        proposal = PROPOSAL_CODEC.decode(data)
        self._entry_version = read_version(data)
        self._raise_version(self._entry_version)
        previous_position = self.ledger.position
        self.ledger.sequence, self.ledger.leader_token = index, proposal.leader_token
        if self._entry_version > 5:
            self.ledger.history.record_gap(previous_position, self.ledger.position)
        self.ledger.history.record_entry(self.ledger.position)
        open_campaigns = self.ledger.list_open_campaigns()
        decision = self._decide_proposal(index, proposal)
        for campaign in open_campaigns:
            if campaign.is_closed and self._entry_version > 4:
                campaign.header = replace(campaign.header, closing_sequence=index)
        for campaign in self.ledger.list_current_campaigns():
            campaign.header = replace(campaign.header, write_count=campaign.header.write_count + 1)
        self.on_change()
        return decision

    def take_snapshot(self) -> bytes:
        delta = replace(self.ledger.build_delta(0), request_refusals=self._request_refusals)
        return SNAPSHOT_CODEC.encode(delta, self.cluster_version)

    def restore(self, snapshot: bytes) -> None:
        delta = SNAPSHOT_CODEC.decode(snapshot)
        self.ledger, self._request_refusals = Ledger(), delta.request_refusals
        self.ledger.apply_delta(delta)
        self._raise_version(read_version(snapshot))
        self.on_change()

    def _raise_version(self, version: int) -> None:
        if version > self.cluster_version:
            self.cluster_version = version
            self.on_upgrade(version)

    def _decide_proposal(self, index: int, proposal: Proposal) -> Decision:
        """The first decision on an operator's request is final, because a delayed copy may follow a retry."""
        command, refusals = proposal.command, self._request_refusals
        request_id = (
            command.request_id if isinstance(command, CommitAction | CreateCampaign | ChangeSite) else b""
        )
        if request_id in refusals:
            return Decision(index, refusals[request_id])
        try:
            self._execute_proposal(proposal)
            decision = Decision(index)
        except _RefusalError as refusal:
            decision = Decision(index, str(refusal), refusal.blocks)
        if request_id:
            refusals[request_id] = decision.refusal and decision.refusal[: actions.MAX_TEXT_LENGTH]
            if len(refusals) > MAX_REMEMBERED_REQUESTS:
                del refusals[next(iter(refusals))]
        return decision

    def _execute_proposal(self, proposal: Proposal) -> None:
        command = proposal.command
        if not isinstance(command, ChangeSite | UpgradeCluster):  # An operator sends these, not a registry.
            _raise_refusal(membership.find_proposer_refusal(self.ledger.site_modes, proposal))
        match command:
            case ChangeSite():
                self._change_site(proposal, command)
            case FormSite(token):
                _raise_refusal(membership.record_formation(self.ledger, proposal.site, token))
            case CreateCampaign():
                self._create_campaign(proposal, command)
            case Checkpoint():
                self._accept_checkpoint(proposal.site, command)
            case FixCatalogSchema(name, schema):
                self._get_campaign(name).fix_catalog_schema(schema, self.ledger.sequence)
            case AddHolder():
                self._add_holder(proposal.site, command)
            case DropRepeatedPacks():
                self._drop_repeated_packs(proposal.site, command)
            case Reassign():
                self._reassign_blocks(proposal, command)
            case Rejoin():
                self._rejoin_site(proposal)
            case Publish():
                self._publish_release(proposal, command)
            case CommitAction():
                self._commit_action(command)

    def _get_campaign(self, name: str | None) -> Campaign:
        campaign = self.ledger.latest_campaign if name is None else self.ledger.campaigns.get(name)
        if campaign is None:
            raise _RefusalError(f"campaign {name!r} does not exist" if name else "no campaign exists yet")
        return campaign

    def _record_event(
        self, campaign: Campaign, proposal: Proposal, event: control.LedgerEvent, operator: str = ""
    ) -> None:
        record = AuditRecord(proposal.time, proposal.site, operator, "", event)
        campaign.append_action(record, self.ledger.sequence)

    def _set_site_modes(self, site: str, **values: bool) -> None:
        """Add `site` to, or remove it from, the named fields of `SiteModes`."""
        for mode, is_set in values.items():
            sites = set(getattr(self.ledger.site_modes, mode))
            sites = sites | {site} if is_set else sites - {site}
            self.ledger.site_modes = replace(self.ledger.site_modes, **{mode: tuple(sorted(sites))})

    def _change_site(self, proposal: Proposal, command: ChangeSite) -> None:
        if not membership.is_applied(self.ledger.site_modes, change := command.change):
            _raise_refusal(membership.find_refusal(self.ledger, change))
            record = AuditRecord(proposal.time, proposal.site, command.operator, command.reason, change)
            membership.apply_change(self.ledger, record, change)

    def _refuse_if_retired(self, sites: Iterable[str]) -> None:
        for site in sorted(set(sites)):
            if self.ledger.site_modes.get_record(site).is_retired:
                raise _RefusalError(f"site {site} is retired; `skyledger site add {site}` returns it")

    def _create_campaign(self, proposal: Proposal, command: CreateCampaign) -> None:
        spec = command.spec
        if existing := self.ledger.campaigns.get(spec.name):
            if existing.is_abandoned:
                raise _RefusalError(
                    f"name: campaign {spec.name!r} is {existing.closed_state}; use another name"
                )
            if (existing.spec.plan, existing.spec.policy, existing.spec.reuse) != (
                spec.plan,
                spec.policy,
                spec.reuse,
            ):
                raise _RefusalError(f"name: campaign {spec.name!r} exists with another plan or policy")
            return
        self._refuse_if_retired(command.owners)
        if refusal := succession.find_creation_refusal(self.ledger, command):
            raise _RefusalError(refusal)
        if superseded := succession.find_superseded_campaign(self.ledger, command):
            self._record_event(superseded, proposal, control.Superseded(spec.name), spec.submitted_by)
            self._revoke_blocks(
                superseded, [block for block in superseded.records if block not in superseded.accepted_blocks]
            )
        campaign = self.ledger.campaigns[spec.name] = Campaign(spec, self.ledger.sequence)
        for block, owner in enumerate(command.owners):
            campaign.put_record(BlockRecord(block, owner, FIRST_EPOCH), self.ledger.sequence)
        for record in command.succession.exclusions:
            campaign.append_action(record, self.ledger.sequence)
        for source in map(self.ledger.campaigns.__getitem__, spec.list_sources()):
            if source.name == command.succession.schema_source and source.catalog_schema:
                campaign.fix_catalog_schema(source.catalog_schema, self.ledger.sequence)
        self._record_event(campaign, proposal, control.Submitted(), spec.submitted_by)

    def _accept_checkpoint(self, site: str, command: Checkpoint) -> None:
        campaign = self._get_campaign(command.campaign)
        _refuse_if_abandoned(campaign)
        checkpoint = {item.seal.manifest.block: item for item in command.blocks}
        fenced_sites = (
            self.ledger.site_modes.all_fenced if self._entry_version > 4 else ()
        )  # As first applied.
        offending_blocks = rules.find_offending_blocks(
            campaign, site, checkpoint, fenced_sites
        ) or membership.list_void_receipts(self.ledger.site_modes, campaign, site, command.blocks)
        if offending_blocks:
            refused_count = campaign.header.refused_checkpoint_count + 1
            campaign.header = replace(campaign.header, refused_checkpoint_count=refused_count)
            raise _RefusalError(
                "blocks are revoked, or lack an accepted input or a receipt", offending_blocks
            )
        for block, item in checkpoint.items():
            if campaign.records[block].seal != item.seal:
                holders = tuple(dict.fromkeys((site, item.receipt.site)))
                record = replace(campaign.records[block], seal=item.seal, holders=holders)
                campaign.put_record(record, self.ledger.sequence)

    def _add_holder(self, site: str, command: AddHolder) -> None:
        campaign = self._get_campaign(command.campaign)
        for block in command.blocks:
            if (held := campaign.records.get(block)) and held.seal and site not in held.holders:
                campaign.put_record(replace(held, holders=(*held.holders, site)), self.ledger.sequence)

    def _drop_repeated_packs(self, site: str, command: DropRepeatedPacks) -> None:
        campaign = self._get_campaign(command.campaign)
        for record in filter(None, map(campaign.records.get, command.blocks)):
            if record.seal and record.owner == site and repeats.keeps_repeated_packs(campaign, record.block):
                campaign.put_record(replace(record, drops_repeated_packs=True), self.ledger.sequence)

    def _reassign_blocks(self, proposal: Proposal, command: Reassign) -> None:
        campaign, previous_owner = self._get_campaign(command.campaign), command.previous_owner
        if command.moves:  # A fence without moves also protects the copies of earlier releases.
            _refuse_if_abandoned(campaign)
        if command.reason != MoveReason.FENCE and proposal.site != previous_owner:
            raise _RefusalError(f"{proposal.site} cannot give up the blocks of {previous_owner}")
        if command.return_count is not None and command.return_count != self.ledger.count_returns(
            previous_owner
        ):
            raise _RefusalError(f"site {previous_owner} has rejoined or was resumed meanwhile")
        stale = [move.block for move in command.moves if not rules.is_movable(campaign, previous_owner, move)]
        if stale:
            raise _RefusalError("blocks were accepted or reassigned meanwhile", stale)
        for owner in sorted({move.owner for move in command.moves} - {previous_owner}):
            if self.ledger.site_modes.is_disabled(owner):
                raise _RefusalError(f"site {owner} is drained or fenced, and takes no blocks")
        if command.reason == MoveReason.FENCE and previous_owner not in self.ledger.site_modes.fenced:
            self._set_site_modes(previous_owner, silent=True)
        owners = rules.close_downstream(campaign, previous_owner, command.moves)
        records = [
            BlockRecord(block, owners[block], campaign.records[block].epoch + 1) for block in sorted(owners)
        ]
        for record in records:
            campaign.put_record(record, self.ledger.sequence)
        if records:
            action_count = len(campaign.actions) if self._entry_version > 3 else None  # As first applied.
            event = OwnershipEvent(proposal.time, command.reason, previous_owner, records, action_count)
            campaign.append_event(event, self.ledger.sequence)

    def _rejoin_site(self, proposal: Proposal) -> None:
        if proposal.site in self.ledger.site_modes.silent:
            self._set_site_modes(proposal.site, silent=False)
            for campaign in self.ledger.list_current_campaigns():
                self._record_event(campaign, proposal, control.Rejoined())

    def _commit_action(self, command: CommitAction) -> None:
        campaign, record = self._get_campaign(command.campaign), command.record
        # A site copies each of its pauses to every campaign that was open at the time.
        is_local = isinstance(record.action, control.LocalAction)
        searched = [campaign] if is_local else self.ledger.campaigns.values()
        is_repeated = any(record in each.actions for each in searched)
        if is_repeated or (campaign.is_cancelled and record.action == control.Cancel()):
            return
        if record.action == control.Prune() and (campaign.is_pruned or campaign.is_cancelled):
            return
        open_campaigns, audited = self.ledger.list_open_campaigns(), [campaign]
        if isinstance(record.action, control.SiteAction):
            self._refuse_if_retired([record.action.site])
            audited = open_campaigns if campaign in open_campaigns else audited
        elif command.campaign is None and len(open_campaigns) > 1:
            raise _RefusalError(describe_ambiguity([each.name for each in open_campaigns]))
        if refusal := actions.find_refusal(self.ledger, campaign, record):
            raise _RefusalError(refusal)
        if command.aborts_supersession and not campaign.awaits_supersession:
            raise _RefusalError(f"campaign {campaign.name!r} is not paused for a supersession")
        for each in audited:
            each.append_action(record, self.ledger.sequence)
        match record.action:
            case control.Cancel():
                self._revoke_campaign(campaign)
            case control.Prune() if campaign.is_abandoned:
                self._revoke_campaign(campaign)
            case control.DrainSite(site):
                self._set_site_modes(site, drained=True)
            case control.FenceSite(site):
                self._set_site_modes(site, fenced=True)
            case control.ResumeSite(site) if site == record.site:
                self._set_site_modes(site, fenced=False, drained=False)
            case control.ResumeSite(site):
                self._set_site_modes(site, fenced=False)

    def _revoke_campaign(self, campaign: Campaign) -> None:
        """Raise every epoch, so that registries drop the rows and stores delete the files (R8)."""
        job_counts = {site: campaign.totals[site].accepted_job_count for site in sorted(campaign.totals)}
        campaign.header = replace(
            campaign.header, cancelled_job_counts={site: count for site, count in job_counts.items() if count}
        )
        self._revoke_blocks(campaign, list(campaign.records))

    def _revoke_blocks(self, campaign: Campaign, blocks: Sequence[int]) -> None:
        for block in sorted(blocks):
            record = campaign.records[block]
            campaign.put_record(BlockRecord(block, record.owner, record.epoch + 1), self.ledger.sequence)

    def _publish_release(self, proposal: Proposal, command: Publish) -> None:
        campaign = self._get_campaign(command.campaign)
        if reasons := rules.list_unaccepted_work(campaign):
            raise _RefusalError("; ".join(reasons))
        if (release := campaign.header.release) is None:
            campaign.header = replace(campaign.header, release=command.release, published_at=proposal.time)
            self._record_event(
                campaign, proposal, control.Published(command.release.root_digest), command.operator
            )
        elif release != command.release:
            raise _RefusalError(f"campaign {campaign.name!r} is published as {release.root_digest.hex()}")
