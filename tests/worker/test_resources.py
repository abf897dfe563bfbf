"""A worker's cores and memory limit its jobs."""

import asyncio

import pytest
import uvloop
from pyroaring import BitMap

from skyledger.protocol.resources import Resources
from skyledger.system.clock import get_time
from skyledger.worker.processes import runner
from tests.simulation.loop import run_simulation
from tests.worker.pipelines import calibrate_image
from tests.worker.site import IMAGE_BLOCK, PIPELINE_MODULE, list_detectors

SOURCE = """
import os, time

def image(job):
    if job.detector == 1:
        data = b"x" * (150 << 20)
        time.sleep(60 if int(os.environ["SKYLEDGER_MEMORY_MIB"]) < 150 else 0.2)
    return {"image": os.environ["OMP_NUM_THREADS"].encode(), "mask": b""}

def patch(job): ...
"""
# The three small jobs end only together, when they exceed one job's limit.
ASYNC_SOURCE = """
import asyncio
BARRIER = asyncio.Barrier(3)

async def return_image(job):
    data = b"x" * ((400 if job.detector == 1 else 50) << 20)
    await (asyncio.sleep(10) if job.detector == 1 else BARRIER.wait())
    await asyncio.sleep(0.2)
    return {"image": b"", "mask": b""}

async def yield_images(batch):
    await asyncio.gather(*map(return_image, batch))
    yield dict.fromkeys(["image", "mask"], [b""] * len(batch))

def patch(job): ...
"""
# Each of two processes is below the limit.
ALLOCATION = '"$0" -c \'import time; data = b"x" * (60 << 20); time.sleep(60)\''
COMMAND = {"function": None, "command": ("sh", "-c", f"{ALLOCATION} & {ALLOCATION}", "{python}")}


def run_leases(site, worker_mib, leases):
    async def run_worker():
        async with site.start_worker(1, resources=Resources(4, worker_mib)):
            for jobs, resources in leases:
                site.grant_lease(IMAGE_BLOCK, jobs, resources=resources)
            await site.wait_until_idle()

    uvloop.run(run_worker())


@pytest.mark.parametrize(
    ("large", "expected"),
    [
        (Resources(4, 0), [0, 0, 10, 20, 30, 30]),  # The last two would delay a large job.
        (Resources(0, 1000), [0, 0, 0, 10, 10, 10]),  # One slot is kept for the second large job.
    ],
)
def test_jobs_start_when_they_fit_and_do_not_delay_earlier_ones(create_site, large, expected):
    async def calibrate(job):
        start_times[job.detector] = round(get_time(), -1)
        await asyncio.sleep(10)
        return calibrate_image(job)

    async def run_worker():
        async with site.start_worker(4, resources=Resources(4, 1000)):
            for start, resources in ((0, Resources()), (2, large), (4, Resources())):
                site.grant_lease(IMAGE_BLOCK, [start, start + 1], resources=resources)
            await site.wait_until_idle()

    site, start_times = create_site(calibrate), {}
    run_simulation(run_worker())
    assert [start_times[detector] for detector in list_detectors(site)[:6]] == expected


@pytest.mark.slow
@pytest.mark.parametrize("keys", [{}, COMMAND], ids=["function", "command"])
def test_job_above_its_limit_asks_for_more_memory_and_fails_at_the_maximum(install_pipeline, keys):
    site = install_pipeline(SOURCE, image=keys | {"max_memory_gb": 100 / 1024})
    job = list_detectors(site).index(1)
    run_leases(site, 1000, [([job], Resources(0, memory_mib)) for memory_mib in (40, 80, 100)])
    requests = [item for poll in site.polls for item in poll.memory_requests]
    assert [(*BitMap.deserialize(item.jobs), item.memory_mib) for item in requests] == [(job, 80), (job, 100)]
    (failure,) = site.failures
    assert "exceeded its memory limit of 0.1 GB" in failure.message


@pytest.mark.slow
def test_job_gets_its_threads_and_its_usage_is_recorded(install_pipeline):
    site = install_pipeline(SOURCE, image={"cores": 3})
    job = list_detectors(site).index(1)
    run_leases(site, 1000, [(jobs, Resources(3, 500)) for jobs in ({job}, set(range(189)) - {job})])
    rows = site.seal_block(IMAGE_BLOCK).to_pylist()
    large = rows.pop(job)
    assert large["duration_s"] >= 0.2 > min(row["duration_s"] for row in rows)
    assert all(130 < large["peak_memory_mib"] - row["peak_memory_mib"] < 170 for row in rows)
    assert set(site.read_outputs(IMAGE_BLOCK, "image")) == {b"3"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("key", "name"),
    [("batch_function", "yield_images"), ("function", "return_image")],
    ids=["generator", "shared"],
)
def test_jobs_of_one_process_have_the_sum_of_their_limits(install_pipeline, monkeypatch, key, name):
    async def run_lease():
        async with site.start_worker(3, resources=Resources(4, 1000)):
            for detectors in ([2, 3, 4], [1]):
                jobs = map(list_detectors(site).index, detectors)
                site.grant_lease(IMAGE_BLOCK, jobs, resources=Resources(0, 100))
                await site.wait_until_idle()

    monkeypatch.setattr(runner, "MAX_UNSHARED_SLOTS", 1)
    keys = {"function": None, key: f"{PIPELINE_MODULE}:{name}", "max_memory_gb": 100 / 1024}
    site = install_pipeline(ASYNC_SOURCE, image=keys | {"shares_module_state": key == "function"})
    uvloop.run(run_lease())
    (failure,) = site.failures
    assert len(site.list_done_jobs()) == 3 and "exceeded its memory limit of 0.1 GB" in failure.message
