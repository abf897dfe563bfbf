"""The estimate against a queueing model with many more jobs than the simulation can run."""

import heapq
from random import Random

import numpy as np
import pytest

from skyledger.ledger.view import build_status
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import AgedReport, Capacity, SiteReport
from skyledger.registry.finish_estimate import FinishEstimator
from tests.ledger.fixtures import LYRA, SITES, LedgerHarness

SITE_SLOT_COUNT = 30
DURATIONS_S = {"image": 60, "patch": 300}
CAPACITY = Capacity(slot_count=SITE_SLOT_COUNT, can_work=True, job_seconds={"image": 60, "patch": 300})


def build_running_status():
    ledger, reports = LedgerHarness(), {site: AgedReport(SiteReport(site, (1, 1)), 0.0) for site in SITES}
    return build_status(ledger.machine.ledger, ledger.campaign, reports, LYRA, 0)


def compute_end_times(stages, utilization):
    random, free_times, end_times = Random(0), [0.0] * 3 * SITE_SLOT_COUNT, {"image": [], "patch": []}
    for stage in stages:
        end_times[stage].append(free_times[0] + DURATIONS_S[stage] * random.uniform(0.9, 1.1) / utilization)
        heapq.heapreplace(free_times, end_times[stage][-1])
    return {stage: np.sort(times) for stage, times in end_times.items()}


@pytest.mark.parametrize("utilization", [1.0, 0.7])
@pytest.mark.parametrize("shard_count", [1, 4, 100])
def test_remaining_time_is_within_a_fifth_until_the_last_jobs(shard_count, utilization):
    stages = (["image"] * (20_000 // shard_count) + ["patch"] * (2000 // shard_count)) * shard_count
    end_times, estimator = compute_end_times(stages, utilization), FinishEstimator()
    status, finish_s = build_running_status(), end_times["patch"][-1]
    for now in range(0, int(finish_s) - 3 * DURATIONS_S["patch"], 20):
        counts = {stage: len(times) - int(times.searchsorted(now)) for stage, times in end_times.items()}
        status.remaining_job_counts = counts
        remaining_s = estimator.update_estimate(status, dict.fromkeys(SITES, CAPACITY), now)
        if sum(counts.values()) <= 0.8 * len(stages):
            assert remaining_s == pytest.approx(finish_s - now, rel=0.2)


@pytest.mark.parametrize(("link_bytes_per_s", "has_estimate"), [(1000, True), (500, False)])
def test_estimate_needs_a_link_that_keeps_up_with_the_jobs(link_bytes_per_s, has_estimate):
    status, estimator = build_running_status(), FinishEstimator()
    status.total_job_count = 30_000
    for now in range(0, 10_000, 20):
        status.done_job_count = 3 * now // 2
        status.remaining_job_counts = {"image": status.total_job_count - status.done_job_count}
        backlog_bytes = 5000 + (1000 - link_bytes_per_s) * now
        counters = {"published_bytes": link_bytes_per_s * now, "backlog_bytes": backlog_bytes}
        status.sites[LYRA].inbound_links = {SITES[1]: counters}
        remaining_s = estimator.update_estimate(status, dict.fromkeys(SITES, CAPACITY), now)
    assert remaining_s == (pytest.approx(10_000, rel=0.2) if has_estimate else None)


def test_estimate_is_absent_once_no_job_ends():
    status, estimator = build_running_status(), FinishEstimator()
    assert estimator.update_estimate(status, dict.fromkeys(SITES, CAPACITY), 0)
    assert estimator.update_estimate(status, dict.fromkeys(SITES, CAPACITY), 1000) is None


@pytest.mark.parametrize(
    ("capacity", "problems"),
    [
        (Capacity(slot_count=1, can_work=True, job_seconds={"image": 60}), []),
        (Capacity(job_seconds={"image": 60, "patch": 300}), []),
        (CAPACITY, [Problem(ProblemKind.FAILED_JOBS, "a job failed", "retry it", is_blocking=True)]),
    ],
    ids=["unseen stage", "no slots", "blocking problem"],
)
def test_no_finish_is_estimated(capacity, problems):
    status = build_running_status()
    status.add_problems(problems)
    assert FinishEstimator().update_estimate(status, dict.fromkeys(SITES, capacity), 0) is None


def test_estimate_is_absent_while_acceptance_is_late_after_a_stale_report():
    status, estimator = build_running_status(), FinishEstimator()
    site = status.sites[SITES[1]]
    status.done_job_count = site.owned_job_count = site.acceptable_job_count = 10
    has_estimates = []
    for now, site.stale in [(0, True), (1, False), (40, False)]:
        has_estimates.append(bool(estimator.update_estimate(status, dict.fromkeys(SITES, CAPACITY), now)))
    assert has_estimates == [False, False, True]
