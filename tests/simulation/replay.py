"""Replays a trace of ownership actions on the real ledger, registry and retention state machines.

P0 reads I0 and B, and P1 reads I1 and B. "B@N1" is block B as site N sealed it in epoch 1, and "B@N1'" is a
second manifest of it. An action that the real code refuses has no effect.
"""

import contextlib
import hashlib
import itertools
from collections.abc import Iterator
from dataclasses import dataclass

from pyroaring import BitMap

from skyledger.config.campaign import Policy
from skyledger.config.pipeline import resolve_pipeline
from skyledger.ledger import retention
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import ledger
from skyledger.protocol.files import FileKind, FileRef, Seal, describe_document, hash_manifests
from skyledger.protocol.records import CampaignSpec, MoveReason, Release
from skyledger.protocol.storage import RetentionUpdate
from skyledger.protocol.work import Completion
from skyledger.registry.entries import ENTRY_CODEC, BlockSealed, Entry
from skyledger.registry.machine import RegistryMachine
from skyledger.store.retention import RetentionTable
from tests.simulation.pipeline import PIPELINE

CAMPAIGN = "trace"
SITES = ("L", "W", "N")
BLOCKS = ("P0", "P1", "I0", "I1", "B")
GRAPH = BlockGraph([(1.0, 0.0, 0.0), (0.0, 1.0, 0.0)], [1] * len(BLOCKS), [(), (), (0,), (1,), (0, 1)])
KINDS = {"manifest": FileKind.MANIFEST, "pack": FileKind.INPUT}


class _RefusedVersionError(Exception):
    """An action names a version that the registry refused to seal."""


@dataclass
class _Version:
    block: int
    site: str
    epoch: int
    seal: Seal
    inputs: list["_Version"]
    holders: dict[str, set[str]]  # By key of KINDS.


