"""A job goes to a worker that has time to finish it, at another site if necessary."""

import pytest
from msgspec.structs import replace

from skyledger.protocol.records import MoveReason
from skyledger.protocol.resources import Resources
from skyledger.protocol.work import DurationSample
from skyledger.registry.scheduling.leases import COHORT_S, SHORT_JOBS_PER_RANK
from tests.ledger.fixtures import BORDER, CAMPAIGN, I0, I1, LYRA, P1
from tests.registry import test_reassignment
from tests.registry.fixtures import SiteHarness
from tests.registry.test_dispatch import Leader


def poll_pilot(site, name, remaining_s, now=0.0, limit_s=1000):
    return site.poll_work(
        name, 1, now=now, resources=Resources(time_limit_s=limit_s), remaining_s=remaining_s
    )


def leave_one_job(site):
    for block in (I0, BORDER, I1):
        site.complete_jobs(block, range(block == I1, site.campaign.graph.job_counts[block]))


def run_until_limit(site, remaining_s, now):
    assert poll_pilot(site, "interrupted", remaining_s, now)
    site.scheduler.remove_worker(worker := site.leases.workers["interrupted"], now + remaining_s)
    site.leases.remove_worker(worker)


def test_a_worker_gets_no_job_that_is_expected_to_outlast_it():
    site = SiteHarness()
    site.observe_duration(I1, 300)
    assert not poll_pilot(site, "old", 290)
    assert poll_pilot(site, "young", 310)
    assert not poll_pilot(site, "short-lived", 200, limit_s=200)


def test_young_workers_try_jobs_whose_estimate_exceeds_every_limit():
    site = SiteHarness()
    site.observe_duration(I1, 1100)
    assert poll_pilot(site, "young", 900)
    assert not poll_pilot(site, "old", 400)


def test_an_interrupted_job_needs_more_time_and_finally_another_site():
    site = test_reassignment.ReassigningSite()
    leave_one_job(site)
    run_until_limit(site, 100, now=0)
    assert not poll_pilot(site, "old", 150, now=100)
    run_until_limit(site, 600, now=100)
    run_until_limit(site, 990, now=700)
    assert not poll_pilot(site, "new", 1000, now=2000)
    (problem,) = site.scheduler.find_oversized_jobs()
    assert "need time_limit_s = 1001; the largest has time_limit_s = 1000" in problem.cause
    assert site.observe_sites(2000) is site.observe_sites(2201) is None
    site.peer_worker_sizes = (Resources(),)
    command = site.observe_sites(2201)
    assert command.reason == MoveReason.STALL
    assert [(move.block, move.owner) for move in command.moves] == [(P1, LYRA), (I1, LYRA)]


def test_a_released_job_goes_to_the_youngest_idle_worker():
    leader = Leader()
    leave_one_job(leader.site)
    leader.machine.campaigns[CAMPAIGN].scheduler.queue.withhold_blocks(frozenset([I1]))
    assert leader.send_batch(*(leader.build_poll(name, 1) for name in ("old", "middle", "young"))) == {}
    leader.machine.campaigns[CAMPAIGN].scheduler.queue.withhold_blocks(frozenset())
    leader.machine.offer_work(0.0)
    assert list(leader.send_batch()) == ["young"]


@pytest.mark.parametrize(("joined_at", "expected_worker"), [(1.0, "fast"), (COHORT_S, "young")])
def test_a_released_job_goes_to_the_fastest_worker_of_the_youngest_cohort(joined_at, expected_worker):
    leader = Leader()
    leave_one_job(leader.site)
    queue = leader.machine.campaigns[CAMPAIGN].scheduler.queue
    queue.withhold_blocks(frozenset([I1]))
    poll, samples = leader.build_poll("fast", 1), (DurationSample(I0, 1e-4, SHORT_JOBS_PER_RANK),)
    assert leader.send_batch(replace(poll, request=replace(poll.request, samples=samples))) == {}
    assert leader.send_batch(leader.build_poll("young", 1), now=joined_at) == {}
    queue.withhold_blocks(frozenset())
    leader.machine.offer_work(joined_at)
    assert list(leader.send_batch(now=joined_at)) == [expected_worker]


def test_a_retry_does_not_wait_for_a_machine_whose_time_limit_is_too_short():
    site = SiteHarness()
    leave_one_job(site)
    site.observe_duration(I1, 300)
    assert site.poll_work("permanent", 1)
    site.fail_jobs(I1, [0], 1, worker="permanent")
    assert not poll_pilot(site, "short-lived", 200, limit_s=200)
    assert [lease.attempt for lease in site.poll_work("permanent", 1)] == [2]
