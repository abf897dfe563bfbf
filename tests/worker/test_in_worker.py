"""A stage with `in_worker` runs on the worker's event loop until a job needs a child's isolation."""

import os

import pytest

from tests.worker.test_isolation import assert_jobs_succeed, run_jobs

SOURCE = """
import asyncio, contextlib, os, pathlib, subprocess, tempfile
import pyarrow as pa

async def image(job):
    {statement}
    if (os.getpid() == {pid}) != {is_in_worker}:
        return None  # An exception would move the stage to a child.
    return {{"image": b"", "mask": b""}}

def patch(job): ...
"""


@pytest.fixture
def install_statement(install_pipeline, monkeypatch):
    def install(statement, *, is_in_worker):
        source = SOURCE.format(statement=statement, pid=os.getpid(), is_in_worker=is_in_worker)
        return install_pipeline(source, image={"in_worker": True})

    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    return install


def test_job_that_only_reads_files_runs_in_the_worker(install_statement):
    directory = os.getcwd()
    assert_jobs_succeed(install_statement("pathlib.Path(__file__).read_text()", is_in_worker=True), 5)
    assert os.getcwd() == directory


@pytest.mark.parametrize(
    "statement",
    [
        "pathlib.Path(tempfile.gettempdir(), 'image.tmp').write_text('')",
        "pa.OSFile('image.tmp', 'w').close()",
        "with contextlib.suppress(OSError): open('image.tmp', 'w').close()",
        "await asyncio.to_thread(subprocess.run, 'true')",
        "await (await asyncio.create_subprocess_exec('true')).wait()",
    ],
)
def test_job_that_writes_a_file_or_starts_a_process_moves_to_a_child(install_statement, statement):
    assert_jobs_succeed(install_statement(statement, is_in_worker=False), 2)


def test_worker_with_credentials_uses_a_child(install_statement, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
    assert_jobs_succeed(install_statement("pass", is_in_worker=False), 1)


def test_result_is_discarded_if_the_code_changed_during_the_job(install_statement):
    site = install_statement("os.utime(__file__, (0, 0))", is_in_worker=True)
    run_jobs(site, 1)
    assert not site.list_done_jobs() and not site.failures
