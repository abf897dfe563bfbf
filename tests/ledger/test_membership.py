"""R25: what the ledger refuses and changes when a site is added, rebuilt or retired."""

import pytest

from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.ledger.view import build_status
from skyledger.protocol.control import AddSite, DrainSite, FenceSite, RebuildSite, ResumeSite, RetireSite
from skyledger.protocol.ledger import (
    AddHolder,
    ChangeSite,
    Checkpoint,
    CheckpointBlock,
    FormSite,
    Proposal,
    Receipt,
    Rejoin,
)
from skyledger.protocol.sites import AgedReport, SiteReport
from skyledger.registry.link_rates import LinkRates
from tests.ledger.fixtures import CAMPAIGN, I0, I1, LYRA, NORTHMOOR, WESTHAVEN, LedgerHarness, build_seal

EASTFIELD = "eastfield"


def propose(harness, site, command, incarnation=0):
    data = PROPOSAL_CODEC.encode(Proposal(site, 0.0, command, site_incarnation=incarnation))
    return harness.machine.apply(harness.machine.ledger.sequence + 1, data).refusal


def change_site(harness, change, request_id=b""):
    return propose(harness, LYRA, ChangeSite(change, "vera", "", request_id))


def rebuild_site(harness, site):
    assert harness.commit_action(FenceSite(site)) is None
    assert change_site(harness, RebuildSite(site, 1)) is None
    assert propose(harness, site, FormSite("token"), 1) is None
    assert propose(harness, site, Rejoin(), 1) is None


@pytest.fixture
def harness():
    """Northmoor owns every block. `I0` is accepted, and lyra holds it too."""
    harness = LedgerHarness()
    assert harness.accept_blocks(NORTHMOOR, build_seal(I0)).refusal is None
    return harness


def test_rebuild_revokes_unaccepted_blocks_and_removes_the_holder(harness):
    assert "is not fenced" in change_site(harness, RebuildSite(NORTHMOOR, 1))
    rebuild_site(harness, NORTHMOOR)
    records = harness.campaign.records
    assert (records[I0].epoch, records[I0].holders) == (1, (LYRA,))
    assert {(record.owner, record.epoch) for record in records.values() if not record.seal} == {
        (NORTHMOOR, 2)
    }
    assert not harness.machine.ledger.out_of_service_sites
    restored = LedgerMachine()
    restored.restore(harness.machine.take_snapshot())
    assert restored.ledger.site_modes == harness.machine.ledger.site_modes


def test_repeated_rebuild_changes_nothing_and_an_outdated_one_is_void(harness):
    rebuild_site(harness, NORTHMOOR)
    records, actions = dict(harness.campaign.records), list(harness.campaign.actions)
    assert change_site(harness, RebuildSite(NORTHMOOR, 1)) is None
    assert "changed meanwhile" in change_site(harness, RebuildSite(NORTHMOOR, 0))
    assert "changed meanwhile" in change_site(harness, RetireSite(NORTHMOOR, 3))
    assert "changed meanwhile" in change_site(harness, RetireSite(NORTHMOOR, 0))
    assert (harness.campaign.records, harness.campaign.actions) == (records, actions)
    assert not harness.machine.ledger.out_of_service_sites


def test_delayed_copy_of_a_refused_request_stays_refused(harness):
    assert change_site(harness, RebuildSite(NORTHMOOR, 1), b"request")
    harness.commit_action(FenceSite(NORTHMOOR))
    assert change_site(harness, RebuildSite(NORTHMOOR, 1), b"request")


def test_last_holder_is_rebuilt_only_with_the_count_of_its_blocks(harness):
    rebuild_site(harness, NORTHMOOR)
    assert "--confirm-lost-blocks 1" in change_site(harness, RebuildSite(LYRA, 1))
    assert propose(harness, WESTHAVEN, AddHolder(CAMPAIGN, [I0])) is None
    harness.commit_action(FenceSite(WESTHAVEN))
    assert "--confirm-lost-blocks 1" in change_site(harness, RebuildSite(LYRA, 1))
    assert change_site(harness, RebuildSite(LYRA, 1, lost_block_count=1)) is None
    assert harness.campaign.records[I0].holders == (WESTHAVEN,)


def test_old_incarnation_gives_no_receipt_and_no_command_after_the_new_one_has_rejoined(harness):
    rebuild_site(harness, WESTHAVEN)
    assert "not a member" in propose(harness, WESTHAVEN, AddHolder(CAMPAIGN, [I0]))
    for incarnation in (0, 1):
        block = CheckpointBlock(seal := build_seal(I1), Receipt(seal, WESTHAVEN, True, incarnation))
        propose(harness, NORTHMOOR, Checkpoint(CAMPAIGN, [block]))
        assert (I1 in harness.list_accepted_blocks()) == (incarnation == 1)


def test_incarnation_forms_once_and_acts_only_afterwards(harness):
    assert propose(harness, EASTFIELD, FormSite("first"), 1)
    assert change_site(harness, AddSite(EASTFIELD, 1)) is None
    assert "not a member" in propose(harness, EASTFIELD, Rejoin(), 1)
    refusals = [propose(harness, EASTFIELD, FormSite(token), 1) for token in ("first", "second", "first")]
    assert list(map(bool, refusals)) == [False, True, False]


def test_member_with_results_cannot_be_added(harness):
    assert "is a member already" in change_site(harness, AddSite(LYRA, 1))


def test_retirement_needs_two_other_holders_in_service_and_is_final(harness):
    assert "is in service" in change_site(harness, RetireSite(LYRA, 0))
    harness.commit_action(DrainSite(LYRA))
    assert "not yet at 2 other sites" in change_site(harness, RetireSite(LYRA, 0))
    propose(harness, WESTHAVEN, AddHolder(CAMPAIGN, [I0]))
    harness.commit_action(FenceSite(WESTHAVEN))
    assert "not yet at 2 other sites" in change_site(harness, RetireSite(LYRA, 0))
    harness.commit_action(ResumeSite(WESTHAVEN))
    assert change_site(harness, RetireSite(LYRA, 0)) is None
    assert harness.campaign.records[I0].holders == (NORTHMOOR, WESTHAVEN)
    assert "is retired" in harness.commit_action(ResumeSite(LYRA), WESTHAVEN)
    assert "not a member" in propose(harness, LYRA, AddHolder(CAMPAIGN, [I0]))
    assert harness.accept_blocks(NORTHMOOR, build_seal(I1)).refusal
    assert change_site(harness, AddSite(LYRA, 1)) is None


def test_owner_of_unaccepted_blocks_cannot_retire(harness):
    harness.commit_action(FenceSite(NORTHMOOR))
    assert "still owns 4 unaccepted" in change_site(harness, RetireSite(NORTHMOOR, 0))


def test_view_omits_the_link_of_a_site_that_only_a_peer_knows(harness):
    links = {LYRA: {"backlog_bytes": 1}, EASTFIELD: {"backlog_bytes": 2}}
    reports = {site: AgedReport(SiteReport(site, (1, 1)), 0.0) for site in (LYRA, WESTHAVEN)}
    reports[NORTHMOOR] = AgedReport(SiteReport(NORTHMOOR, (1, 1), inbound_links=links), 0.0)
    status = build_status(harness.machine.ledger, harness.campaign, reports, LYRA, 0.0)
    LinkRates().record_status(status, 0.0)
    assert list(status.sites[NORTHMOOR].inbound_links) == [LYRA]
