"""The space for inputs follows the running jobs, not the leases."""

import asyncio
import errno
import os
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from random import Random

import pytest

from skyledger import BatchResult
from skyledger.protocol.files import FileKind
from skyledger.protocol.store import READ_RANGES
from skyledger.worker import spooling, staging
from tests.simulation.loop import run_simulation
from tests.worker.pipelines import concatenate_inputs, wrap_batch
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK

IMAGE_BYTES = 16384


def draw_image(job):
    return {"image": Random(f"{job.exposure_id} {job.detector}").randbytes(IMAGE_BYTES), "mask": b""}


def check_inputs(job):
    assert all(item.read("image") == draw_image(item)["image"] for item in job.inputs)
    outputs = concatenate_inputs(job)
    return outputs | {"coadd": sha256(outputs["coadd"]).digest()}


class SpoolDisk:
    """Measures the blocks of all spools at each write, and fails the write above `capacity_bytes`."""

    def __init__(self):
        self.capacity_bytes, self.peak_bytes = float("inf"), 0
        self._paths, self._write = {}, os.pwrite

    def measure_bytes(self):
        byte_count = 0
        for path, target in self._paths.items():
            with suppress(OSError):
                byte_count += 512 * path.stat().st_blocks * (path.readlink() == target)
        return byte_count

    def write(self, descriptor, data, offset):
        path = Path(f"/proc/self/fd/{descriptor}")
        self._paths[path] = path.readlink()
        self.peak_bytes = max(self.peak_bytes, byte_count := self.measure_bytes() + len(data))
        if byte_count > self.capacity_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return self._write(descriptor, data, offset)


@pytest.fixture
def disk(monkeypatch):
    disk = SpoolDisk()
    monkeypatch.setattr(staging, "MAX_MEMORY_BYTES", 0)
    monkeypatch.setattr(spooling.os, "pwrite", disk.write)
    return disk


@pytest.mark.slow
@pytest.mark.parametrize(("slot_count", "lease_count"), [(1, 1), (1, 7), (4, 3)])
def test_space_is_bounded_by_the_slots_and_they_stay_busy(create_site, disk, slot_count, lease_count):
    async def stack(job):
        job_sizes.append(IMAGE_BYTES * len(job.inputs))
        start_times.append(asyncio.get_running_loop().time())
        await asyncio.sleep(10)
        return check_inputs(job)

    async def run_leases():
        async with site.start_worker(slot_count):
            await site.run_block(IMAGE_BLOCK)
            for first_job in range(lease_count):
                site.grant_lease(PATCH_BLOCK, range(first_job, job_count, lease_count))
            await asyncio.sleep(10 * job_count + 5)
            assert disk.measure_bytes() == 0

    site, job_sizes, start_times = create_site(draw_image, stack), [], []
    job_count = site.plan.graph.patch_job_count
    run_simulation(run_leases())
    assert site.list_done_jobs(PATCH_BLOCK) == list(range(job_count))
    assert 0 < disk.peak_bytes <= (slot_count + 1) * max(job_sizes) < 189 * IMAGE_BYTES / 2
    assert start_times[-1] - start_times[0] < 10 * ((job_count - 1) // slot_count) + 0.1
    if lease_count == 1:
        assert sum(sum(read.sizes) for read in site.reads if read.file.kind is FileKind.INPUT) < sum(
            job_sizes
        )


def test_generator_can_read_the_inputs_of_jobs_that_it_yielded(create_site, disk):
    async def stack(batch):
        for index in range(len(batch)):
            await asyncio.sleep(0.1)
            check_inputs(batch[0])
            yield BatchResult(wrap_batch(check_inputs)([batch[index]]), indexes=[index])

    async def run_campaign():
        async with site.start_worker(8):
            await site.run_block(IMAGE_BLOCK)
            await site.run_block(PATCH_BLOCK)

    site = create_site(draw_image, stack, batch_stages=["patch"])
    run_simulation(run_campaign())
    assert disk.peak_bytes and not site.cancelled_slot_seconds


def test_directory_too_small_for_a_job_is_a_problem_and_spares_the_running_job(create_site, disk):
    async def stack(job):
        disk.capacity_bytes = 0
        await asyncio.sleep(1)
        return check_inputs(job)

    async def run_lease():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK, [0, 20, 40])
            await site.wait_until_idle()

    site = create_site(draw_image, stack)
    run_simulation(run_lease())
    assert site.list_done_jobs(PATCH_BLOCK) == [0, 20] and not site.failures
    assert "which is too small" in site.polls[-1].problem and "set TMPDIR" in site.polls[-1].problem


def test_reports_count_fetched_bytes_and_the_slots_that_waited(create_site):
    async def run_lease():
        async with site.start_worker(5):
            await site.run_block(IMAGE_BLOCK)
            await site.wait_until_idle()
            site.grant_lease(PATCH_BLOCK, [20, 21, 22])
            await site.wait_until_idle()

    async def call_slowly(target, method, request, **options):
        if method is READ_RANGES and request[0].file.kind is FileKind.INPUT:
            await asyncio.sleep(0.1)
        return await call(target, method, request, **options)

    site = create_site(draw_image)
    call, site.call = site.call, call_slowly
    run_simulation(run_lease())
    (usage,) = site.fetches
    assert usage.waiting_slot_seconds == pytest.approx(3 * 0.1, abs=0.03)
    assert usage.read_bytes == sum(sum(read.sizes) for read in site.reads if read.file.kind is FileKind.INPUT)
