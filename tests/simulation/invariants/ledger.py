"""R1, R5 to R8, R10, R23, P2 and P4, checked on every transition of the ledger and every deleted file."""

import math
from typing import NamedTuple

from skyledger.ledger.state import Ledger
from skyledger.protocol.control import (
    ApproveStage,
    AuditRecord,
    Cancel,
    CommitAction,
    Pause,
    PrepareSupersession,
    Prune,
    Resume,
    SiteAction,
    Superseded,
)
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.ledger import (
    ChangeSite,
    Checkpoint,
    CreateCampaign,
    Decision,
    Proposal,
    Reassign,
    Rejoin,
)
from skyledger.protocol.records import BlockRecord, CampaignSpec, CatalogSchema, Release
from tests.simulation.invariants.files import FileIndex
from tests.simulation.invariants.reuse import ReuseChecker
from tests.simulation.invariants.violations import check_rule
from tests.simulation.links import get_virtual_time


class CampaignFacts(NamedTuple):
    spec: CampaignSpec
    records: dict[int, BlockRecord]
    release: Release | None
    actions: tuple[AuditRecord, ...]
    catalog_schema: CatalogSchema | None

    def get_manifest(self, block: int) -> FileRef | None:
        seal = self.records[block].seal
        return seal.manifest if seal else None

    def has_unaccepted_reader(self, block: int) -> bool:
        return not (self.is_superseded or all(map(self.get_manifest, self.spec.graph.readers[block])))

    def list_input_blocks(self, block: int) -> list[int]:
        """Return the ascending blocks that `block` reads, over both kinds of edge."""
        return sorted([*self.spec.graph.inputs[block], *self.spec.graph.barrier_inputs[block]])

    def find_repeating_block(self, block: int) -> int | None:
        graph = self.spec.graph
        name = graph.get_stage_name(block)
        ranges = (graph.stage_blocks[stage.name] for stage in graph.stages if stage.repeats == name)
        return next((blocks[graph.stage_blocks[name].index(block)] for blocks in ranges), None)

    def is_stage_accepted(self, stage_name: str) -> bool:
        return all(map(self.get_manifest, self.spec.graph.stage_blocks[stage_name]))

    def awaits_approval(self, block: int) -> bool:
        stage = self.spec.graph.get_stage(block)
        return stage.needs_approval and all(
            record.action != ApproveStage(stage.name) for record in self.actions
        )

    def list_sources(self) -> list[str]:
        return [source.campaign for source in self.spec.reuse.sources] if self.spec.reuse else []

    def count_accepted_jobs(self) -> int:
        return sum(self.spec.graph.job_counts[block] for block in filter(self.get_manifest, self.records))

    @property
    def is_complete(self) -> bool:
        return all(map(self.get_manifest, self.records))

    @property
    def is_approved(self) -> bool:
        return not any(self.awaits_approval(blocks[0]) for blocks in self.spec.graph.stage_blocks.values())

    @property
    def is_cancelled(self) -> bool:
        return any(isinstance(record.action, Cancel) for record in self.actions)

    @property
    def is_superseded(self) -> bool:
        return any(isinstance(record.action, Superseded) for record in self.actions)

    @property
    def is_pruned(self) -> bool:
        return any(isinstance(record.action, Prune) for record in self.actions)

    @property
    def is_closed(self) -> bool:
        return self.is_cancelled or self.is_superseded or self.release is not None

    @property
    def is_discarded(self) -> bool:
        return self.is_cancelled or (self.is_superseded and self.is_pruned)

    @property
    def can_be_source(self) -> bool:
        return self.spec.policy.keep_intermediates and not (self.is_cancelled or self.is_pruned)

    @property
    def is_paused(self) -> bool:
        changes = [
            record.action
            for record in self.actions
            if isinstance(record.action, Pause | PrepareSupersession | Resume)
        ]
        return changes[-1:] not in ([], [Resume()])


LedgerFacts = dict[str, CampaignFacts]


def copy_facts(ledger: Ledger) -> LedgerFacts:
    return {
        name: CampaignFacts(
            campaign.spec,
            dict(campaign.records),
            campaign.header.release,
            tuple(campaign.actions),
            campaign.catalog_schema,
        )
        for name, campaign in ledger.campaigns.items()
    }


