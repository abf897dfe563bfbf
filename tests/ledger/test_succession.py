"""R17.1, R17.2 and R17.8 on the ledger's state machine and a store's retention table."""

import itertools
from random import Random

import pytest

from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline, resolve_pipeline
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.ledger.retention import build_retention_update, describe_retention
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import control, ledger
from skyledger.protocol.files import FileKind, FileRef, Seal, describe_document, hash_manifests
from skyledger.protocol.records import CampaignSpec, Release
from skyledger.specs.policy import PolicySpec
from skyledger.specs.reuse import ReuseSource, ReuseSpec
from skyledger.store.retention import RetentionTable
from skyledger.system.version import get_max_cluster_version

PATCH_BLOCK, IMAGE_BLOCK = 0, 1
KINDS = (FileKind.PUBLISHED, FileKind.INPUT)
GRAPH = BlockGraph([(1.0, 0.0, 0.0)], [1, 1], [(), (PATCH_BLOCK,)])
PIPELINE = resolve_pipeline(PipelineConfig(synthetic=SyntheticPipeline()))


class Lineage:
    """Each manifest names one pack."""

    def __init__(self):
        self.machine = LedgerMachine()
        self.packs = {}  # By manifest.
        self._table = RetentionTable()

    @property
    def campaigns(self):
        return self.machine.ledger.campaigns

    def apply_command(self, command):
        data = PROPOSAL_CODEC.encode(ledger.Proposal("lyra", 0.0, command), get_max_cluster_version())
        return self.machine.apply(self.machine.ledger.sequence + 1, data).refusal

    def create_campaign(self, name, sources=(), supersedes=None, keep_intermediates=True):
        reuse = ReuseSpec(tuple(map(ReuseSource, sources)), ()) if sources else None
        policy = PolicySpec(keep_intermediates=keep_intermediates)
        spec = CampaignSpec(name, describe_document(name, b""), GRAPH, PIPELINE, policy, {}, reuse=reuse)
        return self.apply_command(ledger.CreateCampaign(spec, ["lyra"] * 2, ledger.Succession(supersedes)))

    def accept_block(self, name, block, reused_pack=None, epoch=1):
        manifest = FileRef(name, block, epoch, FileKind.MANIFEST, bytes(32), 1)
        seals = filter(None, (self.campaigns[name].records[source].seal for source in GRAPH.inputs[block]))
        origins = ((reused_pack.campaign, block),) if reused_pack else ()
        seal = Seal(
            manifest, hash_manifests(item.manifest for item in seals), 1, 0, 1, 0, 0, reused_blocks=origins
        )
        item = ledger.CheckpointBlock(seal, ledger.Receipt(seal, "westhaven", True))
        if not (refusal := self.apply_command(ledger.Checkpoint(name, [item]))):
            self.packs[manifest] = reused_pack or FileRef(name, block, epoch, KINDS[block], bytes(32), 1)
        return refusal

    def commit_action(self, name, action):
        record = control.AuditRecord(self.machine.ledger.sequence, "lyra", "", "", action)
        return self.apply_command(control.CommitAction(name, record))

    def publish_campaign(self, name):
        return self.apply_command(ledger.Publish(name, Release(b"root", {})))

    def get_pack(self, name, block):
        seal = self.campaigns[name].records[block].seal
        return seal and self.packs[seal.manifest]

    def list_deletable_packs(self):
        facts = self.machine.ledger
        self._table.apply_update(build_retention_update(facts, self._table.ledger_sequence))

        def is_swept(pack):
            retained = describe_retention(facts, self.campaigns[pack.campaign], pack.block).retained_files
            return not any(
                self.packs[manifest] == pack and pack.kind in kinds for manifest, kinds in retained
            )

        return {pack for pack in self.packs.values() if self._table.is_refused(pack) or is_swept(pack)}


@pytest.mark.parametrize("keep_intermediates", [True, False])
def test_superseded_campaign_is_a_source_only_if_its_frontier_survives(keep_intermediates):
    lineage = Lineage()
    lineage.create_campaign("a", keep_intermediates=keep_intermediates)
    lineage.accept_block("a", IMAGE_BLOCK)
    assert "--supersede" in lineage.create_campaign("b", ["a"])
    assert (lineage.create_campaign("b", ["a"], "a") is None) == keep_intermediates
    assert lineage.campaigns["a"].is_closed == keep_intermediates
    assert lineage.list_deletable_packs() == set()


def test_superseded_campaign_refuses_delayed_commands_after_a_restore():
    lineage = Lineage()
    lineage.create_campaign("a")
    lineage.accept_block("a", IMAGE_BLOCK)
    lineage.create_campaign("b", ["a"], "a")
    for block in (IMAGE_BLOCK, PATCH_BLOCK):
        lineage.accept_block("b", block)
    assert "'b' is not yet" in lineage.create_campaign("c", ["a"], "a")
    assert (
        lineage.create_campaign("c", ["b", "a"], "b") is lineage.create_campaign("c", ["b", "a"], "b") is None
    )
    lineage.machine.restore(lineage.machine.take_snapshot())
    assert [lineage.campaigns["a"].records[block].epoch for block in (PATCH_BLOCK, IMAGE_BLOCK)] == [2, 1]
    refusals = [lineage.accept_block("a", PATCH_BLOCK, epoch=epoch) for epoch in (1, 2)]
    refusals += [lineage.commit_action("b", control.Cancel()), lineage.publish_campaign("b")]
    assert all("is superseded" in refusal for refusal in refusals)
    assert "is a source of 'c'" in lineage.commit_action("a", control.Prune())
    assert "neither published nor superseded" in lineage.commit_action("c", control.Prune())


def apply_random_command(lineage, random):
    names = list(lineage.campaigns)
    latest, target = lineage.campaigns[names[-1]], random.choice(names)
    match random.choice(["create", "accept", "accept", "accept", "publish", "cancel", "prune", "prune"]):
        case "create":
            ancestors = lineage.campaigns[target].spec.list_sources()
            sources = [target, *(name for name in ancestors if random.random() < 0.7)]
            lineage.create_campaign(
                str(len(names)), sources[: random.randrange(5)], latest.name, random.random() < 0.8
            )
        case "accept" if not latest.is_complete:
            block = PATCH_BLOCK if latest.records[IMAGE_BLOCK].seal else IMAGE_BLOCK
            packs = [lineage.get_pack(name, block) for name in latest.spec.list_sources()]
            lineage.accept_block(latest.name, block, random.choice(packs or [None]))
        case "publish":
            lineage.publish_campaign(latest.name)
        case "cancel":
            lineage.commit_action(target, control.Cancel())
        case "prune":
            lineage.commit_action(target, control.Prune())


def test_pack_that_was_deletable_is_never_needed():
    """A store may act on any earlier state of the ledger, and unlink a file at any later time."""
    spared_pack_count = 0
    for seed in range(60):
        lineage, random, deleted = Lineage(), Random(seed), set()
        lineage.create_campaign("0")
        for _ in range(60):
            apply_random_command(lineage, random)
            deleted |= lineage.list_deletable_packs()
            for campaign, block in itertools.product(lineage.campaigns.values(), range(2)):
                keeps_images = campaign.spec.policy.keep_intermediates and not campaign.is_pruned
                has_reader = not (campaign.is_closed or campaign.is_complete)
                if (pack := lineage.get_pack(campaign.name, block)) and (
                    block == PATCH_BLOCK or keeps_images or has_reader
                ):
                    assert pack not in deleted, seed
                    spared_pack_count += lineage.campaigns[pack.campaign].is_discarded
    assert spared_pack_count
