"""`skyledger run` with a user's pipeline, and its exit codes."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from tests.end_to_end.commands import read_report, run_command, runs_cluster, write_scenario
from tests.testbed.process_table import assert_session_ends, list_session_processes, requires_proc

pytestmark = runs_cluster

SCENARIO = """
name = "user"
exposures.synthetic = { count = 4, ra = [10, 14], dec = [-2, 2] }
sky = { patch_order = 6, shard_jobs = 200 }
policy = { max_attempts = 2 }
testbed = { slots_per_worker = 4, store_nodes = 2, round_trip_ms = 20, timeout_s = 120 }

[pipeline.image]
function = "user_pipeline:calibrate"
outputs = ["image"]

[pipeline.patch]
function = "user_pipeline:stack"
inputs = ["image"]
outputs = ["catalog"]
publish = ["catalog"]

[[faults]]
at_s = 1000
action = "kill_site"
site = "lyra"
"""

PIPELINE = """
import time
import pyarrow as pa
import skyledger

def calibrate(job):
    {statement}
    return {{"image": f"{{job.exposure_id}} {{job.detector}}".encode()}}

def stack(job):
    equal = [item.read("image") == f"{{item.exposure_id}} {{item.detector}}".encode() for item in job.inputs]
    return {{"catalog": pa.table({{"ra": [job.ra], "dec": [job.dec], "match_count": [sum(equal)]}})}}
"""


def write_inputs(directory: Path, statement: str, scenario: str = SCENARIO) -> list[str | Path]:
    """Write a pipeline whose image jobs start with `statement`, and return the arguments that run it."""
    (directory / "user_pipeline.py").write_text(PIPELINE.format(statement=statement))
    return ["run", write_scenario(directory, scenario), "--output", directory / "output"]


@pytest.mark.slow
def test_function_pipeline_beside_the_scenario_is_published(tmp_path):
    arguments = write_inputs(tmp_path, "if job.detector == 7: raise skyledger.ExcludeJob('dead amplifier')")
    report = json.loads(run_command(*arguments, "--json").stdout)
    assert report == read_report(tmp_path / "output")
    assert report["verified"] and report["efficiency"] is None
    assert [(fault["fired"], fault["started_at"]) for fault in report["faults"]] == [(False, None)]

    release = tmp_path / "output/release"
    images = pq.read_table(release / "provenance/images").to_pylist()
    assert [image["detector"] for image in images if image["outcome"] == "excluded"] == [7] * 4
    patches = pq.read_table(release / "provenance/patches").sort_by("patch")
    catalog = pq.read_table(release / "catalog/dataset").sort_by("patch")
    assert catalog["match_count"].to_pylist() == patches["input_count"].to_pylist()


@pytest.mark.slow
def test_failing_jobs_refuse_the_release_with_every_reason(tmp_path):
    causes = {3: "bad bias", 150: "bad flat"}  # Messages that differ only in numbers count as one cause.
    arguments = write_inputs(tmp_path, f"if cause := {causes}.get(job.detector): raise ValueError(cause)")
    result = run_command(*arguments, expected_exit_code=3)
    report = read_report(tmp_path / "output")
    assert not report["published"] and report["failed_job_count"] == 8
    for cause in causes.values():
        assert cause in result.stderr
        assert any(cause in reason for reason in report["refusal_reasons"])
    assert not (tmp_path / "output/release").exists()


@pytest.mark.slow
def test_pipeline_that_cannot_be_loaded_is_bad_input(tmp_path):
    arguments = write_inputs(tmp_path, "pass", SCENARIO.replace(":calibrate", ":missing_function"))
    assert "missing_function" in run_command(*arguments, expected_exit_code=2).stderr


@pytest.mark.slow
def test_timeout_fails_the_run(tmp_path):
    arguments = write_inputs(
        tmp_path, "time.sleep(100)", SCENARIO.replace("timeout_s = 120", "timeout_s = 1")
    )
    assert "testbed.timeout_s = 1" in run_command(*arguments, expected_exit_code=1).stderr
    assert not read_report(tmp_path / "output")["published"]


def count_lower_priority_processes(session_id: int) -> int:
    niceness, process_count = os.getpriority(os.PRIO_PROCESS, session_id), 0
    for pid in list_session_processes(session_id):
        with contextlib.suppress(ProcessLookupError):  # Workers start short-lived processes.
            process_count += os.getpriority(os.PRIO_PROCESS, pid) > niceness
    return process_count


@pytest.mark.slow
@requires_proc
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM], ids=lambda number: number.name)
def test_signal_leaves_no_process_and_no_node_data(tmp_path, signal_number):
    scenario = SCENARIO + '[[faults]]\nat_s = 0\naction = "pause"\nsite = "lyra"\nrole = "store"\n'
    command = [*SKYLEDGER_COMMAND, *write_inputs(tmp_path, "time.sleep(100)", scenario)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, start_new_session=True) as runner:
        try:
            assert any("fault started" in line for line in runner.stderr), read_report(tmp_path / "output")
            assert len(list_session_processes(runner.pid)) > 20
            assert count_lower_priority_processes(runner.pid) == 0  # The cluster has one host.
            runner.send_signal(signal_number)
            assert "Traceback" not in runner.communicate(timeout=60)[1]
        finally:
            runner.kill()
    assert runner.returncode == 128 + signal_number
    assert_session_ends(runner.pid)
    assert not (tmp_path / "output/cluster").exists()
    assert read_report(tmp_path / "output")["error"] == "interrupted"