def _check_isolation(proposal: Proposal, previous: LedgerFacts, facts: LedgerFacts) -> None:
    """R26: a command changes only the campaign that it names. Every open one audits a change of a site."""
    command = proposal.command
    changed = {name for name in previous if previous[name] != facts[name]}
    open_names = {name for name in previous if not previous[name].is_closed}
    is_site_action = isinstance(command, CommitAction) and isinstance(command.record.action, SiteAction)
    if is_site_action or isinstance(command, ChangeSite | Rejoin):
        audited = {name for name in changed if previous[name].actions != facts[name].actions}
        is_valid = open_names <= audited or not audited & open_names
    elif isinstance(command, CreateCampaign):
        is_valid = changed <= {command.succession.supersedes}
    elif name := getattr(command, "campaign", None):
        is_valid = changed <= {name}
    else:
        is_valid = len(changed | open_names) == 1 or not changed
    check_rule("R26", is_valid, "%s changed %s, and %s were open", proposal, changed, open_names)


class LedgerChecker:
    def __init__(self, files: FileIndex) -> None:
        self.facts: LedgerFacts = {}
        self.history: dict[int, LedgerFacts] = {0: {}}  # By sequence.
        self.decisions: list[tuple[Proposal, Decision]] = []
        # By site and file: when a publication last reread it, and too few stores could take a copy.
        self.degraded_times: dict[tuple[str, FileRef], float] = {}
        self.logged_documents: dict[tuple[str, FileRef], float] = {}  # When a site's log dropped each.
        self._files = files
        self._reuse = ReuseChecker(files)
        files.on_deletion = self._check_deletion

    def list_needed_files(self, campaign: CampaignFacts, block: int) -> list[FileRef]:
        """Return the files of an accepted block that must survive the loss of a site."""
        manifest = campaign.get_manifest(block)
        kinds = [FileKind.PUBLISHED, *([FileKind.INPUT] if campaign.has_unaccepted_reader(block) else [])]
        if manifest is None:
            return []
        return [
            manifest,
            *self._files.list_packs(manifest, kinds),
            *self._files.get_manifest(manifest).records,
        ]

    def list_release_files(self, campaign: CampaignFacts) -> list[FileRef]:
        documents = campaign.release.documents.values() if campaign.release else ()
        outputs = (file for block in campaign.records for file in self.list_needed_files(campaign, block))
        return [campaign.spec.plan, *documents, *outputs]

    def is_deletable(self, file: FileRef) -> bool:
        if file.kind == FileKind.DOCUMENT or file.campaign not in self.facts:
            return False
        campaign = self.facts[file.campaign]
        if campaign.is_pruned:
            return not any(self._retains_file(other, file) for other in self.facts.values())
        if file.epoch < campaign.records[file.block].epoch:
            return True
        manifest = campaign.get_manifest(file.block)
        if manifest is None or file == manifest:
            return False
        return file not in self._files.list_packs(manifest) or not (
            file.kind == FileKind.PUBLISHED
            or campaign.spec.policy.keep_intermediates
            or campaign.has_unaccepted_reader(file.block)
            or self._is_kept_for_repetition(campaign, file)
        )

    def _is_kept_for_repetition(self, campaign: CampaignFacts, file: FileRef) -> bool:
        """R8 keeps a pack for the stage that repeats its own, unless the ledger releases it unadopted."""
        if (block := campaign.find_repeating_block(file.block)) is None or campaign.is_superseded:
            return False
        if (manifest := campaign.get_manifest(block)) is None:
            return not campaign.records[file.block].drops_repeated_packs
        return file in self._files.list_packs(manifest) and campaign.has_unaccepted_reader(block)

    def _retains_file(self, campaign: CampaignFacts, file: FileRef) -> bool:
        """R17.8: pruning spares every release, and whatever an unpruned campaign has accepted."""
        kinds = [FileKind.PUBLISHED] if campaign.is_pruned else tuple(FileKind)
        manifests = filter(None, map(campaign.get_manifest, campaign.records))
        return any(
            file == manifest or file in self._files.list_packs(manifest, kinds) for manifest in manifests
        )

    def check_transition(
        self, proposal: Proposal, decision: Decision, facts: LedgerFacts, attempt_start: float
    ) -> None:
        """`attempt_start` is when the publication attempt that may have made `proposal` began."""
        if isinstance(proposal.command, Checkpoint) and not decision.refusal:
            self._check_reused_packs(proposal.command)
        previous, self.facts = self.facts, facts
        self.history[decision.sequence] = facts
        self.decisions.append((proposal, decision))
        check_rule("P4", previous.keys() <= facts.keys(), "a campaign of %s disappeared", list(previous))
        _check_isolation(proposal, previous, facts)
        for name, after in facts.items():
            if (before := previous.get(name)) is None:
                copies = self._files.count_synced_copies(after.spec.plan)
                check_rule(
                    "R1", self._files.is_at_two_sites(copies), "the plan has only the copies %s", copies
                )
                self._reuse.check_creation(facts, name)
                continue
            check_rule("R1", before.spec == after.spec, "the specification of campaign %s changed", name)
            check_rule("R5", before == after or not decision.refusal, "refused %s had an effect", proposal)
            is_appended = after.actions[: len(before.actions)] == before.actions
            check_rule("audit", is_appended, "%s rewrote the audit log", proposal)
            is_schema_kept = before.catalog_schema in (None, after.catalog_schema)
            check_rule("R5", is_schema_kept, "%s replaced the catalog schema", proposal)
            if after.is_pruned and not before.is_pruned:
                is_in_use = any(
                    name in (other, *facts[other].list_sources())
                    for other in facts
                    if not facts[other].is_closed
                )
                check_rule("R17.8", not is_in_use, "%s is pruned while an open campaign needs it", name)
            if after.is_discarded:
                self._check_cancellation(proposal, before, after)
                continue
            if after.is_superseded:
                self._check_supersession(proposal, before, after)
                continue
            for block, record in after.records.items():
                if record != before.records[block]:
                    self._check_record(proposal, before, after, block)
            if before.release != after.release:
                self._check_release(before, after, attempt_start)
        if isinstance(command := proposal.command, Checkpoint) and not decision.refusal:
            for item in command.blocks:
                record = facts[command.campaign].records[item.seal.manifest.block]
                check_rule("R5", record.seal == item.seal, "an applied checkpoint left %s", record)

    def _check_cancellation(self, proposal: Proposal, before: CampaignFacts, after: CampaignFacts) -> None:
        """Cancelling, or pruning a superseded campaign, revokes every block once. None changes later."""
        check_rule(
            "P4", before.release is after.release is None, "%s is cancelled and published", after.spec.name
        )
        expected = before.records
        if not before.is_discarded:
            check_rule("P2", isinstance(proposal.command, CommitAction), "%s cancelled a campaign", proposal)
            expected = {
                block: BlockRecord(block, old.owner, old.epoch + 1) for block, old in expected.items()
            }
        check_rule("R7", after.records == expected, "a cancelled campaign has the records %s", after.records)

    def _check_supersession(self, proposal: Proposal, before: CampaignFacts, after: CampaignFacts) -> None:
        """R17.1: the successor's entry revokes the unaccepted blocks. Later entries only add holders."""
        check_rule("R17.1", after.release is None, "%s is superseded and published", after.spec.name)
        is_new = not before.is_superseded
        check_rule(
            "R17.1", not is_new or isinstance(proposal.command, CreateCampaign), "%s superseded", proposal
        )
        for block, old in before.records.items():
            new, expected_epoch = after.records[block], old.epoch + (is_new and old.seal is None)
            is_expected = (new.owner, new.epoch, new.seal) == (old.owner, expected_epoch, old.seal)
            check_rule("R17.1", is_expected, "superseded %s became %s", old, new)

    def _check_reused_packs(self, command: Checkpoint) -> None:
        """R17.8: a file that was once deletable never becomes needed again."""
        campaign = self.facts[command.campaign]
        for manifest in (item.seal.manifest for item in command.blocks):
            if campaign.spec.reuse and not campaign.get_manifest(manifest.block):
                for pack in self._files.list_packs(manifest):
                    check_rule(
                        "R17.8", not self.is_deletable(pack), "%s names the deletable %s", manifest, pack
                    )

    def _check_record(
        self, proposal: Proposal, before: CampaignFacts, after: CampaignFacts, block: int
    ) -> None:
        old, new = before.records[block], after.records[block]
        if old.seal is not None:
            is_same = (old.owner, old.epoch, old.seal) == (new.owner, new.epoch, new.seal)
            check_rule("P2", is_same, "accepted %s became %s", old, new)
        elif new.seal is not None:
            self._check_acceptance(proposal.site, old, after)
            for source in before.spec.graph.barrier_inputs[block]:
                is_readable = before.get_manifest(source) and not before.awaits_approval(source)
                check_rule("R23.1", is_readable, "block %d is accepted before its input %d", block, source)
        else:
            self._check_revocation(proposal, before, after, block)

    def _check_acceptance(self, site: str, old: BlockRecord, after: CampaignFacts) -> None:
        new, manifest = after.records[old.block], after.get_manifest(old.block)
        header = self._files.get_manifest(manifest).header
        claims = {(site, manifest.epoch), (header.site, header.epoch), (new.owner, new.epoch)}
        check_rule("R5", claims == {(old.owner, old.epoch)}, "%s of %s replaced %s", manifest, site, old)
        self._reuse.check_manifest(self._files.get_manifest(manifest))
        inputs = [after.get_manifest(source) for source in after.list_input_blocks(old.block)]
        check_rule(
            "R5",
            sorted(header.inputs, key=lambda file: file.block) == inputs,
            "%s read %s; accepted are %s",
            manifest,
            header.inputs,
            inputs,
        )
        for file in self.list_needed_files(after, old.block):
            copies = self._files.count_synced_copies(file)
            check_rule(
                "R6", self._files.is_at_two_sites(copies), "accepted %s has only the copies %s", file, copies
            )

    def _check_revocation(
        self, proposal: Proposal, before: CampaignFacts, after: CampaignFacts, block: int
    ) -> None:
        old, new, command = before.records[block], after.records[block], proposal.command
        is_justified = isinstance(command, Reassign) or (
            isinstance(command, ChangeSite) and old.owner == new.owner == command.change.site
        )
        check_rule("R7", is_justified and new.epoch > old.epoch, "%s became %s", old, new)
        if isinstance(command, ChangeSite):
            return
        for move in command.moves:
            check_rule("R7", before.records[move.block].epoch == move.expected_epoch, "%s is outdated", move)
        has_cause = any(move.block == block for move in command.moves) or any(
            after.records[source].epoch > before.records[source].epoch
            for source in after.spec.graph.inputs[block]
        )
        check_rule("R23.2", has_cause, "block %d was revoked without a move of it or a local input", block)
        for reader in after.spec.graph.readers[block]:
            if before.records[reader].owner == old.owner:
                is_raised = after.records[reader].epoch > before.records[reader].epoch
                check_rule("R7", is_raised, "block %d was revoked without its reader %d", block, reader)

    def _check_release(self, before: CampaignFacts, after: CampaignFacts, attempt_start: float) -> None:
        check_rule("R10", before.release is None, "release %s was replaced", before.release)
        check_rule(
            "P4", after.is_complete, "campaign %s is published with unaccepted blocks", after.spec.name
        )
        check_rule("approval", after.is_approved, "campaign %s is published unapproved", after.spec.name)
        for file in self.list_release_files(after):
            copies = self._files.count_synced_copies(file, since=attempt_start)
            for site in copies:
                if self.degraded_times.get((site, file), -1.0) < attempt_start:
                    continue
                if self.logged_documents.get((site, file), -1.0) >= attempt_start:
                    copies[site] = self._files.pack_copies
                elif file not in after.release.documents.values() or file == after.spec.plan:
                    # A copy that was lost on a store that is down has used the site's fault budget.
                    copies[site] = self._files.count_synced_copies(file)[site]
            check_rule(
                "R10",
                self._files.is_at_two_sites(copies),
                "published %s had only the copies %s",
                file,
                copies,
            )

    def check_dropped_documents(self, site: str, files: list[FileRef]) -> None:
        """A site's log keeps a whole document until `pack_copies` of its stores have fsynced it."""
        for file in files:
            if self.logged_documents.get((site, file)) == math.inf:
                self.logged_documents[site, file] = get_virtual_time()
                count = self._files.count_synced_copies(file)[site]
                check_rule("R10", count >= self._files.pack_copies, "%s dropped %s too early", site, file)

    def _check_deletion(self, store: str, file: FileRef) -> None:
        rule = "R17.8" if any(campaign.is_pruned for campaign in self.facts.values()) else "R8"
        check_rule(rule, self.is_deletable(file), "%s deleted %s without a ledger fact", store, file)
