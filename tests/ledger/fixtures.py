"""The smallest interesting campaign: P0 reads I0 and BORDER, and P1 reads I1 and BORDER."""

import hashlib

from skyledger.config.campaign import Policy
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.control import AuditRecord, CommitAction
from skyledger.protocol.files import FileKind, FileRef, Seal, describe_document, hash_manifests
from skyledger.protocol.ledger import (
    Checkpoint,
    CheckpointBlock,
    CreateCampaign,
    Move,
    Proposal,
    Reassign,
    Receipt,
)
from skyledger.protocol.records import CampaignSpec, MoveReason
from skyledger.specs.pipeline import PipelineSpec, StageSpec

CAMPAIGN = "dr1"
LYRA, WESTHAVEN, NORTHMOOR = SITES = ("lyra", "westhaven", "northmoor")
P0, P1, I0, I1, BORDER = range(5)
GRAPH = BlockGraph([(1.0, 0.0, 0.0), (0.0, 1.0, 0.0)], [4, 4, 100, 100, 20], [(), (), (P0,), (P1,), (P0, P1)])
PIPELINE = PipelineSpec(
    "1",
    StageSpec(("image",), function="example:calibrate"),
    StageSpec(("catalog",), function="example:stack", inputs=("image",), publish=("catalog",)),
)


def build_spec(graph=GRAPH, name=CAMPAIGN, plan=b"plan", pipeline=None, **policy):
    return CampaignSpec(
        name,
        describe_document(name, plan),
        graph,
        pipeline or PIPELINE,
        Policy(**policy).build_spec(),
        dict.fromkeys(SITES, 1.0),
    )


def build_seal(block, inputs=(), epoch=1, version=0, input_bytes=1000):
    digest = hashlib.sha256(f"{block} {epoch} {version}".encode()).digest()
    manifest = FileRef(CAMPAIGN, block, epoch, FileKind.MANIFEST, digest, 100)
    return Seal(manifest, hash_manifests(seal.manifest for seal in inputs), input_bytes, 0, 10, 0, 0)


class LedgerHarness:
    def __init__(self, owners=(NORTHMOOR,) * 5, graph=GRAPH, **policy):
        self.machine = LedgerMachine()
        self.apply_command(LYRA, CreateCampaign(build_spec(graph, **policy), list(owners)))

    @property
    def campaign(self):
        return self.machine.ledger.campaigns[CAMPAIGN]

    def apply_command(self, site, command):
        return self.machine.apply(
            self.machine.ledger.sequence + 1, PROPOSAL_CODEC.encode(Proposal(site, 0.0, command))
        )

    def commit_action(self, action, site=LYRA, reason=""):
        """Return the refusal, if any."""
        record = AuditRecord(float(self.machine.ledger.sequence), site, "vera", reason, action)
        return self.apply_command(site, CommitAction(CAMPAIGN, record)).refusal

    def accept_blocks(self, site, *seals, has_inputs=True):
        holder = LYRA if site != LYRA else WESTHAVEN
        blocks = [CheckpointBlock(seal, Receipt(seal, holder, has_inputs)) for seal in seals]
        return self.apply_command(site, Checkpoint(CAMPAIGN, blocks))

    def move_blocks(self, previous_owner, owner, *blocks, epoch=1):
        moves = [Move(block, epoch, owner) for block in blocks]
        return self.apply_command(owner, Reassign(CAMPAIGN, MoveReason.FENCE, previous_owner, moves))

    def list_accepted_blocks(self):
        return sorted(block for block, record in self.campaign.records.items() if record.seal)
