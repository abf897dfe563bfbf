"""A function that loads code of the pipeline's directory outside its digest fails, and names the file."""

import tempfile
from dataclasses import replace

import pytest
import uvloop

from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig
from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline
from skyledger.plan.builder import build_plan
from skyledger.registry.failures import names_infrastructure_fault
from tests.worker.site import IMAGE_BLOCK, FakeSite, wait_until
from tests.worker.test_isolation import assert_jobs_succeed, run_jobs

HEADER = "import contextlib; NAME = 'r_dnab'[::-1]"  # Parsing cannot find this name.
MESSAGE = "loads band_r.py, which code_digest does not cover; add it to pipeline.image.files"


@pytest.fixture(autouse=True)
def write_module(tmp_path):
    (tmp_path / "band_r.py").write_text("GAIN = 2")


@pytest.mark.slow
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


@pytest.mark.slow
def test_import_that_loads_uncovered_code_is_a_problem_of_the_worker(install_pipeline):
    async def wait_for_load():
        async with site.start_worker(1):
            await wait_until(
                lambda: site.polls and (site.polls[-1].problem or site.polls[-1].pipeline_version)
            )

    site = install_pipeline(f"{HEADER}; __import__(NAME); image = patch = print", inspects_in_child=True)
    uvloop.run(wait_for_load())
    assert MESSAGE in site.polls[-1].problem


@pytest.mark.slow
def test_job_loads_declared_code_and_its_own_scripts(install_function, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    body = "__import__(NAME); pathlib.Path('own.sh').touch(); subprocess.run(['sh', 'own.sh'], check=True)"
    assert_jobs_succeed(install_function(body, header=HEADER, files=("band_r.py",)), 1)


@pytest.mark.slow
@pytest.mark.parametrize("argument", ["{row.step}", "{job_file}"])
@pytest.mark.parametrize("files", [(), ("band_r.py",)])
def test_script_that_a_row_names_must_be_declared(install_function, tmp_path, argument, files):
    keys = {"function": None, "command": ("sh", "-c", "touch image mask", argument), "files": files}
    pipeline = install_function("pass", **keys).pipeline
    (tmp_path / "table.csv").write_text("id,ra,dec,step\n9,10,10,band_r.py\n")
    config = CampaignConfig(
        "test",
        ExposuresConfig(str(tmp_path / "table.csv")),
        PipelineConfig(synthetic=SyntheticPipeline()),
        CameraConfig(detector_size_deg=(0.001, 0.001)),
    )
    run_jobs(site := FakeSite(replace(build_plan(config), pipeline=pipeline), tmp_path), 1)
    if files:
        assert site.list_done_jobs() == [0]
    else:
        assert MESSAGE.replace("loads", "row names") in site.get_failure_messages()[0]


@pytest.mark.slow
def test_changed_script_whose_name_comes_from_an_outside_file_gives_no_result(
    install_function, tmp_path, tmp_path_factory
):
    async def run_job():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(
                lambda: site.completions or site.failures or any(poll.problem for poll in site.polls)
            )

    script = tmp_path / "steps/calibrate.sh"
    script.parent.mkdir()
    script.write_text("printf 'submitted code' > image")
    (list_path := tmp_path_factory.mktemp("site") / "steps.txt").write_text(str(script))
    (tmp_path / "stage.sh").write_text(f"xargs sh < {list_path}; touch mask")
    site = install_function("pass", function=None, command=("sh", "{pipeline}/stage.sh"))
    script.write_text("printf 'changed code' > image")
    uvloop.run(run_job())
    assert not site.completions
    assert any("calibrate.sh" in str(poll.problem) for poll in site.polls)
