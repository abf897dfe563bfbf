import pytest
from msgspec.structs import replace

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.ledger.retention import build_retention_update, describe_retention
from skyledger.ledger.state import Ledger
from skyledger.protocol.control import Cancel, FenceSite, ResumeSite
from skyledger.protocol.files import FileKind
from skyledger.protocol.ledger import (
    AddHolder,
    Checkpoint,
    CheckpointBlock,
    CreateCampaign,
    Move,
    Proposal,
    Publish,
    Reassign,
    Receipt,
    Rejoin,
)
from skyledger.protocol.records import MoveReason, Release
from skyledger.store.retention import RetentionTable
from tests.ledger.fixtures import (
    BORDER,
    CAMPAIGN,
    I0,
    I1,
    LYRA,
    NORTHMOOR,
    P0,
    P1,
    WESTHAVEN,
    LedgerHarness,
    build_seal,
    build_spec,
)

SEALS = {block: build_seal(block) for block in (I0, I1, BORDER)}
SEALS[P0] = build_seal(P0, [SEALS[I0], SEALS[BORDER]])
SEALS[P1] = build_seal(P1, [SEALS[I1], SEALS[BORDER]])


@pytest.fixture
def ledger():
    return LedgerHarness(keep_intermediates=False)


def test_checkpoint_is_safe_to_repeat(ledger):
    for _ in range(2):
        assert ledger.accept_blocks(NORTHMOOR, *SEALS.values()).refusal is None
    assert ledger.campaign.totals[NORTHMOOR].accepted_job_count == 228
    assert ledger.campaign.results.output_row_count == 50


def test_checkpoint_with_an_unaccepted_input_is_refused_whole(ledger):
    assert ledger.accept_blocks(NORTHMOOR, SEALS[I0], SEALS[P0]).offending_blocks == (P0,)
    assert ledger.list_accepted_blocks() == []
    assert ledger.campaign.header.refused_checkpoint_count == 1


def test_reader_of_another_version_is_refused(ledger):
    ledger.accept_blocks(NORTHMOOR, SEALS[I0], build_seal(BORDER, version=1))
    assert ledger.accept_blocks(NORTHMOOR, SEALS[P0]).offending_blocks == (P0,)


def test_second_manifest_is_refused(ledger):
    ledger.accept_blocks(NORTHMOOR, SEALS[I0])
    assert ledger.accept_blocks(NORTHMOOR, build_seal(I0, version=1)).refusal
    assert ledger.campaign.records[I0].seal == SEALS[I0]


def test_only_the_owner_at_the_current_epoch_is_accepted(ledger):
    assert ledger.accept_blocks(LYRA, SEALS[I0]).refusal
    ledger.move_blocks(NORTHMOOR, LYRA, I0)
    ledger.move_blocks(LYRA, NORTHMOOR, I0, epoch=2)
    ledger.apply_command(LYRA, Rejoin())
    assert ledger.accept_blocks(NORTHMOOR, SEALS[I0]).refusal
    assert ledger.accept_blocks(NORTHMOOR, build_seal(I0, epoch=3)).refusal is None


def test_only_the_frontier_needs_its_inputs_at_a_second_site(ledger):
    decision = ledger.accept_blocks(NORTHMOOR, SEALS[I0], SEALS[BORDER], SEALS[P0], has_inputs=False)
    assert decision.offending_blocks == (BORDER,)
    assert ledger.accept_blocks(NORTHMOOR, *SEALS.values(), has_inputs=False).refusal is None


@pytest.mark.parametrize(
    "receipt", [Receipt(SEALS[I0], NORTHMOOR, True), Receipt(build_seal(I0, epoch=2), LYRA, True)]
)
def test_receipt_must_be_another_sites_for_this_manifest(ledger, receipt):
    assert ledger.apply_command(
        NORTHMOOR, Checkpoint(CAMPAIGN, [CheckpointBlock(SEALS[I0], receipt)])
    ).refusal


def fence_lyra(ledger, is_by_operator):
    if is_by_operator:
        assert ledger.commit_action(FenceSite(LYRA), WESTHAVEN) is None
    else:
        assert ledger.move_blocks(LYRA, WESTHAVEN).refusal is None


@pytest.mark.parametrize("is_by_operator", [False, True])
def test_receipt_counts_for_nothing_while_its_site_is_fenced(ledger, is_by_operator):
    ledger.accept_blocks(NORTHMOOR, SEALS[I1])
    fence_lyra(ledger, is_by_operator)
    assert ledger.accept_blocks(NORTHMOOR, SEALS[I0], SEALS[I1]).offending_blocks == (I0,)
    if is_by_operator:
        ledger.commit_action(ResumeSite(LYRA))
    else:
        ledger.apply_command(LYRA, Rejoin())
    assert ledger.accept_blocks(NORTHMOOR, SEALS[I0]).refusal is None


def test_checkpoint_of_version_4_keeps_the_receipt_of_a_fenced_site(ledger):
    fence_lyra(ledger, is_by_operator=True)
    command = Checkpoint(CAMPAIGN, [CheckpointBlock(SEALS[I0], Receipt(SEALS[I0], LYRA, True))])
    ledger.machine.apply(9, PROPOSAL_CODEC.encode(Proposal(NORTHMOOR, 0.0, command), 4))
    assert ledger.campaign.records[I0].holders == (NORTHMOOR, LYRA)


