"""A stage with `in_worker` runs on the worker's event loop until a job needs a child's isolation."""

import asyncio
import contextlib
import os
import tempfile
import time
from unittest import mock

import pytest
import uvloop

from skyledger.protocol.files import NO_BLOCK, FileKind, FileRef
from skyledger.worker import function_calls
from skyledger.worker.loading import CampaignLoader, LoaderPool
from skyledger.worker.observers import StageObserver
from skyledger.worker.processes import in_worker
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, FakeSite, build_one_shard_plan, wait_until
from tests.worker.test_isolation import run_jobs

SOURCE = """
import asyncio, contextlib, os, pathlib, subprocess, tempfile, threading
import pyarrow as pa
{header}

async def image(job):
    {statement}
    if (os.getpid() == {pid}) != {is_in_worker}:
        return {{"image": b"wrong process", "mask": b""}}  # A failure would move the stage to a child.
    return {{"image": b"", "mask": b""}}

def patch(job): ...
"""


@pytest.fixture
def install_statement(install_pipeline, monkeypatch):
    def install(statement, *, is_in_worker, header="", **keys):
        source = SOURCE.format(statement=statement, header=header, pid=os.getpid(), is_in_worker=is_in_worker)
        return install_pipeline(source, image={"in_worker": True, **keys})

    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    return install


def assert_jobs_succeed(site, job_count):
    run_jobs(site, job_count)
    assert not site.failures and site.list_done_jobs() == list(range(job_count))
    assert not any(b"wrong process" in contents for contents in site.files.values())


def test_reading_inputs_keeps_a_job_in_a_worker_that_has_not_used_tmpdir(monkeypatch, caplog):
    async def run_campaign():
        async with site.start_worker(200):
            await site.run_block(IMAGE_BLOCK)
            monkeypatch.setattr(tempfile, "tempdir", None)  # `gettempdir` then probes by creating a file.
            await site.run_block(PATCH_BLOCK)

    monkeypatch.setattr(in_worker, "has_child_variables", lambda: False)
    site = FakeSite(build_one_shard_plan(image_seconds=0.001, patch_seconds=0.001))
    uvloop.run(run_campaign())
    assert "in_worker" not in "".join(caplog.messages)


def test_burst_of_catalogs_leaves_threads_for_other_work(monkeypatch):
    async def run_in_thread(function, *arguments, **options):
        if getattr(function, "__name__", "") != "_convert_yield":
            return await to_thread(function, *arguments, **options)
        encoding_counts.append(encoding_counts[-1] + 1)
        try:
            await asyncio.sleep(0.02)
            return await to_thread(function, *arguments)
        finally:
            encoding_counts.append(encoding_counts[-1] - 1)

    async def run_campaign():
        async with site.start_worker(200):
            await site.run_block(IMAGE_BLOCK)
            for job in range(20):
                site.grant_lease(PATCH_BLOCK, [job])
            await wait_until(lambda: len(site.list_done_jobs(PATCH_BLOCK)) == 20)

    to_thread, encoding_counts = asyncio.to_thread, [0]
    monkeypatch.setattr(asyncio, "to_thread", run_in_thread)
    monkeypatch.setattr(function_calls, "MAX_STEP_S", 0)
    monkeypatch.setattr(in_worker, "has_child_variables", lambda: False)
    site = FakeSite(build_one_shard_plan(image_seconds=0.001, patch_seconds=0.001))
    uvloop.run(run_campaign())
    assert 1 <= max(encoding_counts) <= in_worker.MAX_CONCURRENT_ENCODINGS


@pytest.mark.slow
def test_job_that_computes_in_an_executor_stays_in_the_worker(install_statement):
    statement = "await asyncio.get_running_loop().run_in_executor(EXECUTOR, sum, [1])"
    header = "import concurrent.futures; EXECUTOR = concurrent.futures.ThreadPoolExecutor()"
    assert_jobs_succeed(install_statement(statement, is_in_worker=True, header=header), 2)


@pytest.mark.slow
def test_stage_whose_import_starts_a_thread_uses_a_child(install_statement):
    header = "threading.Thread(target=threading.Event().wait, daemon=True).start()"
    assert_jobs_succeed(install_statement("pass", is_in_worker=False, header=header), 1)


@pytest.mark.slow
def test_error_that_a_batch_function_returns_uses_no_attempt(install_statement):
    header = """
async def run_batch(batch):
    import skyledger
    try: pa.OSFile("image.tmp", "w").close()
    except OSError as error: return skyledger.BatchResult({}, [error])
    return {"image": [b""], "mask": [b""]}"""
    keys = {"function": None, "batch_function": "pipeline_under_test:run_batch"}
    assert_jobs_succeed(install_statement("pass", is_in_worker=False, header=header, **keys), 1)


