import heapq
import math
from random import Random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.control import ExcludeJobs, JobSet, UpdatePipeline
from skyledger.protocol.work import DurationSample, HeldLease
from skyledger.registry.scheduling.stragglers import find_overdue_leases
from tests.ledger.fixtures import I0, NORTHMOOR, PIPELINE, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph, decode_jobs
from tests.registry.test_failures import commit_action
from tests.registry.test_time_limits import leave_one_job


def build_site(interior_jobs=1000):
    graph = build_strip_graph(2, interior_jobs)
    return SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))


def report_running_jobs(site, worker, lease, running_count, now, **fields):
    queued, empty = decode_jobs(lease)[running_count:].serialize(), BitMap().serialize()
    held = HeldLease(lease.lease_id, lease.block, 1, lease.jobs, empty, now, queued_jobs=queued, **fields)
    site.scheduler.update_leases(site.leases.workers[worker], [held], now)
    site.polled_at = now


def test_queued_jobs_are_recalled_and_only_running_ones_are_copied():
    site = build_site()
    site.scheduler.durations.add_sample(DurationSample(I0, 0.001, 100_000))
    lease = site.poll_work("a", 2)[0]
    report_running_jobs(site, "a", lease, 2, now=0.5)
    assert site.scheduler.list_recalled_leases(site.leases.workers["a"], 0.5) == ()
    report_running_jobs(site, "a", lease, 2, now=5.0)
    assert site.scheduler.list_recalled_leases(site.leases.workers["a"], 5.0) == (lease.lease_id,)
    assert site.detect_stragglers()
    (copy,) = [item for item in site.poll_work("b", 8, now=5.0) if item.attempt > 1]
    assert decode_jobs(copy) == decode_jobs(lease)[:2]


def start_late_copy():
    """Return a site of two slots with a job that started at 0 s, and its copy that started at 20 s."""
    site = build_site()
    site.observe_duration(I0, 1.0)
    (original,) = site.poll_work("a", 1)[:1]
    original = replace(original, jobs=decode_jobs(original)[:1].serialize())
    site.poll_work("a", 1, [original], now=20.0)
    assert site.detect_stragglers()
    (copy,) = site.poll_work("b", 1, now=20.0)
    assert (copy.jobs, copy.attempt) == (original.jobs, 2)
    return site, original, copy


def test_late_copy_yields_a_small_sites_slot_to_waiting_jobs():
    site, original, copy = start_late_copy()
    for now, expected_ids in [(22.0, []), (30.0, [copy.lease_id])]:
        site.poll_work("b", 1, [copy], now=now)
        assert site.scheduler.cancel_leases(site.leases.workers["b"], now) == expected_ids
    assert site.scheduler.cancel_leases(site.leases.workers["a"], 30.0) == []
    site.poll_work("b", 0, now=31.0)
    # The copy's 10 slot-seconds are 5% of two slots for 100 s.
    for now, has_straggler in [(119.0, False), (121.0, True)]:
        site.poll_work("a", 1, [original], now=now)
        assert site.detect_stragglers() == has_straggler


def test_late_copy_continues_without_its_original():
    site, _, copy = start_late_copy()
    site.scheduler.remove_worker(site.leases.workers["a"], 25.0)
    site.poll_work("b", 1, [copy], now=30.0)
    assert site.scheduler.cancel_leases(site.leases.workers["b"], 30.0) == []


def test_job_that_started_late_is_no_straggler():
    site = build_site()
    site.observe_duration(I0, 4.0)
    (lease,) = site.poll_work("a", 1)
    report_running_jobs(site, "a", lease, 1, now=60.0, last_start_s=58.0)
    assert not site.detect_stragglers()
    report_running_jobs(site, "a", lease, 1, now=80.0, last_start_s=58.0)
    assert site.detect_stragglers()


def test_last_job_of_equal_ones_is_no_straggler_because_of_jitter():
    site = build_site()
    (lease,) = site.poll_work("a", 1)
    site.poll_work("a", 1, [lease], samples=[DurationSample(I0, 40.0, 188)])
    report_running_jobs(site, "a", lease, 1, now=44.0)
    assert not list_overdue_leases(site, 44.0) and list_overdue_leases(site, 52.0)


