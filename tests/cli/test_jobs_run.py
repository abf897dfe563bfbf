"""`jobs run` for an image job, without a cluster."""

import hashlib
import json
import subprocess

import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND

PIPELINE = """
import sys
from pathlib import Path

def scale_image(path, gain):
    print("scaling")
    return Path(path).read_bytes() * (4 // int(gain))

def calibrate(job):
    return {"image": scale_image(job.external_inputs["raw"], job.row["gain"])}

def describe(job):
    return {"image": repr(job.parameters["cutoff"]).encode()}

if __name__ == "__main__":
    Path("image").write_bytes(scale_image(*sys.argv[1:]))
"""
CAMPAIGN = """
name = "test"
exposures.path = "visits.csv"
camera.detector_size_deg = [0.1, 0.1]
pipeline.patch = { function = "absent:stack", inputs = ["image"], outputs = ["catalog"] }

[pipeline.image]
outputs = ["image"]
external_inputs.raw = { path = "{row.path}", sha256_column = "checksum" }
"""
FUNCTION = 'function = "survey:calibrate"'
COMMAND = 'command = ["{python}", "{pipeline}/survey.py", "{external_inputs.raw}", "{row.gain}"]'


def run_job(directory, stage, exposure_id, *options, stdin=""):
    digest, raw_path = hashlib.sha256(b"raw").hexdigest(), directory / "raw"
    rows = [(1, 2, digest.upper()), (2, 0, digest), (3, 1, digest[::-1])]
    lines = [f"{visit},10,10,{gain},{raw_path},{checksum}\n" for visit, gain, checksum in rows]
    (directory / "visits.csv").write_text("".join(["visit,ra,dec,gain,path,checksum\n", *lines]))
    (directory / "survey.py").write_text(PIPELINE)
    (directory / "campaign.toml").write_text(CAMPAIGN + stage)
    raw_path.write_bytes(b"raw")
    arguments = ["jobs", "run", "campaign.toml", "--exposure", str(exposure_id), "--detector", "0", *options]
    return subprocess.run(
        [*SKYLEDGER_COMMAND, *arguments],
        cwd=directory,
        input=stdin,
        capture_output=True,
        text=True,
        timeout=120,
    )


@pytest.mark.slow
@pytest.mark.parametrize("stage", [FUNCTION, COMMAND])
def test_outputs_are_written_and_stdout_is_only_json(tmp_path, stage):
    result = run_job(tmp_path, stage, 1, "--json", "--output", "outputs")
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["outputs"]["image"]["sha256"] == hashlib.sha256(b"rawraw").hexdigest()
    assert (tmp_path / "outputs/image").read_bytes() == b"rawraw"


@pytest.mark.slow
@pytest.mark.parametrize("stage", [FUNCTION, COMMAND])
def test_the_debugger_starts_in_the_frame_that_raised(tmp_path, stage):
    result = run_job(tmp_path, stage, 2, "--pdb", stdin="p f'gain is {gain}'\nquit\n")
    assert result.returncode == 1 and "gain is 0" in result.stdout and "ZeroDivisionError" in result.stderr


@pytest.mark.slow
def test_a_wrong_checksum_fails_the_job_before_it_runs(tmp_path):
    result = run_job(tmp_path, FUNCTION, 3)
    assert result.returncode == 1 and "scaling" not in result.stdout
    assert "but column 'checksum' of the exposure table has" in result.stdout


@pytest.mark.slow
def test_a_full_disk_is_reported_without_a_traceback(tmp_path):
    result = run_job(tmp_path, 'command = ["cp", "{external_inputs.raw}", "/dev/full"]', 1)
    assert result.returncode == 1 and "No space left" in result.stderr and "Traceback" not in result.stderr


@pytest.mark.slow
def test_parameters_have_the_types_that_a_worker_passes(tmp_path):
    stage = 'function = "survey:describe"\nparameters.cutoff = 2024-01-31'
    assert run_job(tmp_path, stage, 1, "--output", "outputs").returncode == 0
    assert (tmp_path / "outputs/image").read_text() == "'2024-01-31'"
