"""Routes applied entries and network events to the checkers, none of which calls the product's rules."""

import math
import time
from collections import Counter

from pyroaring import BitMap

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.node.registry import LEDGER_GROUP, REGISTRY_GROUP
from skyledger.protocol.control import COMMIT_ACTION, CommitAction
from skyledger.protocol.ledger import Checkpoint, Decision, Reassign
from skyledger.protocol.operator import GET_STATUS, PUBLISH_RELEASE
from skyledger.protocol.records import MoveReason
from skyledger.protocol.storage import Availability
from skyledger.protocol.store import ENSURE_REPLICAS
from skyledger.protocol.work import REPORT_WORK, Completion, CompletionResult, Lease
from skyledger.registry.entries import ENTRY_CODEC, DocumentPart, DocumentsDropped
from skyledger.registry.machine import RegistryMachine
from skyledger.system import version
from tests.simulation.invariants.consensus import GroupChecker
from tests.simulation.invariants.control import ControlChecker
from tests.simulation.invariants.files import FileIndex, RegistryDisk, get_site
from tests.simulation.invariants.ledger import LedgerChecker, LedgerFacts, copy_facts
from tests.simulation.invariants.registry import RegistryChecker, summarize_registry
from tests.simulation.invariants.spool import SpoolChecker
from tests.simulation.invariants.view import ViewChecker
from tests.simulation.invariants.violations import check_rule
from tests.simulation.links import get_virtual_time
from tests.simulation.loop import START_TIMESTAMP
from tests.simulation.network import NetworkEvent


def _check_version(node: str, cluster_version: int) -> None:
    """Call this in the process of `node`, because a test may give each process another build."""
    is_supported = cluster_version <= version.get_max_cluster_version()
    check_rule("R14", is_supported, "%s applied an entry of the unknown version %d", node, cluster_version)


