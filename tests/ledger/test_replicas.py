import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger.replicas import (
    count_dependent_blocks,
    find_confirmed_blocks,
    find_underreplicated_blocks,
)
from skyledger.ledger.view import build_status
from skyledger.protocol.ledger import SiteModes
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.records import Release
from skyledger.protocol.sites import DOCUMENTS_BLOCK, AgedReport, Capacity, SiteReport
from tests.ledger.fixtures import BORDER, CAMPAIGN, I0, LYRA, NORTHMOOR, WESTHAVEN, LedgerHarness, build_seal


@pytest.fixture
def ledger():
    """Northmoor and Lyra hold I0 and BORDER."""
    harness = LedgerHarness()
    harness.accept_blocks(NORTHMOOR, build_seal(I0), build_seal(BORDER))
    return harness.machine.ledger


def build_report(site, age_s=0.0, **fields):
    return AgedReport(SiteReport(site, (1, 1), capacity=Capacity(store_count=3), **fields), age_s)


def test_replica_counts_unless_its_site_is_excluded_or_reports_it_missing(ledger):
    campaign = ledger.latest_campaign
    reports = {LYRA: build_report(LYRA, missing_blocks={CAMPAIGN: BitMap([I0]).serialize()})}
    assert find_underreplicated_blocks(campaign, [WESTHAVEN], {}) == BitMap()
    assert find_underreplicated_blocks(campaign, [LYRA], {}) == BitMap([I0, BORDER])
    assert find_underreplicated_blocks(campaign, [], reports) == BitMap([I0])
    assert find_underreplicated_blocks(campaign, [NORTHMOOR], reports, replica_count=1) == BitMap([I0])


def build_checked_report(ledger, site, *unconfirmed_blocks):
    data = BitMap(unconfirmed_blocks).serialize()
    return SiteReport(site, (1, 1), ledger.sequence, unconfirmed_blocks={CAMPAIGN: data})


def test_site_confirms_only_what_it_knows_to_hold_and_has_checked(ledger):
    campaign, report = ledger.latest_campaign, build_checked_report(ledger, LYRA, I0)
    assert find_confirmed_blocks(campaign, report) == BitMap([BORDER, DOCUMENTS_BLOCK])
    assert find_confirmed_blocks(campaign, replace(report, unconfirmed_blocks={})) == BitMap()
    earlier_report = replace(report, ledger_sequence=ledger.sequence - 1)
    assert find_confirmed_blocks(campaign, earlier_report) == BitMap([DOCUMENTS_BLOCK])
    assert find_confirmed_blocks(campaign, replace(report, site=WESTHAVEN)) == BitMap([DOCUMENTS_BLOCK])


def test_blocks_and_documents_depend_on_a_site_until_others_confirm_them(ledger):
    lyra, westhaven = (build_checked_report(ledger, site) for site in (LYRA, WESTHAVEN))
    assert count_dependent_blocks(ledger, NORTHMOOR, [lyra, westhaven], 1) == 0
    assert count_dependent_blocks(ledger, NORTHMOOR, [lyra, westhaven], 2) == 2
    assert count_dependent_blocks(ledger, NORTHMOOR, [westhaven], 1) == 2
    assert count_dependent_blocks(ledger, NORTHMOOR, [], 1) == 3
    without_documents = build_checked_report(ledger, LYRA, DOCUMENTS_BLOCK)
    assert count_dependent_blocks(ledger, NORTHMOOR, [without_documents], 1) == 1


@pytest.mark.parametrize(
    ("fields", "expected_count"), [({}, 0), ({"repair_block_count": 1}, 1), ({"is_rejoining": True}, 2)]
)
def test_status_counts_no_copy_whose_check_is_reported_as_pending(ledger, fields, expected_count):
    reports = {site: build_report(site) for site in (WESTHAVEN, NORTHMOOR)}
    report = SiteReport(LYRA, (1, 1)) if "is_rejoining" in fields else build_checked_report(ledger, LYRA, I0)
    reports[LYRA] = AgedReport(replace(report, **fields), 0.0)
    status = build_status(ledger, ledger.latest_campaign, reports, WESTHAVEN, 0.0)
    assert status.underreplicated_block_count == expected_count
    assert ("lyra was restored, and has not checked" in str(status.problems)) == ("is_rejoining" in fields)


def test_owner_that_is_not_a_holder_has_no_replica(ledger):
    campaign = ledger.latest_campaign
    campaign.put_record(replace(campaign.records[I0], holders=(LYRA,)), ledger.sequence)
    assert find_underreplicated_blocks(campaign, [], {}) == BitMap([I0])


def test_release_at_a_silent_site_is_a_problem_before_the_fence(ledger):
    campaign = ledger.latest_campaign
    campaign.header = replace(campaign.header, release=Release(bytes(32), {}))
    reports = {site: build_report(site, 60.0 * (site == NORTHMOOR)) for site in (LYRA, WESTHAVEN, NORTHMOOR)}
    assert (
        f"release {CAMPAIGN} is short of copies: 2 of 2 accepted block(s) are at fewer than 2 "
        "available sites, because northmoor is silent; "
        "remedy: reconnect northmoor or run `skyledger site fence northmoor`"
    ) in build_status(ledger, campaign, reports, LYRA, 0.0).problems


@pytest.mark.parametrize(
    ("fenced_sites", "is_degraded", "expected_kind"),
    [
        ((), False, ProblemKind.MISSING_COPIES),
        ((NORTHMOOR,), True, ProblemKind.MISSING_COPIES),
        ((NORTHMOOR,), False, ProblemKind.LOST_FILE),
    ],
)
def test_failed_repair_is_not_called_a_loss(ledger, fenced_sites, is_degraded, expected_kind):
    ledger.site_modes, blocks = SiteModes(fenced=fenced_sites), {CAMPAIGN: BitMap([I0]).serialize()}
    fields = {"missing_blocks": blocks} | ({"degraded_blocks": blocks} if is_degraded else {})
    reports = {site: build_report(site, **fields) for site in (LYRA, NORTHMOOR)}
    reports[WESTHAVEN] = build_report(WESTHAVEN)
    (problem,) = build_status(ledger, ledger.latest_campaign, reports, LYRA, 0.0).problem_details
    assert problem.kind == expected_kind and "lyra cannot repair its copies" in problem.cause
    assert ("at no available site" in problem.remedy) != is_degraded


@pytest.mark.parametrize("is_silent", [False, True])
def test_waiting_for_copies_is_advised_only_if_a_site_can_take_them(ledger, is_silent):
    ledger.site_modes = SiteModes(fenced=(NORTHMOOR,))
    reports = {site: build_report(site) for site in (LYRA, NORTHMOOR)}
    reports[WESTHAVEN] = build_report(WESTHAVEN, 60.0 * is_silent)
    problems = build_status(ledger, ledger.latest_campaign, reports, LYRA, 0.0).problem_details
    (remedy,) = (item.remedy for item in problems if item.kind == ProblemKind.MISSING_COPIES)
    assert ("wait while the other sites copy" in remedy) != is_silent