@pytest.mark.slow
def test_job_that_only_reads_files_runs_in_the_worker(install_statement):
    directory = os.getcwd()
    assert_jobs_succeed(install_statement("pathlib.Path(__file__).read_text()", is_in_worker=True), 5)
    assert os.getcwd() == directory


@pytest.mark.slow
@pytest.mark.parametrize(
    "statement",
    [
        "pathlib.Path(tempfile.gettempdir(), 'image.tmp').write_text('')",
        "pa.OSFile('image.tmp', 'w').close()",
        "with contextlib.suppress(OSError): open('image.tmp', 'w').close()",
        "await asyncio.get_running_loop().run_in_executor(None, tempfile.TemporaryFile)",
        "(thread := threading.Thread(target=tempfile.TemporaryFile)).start(); thread.join()",
        "await asyncio.to_thread(subprocess.run, 'true')",
        "await (await asyncio.create_subprocess_exec('true')).wait()",
    ],
)
def test_job_that_writes_a_file_or_starts_a_process_moves_to_a_child(install_statement, statement):
    assert_jobs_succeed(install_statement(statement, is_in_worker=False), 2)


@pytest.mark.slow
def test_stage_with_a_memory_limit_uses_a_child(install_statement):
    assert_jobs_succeed(install_statement("pass", is_in_worker=False, memory_gb=0.5), 1)


@pytest.mark.slow
def test_worker_with_credentials_uses_a_child(install_statement, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    assert_jobs_succeed(install_statement("pass", is_in_worker=False), 1)


@pytest.mark.slow
def test_result_is_discarded_if_the_code_changed_during_the_job(install_statement):
    site = install_statement("os.utime(__file__, (0, 0))", is_in_worker=True)
    run_jobs(site, 1)
    assert not site.list_done_jobs() and not site.failures


@pytest.mark.slow
def test_worker_with_an_outdated_library_uses_a_child(
    install_statement, tmp_path_factory, monkeypatch, caplog
):
    def load_stage():
        pipeline = loader.load_pipeline(
            spec, spec.list_permissions(), site._pipeline_path, b"", allows_in_worker=True
        )
        return asyncio.run(pipeline).stages["image"]

    library = tmp_path_factory.mktemp("libraries") / "outdated_gains.py"
    library.write_text("GAIN = 1")
    monkeypatch.syspath_prepend(library.parent)
    site = install_statement(f"import {__import__(library.stem).__name__}", is_in_worker=True)
    loader, spec = CampaignLoader(LoaderPool()), site.plan.pipeline
    assert load_stage().function
    loader = CampaignLoader(LoaderPool())
    time.sleep(0.02)  # A file's ctime is from a coarse clock.
    library.write_text("GAIN = 2.5")
    assert not load_stage().function and f"{library} has changed" in caplog.text


@pytest.mark.slow
def test_campaign_with_an_equal_plan_loads_the_pipeline_again(install_statement):
    site = install_statement("pass", is_in_worker=True)
    pool, spec = LoaderPool(), site.plan.pipeline

    def load_campaign(name):
        loader = loaders.enter_context(
            pool.open_loader(FileRef(name, NO_BLOCK, 0, FileKind.DOCUMENT, bytes(32), 0))
        )
        return asyncio.run(loader.load_pipeline(spec, spec.list_permissions(), site._pipeline_path, b""))

    with contextlib.ExitStack() as loaders:
        first, repeated, successor = map(load_campaign, "aab")
    assert first is repeated and first is not successor


@pytest.mark.slow
def test_jobs_that_end_together_share_a_check_of_the_code(install_statement):
    site = install_statement("await asyncio.sleep(0.4)", is_in_worker=True)

    async def run_block():
        async with site.start_worker(189):
            await site.run_block(IMAGE_BLOCK)

    check_attempt = StageObserver.check_attempt
    with mock.patch.object(StageObserver, "check_attempt", autospec=True, side_effect=check_attempt) as check:
        uvloop.run(run_block())
    assert len(site.list_done_jobs()) == 189 and 0 < check.call_count < 60


@pytest.mark.slow
@pytest.mark.parametrize("in_worker", [False, True])
def test_job_that_cancels_its_own_task_fails(install_statement, in_worker):
    statement = "asyncio.current_task().cancel(); await asyncio.sleep(1)"
    run_jobs(site := install_statement(statement, is_in_worker=False, in_worker=in_worker), 1)
    (message,) = site.get_failure_messages().values()
    assert "CancelledError" in message
