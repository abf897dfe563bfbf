"""Functions in leases whose jobs were lost with earlier workers."""

import os
from pathlib import Path

import pytest
import uvloop

from skyledger.protocol.work import LOSSES_TO_ISOLATE_LEASE, LOSSES_TO_ISOLATE_WORKER
from skyledger.worker.processes import channel, functions
from skyledger.worker.processes.channel import encode_message
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE, list_detectors, wait_until
from tests.worker.test_inputs import compute_expected_inputs, join_images

FUNCTIONS = """
import asyncio, ctypes, os
from tests.worker.pipelines import calibrate_image, concatenate_inputs as patch
from tests.worker.pipelines import wrap_async, wrap_batch, wrap_generator

def image(job):
    if job.detector == 1:
        assert os.getpid() != int(os.environ["WORKER_PID"])
        ctypes.string_at(0)
    return calibrate_image(job)

image_batch, image_generator = wrap_batch(image), wrap_generator(image)
image_async, image_async_batch = wrap_async(image), wrap_async(image_batch)
running_count = 0

async def record_process(job):
    global running_count
    running_count += 1
    with open("calls", "a") as file:
        print(job.detector, os.getpid(), running_count, file=file)
    await asyncio.sleep(1000 if job.detector == 50 else 0.06)
    running_count -= 1
    return calibrate_image(job)

async def wait_for_resume(job):
    open("started", "w").close()
    while not os.path.exists("resume"):
        await asyncio.sleep(0.01)
    return patch(job)
"""


@pytest.fixture
def recording_site(install_pipeline, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return install_pipeline(FUNCTIONS, image={"function": f"{PIPELINE_MODULE}:record_process"})


def grant_detectors(site, detectors, loss_count):
    return site.grant_lease(IMAGE_BLOCK, map(list_detectors(site).index, detectors), loss_count=loss_count)


def read_calls():
    """Return the detector, the process id and that process's number of running jobs, for each call."""
    return [tuple(map(int, line.split())) for line in Path("calls").read_text().splitlines()]


@pytest.mark.parametrize(
    ("key", "name"),
    [
        ("function", "image"),
        ("function", "image_async"),
        ("batch_function", "image_batch"),
        ("batch_function", "image_async_batch"),
        ("batch_function", "image_generator"),
    ],
)
def test_crash_fails_only_its_own_job(install_pipeline, monkeypatch, key, name):
    async def run_lease():
        async with site.start_worker(8):
            grant_detectors(site, range(40), LOSSES_TO_ISOLATE_LEASE)
            await site.wait_until_idle()

    monkeypatch.setenv("WORKER_PID", str(os.getpid()))
    keys = {"function": None} | {key: f"{PIPELINE_MODULE}:{name}"}
    site = install_pipeline(FUNCTIONS, image=keys)
    uvloop.run(run_lease())
    detectors = list_detectors(site)
    ((failed_job, message),) = site.get_failure_messages().items()
    assert detectors[failed_job] == 1 and "killed by signal 11" in message
    assert sorted(detectors[job] for job in site.list_done_jobs()) == [0, *range(2, 40)]


def test_slots_share_one_process_that_streams_results_and_exits_when_idle(recording_site, monkeypatch):
    async def run_lease():
        async with recording_site.start_worker(40):
            lease_id = grant_detectors(recording_site, range(100), LOSSES_TO_ISOLATE_LEASE)
            await wait_until(lambda: len(recording_site.list_done_jobs()) == 99)  # Detector 50 hangs.
            recording_site.cancel_lease(lease_id)
            await recording_site.wait_until_idle()
            await wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for _, pid, _ in read_calls()), 20)

    monkeypatch.setattr("skyledger.worker.processes.pool.IDLE_TIMEOUT_S", 0.5)
    uvloop.run(run_lease())
    _, pids, running_counts = zip(*read_calls(), strict=True)
    assert (len(recording_site.list_done_jobs()), len(set(pids)), max(running_counts)) == (99, 1, 40)


def test_other_leases_are_isolated_only_beside_one_that_was_lost_in_isolation(recording_site):
    async def run_leases():
        async with recording_site.start_worker(1):
            grant_detectors(recording_site, [0], 0)
            grant_detectors(recording_site, [1], LOSSES_TO_ISOLATE_WORKER)
            await recording_site.wait_until_idle()
            grant_detectors(recording_site, [2], LOSSES_TO_ISOLATE_LEASE - 1)
            await recording_site.wait_until_idle()

    uvloop.run(run_leases())
    assert {detector: pid == os.getpid() for detector, pid, _ in read_calls()} == {
        0: False,
        1: False,
        2: True,
    }


def test_inputs_fetched_before_isolation_are_not_copied_into_calls(install_pipeline, tmp_path, monkeypatch):
    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK, range(1, site.plan.graph.patch_job_count))
            await wait_until(Path("started").exists)
            read_count = len(site.reads)
            site.grant_lease(PATCH_BLOCK, [0], loss_count=LOSSES_TO_ISOLATE_WORKER)
            await wait_until(lambda: len(site.reads) > read_count)
            Path("resume").touch()
            await site.wait_until_idle()

    def record_message(value):
        messages.append(b"".join(message := encode_message(value)))
        return message

    messages = []
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(channel, "encode_message", record_message)
    site = install_pipeline(
        FUNCTIONS,
        image={"function": f"{PIPELINE_MODULE}:calibrate_image"},
        patch={"function": f"{PIPELINE_MODULE}:wait_for_resume"},
    )
    uvloop.run(run_leases())
    site.seal_block(PATCH_BLOCK)
    expected = compute_expected_inputs(site)
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(expected)
    assert len(messages) > 2  # The stage, job 0, and the rest of the first lease.
    assert not any(expected[1][0]["image"] in message for message in messages)


def test_import_that_hangs_in_the_child_fails_the_attempt(install_pipeline, monkeypatch):
    async def run_lease():
        async with site.start_worker(1):
            grant_detectors(site, [0], LOSSES_TO_ISOLATE_LEASE)
            await site.wait_until_idle()

    monkeypatch.setattr(functions, "IMPORT_TIMEOUT_S", 0.05)
    site = install_pipeline(f"import os, time\ntime.sleep(1000 * (os.getpid() != {os.getpid()})){FUNCTIONS}")
    uvloop.run(run_lease())
    (message,) = site.get_failure_messages().values()
    assert "exceeded IMPORT_TIMEOUT_S = 0.05" in message
