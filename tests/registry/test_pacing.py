"""A large site with a long queue of short jobs polls less often, and holds jobs further ahead."""

import pytest

from skyledger.protocol.work import MIN_HOLD_S
from skyledger.registry.scheduling.pacing import Pace, choose_pace
from skyledger.worker.polling import MIN_POLL_INTERVAL_S
from tests.ledger.fixtures import NORTHMOOR, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph, decode_jobs

SHARD_COUNT = 4
JOB_S = 1e-3


@pytest.mark.parametrize(
    ("worker_count", "runnable_s", "mean_job_s"),
    [(16, 1000.0, JOB_S), (1000, 1.0, JOB_S), (1000, 1000.0, 0.2), (1000, 0.0, 0.0)],
    ids=["few workers", "short queue", "long jobs", "no duration"],
)
def test_polls_are_not_delayed(worker_count, runnable_s, mean_job_s):
    pace = choose_pace(worker_count, runnable_s, mean_job_s)
    assert (pace, pace.commit_interval_s) == (Pace(), 0.0)


def test_delayed_poll_precedes_the_next_heartbeat():
    assert 0 < choose_pace(10**6, 1e9, JOB_S).poll_delay_s < MIN_HOLD_S - MIN_POLL_INTERVAL_S


def test_worker_holds_more_jobs_than_it_finishes_during_the_poll_delay():
    graph = build_strip_graph(SHARD_COUNT, interior_jobs=1_000_000)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))
    site.observe_duration(SHARD_COUNT, JOB_S)

    def measure_lease_seconds(worker):
        return JOB_S * sum(len(decode_jobs(lease)) for lease in site.poll_work(worker, 1))

    held_s = min(measure_lease_seconds(f"worker-{index}") for index in range(100))
    site.scheduler.handle_tick(0.0, can_checkpoint=True)
    delay_s = site.scheduler.pace.poll_delay_s
    assert measure_lease_seconds("new") > held_s + delay_s > held_s