def test_open_campaign_keeps_its_inputs_beside_a_later_one(ledger):
    def list_refused_blocks():
        table.apply_update(build_retention_update(facts, table.ledger_sequence))
        packs = {block: replace(seal.manifest, kind=FileKind.INPUT) for block, seal in SEALS.items()}
        return sorted(block for block, pack in packs.items() if table.is_refused(pack))

    facts, table = ledger.machine.ledger, RetentionTable()
    facts.sequence += 1
    facts.campaigns["later"] = Campaign(build_spec(name="later"), facts.sequence)
    assert list_refused_blocks() == []
    ledger.accept_blocks(NORTHMOOR, SEALS[I0], SEALS[BORDER], SEALS[P0])
    assert list_refused_blocks() == [P0, I0]
    ledger.commit_action(Cancel())
    assert list_refused_blocks() == sorted(SEALS)


def test_reassignment_revokes_only_the_previous_owners_readers():
    ledger = LedgerHarness(owners=[NORTHMOOR, WESTHAVEN, NORTHMOOR, WESTHAVEN, NORTHMOOR])
    ledger.move_blocks(NORTHMOOR, LYRA, BORDER)
    records = ledger.campaign.records
    assert [(records[block].owner, records[block].epoch) for block in (BORDER, P0, P1)] == [
        (LYRA, 2),
        (NORTHMOOR, 2),
        (WESTHAVEN, 1),
    ]


def test_reassignment_is_void_if_any_block_has_changed(ledger):
    ledger.accept_blocks(NORTHMOOR, SEALS[I0])
    assert ledger.move_blocks(NORTHMOOR, LYRA, I0, I1).offending_blocks == (I0,)
    assert ledger.campaign.records[I1].owner == NORTHMOOR
    assert ledger.machine.ledger.out_of_service_sites == ()


def test_only_the_owner_can_give_up_blocks(ledger):
    assert ledger.apply_command(
        LYRA, Reassign(CAMPAIGN, MoveReason.REBALANCE, NORTHMOOR, [Move(I0, 1, LYRA)])
    ).refusal


def test_fenced_site_rejoins(ledger):
    ledger.move_blocks(NORTHMOOR, LYRA, I0)
    assert ledger.machine.ledger.out_of_service_sites == (NORTHMOOR,)
    ledger.apply_command(NORTHMOOR, Rejoin())
    assert ledger.machine.ledger.out_of_service_sites == ()


def test_holder_is_added_only_to_accepted_blocks(ledger):
    ledger.accept_blocks(NORTHMOOR, SEALS[I0])
    ledger.apply_command(WESTHAVEN, AddHolder(CAMPAIGN, [I0, I1, 99]))
    assert [ledger.campaign.records[block].holders for block in (I0, I1)] == [
        (NORTHMOOR, LYRA, WESTHAVEN),
        (),
    ]


def test_intermediates_are_dropped_only_after_every_reader_is_accepted(ledger):
    ledger.accept_blocks(NORTHMOOR, SEALS[I0], SEALS[BORDER], SEALS[P0])
    retentions = [
        describe_retention(ledger.machine.ledger, ledger.campaign, block) for block in ledger.campaign.records
    ]
    assert [retention.block for retention in retentions if retention.drops_intermediates] == [P0, I0]


def test_release_needs_every_block_and_is_written_once(ledger):
    publish = Publish(CAMPAIGN, Release(b"a" * 32, {}))
    assert "228 of northmoor's 228 jobs" in ledger.apply_command(LYRA, publish).refusal
    ledger.accept_blocks(NORTHMOOR, *SEALS.values())
    assert [ledger.apply_command(LYRA, publish).refusal for _ in range(2)] == [None, None]
    assert ledger.apply_command(LYRA, Publish(CAMPAIGN, Release(b"b" * 32, {}))).refusal
    assert ledger.campaign.header.release == publish.release


def test_submission_is_safe_to_repeat_and_refuses_conflicts(ledger):
    def submit_campaign(**arguments):
        return ledger.apply_command(
            LYRA, CreateCampaign(build_spec(keep_intermediates=False, **arguments), [LYRA] * 5)
        ).refusal

    assert submit_campaign() is None
    assert ledger.campaign.records[I0].owner == NORTHMOOR
    assert "another plan" in submit_campaign(plan=b"other")
    assert "not yet published" in submit_campaign(name="dr2")


def test_copy_catches_up_from_a_replica_that_restored_a_snapshot(ledger):
    copy = Ledger()
    ledger.move_blocks(NORTHMOOR, LYRA, I1)
    copy.apply_delta(ledger.machine.ledger.build_delta(0))
    ledger.accept_blocks(NORTHMOOR, SEALS[I0])
    ledger.move_blocks(NORTHMOOR, LYRA, BORDER)
    restored = LedgerMachine()
    restored.restore(ledger.machine.take_snapshot())
    copy.apply_delta(restored.ledger.build_delta(copy.sequence))
    for attribute in ("records", "history", "totals", "moved_job_counts", "header", "results"):
        assert getattr(copy.campaigns[CAMPAIGN], attribute) == getattr(ledger.campaign, attribute)
