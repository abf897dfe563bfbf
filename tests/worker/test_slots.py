"""Slots stay full, are never exceeded, and are freed by cancellation."""

import asyncio

import pytest

from skyledger import BatchResult
from skyledger.system.clock import get_time
from tests.simulation.loop import run_simulation
from tests.worker.pipelines import calibrate_image, wrap_batch
from tests.worker.site import IMAGE_BLOCK, wait_until


async def run_images(site, slot_count):
    async with site.start_worker(slot_count):
        await site.run_block(IMAGE_BLOCK)


def count_running(intervals, instant):
    return sum(start <= instant < stop for start, stop in intervals)


@pytest.mark.parametrize("is_generator", [False, True])
def test_sleeping_jobs_keep_every_slot_busy(create_site, is_generator):
    intervals = []

    async def calibrate(job):
        start = get_time()
        await asyncio.sleep(3 + job.detector / 100)
        intervals.append((start, get_time()))
        return calibrate_image(job)

    async def calibrate_batch(batch):
        start = get_time()
        for index in batch.detector.argsort():
            await asyncio.sleep(start + 3 + batch.detector[index] / 100 - get_time())
            intervals.append((start, get_time()))
            yield BatchResult({"image": [b"i"], "mask": [b""]}, indexes=[index])

    function = calibrate_batch if is_generator else calibrate
    site = create_site(function, batch_stages=["image"] * is_generator, exposure_count=3)
    run_simulation(run_images(site, 50))
    assert max(count_running(intervals, start) for start, _ in intervals) == 50
    busy_s = sum(max(0, min(stop, 40) - max(start, 1)) for start, stop in intervals)
    assert busy_s / (50 * 39) > 0.995


@pytest.mark.parametrize(("slot_count", "expected"), [(1, [189]), (3, [63, 63, 63])])
def test_batch_function_gets_one_call_per_slot(create_site, slot_count, expected):
    sizes = []

    def calibrate(batch):
        sizes.append(len(batch))
        return wrap_batch(calibrate_image)(batch)

    run_simulation(run_images(create_site(calibrate, batch_stages=["image"]), slot_count))
    assert sizes == expected


def test_urgent_lease_starts_before_queued_jobs(create_site):
    attempts = []

    async def calibrate(job):
        attempts.append(job.attempt)
        await asyncio.sleep(5)
        return calibrate_image(job)

    async def run_leases():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0, 1, 2])
            await wait_until(lambda: attempts)
            site.grant_lease(IMAGE_BLOCK, [3], attempt=2)
            await site.wait_until_idle()

    site = create_site(calibrate)
    run_simulation(run_leases())
    assert attempts == [1, 2, 1, 1]


def test_cancellation_frees_an_async_slot_and_keeps_finished_jobs(create_site):
    durations_s = iter([0.9, 10_000, 0.1])

    async def calibrate(job):
        await asyncio.sleep(next(durations_s))
        return calibrate_image(job)

    async def run_leases():
        async with site.start_worker(1):
            lease_id = site.grant_lease(IMAGE_BLOCK, [0, 1, 2])
            await asyncio.sleep(0.95)  # The first job is finished, and not yet reported.
            site.cancel_lease(lease_id)
            site.grant_lease(IMAGE_BLOCK, [9])
            await site.wait_until_idle()

    site = create_site(calibrate)
    run_simulation(run_leases())
    assert site.list_done_jobs() == [0, 9]
    assert not site.failures
    assert site.cancelled_slot_seconds > 0
