"""An operator takes a campaign with three kinds of failure to a verified release, using only commands."""

import json
from collections import Counter
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq
import pytest

from skyledger.cli.common import run_coroutine
from skyledger.config.scenario import load_scenario
from skyledger.testbed.cluster import open_testbed
from skyledger.testbed.nodes import Effect
from tests.end_to_end.commands import run_command, runs_cluster, wait_for_nodes, write_scenario

pytestmark = runs_cluster

EXPOSURE_COUNT = 4
BUG_DETECTOR, CORRUPT_DETECTOR, UNCALIBRATED_DETECTOR = 3, 7, 150
EXCLUSION_REASON = "raw file is truncated"

SCENARIO = f"""
name = "dr1"
exposures.synthetic = {{ count = {EXPOSURE_COUNT}, ra = [10, 14], dec = [-2, 2] }}
sky = {{ patch_order = 6, shard_jobs = 200 }}
policy = {{ max_attempts = 2 }}
testbed = {{ slots_per_worker = 1, store_nodes = 2, round_trip_ms = 20 }}

[pipeline]
version = "1.0"
image.function = "survey:calibrate"
image.outputs = ["image"]
image.unchecked_inputs = ["{{pipeline}}/flat.fits"]  # The operator adds it after the submission.
patch = {{ function = "survey:stack", inputs = ["image"], outputs = ["catalog"], publish = ["catalog"] }}
"""

PIPELINE = f"""
from pathlib import Path
import pyarrow as pa

def calibrate(job):
    gain = 1 / (job.detector - {BUG_DETECTOR})
    if job.detector == {CORRUPT_DETECTOR}:
        raise EOFError("truncated raw file")
    if job.detector == {UNCALIBRATED_DETECTOR}:
        Path(__file__).with_name("flat.fits").read_bytes()
    return {{"image": str(gain).encode()}}

def stack(job):
    return {{"catalog": pa.table({{"ra": [job.ra], "dec": [job.dec]}})}}
"""


def run_json(*arguments: str | Path, expected_exit_code: int = 0) -> dict[str, Any]:
    """Return the last line that the command prints with --json."""
    result = run_command(*arguments, "--json", expected_exit_code=expected_exit_code)
    return json.loads(result.stdout.splitlines()[-1])


def wait_until_blocked(*expected_errors: str) -> None:
    assert run_json("status", "--watch", expected_exit_code=3)["state"] == "blocked"
    causes = run_json("jobs", "failed")["causes"]
    job_counts = {item["cause"].partition(":")[0]: item["exhausted_job_count"] for item in causes}
    assert job_counts == dict.fromkeys(expected_errors, EXPOSURE_COUNT)


def triage_failures() -> None:
    wait_until_blocked("ZeroDivisionError", "FileNotFoundError", "EOFError")
    refusal = run_json("release", "publish", expected_exit_code=3)
    assert refusal["is_permanent"] and any("ZeroDivisionError" in reason for reason in refusal["reasons"])
    assert "gain = 1 /" in run_command("jobs", "logs", "--cause", "ZeroDivisionError").stdout
    (job,) = run_json("jobs", "why", "--exposure", "1", "--detector", str(BUG_DETECTOR))["jobs"]
    assert job["state"] == "exhausted" and "ZeroDivisionError" in job["detail"]


def resolve_failures(directory: Path) -> None:
    (directory / "survey.py").write_text(PIPELINE.replace("(job.detector - ", "(job.detector + "))
    update = ("pipeline", "update", directory / "scenario.toml", "--reason", "sign of the gain")
    assert "already names other code" in run_json(*update, expected_exit_code=2)["error"]
    write_scenario(directory, SCENARIO.replace('"1.0"', '"1.1"'))
    run_command(*update)
    wait_until_blocked("FileNotFoundError", "EOFError")

    (directory / "flat.fits").touch()
    retry = run_json("jobs", "retry", "--cause", "FileNotFoundError", "--reason", "flat restored")
    exclusion = run_json("jobs", "exclude", "--cause", "EOFError", "--reason", EXCLUSION_REASON)
    assert retry["retried_job_count"] == exclusion["excluded_job_count"] == EXPOSURE_COUNT
    assert run_json("jobs", "retry", "--all-failed", expected_exit_code=1)["retried_job_count"] == 0
    done_job = ("--exposure=1", "--detector=0", "--reason=too late")
    assert run_json("jobs", "exclude", *done_job, expected_exit_code=1)["done_job_count"] == 1


def drain_northmoor() -> None:
    assert run_json("site", "drain", "northmoor", "--reason", "maintenance")["drain"] == "drained"


def publish_without_northmoor(release: Path) -> None:
    status = run_json("status", "--watch")
    assert status["state"] == "complete"
    assert [site["refused_job_count"] for site in status["sites"].values()] == [0, 0, 0]
    root_digest = run_json("release", "publish")["root_digest"]
    run_command("release", "export", "--output", release)
    run_command("verify", release, "--root-digest", root_digest)


def check_provenance(release: Path) -> None:
    images = pq.read_table(release / "provenance/images").to_pylist()
    updated = Counter(
        (image["detector"], image["outcome"]) for image in images if image["pipeline_version"] != "1.0"
    )
    assert {image["pipeline_version"] for image in images} == {"1.0", "1.1"}
    assert updated == {
        (BUG_DETECTOR, "succeeded"): EXPOSURE_COUNT,
        (UNCALIBRATED_DETECTOR, "succeeded"): EXPOSURE_COUNT,
        (CORRUPT_DETECTOR, "excluded"): EXPOSURE_COUNT,
    }
    exclusions = map(json.loads, (release / "exclusions.jsonl").read_text().splitlines())
    assert [(item["detector"], item["reason"]) for item in exclusions] == [
        (CORRUPT_DETECTOR, EXCLUSION_REASON)
    ] * EXPOSURE_COUNT


def check_audit_logs(release: Path) -> None:
    expected = [
        ("submit", "lyra", "vera", ""),
        ("update_pipeline", "lyra", "vera", "sign of the gain"),
        ("retry", "lyra", "vera", "flat restored"),
        ("exclude", "lyra", "vera", EXCLUSION_REASON),
        ("drain_site", "northmoor", "vera", "maintenance"),
    ]
    released, current = (
        [
            (item["action"], item["site"], item["operator"], item["reason"])
            for item in entries
            if item["action"] != "reassign"
        ]
        for entries in (
            json.loads((release / "operations.json").read_text())["audit_log"],
            run_json("audit")["entries"],
        )
    )
    assert released == expected
    assert current == [*expected, ("publish", "lyra", "vera", "")]


@pytest.mark.slow
def test_operator_repairs_a_refused_campaign_drains_a_site_and_publishes(tmp_path, monkeypatch):
    (tmp_path / "survey.py").write_text(PIPELINE)
    scenario_path, release = write_scenario(tmp_path, SCENARIO), tmp_path / "release"

    async def operate_campaign() -> None:
        async with open_testbed(load_scenario(scenario_path), tmp_path / "output") as testbed:
            monkeypatch.setenv("SKYLEDGER_CLUSTER", str(testbed.paths.cluster_file))
            monkeypatch.setenv("SKYLEDGER_OPERATOR", "vera")
            await wait_for_nodes(testbed)
            run_command("submit", scenario_path)
            triage_failures()
            resolve_failures(tmp_path)
            drain_northmoor()
            for node in testbed.list_nodes("northmoor"):
                node.add_effect(Effect.DOWN)
            publish_without_northmoor(release)
            check_provenance(release)
            check_audit_logs(release)

    run_coroutine(operate_campaign())
