"""What operators' actions promise, checked on ledger transitions, leases and statuses."""

from pyroaring import BitMap

from skyledger.protocol.control import (
    CommitAction,
    ExcludeJobs,
    Prune,
    RetireSite,
    SetReadable,
    SiteAction,
    SiteChange,
)
from skyledger.protocol.ledger import (
    ChangeSite,
    Checkpoint,
    Proposal,
    Reassign,
    SiteModes,
    SiteRecord,
    UpgradeCluster,
)
from skyledger.protocol.operator import Status
from tests.simulation.invariants.files import FileIndex
from tests.simulation.invariants.ledger import LedgerChecker, LedgerFacts
from tests.simulation.invariants.registry import RegistryChecker
from tests.simulation.invariants.violations import check_rule


class ControlChecker:
    def __init__(self, files: FileIndex, ledger: LedgerChecker, registry: RegistryChecker) -> None:
        self.modes = SiteModes()
        self._files = files
        self._ledger = ledger
        self._registry = registry

    def check_recipients(self, command: Reassign) -> None:
        facts = self._ledger.facts[command.campaign]
        graph, actions = facts.spec.graph, [record.action for record in facts.actions]
        exclusions = [item for action in actions if isinstance(action, ExcludeJobs) for item in action.jobs]
        # A move may have been proposed before the latest change.
        changes = [
            {},
            *({item.planned_sites: item.sites} for item in actions if isinstance(item, SetReadable)),
        ]
        for move in command.moves:
            excluded = [BitMap.deserialize(item.jobs) for item in exclusions if item.block == move.block]
            is_excluded = len(BitMap().union(*excluded)) == graph.job_counts[move.block]
            first_stage = graph.get_stage(move.block).repeats
            if first_stage and (
                file := facts.get_manifest(graph.get_parallel_block(move.block, first_stage))
            ):
                reasons = self._files.get_manifest(file).read_columns(["exclusion_reason"])[0]
                is_excluded |= not reasons.null_count  # It inherits an exclusion for every job.
            can_run = is_excluded or any(graph.can_run(move.block, move.owner, each) for each in changes)
            check_rule("readable_at", can_run, "%s cannot run", move)
            is_barred = move.owner in (*self.modes.drained, *self.modes.fenced)
            is_allowed = move.owner == command.previous_owner or not is_barred
            check_rule("drain", is_allowed, "%s was applied under %s", move, self.modes)

    def check_receipts(self, command: Checkpoint, previous: LedgerFacts) -> None:
        for item in command.blocks:
            is_fenced = item.receipt.site in (*self.modes.silent, *self.modes.fenced)
            is_repeated = previous[command.campaign].get_manifest(item.seal.manifest.block)
            check_rule("R6", is_repeated or not is_fenced, "%s counted under %s", item.receipt, self.modes)

    def check_membership(self, proposal: Proposal, previous_modes: SiteModes, previous: LedgerFacts) -> None:
        """R25, for a proposal that the ledger has applied."""
        command, claims = proposal.command, [(proposal.site, proposal.site_incarnation)]
        if isinstance(command, ChangeSite):
            if self.modes.records != previous_modes.records:
                self._check_site_change(command.change, previous)
            return
        if isinstance(command, Checkpoint):
            claims += [
                (item.receipt.site, item.receipt.site_incarnation)
                for item in command.blocks
                if item.receipt.site != proposal.site
                and not previous[command.campaign].get_manifest(item.seal.manifest.block)
            ]
        for site, incarnation in () if isinstance(command, UpgradeCluster) else claims:
            record = previous_modes.records.get(site, SiteRecord())
            is_member = incarnation == record.incarnation and not record.is_retired
            check_rule("R25.1", is_member, "incarnation %d of %s counted in %s", incarnation, site, proposal)

    def _check_site_change(self, change: SiteChange, previous: LedgerFacts) -> None:
        for name, campaign in self._ledger.facts.items():
            for block, record in campaign.records.items():
                old = previous[name].records[block]
                check_rule("R25.3", change.site not in record.holders, "%s left %s", change, record)
                if old.owner == change.site and not (old.seal or campaign.is_closed):
                    check_rule("R25.3", record.epoch > old.epoch, "%s did not revoke %s", change, old)
                if isinstance(change, RetireSite) and change.site in old.holders:
                    check_rule("R25.2", len(record.holders) >= 2, "%s left %s", change, record)

    def check_acknowledgement(self, request: CommitAction) -> None:
        campaigns = self._ledger.facts
        count = sum(campaign.actions.count(request.record) for campaign in campaigns.values())
        campaign = campaigns.get(request.campaign)
        if campaign and isinstance(request.record.action, ExcludeJobs):  # Successors may have a copy.
            count = campaign.actions.count(request.record)
        if isinstance(request.record.action, SiteAction):  # Each open campaign has a copy.
            count = max((each.actions.count(request.record) for each in campaigns.values()), default=0)
        is_pruned = campaign and campaign.is_pruned and request.record.action == Prune()
        is_repeated = not count and campaign and (campaign.is_cancelled or is_pruned)
        check_rule("audit", count == 1 or is_repeated, "%s is recorded %d times", request, count)

    def check_status(self, status: Status, sequence: int) -> None:
        """A site that calls itself drained has no unaccepted result, and no copy that the others lack."""
        site = status.observer
        if status.sites[site].drain != "drained":
            return
        self._registry.entry_counts["drained status"] += 1
        for view in self._ledger.history[sequence].values():
            for block, record in view.records.items():
                if record.owner == site and record.seal is None:
                    done = self._registry.outcomes[view.spec.name, block, record.epoch]
                    check_rule("drain", not done, "drained %s has done jobs in %s", site, record)
                for file in self._ledger.list_needed_files(view, block):
                    copies = self._files.count_synced_copies(file)
                    del copies[site]
                    check_rule(
                        "drain", self._files.is_at_two_sites(copies), "%s depends on drained %s", file, site
                    )
