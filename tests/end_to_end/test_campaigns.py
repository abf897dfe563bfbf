"""R26 on real processes: a scenario with two campaigns, and an operator's trial beside the main campaign."""

import json

import pytest

from skyledger.cli.common import run_coroutine
from skyledger.config.scenario import load_scenario
from skyledger.release.verify import verify_release
from skyledger.testbed.cluster import open_testbed
from tests.end_to_end.commands import (
    read_report,
    read_statuses,
    run_command,
    runs_cluster,
    wait_for_nodes,
    write_scenario,
)

pytestmark = [runs_cluster, pytest.mark.slow]

SYNTHETIC_CAMPAIGN = """
name = "{name}"
exposures.synthetic = {{ count = {count}, ra = [10, 14], dec = [-2, 2] }}
sky = {{ patch_order = 6, shard_jobs = 200 }}
policy = {{ fence_after_s = 3, reassign = "all", keep_intermediates = false }}
pipeline.synthetic = {{ image_seconds = 0.5, patch_seconds = 0.5, rows_per_patch = 10 }}
"""
SCENARIO_KEYS = """
testbed = { slots_per_worker = 30, store_nodes = 2, round_trip_ms = 20, timeout_s = 300 }
campaigns = [{ path = "trial.toml" }]
faults = [
  { action = "kill", site = "lyra", role = "registry_leader", at_progress = 0.15, duration_s = 2 },
  { action = "destroy_site", site = "northmoor", at_progress = 0.3 },
]
"""

CAMPAIGN = """
name = "{name}"
{keys}
exposures.synthetic = {{ count = 8, ra = [20, 21], dec = [0, 1] }}
camera.detector_size_deg = [0.2, 0.2]
shares = {{ lyra = 1 }}
sky = {{ patch_order = 7{cone} }}
pipeline.image = {{ function = "{module}:calibrate", outputs = ["image"] }}
pipeline.patch.function = "survey:stack"
pipeline.patch.inputs = ["image"]
pipeline.patch.outputs = ["catalog"]
pipeline.patch.publish = ["catalog"]
testbed = {{ slots_per_worker = 2, store_nodes = 2 }}
"""
CONE = ", cone = { ra = 20.5, dec = 0.5, radius_deg = 0.2 }"
PIPELINE = """
import pyarrow as pa

def calibrate(job):
    if job.exposure_id == 1:
        raise EOFError("truncated raw file")
    return {"image": b"pixels"}

def stack(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""


def run_json(*arguments, expected_exit_code=0):
    return json.loads(
        run_command(*arguments, "--json", expected_exit_code=expected_exit_code).stdout.splitlines()[-1]
    )


def test_two_campaigns_verify_after_a_failover_and_a_lost_site(tmp_path):
    (tmp_path / "trial.toml").write_text(SYNTHETIC_CAMPAIGN.format(name="trial", count=5))
    path = write_scenario(tmp_path, SYNTHETIC_CAMPAIGN.format(name="main", count=8) + SCENARIO_KEYS)
    run_command("run", path, "--output", output := tmp_path / "output")
    report = read_report(output)
    assert {name: item["verified"] for name, item in report["campaigns"].items()} == {
        "main": True,
        "trial": True,
    }
    assert all(fault["fired"] for fault in report["faults"]) and report["reassigned_job_count"]
    assert 0 < report["lower_bound_s"] < report["makespan_s"]
    assert not verify_release(output / "other-releases" / "trial").problems
    assert any(
        sum(item["busy_slot_count"] > 0 for item in status["open_campaigns"]) == 2
        for status in read_statuses(output, "westhaven")
    )


def test_trial_is_published_beside_a_blocked_campaign_and_its_successor_reuses_it(tmp_path, monkeypatch):
    def write_campaign(name, module, cone="", keys=""):
        (path := tmp_path / f"{name}.toml").write_text(
            CAMPAIGN.format(name=name, module=module, cone=cone, keys=keys)
        )
        return path

    (package := tmp_path / "survey").mkdir()
    (package / "__init__.py").write_text(PIPELINE)
    main = write_campaign("main", "survey", keys="share = 3\npolicy.max_attempts = 1")

    async def operate_cluster():
        async with open_testbed(load_scenario(main), tmp_path / "output") as testbed:
            await wait_for_nodes(testbed)
            monkeypatch.setenv("SKYLEDGER_CLUSTER", str(testbed.paths.cluster_file))
            run_command("pause", "--local")  # Then both campaigns' jobs run after the new module appears.
            run_command("submit", main)
            (package / "trial.py").write_text(PIPELINE.replace("job.exposure_id == 1", "False"))
            trial_job_count = run_json("submit", write_campaign("trial", "survey.trial", CONE))[
                "total_job_count"
            ]
            for command in (
                ["pause"],
                ["cancel", "--yes"],
                ["release", "publish"],
                ["jobs", "retry", "--cause", "EOFError"],
            ):
                assert (
                    "pass --campaign with one of main, trial"
                    in run_command(*command, expected_exit_code=2).stderr
                )
            assert run_json("campaign", "set-share", "2", "--campaign", "trial")["shares"] == {
                "main": 3,
                "trial": 2,
            }
            run_command("resume", "--local")
            assert "open campaign" in run_command("status").stdout
            run_command("release", "publish", "--wait", "--campaign", "trial")
            assert run_json("status", "--watch", expected_exit_code=3)["campaign"] == "main"

            successor = write_campaign("fixed", "survey.trial", keys='reuse_from = "trial"')
            assert (
                "confirm with --campaign main"
                in run_command("submit", successor, "--supersede", expected_exit_code=2).stderr
            )
            run_command("submit", successor, "--supersede", "--campaign", "main", "--discard-done", "1000")
            assert run_json("status", "--watch")["reused_job_count"] == trial_job_count
            run_command("release", "export", "--output", tmp_path / "trial", "--campaign", "trial")

    run_coroutine(operate_cluster())
    assert not verify_release(tmp_path / "trial").problems
