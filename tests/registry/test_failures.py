import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.redaction import redact_credentials
from skyledger.protocol.control import AuditRecord, CommitAction, ExcludeJobs, RetryJobs, UpdatePipeline
from skyledger.protocol.jobs import encode_job_sets
from skyledger.protocol.work import DurationSample
from skyledger.registry.failure_queries import (
    describe_failed_jobs,
    list_failure_groups,
    list_failure_reports,
    list_policy_exclusions,
)
from skyledger.registry.failures import MAX_CAUSES, MAX_REPORTS_PER_CAUSE, OTHER_CAUSES, normalize_cause
from tests.ledger.fixtures import BORDER, CAMPAIGN, I0, I1, LYRA, NORTHMOOR, P0, P1, PIPELINE, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph, decode_jobs


def commit_action(site, action, reason="test"):
    record = AuditRecord(site.ledger.machine.ledger.sequence, LYRA, "operator", reason, action)
    assert not site.ledger.apply_command(LYRA, CommitAction(CAMPAIGN, record)).refusal
    site.copy_ledger()


def describe_leases(leases):
    return [(list(decode_jobs(lease)), lease.exclusion_reason or lease.attempt) for lease in leases]


def select_jobs(*jobs):
    return encode_job_sets({I1: BitMap(jobs)})


@pytest.mark.parametrize(
    ("first", "second", "is_same_cause"),
    [
        ("OSError: cannot open '/raw/a/x.fits'\ntrace", "OSError: cannot open '/raw/b/y.fits'", True),
        ("no WCS in s3://raw/a.fz: bad", "no WCS in c4d_1403_ooi_g.fits.fz: bad", True),
        ("seeing -1.5e-3 on R22_S11", "seeing 12 on R01_S00", True),
        ("flux 123456789.25 is high", "flux 1.5 is high", True),
        ("dataset 3fa85f64-5717-4562-b3fc-2c963f66afa6", "dataset deadbe1f", True),
        ("swarp exited with status 1", "swarp exited with status 139", False),
        ("KeyError: 'gain'", "KeyError: 'airmass'", False),
    ],
)
def test_causes_ignore_numbers_and_paths(first, second, is_same_cause):
    assert (normalize_cause(first) == normalize_cause(second)) == is_same_cause


@pytest.mark.parametrize(
    ("messages", "expected"),
    [
        (["bad gain 1", "bad gain 1"], "bad gain 1"),
        (["bad gain 1", "bad gain 2"], "bad gain <n>; for example: bad gain 2"),
        (["bad gain 1", *["bad gain 2"] * MAX_REPORTS_PER_CAUSE], "bad gain <n>; for example: bad gain 2"),
        (["bad gain"] * (MAX_REPORTS_PER_CAUSE + 1), "bad gain"),
    ],
)
def test_problem_attributes_a_message_to_all_jobs_only_if_they_share_it(messages, expected):
    site = SiteHarness(LedgerHarness(max_attempts=1, graph=build_strip_graph(2)))
    for job, message in enumerate(messages):
        site.fail_jobs(I1, [job], 1, message)
    (problem,) = describe_failed_jobs(site.campaign)[1]
    assert problem.cause.partition("): ")[2] == expected


@pytest.mark.parametrize("job_count", [2, MAX_REPORTS_PER_CAUSE + 1])
def test_policy_reason_is_not_normalized_before_a_worker_redacts_it(job_count):
    site = SiteHarness(LedgerHarness(max_attempts=1, graph=build_strip_graph(2)))
    for job in range(job_count):
        site.fail_jobs(I1, [job], 1, f"key AKIAZQTVKPLMXW3RTYBN cannot read image {job}")
    ((_, reason),) = list_policy_exclusions(site.campaign, {I1: BitMap([0, 1])})[I1]
    assert redact_credentials(reason) == "on_exhausted: failed 1 times: for example: key [redacted]"


def test_retry_gives_all_attempts_again_and_ignores_a_repeated_report():
    site = SiteHarness(LedgerHarness(max_attempts=2))
    for attempt in (1, 2):
        site.fail_jobs(I1, [0, 1], attempt)
    commit_action(site, RetryJobs(select_jobs(0)))
    site.fail_jobs(I1, [0, 1], 2)
    for attempt in (3, 4):
        assert describe_failed_jobs(site.campaign)[0] == 1
        assert describe_leases(site.poll_work("a", 1)) == [([0], attempt)]
        site.fail_jobs(I1, [0], attempt)
    assert describe_failed_jobs(site.campaign)[0] == 2


def test_exclusion_covers_running_and_exhausted_jobs_but_not_done_ones():
    site = SiteHarness(LedgerHarness(max_attempts=1))
    (running,) = site.poll_work("a", 1)
    site.complete_jobs(I1, [1])
    site.fail_jobs(I1, [2], 1)
    commit_action(site, ExcludeJobs(select_jobs(0, 1, 2, 3)), "trailed")
    assert describe_failed_jobs(site.campaign) == (0, [])
    for _ in range(2):  # The first reply is lost.
        assert describe_leases(site.poll_work("b", 1, problem="no module")) == [([0, 2, 3], "trailed")]
    site.complete_jobs(I1, [0, 2, 3], excluded_jobs=(0, 2, 3))
    assert site.scheduler.cancel_leases(site.leases.workers["a"], 0.0) == [running.lease_id]


