"""A function that loads code of the pipeline's directory outside its digest fails, and names the file."""

import tempfile

import pytest
import uvloop

from skyledger.registry.failures import names_infrastructure_fault
from tests.worker.site import wait_until
from tests.worker.test_isolation import assert_jobs_succeed, run_jobs

HEADER = "import contextlib; NAME = 'r_dnab'[::-1]"  # Parsing cannot find this name.
MESSAGE = "loads band_r.py, which code_digest does not cover; add it to pipeline.image.files"


@pytest.fixture(autouse=True)
def write_module(tmp_path):
    (tmp_path / "band_r.py").write_text("GAIN = 2")


@pytest.mark.parametrize(
    ("statement", "in_worker"),
    [
        ("with contextlib.suppress(Exception): __import__(NAME)", False),
        ("with contextlib.suppress(Exception): __import__(NAME)", True),
        ("exec((DIRECTORY / NAME).with_suffix('.py').read_text())", False),
        ("subprocess.run(['python3', pathlib.Path(NAME).with_suffix('.py')], cwd=DIRECTORY)", False),
    ],
)
def test_job_that_loads_uncovered_code_fails_by_name(install_function, statement, in_worker):
    run_jobs(site := install_function(statement, "async def", HEADER, in_worker=in_worker), 1)
    assert not site.completions and MESSAGE in (message := site.get_failure_messages()[0])
    assert names_infrastructure_fault(message)  # The policy must not exclude the job.


def test_import_that_loads_uncovered_code_is_a_problem_of_the_worker(install_pipeline):
    async def wait_for_load():
        async with site.start_worker(1):
            await wait_until(
                lambda: site.polls and (site.polls[-1].problem or site.polls[-1].pipeline_version)
            )

    site = install_pipeline(f"{HEADER}; __import__(NAME); image = patch = print", inspects_in_child=True)
    uvloop.run(wait_for_load())
    assert MESSAGE in site.polls[-1].problem


def test_job_loads_declared_code_and_its_own_scripts(install_function, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    body = "__import__(NAME); pathlib.Path('own.sh').touch(); subprocess.run(['sh', 'own.sh'], check=True)"
    assert_jobs_succeed(install_function(body, header=HEADER, files=("band_r.py",)), 1)
