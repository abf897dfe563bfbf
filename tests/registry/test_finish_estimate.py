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
CAPACITY = Capacity(slot_count=SITE_SLOT_COUNT, can_work=True, image_seconds=60, patch_seconds=300)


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


@pytest.mark.parametrize(
    ("capacity", "problems"),
    [
        (Capacity(slot_count=1, can_work=True, image_seconds=60), []),
        (Capacity(image_seconds=60, patch_seconds=300), []),
        (CAPACITY, [Problem(ProblemKind.FAILED_JOBS, "a job failed", "retry it", is_blocking=True)]),
    ],
    ids=["unseen stage", "no slots", "blocking problem"],
)
def test_no_finish_is_estimated(capacity, problems):
    status = build_running_status()
    status.add_problems(problems)
    assert FinishEstimator().update_estimate(status, dict.fromkeys(SITES, capacity), 0) is None
