"""Async functions run in child processes, which they share on a worker with many slots."""

import asyncio
import os
from pathlib import Path

import pytest
import uvloop

from skyledger.worker.loading import LoaderPool
from skyledger.worker.processes import channel, functions, runner
from skyledger.worker.processes.channel import encode_message
from tests.worker.inline import import_inline_function
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE, FakeSite, list_detectors, wait_until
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
    with open(os.environ["TEST_DIRECTORY"] + "/calls", "a") as file:
        print(job.detector, os.getpid(), running_count, file=file)
    await asyncio.sleep(1000 if job.detector == 50 else 0.06)
    running_count -= 1
    return calibrate_image(job)
"""


@pytest.fixture(autouse=True)
def share_processes(monkeypatch):
    monkeypatch.setattr(runner, "MAX_UNSHARED_SLOTS", 1)


@pytest.fixture
def recording_site(install_pipeline, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("TEST_DIRECTORY", str(tmp_path))
    keys = {"function": f"{PIPELINE_MODULE}:record_process", "shares_module_state": True}
    return install_pipeline(FUNCTIONS, image=keys)


def grant_detectors(site, detectors):
    return site.grant_lease(IMAGE_BLOCK, map(list_detectors(site).index, detectors))


def read_calls():
    """Return the detector, the process id and that process's number of running jobs, for each call."""
    return [tuple(map(int, line.split())) for line in Path("calls").read_text().splitlines()]


@pytest.mark.slow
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
            grant_detectors(site, range(40))
            await site.wait_until_idle()

    monkeypatch.setenv("WORKER_PID", str(os.getpid()))
    keys = {"function": None, "shares_module_state": name not in ("image", "image_batch")}
    keys |= {key: f"{PIPELINE_MODULE}:{name}"}
    site = install_pipeline(FUNCTIONS, image=keys)
    uvloop.run(run_lease())
    detectors = list_detectors(site)
    ((failed_job, message),) = site.get_failure_messages().items()
    assert detectors[failed_job] == 1 and "killed by signal 11" in message
    assert sorted(detectors[job] for job in site.list_done_jobs()) == [0, *range(2, 40)]


@pytest.mark.slow
def test_slots_share_one_process_that_streams_results_and_exits_when_idle(recording_site, monkeypatch):
    async def run_lease():
        async with recording_site.start_worker(40):
            lease_id = grant_detectors(recording_site, range(100))
            await wait_until(lambda: len(recording_site.list_done_jobs()) == 99)  # Detector 50 hangs.
            recording_site.cancel_lease(lease_id)
            await recording_site.wait_until_idle()
            await wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for _, pid, _ in read_calls()), 20)

    monkeypatch.setattr("skyledger.worker.processes.pool.IDLE_TIMEOUT_S", 0.5)
    uvloop.run(run_lease())
    _, pids, running_counts = zip(*read_calls(), strict=True)
    assert (len(recording_site.list_done_jobs()), len(set(pids)), max(running_counts)) == (99, 1, 40)


@pytest.mark.slow
def test_workers_of_one_process_share_a_child(recording_site):
    async def run_lease(site, shared_runner):
        async with site.start_worker(1, loader=loader, shared_runner=shared_runner):
            grant_detectors(site, range(3))
            await site.wait_until_idle()

    async def run_leases():
        async with runner.open_shared_runner(2, 0) as shared_runner, asyncio.TaskGroup() as tasks:
            for site in sites:
                tasks.create_task(run_lease(site, shared_runner))

    loader = LoaderPool()
    sites = [recording_site, FakeSite(recording_site.plan, Path.cwd())]
    uvloop.run(run_leases())
    assert [len(site.list_done_jobs()) for site in sites] == [3, 3]
    (pid,) = {pid for _, pid, _ in read_calls()}
    assert not Path(f"/proc/{pid}").exists()


@pytest.mark.slow
def test_shared_child_returns_outputs_larger_than_its_socket_buffer(install_pipeline):
    async def run_block():
        async with site.start_worker(100):
            await site.run_block(IMAGE_BLOCK)

    source = """
async def image(job):
    await asyncio.sleep(0.1)
    return {"image": b"x" * 100_000, "mask": b""}
"""
    site = install_pipeline(FUNCTIONS + source, image={"shares_module_state": True})
    uvloop.run(run_block())
    assert not site.failures and site.read_outputs(IMAGE_BLOCK, "image") == [b"x" * 100_000] * 189


@pytest.mark.slow
def test_inputs_are_not_copied_into_calls(install_pipeline, monkeypatch):
    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            await site.run_block(PATCH_BLOCK)

    def record_message(value):
        messages.append(b"".join(message := encode_message(value)))
        return message

    messages = []
    monkeypatch.setattr(channel, "encode_message", record_message)
    site = install_pipeline(
        FUNCTIONS,
        image={"function": f"{PIPELINE_MODULE}:calibrate_image"},
    )
    uvloop.run(run_leases())
    expected = compute_expected_inputs(site)
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(expected)
    assert len(messages) > 2
    assert not any(expected[1][0]["image"] in message for message in messages)


@pytest.mark.slow
def test_import_that_hangs_in_the_child_fails_the_attempt(install_pipeline, monkeypatch):
    async def run_lease():
        async with site.start_worker(1):
            grant_detectors(site, [0])
            await site.wait_until_idle()

    monkeypatch.setattr("skyledger.worker.processes.inspection.inspect_function", import_inline_function)
    monkeypatch.setattr(functions, "IMPORT_TIMEOUT_S", 0.05)
    site = install_pipeline(f"import os, time\ntime.sleep(1000 * (os.getpid() != {os.getpid()})){FUNCTIONS}")
    uvloop.run(run_lease())
    (message,) = site.get_failure_messages().values()
    assert "exceeded IMPORT_TIMEOUT_S = 0.05" in message
