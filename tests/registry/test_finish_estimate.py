"""The estimate against queueing models with many more jobs than the simulation can run."""

import heapq
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from skyledger.ledger.view import build_status
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import AgedReport, Capacity, JobBytes, SiteReport
from skyledger.registry.finish_estimate import FinishEstimator
from tests.ledger.fixtures import (
    BORDER,
    CAMPAIGN,
    GRAPH,
    I0,
    I1,
    LYRA,
    NORTHMOOR,
    P0,
    P1,
    SITES,
    WESTHAVEN,
    LedgerHarness,
)

SITE_SLOT_COUNT = 30
DURATIONS_S = {"image": 60, "patch": 300}
CAPACITY = Capacity(
    slot_count=SITE_SLOT_COUNT,
    store_count=2,
    can_work=True,
    job_seconds={"image": 60, "patch": 300},
    job_bytes={"image": JobBytes(0, 1000), "patch": JobBytes(1000, 0)},
)
FAST_BYTES_PER_S = 10**9


class EstimateHarness:
    def __init__(self, ledger=None, capacity=CAPACITY):
        self.ledger = ledger or LedgerHarness()
        self.estimator = FinishEstimator(self.ledger.campaign)
        self.reports = {
            site: SiteReport(site, (1, 1), campaign=CAMPAIGN, capacity=capacity) for site in SITES
        }

    def update_reports(self, *sites, **fields):
        for site in sites or SITES:
            self.reports[site] = replace(self.reports[site], **fields)

    def prove_fast_links(self):
        for now in (-2, -1):
            counters = {"published_bytes": (now + 2) * FAST_BYTES_PER_S}
            for site in SITES:
                self.update_reports(site, inbound_links={peer: counters for peer in SITES if peer != site})
            self.get_status(now)
        return self

    def get_status(self, now, job_counts=None, stale_site=None, problems=(), age_s=0.0):
        reports = {
            site: AgedReport(item, 5.0 if site == stale_site else age_s)
            for site, item in self.reports.items()
        }
        status = build_status(self.ledger.machine.ledger, self.ledger.campaign, reports, LYRA, 0)
        status.remaining_job_counts = job_counts or status.remaining_job_counts
        status.add_problems(problems)
        self.estimator.add_estimate(status, reports, now)
        assert (status.remaining_s is None) != (status.min_remaining_s is None)
        return status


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
    end_times, harness = compute_end_times(stages, utilization), EstimateHarness().prove_fast_links()
    finish_s = end_times["patch"][-1]
    for now in range(0, int(finish_s) - 3 * DURATIONS_S["patch"], 20):
        counts = {stage: len(times) - int(times.searchsorted(now)) for stage, times in end_times.items()}
        status = harness.get_status(now, counts)
        if sum(counts.values()) <= 0.8 * len(stages):
            assert status.remaining_s == pytest.approx(finish_s - now, rel=0.2)


def build_last_job(published_bytes):
    """Only one patch job of Northmoor remains, and no output has crossed a link."""
    capacity = replace(
        CAPACITY,
        job_seconds={"image": 0.1, "patch": 0.5},
        job_bytes={"image": JobBytes(0, 0), "patch": JobBytes(published_bytes, 0)},
    )
    harness = EstimateHarness(capacity=capacity)
    done_counts = {P0: 4, P1: 3, I0: 100, I1: 100, BORDER: 20}
    harness.update_reports(NORTHMOOR, done_blocks=tuple((block, 1, n) for block, n in done_counts.items()))
    return harness


def test_bound_has_the_transfers_that_have_not_started_on_a_capped_link():
    harness = build_last_job(published_bytes=2_000_000)
    harness.update_reports(link_mbit_s=dict.fromkeys(SITES, 1.0))
    status = harness.get_status(0)
    # The last block's four outputs cross one link, at 125 kB/s.
    assert status.min_remaining_s == pytest.approx(64, abs=1)
    assert status.finish_limit == "the links from northmoor"


def test_time_needs_a_link_that_has_proven_its_rate():
    status = build_last_job(published_bytes=2_000_000).get_status(0)
    assert (status.remaining_s, status.finish_limit) == (
        None,
        "the unmeasured rate of the links from northmoor",
    )
    assert build_last_job(published_bytes=2_000_000).prove_fast_links().get_status(0).remaining_s < 1


