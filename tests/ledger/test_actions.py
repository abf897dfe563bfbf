import itertools

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger.audit_log import build_audit_log
from skyledger.ledger.machine import LedgerMachine
from skyledger.ledger.retention import describe_retention
from skyledger.ledger.state import Ledger
from skyledger.protocol import control
from skyledger.protocol.control import CommitAction, JobSet
from skyledger.protocol.ledger import CreateCampaign, Publish, Rejoin, SiteModes
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import Release
from tests.ledger.fixtures import (
    CAMPAIGN,
    I0,
    I1,
    LYRA,
    NORTHMOOR,
    PIPELINE,
    WESTHAVEN,
    LedgerHarness,
    build_seal,
    build_spec,
)


def build_exclusion(block, *jobs):
    return control.ExcludeJobs([JobSet(block, BitMap(jobs).serialize())])


def test_a_request_that_is_delivered_again_has_no_effect():
    ledger = LedgerHarness()
    ledger.commit_action(control.Pause())
    pause = CommitAction(CAMPAIGN, ledger.campaign.actions[-1])
    ledger.commit_action(control.Resume())
    assert ledger.apply_command(LYRA, pause).refusal is None
    assert not ledger.campaign.is_paused and len(ledger.campaign.actions) == 3


def test_overlapping_deltas_and_snapshots_give_the_same_facts():
    ledger, copy, restored = LedgerHarness(), Ledger(), LedgerMachine()
    update = replace(PIPELINE, version="2")
    for action, reason in (
        (build_exclusion(I0, 1, 2), "trail"),
        (build_exclusion(I0, 2, 3), "cloud"),
        (control.UpdatePipeline(update), ""),
        (control.UpdatePipeline(PIPELINE), "rollback"),
        (control.Pause(), ""),
        (control.DrainSite(LYRA), ""),
    ):
        assert ledger.commit_action(action, reason=reason) is None
        copy.apply_delta(ledger.machine.ledger.build_delta(max(0, copy.sequence - 2)))
    restored.restore(ledger.machine.take_snapshot())
    for facts in (copy, restored.ledger):
        campaign = facts.campaigns[CAMPAIGN]
        assert campaign.actions == ledger.campaign.actions and campaign.is_paused
        assert campaign.exclusions == {I0: [(BitMap([1, 2]), "trail"), (BitMap([3]), "cloud")]}
        assert (campaign.pipeline, campaign.pipelines) == (PIPELINE, [PIPELINE, update])
        assert facts.site_modes == SiteModes(drained=(LYRA,))


@pytest.mark.parametrize(
    ("action", "reason", "message"),
    [
        (build_exclusion(I0, 1), " ", "reason is empty"),
        (build_exclusion(I0, 100), "trail", "has no job 100"),
        (build_exclusion(-1, 0), "trail", "has no block -1"),
        (control.RetryJobs([JobSet(I0, b"text")]), "", "not a serialized bitmap"),
        (control.RetryJobs([JobSet(I0, b"")]), "", "not a serialized bitmap"),
        (control.Pause(), "x" * 1001, "reason has 1001 characters"),
        (control.Published(b""), "", "not an operator's action"),
        (control.DrainSite(NORTHMOOR), "", "only an operator of northmoor"),
        (control.UpdatePipeline(replace(PIPELINE, parameters={"gain": 2})), "", "already names"),
        (control.UpdatePipeline(replace(PIPELINE, version="2", patch=PIPELINE.image)), "", "patch.inputs"),
    ],
    ids=itertools.count(),
)
def test_invalid_action_is_refused_and_not_recorded(action, reason, message):
    ledger = LedgerHarness()
    assert message in ledger.commit_action(action, reason=reason)
    assert len(ledger.campaign.actions) == 1


