"""A running job survives failovers and a cut on real processes. `LONG_JOB_S=600` gives the full size."""

import os

import pytest

from tests.end_to_end.commands import read_report, read_statuses, run_command, runs_cluster, write_scenario

JOB_S = float(os.environ.get("LONG_JOB_S", "40"))
CUT_S = max(12.0, JOB_S / 10)
DETECTOR_COUNT = 189

PIPELINE = """
import asyncio
import time

async def calibrate_image(job):
    with open(job.parameters["log_path"], "a") as log:
        print(time.time(), file=log)
    await asyncio.sleep(job.parameters["job_s"])
    return {"image": b"x"}

async def stack_patch(job):
    return {"coadd": b"x"}
"""

# Three workers cannot hold all jobs, so the isolated worker runs some. 51 slots stay idle.
SCENARIO = """
name = "long-jobs"
exposures.synthetic = {{ count = 1, ra = [20, 30], dec = [-4, 4] }}
sky.patch_order = 6
shares = {{ lyra = 1, westhaven = 0, northmoor = 0 }}
faults = [
  {{ at_s = 20, action = "kill", site = "lyra", role = "registry_leader", duration_s = 2 }},
  {{ at_s = 22, action = "isolate_node", site = "lyra", role = "worker", duration_s = {cut_s} }},
  {{ at_s = 30, action = "kill", site = "lyra", role = "registry_leader", duration_s = 2 }},
]

[pipeline]
image = {{ function = "pipeline:calibrate_image", outputs = ["image"], shares_module_state = true }}
patch.function = "pipeline:stack_patch"
patch.inputs = ["image"]
patch.outputs = ["coadd"]
patch.shares_module_state = true
parameters = {{ log_path = "{log_path}", job_s = {job_s} }}

[testbed]
workers = {{ lyra = 4, westhaven = 0, northmoor = 0 }}
slots_per_worker = 60
timeout_s = 1500
"""


@pytest.mark.slow
@runs_cluster
def test_no_job_runs_twice_after_failovers_and_a_cut(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.end_to_end.commands.COMMAND_TIMEOUT_S", JOB_S + 300)
    (tmp_path / "pipeline.py").write_text(PIPELINE)
    log_path, output_directory = tmp_path / "starts.log", tmp_path / "output"
    scenario = SCENARIO.format(log_path=log_path, job_s=JOB_S, cut_s=CUT_S)
    run_command("run", write_scenario(tmp_path, scenario), "--output", output_directory)
    report, start_times = read_report(output_directory), list(map(float, log_path.read_text().split()))
    assert report["verified"] and len(start_times) == DETECTOR_COUNT
    assert all(max(start_times) < item["started_at"] < min(start_times) + JOB_S for item in report["faults"])
    cut = report["faults"][1]
    assert any(
        cut["started_at"] < status["time"] < cut["ended_at"] and status["sites"]["lyra"]["worker_count"] == 3
        for status in read_statuses(output_directory, "lyra")
    )