class TraceReplay:
    def __init__(self, owners: str) -> None:
        """`owners` has the first owner of each of BLOCKS."""
        self.violations: set[str] = set()
        self._indexes = itertools.count(1)
        self._ledger = LedgerMachine()
        self._registries = {site: RegistryMachine(site) for site in SITES}
        self._versions: dict[str, _Version] = {}
        plan, policy = describe_document(CAMPAIGN, b"plan"), Policy(keep_intermediates=False).build_spec()
        spec = CampaignSpec(
            CAMPAIGN, plan, GRAPH, resolve_pipeline(PIPELINE), policy, dict.fromkeys(SITES, 1.0)
        )
        self._propose_command("L", ledger.CreateCampaign(spec, list(owners)))
        self._campaign = self._ledger.ledger.campaigns[CAMPAIGN]
        self._sync_sites(*SITES)

    def run_trace(self, trace: str) -> set[str]:
        """Return the properties that any state or transition violates."""
        actions = {
            "seal": self._seal_block,
            "copy": self._copy_file,
            "delete": self._delete_file,
            "accept": self._propose_checkpoint,
            "reassign": self._reassign_blocks,
            "sync": self._sync_sites,
            "publish": lambda: self._propose_command("L", ledger.Publish(CAMPAIGN, Release(b"root", {}))),
        }
        for name, *arguments in map(str.split, trace.split(";")):
            previous_records = dict(self._campaign.records)
            with contextlib.suppress(_RefusedVersionError):
                actions[name](*arguments)
            for block, previous in previous_records.items():
                if previous.seal not in (None, self._campaign.records[block].seal):
                    self.violations.add("acceptance changed")
            if self._campaign.header.release and not all(map(self._get_accepted_seal, previous_records)):
                self.violations.add("release incomplete")
            for version in self._versions.values():
                self.violations.update(self._iterate_violations(version))
        return self.violations

    def _iterate_violations(self, version: _Version) -> Iterator[str]:
        record = self._campaign.records[version.block]
        has_other_input = any(
            self._get_accepted_seal(item.block) not in (None, item.seal) for item in version.inputs
        )
        if record.seal == version.seal:
            needs_pack = not all(map(self._get_accepted_seal, GRAPH.readers[version.block]))
            if len(version.holders["manifest"]) < 2 or (needs_pack and len(version.holders["pack"]) < 2):
                yield "accepted file at one site"
            if (record.holders[0], version.epoch) != (record.owner, record.epoch):
                yield "accepted from a non-owner"
            if has_other_input:
                yield "two versions accepted"
        elif version.epoch == record.epoch:
            if any(item.epoch < self._campaign.records[item.block].epoch for item in version.inputs):
                yield "done with a revoked input"
            elif has_other_input:
                yield "never acceptable"

    def _seal_block(self, name: str, *input_names: str) -> None:
        block_name, _, origin = name.rstrip("'").partition("@")
        block, site, epoch = BLOCKS.index(block_name), origin[0], int(origin[1:])
        inputs = list(map(self._get_version, input_names))
        inputs_digest = hash_manifests(item.seal.manifest for item in inputs)
        manifest = FileRef(
            CAMPAIGN, block, epoch, FileKind.MANIFEST, hashlib.sha256(name.encode()).digest(), 1
        )
        seal = Seal(manifest, inputs_digest, 1, 1, 1, 0, 0)
        jobs = BitMap([0]).serialize()
        self._apply_entry(site, Completion(CAMPAIGN, block, epoch, jobs, inputs_digest, 1.0, [], b""))
        campaign = self._registries[site].campaigns[CAMPAIGN]
        if block in campaign.progress:
            self._apply_entry(site, BlockSealed(seal))
        if campaign.get_local_seal(block) == seal:
            self._versions[name] = _Version(
                block, site, epoch, seal, inputs, {kind: {site} for kind in KINDS}
            )

    def _copy_file(self, name: str, kind: str, site: str) -> None:
        """A handoff of a pack includes the manifest that names it."""
        version = self._get_version(name)
        version.holders["manifest"].add(site)
        version.holders[kind].add(site)
        self._apply_entry(site, ledger.Receipt(version.seal, site, has_inputs=kind == "pack"))

    def _delete_file(self, name: str, kind: str, site: str) -> None:
        version, copy, table = self._get_version(name), self._registries[site].ledger, RetentionTable()
        campaign = copy.campaigns[CAMPAIGN]
        facts = retention.describe_retention(copy, campaign, version.block)
        table.apply_update(RetentionUpdate(copy.sequence, [facts]))
        digest = version.seal.manifest.digest
        if table.is_refused(FileRef(CAMPAIGN, version.block, version.epoch, KINDS[kind], digest, 1)):
            version.holders[kind].discard(site)

    def _propose_checkpoint(self, site: str, *names: str) -> None:
        """Propose each version with the strongest receipt that another site has for its block."""
        items = []
        for version in map(self._get_version, names):
            facts = [self._registries[other].campaigns[CAMPAIGN].state for other in SITES if other != site]
            receipts = [item.receipts[version.block] for item in facts if version.block in item.receipts]
            own_receipt = ledger.Receipt(version.seal, site, has_inputs=True)
            receipt = max(receipts, key=lambda item: item.has_inputs, default=own_receipt)
            items.append(ledger.CheckpointBlock(version.seal, receipt))
        self._propose_command(site, ledger.Checkpoint(CAMPAIGN, items))

    def _reassign_blocks(self, site: str, *names: str) -> None:
        records = [self._campaign.records[BLOCKS.index(name)] for name in names]
        moves = [ledger.Move(record.block, record.epoch, site) for record in records]
        self._propose_command(site, ledger.Reassign(CAMPAIGN, MoveReason.FENCE, records[0].owner, moves))

    def _sync_sites(self, *sites: str) -> None:
        for site in sites:
            self._apply_entry(site, self._ledger.ledger.build_delta(self._registries[site].ledger.sequence))

    def _get_version(self, name: str) -> _Version:
        if name not in self._versions:
            raise _RefusedVersionError(name)
        return self._versions[name]

    def _get_accepted_seal(self, block: int) -> Seal | None:
        return self._campaign.records[block].seal

    def _apply_entry(self, site: str, entry: Entry) -> None:
        self._registries[site].apply(next(self._indexes), ENTRY_CODEC.encode(entry))

    def _propose_command(self, site: str, command: ledger.Command) -> None:
        self._ledger.apply(next(self._indexes), PROPOSAL_CODEC.encode(ledger.Proposal(site, 0.0, command)))