@pytest.mark.parametrize(
    ("link_bytes_per_s", "expected_s", "expected_limit"),
    [(100_000, 10_000, "90 slots"), (10_000, 35_000, "the link from northmoor to lyra")],
)
def test_time_is_that_of_the_slots_or_of_a_saturated_link(link_bytes_per_s, expected_s, expected_limit):
    """Lyra reads 30,000 images of 15 kB, half of which Northmoor has done after 10,000 s."""
    graph = replace(GRAPH, job_counts=[1, 1, 1, 1, 30_000])
    sizes = {"image": JobBytes(0, 15_000), "patch": JobBytes(0, 0)}
    ledger = LedgerHarness([LYRA] * 4 + [NORTHMOOR], graph)
    harness = EstimateHarness(ledger, replace(CAPACITY, job_bytes=sizes)).prove_fast_links()
    for now in range(0, 10_001, 20):
        done_count = 3 * now // 2
        received_bytes = min(link_bytes_per_s * now, 15_000 * done_count)
        counters = {
            "input_bytes": FAST_BYTES_PER_S + received_bytes,
            "backlog_bytes": 15_000 * done_count - received_bytes,
        }
        harness.update_reports(NORTHMOOR, done_blocks=((BORDER, 1, done_count),))
        harness.update_reports(
            LYRA, inbound_links=harness.reports[LYRA].inbound_links | {NORTHMOOR: counters}
        )
        status = harness.get_status(now)
    assert (status.remaining_s or status.min_remaining_s) == pytest.approx(expected_s, rel=0.2)
    assert status.finish_limit == expected_limit


def test_only_a_bound_remains_once_no_job_ends():
    harness = EstimateHarness().prove_fast_links()
    assert harness.get_status(0).remaining_s
    assert harness.get_status(1000).finish_limit == "jobs that are overdue or waiting"


@pytest.mark.parametrize(
    ("changes", "problems", "expected_limit"),
    [
        ({"job_seconds": {"image": 60}}, [], "the unmeasured stage patch"),
        ({"job_bytes": {"patch": JobBytes(1, 0)}}, [], "the unmeasured stage image"),
        ({"slot_count": 0, "can_work": False}, [], "site northmoor, which cannot work"),
        (
            {},
            [Problem(ProblemKind.FAILED_JOBS, "failed", "retry it", is_blocking=True)],
            "a critical problem",
        ),
    ],
)
def test_bound_names_what_is_unknown(changes, problems, expected_limit):
    harness = EstimateHarness(capacity=replace(CAPACITY, **changes)).prove_fast_links()
    status = harness.get_status(0, problems=problems)
    assert (status.remaining_s, status.finish_limit) == (None, expected_limit)


@pytest.mark.parametrize(
    ("received_bytes", "backlog_bytes", "age_s"),
    [(1_000, 60_000, 0), (1_000_000, 2_050_000, 1.95)],
    ids=["partly received chunks", "old report"],
)
def test_bound_omits_a_backlog_that_may_have_arrived(received_bytes, backlog_bytes, age_s):
    harness = build_last_job(published_bytes=2_000_000)
    done_counts = {P0: 4, P1: 4, I0: 100, I1: 100, BORDER: 20}
    harness.update_reports(NORTHMOOR, done_blocks=tuple((block, 1, n) for block, n in done_counts.items()))
    for now in range(20):
        counters = {"published_bytes": received_bytes * now, "backlog_bytes": backlog_bytes}
        harness.update_reports(LYRA, WESTHAVEN, inbound_links={NORTHMOOR: counters})
        harness.get_status(now)
    problems = [Problem(ProblemKind.FAILED_JOBS, "failed", "retry it", is_blocking=True)]
    assert harness.get_status(now + age_s, problems=problems, age_s=age_s).min_remaining_s == 0


def test_stale_report_keeps_the_rate_of_a_saturated_link():
    harness = build_last_job(published_bytes=2_000_000)
    for now in range(20):
        counters = {"published_bytes": 10_000 * now, "backlog_bytes": 7_000_000 - 10_000 * now}
        harness.update_reports(LYRA, WESTHAVEN, inbound_links={NORTHMOOR: counters})
        status = harness.get_status(now, stale_site=NORTHMOOR if now == 18 else None)
        assert (status.remaining_s or 800) == pytest.approx(800, rel=0.2)
    assert status.remaining_s
