"""Jobs go only to workers that they fit, and small ones do not starve large ones."""

import pytest
from msgspec.structs import replace

from skyledger.protocol.resources import Resources
from skyledger.protocol.work import MemoryRequest
from skyledger.registry.scheduling.attribution import RETURN_EXPIRY_S
from tests.ledger import fixtures
from tests.ledger.fixtures import BORDER, I0, I1, P0
from tests.registry.fixtures import SiteHarness, decode_jobs

IMAGE, PATCH = Resources(0, 2048), Resources(0, 16384)


@pytest.fixture
def site(monkeypatch):
    image = replace(fixtures.PIPELINE.image, memory_gb=2, max_memory_gb=64)
    patch = replace(fixtures.PIPELINE.patch, memory_gb=16)
    monkeypatch.setattr(fixtures, "PIPELINE", replace(fixtures.PIPELINE, image=image, patch=patch))
    site = SiteHarness()
    for block in (I0, P0):
        site.observe_duration(block, 250.0)
    return site


def poll_work(site, name, memory_gb, held=()):
    return site.poll_work(name, 32, held, resources=Resources(32, 1024 * memory_gb))


def unblock_patches(site):
    site.seal_block(BORDER)
    site.seal_block(I1)  # The sweep starts with its shard.


def count_jobs(leases, resources):
    return sum(len(decode_jobs(lease)) for lease in leases if lease.resources == resources)


def test_small_worker_skips_large_jobs_and_a_large_one_fills_its_remainder(site):
    unblock_patches(site)
    leases = poll_work(site, "small", 8)
    assert (count_jobs(leases, PATCH), count_jobs(leases, IMAGE)) == (0, 4)
    (problem,) = site.scheduler.find_oversized_jobs()
    assert (
        "patch jobs that need memory_gb = 16; the largest has cores = 32 and memory_gb = 8" in problem.cause
    )
    leases = poll_work(site, "large", 40)
    assert (count_jobs(leases, PATCH), count_jobs(leases, IMAGE)) == (2, 4)
    assert not list(site.scheduler.find_oversized_jobs())


def test_room_for_a_small_job_goes_to_the_earlier_large_one(site):
    unblock_patches(site)
    (lease,) = poll_work(site, "a", 14)
    assert (lease.block, count_jobs([lease], IMAGE)) == (I0, 7)
    leases = poll_work(site, "a", 16, [lease])
    assert (count_jobs(leases, PATCH), count_jobs(leases, IMAGE)) == (1, 0)
    assert poll_work(site, "a", 16, [lease, *leases]) == []


def test_job_with_raised_memory_waits_for_a_larger_worker_and_survives_a_failover(site):
    (killed,) = poll_work(site, "small", 2)
    site.scheduler.record_memory_requests([MemoryRequest(killed.block, killed.jobs, 4096)])
    (other,) = poll_work(site, "small", 2)
    assert other.jobs != killed.jobs and other.resources == IMAGE
    (retry,) = poll_work(site, "large", 4)
    assert (retry.jobs, retry.attempt, retry.resources.memory_mib) == (killed.jobs, 1, 4096)
    site.elect_leader()
    assert poll_work(site, "large", 4, [retry]) == []
    assert [lease.resources for lease in poll_work(site, "large", 4)] == [retry.resources]


def test_job_that_is_given_back_twice_for_a_fault_is_deferred_and_a_problem_until_it_is_done():
    site, outcomes = SiteHarness(), []
    (lease,) = site.poll_work("a", 1)
    for _ in range(2):
        site.poll_work("a", 0, problem="TMPDIR is too small")
        (following,) = site.poll_work("a", 1)
        problems = list(site.scheduler.attributor.find_returned_jobs())
        outcomes.append((following.jobs == lease.jobs, len(problems)))
    assert outcomes == [(True, 0), (False, 1)] and "a: TMPDIR is too small" in problems[0].cause
    assert [item.jobs for item in site.poll_work("a", 1, now=RETURN_EXPIRY_S)] == [lease.jobs]
    site.poll_work("a", 0, now=RETURN_EXPIRY_S, problem="TMPDIR is too small")
    assert list(site.scheduler.attributor.find_returned_jobs())
    site.complete_jobs(lease.block, decode_jobs(lease))
    assert not list(site.scheduler.attributor.find_returned_jobs())


@pytest.mark.parametrize(
    ("input_bytes", "slot_count", "expected"), [(1000, 2, 2), (10**9, 2, 4), (10**9, 1, 2)]
)
def test_patch_jobs_with_large_inputs_are_leased_ahead_as_a_run(input_bytes, slot_count, expected):
    site = SiteHarness()
    for block in (I0, P0):
        site.observe_duration(block, 250.0)
    for block in (BORDER, I1):
        site.seal_block(block, input_bytes=input_bytes)
    (lease,) = site.poll_work("a", slot_count)
    assert list(decode_jobs(lease)) == list(range(expected))
    assert site.poll_work("a", slot_count, [lease]) == []
