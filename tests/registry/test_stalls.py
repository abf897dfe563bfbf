import pytest

from skyledger.ledger.view import build_status
from skyledger.protocol.operator import RefusedWorkers, Transfer
from skyledger.protocol.sites import Activity, AgedReport, Capacity, RunningLease, SiteReport
from skyledger.registry.stalls import StallDetector
from tests.ledger.fixtures import CAMPAIGN, LYRA, NORTHMOOR, SITES, LedgerHarness

HOUR_S = 3600
RECORDS = LedgerHarness().campaign.records.values()
TRANSFERS = (Transfer(4, 100.0, 7, LYRA, NORTHMOOR, 1000),)


def find_first_problem(describe_report, duration_s):
    """`describe_report` maps the time to fields of northmoor's report. Return the time and the cause."""
    ledger, detector = LedgerHarness(), StallDetector(dict.fromkeys(SITES, 2))
    healthy = {"version": (1, 1), "capacity": Capacity(worker_count=2, slot_count=2, store_count=3)}
    for now in range(0, duration_s, 10):
        fields = dict.fromkeys(SITES, healthy) | {NORTHMOOR: healthy | describe_report(now)}
        reports = {site: AgedReport(SiteReport(site, **fields[site]), 0.0) for site in SITES}
        status = build_status(ledger.machine.ledger, ledger.campaign, reports, LYRA, now)
        activities = {site: aged.report.activity for site, aged in reports.items()}
        if problems := detector.update_problems(status, activities, now):
            assert not problems[0].is_blocking
            return now, problems[0].cause
    return None


def describe_lease(age_s, expected_s=0.0, has_unreported_jobs=False):
    lease = RunningLease("worker-1", 2, age_s, expected_s, has_unreported_jobs)
    return {"activity": Activity(lease=lease if age_s >= 0 else None)}


def describe_done_jobs(job_count):
    block = next(record.block for record in RECORDS if record.owner == NORTHMOOR)
    return {"campaign": CAMPAIGN, "done_blocks": ((block, 1, job_count),)}


def describe_transfer(**counters):
    return {"slow_transfers": TRANSFERS, "inbound_links": {LYRA: counters}}


@pytest.mark.parametrize(
    ("describe_report", "duration_s"),
    [
        (describe_lease, 3 * HOUR_S),
        (lambda now: describe_lease(now - 50, expected_s=0.1), 3 * HOUR_S),
        (lambda now: describe_lease(now, expected_s=10 * HOUR_S), 10 * HOUR_S),
        (lambda now: describe_transfer(input_bytes=now), HOUR_S),
        (lambda now: describe_done_jobs(now % HOUR_S), 2 * HOUR_S),
        (lambda now: describe_done_jobs(now // 10 + now % 30), HOUR_S),
    ],
    ids=["first job", "late start", "ten-hour jobs", "slow link", "one revocation", "net progress"],
)
def test_slow_work_is_no_problem(describe_report, duration_s):
    assert find_first_problem(describe_report, duration_s) is None


@pytest.mark.parametrize(
    ("describe_report", "expected_s", "expected_cause"),
    [
        (describe_lease, 6 * HOUR_S, "has run for 6.0 h on worker-1"),
        (lambda now: describe_lease(now % HOUR_S), 6 * HOUR_S, "makes no progress"),
        (lambda now: describe_lease(now % 20 - 5), 70, "makes no progress"),
        (lambda now: describe_lease(now, has_unreported_jobs=True), 60, "cannot deliver its results"),
        (lambda now: describe_transfer(repeated_bytes=now), 60, "block 7 from lyra to northmoor"),
        (lambda _: {"refused_workers": (RefusedWorkers("no module", 2, ("a", "b")),)}, 10, "a: no module"),
        (lambda _: {"capacity": Capacity(store_count=3, is_paused=True)}, 60, "northmoor, which is paused"),
        (lambda _: {"activity": Activity(has_plan=False)}, 60, "northmoor cannot fetch the plan"),
    ],
    ids=["hang", "interruptions", "livelock", "delivery", "transfer", "refusal", "pause", "plan"],
)
def test_stall_is_reported_with_its_cause(describe_report, expected_s, expected_cause):
    time_s, cause = find_first_problem(describe_report, 7 * HOUR_S)
    assert time_s == expected_s and expected_cause in cause


@pytest.mark.parametrize("is_frozen", [False, True])
def test_new_leader_reports_a_long_silence_at_once(is_frozen):
    ledger = LedgerHarness()
    reports = {site: AgedReport(SiteReport(site, (1, 1)), 50.0 * (site == NORTHMOOR)) for site in SITES}
    status = build_status(ledger.machine.ledger, ledger.campaign, reports, LYRA, 0)
    status.stale = is_frozen
    detector = StallDetector(dict.fromkeys(SITES, 2))
    (problem,) = detector.update_problems(status, dict.fromkeys(SITES, Activity()), 0)
    assert "northmoor has been silent for 50 s" in problem.cause


@pytest.mark.parametrize(
    ("has_quorum", "expected_kinds"), [(True, ["silent_site", "silent_site"]), (False, ["no_quorum"])]
)
def test_two_silent_sites_are_reported(has_quorum, expected_kinds):
    ledger, detector = LedgerHarness((*SITES, LYRA, LYRA)), StallDetector(dict.fromkeys(SITES, 2))
    reports = {site: AgedReport(SiteReport(site, (1, 1)), 50.0) for site in SITES}
    capacity = Capacity(worker_count=2, slot_count=2, store_count=3)
    reports[LYRA] = AgedReport(SiteReport(LYRA, (1, 1), capacity=capacity), 0.0)
    status = build_status(ledger.machine.ledger, ledger.campaign, reports, LYRA, 0)
    status.stale, activities = not has_quorum, dict.fromkeys(SITES, Activity())
    assert detector.update_problems(status, activities, 0) == []
    assert [problem.kind for problem in detector.update_problems(status, activities, 10)] == expected_kinds


def test_jobs_that_are_revoked_and_redone_are_no_progress():
    time_s, cause = find_first_problem(lambda now: describe_done_jobs(now % 40 // 10), HOUR_S)
    assert time_s == 180 and "northmoor's results were revoked 4 times" in cause