def list_overdue_leases(site, now):
    workers, estimate_duration = site.leases.workers.values(), site.scheduler.estimate_duration
    return list(find_overdue_leases(site.leases, workers, estimate_duration, now, is_busy=False))


def test_no_job_is_queued_behind_late_jobs():
    site = build_site()
    held = site.poll_work("a", 4)
    site.observe_duration(I0, 0.001)
    assert site.poll_work("a", 4, held, now=2.0) == []


def test_first_results_of_a_stage_do_not_make_the_other_jobs_stragglers():
    site = build_site()
    held = site.poll_work("a", 100)
    site.poll_work("a", 100, held, now=5.0, samples=[DurationSample(I0, 0.001, 5)])
    assert not site.detect_stragglers()


def test_lognormal_jobs_get_few_copies_from_the_first_wave_on():
    site, random, worker_count = build_site(interior_jobs=10_000), Random(0), 500
    events, attempts = [(0.0, f"worker-{index}", []) for index in range(worker_count)], []
    heapq.heapify(events)
    while len(attempts) < 3 * worker_count:
        now, worker, samples = heapq.heappop(events)
        (lease,) = site.poll_work(worker, 1, now=now, samples=samples)
        site.poll_work(worker, 1, [lease], now=now)
        attempts.append(lease.attempt)
        duration_s = random.lognormvariate(math.log(40), 0.4)
        heapq.heappush(events, (now + duration_s, worker, [DurationSample(lease.block, duration_s, 1)]))
        if len(attempts) % 20 == 0:
            site.detect_stragglers()
    assert attempts.count(1) > 0.995 * len(attempts)


def list_cancelled_leases(site, lease, now):
    report_running_jobs(site, "a", lease, len(decode_jobs(lease)), now)
    return site.scheduler.cancel_leases(site.leases.workers["a"], now)


def test_late_lease_with_an_excluded_job_is_cancelled_and_its_other_jobs_run():
    site = build_site()
    lease = site.poll_work("a", 4)[0]
    site.observe_duration(I0, 10.0)
    assert list_cancelled_leases(site, lease, 1.0) == []
    commit_action(site, ExcludeJobs([JobSet(lease.block, decode_jobs(lease)[:1].serialize())]))
    assert list_cancelled_leases(site, lease, 2.0) == []
    assert list_cancelled_leases(site, lease, 30.0) == [lease.lease_id]
    jobs = [decode_jobs(item) for item in site.poll_work("a", 4, now=30.0) if not item.exclusion_reason]
    assert decode_jobs(lease) & BitMap.union(BitMap(), *jobs) == decode_jobs(lease)[1:]


@pytest.mark.parametrize("has_failover", [False, True])
def test_timeout_of_an_update_applies_to_earlier_leases(has_failover):
    site = build_site()
    lease = site.poll_work("a", 1)[0]
    commit_action(
        site, UpdatePipeline(replace(PIPELINE, version="2", image=replace(PIPELINE.image, timeout_s=5)))
    )
    if has_failover:
        site.elect_leader()
        site.poll_work("a", 1, [lease])
    assert list_cancelled_leases(site, lease, 4.0) == []
    assert list_cancelled_leases(site, lease, 6.0) == [lease.lease_id]
    lease = site.poll_work("a", 1, now=6.0)[0]
    assert list_cancelled_leases(site, lease, 60.0) == []  # Its worker applies the timeout.


def test_job_whose_copies_all_hang_is_copied_after_an_update():
    site = SiteHarness()
    leave_one_job(site)
    for index, name in enumerate("abcd"):
        (lease,) = site.poll_work(name, 1, now=1000.0 * index)
        site.observe_duration(lease.block, 1.0)
        site.poll_work(name, 1, [lease], now=1000.0 * (index + 1))
        assert site.detect_stragglers() == (name != "d")
    commit_action(site, UpdatePipeline(replace(PIPELINE, version="2")))
    assert site.detect_stragglers()


def test_job_is_copied_before_its_stage_has_a_success():
    site = SiteHarness()
    held = site.poll_work("a", 1000)
    site.poll_work("a", 1000, held, now=890.0)
    assert not site.detect_stragglers()
    site.poll_work("a", 1000, held, now=910.0)
    assert site.detect_stragglers()
    assert {lease.attempt for lease in site.poll_work("b", 1000, now=910.0)} == {2}
