"""Polls and reports: pacing, retries and back-pressure."""

import asyncio

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.net.rpc import ErrorCode
from skyledger.protocol.spool import SPOOL_ROWS
from skyledger.protocol.store import PUT_PIECES, FileState
from skyledger.protocol.work import MAX_COMPLETION_JOBS, POLL_WORK, REPORT_WORK
from skyledger.system.clock import get_time
from skyledger.worker import outbox
from tests.simulation.loop import run_simulation
from tests.worker.pipelines import calibrate_image
from tests.worker.site import IMAGE_BLOCK, wait_until


def create_sleeping_function(duration_s, started_jobs):
    async def calibrate(job):
        started_jobs.append(job)
        await asyncio.sleep(duration_s)
        return calibrate_image(job)

    return calibrate


def test_jobs_are_flushed_every_second_and_at_once_at_the_end_of_the_block(create_site):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, range(10))
            await wait_until(lambda: len(site.list_done_jobs()) == 10)
            return get_time()

    site = create_site(create_sleeping_function(0.3, []))
    assert run_simulation(run_lease()) < 3.2
    assert [len(BitMap.deserialize(item.jobs)) for item in site.completions] == [4, 4, 2]
    assert sum(item.slot_seconds for item in site.completions) == pytest.approx(3)


@pytest.mark.parametrize(("duration_s", "expected_poll_count"), [(100, 10), (0.06, 100)])
def test_poll_rate_follows_progress(create_site, duration_s, expected_poll_count):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK)
            await asyncio.sleep(0.5)
            site.polls.clear()
            await asyncio.sleep(10)

    site = create_site(create_sleeping_function(duration_s, []))
    run_simulation(run_lease())
    assert len(site.polls) == pytest.approx(expected_poll_count, rel=0.05)
    durations_s = [
        sample.slot_seconds for poll in site.polls for sample in poll.samples for _ in range(sample.job_count)
    ]
    assert sum(durations_s) == pytest.approx(10 // duration_s * duration_s, abs=0.2)


def test_large_lease_is_split_into_bounded_completions(create_site):
    async def run_lease():
        async with site.start_worker(2):
            return await site.run_block(IMAGE_BLOCK)

    site = create_site(exposure_count=100)
    site.pipeline = replace(site.pipeline, image=replace(site.pipeline.image, shares_module_state=True))
    assert run_simulation(run_lease()).num_rows == 18_900 > MAX_COMPLETION_JOBS
    assert len(site.completions) == 2


def test_job_that_is_leased_twice_appears_once_in_a_completion(create_site):
    async def run_leases():
        async with site.start_worker(4):
            site.grant_lease(IMAGE_BLOCK, [0, 1])
            site.grant_lease(IMAGE_BLOCK, [1, 2], attempt=2)
            await site.wait_until_idle()

    site = create_site()
    run_simulation(run_leases())
    assert site.list_done_jobs() == [0, 1, 2]


def test_jobs_continue_through_a_registry_outage_and_stay_listed_until_reported(create_site):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0, 1, 2])
            await asyncio.sleep(1)
            site.errors = {POLL_WORK.name: ErrorCode.UNREACHABLE, REPORT_WORK.name: ErrorCode.NOT_LEADER}
            await asyncio.sleep(49)
            del site.errors[POLL_WORK.name]
            await asyncio.sleep(1)
            (held,) = site.polls[-1].leases
            site.errors.clear()
            await site.wait_until_idle()
            return held

    started_jobs = []
    site = create_site(create_sleeping_function(20, started_jobs))
    held = run_simulation(run_lease())
    assert list(BitMap.deserialize(held.unreported_jobs)) == [0, 1]
    assert list(BitMap.deserialize(held.unfinished_jobs)) == [2]
    assert held.age_s == pytest.approx(50, abs=1)
    assert site.list_done_jobs() == [0, 1, 2]
    assert len(started_jobs) == 3


def test_large_rows_are_sent_once_although_their_report_is_repeated(create_site, monkeypatch):
    monkeypatch.setattr("skyledger.worker.row_replication.MAX_LOGGED_ROW_BYTES", 0)

    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await asyncio.sleep(1)
            site.errors = {method.name: ErrorCode.NOT_LEADER for method in (POLL_WORK, REPORT_WORK)}
            await asyncio.sleep(10)
            site.errors.clear()
            await site.wait_until_idle()

    site = create_site(create_sleeping_function(5, []))
    run_simulation(run_lease())
    assert site.list_done_jobs() == [0]
    assert site.call_counts[REPORT_WORK.name] > 2 == site.call_counts[SPOOL_ROWS.name]


def test_full_stores_pause_the_worker_and_lose_nothing(create_site, monkeypatch):
    async def run_lease():
        async with site.start_worker(1):
            site.errors[PUT_PIECES.name] = ErrorCode.UNAVAILABLE
            site.grant_lease(IMAGE_BLOCK)
            await asyncio.sleep(100)
            assert 10 < len(started_jobs) < 25
            assert not site.completions
            site.errors.clear()
            await site.wait_until_idle()

    monkeypatch.setattr(outbox, "MAX_UNREPORTED_BYTES", 5000)
    started_jobs = []
    site = create_site(create_sleeping_function(0.1, started_jobs))
    run_simulation(run_lease())
    assert site.list_done_jobs() == list(range(189))
    assert len(started_jobs) == 189


def test_results_that_a_store_refuses_as_revoked_are_dropped(create_site):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK)
            await site.wait_until_idle()

    site = create_site()
    site.put_state = FileState.REFUSED
    run_simulation(run_lease())
    assert not site.completions and not site.failures


def test_worker_follows_the_next_campaign(create_site):
    async def run_campaigns():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK)
            await asyncio.sleep(1)
            site.start_campaign("next")
            site.grant_lease(IMAGE_BLOCK, [7])
            await wait_until(lambda: site.completions)

    site = create_site(create_sleeping_function(20, []))
    run_simulation(run_campaigns())
    assert [item.campaign for item in site.completions] == ["next"]
    assert site.list_done_jobs() == [7]


@pytest.mark.parametrize(("drain_at_s", "expected_job_counts"), [(None, [10, 2]), (104.5, [5, 1])])
def test_worker_with_many_slots_gathers_results_unless_it_drains(
    create_site, drain_at_s, expected_job_counts
):
    async def calibrate(job):
        started_jobs.append(job)
        await asyncio.sleep(99 + 1.05 * len(started_jobs))
        return calibrate_image(job)

    async def run_lease():
        async with site.start_worker(12, drain=(drain := asyncio.Event())):
            site.grant_lease(IMAGE_BLOCK, range(12))
            if drain_at_s:
                asyncio.get_running_loop().call_later(drain_at_s, drain.set)
            await wait_until(lambda: len(site.list_done_jobs()) == 12)

    site, started_jobs = create_site(calibrate), []
    run_simulation(run_lease())
    assert [len(BitMap.deserialize(item.jobs)) for item in site.completions[:2]] == expected_job_counts
