import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger import view
from skyledger.ledger.outages import estimate_fence_cost
from skyledger.protocol.control import Cancel, DrainSite, ResumeSite, RetryJobs
from skyledger.protocol.ledger import AddHolder
from skyledger.protocol.operator import FenceCost
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import AgedReport, Capacity, SiteReport
from tests.ledger.fixtures import (
    BORDER,
    CAMPAIGN,
    I0,
    I1,
    LYRA,
    NORTHMOOR,
    SITES,
    WESTHAVEN,
    LedgerHarness,
    build_seal,
)


def build_status(ledger, age_s=0.0, **northmoor):
    sequence = ledger.machine.ledger.sequence
    reports = {site: AgedReport(SiteReport(site, (1, 1), sequence, CAMPAIGN), 0.0) for site in SITES}
    reports[NORTHMOOR] = AgedReport(replace(reports[NORTHMOOR].report, **northmoor), age_s)
    return view.build_status(ledger.machine.ledger, ledger.campaign, reports, LYRA, 0.0)


def test_done_counts_neither_revoked_blocks_nor_accepted_blocks_twice():
    ledger = LedgerHarness()
    ledger.accept_blocks(NORTHMOOR, build_seal(I0))
    ledger.move_blocks(NORTHMOOR, LYRA, I1)
    status = build_status(ledger, age_s=9.0, done_blocks=((I0, 1, 100), (I1, 1, 60), (BORDER, 1, 7)))
    assert (status.accepted_job_count, status.done_job_count, status.total_job_count) == (100, 107, 228)
    assert [site.stale for site in status.sites.values()] == [False, False, True]


def test_view_without_a_quorum_keeps_its_global_counts():
    ledger = LedgerHarness()
    earlier, later = (build_status(ledger, done_blocks=((I0, 1, count),)) for count in (10, 90))
    done_job_counts = {name: site.done_job_count for name, site in earlier.sites.items()}
    view.freeze_status(later, view.summarize_status(earlier), done_job_counts)
    assert (later.stale, later.done_job_count, later.sites[NORTHMOOR].done_job_count) == (True, 10, 10)


def test_campaign_is_blocked_only_if_nothing_can_change():
    ledger = LedgerHarness()
    blocked = {
        "is_quiescent": True,
        "problems": (Problem(ProblemKind.FAILED_JOBS, "a job failed", "retry it", is_blocking=True),),
    }
    assert build_status(ledger, **blocked).state == "blocked"
    for change in (
        {"is_quiescent": False},
        {"problems": ()},
        {"problems": (Problem(ProblemKind.NO_WORKERS, "no worker", "start one"),)},
        {"ledger_sequence": 0},
        {"age_s": 9.0},
    ):
        assert build_status(ledger, **blocked | change).state == "running"


def test_campaign_stays_blocked_when_a_holder_is_added():
    ledger = LedgerHarness()
    sequence = ledger.accept_blocks(NORTHMOOR, build_seal(I0)).sequence
    blocked = {
        "is_quiescent": True,
        "problems": (Problem(ProblemKind.FAILED_JOBS, "a job failed", "retry it", is_blocking=True),),
        "ledger_sequence": sequence,
    }
    ledger.apply_command(SITES[1], AddHolder(CAMPAIGN, [I0]))
    assert build_status(ledger, **blocked).state == "blocked"
    ledger.commit_action(RetryJobs([]))
    assert build_status(ledger, **blocked).state == "running"


def test_fence_preview_counts_the_done_jobs_that_are_not_accepted():
    ledger = LedgerHarness()
    ledger.accept_blocks(NORTHMOOR, build_seal(I0))
    report = SiteReport(
        NORTHMOOR,
        version=(1, 1),
        campaign=CAMPAIGN,
        done_blocks=((I0, 1, 100), (I1, 1, 60)),
        capacity=Capacity(job_seconds={"image": 120.0}),
    )
    cost = estimate_fence_cost(ledger.machine.ledger, report, build_status(ledger, age_s=9.0).sites)
    assert cost == FenceCost(4, 128, 60, 2.0, unrunnable_job_count=0, report_age_s=9.0)


def test_fence_preview_without_a_report_has_an_unknown_loss():
    ledger = LedgerHarness()
    cost = estimate_fence_cost(
        ledger.machine.ledger, SiteReport(NORTHMOOR), build_status(ledger, age_s=9.0).sites
    )
    assert cost == FenceCost(5, 228, None, None, unrunnable_job_count=0, report_age_s=9.0)


def test_accepted_count_does_not_fall_at_a_cancellation():
    ledger = LedgerHarness()
    ledger.accept_blocks(NORTHMOOR, build_seal(I0))
    ledger.commit_action(Cancel())
    status = build_status(ledger)
    assert (status.state, status.accepted_job_count) == ("cancelled", 100)


def test_listing_keeps_the_accepted_count_of_a_cancelled_campaign():
    ledger = LedgerHarness()
    ledger.accept_blocks(NORTHMOOR, build_seal(I0))
    ledger.commit_action(Cancel())
    assert view.describe_campaign(ledger.machine.ledger, ledger.campaign, {}).accepted_job_count == 100


def test_failed_jobs_of_a_silent_site_are_no_problem_after_a_cancellation():
    ledger = LedgerHarness()
    failed = Problem(ProblemKind.FAILED_JOBS, "a job failed", "retry it", is_blocking=True)
    report = {"age_s": 9.0, "problems": (failed, disk := Problem(ProblemKind.DISK, "full", "free it"))}
    assert failed in build_status(ledger, **report).problem_details
    ledger.commit_action(Cancel())
    assert build_status(ledger, **report).problem_details == [disk]


def list_drain_blockers(ledger, **fields):
    """Lyra and Westhaven have confirmed their copies during Northmoor's first drain."""
    defaults = {
        "routes": dict.fromkeys(SITES, "direct"),
        "drain_return_counts": {NORTHMOOR: 0},
        "unconfirmed_blocks": {CAMPAIGN: BitMap().serialize()},
    }
    reports = {site: AgedReport(SiteReport(site, (1, 1), **defaults | fields), 0.0) for site in SITES}
    return (
        view.build_status(ledger.machine.ledger, ledger.campaign, reports, LYRA, 0.0)
        .sites[NORTHMOOR]
        .drain_blockers
    )


@pytest.mark.parametrize("route", ["relayed", "down"])
def test_drain_waits_for_a_direct_link_between_the_other_sites(route):
    ledger = LedgerHarness([LYRA] * 5)
    ledger.commit_action(DrainSite(NORTHMOOR), NORTHMOOR)
    assert not list_drain_blockers(ledger)
    (blocker,) = list_drain_blockers(ledger, routes={LYRA: "direct", WESTHAVEN: route})
    assert blocker.startswith("lyra has no direct link to westhaven")


def test_drain_ignores_the_confirmations_of_an_earlier_drain():
    ledger = LedgerHarness([LYRA] * 5)
    for action in (DrainSite, ResumeSite, DrainSite):
        ledger.commit_action(action(NORTHMOOR), NORTHMOOR)
    assert "lyra has not yet reported its copies" in list_drain_blockers(ledger)
    assert not list_drain_blockers(ledger, drain_return_counts={NORTHMOOR: 1})