def test_cancellation_revokes_accepted_blocks_and_admits_the_next_campaign():
    ledger = LedgerHarness()
    ledger.accept_blocks(NORTHMOOR, build_seal(I0))
    assert ledger.commit_action(control.Cancel()) is ledger.commit_action(control.Cancel()) is None
    assert {
        describe_retention(ledger.machine.ledger, ledger.campaign, block).epoch
        for block in ledger.campaign.records
    } == {2}
    for refusal in (
        ledger.commit_action(control.Resume()),
        ledger.accept_blocks(NORTHMOOR, build_seal(I1, epoch=2)).refusal,
        ledger.move_blocks(NORTHMOOR, LYRA, I1, epoch=2).refusal,
        ledger.apply_command(LYRA, Publish(CAMPAIGN, Release(b"", {}))).refusal,
        ledger.apply_command(LYRA, CreateCampaign(build_spec(), [LYRA] * 5)).refusal,
    ):
        assert "is cancelled" in refusal
    assert ledger.apply_command(LYRA, CreateCampaign(build_spec(name="dr2"), [LYRA] * 5)).refusal is None


def test_rejoining_does_not_end_an_operators_fence():
    ledger = LedgerHarness()
    ledger.move_blocks(NORTHMOOR, LYRA, I0)
    ledger.commit_action(control.FenceSite(NORTHMOOR), reason="bad disks")
    ledger.apply_command(NORTHMOOR, Rejoin())
    assert "takes no blocks" in ledger.move_blocks(LYRA, NORTHMOOR, I0, epoch=2).refusal
    ledger.commit_action(control.ResumeSite(NORTHMOOR), WESTHAVEN)
    assert ledger.machine.ledger.out_of_service_sites == ()
    campaign = ledger.campaign
    records = CampaignRecords(campaign.spec, [], campaign.history, None, None, campaign.actions)
    entries = build_audit_log(records, LYRA)
    assert [(entry.site, entry.action, entry.reason) for entry in entries] == [
        (LYRA, "submit", ""),
        (NORTHMOOR, "reassign", "fence"),
        (LYRA, "fence_site", "bad disks"),
        (NORTHMOOR, "rejoin", ""),
        (WESTHAVEN, "resume_site", ""),
    ]


def test_another_site_cannot_end_a_drain_even_by_fencing_first():
    ledger = LedgerHarness()
    ledger.commit_action(control.DrainSite(NORTHMOOR), NORTHMOOR)
    ledger.commit_action(control.FenceSite(NORTHMOOR))
    assert ledger.commit_action(control.ResumeSite(NORTHMOOR)) is None
    assert "may end its drain" in ledger.commit_action(control.ResumeSite(NORTHMOOR))
    assert ledger.machine.ledger.site_modes == SiteModes(drained=(NORTHMOOR,))


def test_first_decision_on_a_request_survives_a_snapshot():
    ledger = LedgerHarness()
    refused, accepted = (
        CreateCampaign(build_spec(name="dr2"), [LYRA] * 5, request_id=request_id)
        for request_id in (b"1", b"2")
    )
    refusal = ledger.apply_command(LYRA, refused).refusal
    ledger.commit_action(control.Cancel())
    snapshot, ledger.machine = ledger.machine.take_snapshot(), LedgerMachine()
    ledger.machine.restore(snapshot)
    assert refusal and ledger.apply_command(LYRA, refused).refusal == refusal
    assert ledger.apply_command(LYRA, accepted).refusal is None
    ledger.apply_command(LYRA, CommitAction("dr2", control.AuditRecord(0.5, LYRA, "", "", control.Cancel())))
    assert ledger.apply_command(LYRA, accepted).refusal is None
    assert "is cancelled" in ledger.apply_command(LYRA, replace(accepted, request_id=b"3")).refusal


def test_audit_log_has_the_order_of_the_ledger_whatever_the_clocks_say():
    ledger = LedgerHarness()
    ledger.commit_action(control.Pause())  # At a later time than the move.
    ledger.move_blocks(NORTHMOOR, LYRA, I0)
    record = control.AuditRecord(-1.0, LYRA, "vera", "", control.Resume())
    ledger.apply_command(LYRA, control.CommitAction(CAMPAIGN, record))
    campaign = ledger.campaign
    records = CampaignRecords(campaign.spec, [], campaign.history, None, None, campaign.actions)
    actions = [entry.action for entry in build_audit_log(records, LYRA)]
    assert actions == ["submit", "pause", "reassign", "resume"]
