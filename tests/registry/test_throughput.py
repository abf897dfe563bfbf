import pytest

from skyledger.protocol.work import DurationSample
from skyledger.registry.scheduling.durations import DurationModel
from skyledger.registry.scheduling.throughput import FULL_UTILIZATION, ThroughputMeter
from tests.ledger.fixtures import GRAPH, I0
from tests.registry.fixtures import SiteHarness

SLOT_COUNT = 100


class MeteredSite:
    def __init__(self, job_seconds):
        durations = DurationModel(GRAPH)
        durations.add_sample(DurationSample(I0, job_seconds, 1))
        self.meter, self.job_seconds, self.now = ThroughputMeter(durations), job_seconds, 0

    def run_jobs(self, duration_s, jobs_per_s, slot_count=SLOT_COUNT, is_backlogged=True):
        for _ in range(4 * duration_s):
            self.meter.add_sample(DurationSample(I0, self.job_seconds, jobs_per_s // 4))
            self.now += 0.25
            self.meter.advance_time(self.now, slot_count, is_backlogged=is_backlogged)


def test_speed_factor_follows_a_limit_other_than_the_slots():
    site = MeteredSite(job_seconds=0.001)
    site.run_jobs(5, jobs_per_s=20_000)
    assert site.meter.jobs_per_s == pytest.approx(20_000)
    assert site.meter.speed_factor == pytest.approx(0.2 / FULL_UTILIZATION)
    site.run_jobs(200, jobs_per_s=40_000)
    assert site.meter.speed_factor == pytest.approx(0.4 / FULL_UTILIZATION, rel=0.01)


def test_idle_time_and_new_workers_do_not_lower_the_speed_factor():
    site = MeteredSite(job_seconds=0.001)
    site.run_jobs(10, jobs_per_s=100_000)
    site.run_jobs(100, jobs_per_s=0, is_backlogged=False)
    site.run_jobs(2, jobs_per_s=500_000, slot_count=5 * SLOT_COUNT)
    assert site.meter.speed_factor == 1


def test_long_jobs_that_end_together_do_not_lower_the_speed_factor():
    site = MeteredSite(job_seconds=100)
    for _ in range(30):
        site.run_jobs(99, jobs_per_s=0)
        assert site.meter.speed_factor == 1
        site.run_jobs(1, jobs_per_s=SLOT_COUNT)


def test_limit_on_leased_jobs_grows_with_the_measured_rate(monkeypatch):
    monkeypatch.setattr("skyledger.registry.scheduling.queue.MIN_SURPLUS_JOBS", 50)
    site = SiteHarness()
    site.observe_duration(I0, 20e-6)
    assert site.poll_work("a", 1)
    assert site.poll_work("b", 1) == []
    site.scheduler.handle_tick(0.0, can_checkpoint=True)
    site.scheduler.throughput.add_sample(DurationSample(I0, 20e-6, 1000))
    assert site.poll_work("c", 1)