class Monitor:
    def __init__(self, config: ClusterConfig) -> None:
        members = {site: config.list_nodes(site, Role.REGISTRY) for site in config.all_sites}
        self._config = config
        self.registry_disks = {node: RegistryDisk() for nodes in members.values() for node in nodes}
        self.ledger_group = GroupChecker(
            LEDGER_GROUP,
            {node: self.registry_disks[node] for node in config.list_registry_nodes(config.voting_sites)},
        )
        self.registry_groups = {
            site: GroupChecker(REGISTRY_GROUP, {node: self.registry_disks[node] for node in nodes})
            for site, nodes in members.items()
        }
        store_count = min(len(site.stores) for site in config.sites.values())
        self.files = FileIndex(pack_copies=3 if store_count >= 5 else 2, site_count=min(2, len(config.sites)))
        self.ledger = LedgerChecker(self.files)
        self.registry = RegistryChecker(self.files, self.ledger, self.files.pack_copies)
        self.spool = SpoolChecker(self.registry_disks, self.ledger)
        self.view = ViewChecker(self.ledger, self.registry, config.voting_sites)
        self.control = ControlChecker(self.files, self.ledger, self.registry)
        # LOSS is legitimate only after a fault beyond the budget.
        self.allowed_moves = {MoveReason.REBALANCE, MoveReason.FENCE, MoveReason.STALL}
        self.event_counts: Counter[str] = self.registry.entry_counts
        self.machines: dict[str, RegistryMachine] = {}
        self._status_requests: dict[int, tuple[object, int]] = {}  # By id: the sequence when each arrived.
        self._publications: list[tuple[NetworkEvent, list[float]]] = []  # With start and end timestamps.

    def observe_ledger_entry(
        self, node: str, machine: LedgerMachine, data: bytes, decision: Decision
    ) -> None:
        _check_version(node, machine.cluster_version)
        previous, facts = self.ledger.facts, copy_facts(machine.ledger)
        if self.ledger_group.check_entry(node, decision.sequence, data, (facts, machine.ledger.site_modes)):
            previous_modes, self.control.modes = self.control.modes, machine.ledger.site_modes
            if self.control.modes.drained:
                self.allowed_moves.add(MoveReason.DRAIN)
            proposal = PROPOSAL_CODEC.decode(data)
            starts = (
                start
                for event, (start, end) in self._publications
                if get_site(event.target) == proposal.site and end >= proposal.time
            )
            self.ledger.check_transition(
                proposal, decision, facts, min(starts, default=proposal.time) - START_TIMESTAMP
            )
            if not decision.refusal:
                self.control.check_membership(proposal, previous_modes, previous)
            if decision.refusal:
                self.event_counts[f"refused {type(proposal.command).__name__}"] += 1
            elif isinstance(proposal.command, Checkpoint):
                self.control.check_receipts(proposal.command, previous)
            elif isinstance(proposal.command, Reassign):
                self._check_move(proposal.command, previous)
            elif isinstance(proposal.command, CommitAction):
                self.event_counts[type(proposal.command.record.action).__name__] += 1

    def observe_registry_entry(
        self, node: str, index: int, data: bytes, verdict: CompletionResult | None
    ) -> None:
        machine = self.machines[node]
        _check_version(node, machine.cluster_version)
        if self.registry_groups[machine.site].check_entry(node, index, data, summarize_registry(machine)):
            entry = ENTRY_CODEC.decode(data)
            if isinstance(entry, Completion) and entry.spooled:
                self.event_counts["spooled completion"] += 1
                entry = self.spool.load_rows(machine.site, entry)
                new_jobs = BitMap.deserialize(entry.jobs) - BitMap.deserialize(verdict.duplicate_jobs)
                if new_jobs and not verdict.is_revoked:
                    self.spool.needed_completions.append(entry)
            if isinstance(entry, DocumentPart):
                document = machine.kept_documents.get(entry.file)
                if document == self.files.get_contents(entry.file):
                    self.ledger.logged_documents[machine.site, entry.file] = math.inf
            elif isinstance(entry, DocumentsDropped):
                self.ledger.check_dropped_documents(machine.site, entry.files)
            if self._precedes_incarnation(machine):
                is_allowed = not isinstance(entry, Completion) and not machine.ledger.sequence
                check_rule("R25.3", is_allowed, "%s preceded its rebuild", machine.site)
            else:
                self.registry.check_entry(machine, entry, verdict)

    def observe_lease(self, machine: RegistryMachine, campaign: str, lease: Lease) -> None:
        """A lease is judged when it is granted, since its reply may then wait for the front end."""
        view = self.ledger.history[machine.ledger.sequence][campaign]
        check_rule("R25.3", not self._precedes_incarnation(machine), "%s preceded its rebuild", lease)
        self.registry.check_inputs(machine.site, view, lease.block, lease.inputs)
        check_rule("pause", not (view.is_paused or view.is_closed), "%s was granted", lease)

    def observe_network_event(self, event: NetworkEvent) -> None:
        if event.method is PUBLISH_RELEASE:
            self._observe_publication(event)
        elif event.method is COMMIT_ACTION and event.kind == "reply" and event.error is None:
            self.control.check_acknowledgement(event.request)
        elif event.method is GET_STATUS and event.kind == "request":
            machine = self.machines.get(event.target)
            self._status_requests[id(event.request)] = (
                event.request,
                machine.ledger.sequence if machine else 0,
            )
        elif event.reply is None:
            return
        elif event.method is REPORT_WORK and not (
            event.reply.stale_holders or event.reply.needs_upload or event.reply.has_too_many_records
        ):
            for completion, verdict in zip(event.request.completions, event.reply.verdicts, strict=True):
                self.registry.check_acknowledgement(completion, verdict)
        elif event.method is ENSURE_REPLICAS and event.request.options.rereads_copy:
            for file, result in zip(event.request.files, event.reply, strict=True):
                if result == Availability.DEGRADED:
                    self.ledger.degraded_times[get_site(event.target), file] = get_virtual_time()
        elif event.method is GET_STATUS:
            sequence = self.machines[event.target].ledger.sequence
            _, first_sequence = self._status_requests.pop(id(event.request), (None, sequence))
            self.view.check_status(event.reply, event.target, first_sequence, sequence, event.started_at)
            self.control.check_status(event.reply, sequence)

    def _precedes_incarnation(self, machine: RegistryMachine) -> bool:
        """In a prefix of the ledger before its rebuild, a site's blocks have their old epochs."""
        incarnation = self._config.sites[machine.site].incarnation
        return machine.ledger.site_modes.get_record(machine.site).incarnation < incarnation

    def _check_move(self, command: Reassign, previous: LedgerFacts) -> None:
        self.event_counts[f"{command.reason} move"] += bool(command.moves)
        check_rule("P1", command.reason in self.allowed_moves, "the faults do not justify %s", command)
        self.control.check_recipients(command)
        if command.reason == MoveReason.SCHEMA:
            self.registry.schemas.check_revocation(previous[command.campaign], command)
        if command.reason in (MoveReason.REBALANCE, MoveReason.DRAIN):
            for block, record in previous[command.campaign].records.items():
                if self.ledger.facts[command.campaign].records[block] != record:
                    done = self.registry.outcomes[command.campaign, block, record.epoch]
                    check_rule("P1", not done, "%s voided jobs %s of %s", command.reason, list(done), record)

    def _observe_publication(self, event: NetworkEvent) -> None:
        if event.kind == "request":
            self._publications.append((event, [time.time(), math.inf]))
            return
        for start_event, interval in self._publications:
            if start_event.request is event.request:
                interval[1] = time.time()
        if event.reply and not event.request.is_check_only and not event.reply.refusal_reasons:
            release = self.ledger.facts[event.request.campaign].release
            check_rule(
                "P4",
                release is not None and release == event.reply.release,
                "%s is acknowledged only",
                event.reply,
            )