def test_exclusion_holds_in_a_later_epoch_at_another_site():
    site = SiteHarness(site=LYRA)
    commit_action(site, ExcludeJobs(select_jobs(7)), "trailed")
    site.ledger.move_blocks(NORTHMOOR, LYRA, P0, P1, I0, I1, BORDER)
    site.copy_ledger()
    leases = [lease for lease in site.poll_work("a", 1000) if lease.block == I1 and 7 in decode_jobs(lease)]
    assert describe_leases(leases) == [([7], "trailed")]


def test_update_renews_attempts_and_refuses_the_previous_version():
    site = SiteHarness(LedgerHarness(max_attempts=1))
    site.fail_jobs(I1, [0], 1)
    commit_action(site, UpdatePipeline(replace(PIPELINE, version="2")))
    site.fail_jobs(I1, [1], 1, pipeline_version="1")
    assert site.poll_work("a", 2, pipeline_version="1") == []
    assert describe_leases(site.poll_work("b", 2, pipeline_version="2")) == [([0], 2), ([1], 1)]
    (refused,) = site.scheduler.list_refused_workers()
    assert (refused.workers, refused.problem) == (("a",), "has pipeline version 1; expected 2")


def run_failing_worker(site, name, times):
    attempt_count = 0
    for now in times:
        for lease in site.poll_work(name, 4, now=now):
            site.fail_jobs(lease.block, decode_jobs(lease), lease.attempt, worker=name)
            attempt_count += len(decode_jobs(lease))
    return attempt_count


def test_broken_worker_exhausts_no_job_and_recovers_after_a_success():
    site = SiteHarness(LedgerHarness(max_attempts=3))
    site.poll_work("healthy", 1)
    assert run_failing_worker(site, "broken", [index / 10 for index in range(1000)]) < 25
    assert describe_failed_jobs(site.campaign) == (0, [])
    assert [item.workers for item in site.scheduler.list_refused_workers()] == [("broken",)]
    leases = site.poll_work("broken", 4, now=100.0, samples=[DurationSample(I1, 1000.0, 1)])
    assert [(len(decode_jobs(lease)), lease.attempt) for lease in leases] == [(4, 1)]
    assert describe_leases(site.poll_work("healthy", 4, now=100.0)) == [([1, 2, 3, 4], 2)]


def test_jobs_that_fail_on_every_worker_are_exhausted():
    site = SiteHarness(LedgerHarness(max_attempts=3))
    for name in "ab" * 100:
        run_failing_worker(site, name, [0.0])
    assert describe_failed_jobs(site.campaign)[0] == 220


def test_failure_state_is_bounded_and_keeps_exact_counts_in_a_snapshot():
    graph = build_strip_graph(2)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph, max_attempts=1))
    for job in range(500):
        site.fail_jobs(I1, [job], 1, "x" * (job + 1))
    site.machine.restore(site.machine.take_snapshot())
    groups = site.campaign.state.failures.groups.values()
    assert len(groups) == MAX_CAUSES + 1
    assert max(len(group.reports) for group in groups) <= MAX_REPORTS_PER_CAUSE
    assert describe_failed_jobs(site.campaign)[0] == 500
    for job, is_substitute in ((499, False), (100, True)):
        (report,) = list_failure_reports(site.campaign, {I1: BitMap([job])})
        assert report.is_substitute == is_substitute
        assert report.failure.message == (OTHER_CAUSES if is_substitute else "x" * (job + 1))


def test_transient_failures_do_not_displace_the_report_of_an_exhausted_job():
    graph = build_strip_graph(2)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph, max_attempts=2))
    site.fail_jobs(I1, [0], 1, "an earlier cause")
    site.fail_jobs(I1, [0], 2)
    for job in range(1, 500):
        site.fail_jobs(I1, [job], 1)
        site.complete_jobs(I1, [job])
    (group,) = list_failure_groups(site.campaign, {})
    assert (group.cause, group.examples, group.retrying) == ("OSError: bad", ["job 0"], [])


def test_the_fourth_and_each_third_later_loss_use_one_attempt():
    site, attempts = SiteHarness(LedgerHarness(max_attempts=2)), []
    for index in range(7):
        (lease,) = site.poll_work(f"worker-{index}", 1)
        attempts.append(site.lose_worker(f"worker-{index}"))
    assert attempts == [[], [], [], [1], [], [], [2]]
    assert site.campaign.progress[lease.block].exhausted == decode_jobs(lease)


def test_worker_that_returns_after_each_timeout_uses_no_attempt():
    site = SiteHarness(LedgerHarness(max_attempts=1))
    held = site.poll_work("a", 1)
    for _ in range(10):
        assert site.lose_worker("a") == []
        assert site.poll_work("a", 1, held) == []
